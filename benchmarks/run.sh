#!/usr/bin/env bash
# Reproduces the figures in journal/earlier-benchmarks.md. Founds one lab, runs the cases in it in order,
# prints a line for each, and removes the lab. Needs jq, pgrep, and `make build` first.
set -euo pipefail

usage() {
    cat >&2 <<'USAGE'
usage: benchmarks/run.sh CASE:RATE...      such as standard:37500 standard:75000

RATE is the transfers offered per second. The cases:
  standard    the standard mix, with its reads and audits
  transfers   its transfers alone
  reads       its reads alone, at RATE
  batched     the same, 100 accounts to a request; RATE and the figures count requests
  uniform     transfers alone, between any two accounts
  idle        the same with reads, which so hardly ever meet a write
  credit      one account receives every transfer
  debit       one account pays every transfer
  hostile     moving hot spots, empty accounts, wide transfers, bursts and retries
  history     the standard mix, with statements, reads and audits of the past, and retries of old ids
  kill        the standard mix; a node is killed a third of the way through
  surge       the standard mix, at four times RATE during the warm-up
  epsilon:MS  no load: sets every clock's uncertainty for the cases after it
  rtt:MS      no load: restarts the lab with this round trip between zones

The environment may set:
  TALLYDB     the binary [target/release/tallydb]
  ACCOUNTS    how many accounts [5000000]
  NODES       how many nodes, in five zones [5]
  DURATION    seconds measured in each case [20], after WARMUP seconds [3]
  SEED        picks the hot accounts, which are the same in every case [random]
  VIA         the way in: rust, stream, grpc or http [rust]
  IDS         the transfers' ids: hex, uuid or uuid7 [hex]
  PATIENCE    seconds after which a case is abandoned [300 more than twice DURATION]
  HISTORY     a file for each case's history, if the lab's disk has no room for it too
  SECURE      if not empty, the lab uses TLS and tokens
  WATCHED     if not empty, every node is scraped each second, and one is polled as by a console
  DETAIL      also print some of: timeline, threads, symbols (which needs perf)
USAGE
    exit 2
}

# SECURE and WATCHED gain figures for a cluster as it is really run. At 100,000 transfers a second,
# TLS cost about 5% of CPU, and monitoring nothing that showed (journal/earlier-benchmarks.md).
# They are off so that runs compare with the published ones. Turn them on to size a real cluster.
# See journal/security.md and journal/watching.md.
tallydb=${TALLYDB:-target/release/tallydb}
accounts=${ACCOUNTS:-5000000}
nodes=${NODES:-5}
duration=${DURATION:-20}
warmup=${WARMUP:-3}
seed=${SEED:-$RANDOM}
patience=${PATIENCE:-$((duration * 2 + 300))}

wants() { [[ ${DETAIL:-} == *$1* ]]; }
lab() { "$tallydb" lab "$@" >/dev/null; }
pids() { jq -r '.nodes[].pid // empty' "$TALLYDB_DIR/lab.json"; }

# Returns once the generator $1 has finished its set-up and its warm-up.
await_load() {
    while kill -0 "$1" 2>/dev/null; do
        if grep -qsx load /proc/"$(pgrep -P "$1" | head -n 1)"/task/*/comm; then break; fi
        sleep 0.2
    done
    sleep "$warmup"
}

# Prints "node thread-name ticks" for every thread of every node.
ticks() {
    local node=0 pid
    for pid in $(pids); do
        node=$((node + 1))
        cat /proc/"$pid"/task/*/stat 2>/dev/null | awk -v node=$node -F '[()]' '
            { split($3, f, " "); gsub(/tally-|[-:0-9 ]/, "", $2); print node, $2, f[12] + f[13] }' || true
    done
}

