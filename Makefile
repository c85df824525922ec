# scripts/cargo is cargo with a usable toolchain and a RocksDB that is compiled only once.
CARGO := scripts/cargo

# The property tests get the same inputs in every run, unless the environment says otherwise.
export PROPTEST_RNG_SEED ?= 1

TARGET := $(or $(CARGO_TARGET_DIR),target)
CORES := $(shell nproc)
EVERYTHING := --locked --workspace --features tallydb/sql

# The stages of `make lint` and `make test`, longest first. scripts/stages.sh runs them side by side.
LINTS := lint-rust lint-scripts lint-dependencies
OUTSIDE := test-clients test-openapi test-console test-s3 test-monitoring
# Those after the first `+` wait on real clocks, so each group of them has the machine to itself.
TEST_GROUPS := test-simulated test-docs test-go + test-processes + test-conformance test-faults + $(OUTSIDE)
TESTS := $(filter-out +,$(TEST_GROUPS))

.PHONY: build build-pgo demo test lint lint-text $(LINTS) $(TESTS) test-programs test-runner libraries test-tools lint-tools
.PHONY: specimens advisories faults conformance scenarios upgrade runbook large-models compare-postgres compare-queries setup

## Leaves target/release/tallydb. Built alone, it gets none of the simulator's planted bugs.
build:
	@scripts/setup.sh lld
	TALLYDB_COMMIT=$$(git describe --always --dirty --exclude "*" 2>/dev/null) $(CARGO) build --locked --release --package tallydb --features sql

# PGO gained about 7% on the nodes' own threads (2.37 to 2.43 cores fell to 2.21 to 2.27), and about
# 4% of all CPU, at 70,000 transfers a second. It is off because it builds twice and needs a lab.
# Use it for a binary whose node thread limits the rate. See journal/cadence.md.
## The same, with profile-guided optimisation. It builds twice, and runs a lab in between.
build-pgo:
	@scripts/setup.sh lld pgo
	scripts/pgo.sh --features sql

## Starts a cluster, moves money, fails a node, audits, and cleans up. Its build has no SQL.
demo: setup
	$(CARGO) build --locked --profile demo --package tallydb
	$(TARGET)/demo/tallydb demo

## Runs the lints and the tests. The first failure ends the lints and the build, but every test runs.
test: lint-text
	@$(MAKE) --no-print-directory test-tools
	@PREPARED=yes scripts/stages.sh $(LINTS) libraries test-programs test-runner
	@PREPARED=yes scripts/stages.sh --keep-going $(TEST_GROUPS)

## Checks the format, the documents, clippy's lints, rustdoc's links, the dependencies and the scripts.
lint: lint-text
	@$(MAKE) --no-print-directory lint-tools
	@PREPARED=yes scripts/stages.sh $(LINTS)

# A stage that is made by itself prepares what it needs. Among others it must not, as they would all do so at once.
ifndef PREPARED
$(LINTS): lint-tools
libraries test-programs test-go: test-tools
$(filter-out test-go,$(TESTS)): test-programs
test-clients: libraries
endif

lint-tools:
	@scripts/setup.sh deny go

test-tools:
	@scripts/setup.sh deny go kafka outside sql

# These take seconds, and link no RocksDB.
lint-text: setup
	$(CARGO) fmt --all --check
	ROCKSDB_LIB_DIR=none $(CARGO) test --locked --profile lint --package tally-tidy --no-fail-fast

# With the examples, rustdoc gets the features that clippy had, and so shares its work on the dependencies.
# The last line is the only one that sees the build without SQL, which the demo uses.
lint-rust:
	$(CARGO) clippy $(EVERYTHING) --profile lint --all-targets -- -D warnings
	RUSTDOCFLAGS='-D warnings' $(CARGO) doc $(EVERYTHING) --profile lint --no-deps --document-private-items --lib --bin tallydb --examples
	$(CARGO) clippy --locked --package tallydb --profile lint -- -D warnings

lint-scripts:
	scripts/lint.sh
	cd tests/conformance && go vet ./...

lint-dependencies:
	$(CARGO) deny --locked check licenses bans sources

# Lints and tests each client library, and installs it from its package.
libraries:
	clients/tests/install.sh

# Compiles cargo-nextest, once for a machine.
test-runner:
	nice $(CARGO) nextest --version

# It yields to the lints, so that their verdict comes early. The binary that it leaves has the simulator's
# test hooks, all of them off. The nightly jobs test the one that ships.
test-programs:
	nice $(CARGO) test $(EVERYTHING) --no-run

$(TESTS): export TALLYDB := $(abspath $(TARGET)/debug/tallydb)

