# scripts/cargo is cargo with a usable toolchain and a RocksDB that is compiled only once.
CARGO := scripts/cargo

.PHONY: build test lint demo setup conformance compare-postgres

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

## Checks the promises from outside, under faults. ARGS='-scenario pause -seed 7' narrows it.
conformance: build
	@scripts/setup.sh go
	cd conformance && go vet ./... && go test ./... && go run . $(ARGS)

## Offers the standard mix to PostgreSQL and to TallyDB. RATES='1000 50000' chooses the rates.
compare-postgres: build
	@scripts/setup.sh postgres
	scripts/compare-postgres.sh

## Installs whatever is missing.
setup:
	@scripts/setup.sh
