#!/usr/bin/env bash
# Makes targets side by side, and prints each one's output in one piece, with the failures last.
#
#   stages.sh TARGET...                 stops all of them at the first failure
#   stages.sh --keep-going TARGET...    lets each one end
#
# They start in the order given, and at most one runs for every four cores. Those after a `+` wait until all before it have ended.
set -euo pipefail
cd "$(dirname "$0")/.."
keep_going=
[ "$1" != --keep-going ] || { keep_going=yes && shift; }

cores=$(nproc)
at_once=$(((cores + 3) / 4))
# Only a stage that has hung gets this far.
minutes=$((cores < 32 ? 40 * 32 / cores : 40))
logs=$(mktemp -d)
declare -A running=() began=()
failed=()

finish() {
    [ ${#running[@]} = 0 ] || kill "${!running[@]}" 2>/dev/null || true
    wait
    for stage in "${failed[@]}"; do
        cat "$logs/$stage"
    done
    [ ${#failed[@]} = 0 ] || echo "== FAILED: ${failed[*]}"
    rm -r "$logs"
}
trap finish EXIT
trap 'exit 1' HUP INT TERM

await_one() {
    local pid status=0
    wait -n -p pid "${!running[@]}" || status=$?
    local stage=${running[$pid]}
    unset "running[$pid]"
    if [ $status = 0 ]; then
        cat "$logs/$stage"
        echo "== $stage passed in $((SECONDS - began[$stage])) s"
    else
        echo "== $stage FAILED after $((SECONDS - began[$stage])) s"
        failed+=("$stage")
        [ "$keep_going" ] || exit 1
    fi
}

await_all() {
    while [ ${#running[@]} != 0 ]; do
        await_one
    done
}

for stage; do
    [ "$stage" != + ] || { await_all && continue; }
    [ ${#running[@]} -lt $at_once ] || await_one
    # `timeout` gives the stage a process group, and passes a signal on to all of it.
    timeout --verbose --kill-after 60 ${minutes}m make --no-print-directory "$stage" </dev/null >"$logs/$stage" 2>&1 &
    running[$!]=$stage began[$stage]=$SECONDS
done
await_all
[ ${#failed[@]} = 0 ]