# Prints each kind of thread's share of a core on each node, in percent, over $1 seconds.
# Leaves each kind's cores, over all nodes, in $work/cores.
threads() {
    { ticks | sed 's/^/-1 /'; sleep "$1"; ticks | sed 's/^/1 /'; } |
        awk -v span="$(($1 * $(getconf CLK_TCK)))" -v cores="$work/cores" -v nodes="$nodes" '
            { share = $1 * $4 * 100 / span; used[$3, $2] += share; all[$3] += share }
            END {
                printf "  cpu%%"
                for (name in all) if (all[name] >= 25) {
                    printf " %s", name
                    for (n = 1; n <= nodes; n++) printf "%s%.0f", (n == 1 ? "=" : "/"), used[name, n]
                }
                print ""
                for (name in all) print name, all[name] / 100 >cores
            }'
}

# Prints the microseconds that each kind of thread spent on a transfer, or else on a read, and the sum for storage.
thread_costs() {
    local rate
    rate=$(tail -n 1 "$work/json" |
        jq -e 'first(.committed + .declined, .reads | select(. > 0)) / .seconds') || return
    sort -k 2 -gr "$work/cores" | awk -v rate="$rate" '
        { us = $2 * 1e6 / rate }
        $1 ~ /^(engine|flush|query|past|bulk|compact|reclaim|shredder|rocksdb.*)$/ { storage += us }
        us >= 0.1 { line = line sprintf(" %s=%.1f", $1, us) }
        END { printf "  us%s STORAGE=%.1f\n", line, storage }'
}

# Prints where the state machine's thread spent its time, over all nodes.
symbols() {
    perf report -i "$work/perf" --comm tally-node --percentage relative --sort symbol --stdio 2>/dev/null |
        awk '/%/ && !/^#/ && n++ < 10 {
                share = $1; $1 = $2 = ""; gsub(/ +- +- *$|::h[0-9a-f]+| /, "")
                printf "%s %.1f %s", (n == 1 ? "  hot" : ","), share, substr($0, length($0) > 28 ? length($0) - 27 : 1)
            } END { print "" }'
}

# Asks what Prometheus and an open console ask, once a second, each on a connection that stays open.
watch() {
    local lab=$TALLYDB_DIR/lab.json url flags=()
    [ -z "${SECURE:-}" ] ||
        flags=(--cacert "$(jq -r .ca "$lab")" --oauth2-bearer "$(jq -r .tokens.auditor "$lab")")
    for url in $(jq -r '.nodes | .[].http + "/metrics", .[0].http + "/console/" + ("overview", "acts")' "$lab"); do
        curl --silent --noproxy '*' --rate 1/s --output /dev/null --write-out '%{stderr}%{http_code}\n' \
            "${flags[@]}" "http${SECURE:+s}://$url?[1-$patience]" 2>"$work/watched${#watchers[@]}" &
        watchers+=($!)
    done
}

