# What `make test` has no time for, on the binary that ships. A job's failure is a bug: do not run it again until it passes.
name: Nightly

on:
  schedule:
    - cron: "17 3 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  suites:
    name: ${{ matrix.name }} ${{ matrix.share }}
    runs-on: ubuntu-latest
    # --init reaps the nodes that the tests kill. Loop devices and network namespaces need the privileges.
    container: { image: "rust:1.95-bookworm", options: --init --privileged --volume /dev:/dev }
    timeout-minutes: 360
    strategy:
      fail-fast: false
      matrix:
        include:
          - { name: faults, share: 1/4, run: make faults }
          - { name: faults, share: 2/4, run: make faults }
          - { name: faults, share: 3/4, run: make faults }
          - { name: faults, share: 4/4, run: make faults }
          - { name: black box, share: 1/4, run: make scenarios SEED=$NIGHT }
          - { name: black box, share: 2/4, run: make scenarios SEED=$NIGHT }
          - { name: black box, share: 3/4, run: make scenarios SEED=$NIGHT }
          - { name: black box, share: 4/4, run: make scenarios SEED=$NIGHT }
          - { name: upgrade, run: make upgrade }
          - { name: runbook, run: make runbook }
          - { name: packages, run: make test-package test-containers }
          - { name: cargo install, run: make test-cargo-install }
          - { name: large models, run: make large-models }
          - { name: SQL against PostgreSQL, run: 'make compare-queries SEEDS="$((NIGHT * 10000)) 10000"' }
          # This is also the build without SQL.
          - { name: demo, run: make demo }
          - { name: advisories, run: make advisories }
          - { name: property tests, run: make test PROPTEST_RNG_SEED=$NIGHT }
          # To replay a failure, check out the same commit and give tally-sim `--seed N`.
          - name: simulator
            run: cargo run --locked --release --package tally-sim -- --seeds "$((1000000 + NIGHT * 5000))..$((1005000 + NIGHT * 5000))"
    env:
      SHARE: ${{ matrix.share || '1/1' }}
      # Each night has inputs that no earlier one has tried.
      NIGHT: ${{ github.run_number }}
      CARGO_INCREMENTAL: 0
      CARGO_PROFILE_DEV_DEBUG: false
    steps:
      # Earlier releases are built from the history.
      - uses: actions/checkout@v4
        with: { fetch-depth: 0 }
      - run: git config --global --add safe.directory "$PWD" && rustup component add clippy rustfmt
      - uses: actions/cache/restore@v4
        with:
          path: ~/.cache/tallydb
          key: tallydb-
      - if: matrix.name == 'packages'
        uses: mamba-org/setup-micromamba@v2
      - run: ${{ matrix.run }}
