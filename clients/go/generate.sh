#!/usr/bin/env bash
# Generates internal/pb from ../../proto, here or under the directory that is given. Needs protoc.
set -euo pipefail
cd "$(dirname "$0")"
tools=$(mktemp -d)
trap 'rm -rf "$tools"' EXIT
GOBIN=$tools go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.33.0
GOBIN=$tools go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.3.0

mkdir -p "${1:-.}"
module=$(go list -m)
files=(tallydb/v1/changes.proto tallydb/v1/ledger.proto tallydb/v1/stream.proto)
options=module=$module$(printf ",M%s=$module/internal/pb" "${files[@]}")
PATH=$tools:$PATH protoc -I ../../proto "${files[@]}" --go_out="$options:${1:-.}" --go-grpc_out="$options:${1:-.}"
