#!/usr/bin/env bash
# Installs the Debian package on one bare system and the tarball on another, and pays with each. It needs root.
#
#     install.sh FOLDER_OF_PACKAGES
set -euo pipefail
dist=$(realpath "$1")
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root lab=$work/lab
fail() { echo "packages: $*" >&2 && exit 1; }

# The system sees the packages and the lab's folder, and nothing of the checkout.
inside=(bwrap --bind "$root" / --dev /dev --proc /proc --cap-add ALL --ro-bind /etc/resolv.conf{,} --ro-bind /etc/hosts{,}
    --ro-bind "$dist" /mnt --bind "$lab" "$lab" --clearenv --setenv DEBIAN_FRONTEND noninteractive
    --setenv PATH /usr/local/bin:/usr/bin:/usr/sbin --chdir /)
run() { "${inside[@]}" sh -ec "$1"; }
new_system() {
    rm -rf "$root" "$lab"
    mkdir -p "$root$lab" "$lab"
    chmod 777 "$lab"
    tar --extract --file "$(./bare-debian.sh)" --directory "$root"
}
# Checks what is installed under the prefix $1, with its units in $2.
check() {
    local file unit
    ! readelf --section-headers "$root$1/bin/tallydb" | grep -E '\.(symtab|debug_info|debug_line)' || fail "the binary is not stripped"
    for file in bash-completion/completions/tallydb fish/vendor_completions.d/tallydb.fish 'zsh/*/_tallydb'; do
        run "grep -q time-server $1/share/$file"
    done
    for unit in tallydb tallydb-time; do
        run "grep -q '^ExecStart=$1/bin/tallydb ' $2/$unit.service; systemd-analyze verify $unit.service"
        [ "$(run "systemctl is-enabled $unit || true")" = disabled ] || fail "$unit is enabled"
    done
    ../../scripts/own-network.sh ./pay.sh "$lab" "${inside[@]}" setpriv --reuid tallydb --regid tallydb --clear-groups tallydb
}

(cd "$dist" && sha256sum --check SHA256SUMS)
lintian --fail-on error --suppress-tags bogus-mail-host,embedded-library "$dist"/*.deb

new_system
run 'apt-get -qq update; apt-get -qq install --no-install-recommends /mnt/*.deb systemd' >/dev/null
check /usr /lib/systemd/system
[ "$(run 'stat -c %U:%a /var/lib/tallydb')" = tallydb:700 ] || fail "the user has no folder for its data"
! run 'grep -E "invoke.* (try-|re)*start|invoke.*_action" /var/lib/dpkg/info/tallydb.p*' || fail "an upgrade restarts nodes"
run 'touch /var/lib/tallydb/books /etc/tallydb/tallydb.toml; dpkg --install /mnt/*.deb; dpkg --purge tallydb' >/dev/null
run 'test ! -e /usr/bin/tallydb -a -e /var/lib/tallydb/books -a -e /etc/tallydb/tallydb.toml' || fail "a purge takes too much or too little"

new_system
run 'apt-get -qq update; apt-get -qq install --no-install-recommends systemd' >/dev/null
run 'tar -xf /mnt/*.tar.gz --strip-components 1 -C /usr/local; systemd-sysusers'
check /usr/local /usr/local/lib/systemd/system
echo "packages: ok"
