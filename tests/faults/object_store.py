"""An S3 server in memory, on loopback, with the faults and habits of real stores."""

import base64
import hashlib
import os
import random
import re
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

KEYS_PER_PAGE = 50


class Store(ThreadingHTTPServer):
    """Starts at once, and points the `AWS_` variables of this process and its children at itself."""

    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.files: dict[str, bytes] = {}
        self.counts: Counter[str] = Counter()
        self.down_until = 0.0  # Until then, every request gets 503.
        self.flaky = 0.0  # The share of the other requests that do.
        self.locked = False  # Object Lock: an upload needs a checksum.
        self.deletes = True
        self.upload_seconds = 0.0  # How long a part or an archive's file takes.
        self.download_seconds = 0.0
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", NO_PROXY="127.0.0.1")
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def names(self, pattern: str) -> list[str]:
        return sorted(name for name in list(self.files) if re.search(pattern, name))

    def handle_error(self, *_: Any) -> None:
        """Clients are killed in mid-request."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Store

    def log_message(self, *_: Any) -> None:
        pass

    def answer(self, status: int, body: bytes = b"", content_range: str = "") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", "Mon, 04 Jan 2027 00:00:00 GMT")
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def refuse(self, status: int, code: str) -> None:
        self.server.counts[code] += 1
        self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def serve(self) -> None:
        store, url, length = self.server, urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        name, query = unquote(url.path).strip("/"), dict(parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(length)
        if len(body) < length:
            self.refuse(400, "IncompleteBody")
        elif time.monotonic() < store.down_until or random.random() < store.flaky:
            self.refuse(503, "SlowDown")
        elif "Credential=test/" not in self.headers.get("Authorization", ""):
            self.refuse(403, "InvalidAccessKeyId")
        elif "list-type" in query:
            self.list_files(name, query)
        elif "delete" in query:
            self.delete(name, re.findall("<Key>(.*?)</Key>", body.decode()))
        elif self.command == "PUT":
            self.put(name, body)
        else:
            self.get(name)

    def get(self, name: str) -> None:
        data = self.server.files.get(name)
        if data is None:
            self.refuse(404, "NoSuchKey")
        elif span := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(data) - 1)
            self.answer(206, data[first : last + 1], f"bytes {first}-{last}/{len(data)}")
        else:
            if self.command == "GET" and name.endswith(".part"):
                time.sleep(self.server.download_seconds)
                self.server.counts["downloads"] += 1
            self.answer(200, data)

    def put(self, name: str, body: bytes) -> None:
        store, source = self.server, unquote(self.headers.get("x-amz-copy-source", "")).lstrip("/")
        checksum = base64.b64encode(hashlib.sha256(body).digest()).decode()
        if source in store.files:
            store.files[name] = store.files[source]
            store.counts["copies"] += 1
            self.answer(200, b"<CopyObjectResult></CopyObjectResult>")
        elif source:
            self.refuse(404, "NoSuchKey")
        elif store.locked and self.headers.get("x-amz-checksum-sha256") != checksum:
            self.refuse(400, "InvalidRequest")
        else:
            if name.endswith((".part", ".parquet")):
                time.sleep(store.upload_seconds)
                store.counts["uploads"] += 1
            store.files[name] = body
            self.answer(200)

    def delete(self, bucket: str, keys: list[str]) -> None:
        if not self.server.deletes:
            return self.refuse(501, "NotImplemented")
        for key in keys:
            self.server.files.pop(f"{bucket}/{key}", None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.answer(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def list_files(self, bucket: str, query: dict[str, str]) -> None:
        prefix, entries = query.get("prefix", ""), {}
        for name, data in list(self.server.files.items()):
            if not name.startswith(f"{bucket}/{prefix}"):
                continue
            key = name.removeprefix(f"{bucket}/")
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                entries[f"{prefix}{folder}/"] = f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
            else:
                modified = "<LastModified>2027-01-04T00:00:00Z</LastModified>"
                entries[key] = f"<Contents><Key>{key}</Key><Size>{len(data)}</Size>{modified}</Contents>"
        after = query.get("continuation-token", query.get("start-after", ""))
        keys = sorted(key for key in entries if key > after)
        page = "".join(entries[key] for key in keys[:KEYS_PER_PAGE])
        if len(keys) > KEYS_PER_PAGE:
            page += f"<NextContinuationToken>{keys[KEYS_PER_PAGE - 1]}</NextContinuationToken>"
        self.answer(200, f"<ListBucketResult>{page}</ListBucketResult>".encode())

    do_GET = do_HEAD = do_POST = do_PUT = serve
