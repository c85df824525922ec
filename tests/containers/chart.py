"""Follows docs/operators/containers.md with the chart, and replaces pods in each way that a cluster will meet."""

import json
import re
import shutil
import signal
import ssl
import urllib.error
from collections.abc import Callable

import control_plane
from control_plane import IN_NAMESPACE, NAMESPACE, ZONE, api
from kubelet import Kubelet, Pod
from payer import Payer, request
from sandbox import GATEWAY, IMAGE, REPOSITORY, WORK, Container, daemon, eventually, rehearsal, run

TALLYDB = IMAGE / "usr/bin/tallydb"
CHART = REPOSITORY / "deploy/helm/tallydb"
IDS = range(1, 6)


def make_secrets() -> None:
    domain = f"{NAMESPACE}.svc.cluster.local"
    run(TALLYDB, "cert", "ca", "--out", "ca")
    for n in IDS:
        hosts = f"tallydb-{n}.tallydb-nodes.{domain},tallydb.{domain}"
        run(TALLYDB, "cert", "node", "--ca", "ca", "--id", str(n), "--host", hosts, "--out", f"tallydb-{n}")
    hosts = ",".join(f"tallydb-{n}.tallydb-nodes.{domain}" for n in IDS)
    run(TALLYDB, "cert", "time-server", "--ca", "ca", "--host", hosts, "--out", "tallydb-time")
    for name in [*IDS, "time"]:
        run("kubectl", "create", "secret", "generic", f"tallydb-{name}", "--from-file", f"tallydb-{name}")


def helm(verb: str, *flags: str) -> None:
    run("helm", verb, "tallydb", CHART, "--values", "values.json", *flags)


def pod(n: int) -> Pod:
    return eventually(f"pod {n}", lambda: kubelet.pods.get(f"tallydb-{n}"))


def node(n: int) -> Container:
    return pod(n).containers["node"]


def name_cluster(name: str) -> None:
    run("kubectl", "create", "configmap", "tallydb-cluster", f"--from-literal=name={name}")


def balanced() -> list[str]:
    return kubelet.endpoints.get("tallydb", [])


def await_well() -> None:
    eventually("five ready pods", lambda: {pod(n).sandbox.address for n in IDS} == set(balanced()))
    eventually("a good status", lambda: node(1).execute("tallydb", "status", "--token", root["token"]).returncode == 0)


def replace(ids: range | list[int], cause: Callable[[], object]) -> None:
    old = {n: pod(n) for n in ids}
    cause()
    eventually("new pods", lambda: all(pod(n) is not it for n, it in old.items()))
    assert all(pod(n).sandbox.address != it.sandbox.address for n, it in old.items())


def crash(ids: range | list[int], emptied: range | list[int]) -> None:
    """Kills these pods at once, and has them replaced."""

    def cause() -> None:
        with kubelet.lock:
            containers = [container for n in ids for container in pod(n).containers.values()]
            for container in containers:
                container.signal(signal.SIGKILL)
            eventually("their end", lambda: not any(container.is_running() for container in containers))
            for n in emptied:
                shutil.rmtree(pod(n).volumes["data"] / "node")
            run("kubectl", "delete", "pod", "--wait=false", *(f"tallydb-{n}" for n in ids))

    replace(ids, cause)


def found() -> str:
    zones = {api(f"/api/v1/nodes/{pod(n).spec['nodeName']}")["metadata"]["labels"][ZONE] for n in IDS}
    assert len(zones) == 5, zones
    eventually(
        "pods that wait", lambda: all(node(n).log.exists() and "Waiting" in node(n).log.read_text() for n in IDS)
    )
    assert not any(list(pod(n).volumes["data"].iterdir()) for n in IDS)

    init = ["tallydb", "init", "--name", "payments"]
    line = node(1).output(*init)
    assert node(1).output(*init) == line
    name_cluster(line.split('"')[1])
    await_well()
    assert node(1).output(*init) == line
    for n in IDS:
        # Three quarters of what SQL leaves of 1 GiB.
        assert re.search(rf"listening.* id: \D*{n}\D* zone: {n},.* memory_mib=432\b", node(n).log.read_text())
    return line.split('"')[1]


def roll(step: str, cause: Callable[[], object]) -> None:
    kubelet.most_replaced = 0
    replace(IDS, cause)
    await_well()
    payer.check(step)
    assert kubelet.most_replaced == 1, kubelet.most_replaced
    assert not payer.unanswered, payer.unanswered


