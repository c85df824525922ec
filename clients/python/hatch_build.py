"""Generates the package `tallydb.v1` from the repository's proto/, whenever a distribution is built."""

from pathlib import Path

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface

FILES = ["tallydb/v1/changes.proto", "tallydb/v1/ledger.proto", "tallydb/v1/stream.proto"]


class GenerateMessages(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        build_data["artifacts"].append("/src/tallydb/v1")
        if (root / "PKG-INFO").exists():
            return  # This is a source distribution, which has the generated code already.
        options = [f"-I{root}/../../proto", f"--python_out={root}/src", f"--pyi_out={root}/src"]
        if protoc.main(["protoc", *options, *FILES]) != 0:
            raise RuntimeError("protoc failed")
