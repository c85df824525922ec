# shellcheck shell=bash disable=SC2154 # It is part of test.sh, and uses its variables.
# Follows the runbook's "A lost majority" word for word: it runs the page's own commands, with stand-ins for
# the programs that reach other machines.

ssh() {
    local machine=${1%.example.com} command="${*:2}"
    command=${command//\/etc\/tallydb/$work/$machine}
    eval "${command//\/var\/lib\/tallydb/$work/$machine/disk}"
}
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() {
    pushd "$work" >/dev/null || return
    case $1 in
    start) if ended "${machine#db}"; then start "${machine#db}"; fi ;;
    stop) ended "${machine#db}" || end TERM "node${machine#db}" ;;
    esac
    popd >/dev/null || return
}
# A node's settings have paths from the test's own directory.
tallydb() { if [[ $* == *--config* ]]; then (cd "$work" && "$tallydb" "$@"); else "$tallydb" "$@"; fi; }

# Prints the commands of step $2, under the heading $1.
commands_of() {
    awk -v heading="$1" -v step="$2." '
        /^#/ { is_under = $0 == heading }
        /^[0-9]+\. / { is_in = $1 == step }
        is_under && is_in && sub(/^       /, "")' "$runbook"
}

# Runs the commands of these steps, under the heading $1. Any step can be run again, so each is run twice.
follow() {
    local heading=$1 step commands
    for step in "${@:2}"; do
        commands=$(commands_of "$heading" "$step")
        [[ -n $commands ]]
        # As in an operator's shell.
        set +o pipefail; eval "$commands"; settle "$commands"
        # A restore that has finished refuses a second.
        if [[ $commands == "tallydb restore"* ]]; then refused eval "$commands"; else eval "$commands"; fi
        set -o pipefail
    done
}

# A repeat could do the most harm once the nodes that the commands $1 have started are using their disks.
settle() {
    local n
    if [[ $1 == *"systemctl start"* ]]; then
        for n in $kept $lost; do await test -e "$work/db$n/disk/node/store/seal"; done
    fi
}

books() { "$tallydb" account list --json | jq -c 'del(.timestamp)'; }
pay() { "$tallydb" transfer send --id "$1" 2001=-5 3001=5 >/dev/null; }
use_root_token() { TALLYDB_TOKEN=$(jq -r .token "$work/root.json"); }
make_token() { use_root_token; TALLYDB_TOKEN=$("$tallydb" token create alice --role admin); }

# Follows the page up to the gate, for these kept and lost nodes, in a new directory.
go_on_without() {
    mkdir "$work/$1"; cd "$work/$1" || return
    follow "# A lost majority" 1
    # shellcheck disable=SC2034 # The page's commands use them.
    kept=$2 lost=$3
    follow "# A lost majority" 2 3 4
    "$tallydb" recover plan --json --lost "${lost// /,}" --out plan.json node*.json | jq -e '.without_boot_token == []' >/dev/null
    follow "# A lost majority" 5 6
    use_root_token
    follow "# A lost majority" 7
}

lose_majority() {
    "$tallydb" account open 2001 2002 3001 --allow-negative >/dev/null
    "$tallydb" range split 3001 >/dev/null
    pay kept
    local before; before=$(books)
    say "  their processes: one of the three is enough"
    for n in 2 3 6; do end KILL "node$n"; done
    sleep 2; refused "$tallydb" balance 1
    start 2; await "$tallydb" audit
    start 3; start 6; await "$tallydb" range verify

    say "  their disks: it waits, even after a restart"
    for n in 2 3 6; do end KILL "node$n"; mv "db$n/disk/node" "db$n/old"; done
    for n in 2 3 6; do start "$n"; done
    sleep 20; refused "$tallydb" balance 1
    end TERM node6; start 6
    sleep 10; refused "$tallydb" balance 1
    say "  the page, which opens the cluster"
    local old_token=$TALLYDB_TOKEN
    go_on_without first "4 5" "1 2 3 6"
    cd "$work" || return
    TALLYDB_TOKEN=$old_token refused "$tallydb" balance 1
    make_token
    await "$tallydb" range verify
    [[ $(books) == "$before" ]]
    say "  a decommissioned node stays refused, and says so"
    "$tallydb" recover plan --json --lost 1,2,3,6 --out again.json first/node*.json | jq -e '.decommissioned == [1]' >/dev/null
    await grep -q 'the node is decommissioned' db1/node.log; refused ready 1
    "$tallydb" node recommission 1 >/dev/null; await ready 1
    say "  an old disk is refused"
    end TERM node2; mv db2/disk/node db2/new; mv db2/old db2/disk/node
    start 2; await ended 2; grep -q 'it is for cluster' <(tail -n 1 db2/node.log)
    rm -r db2/disk/node; mv db2/new db2/disk/node; start 2; await ready 2
}

# The payer's range survives on node 1 and the payee's only on nodes 4 and 5, which miss a transfer.
tear_a_transfer() {
    place() {
        local range
        range=$("$tallydb" range list --json | jq --arg at "$1" '[.ranges[] | select(.start and (.start | tonumber) <= ($at | tonumber))][-1].id | tonumber')
        await "$tallydb" range move "$range" --from "$2" --to "$3"
    }
    place 2001 6 1; place 3001 1 6
    sleep 2; end KILL node4; end KILL node5
    # This is whole, and later than the cut.
    await "$tallydb" transfer send --id whole 2001=-1 2002=1
    local before_the_tear; before_the_tear=$(books)
    await pay torn
    local acknowledged; acknowledged=$(books)
    for n in 2 3 6; do end KILL "node$n"; done

    say "  the page, which keeps the cluster shut"
    go_on_without second "1 4 5" "2 3 6"
    refused "$tallydb" balance 1
    # What the same step would have left here after the first recovery.
    mv plan.json this-plan.json; cp ../first/plan.json .
    follow "## If it stays shut" 1
    rm -r backup-*/*; mv this-plan.json plan.json
    follow "## If it stays shut" 1
    jq -se 'map(.id) == ["whole", "torn"]' after-the-cut.jsonl >/dev/null
    # The command that the verdict recommends lists the same.
    eval "$({ "$tallydb" recover verify 2>&1 || true; } | grep -oP 'tallydb feed [^`]+')" | cmp - after-the-cut.jsonl

    say "  a new cluster, from the backup"
    cd "$work" || return
    for n in 1 2 3 4 5 6; do end KILL "node$n"; rm -r "db$n/disk/node"; done
    sed -i 's/^cluster = /# &/' db?/tallydb.toml
    found
    cd second || return
    follow "## If it stays shut" 2
    cd "$work" || return
    [[ $(books) == "$before_the_tear" ]]
    "$tallydb" transfer show 2001 whole >/dev/null
    pay kept; pay torn
    [[ $(books) == "$acknowledged" ]]
}
