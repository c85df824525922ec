#!/usr/bin/env bash
# Goes through docs/operators/runbook.md with the files in deploy/, on five "machines" that are loopback
# addresses, each with a chronyd of its own that leaves the clock alone. It takes a few minutes.
# Needs root, to mount a small disk; chronyd; and jq. TALLYDB names the binary.
set -Eeuo pipefail

tallydb=$(realpath "${TALLYDB:-target/release/tallydb}")
cd "$(dirname "$0")/../.."
. scripts/toolchain.sh
PATH=$PATH:/usr/sbin:$tools # Where scripts/setup.sh leaves chronyd.
deploy=$PWD/deploy runbook=$PWD/docs/operators/lost-majority.md
. tests/runbook/lost-majority.sh
. tests/runbook/standby.sh
work=$(mktemp -d) memory=$(mktemp -d -p /dev/shm)
cd "$work"
trap 'exec 2>/dev/null; kill -9 $(jobs -p) || true; wait; "$tallydb" lab down --dir "$work/standby" || true; umount "$work/db5/disk"; rm -rf "$work" "$memory"' EXIT
trap '((BASH_SUBSHELL)) || tail -n 2 "$work"/db*/node.log >&2' ERR
declare -A pids

say() { echo "$SECONDS s: $*"; }
host() { echo "127.0.74.$1"; }
# Repeats a command until it succeeds, for two minutes at most.
await() {
    local deadline=$((SECONDS + 120))
    until "$@" &>/dev/null; do
        ((SECONDS < deadline)) || { echo "gave up on: $*" >&2; return 1; }
        sleep 0.2
    done
}
refused() { if "$@" &>/dev/null; then return 1; fi; }
ready() { curl -sf --cacert "$TALLYDB_CA" "https://$(host "$1"):7402/readyz"; }
ended() { refused kill -0 "${pids[node$1]}"; }

run() { local name=$1 log=$2; shift 2; "$@" >>"$log" 2>&1 & pids[$name]=$!; }
end() { kill -s "$1" "${pids[$2]}"; wait "${pids[$2]}" 2>/dev/null || true; }
# As under the unit, only the node is told its runtime directory.
start() { run "node$1" "db$1/node.log" env "RUNTIME_DIRECTORY=$memory/db$1" "$tallydb" start --config "db$1/tallydb.toml" "${@:2}"; }
start_time() {
    run "time$1" "db$1/time.log" "$tallydb" time-server --listen "$(host "$1"):7403" \
        --certs "db$1/time" --source chrony --chrony "$work/db$1/chrony.sock"
}
restart() { end TERM "time$1"; start_time "$1"; end TERM "node$1"; start "$1"; await ready "$1"; }
start_chrony() {
    local name=$1; shift
    run "$name" /dev/null chronyd -x -d -u root "cmdport 0" "pidfile $work/$name/chrony.pid" \
        "bindcmdaddress $work/$name/chrony.sock" "$@"
}

certify() {
    rm -rf "db$2/node" "db$2/time"
    "$tallydb" cert node --ca "$1" --id "$2" --host "$(host "$2")" --out "db$2/node"
    "$tallydb" cert time-server --ca "$1" --host "$(host "$2")" --out "db$2/time"
} >/dev/null

# Prepares machine $1, in zone $2.
install() {
    mkdir -p "db$1/disk"; chmod 700 "db$1"
    certify "$authority" "$1"
    sed -E -e "s/^id = 1/id = $1/; s/^zone = 1/zone = $2/; /_advertise/ s/db1/db$1/" \
        -e "s/db([0-9]).example.com/127.0.74.\1/; s/0\.0\.0\.0/$(host "$1")/; s/49152/256/" \
        -e "s|/etc/tallydb|db$1|; s|/var/lib/tallydb|db$1/disk|; s/\"0{64}\"/$(jq .hash root.json)/" \
        "$deploy/tallydb.toml" >"db$1/tallydb.toml"
    if [[ -s cluster.toml ]]; then put_name "$1"; fi
}

