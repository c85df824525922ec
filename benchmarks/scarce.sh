#!/usr/bin/env bash
# Replays the loads of `tally-sim traffic` on real nodes, each on a lab of its own, and prints the
# latencies of the hostile half and of the bystanders. Needs jq.
#
#   benchmarks/scarce.sh RATE SHAPE...      such as 10000 hovering ping-pong
#
# TALLYDB and SIM name the binaries [target/release/tallydb, target/release/tally-sim], and MILLIS
# the length of each load [8000]. With ADDRESS, one shape runs on that cluster, which must be empty.
set -euo pipefail

tallydb=${TALLYDB:-target/release/tallydb}
sim=${SIM:-target/release/tally-sim}
work=$(mktemp -d)
lab=$work/lab
cluster=(--dir "$lab")
[ -z "${ADDRESS:-}" ] || cluster=(--address "$ADDRESS")

remove_lab() {
    [ ! -d "$lab" ] || "$tallydb" lab down --dir "$lab" >/dev/null
    rm -rf "$lab"
}
trap 'remove_lab; rm -rf "$work"' EXIT

# In a trace, the ids of hostile transfers are 2^32 and more, and those of bystanders 2^31 and more.
# A history has each id as eight bytes, the lowest first.
figures='
    def within($share): .[(length - 1) * $share | floor] / 1e6 | round;
    def show: map(.end - .start) | sort | "\(within(0.5)) \(within(0.99)) \(within(1))";
    [inputs | .op.Transfer as $it | select($it) | {start, "end": .end, id: $it.id.id, answer: $it.answer}] |
    "hostile \(map(select(.id[4] > 0)) | show)" +
    " | bystanders \(map(select(.id[3] >= 128)) | show)" +
    " | ms: p50, p99, most | \(map(select(.answer.Ok.declined)) | length) declined," +
    " \(map(select(.answer.Err)) | length) failed"'

for shape in "${@:2}"; do
    "$sim" traffic "$shape" --rate "$1" --millis "${MILLIS:-8000}" --print-trace >"$work/trace"
    [ -n "${ADDRESS:-}" ] || "$tallydb" lab up --dir "$lab" >/dev/null
    "$tallydb" bench "${cluster[@]}" --trace "$work/trace" --ranges 10 --history "$work/history" \
        --quiet &>"$work/log" || { cat "$work/log"; exit 1; }
    remove_lab
    echo "$shape:$1 $("$tallydb" check --print "$work/history" | grep '"Transfer"' | jq -nr "$figures")"
done
