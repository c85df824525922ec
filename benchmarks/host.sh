#!/usr/bin/env bash
# Starts this machine's part of a test cluster on real hosts that have no time daemon.
# Run it again after a crash: it starts only what is not running, on the data that is there.
#
#   host.sh reference DIR
#       The machine whose oscillator defines the time. Pick one that no test will kill.
#   host.sh relay DIR REFERENCE
#       A time server alone. Every node asks each one five times a second, so a large cluster does
#       well to keep them off its founders: give its nodes RELAYS=HOST:7403,...
#   host.sh node DIR ID ZONE NAME REFERENCE FOUNDERS [FLAG...]
#       A node that others reach as NAME. FOUNDERS are the comma-separated names of nodes 1, 2, ...,
#       one in each zone; each also relays REFERENCE's time. The FLAGs go to `tallydb start`.
#
# TALLYDB names the binary, LOGS the directory for logs, and UNCERTAINTY the least that a relay
# claims. Nodes add their distance from the relays to it: 1 ms, if zones are 2 ms apart.
# With no CLUSTER, `node` founds a cluster and prints its name. Set CLUSTER to that for every later start.
# REGIONS is the nodes' table of regions [one].
# A node takes three ports from PORT [7400]. Founders use the default.
set -euo pipefail

# No TLS and no tokens, so the hosts must be on a network of their own.
export TALLYDB_INSECURE=true
tallydb=${TALLYDB:-target/release/tallydb}
role=$1 dir=$2
logs=${LOGS:-$dir}
mkdir -p "$dir" "$logs"

# Runs a command in the background, unless the last one of that name still holds its lock.
launch() {
    local name=$1
    shift
    (
        flock --nonblock 9 || exit 0
        "$@" </dev/null >>"$logs/$name.log" 2>&1 &
        echo $! >"$logs/$name.pid"
    ) 9>"$logs/$name.lock"
}

relay() {
    launch time "$tallydb" time-server --listen 0.0.0.0:7403 --source follow \
        --upstream "$1:7404" --uncertainty "${UNCERTAINTY:-3ms}"
}

case $role in
reference)
    launch reference "$tallydb" time-server --listen 0.0.0.0:7404 --source reference
    exit
    ;;
relay)
    relay "$3"
    exit
    ;;
esac

id=$3 zone=$4 name=$5 reference=$6
IFS=, read -ra founders <<<"$7"
shift 7
port=${PORT:-7400}
seeds= relays=
for index in "${!founders[@]}"; do
    seeds+=,$((index + 1))=${founders[index]}:7400
    relays+=,${founders[index]}:7403
done
settings=(
    --id "$id" --zone "$zone" --regions "${REGIONS:-one}" --data-dir "$dir/node"
    --seeds "${seeds#,}" --time-servers "${RELAYS:-${relays#,}}"
    --peer-listen "0.0.0.0:$port" --peer-advertise "$name:$port"
    --grpc-listen "0.0.0.0:$((port + 1))" --grpc-advertise "$name:$((port + 1))"
    --http-listen "0.0.0.0:$((port + 2))" --http-advertise "$name:$((port + 2))"
    "$@"
)
if ((id <= ${#founders[@]})); then
    # RELAYS gains founders that serve no time, a gain that was not measured. It is off because it
    # needs more machines. Set it in a large cluster. No journal entry covers it.
    [[ -n ${RELAYS:-} ]] || relay "$reference"
fi
if [[ -z ${CLUSTER:-} ]]; then
    CLUSTER=$("$tallydb" init --name test "${settings[@]}" | cut -d '"' -f 2)
    echo "CLUSTER=$CLUSTER"
fi
launch node "$tallydb" start --cluster "$CLUSTER" "${settings[@]}"