put_name() { sed -i -E "s/^(# )?cluster = .*/$(<cluster.toml)/" "db$1/tallydb.toml"; }

load() { "$tallydb" bench --accounts 1000 --rate 200 --seconds "$1" --quiet --json 2>bench.log | tail -n 1; }
report() { jq -ec '{committed, failed, verified} | select(.verified)'; }
# Runs a procedure under $1 seconds of load, and then checks the answers and the replicas.
under_load() {
    load "$1" >load.json &
    local generator=$!; shift
    sleep 2; "$@"
    wait $generator; report <load.json
    await "$tallydb" range verify
}

found() {
    "$tallydb" init --config db1/tallydb.toml --name payments >cluster.toml
    for n in 1 2 3 4 5; do put_name $n; start $n; done
    for n in 1 2 3 4 5; do await ready $n; done
    make_token
}

set_up() {
    "$tallydb" cert ca --out "$authority" >/dev/null
    "$tallydb" token root --json >root.json
    mkdir -m 700 upstream; mkdir -p db5/disk; mount -t tmpfs -o size=400m tmpfs db5/disk
    start_chrony upstream "port 7404" "bindaddress 127.0.74.100" "bindaddress ::1" "allow 127/8" "local stratum 1"
    for n in 1 2 3 4 5; do
        install $n $n
        start_chrony "db$n" "port 0" "server 127.0.74.100 port 7404 iburst minpoll 0 maxpoll 0" "maxslewrate 100"
        start_time $n
    done
    cp "$authority/ca.pem" trusted.pem
    export TALLYDB_CA=$work/trusted.pem TALLYDB_ADDRESS=$(host 2):7401,$(host 4):7401,$(host 5):7401 TALLYDB_TOKEN
    found
    "$tallydb" status
    load 2 | report
}

change_authority() {
    for n in 1 2 3 4 5; do tee <trusted.pem db$n/{node,time}/ca.pem >/dev/null; restart $n; done
    for n in 1 2 3 4 5; do certify new $n; tee <trusted.pem db$n/{node,time}/ca.pem >/dev/null; restart $n; done
    for n in 1 2 3 4 5; do tee <new/ca.pem db$n/{node,time}/ca.pem >/dev/null; restart $n; done
    authority=new
}

replace_disk() { end KILL node3; rm -r db3/disk/node; start 3; await ready 3; }

replace_node() {
    install 6 1; start 6; await ready 6
    "$tallydb" node decommission 1 >/dev/null
    await bash -c "'$tallydb' node list | grep decommissioned"
    end TERM node1
}

is_named_full() { [[ $("$tallydb" status 2>&1) == *"The disk of node 5 is full"* ]]; }
# A full node gives back its log's spare files, so one filling may not be enough.
stays_full() {
    refused dd if=/dev/zero of=db5/disk/filler bs=4k oflag=append conv=notrunc
    sleep 3; is_named_full
}

fill_disk() {
    await stays_full; grep -q 'the disk is full' db5/node.log
    end KILL node5; await refused is_named_full
    start 5; await stays_full; refused "$tallydb" status
    rm db5/disk/filler; await ready 5; await "$tallydb" status
    refused ended 5; refused test -e db5/disk/node/damaged-1
}

lose_zone() {
    end KILL node3; end KILL time3; rm -r db3/disk/node
    sleep 5; refused "$tallydb" status; await "$tallydb" audit
    start_time 3; start 3; await ready 3
}

authority=old
say "setting up"; set_up
"$tallydb" cert ca --out new >/dev/null; cat new/ca.pem >>trusted.pem
say "changing the authority, node by node"; under_load 60 change_authority
say "replacing a disk"; under_load 15 replace_disk
say "replacing a node"; under_load 20 replace_node
say "a full disk"; under_load 20 fill_disk
say "a lost zone"; under_load 20 lose_zone
say "a lost majority"; lose_majority
say "a torn transfer"; tear_a_transfer
"$tallydb" audit
say "a standby"; switch_clusters
say "done"
