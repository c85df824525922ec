#!/usr/bin/env bash
# Runs every scenario, a few labs at a time, and prints each one's report. It wants about 32 cores.
# usage: parallel.sh BINARY [SEED]     LABS=8 says how many at once; SCENARIOS='kill pause' which.
# SHARE=2/4 runs the second of four equal shares of them, so that four machines can run all.
set -euo pipefail
binary=$(realpath "$1") seed=${2:-$(date +%s)} logs=$(mktemp -d)
cd "$(dirname "$0")"
go build -o "$logs/conformance" .
echo "The reports gather in $logs" >&2
status=0
printf '%s\n' ${SCENARIOS:-$("$logs/conformance" -list | tac)} |
    awk -v share="${SHARE:-1/1}" 'BEGIN { split(share, of, "/") } (NR - 1) % of[2] == of[1] - 1' |
    xargs -P "${LABS:-6}" -I{} ../../scripts/own-network.sh \
        sh -c 'timeout --verbose --foreground --kill-after 60 20m "$0/conformance" -binary "$1" -seed "$2" -scenario {} > "$0/{}.log" 2>&1' \
        "$logs" "$binary" "$seed" || status=1
cat "$logs"/*.log
for log in $(grep -L ' passed, ' "$logs"/*.log); do # The checker itself crashed.
    echo "$(basename "$log" .log) gave no verdict: 0 passed, 1 failed" | tee -a "$log"
done
awk '/^  [0-9]+ faults/ { faults += $1 } /^  [0-9]+ operations/ { operations += $1 }
    /^  Porcupine/ { ordered += $4 } / passed, / { passed += $(NF - 3); failed += $(NF - 1) }
    END { print "In all:", faults, "faults,", operations, "operations,", ordered, "given to Porcupine;", passed, "passed,", failed, "failed" }' "$logs"/*.log
exit $status
