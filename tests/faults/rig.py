"""Real nodes, set up as the runbook says, each on a file system of its own whose power can be cut.

A volume is a loop-mounted file. A cut is the shutdown ioctl that does not flush the journal (as in xfstests), and then a
remount, so the kernel itself drops what was not synced. That needs root; the mounts are private, and go with the script.
`Rig(fs=None)` uses plain directories, and needs no privilege.
"""
import base64, contextlib, ctypes, fcntl, functools, http.client, json, mmap, os, random, re, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, threading, time

HERE = os.path.dirname(os.path.abspath(__file__))
from lab import BINARY as BINARY  # A case sets it to run another release.
from lab import broken, holds, transfer, undecided, until

libc = ctypes.CDLL(None, use_errno=True)
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        undecided(f"{command}: {done.stderr[-300:]}")
    return done.stdout.strip()


def fill(path: str) -> None:
    """Takes all that is free, even what the file system keeps for root."""
    with contextlib.suppress(OSError), open(f"{path}/filler", "ab") as filler:
        step = 1 << 26
        while step >= 4096:
            try:
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
            except OSError:
                step //= 4


def free_port(taken=set()):
    while True:  # Below the ephemeral ports and those of labs, so that none is taken while its node is down.
        port = random.SystemRandom().randrange(3000, 9900)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                if port not in taken:
                    return taken.add(port) or port
            except OSError:
                pass


@functools.cache
def takes_regions(binary: str) -> bool:
    """Releases before that setting refuse a file that has it."""
    return "--regions" in sh(binary, "start", "--help")


class Volume:
    def __init__(self, rig, name, images=None):
        self.fs, self.path = rig.fs, f"{rig.dir}/{name}"
        os.mkdir(self.path)
        if self.fs:
            self.image = f"{images or rig.images}/{name}.img"
            sh("truncate", "-s", f"{rig.mib}M", self.image)
            sh(f"mkfs.{self.fs}", "-q", *(["-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0"] if self.fs == "ext4" else []), self.image)
            self.options = rig.options
            self.mount()
            rig.mounts.append(self.path)

    def mount(self):
        sh("mount", "-t", self.fs, "-o", "loop" + self.options, self.image, self.path)

    def tear(self):
        """Lets a random part of the unsynced pages reach the disk, and perhaps the journal too."""
        for folder, _, names in os.walk(self.path):
            for name in names:
                try:
                    with open(f"{folder}/{name}", "rb") as file:
                        stat = os.fstat(file.fileno())
                        if time.time() - stat.st_mtime < 5:
                            for page in range(0, stat.st_size, 4096):
                                if random.random() < 0.5:
                                    libc.sync_file_range(file.fileno(), ctypes.c_int64(page), ctypes.c_int64(4096), 7)
                except OSError:
                    pass
        if random.random() < 0.7:
            self.commit_journal()

    def commit_journal(self):
        """As the file system does by itself every few seconds."""
        with open(f"{self.path}/other", "w") as other:
            other.write("x"), other.flush(), os.fsync(other.fileno())

    def cut(self):
        fd = os.open(self.path, os.O_RDONLY)
        device = os.fstat(fd).st_dev
        with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file") as backing:
            assert backing.read().strip() == self.image, "only ever shut down a volume of this test"
        fcntl.ioctl(fd, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(fd)

    def remount(self):
        if not until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, 20):
            undecided(f"cannot unmount {self.path}")
        self.mount()


class Points:
    """The test's side of points.c."""

    def __init__(self, rig, name):
        path = f"{rig.dir}/{name}.points"
        with open(path, "w+b") as file:
            file.truncate(4096)
            self.map = mmap.mmap(file.fileno(), 4096)
        self.env = {**os.environ, "POINTS": path, "LD_PRELOAD": rig.shim} if rig.fs else dict(os.environ)

    def disk(self, no_sync=False, delay_us=0):
        self.map[0:8] = struct.pack("ii", no_sync, delay_us)

    def arm(self, pattern="", count=0, error=0):
        self.map[8:12] = bytes(4)
        self.map[12:768] = struct.pack("i240s512s", error, pattern.encode(), b"")
        self.map[8:12] = struct.pack("i", count)

    @property
    def hit(self):
        return self.map[256:768].split(b"\0")[0].decode()


