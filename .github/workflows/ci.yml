# The jobs run in Debian, because scripts/setup.sh installs what they need from Debian's packages.
name: CI

on:
  push:
    branches: [main]
  pull_request:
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
      - run: git config --global --add safe.directory "$PWD" && rustup component add clippy rustfmt
      # The compiled RocksDB, the built dependencies and the Python environments.
      - uses: actions/cache@v4
        with:
          path: ~/.cache/tallydb
          key: tallydb-${{ hashFiles('Cargo.lock', 'scripts/*', '**/requirements.txt') }}
          restore-keys: tallydb-
      - run: .ci/run

  advisories:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    timeout-minutes: 15
    steps:
      - uses: actions/checkout@v4
      - run: rustup component add clippy rustfmt
      - run: make advisories
