"""Just enough HTTP/2, gRPC, protobuf and postcard to speak to a node's gRPC port with the standard library."""
import functools, re, select, socket, ssl, struct, subprocess, time

from lab import BINARY, Lab, undecided

MAX = 2**64 - 1


def format_of(binary: str) -> str:
    return str(re.findall(r"messages\D*(\d+)", subprocess.check_output([binary, "--version"], text=True))[0])


FORMAT = format_of(BINARY)


def var(n) -> bytes:
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def unvar(data, at=0):
    n = shift = 0
    while True:
        n |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return n, at


def signed(n) -> bytes: return var(n << 1 if n >= 0 else (-n << 1) - 1)
def blob(data) -> bytes: return var(len(data)) + data
def field(number, value) -> bytes: return var(number << 3) + var(value) if isinstance(value, int) else var(number << 3 | 2) + blob(value)


# The routing port's requests, as crates/core/types/src/request.rs defines them.
def account_key(account) -> bytes: return b"\x01" + account.to_bytes(8, "big") + b"\x01"
def record_key(payer, id) -> bytes: return b"\x01" + payer.to_bytes(8, "big") + b"\x00" + id.encode()
def position(key, at=MAX): return blob(key) + var(at)
def find(key): return b"\x00\x01" + blob(key)
def read(key, at=None): return b"\x00\x03" + blob(key) + (b"\x00" if at is None else b"\x01" + var(at))
def history(key, limit): return b"\x00\x04" + blob(key) + b"\x00" + var(limit)
def backup(key=b"\x01"): return b"\x01\x04" + position(key)
def call(id, request, forward=b"\x00"): return var(id) + request + forward + (var(0) if int(FORMAT) >= 13 else b"")  # Its time of waiting
def batch(calls): return field(1, var(len(calls)) + b"".join(calls))


