#!/usr/bin/env bash
# Prints the folder with the broker's jars and the compiled Topics.java. The first time, it makes that.
set -euo pipefail
cd "$(dirname "$0")/../../../.."
# shellcheck source=/dev/null
. scripts/toolchain.sh
declare cache
here=tests/faults/events/kafka
place=$cache/kafka-$(cat $here/pom.xml $here/Topics.java | sha256sum | cut -c 1-16)

mkdir -p "$cache"
exec 9>"$place.lock"
flock 9
if [ ! -f "$place/complete" ]; then
    mvn --batch-mode --quiet --file $here/pom.xml dependency:copy-dependencies -DoutputDirectory="$place" >&2
    javac -proc:none -cp "$place/*" -d "$place" $here/Topics.java
    touch "$place/complete"
fi
echo "$place"
