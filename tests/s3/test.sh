#!/usr/bin/env bash
# Backs a lab up to moto's S3 server, and restores that into another lab, which archives there too.
# Run by `make test-s3`.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/toolchain.sh
needs tests/s3/requirements.txt

"$venv/bin/moto_server" --host 127.0.0.1 --port 0 >"$TALLYDB_DIR/s3.log" 2>&1 &
server=$! target=$TALLYDB_DIR/target
trap 'kill $server; [ ! -d "$target" ] || "$TALLYDB" lab down --dir "$target"' EXIT
for _ in $(seq 600); do
    AWS_ENDPOINT_URL=$(grep -om 1 'http://127[0-9.:]*' "$TALLYDB_DIR/s3.log") && break
    sleep 0.1
done
export AWS_ENDPOINT_URL AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test NO_PROXY=127.0.0.1
s3() { curl --silent --show-error --fail --aws-sigv4 aws:amz:us-east-1:s3 --user test:test -X "$1" "$AWS_ENDPOINT_URL/$2" >/dev/null; }
s3 PUT books
url=s3://books/nightly

pay() { "$TALLYDB" transfer send "1=-$1" "2=$1" >/dev/null; }
"$TALLYDB" account open 1 --allow-negative >/dev/null
"$TALLYDB" account open 2 >/dev/null
pay 500
full=$("$TALLYDB" backup --to $url --json | jq -r .timestamp)
pay 25
"$TALLYDB" backup --to $url --incremental

"$TALLYDB" lab up --dir "$target" --nodes 1 --memory-mib 256 --archive s3://books/archive --archive-after 1s >/dev/null
"$TALLYDB" restore --dir "$target" --from $url
"$TALLYDB" statement 2 --dir "$target" --json | jq --exit-status '.entries[0].balance == "525"' >/dev/null
diff <("$TALLYDB" statement 2) <("$TALLYDB" statement 2 --dir "$target")

# The statement stays the same, until and once it comes from the archive.
metrics=$(jq -r '.nodes[0].http' "$target/lab.json")/metrics
is_read() { curl --silent --fail "$metrics" | grep '^tallydb_archive_reads_total [1-9]' >/dev/null; }
for _ in $(seq 120); do
    diff <("$TALLYDB" statement 2) <("$TALLYDB" statement 2 --dir "$target")
    is_read && break
    sleep 1
done
is_read
"$TALLYDB" backup --dir "$target" --to s3://books/thin --json | jq --exit-status '.archived_items > 0' >/dev/null

s3 DELETE "books/nightly/$full/00000000.part"
complaint=$("$TALLYDB" backup --to $url --incremental 2>&1) && exit 1
grep -q 'is missing' <<<"$complaint"
echo "s3: ok"