def rss_mib(pid, which="VmRSS"):
    try:
        with open(f"/proc/{pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith(which))
    except (OSError, StopIteration):
        return 0


@functools.cache
def require_sessions(lab: Lab) -> None:
    """A node that refuses these sessions, or cannot decode their calls, would pass every case for nothing."""
    link = Connection(lab)
    for request in read(account_key(1)), find(record_key(1, "absent")), history(account_key(1), 1):
        if link.ask(request) is None:
            undecided(f"a routing session did not answer {request!r}")
    link.close()


class Connection:
    """One HTTP/2 connection. With `reads=False` it gives the node no window, as a client that has stopped reading."""

    def __init__(self, lab, node=1, role="admin", reads=True, port="grpc"):
        self.lab, info = lab, lab.info
        host, number = lab.node(node)[port].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(number)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.headers = [("te", "trailers"), ("content-type", "application/grpc"), ("tallydb-format", FORMAT)]
        self.scheme = "http"
        if info.get("ca"):
            context = ssl.create_default_context(cafile=info["ca"])
            if port == "grpc":
                context.set_alpn_protocols(["h2"])
            self.socket, self.scheme = context.wrap_socket(self.socket, server_hostname=host), "https"
            if role:
                self.headers.append(("authorization", "Bearer " + info["tokens"].get(role, role)))
        self.socket.setblocking(False)
        self.reads, self.out, self.input, self.closed = reads, bytearray(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), bytearray(), False
        self.window, self.initial, self.next, self.windows, self.data, self.ended = 65535, 65535, 1, {}, {}, set()
        self.frame(4, 0, 0, struct.pack(">HI", 4, 2**30 if reads else 0))
        if reads:
            self.frame(8, 0, 0, struct.pack(">I", 2**30))
        self.pump(0.05)

    def frame(self, kind, flags, stream, payload=b""):
        self.out += len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload

    def open(self, method, verb="POST", end=False):
        def text(it):
            it = it.encode()
            return (bytes([len(it)]) if len(it) < 127 else b"\x7f" + var(len(it) - 127)) + it
        path = method if method.startswith("/") else "/tallydb.v1." + method
        head = [(":method", verb), (":scheme", self.scheme), (":path", path), (":authority", "localhost"), *self.headers]
        stream, self.next = self.next, self.next + 2
        self.windows[stream], self.data[stream] = 0, bytearray()
        self.frame(1, 4 | end, stream, b"".join(b"\x00" + text(name) + text(value) for name, value in head))
        return stream

    def open_session(self) -> int:
        require_sessions(self.lab)
        return self.open("Routing/Session")

    def send(self, stream, message, end=False, timeout=10, framed=True):
        """False if the node took no more of it in time."""
        data, deadline = memoryview(struct.pack(">BI", 0, len(message)) + message if framed else message), time.monotonic() + timeout
        while data:
            room = min(len(data), 16384, self.window, self.initial + self.windows[stream])
            if room <= 0 or len(self.out) > 1 << 20:
                self.pump(0.002)
                if time.monotonic() > deadline or self.closed or stream in self.ended:
                    return False
                continue
            self.frame(0, int(end and room == len(data)), stream, bytes(data[:room]))
            self.window, self.windows[stream], data = self.window - room, self.windows[stream] - room, data[room:]
        self.pump(0)
        return True

    def start_reading(self):
        self.reads = True
        self.frame(4, 0, 0, struct.pack(">HI", 4, 2**30))
        self.frame(8, 0, 0, struct.pack(">I", 2**30))

    def pump(self, seconds):
        deadline = time.monotonic() + seconds
        while not self.closed:
            try:
                while self.out:
                    del self.out[:self.socket.send(bytes(self.out[:65536]))]
            except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError):
                pass
            except OSError:
                self.closed = True
            try:
                while len(self.input) < 1 << 24 and (chunk := self.socket.recv(1 << 20)):
                    self.input += chunk
                self.closed |= not chunk
            except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError):
                pass
            except OSError:
                self.closed = True
            self.take_frames()
            if (left := deadline - time.monotonic()) <= 0:
                return
            select.select([self.socket], [self.socket] if self.out else [], [], min(left, 0.02))

    def take_frames(self):
        at = 0
        while len(self.input) >= at + 9 and len(self.input) >= at + 9 + (size := int.from_bytes(self.input[at:at + 3], "big")):
            kind, flags, stream = struct.unpack_from(">BBI", self.input, at + 3)
            payload, at = bytes(self.input[at + 9:at + 9 + size]), at + 9 + size
            if kind == 0:
                self.data[stream] += payload
                if self.reads and size:
                    self.frame(8, 0, 0, struct.pack(">I", size))
                    self.frame(8, 0, stream, struct.pack(">I", size)) if not flags & 1 else None
            if kind == 3 or kind in (0, 1) and flags & 1:
                self.ended.add(stream)
            elif kind == 4 and not flags & 1:
                self.initial = dict(struct.iter_unpack(">HI", payload)).get(4, self.initial)
                self.frame(4, 1, 0)
            elif kind == 6 and not flags & 1:
                self.frame(6, 1, 0, payload)
            elif kind == 8 and stream:
                self.windows[stream] += int.from_bytes(payload, "big")
            elif kind == 8:
                self.window += int.from_bytes(payload, "big")
        del self.input[:at]

    def messages(self, stream):
        """Takes the whole messages that have come."""
        data, found = self.data[stream], []
        while len(data) >= 5 and len(data) >= 5 + (size := int.from_bytes(data[1:5], "big")):
            found.append(bytes(data[5:5 + size]))
            del data[:5 + size]
        return found

    def ask(self, request, forward=b"\x00", timeout=10):
        """One call in a session of its own. Returns the encoded `Result<Response, Rejection>`, or None."""
        stream, deadline = self.open("Routing/Session"), time.monotonic() + timeout
        self.send(stream, batch([call(0x101, request, forward)]))
        while not (found := self.messages(stream)) and time.monotonic() < deadline and not self.closed and stream not in self.ended:
            self.pump(0.002)
        self.frame(3, 0, stream, struct.pack(">I", 8))
        if found:
            _, at = unvar(found[0], 1)
            _, at = unvar(found[0], at)
            return found[0][unvar(found[0], at)[1]:]

    def close(self):
        self.socket.close()
        self.closed = True


def set_metadata(account, id, text=b"x", currency=b"USD"):
    """The transaction that the Rust client builds for `Change::Metadata`."""
    memo = b"\x00\x02" + blob(currency) + b"\x04" + blob(text)
    check = blob(account_key(account)) + b"\x03" + blob(currency + b"\x02") + b"\x00"
    put = blob(b"\x02" + account.to_bytes(8, "big")) + b"\x00\x02" + blob(text) + signed(0)
    return b"\x00\x00" + blob(record_key(account, id) + b"\xff\x02") + blob(memo) + b"\x02" + check + put + b"\x00"


def count_replies(link, stream):
    """How many replies have come since the last time."""
    return sum(unvar(message, unvar(message, 1)[1])[0] for message in link.messages(stream))
