#!/usr/bin/env bash
# Builds the image from a folder of packages, and rehearses the Compose file and the chart with it. See README.md.
#
#     test.sh FOLDER_OF_PACKAGES
set -euo pipefail
dist=$(realpath "$1")
cd "$(dirname "$0")/../.."
# shellcheck source=/dev/null
. scripts/toolchain.sh
declare cache tools

kubernetes=$cache/kubernetes-1.34
[ -x "$kubernetes/bin/helm" ] || micromamba create --yes --quiet --prefix "$kubernetes" --override-channels --channel conda-forge \
    docker-compose etcd kubernetes-client=1.34 kubernetes-helm kubernetes-server=1.34
export PATH=$kubernetes/bin:$PATH:/usr/sbin:$tools

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
buildah=(buildah --root "$work/images" --runroot "$work/run" --storage-driver vfs)
base=$("${buildah[@]}" from scratch)
"${buildah[@]}" add --quiet "$base" "$(tests/packages/bare-debian.sh)" /
"${buildah[@]}" commit --quiet --rm "$base" bare-debian
"${buildah[@]}" build --quiet --isolation chroot --pull-never --build-arg BASE=bare-debian --build-context "dist=$dist" --tag tallydb .
"${buildah[@]}" inspect --type image tallydb | jq .OCIv1.config >"$work/image.json"
ln -s "$("${buildah[@]}" mount "$("${buildah[@]}" from --pull-never tallydb)")" "$work/image"

for rehearsal in compose chart; do
    unshare --net --pid --fork --kill-child --mount-proc python3 -u "tests/containers/$rehearsal.py" "$work"
done
