"""A revocation must end all of the token's open streams.

A token opens `Health/Watch`, which needs one, and is revoked at the same node. With --control it opens
`Changes/Follow`.
"""

from lab import Lab, broken, holds, undecided
from steps import CONTROL
from wire import Connection

METHOD = "Changes/Follow" if CONTROL else "/grpc.health.v1.Health/Watch"

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    link = Connection(lab, role=lab.ok("/v1/admin/tokens", {"name": "old", "role": "app"})["token"])
    stream = link.open(METHOD)
    link.send(stream, b"", end=True)
    link.pump(3)
    if stream in link.ended or not link.messages(stream):
        undecided("the stream did not start")
    lab.ok("/v1/admin/tokens/revoke", {"name": "old"})
    link.pump(10)
    if stream not in link.ended and not link.closed:
        broken(f"{METHOD} is still open 10 s after its token was revoked")
    holds("the stream has ended")
