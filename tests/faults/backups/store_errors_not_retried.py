"""The store fails one request, once, in a way that S3's clients are to retry. The backup and the restore must still
succeed.

    store_errors_not_retried.py cut-listing|request-timeout [--control]

cut-listing: a connection breaks in the middle of a listing. request-timeout: an upload gets S3's `400 RequestTimeout`.
--control gives that one request a 503 instead.
"""

import sys
from typing import Any
from unittest import mock

from lab import Lab, broken, holds, transfer, undecided
from object_store import Handler, Store
from steps import CONTROL

SMALL, fault = ["--nodes", "1", "--memory-mib", "256"], sys.argv[1]
armed: list[bool] = []
answer, put = Handler.answer, Handler.put


def answer_or_cut(self: Handler, status: int, body: bytes = b"", *more: Any) -> None:
    if not (fault == "cut-listing" and "list-type" in self.path and armed and armed.pop()):
        return answer(self, status, body, *more)
    if CONTROL:
        return self.refuse(503, "SlowDown")
    self.send_response(200)
    self.send_header("Content-Length", str(len(body)))
    self.end_headers()
    self.wfile.write(body[: len(body) // 2])
    self.close_connection = True


def put_or_time_out(self: Handler, name: str, body: bytes) -> None:
    if not (fault == "request-timeout" and name.endswith("manifest.json") and armed and armed.pop()):
        return put(self, name, body)
    self.refuse(*((503, "SlowDown") if CONTROL else (400, "RequestTimeout")))


mock.patch.multiple(Handler, answer=answer_or_cut, put=put_or_time_out).start()
store, failures = Store(), []
with Lab(*SMALL) as source, Lab(*SMALL) as target:
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 5))
    if source.cli("backup", "--to", "s3://books/backups").returncode:
        undecided("no first backup")
    for lab, verb, flag in (source, "backup", "--to"), (target, "restore", "--from"):
        armed[:] = [True]
        done = lab.cli(verb, flag, "s3://books/backups")
        if done.returncode:
            failures.append(verb)
            print(f"{verb} exits with {done.returncode}: {done.stderr.splitlines()[-1][:300]}")
if failures:
    broken(f"one failed request was not retried, and so the {' and the '.join(failures)} failed")
holds("the request was retried")