class Node:
    def __init__(self, rig, id, name=None, images=None, **settings):
        name = name or f"n{id}"
        self.rig, self.id, self.process = rig, id, None
        self.volume, self.points = Volume(rig, name, images), Points(rig, name)
        self.file, self.log_file = f"{rig.dir}/{name}.toml", f"{rig.dir}/{name}.log"
        self.peer, self.grpc, self.http = (f"127.0.0.1:{free_port()}" for _ in range(3))
        self.data, self.runtime_dir = f"{self.volume.path}/node", f"{rig.runtime_dirs}/{name}"
        self.settings = {"id": id, "zone": id, "data_dir": self.data, "runtime_dir": self.runtime_dir, "peer_listen": self.peer,
                         "grpc_listen": self.grpc, "http_listen": self.http, **settings}
        open(self.log_file, "w").close()

    def spawn(self, verb, *flags):
        settings = {**self.rig.settings, **self.settings}
        policy = settings.pop("policy", {})
        if not takes_regions(BINARY):
            del settings["regions"]
        with open(self.file, "w") as file:
            file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            file.writelines(["[policy]\n"] + [f"{key} = {json.dumps(value)}\n" for key, value in policy.items()])
        self.process = self.rig.spawn([verb, "--config", self.file, *flags], self.log_file, self.points.env)
        return self.process

    def start(self, *flags):
        self.spawn("start", *flags)

    def kill(self, number=signal.SIGKILL):
        if self.alive:
            self.process.send_signal(number)
        return self.process and self.process.wait()

    def power_off(self):
        """Kills it, and takes its boot token away, as a reboot does."""
        self.kill()
        shutil.rmtree(self.runtime_dir, ignore_errors=True)

    def empty(self):
        shutil.rmtree(self.data)

    @property
    def alive(self):
        return self.process is not None and self.process.poll() is None

    @property
    def log(self):
        with open(self.log_file, errors="replace") as log:
            return log.read()

    @property
    def set_aside(self):
        return [name for name in os.listdir(self.data) if name.startswith(("damaged", "salvaged"))] if os.path.isdir(self.data) else []

    def call(self, path, body=None, timeout=10):
        rig = self.rig
        link = (http.client.HTTPSConnection(self.http, timeout=timeout, context=ssl.create_default_context(cafile=rig.ca))
                if rig.ca else http.client.HTTPConnection(self.http, timeout=timeout))
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {rig.token}"} if rig.token else {})}
        try:
            link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
            reply = link.getresponse()
            raw = reply.read()
            return reply.status, json.loads(raw) if raw and "json" in reply.getheader("Content-Type", "") else raw.decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": repr(error)}
        finally:
            link.close()

    def ready(self):
        return self.call("/readyz", timeout=2)[0] == 200


