# scripts/cargo is cargo with a usable toolchain and a RocksDB that is compiled only once.
CARGO := scripts/cargo

.PHONY: build test lint demo setup

## Leaves target/release/tallydb. Built alone, it gets none of the simulator's planted bugs.
build: setup
	$(CARGO) build --locked --release --package tallydb

## Runs the lints and every test.
test: lint
	$(CARGO) test --locked --workspace --no-fail-fast

lint: setup
	$(CARGO) fmt --all --check
	$(CARGO) clippy --locked --workspace --all-targets -- -D warnings

## Starts a cluster, moves money, fails a node, audits, and cleans up.
demo: build
	target/release/tallydb demo

## Installs whatever is missing.
setup:
	@scripts/setup.sh
