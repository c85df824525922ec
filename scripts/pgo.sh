#!/usr/bin/env bash
# Builds target/release/tallydb with profile-guided optimisation (PGO): builds a binary that counts
# its branches, runs the benchmark on it, and builds again with the counts. Arguments go to cargo.
#
# Only the workspace's crates are compiled twice. That takes in the dependencies' generic code,
# which is most of what a transfer runs of them.
set -euo pipefail

# Cargo runs this script again as its wrapper around rustc. The wrapper's path goes into symbols'
# names, so both builds must have the same one for the profile to apply.
if [ -n "${PGO_FLAGS:-}" ]; then
    # shellcheck disable=SC2086
    exec "$@" $PGO_FLAGS
fi

cd "$(dirname "$0")/.."
. scripts/toolchain.sh
find_rust
profiles=$(mktemp -d)
trap 'rm -rf "$profiles"' EXIT

build() {
    # Cargo cannot see that the flags have changed.
    scripts/cargo clean --quiet --release --workspace
    PGO_FLAGS="$1 -Cllvm-args=-disable-vp" RUSTC_WORKSPACE_WRAPPER=$PWD/scripts/pgo.sh \
        scripts/cargo build --locked --release --package tallydb "${@:2}"
}

build "-Cprofile-generate=$profiles/unused -Cllvm-args=-runtime-counter-relocation" "$@"
# A node never returns from main, so its counters must be in the file all along, which is what %c
# does. That mode cannot profile values, hence -disable-vp.
train() {
    LLVM_PROFILE_FILE=$profiles/%c%p.profraw ACCOUNTS=200000 DURATION=8 SEED=1 benchmarks/run.sh "$@"
}
train standard:20000 standard:80000 hostile:5000
VIA=http train standard:5000
"llvm-profdata-$(llvm_version)" merge --output "$profiles/merged.profdata" "$profiles"/*.profraw
build "-Cprofile-use=$profiles/merged.profdata" "$@"