class Rig:
    def __init__(self, count=5, fs="ext4", mib=1024, options="", **settings):
        if fs and not os.environ.get("RIG_HAS_OWN_MOUNTS"):
            if subprocess.run(["unshare", "-m", "true"]).returncode:
                undecided("mounting is not allowed here")
            os.execvpe("unshare", ["unshare", "-m", sys.executable, "-u", *sys.argv], {**os.environ, "RIG_HAS_OWN_MOUNTS": "1"})
        self.count, self.fs, self.mib, self.options, self.more = count, fs, mib, options, settings
        self.processes, self.mounts, self.nodes, self.ca, self.token = [], [], {}, None, None

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: undecided("out of time"))
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="rig-"))
        self.runtime_dirs = tempfile.mkdtemp(prefix="rig-", dir="/dev/shm")
        if self.fs:
            self.images, self.shim = self.memory("images", "8g"), f"{self.dir}/points.so"
            sh("cc", "-O1", "-shared", "-fPIC", "-o", self.shim, f"{HERE}/points.c", "-ldl")
        clock = f"127.0.0.1:{free_port()}"
        self.clock = self.spawn(["time-server", "--source", "reference", "--listen", clock], f"{self.dir}/time.log")
        self.settings = {"regions": "one", "time_servers": [clock], "memory_mib": 64, "cores": 2, **self.more}
        for id in range(1, self.count + 1):
            self.add(id)
        self.settings["seeds"] = [f"{node.id}={node.peer}" for node in self.all]
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                process.kill(), process.wait()
        shutil.rmtree(self.runtime_dirs, ignore_errors=True)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        for path in reversed(self.mounts):
            subprocess.run(["umount", "-l", path], capture_output=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def memory(self, name, size):
        path = f"{self.dir}/{name}"
        os.mkdir(path)
        sh("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path)
        self.mounts.append(path)
        return path

    def spawn(self, args, log, env=None):
        with open(log, "a") as log:
            die_with_us = ["setpriv", "--pdeathsig", "KILL"]
            self.processes.append(subprocess.Popen([*die_with_us, BINARY, *map(str, args)], stdout=log, stderr=log, env=env))
        return self.processes[-1]

    def add(self, id, **settings):
        self.nodes[id] = Node(self, id, **settings)
        return self.nodes[id]

    def __getitem__(self, id):
        return self.nodes[id]

    @property
    def all(self):
        return list(self.nodes.values())

    def init(self):
        """Founds a cluster on the first node, and gives every node its name."""
        founder = self.all[0]
        if founder.spawn("init", "--name", "rig").wait():
            undecided(f"init failed: {founder.log[-300:]}")
        self.settings["cluster"] = re.findall(r'^cluster = "(.*)"$', founder.log, re.MULTILINE)[-1]

    def found(self):
        self.init()
        for node in self.all:
            node.start()
        if not self.ready(60):
            undecided(f"no cluster: {self[1].log[-300:]}")

    def ready(self, seconds, nodes=None):
        return until(lambda: all(node.ready() for node in nodes or self.all), seconds)

    def cli(self, *args, via=None, timeout=120):
        address = ",".join(node.grpc for node in via or self.all if node.alive)
        env = {**os.environ, "TALLYDB_ADDRESS": address, **({"TALLYDB_CA": self.ca, "TALLYDB_TOKEN": self.token} if self.ca else {})}
        done = subprocess.run([BINARY, *map(str, args)], capture_output=True, text=True, timeout=timeout, env=env)
        return done.returncode, (done.stdout + done.stderr).strip()

    def ok(self, path, body=None, seconds=60):
        deadline = time.monotonic() + seconds
        while True:
            status, reply = random.choice([node for node in self.all if node.alive] or self.all).call(path, body)
            if status // 100 == 2:
                return reply
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path}: {status} {str(reply)[:300]}")
            time.sleep(0.1)

    def cut(self, nodes, tear=False, also=()):
        """The machines stop in the same instant, and come back with what their disks hold, and no boot tokens. No node is started."""
        for node in nodes:
            if node.alive:
                node.process.send_signal(signal.SIGSTOP)
        volumes = [node.volume for node in nodes] + list(also)
        for volume in volumes:
            if tear:
                volume.tear()
            volume.cut()
        for node in nodes:
            node.power_off()
            node.points.arm()
        for volume in volumes:
            volume.remount()


class Books:
    """Sends transfers, remembers every answer, and compares all balances with what was acknowledged."""

    def __init__(self, rig, accounts=200, ranges=4, batch=20, padding=0, threads=4, pause=0.01):
        self.rig, self.batch, self.padding, self.threads, self.pause = rig, batch, padding, threads, pause
        self.balances, self.unknown, self.acknowledged, self.lock = dict.fromkeys(range(1, accounts + 1), 0), [], 0, threading.Lock()
        self.refused = 0
        opening = {"accounts": [{"id": id, "allow_negative": True} for id in self.balances]}
        if not until(lambda: all("id" in it for it in rig.ok("/v1/accounts/batch", opening)["results"]), 30):
            undecided("cannot open accounts")
        for index in range(1, ranges):
            rig.ok("/v1/admin/split", {"account": index * accounts // ranges})

    def new(self):
        more = {"metadata": {"pad": base64.b64encode(os.urandom(self.padding * 3 // 4)).decode()}} if self.padding else {}
        return transfer(os.urandom(8).hex(), *random.sample(range(1, len(self.balances) + 1), 2), random.randrange(1, 10**6), **more)

    def send(self, transfers, node=None, again=False):
        """Returns how many were acknowledged. One that is refused at its first try is dropped, and must never take effect."""
        node = node or random.choice(self.rig.all)
        status, reply = node.call("/v1/transfers/batch", {"transfers": transfers})
        assert status != 400, reply
        results, count = reply["results"] if status == 200 else [reply] * len(transfers), 0
        with self.lock:
            for sent, result in zip(transfers, results):
                if result.get("status") == "committed":
                    count += 1
                    for leg in sent["legs"]:
                        self.balances[leg["account"]] += leg["amount"]
                elif again or result.get("code") not in ("unavailable", "overloaded", "clock_uncertain"):
                    self.unknown.append(sent)
                else:
                    self.refused += 1
            self.acknowledged += count
        return count

    def start(self, seconds=120):
        self.stopping, deadline = threading.Event(), time.monotonic() + seconds

        def work():
            while not self.stopping.is_set() and time.monotonic() < deadline:
                time.sleep(self.pause if self.send([self.new() for _ in range(self.batch)]) else 0.1)
        self.workers = [threading.Thread(target=work, daemon=True) for _ in range(self.threads)]
        for worker in self.workers:
            worker.start()

    def stop(self, wait=True):
        self.stopping.set()
        for worker in self.workers if wait else ():
            worker.join()

    def wrong(self, seconds=60):
        """Sends again only what has no known outcome. Returns how many balances are then wrong."""
        deadline = time.monotonic() + seconds
        while self.unknown:
            again, self.unknown = self.unknown[:100], self.unknown[100:]
            if not self.send(again, random.choice([node for node in self.rig.all if node.alive] or self.rig.all), True):
                if time.monotonic() > deadline:
                    raise TimeoutError("transfers do not commit")
                time.sleep(0.1)
        found = self.rig.ok("/v1/balances", {"accounts": list(self.balances)}, seconds)["balances"]
        return sum(int(it.get("balance", 1 << 70)) != expected for it, expected in zip(found, self.balances.values()))
