#!/usr/bin/env bash
# Runs the scenarios on a secure lab, with the drivers that install.sh has built. Run by `make test-clients`.
# The arguments name the drivers; by default, all five.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/toolchain.sh
needs clients/tests/requirements.txt
# Python's gRPC would log each handshake that a scenario means to fail.
export GRPC_VERBOSITY=error
LAB_FLAGS='--secure --day-zone America/New_York' exec scripts/with-lab.sh "$venv/bin/python" -B clients/tests/run.py "$@"
