"""A real etcd, API server, controller manager and scheduler, with ten machines in five zones."""

import json
import os
import secrets
import ssl
import urllib.error
import urllib.request

from sandbox import GATEWAY, WORK, Json, daemon, eventually, run

SERVER = "https://127.0.0.1:6443"
TOKEN = secrets.token_hex()
ZONE = "topology.kubernetes.io/zone"
NAMESPACE = "books"
IN_NAMESPACE = f"/api/v1/namespaces/{NAMESPACE}"


def api(path: str, method: str = "GET", body: Json | None = None) -> Json:
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": kind}
    request = urllib.request.Request(SERVER + path, json.dumps(body).encode() if body else None, headers, method=method)
    tls = ssl.create_default_context(cafile=WORK / "certs/apiserver.crt")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    with opener.open(request, timeout=120) as answer:
        return dict(json.load(answer))


def is_up() -> bool:
    try:
        return bool(api("/api/v1/namespaces/default"))
    except OSError:
        return False


def start() -> None:
    (WORK / "tokens.csv").write_text(f"{TOKEN},admin,admin,system:masters\n")
    run("openssl", "genrsa", "-out", "accounts.key")
    daemon("etcd", "etcd", "--unsafe-no-fsync")
    flags = f"""--etcd-servers http://127.0.0.1:2379 --cert-dir certs
        --bind-address 127.0.0.1 --advertise-address {GATEWAY}
        --token-auth-file tokens.csv --service-cluster-ip-range 10.75.0.0/24 --service-account-issuer {SERVER}
        --service-account-key-file accounts.key --service-account-signing-key-file accounts.key
        --disable-admission-plugins TaintNodesByCondition"""
    daemon("apiserver", "kube-apiserver", *flags.split())
    eventually("the API server", is_up)

    os.environ |= {"HOME": str(WORK), "KUBECONFIG": str(WORK / "kubeconfig"), "NO_PROXY": "*"}
    for line in [
        f"set-cluster test --server {SERVER} --certificate-authority certs/apiserver.crt",
        f"set-credentials admin --token {TOKEN}",
        f"set-context test --cluster test --user admin --namespace {NAMESPACE}",
        "use-context test",
    ]:
        run("kubectl", "config", *line.split())
    common = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
    controllers = "disruption,endpointslice,persistentvolume-binder,pvc-protection,serviceaccount,statefulset"
    daemon("controllers", "kube-controller-manager", *common, f"--controllers={controllers}")
    daemon("scheduler", "kube-scheduler", *common)

    # `restricted` has all the rules of `baseline`, and more.
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    api("/api/v1/namespaces", "POST", {"metadata": {"name": NAMESPACE, "labels": labels}})
    default = {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
    storage = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
    api("/apis/storage.k8s.io/v1/storageclasses", "POST", {"metadata": default, **storage})
    for number in range(10):
        add_machine(f"machine{number}", f"zone{number % 5}")


def add_machine(name: str, zone: str) -> None:
    """Adds a volume in its zone too, with the machine's name."""
    room = {"cpu": "64", "memory": "256Gi", "pods": "110"}
    status = {"capacity": room, "allocatable": room, "conditions": [{"type": "Ready", "status": "True"}]}
    api("/api/v1/nodes", "POST", {"metadata": {"name": name, "labels": {ZONE: zone}}, "status": status})
    in_zone = {"matchExpressions": [{"key": ZONE, "operator": "In", "values": [zone]}]}
    volume = {
        "storageClassName": "zonal",
        "capacity": {"storage": "1Ti"},
        "accessModes": ["ReadWriteOnce"],
        "local": {"path": str(WORK / name)},
        "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}},
    }
    api("/api/v1/persistentvolumes", "POST", {"metadata": {"name": name}, "spec": volume})
