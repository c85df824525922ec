#!/usr/bin/env bash
# Makes a tarball and a Debian package of a binary. `make package` runs it.
#
#     scripts/package.sh BINARY FOLDER
#
# The tarball is laid out for /usr/local. deploy/debian turns the same files into the package.
set -euo pipefail
binary=$(realpath "$1") dist=$(realpath --canonicalize-missing "$2")
cd "$(dirname "$0")/.."
umask 022
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
files=$work/source/files

read -r _ version < <("$binary" -V)
name=tallydb-$version-linux-$(uname -m)
put() { install -D -m 644 "$1" "$files/$2"; }
completions() { "$binary" completions "$1" >"$work/script" && put "$work/script" "share/$2"; }

install -D --strip "$binary" "$files/bin/tallydb"
put deploy/tallydb.service lib/systemd/system/tallydb.service
put deploy/tallydb-time.service lib/systemd/system/tallydb-time.service
put deploy/tallydb.sysusers lib/sysusers.d/tallydb.conf
completions bash bash-completion/completions/tallydb
completions fish fish/vendor_completions.d/tallydb.fish
completions zsh zsh/site-functions/_tallydb
put deploy/copyright share/doc/tallydb/copyright
put Cargo.lock share/doc/tallydb/Cargo.lock
put CHANGELOG.md share/doc/tallydb/NEWS.md
for file in deploy/{chrony.conf,tallydb.toml} deploy/monitoring/*; do
    put "$file" "share/doc/tallydb/examples/${file#deploy/}"
done

cp -R deploy/debian "$work/source"
cat >"$work/source/debian/changelog" <<END
tallydb ($version) unstable; urgency=medium

  * See NEWS.md.

 -- $(sed -n 's/^Maintainer: //p' deploy/debian/control)  $(date --rfc-email --reference "$binary")
END
(cd "$work/source" && DEB_BUILD_OPTIONS=noautodbgsym dpkg-buildpackage --build=binary --no-sign)

put LICENSE share/doc/tallydb/LICENSE
tar --create --gzip --file "$work/$name.tar.gz" --owner 0 --group 0 --sort name \
    --directory "$work/source" --transform "s/^files/$name/" files

mkdir -p "$dist"
rm -f "$dist"/tallydb_*.deb "$dist"/tallydb-*.tar.gz
mv "$work"/*.deb "$work"/*.tar.gz "$dist"
(cd "$dist" && sha256sum tallydb_*.deb tallydb-*.tar.gz | tee SHA256SUMS)
