"""Runs the services of deploy/compose/compose.yaml, as Docker Compose itself reads that file."""

import json
import os
import signal

from payer import Payer
from sandbox import (
    IMAGE_CONFIG,
    REPOSITORY,
    WORK,
    Container,
    Sandbox,
    eventually,
    memory_folder,
    publish,
    rehearsal,
    run,
)

NODES = [f"node{number}" for number in range(1, 6)]
DOT_ENV = WORK / ".env"


def create() -> dict[str, Container]:
    file = REPOSITORY / "deploy/compose/compose.yaml"
    project = json.loads(run("docker-compose", "--file", file, "--env-file", DOT_ENV, "config", "--format", "json"))
    containers = {}
    for name, service in project["services"].items():
        mounts = {it["target"]: (WORK / it["source"], False) for it in service.get("volumes", [])}
        # Docker gives a new volume the owner of the image's folder.
        for path, (volume, _) in mounts.items():
            volume.mkdir(exist_ok=True)
            owner = os.stat(f"{WORK.parent}/image{path}")
            os.chown(volume, owner.st_uid, owner.st_gid)
        command, limit = IMAGE_CONFIG["Entrypoint"] + service["command"], int(service.get("mem_limit", 0))
        containers[name] = Container("main", Sandbox(name), command, service.get("environment", {}), mounts, limit)
        if "healthcheck" in service:
            health_checks[name] = service["healthcheck"]["test"][1:]
    publish({name: container.sandbox.address for name, container in containers.items()})
    return containers


def up() -> dict[str, Container]:
    containers = create()
    for container in containers.values():
        container.start()
    for name in NODES:
        await_health(containers[name])
    return containers


def await_health(node: Container) -> None:
    eventually(
        f"a healthy {node.sandbox.name}", lambda: node.execute(*health_checks[node.sandbox.name]).returncode == 0
    )


def down(containers: dict[str, Container]) -> None:
    for container in containers.values():
        container.signal(signal.SIGTERM)
    eventually("every container to end on SIGTERM", lambda: not any(it.is_running() for it in containers.values()))
    for container in containers.values():
        container.sandbox.remove()


health_checks: dict[str, list[str]] = {}
with rehearsal():
    DOT_ENV.touch()
    containers = create()
    first = containers["node1"]
    assert "missing settings: `cluster`" in first.execute(*first.command).stderr
    DOT_ENV.write_text(first.output(*IMAGE_CONFIG["Entrypoint"], "init", "--name", "payments"))
    down(containers)

    containers = up()
    payer = Payer(lambda: [containers[name].sandbox.address for name in NODES])
    payer.check("compose: founded")
    down(containers)
    containers = up()
    payer.check("compose: down and up")
    status = ["tallydb", "status", "--address", "node1:7401"]
    eventually("a good status", lambda: containers["node1"].execute(*status).returncode == 0)

    # The guide's one container for an application's tests.
    command = [*IMAGE_CONFIG["Entrypoint"], "dev", "--http", "0.0.0.0:7402", "--insecure"]
    alone = Container("main", Sandbox("dev"), command, {}, {"/tmp": (memory_folder(0), False)}, None)
    alone.start()
    Payer(lambda: [alone.sandbox.address]).check("dev")
