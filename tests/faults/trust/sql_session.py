"""The least of a PostgreSQL client, which tells when its session has ended."""

import socket
import ssl
import struct


class Session:
    def __init__(self, address: str, ca: str, token: str) -> None:
        host, port = address.rsplit(":", 1)
        plain = socket.create_connection((host, int(port)), timeout=30)
        plain.sendall(struct.pack(">II", 8, 80877103))
        plain.recv(1)
        self.socket = ssl.create_default_context(cafile=ca).wrap_socket(plain, server_hostname=host)
        self.input = self.socket.makefile("rb")
        startup = struct.pack(">I", 3 << 16) + b"user\0auditor\0\0"
        self.socket.sendall(struct.pack(">I", len(startup) + 4) + startup)
        self.input.read(9)
        self.error = self.ask(b"p", token)

    def ask(self, kind: bytes, text: str) -> str | None:
        """The error, if there is one."""
        error = None
        try:
            self.socket.sendall(kind + struct.pack(">I", len(text) + 5) + text.encode() + b"\0")
            while len(head := self.input.read(5)) == 5:
                body = self.input.read(int.from_bytes(head[1:], "big") - 4)
                if head[:1] == b"E":
                    error = next(it[1:].decode() for it in body.split(b"\0") if it[:1] == b"M")
                if head[:1] == b"Z":
                    return error
        except OSError:
            pass
        return error or "closed"

    def close(self) -> None:
        self.input.close()
        self.socket.close()
