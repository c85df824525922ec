"""A rig with certificates and a root token, set up as docs/operators/setup.md says."""

import http.client
import json
import os
import shutil
import ssl
from typing import Any

import rig as rigs
from lab import undecided, until
from rig import Node, Rig, free_port, sh


def tallydb(*words: object) -> str:
    return str(sh(rigs.BINARY, *words))


def new_root() -> tuple[str, str]:
    made = json.loads(tallydb("token", "root", "--json"))
    return made["token"], made["hash"]


def call(
    node: Node, ca: str | ssl.SSLContext, token: str | None, path: str, body: object = None, timeout: float = 10
) -> tuple[int, Any]:
    """(status, JSON or text). The status is 0 if no answer came."""
    context = ssl.create_default_context(cafile=ca) if isinstance(ca, str) else ca
    link = http.client.HTTPSConnection(node.http, timeout=timeout, context=context)
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
    try:
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        reply = link.getresponse()
        raw = reply.read()
        return reply.status, json.loads(raw) if raw and "json" in reply.getheader("Content-Type", "") else raw.decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": repr(error)}
    finally:
        link.close()


class SecureRig(Rig):
    """The authority is in the folder `old`, and each process's files are in `certs/NAME`."""

    ca: Any
    token: Any

    def __init__(self, count: int = 3, **settings: object) -> None:
        super().__init__(count, fs=None, **{"memory_mib": 256, **settings})

    def __enter__(self) -> "SecureRig":
        super().__enter__()
        self.clock.kill(), self.clock.wait()
        tallydb("cert", "ca", "--out", f"{self.dir}/old")
        self.ca = f"{self.dir}/trusted.pem"
        shutil.copy(f"{self.dir}/old/ca.pem", self.ca)
        self.token, self.settings["root_token_hash"] = new_root()
        self.time_address = f"127.0.0.1:{free_port()}"
        self.settings["time_servers"] = [self.time_address]
        self.issue("time", "old")
        self.start_clock()
        for node in self.all:
            node.settings["certs"] = self.issue(node.id, "old")
        return self

    def start_clock(self) -> None:
        words = ["time-server", "--source", "reference", "--listen", self.time_address, "--certs", self.certs("time")]
        self.clock = self.spawn(words, f"{self.dir}/time.log")

    def certs(self, name: object) -> str:
        return f"{self.dir}/certs/{name}"

    def issue(self, name: object, authority: str | None, trusted: tuple[str, ...] = (), lifetime: str = "1year") -> str:
        """Makes a new directory, and swaps it in. With no authority, it keeps the certificate in use."""
        made = f"{self.dir}/certs/{name}-{os.urandom(4).hex()}"
        if authority:
            kind = ["time-server"] if name == "time" else ["node", "--id", name]
            tallydb(
                "cert",
                *kind,
                "--ca",
                f"{self.dir}/{authority}",
                "--host",
                "127.0.0.1",
                "--lifetime",
                lifetime,
                "--out",
                made,
            )
        else:
            shutil.copytree(self.certs(name), made)
        if trusted:
            self.bundle(f"{made}/ca.pem", *trusted)
        os.symlink(made, f"{made}.link")
        os.rename(f"{made}.link", self.certs(name))
        return self.certs(name)

    def change_authority(self) -> None:
        """The manual's three steps, to the authority in the folder `new`."""
        tallydb("cert", "ca", "--out", f"{self.dir}/new")
        self.bundle(self.ca, "old", "new")
        names = ["time", *self.nodes]
        for step, (authority, trusted) in enumerate(
            [(None, ("old", "new")), ("new", ("old", "new")), (None, ("new",))], 1
        ):
            for name in names:
                self.issue(name, authority, trusted)
            if not until(
                lambda step=step: all(self.log_of(name).count("took new certificates") >= step for name in names), 30
            ):
                undecided(f"step {step} was not taken: {self[1].log[-300:]}")
        self.bundle(self.ca, "new")

    def bundle(self, path: str, *authorities: str) -> None:
        with open(f"{path}.new", "w") as bundle:
            for authority in authorities:
                with open(f"{self.dir}/{authority}/ca.pem") as one:
                    bundle.write(one.read())
        os.rename(f"{path}.new", path)

    def log_of(self, name: object) -> str:
        with open(f"{self.dir}/time.log" if name == "time" else self[name].log_file, errors="replace") as log:
            return log.read()