unwatch() {
    [ ${#watchers[@]} = 0 ] || kill "${watchers[@]}" 2>/dev/null || true
    watchers=()
}

# Runs one generator, and the command in $meanwhile beside its load.
bench() {
    : >"$work/log" >"$work/detail"
    rm -f "$work/perf" "$work/cores"
    [ -z "${WATCHED:-}" ] || watch
    timeout --foreground -k 2 "$patience" "$tallydb" bench --accounts "$accounts" --seconds "$duration" \
        --warmup "$warmup" --seed "$seed" --quiet --json ${HISTORY:+--history "$HISTORY"} \
        ${IDS:+--ids "$IDS"} ${VIA:+--via "$VIA"} "$@" \
        >"$work/json" 2>"$work/log" &
    local generator=$!
    await_load $generator
    ${meanwhile:-observe}
    wait $generator || true
    unwatch
    tail -n 1 "$work/json" | jq -er --arg name "$name" "$figures" 2>/dev/null ||
        echo "$name no result: $(tail -n 1 "$work/log" | cut -c 1-120)"
    tail -n 1 "$work/json" | jq -r "$past" 2>/dev/null || true
    if wants timeline; then tail -n 1 "$work/json" | jq -r "$timeline" 2>/dev/null || true; fi
    [ -z "${WATCHED:-}" ] || awk '{ ok += $1 == 200 } END { print "  watched", ok, "of", NR, "answered" }' "$work"/watched*
    cat "$work/detail"
    if [ -s "$work/cores" ]; then thread_costs || true; fi
    if [ -s "$work/perf" ]; then symbols || true; fi
}

observe() {
    # Flushes and compactions come in bursts, so threads are watched for as long as there is time.
    local spare=1
    if wants symbols; then spare=4; fi
    if wants threads; then threads $((duration > spare ? duration - spare : 1)) >"$work/detail"; fi
    if wants symbols; then
        perf record -q -F 299 -o "$work/perf" -p "$(pids | paste -sd ,)" -- sleep 3 &>/dev/null || true
    fi
}

kill_a_node() { sleep $((duration / 3)); lab kill 2; }

figures='
    def r: . * 10 | round / 10;
    (.committed + .declined) as $transfers |
    "\($name) tps=\(.committed_per_second | round) declined=\(.declined) failed=\(.failed)+\(.reads_failed)" +
    (.failures | to_entries | map(" \(.key)=\(.value)") | join("")) +
    " commit=\(.commit_min_ms | r)/\(.commit_p50_ms | r)/\(.commit_p99_ms | r)" +
    " rps=\(.reads / .seconds | round) read=\(.read_p50_ms | r)/\(.read_p99_ms | r)" +
    " audit=\(.audit_max_ms | round)" +
    " us=\(.server_cpu_seconds * 1e6 / (if $transfers > 0 then $transfers else [.reads, 1] | max end) | r)" +
    " cores=\(.server_cpu_seconds / .seconds | r)+\(.bench.cpu_seconds / .seconds | r)" +
    (if .written_bytes_per_transfer then
        " written=\(.written_bytes_per_transfer | round) kept=\(.kept_bytes_per_transfer | round)" else "" end) +
    " mib=\([.servers[].peak_rss_mib] | max) ranges=\(.ranges)" +
    " prep=\(.setup_seconds | round)+\(.check_seconds | round) " +
    if .verified then "ok" else "UNVERIFIED \(.problems[0][:100])" end'
past='
    def r: . * 10 | round / 10;
    .history | to_entries | select(length > 0) | "  p50/p99 " + (map(.key + (.value |
        "=\(.p50_ms | r)/\(.p99_ms | r)" + if .failed > 0 then "(\(.failed) failed)" else "" end)) | join(" "))'
timeline='[.timeline[] | select(.warmup | not)] |
    "  p99/s " + (map(.commit_p99_ms | round) | join(" ")),
    (map(.read_p99_ms | round) | select(max > 0) | "  read p99/s " + join(" "))'

[ $# -gt 0 ] || usage
work=$(mktemp -d)
export TALLYDB_DIR=$work/lab
watchers=()
trap 'unwatch; lab down 2>/dev/null; rm -rf "$work"' EXIT
trap 'exit 1' INT TERM
lab up --nodes "$nodes" ${SECURE:+--secure}

for name in "$@"; do
    value=${name#*:}
    case $name in
        standard:*) bench --rate "$value" ;;
        transfers:*) bench --rate "$value" --no-reads --no-audits ;;
        reads:*) bench --rate 0 --read-rate "$value" --no-audits ;;
        batched:*) bench --rate 0 --read-rate "$value" --accounts-per-read 100 --no-audits ;;
        uniform:*) bench --rate "$value" --workload uniform --no-reads --no-audits ;;
        idle:*) bench --rate "$value" --workload uniform ;;
        credit:*) bench --rate "$value" --workload hot-payee --no-reads --no-audits ;;
        debit:*) bench --rate "$value" --workload hot-payer --no-reads --no-audits ;;
        hostile:*) bench --rate "$value" --workload hostile ;;
        history:*) bench --rate "$value" --workload history ;;
        kill:*) meanwhile=kill_a_node DETAIL=timeline bench --rate "$value"; lab start 2 ;;
        surge:*) DETAIL=timeline bench --rate "$value" --surge 4 ;;
        epsilon:*) lab clock --uncertainty "${value}ms"; echo "$name"; sleep 2 ;;
        rtt:*) lab down; lab up --nodes "$nodes" --zone-rtt "${value}ms"; echo "$name" ;;
        *) usage ;;
    esac
done
