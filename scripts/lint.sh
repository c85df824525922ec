#!/usr/bin/env bash
# Lints the Python, shell and Go that git tracks, and type-checks the Python.
#
# The client libraries have checks of their own (clients/tests/install.sh). The scripts in
# scripts/unlinted.txt are exempt: take one off that list when you rewrite it, and add none.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=/dev/null
. scripts/toolchain.sh
declare venv cache
needs scripts/lint-requirements.txt

tracked() { git ls-files -- "$@" | grep --invert-match --line-regexp --fixed-strings --file scripts/unlinted.txt || true; }
mapfile -t python < <(tracked '*.py' ':!clients')
mapfile -t shell < <(tracked '*.sh' .ci/run scripts/cargo scripts/rustc)

"$venv/bin/shellcheck" "${shell[@]}"
"$venv/bin/ruff" check --quiet --no-cache --line-length 120 --select B,E,F,UP "${python[@]}"
"$venv/bin/ruff" format --quiet --no-cache --line-length 120 --diff "${python[@]}"
# One folder at a time, since scripts import their neighbours by name. What they import may have no annotations.
for folder in $(dirname "${python[@]}" | sort --unique); do
    mapfile -t scripts < <(tracked ":(glob)$folder/*.py")
    modules=
    [[ $folder != tests/faults/* ]] || modules=tests/faults
    MYPYPATH=$modules "$venv/bin/mypy" --cache-dir "$cache/mypy" --no-error-summary --strict --follow-imports silent \
        --ignore-missing-imports --allow-untyped-calls "${scripts[@]}"
done
gofmt -d clients/go clients/tests tests/conformance | diff /dev/null -
