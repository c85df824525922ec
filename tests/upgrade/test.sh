#!/usr/bin/env bash
# Checks that one release can follow another, as the runbook's "Upgrade" says.
#
#   tests/upgrade/test.sh OLD NEW [CASE...]       two tallydb binaries; the cases are the functions `case_*`
#
# With no CASE it runs all but four. The NEW of `rolling` has the format after OLD's, and NEW_ROW may give a text that
# only that format stores. The OLD of `grown`, `two_nodes` and `unresumed` is 0.1.0, since later releases refuse the steps that stage them.
# shellcheck disable=SC2317,SC2329 # The cases are called by name.
set -euo pipefail

old=$(realpath "$1") new=$(realpath "$2")
shift 2
[ $# -gt 0 ] || set -- stopped killed secure ten_nodes archive half_way dev backups
bench=(bench --workload standard --accounts 2000 --rate 300 --quiet)

fail() {
    echo "$*" >&2
    tail -n 5 "$TALLYDB_DIR"/logs/node*.log >&2
    exit 1
}

# Repeats a command for up to a minute, until it succeeds.
eventually() {
    local deadline=$((SECONDS + 60))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || "$@" || fail "this never succeeded: $*"
        sleep 0.5
    done
}

lab() { jq --raw-output "$1" "$TALLYDB_DIR/lab.json"; }

# Posts $2 to the path $1 of the first node, and fails unless that succeeds.
post() {
    local access=("http://$(lab '.nodes[0].http')$1")
    if [ "$(lab .ca)" != null ]; then
        access=("https://$(lab '.nodes[0].http')$1" --cacert "$(lab .ca)" --oauth2-bearer "$(lab .tokens.admin)")
    fi
    curl --silent --fail --max-time 10 --json "$2" "${access[@]}"
}

# Pays one unit under the id $1, and prints the id and the timestamp.
pay() {
    local answer
    answer=$(post /v1/transfers "{\"id\": \"$1\", \"legs\": [{\"account\": 9001, \"amount\": -1}, {\"account\": 9002, \"amount\": 1}]}") &&
        echo "$1 $(jq --raw-output .timestamp <<<"$answer")"
}

# Gives the old release some history, and notes its change feed.
fill() {
    "$old" "${bench[@]}" --seconds 3 &>"$work/bench.log" || fail "$(cat "$work/bench.log")"
    post /v1/accounts '{"id": 9001, "allow_negative": true}' >/dev/null
    post /v1/accounts '{"id": 9002}' >/dev/null
    post /v1/admin/split '{"account": 9002}' >/dev/null
    pay first >"$work/acknowledged"
    "$old" feed --once >"$work/feed"
}

found() {
    "$old" lab up --memory-mib 256 "$@" >/dev/null
    fill
}

# Runs a command while the old release is under load, and notes each payment that is acknowledged meanwhile.
under_load() {
    local client
    "$old" "${bench[@]}" --seconds 600 >/dev/null 2>&1 &
    jobs+=($!)
    for client in 1 2 3 4; do
        (for ((number = 0; ; number++)); do pay "$client-$number" >>"$work/acknowledged" || sleep 0.1; done) &
        jobs+=($!)
    done
    sleep 4
    "$@"
    end_jobs
    (($(wc -l <"$work/acknowledged") > 4)) || fail "the load was not served"
}

end_jobs() {
    ((${#jobs[@]} > 0)) || return 0
    kill "${jobs[@]}" 2>/dev/null || true
    wait "${jobs[@]}" 2>/dev/null || true
    jobs=()
}

stop_all() { "$old" lab down >/dev/null; }

kill_all() {
    lab '.nodes[].pid' | xargs kill -KILL
    stop_all
}

# Checks that the new release has all that the old one acknowledged, and works.
check() {
    local id timestamp
    while read -r id timestamp; do
        [ "$(pay "$id" || pay "$id")" = "$id $timestamp" ] || fail "the payment $id has lost its outcome"
    done <"$work/acknowledged"
    "$new" feed --once >"$work/new-feed"
    # Each change may have gained fields.
    jq --exit-status --null-input --slurpfile old "$work/feed" --slurpfile new "$work/new-feed" \
        '($old | length) > 2000 and all(range($old | length); $new[.] + $old[.] == $new[.])' >/dev/null ||
        fail "the change feed differs"
    "$new" "${bench[@]}" --seconds 5 --json 2>"$work/bench.log" | tail -n 1 | jq --exit-status '.verified and .committed > 0' >/dev/null ||
        fail "the answers were not verified: $(cat "$work/bench.log")"
    "$new" range verify >/dev/null
    "$new" audit >/dev/null
    eventually "$new" status
    ! compgen -G "$TALLYDB_DIR/data/*/damaged-*" || fail "a store was set aside"
}

upgrade() {
    "$new" lab up >/dev/null
    check
}

case_stopped() {
    found
    under_load stop_all
    upgrade
    "$new" lab down >/dev/null
    # The old release must get as far as the disk, so it is not shown a setting that it would refuse.
    sed '/^regions = /d' "$TALLYDB_DIR/config/node1.toml" >"$work/old.toml"
    ! "$old" start --config "$work/old.toml" 2>/dev/null || fail "the old release ran on a new disk"
    upgrade
}

case_killed() {
    found
    under_load kill_all
    upgrade
}

case_secure() {
    found --secure
    under_load kill_all
    upgrade
}

case_ten_nodes() {
    found --nodes 10
    for account in 200 400 600 800 1000 1200 1400 1600; do
        post /v1/admin/split "{\"account\": $account}" >/dev/null
    done
    # Placement is still moving those ranges.
    under_load kill_all
    upgrade
}

case_archive() {
    found --archive-after 2s
    eventually compgen -G "$TALLYDB_DIR/archive/*/history/*"
    under_load kill_all
    upgrade
    local files
    files=$(find "$TALLYDB_DIR/archive" -name '*.parquet' -path '*/history/*' | wc -l)
    pay last >/dev/null
    eventually has_archived_more_than "$files"
}

has_archived_more_than() { (($(find "$TALLYDB_DIR/archive" -name '*.parquet' -path '*/history/*' | wc -l) > $1)); }

# A cluster that began as one node.
case_grown() {
    found --nodes 1
    "$old" lab up --nodes 5 >/dev/null
    under_load stop_all
    upgrade
}

case_two_nodes() {
    found --nodes 1
    "$old" lab up --nodes 2 >/dev/null
    under_load stop_all
    upgrade
}

# An operator goes node by node, by mistake. The old nodes serve while they are a majority, and going on loses nothing.
case_half_way() {
    found
    under_load replace 5 4
    eventually pay during
    pay during >>"$work/acknowledged"
    replace 3 2 1
    upgrade
}

replace() {
    local node
    for node; do
        "$old" lab stop "$node" >/dev/null
        "$new" lab start "$node" >/dev/null
    done
}

# The old release was going on from a lost majority, and still waited for a node. The new one must recover it.
case_unresumed() {
    local node
    found
    # Placement gives this node replicas soon, but no quorum will need it.
    "$old" lab up --nodes 6 >/dev/null
    "$old" lab kill 6 >/dev/null
    sleep 3
    for node in 1 2 3; do "$old" lab kill $node >/dev/null; done
    for node in 1 2 3; do
        rm -r "$TALLYDB_DIR/data/node$node"
        "$old" lab start $node >/dev/null
    done
    sleep 10
    "$old" lab kill 2 >/dev/null
    set_flags '["--trust-disk"]'
    "$old" lab start 2 >/dev/null
    set_flags '[]'
    eventually is_waiting_to_resume
    stop_all
    "$new" lab recover >/dev/null
    check
}

set_flags() { lab ".flags = $1" >"$work/lab.json" && mv "$work/lab.json" "$TALLYDB_DIR/lab.json"; }

is_waiting_to_resume() { [[ $("$old" status 2>&1) == *"may have gone back in time"* ]]; }

case_dev() {
    run_dev "$old"
    fill
    end_jobs
    run_dev "$new"
    check
}

run_dev() {
    rm -f "$work/dev.log"
    "$1" dev --http 127.0.0.1:0 --dir "$TALLYDB_DIR" >"$work/dev.log" 2>&1 &
    jobs+=($!)
    eventually grep --quiet '^ready' "$work/dev.log"
}

# A full backup and a layer of the old release, and a layer of the new one on top.
case_backups() {
    found
    "$old" backup --to "$work/backups" &>/dev/null
    under_load sleep 1
    "$old" backup --to "$work/backups" --incremental &>/dev/null
    stop_all
    TALLYDB_DIR=$work/restored restore_and_check
    "$new" lab up >/dev/null
    pay upgraded >>"$work/acknowledged"
    "$new" backup --to "$work/backups" --incremental &>/dev/null
    "$new" lab down >/dev/null
    TALLYDB_DIR=$work/restored-again restore_and_check
}

restore_and_check() {
    "$new" lab up --nodes 3 --memory-mib 256 >/dev/null
    "$new" restore --from "$work/backups" 2>"$work/restore.log" >/dev/null || fail "$(tail -n 3 "$work/restore.log")"
    check
    "$new" lab down >/dev/null
}

# The runbook's steps "Node by node", on a secure lab, under a load whose every answer is checked.
case_rolling() {
    local format follower
    "$old" lab up --secure --memory-mib 512 >/dev/null
    "$old" "${bench[@]}" --seconds 2 >/dev/null
    "$new" "${bench[@]}" --seconds "${DURATION:-120}" --json >"$work/load.json" 2>"$work/bench.log" &
    jobs+=($!)
    eventually "$old" status
    format=$("$old" upgrade status --json | jq .active_format)
    "$old" backup --to "$work/backups" --follow &>"$work/follower.log" &
    follower=$!
    jobs+=("$follower")
    sleep 3

    roll "$new" 1 2 3 4
    refuses_to_finalize "does not know format"
    roll "$new" 5
    "$new" range verify >/dev/null
    "$new" backup --to "$work/undecided" &>/dev/null
    [ "$(jq .format "$work"/undecided/*/manifest.json)" = "$format" ] || fail "the old release could not restore that backup"
    roll "$old" 1 2 3 4 5
    "$old" range verify >/dev/null
    roll "$new" 1 2 3 4 5
    refuses_to_finalize "a command or a Rust client"
    [ -z "${NEW_ROW:-}" ] || ! has_new_rows || fail "a value of the new format was stored too early"

    kill "$follower"
    wait "$follower" || fail "the old release could not take backups meanwhile: $(cat "$work/follower.log")"
    "$new" upgrade finalize --json | jq --exit-status ".active_format == $format + 1 and .state == \"final\"" >/dev/null ||
        fail "the format was not raised"
    [ -z "${NEW_ROW:-}" ] || eventually has_new_rows
    [[ $("$old" status 2>&1) == *"too old"* ]] || fail "an old client was let in"
    "$new" lab stop 1 >/dev/null
    [[ $("$old" start --config "$TALLYDB_DIR/config/node1.toml" 2>&1) == *"too new"* ]] || fail "the old release ran on a new disk"
    "$new" lab start 1 >/dev/null
    eventually is_ready "$new"
    # Whichever node leads the directory, another must then read the new rows.
    roll "$new" 2 3 4 5

    kill -0 "${jobs[0]}" || fail "the load ended early; raise DURATION"
    wait "${jobs[0]}" || fail "$(cat "$work/bench.log")"
    tail -n 1 "$work/load.json" | jq --exit-status '.verified and .committed > 0 and .failed == 0' >/dev/null ||
        fail "transfers failed: $(tail -n 1 "$work/load.json")"
    "$new" range verify >/dev/null
    "$new" audit >/dev/null
}

# Restarts the nodes $2... on the binary $1, one at a time.
roll() {
    local node
    for node in "${@:2}"; do
        "$1" lab stop "$node" >/dev/null
        "$1" lab start "$node" >/dev/null
        eventually is_ready "$1"
    done
}

refuses_to_finalize() {
    local said
    ! said=$("$new" upgrade finalize 2>&1) && [[ $said == *"$1"* ]] || fail "finalize said: $said"
}

has_new_rows() { grep --quiet --recursive --devices=skip "$NEW_ROW" "$TALLYDB_DIR/data" 2>/dev/null; }

is_ready() { "$1" lab status --json | jq --exit-status 'all(.nodes[]; .ready)'; }

clean_up() {
    end_jobs
    for lab in "$work"/*/lab.json; do
        "$new" lab down --dir "$(dirname "$lab")" &>/dev/null || true
    done
    rm -rf "$work"
}

for name; do
    began=$SECONDS
    (
        work=$(mktemp -d) jobs=()
        export TALLYDB_DIR=$work/lab
        trap clean_up EXIT
        "case_$name"
    )
    echo "$name: passed in $((SECONDS - began)) s"
done
