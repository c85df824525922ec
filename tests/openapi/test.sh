#!/usr/bin/env bash
# Runs Schemathesis on a secure lab's OpenAPI document. Run by `make test-openapi`.
# EXAMPLES is the number of requests for each operation [25], and SEED picks them [1].
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/toolchain.sh
here=$PWD/tests/openapi
needs "$here/requirements.txt"

cd "$TALLYDB_DIR"
# The root token is the one that a generated request cannot revoke.
CA=$(jq -r .ca lab.json) TOKEN=$(jq -r .root_token lab.json)
export CA TOKEN SCHEMATHESIS_HOOKS=$here/hooks.py PYTHONDONTWRITEBYTECODE=1 NO_PROXY='*'
ask() { curl --silent --show-error --fail --retry 20 --cacert "$CA" --oauth2-bearer "$TOKEN" "https://$LAB_HTTP$1" "${@:2}"; }

ask /v1/accounts/batch --json '{"accounts": [{"id": 1, "allow_negative": true}, {"id": 2}, {"id": 3}, {"id": 4}]}' >/dev/null
legs='"legs": [{"account": 1, "amount": -900}, {"account": 2, "amount": 900}]'
for id in 0 1; do ask /v1/transfers --json "{\"id\": \"id-$id\", $legs}"; done >/dev/null
for id in 2 3 4; do ask /v1/holds --json "{\"id\": \"id-$id\", $legs, \"expires_in_ms\": 3600000}"; done >/dev/null
ask /v1/transfers --json "{\"id\": \"sale\", $legs, \"reference\": \"transfers\"}" >/dev/null
ask /v1/holds --json "{\"id\": \"order\", $legs, \"reference\": \"holds\", \"expires_in_ms\": 3600000}" >/dev/null

# Two checks cannot hold. Many requests that fit the schema are refused, such as legs that do not sum
# to zero. And some that do not are taken: a number for a decimal string, or a bad item in a batch.
fuzz() {
    "$venv/bin/st" run "https://$LAB_HTTP/openapi.json" --tls-verify "$CA" --header "Authorization: Bearer $TOKEN" \
        --checks all --exclude-checks not_a_server_error,positive_data_acceptance,negative_data_rejection \
        --max-examples "${EXAMPLES:-25}" --seed "${SEED:-1}" --request-timeout 120 --warnings off "$@"
}
fuzz --exclude-path /v1/admin/drain
ask /v1/audits --json '{}' | jq --exit-status .balanced >/dev/null
# A drained node is not ready until it restarts, so that comes last.
fuzz --include-path /v1/admin/drain --phases coverage >drain.log || { cat drain.log; exit 1; }

# Whether an operator's order can be carried out depends on placement, so those are not counted.
operations=$(ask /openapi.json | jq -r '.paths | to_entries[] | (.value | keys[] | ascii_upcase) + " " + .key')
if grep -vxFf reached <<<"$operations" | grep -v /v1/admin/; then
    echo "openapi: every request for the operations above was refused" >&2
    exit 1
fi
echo "openapi: ok"
