# The jobs run in Debian, because scripts/setup.sh installs what they need from Debian's packages.
name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 3 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    # --init reaps the nodes that the tests kill.
    container: { image: "rust:1.95-bookworm", options: --init }
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: rustup component add clippy rustfmt
      # The compiled RocksDB and the Python environments.
      - uses: actions/cache@v4
        with:
          path: ~/.cache/tallydb
          key: tools-${{ hashFiles('Cargo.lock', 'scripts/*', '**/requirements.txt') }}
          restore-keys: tools-
      - run: make test
        if: github.event_name != 'schedule'
      # Each night the property tests get inputs that no earlier run has tried.
      - run: make test PROPTEST_RNG_SEED=${{ github.run_number }}
        if: github.event_name == 'schedule'

  advisories:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    timeout-minutes: 15
    steps:
      - uses: actions/checkout@v4
      - run: rustup component add clippy rustfmt
      - run: make advisories

  # Simulates seeds that no earlier run has tried. To replay a failure, check out the same commit
  # and give tally-sim `--seed N`.
  sweep:
    if: github.event_name == 'schedule' || github.event_name == 'workflow_dispatch'
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    timeout-minutes: 180
    env:
      SEEDS_PER_RUN: 5000
    steps:
      - uses: actions/checkout@v4
      - run: |
          first=$((1000000 + GITHUB_RUN_NUMBER * SEEDS_PER_RUN))
          cargo run --locked --release --package tally-sim -- --seeds "$first..$((first + SEEDS_PER_RUN))"
