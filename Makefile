# scripts/cargo is cargo with a usable toolchain and a RocksDB that is compiled only once.
CARGO := scripts/cargo

# The property tests get the same inputs in every run, unless the environment says otherwise.
export PROPTEST_RNG_SEED ?= 1

.PHONY: build build-pgo test specimens lint advisories test-go test-faults test-conformance demo setup faults conformance compare-postgres compare-queries

# The tests that use other people's tools, each on a lab of its own.
OUTSIDE := test-monitoring test-console test-openapi test-clients test-s3
.PHONY: $(OUTSIDE) outside-tools debug-binary

## Leaves target/release/tallydb. Built alone, it gets none of the simulator's planted bugs.
build: setup
	$(CARGO) build --locked --release --package tallydb --features sql

# PGO gained about 7% on the nodes' own threads (2.37 to 2.43 cores fell to 2.21 to 2.27), and about
# 4% of all CPU, at 70,000 transfers a second. It is off because it builds twice and needs a lab.
# Use it for a binary whose node thread limits the rate. See journal/cadence.md.
## The same, with profile-guided optimisation. It builds twice, and runs a lab in between.
build-pgo: setup
	@scripts/setup.sh pgo
	scripts/pgo.sh --features sql

## Runs the lints and every test.
test: lint
	@scripts/setup.sh sql
	$(CARGO) test --locked --workspace --features tallydb/sql --no-fail-fast
	$(MAKE) test-go
	$(MAKE) --keep-going --output-sync --jobs $$((($$(nproc) + 3) / 4)) --assume-old debug-binary $(OUTSIDE)
	$(MAKE) test-faults
	$(MAKE) --assume-old debug-binary test-conformance

## Writes the specimens of the unreleased formats anew. See tests/formats/README.md.
specimens: setup
	REFRESH_SPECIMENS=1 $(CARGO) test --locked --workspace --features tallydb/sql --lib tests::specimens

## Checks the format, clippy's lints, rustdoc's links, the dependencies against deny.toml, and the scripts.
lint: setup
	$(CARGO) fmt --all --check
	$(CARGO) clippy --locked --workspace --features tallydb/sql --all-targets -- -D warnings
	RUSTDOCFLAGS='-D warnings' $(CARGO) doc --locked --workspace --features tallydb/sql --no-deps --document-private-items
	@scripts/setup.sh deny
	$(CARGO) deny --locked check licenses bans sources
	@scripts/setup.sh go
	scripts/lint.sh

## Looks for known vulnerabilities in the dependencies. It fetches RustSec's database, and its
## result changes from day to day, so it is no part of `make test`.
advisories:
	@scripts/setup.sh deny
	$(CARGO) deny --locked check advisories

## Vets the black-box suite, and runs the tests that show that each of its checks can fail.
test-go:
	@scripts/setup.sh go
	cd tests/conformance && go vet ./... && go test ./...

$(OUTSIDE): outside-tools debug-binary

## Checks the alert rules and a live scrape with promtool.
test-monitoring:
	TALLYDB_LOG_FORMAT=json scripts/with-lab.sh tests/monitoring/test.sh

## Uses the console in Chromium. SCREENSHOTS=DIR keeps pictures.
test-console:
	cd crates/io/server/console/test && npm ci --silent
	LAB_FLAGS=--secure scripts/with-lab.sh node --test crates/io/server/console/test/console.test.js

## Runs Schemathesis on the HTTP interface. EXAMPLES=500 SEED=7 digs deeper.
test-openapi:
	LAB_FLAGS=--secure scripts/with-lab.sh tests/openapi/test.sh

## Installs each client library from its package, and runs the shared scenarios through all of them.
test-clients:
	clients/tests/install.sh
	clients/tests/test.sh

## Backs up to a local S3 server, restores from it, and archives to it.
test-s3:
	scripts/with-lab.sh tests/s3/test.sh

## Stages the quick faults on real processes, and the open bugs that are expected to fail there.
test-faults: debug-binary
	TALLYDB=target/debug/tallydb tests/faults/run --quick

## Runs the black-box scenarios that guard reboots, rollbacks and recovery.
test-conformance: debug-binary
	@scripts/setup.sh go
	tests/conformance/quick.sh target/debug/tallydb

outside-tools:
	@scripts/setup.sh outside

# Not the binary that `cargo test` leaves, which has the SQL port and the simulator's test hooks.
# This is the only build in `make test` that has neither.
debug-binary: setup
	$(CARGO) build --locked --package tallydb

## Starts a cluster, moves money, fails a node, audits, and cleans up.
demo: build
	target/release/tallydb demo

## Stages every fault of tests/faults. Those that cut a disk's power need root.
faults: build outside-tools $(if $(TALLYDB_OLD),,target/release/tallydb-0.1.0) $(if $(TALLYDB_PREVIOUS),,target/release/tallydb-05fafd51)
	@scripts/setup.sh sql
	@scripts/setup.sh faults
	clients/tests/install.sh
	bash -ec '. scripts/toolchain.sh && needs crates/tallydb/tests/ports/sql/requirements.txt'
	cd crates/io/server/console/test && npm ci --silent
	bash -ec '. scripts/toolchain.sh && PATH=$$PATH:$$tools:/usr/sbin tests/faults/run'

# An earlier release, from git's history, for the cases about upgrades.
target/release/tallydb-%: | build
	rm -rf target/$* && mkdir target/$*
	git archive $(subst 0.1.0,1053b3a0,$*) | tar --extract --directory target/$*
	target/$*/scripts/cargo build --locked --release --package tallydb --target-dir target
	mv target/$*/target/release/tallydb $@
	rm -r target/$*

## Runs the black-box suite, which checks the promises under faults.
## ARGS='-scenario pause -seed 7' narrows it.
conformance: build test-go
	cd tests/conformance && go run . $(ARGS)

## Compares random SQL queries with PostgreSQL's answers. SEEDS='1 500' chooses the first seed and how many.
compare-queries:
	@scripts/setup.sh sql
	SQL_SEEDS='$(or $(SEEDS),1000000 100000) clock' $(CARGO) test --locked --workspace --features tallydb/sql --test ports whole_queries -- --nocapture

## Offers the standard mix to PostgreSQL and to TallyDB. RATES='1000 50000' chooses the rates.
compare-postgres: build
	@scripts/setup.sh postgres
	benchmarks/postgres/compare.sh

## Installs whatever is missing.
setup:
	@scripts/setup.sh
