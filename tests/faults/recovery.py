"""The runbook's "A lost majority", on a rig."""

import json
from collections.abc import Collection
from typing import Any

from lab import undecided, until
from rig import Rig


def claims_every_commit(plan: str) -> bool:
    """By what `recover plan` has printed."""
    return "may lack commits" not in plan


def step(rig: Rig, *args: object) -> str:
    """Runs a command that has to work."""
    status, said = rig.cli(*args)
    if status:
        undecided(f"{args}: {said}")
    return str(said)


def relabel(rig: Rig, lost: Collection[int]) -> None:
    """Stops every node, makes a new cluster of the disks of all but the lost ones, and starts it."""
    for node in rig.all:
        node.kill()
    kept = [node for node in rig.all if node.id not in lost]
    for node in kept:
        step(rig, "recover", "inspect", "--config", node.file, "--out", f"{rig.dir}/{node.id}.json")
    plan, inspections = f"{rig.dir}/{rig.settings['cluster']}.json", [f"{rig.dir}/{node.id}.json" for node in kept]
    made = step(rig, "recover", "plan", "--json", "--out", plan, *(f"--lost={id}" for id in lost), *inspections)
    for node in kept:
        step(rig, "recover", "apply", "--config", node.file, "--plan", plan)
    rig.settings["cluster"] = json.loads(made)["cluster"]
    for node in rig.all:
        if node.id in lost:
            node.empty()
        node.start()


def verify(rig: Rig) -> dict[str, Any]:
    """What `recover verify --json` says, once it can tell."""

    def answer() -> dict[str, Any] | None:
        status, said = rig.cli("recover", "verify", "--json")
        return json.loads(said.splitlines()[0]) if status in (0, 3) and said.startswith("{") else None

    return dict(until(answer, 90) or undecided(rig.cli("recover", "verify")[1]))


def go_on_without(rig: Rig, lost: Collection[int]) -> None:
    """Recovers a cluster that has nothing torn."""
    relabel(rig, lost)
    if not (verified := verify(rig))["open"] or not rig.ready(90):
        undecided(f"{verified}: {rig.cli('status')[1]}")
