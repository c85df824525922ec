#!/usr/bin/env bash
# Runs a command beside a small new lab, and then removes the lab.
#
# The command finds it through TALLYDB_DIR, and its first node at LAB_HTTP and LAB_GRPC.
# TALLYDB names the binary, and LAB_FLAGS has any more flags for `lab up`.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/toolchain.sh

TALLYDB=$(realpath "${TALLYDB:-target/debug/tallydb}")
TALLYDB_DIR=$(mktemp -d)
export TALLYDB TALLYDB_DIR PATH=$PATH:$tools
trap '"$TALLYDB" lab down; rm -rf "$TALLYDB_DIR"' EXIT
trap 'exit 1' INT TERM
"$TALLYDB" lab up --nodes 3 --memory-mib 256 ${LAB_FLAGS:-} >/dev/null

LAB_HTTP=$(jq -r '.nodes[0].http' "$TALLYDB_DIR/lab.json")
LAB_GRPC=$(jq -r '.nodes[0].grpc' "$TALLYDB_DIR/lab.json")
export LAB_HTTP LAB_GRPC
"$@" || { tail -n 20 "$TALLYDB_DIR"/logs/node*.log >&2; exit 1; }
