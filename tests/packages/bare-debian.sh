#!/usr/bin/env bash
# Prints the path of a tar archive of a minimal system, made from this machine's sources of Debian's packages.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=/dev/null
. scripts/toolchain.sh
# shellcheck source=/dev/null
. /etc/os-release
declare cache

archive=$cache/debian-$VERSION_CODENAME.tar
if [ ! -f "$archive" ]; then
    mkdir -p "$cache"
    mmdebstrap --quiet --variant minbase --format tar "$VERSION_CODENAME" "$archive.$$" /etc/apt/sources.list.d/debian.sources >&2
    mv "$archive.$$" "$archive"
fi
echo "$archive"