# The crates whose tests wait for no real clock.
SIMULATED := $(foreach crate,$(notdir $(wildcard crates/core/*)) checker model-check sim workload,package(tally-$(crate)) |) none()

## Runs the Rust tests of the core and the simulator.
test-simulated:
	$(CARGO) nextest run $(EVERYTHING) --filterset '$(SIMULATED)'

## Runs the other Rust tests. Most start a cluster, so each gets two cores.
test-processes:
	$(CARGO) nextest run $(EVERYTHING) --filterset 'not ($(SIMULATED))' --test-threads $$((($(CORES) + 2) / 2))

## Runs the examples in the crates' documentation.
test-docs:
	$(CARGO) test $(EVERYTHING) --doc --no-fail-fast

## Writes the specimens of the unreleased formats anew. See tests/formats/README.md.
specimens: setup
	REFRESH_SPECIMENS=1 $(CARGO) test $(EVERYTHING) --lib tests::specimens

## Looks for known vulnerabilities in the dependencies. It fetches RustSec's database, and its
## result changes from day to day, so it is no part of `make test`.
advisories:
	@scripts/setup.sh deny
	$(CARGO) deny --locked check advisories

## Runs the tests that show that each check of the black-box suite can fail.
test-go:
	cd tests/conformance && go test ./...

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

## Runs the shared scenarios through every client library.
test-clients:
	clients/tests/test.sh

## Backs up to a local S3 server, restores from it, and archives to it.
test-s3:
	scripts/with-lab.sh tests/s3/test.sh

## Stages the quick faults on real processes, and the open bugs that are expected to fail there.
test-faults:
	JOBS=$$((($(CORES) + 7) / 8)) tests/faults/run --quick

## Runs the black-box scenarios that guard reboots, rollbacks and recovery.
test-conformance:
	tests/conformance/quick.sh $(TALLYDB)

## Stages every fault of tests/faults. Those that cut a disk's power need root.
faults: build libraries $(if $(TALLYDB_OLD),,target/release/tallydb-0.1.0) $(if $(TALLYDB_PREVIOUS),,target/release/tallydb-05fafd51) \
		$(if $(TALLYDB_FORMAT_11),,target/release/tallydb-2fc6029d) $(if $(TALLYDB_FORMAT_13),,target/release/tallydb-7d3d3572) \
		$(if $(TALLYDB_NEXT),,target/release/tallydb-next)
	@scripts/setup.sh faults kafka
	cd crates/io/server/console/test && npm ci --silent
	bash -ec '. scripts/toolchain.sh && PATH=$$PATH:$$tools:/usr/sbin tests/faults/run'

# A later release, for the test of rolling upgrades: this checkout, with a format that changes a message and a stored type.
target/release/tallydb-next: build
	tests/upgrade/next.sh target/next
	target/next/scripts/cargo build --locked --release --package tallydb --target-dir target
	mv target/next/target/release/tallydb $@
	target/next/scripts/cargo run --locked --release --package tally-sim --target-dir target -- --upgrade --seeds 0..200
	rm -r target/next

# An earlier release, from git's history, for the cases about upgrades.
target/release/tallydb-%: | build
	rm -rf target/$* && mkdir target/$*
	git archive $(subst 0.1.0,1053b3a0,$*) | tar --extract --directory target/$*
	target/$*/scripts/cargo build --locked --release --package tallydb --target-dir target
	mv target/$*/target/release/tallydb $@
	rm -r target/$*

## Runs the black-box suite, which checks the promises under faults.
## ARGS='-scenario pause -seed 7' narrows it.
conformance: build
	@scripts/setup.sh go
	cd tests/conformance && go run . $(ARGS)

## The same, with several labs at once. SEED=7 chooses the seed.
scenarios: build
	@scripts/setup.sh go faults
	LABS=$$((($(CORES) + 5) / 6)) tests/conformance/parallel.sh target/release/tallydb $(SEED)

## Upgrades clusters of earlier releases to this build, the last one node by node, and one of this build to a later format.
upgrade: build $(addprefix target/release/tallydb-,0.1.0 2fc6029d 7d3d3572 next)
	@scripts/setup.sh faults
	tests/upgrade/test.sh target/release/tallydb-7d3d3572 target/release/tallydb rolling
	tests/upgrade/test.sh target/release/tallydb-2fc6029d target/release/tallydb
	tests/upgrade/test.sh target/release/tallydb-0.1.0 target/release/tallydb grown two_nodes unresumed
	NEW_ROW='last ran release' tests/upgrade/test.sh target/release/tallydb target/release/tallydb-next rolling

## Follows the operators' runbook under load. It needs root.
runbook: build
	@scripts/setup.sh faults
	tests/runbook/test.sh

## Runs the largest models and placements, which need an optimised build.
large-models: setup
	$(CARGO) test --locked --release --package tally-directory --package tally-model-check --tests --no-fail-fast -- --ignored

## Compares random SQL queries with PostgreSQL's answers. SEEDS='1 500' chooses the first seed and how many.
compare-queries:
	@scripts/setup.sh sql
	SQL_SEEDS='$(or $(SEEDS),1000000 100000) clock' $(CARGO) test $(EVERYTHING) --test ports whole_queries -- --nocapture

## Offers the standard mix to PostgreSQL and to TallyDB. RATES='1000 50000' chooses the rates.
compare-postgres: build
	@scripts/setup.sh postgres
	benchmarks/postgres/compare.sh

## Installs whatever is missing.
setup:
	@scripts/setup.sh

include deploy/packages.mk
