#!/usr/bin/env bash
# Makes the source of a later release, whose format really differs: this checkout, with next-format.patch.
#
#   tests/upgrade/next.sh FOLDER
set -euo pipefail

folder=$(realpath --canonicalize-missing "$1")
cd "$(dirname "$0")/../.."
rm -rf "$folder"
mkdir -p "$folder"
git ls-files -z -- ':!tests/formats/fixtures' ':!benchmarks' | xargs --null cp --parents --target-directory "$folder"
patch --quiet --strip 1 --directory "$folder" <tests/upgrade/next-format.patch
