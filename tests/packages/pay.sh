#!/usr/bin/env bash
# Has an installed tallydb start five nodes, commits a transfer, and reads it back by the command line and by SQL.
#
#     pay.sh EMPTY_FOLDER COMMAND...
set -euo pipefail
lab=$1 tallydb=("${@:2}")
cd "$lab"
trap '"${tallydb[@]}" lab down --dir "$lab"' EXIT
"${tallydb[@]}" lab up --dir "$lab" --memory-mib 256

post() {
    curl --noproxy '*' --silent --show-error --fail --retry 20 "$(jq -r '.nodes[0].http' lab.json)$1" --json "$2"
}
post /v1/accounts '{"id": 1, "allow_negative": true}' >/dev/null
post /v1/accounts '{"id": 2}' >/dev/null
post /v1/transfers '{"id": "first", "legs": [{"account": 1, "amount": -500}, {"account": 2, "amount": 500}]}' |
    jq --exit-status '.status == "committed"'
"${tallydb[@]}" audit --dir "$lab" --json | jq --exit-status '.balanced and (.accounts | tonumber) == 2'
psql "postgres://$(jq -r '.nodes[1].pg' lab.json)/tallydb" --no-psqlrc --tuples-only --no-align \
    --command 'SELECT balance FROM accounts WHERE id = 2' | diff - <(echo 500)