def evict_two() -> None:
    def is_evicted(n: int) -> bool:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": f"tallydb-{n}"}}
        try:
            return bool(api(f"{IN_NAMESPACE}/pods/tallydb-{n}/eviction", "POST", eviction))
        except urllib.error.HTTPError as refusal:
            assert refusal.code == 429, refusal
            return False

    def cause() -> None:
        eventually("room in the budget", lambda: is_evicted(2))
        assert not is_evicted(3)

    replace([2], cause)


def kill_containers() -> None:
    """The pods stay, and so do their boot tokens."""

    def in_logs(text: str) -> list[int]:
        return [node(n).log.read_text().count(text) for n in IDS]

    reboots, starts = in_logs("there is no boot token"), in_logs("listening")
    assert all(reboots)
    with kubelet.lock:
        for container in (container for n in IDS for container in pod(n).containers.values()):
            container.signal(signal.SIGKILL)
    eventually("new processes", lambda: all(new > old for new, old in zip(in_logs("listening"), starts, strict=True)))
    await_well()
    assert in_logs("there is no boot token") == reboots


def refuse_to_scale() -> None:
    try:
        helm("upgrade", "--set", "zones=3")
    except RuntimeError as refusal:
        assert "cannot change" in str(refusal), refusal
    else:
        raise AssertionError("the chart took two voters away")


def recover(old_name: str) -> None:
    """Loses three volumes of an idle cluster, and follows the page's "A lost majority"."""
    run("kubectl", "delete", "configmap", "tallydb-cluster")
    replace(IDS, lambda: run("kubectl", "delete", "pod", "--wait=false", "--all"))
    for n in (1, 2, 3):
        shutil.rmtree(pod(n).volumes["data"] / "node")
    for n in (4, 5):
        (WORK / f"node{n}.json").write_text(node(n).output("tallydb", "recover", "inspect", "--cluster", old_name))
    run(TALLYDB, "recover", "plan", "--lost", "1,2,3", "--out", "plan.json", "node4.json", "node5.json")
    for n in (4, 5):
        shutil.copy(WORK / "plan.json", pod(n).volumes["scratch"])
        (pod(n).volumes["scratch"] / "plan.json").chmod(0o644)
        node(n).output("tallydb", "recover", "apply", "--cluster", old_name, "--plan", "/tmp/plan.json")
    name_cluster(json.loads((WORK / "plan.json").read_text())["cluster"])
    verify = ["tallydb", "recover", "verify", "--token", root["token"]]
    eventually("an open cluster", lambda: node(4).execute(*verify).returncode == 0)
    await_well()


def lose_everything() -> None:
    crash(IDS, emptied=IDS)

    def lacks_cluster(n: int) -> bool:
        return "run `tallydb init`" in request(pod(n).sandbox.address, tls, "/readyz")[1]

    eventually("five nodes that have no cluster", lambda: all(map(lacks_cluster, IDS)))
    print("every volume emptied: nothing is founded")


with rehearsal():
    control_plane.start()
    ntp = ["local stratum 1", "allow", "cmdport 0", "bindcmdaddress /", f"pidfile {WORK}/chrony.pid"]
    daemon("ntp", "chronyd", "-d", "-x", "-u", "root", *ntp)
    root = json.loads(run(TALLYDB, "token", "root", "--json"))
    values = {"image": "tallydb", "rootTokenHash": root["hash"], "timeSources": [GATEWAY], "cpu": 2, "memory": "1Gi"}
    (WORK / "values.json").write_text(json.dumps(values))
    run("helm", "lint", "--strict", CHART, "--values", "values.json")
    make_secrets()
    helm("install")
    tls = ssl.create_default_context(cafile=WORK / "ca/ca.pem")
    tls.check_hostname = False
    kubelet = Kubelet(tls)

    name = found()
    payer = Payer(balanced, tls, root["token"])
    payer.check("founded")
    roll("a rolling restart", lambda: run("kubectl", "rollout", "restart", "statefulset/tallydb"))
    roll("a new setting", lambda: helm("upgrade", "--set-string", "settings=slow_commit = '1s'"))
    faults: dict[str, Callable[[], None]] = {
        "an eviction": evict_two,
        "every container killed": kill_containers,
        "every pod killed": lambda: crash(IDS, emptied=[]),
        "the founder's volume emptied": lambda: crash([1], emptied=[1]),
    }
    for step, fault in faults.items():
        fault()
        await_well()
        payer.check(step)
    node(1).output("tallydb", "range", "verify", "--token", root["token"])
    refuse_to_scale()
    with payer.paying:
        recover(name)
    payer.check("a recovery")
    lose_everything()
