#!/usr/bin/env bash
# Tests the library on a lab. Run by `make test-client-go`. Any arguments are for `go test`.
set -euo pipefail
cd "$(dirname "$0")"

fresh=$(mktemp -d)
trap 'rm -rf "$fresh"' EXIT
./generate.sh "$fresh"
diff --recursive --ignore-matching-lines='^[[:space:]]*//' internal "$fresh/internal" ||
    { echo "proto/ has changed: run clients/go/generate.sh" >&2; exit 1; }

[ -z "$(gofmt -l .)" ] || { echo "run gofmt in clients/go" >&2; exit 1; }
go vet ./...
go test -race -count 1 "$@" .
