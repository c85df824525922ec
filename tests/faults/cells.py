"""Two cells of five nodes, so that one range can lose its majority while another keeps all its replicas."""
import signal

from lab import Lab, undecided, until


class Cells(Lab):
    """`here` is the directory's cell, and `there` is the other."""

    def __init__(self, memory_mib: int) -> None:
        super().__init__("--nodes", "10", "--memory-mib", memory_mib)

    def __enter__(self):
        super().__enter__()
        self.zones = {int(node["id"]): node["zone"] for node in self.info["nodes"]}
        self.here = {int(it) for it in self.ok("/v1/ranges")["ranges"][0]["replicas"]}
        self.there = set(self.zones) - self.here
        self.gateway = min(self.here)
        return self

    def voters(self, account):
        return {int(it) for it in self.range_of(account)["replicas"]}

    def arrange(self, wanted):
        """Starts a range at each account in `wanted`, and puts it on the nodes that are given for it."""
        def move(account, nodes):
            for old in self.voters(account) - nodes:
                new = next(node for node in nodes if self.zones[node] == self.zones[old])
                self.call("/v1/admin/move", {"range": self.range_of(account)["id"], "from": old, "to": new})

        def is_arranged():
            [move(account, nodes) for account, nodes in wanted.items()]
            return all(self.voters(account) == nodes for account, nodes in wanted.items())

        [self.ok("/v1/admin/split", {"account": account}) for account in wanted]
        if not until(is_arranged, 60):
            undecided("the ranges would not stay apart")

    def kill_other_cell(self):
        self.signal(signal.SIGKILL, *self.there)

    def start_other_cell(self):
        [self.cli("lab start", node) for node in self.there]

    def rss_mib(self, node):
        with open(f"/proc/{self.node(node)['pid']}/statm") as statm:
            return int(statm.read().split()[1]) >> 8
