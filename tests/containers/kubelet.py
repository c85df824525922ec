"""Stands in for the kubelets, the name server and a load balancer, as far as the chart uses them."""

import base64
import os
import re
import signal
import ssl
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from control_plane import IN_NAMESPACE, NAMESPACE, api
from payer import request
from sandbox import WORK, Container, Json, Sandbox, memory_folder, publish

# How long a load balancer takes to learn of a change. Names change at once.
BALANCER_LAG_SECONDS = 3
UNITS = {"Mi": 1 << 20, "Gi": 1 << 30}


class Pod:
    def __init__(self, pod: Json) -> None:
        self.metadata, self.spec = pod["metadata"], pod["spec"]
        self.name, self.group = self.metadata["name"], self.spec["securityContext"]["fsGroup"]
        self.sandbox = Sandbox(self.name)
        self.volumes = {volume["name"]: self.make_volume(volume) for volume in self.spec["volumes"]}
        self.containers = {spec["name"]: self.make_container(spec) for spec in self.spec["containers"]}
        self.started: set[str] = set()
        self.is_ready: bool | None = None
        self.is_ending = False

    def field(self, source: Json) -> str:
        kind, key = re.findall(r"metadata\.(\w+)\['(.*)'\]", source["fieldRef"]["fieldPath"])[0]
        return str(self.metadata[kind][key])

    def make_volume(self, volume: Json) -> Path:
        if volume.get("emptyDir", {}).get("medium") == "Memory":
            return memory_folder(self.group)
        if claim := volume.get("persistentVolumeClaim"):
            folder: Path = (
                WORK / api(f"{IN_NAMESPACE}/persistentvolumeclaims/{claim['claimName']}")["spec"]["volumeName"]
            )
            folder.mkdir(exist_ok=True)
        else:
            folder = Path(tempfile.mkdtemp(dir=WORK))
        os.chown(folder, 0, self.group)
        folder.chmod(0o2775)
        for item in volume.get("downwardAPI", {}).get("items", []):
            (folder / item["path"]).write_text(self.field(item))
        for source in volume.get("projected", {}).get("sources", []):
            secret = api(f"{IN_NAMESPACE}/secrets/{source['secret']['name']}")["data"]
            for item in source["secret"]["items"]:
                file = folder / item["path"]
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(base64.b64decode(secret[item["key"]]))
                file.chmod(volume["projected"]["defaultMode"])
        return folder

    def make_container(self, spec: Json) -> Container:
        variables: dict[str, str] = {}

        def expand(text: str) -> str:
            return re.sub(r"\$\((\w+)\)", lambda found: variables.get(found[1], found[0]), text)

        for variable in spec.get("env", []):
            source = variable.get("valueFrom")
            variables[variable["name"]] = self.field(source) if source else expand(variable["value"])
        mounts = {it["mountPath"]: (self.volumes[it["name"]], it.get("readOnly", False)) for it in spec["volumeMounts"]}
        command, limit = (
            [expand(word) for word in spec["command"] + spec["args"]],
            spec["resources"]["limits"]["memory"],
        )
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        return Container(
            spec["name"], self.sandbox, command, variables, mounts, int(limit[:-2]) * UNITS[limit[-2:]], user
        )

    def project(self, config_maps: dict[str, Json]) -> None:
        for volume in self.spec["volumes"]:
            for key, text in config_maps.get(volume.get("configMap", {}).get("name"), {}).items():
                (WORK / "draft").write_text(text)
                (WORK / "draft").rename(self.volumes[volume["name"]] / key)

    def passes(self, container: Container, probe: Json | None, tls: ssl.SSLContext) -> bool:
        if not probe:
            return True
        if "exec" in probe:
            return container.execute(*probe["exec"]["command"]).returncode == 0
        assert (probe["httpGet"]["scheme"], probe["httpGet"]["port"]) == ("HTTPS", 7402)
        return request(self.sandbox.address, tls, probe["httpGet"]["path"])[0] == 200

    def tend(self, tls: ssl.SSLContext) -> None:
        """Starts the containers that are not running, probes them, and reports any change."""
        is_ready = True
        for spec in self.spec["containers"]:
            container = self.containers[spec["name"]]
            if not container.is_running():
                self.started.discard(container.name)
                container.start()
            if container.name in self.started or self.passes(container, spec.get("startupProbe"), tls):
                self.started.add(container.name)
            is_ready &= container.name in self.started and self.passes(container, spec.get("readinessProbe"), tls)
        if is_ready != self.is_ready:
            self.is_ready, address = is_ready, self.sandbox.address
            now = time.strftime("%FT%TZ", time.gmtime())
            conditions = [{"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}]
            status = {"phase": "Running", "podIP": address, "podIPs": [{"ip": address}], "conditions": conditions}
            api(f"{IN_NAMESPACE}/pods/{self.name}/status", "PATCH", {"status": status})

    def end(self) -> bool:
        """Returns whether it has ended. No container is killed, so one that ignores SIGTERM fails the rehearsal."""
        if not self.is_ending:
            self.is_ending = True
            for container in self.containers.values():
                container.signal(signal.SIGTERM)
        if any(container.is_running() for container in self.containers.values()):
            return False
        self.sandbox.remove()
        api(f"{IN_NAMESPACE}/pods/{self.name}", "DELETE", {"gracePeriodSeconds": 0})
        return True


class Kubelet:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self.tls = tls
        self.pods: dict[str, Pod] = {}
        # The addresses to which each Service leads.
        self.endpoints: dict[str, list[str]] = {}
        self.on_their_way: list[tuple[float, dict[str, list[str]]]] = []
        # The most pods that were at once ending, missing or yet to be ready, since it was last reset.
        self.most_replaced = 0
        self.been_ready: set[str] = set()
        # Whoever holds it stops the kubelet.
        self.lock = threading.Lock()
        for step in (self.tend_pods, self.publish_endpoints):
            threading.Thread(target=self.repeat, args=[step], daemon=True).start()

    @staticmethod
    def repeat(step: Callable[[], None]) -> None:
        while True:
            step()
            time.sleep(0.3)

    def tend_pods(self) -> None:
        with self.lock:
            config_maps = {it["metadata"]["name"]: it["data"] for it in api(f"{IN_NAMESPACE}/configmaps")["items"]}
            for found in api(f"{IN_NAMESPACE}/pods")["items"]:
                name = found["metadata"]["name"]
                if "nodeName" not in found["spec"]:
                    continue
                if name not in self.pods:
                    self.pods[name] = Pod(found)
                pod = self.pods[name]
                if "deletionTimestamp" not in found["metadata"]:
                    pod.project(config_maps)
                    pod.tend(self.tls)
                    self.been_ready |= {name} if pod.is_ready else set()
                    continue
                self.been_ready.discard(name)
                if pod.end():
                    del self.pods[name]
            self.most_replaced = max(self.most_replaced, 5 - len(self.been_ready))

    def publish_endpoints(self) -> None:
        names, services = {}, {}
        for found in api(f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices")["items"]:
            service = found["metadata"]["labels"]["kubernetes.io/service-name"]
            ready = [endpoint for endpoint in found["endpoints"] or [] if endpoint["conditions"]["ready"]]
            services[service] = [endpoint["addresses"][0] for endpoint in ready]
            for endpoint in ready:
                if "hostname" in endpoint:
                    names[f"{endpoint['hostname']}.{service}.{NAMESPACE}.svc.cluster.local"] = endpoint["addresses"][0]
        self.on_their_way.append((time.monotonic() + BALANCER_LAG_SECONDS, services))
        while self.on_their_way[0][0] < time.monotonic():
            self.endpoints = self.on_their_way.pop(0)[1]
        publish(names)
