#!/usr/bin/env bash
# Installs the last commit with plain `cargo install --git`, and pays with it. Arguments go to cargo.
#
# Neither scripts/cargo nor .cargo/config.toml takes part, so this compiles everything again.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=/dev/null
. scripts/toolchain.sh
find_rust
checkout=$PWD commit=$(git rev-parse HEAD) repository=$(git rev-parse --path-format=absolute --git-common-dir)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

cargo install --locked --git "file://$repository" --rev "$commit" --features sql --root "$work" "$@" tallydb
mkdir lab
"$checkout/scripts/own-network.sh" "$checkout/tests/packages/pay.sh" "$work/lab" "$work/bin/tallydb"
echo "cargo install: ok"
