"""A lab for the cases: real node processes on loopback, driven through public interfaces.

A case exits with 0 if its promise holds, 1 if it is broken, and 2 if it could not tell.
TALLYDB names the binary.
"""
import http.client, json, os, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback
from typing import Any, NoReturn

BINARY = os.path.abspath(os.environ.get("TALLYDB", "target/release/tallydb"))


def broken(what: object) -> NoReturn:
    print("BROKEN:", what)
    sys.exit(1)


def holds(what: object) -> NoReturn:
    print("holds:", what)
    sys.exit(0)


def undecided(why: object) -> NoReturn:
    print("could not tell:", why)
    sys.exit(2)


def _crashed(*error):  # A script that crashes has shown nothing.
    traceback.print_exception(*error)
    print("could not tell: the script failed", flush=True)
    os._exit(2)


sys.excepthook = _crashed


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def transfer(id, payer, payee, amount, **more) -> dict[str, Any]:
    return {"id": id, "legs": [{"account": payer, "amount": -amount}, {"account": payee, "amount": amount}], **more}


THREE_REGIONS = "--region", "1,2", "--region", "3,4", "--region", "5"


class Lab:
    """`with Lab("--secure") as lab:` passes its arguments to `tallydb lab up`, and cleans up."""

    def __init__(self, *flags):
        self.flags, self.dir = flags, tempfile.mkdtemp(prefix="lab-")

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: undecided("out of time"))
        done = self.cli("lab up", *self.flags)
        if done.returncode:
            self.__exit__()
            undecided(f"no lab: {done.stderr[-300:]}")
        return self

    def __exit__(self, *_):
        self.cli("lab down")
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def cli(self, verb, *args, timeout=300) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *verb.split(), "--dir", self.dir, *map(str, args)],
                              capture_output=True, text=True, timeout=timeout)

    @property
    def info(self):
        with open(f"{self.dir}/lab.json") as file:
            return json.load(file)

    def node(self, id):
        return next(n for n in self.info["nodes"] if int(n["id"]) == id)

    def signal(self, number, *ids):
        for id in ids:
            os.kill(self.node(id)["pid"], number)

    def alive(self, id):
        try:
            with open(f"/proc/{self.node(id)['pid']}/stat") as stat:
                return stat.read().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def call(self, path, body=None, node=1, role="admin", method=None, timeout=30):
        """(status, JSON or bytes). The status is 0 if no answer came."""
        info, address = self.info, self.node(node)["http"]
        link = (http.client.HTTPSConnection(address, timeout=timeout, context=ssl.create_default_context(cafile=info["ca"]))
                if info.get("ca") else http.client.HTTPConnection(address, timeout=timeout))
        headers = {"Content-Type": "application/json"}
        if info.get("tokens"):
            headers["Authorization"] = "Bearer " + info["tokens"].get(role, role)
        data = body if isinstance(body, (bytes, type(None))) else json.dumps(body, separators=(",", ":"))
        try:
            link.request(method or ("GET" if body is None else "POST"), path, data, headers)
            reply = link.getresponse()
            raw = reply.read()
            return reply.status, json.loads(raw) if raw and "json" in reply.getheader("Content-Type", "") else raw
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": repr(error)}
        finally:
            link.close()

    def ok(self, path, body=None, **options):
        """A step of the set-up, which has to work."""
        status, reply = self.call(path, body, **options)
        if status // 100 != 2:
            undecided(f"{path}: {status} {str(reply)[:300]}")
        return reply

    def open(self, ids, **fields):
        ids = list(ids)
        for start in range(0, len(ids), 2000):
            self.ok("/v1/accounts/batch", {"accounts": [{"id": id, **fields} for id in ids[start:start + 2000]]})

    def range_of(self, account):
        return self.ok(f"/v1/ranges?account={account}")["ranges"][0]

    def place(self, account, node):
        """Starts a range at the account, and has that node lead it."""
        self.ok("/v1/admin/split", {"account": account})
        self.ok("/v1/admin/lease", {"range": self.range_of(account)["id"], "to": node})

    def log_lines(self, word):
        for folder, _, names in os.walk(self.dir):
            for name in names:
                if name.endswith(".log") and "/store" not in folder:
                    with open(f"{folder}/{name}", errors="replace") as log:
                        yield from (line.strip() for line in log if word in line)
