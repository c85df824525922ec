#!/usr/bin/env bash
# Runs the scenarios that `make test` has time for. They need no SQL, and set no limit on speed below 25 s.
# usage: quick.sh BINARY [SEED]
set -euo pipefail
scenarios=(
    forgetful-storm rebooted reboot blackout restart
    unnoticed-rollbacks rollbacks-without-reboot rollbacks-in-blackout forged-tokens
    init-everywhere lone-founder survivors lost-disks-return rehearsal all-on-copies shared-ids
)
SCENARIOS=${scenarios[*]} LABS=${LABS:-$((($(nproc) + 5) / 6))} exec "$(dirname "$0")/parallel.sh" "$1" "${2:-1}"
