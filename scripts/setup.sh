#!/usr/bin/env bash
# Installs, from Debian's packages, what the build, the tests and the README need and this machine lacks.
# With the argument `go`, that includes Go, which only tests/conformance/ needs, and with
# `postgres`, what only the comparison with PostgreSQL needs.
# With `outside`, it includes what the tests of the console, the alerts and the client libraries need.
# With `sql`, it includes the clients that the SQL port and the tutorial are tested with, and the
# PostgreSQL that the SQL port is compared with.
# With `deny`, it includes cargo-deny, which Debian lacks: scripts/cargo-deny.txt pins it.
# With `faults`, it includes the system's tools that tests/faults stages faults with.
# With `pgo`, it includes what scripts/pgo.sh needs.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/toolchain.sh
PATH=$PATH:/usr/sbin:/sbin

has() { command -v "$1" >/dev/null; }
has_venv() { python3 -c 'import ensurepip' 2>/dev/null; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }
install() { as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$@"; }

# bindgen needs the library, and clang's own headers.
has_libclang() {
    [ -n "${LIBCLANG_PATH:-}" ] || {
        compgen -G '/usr/lib/llvm-*/lib/libclang*.so*' &&
            compgen -G '/usr/lib/llvm-*/lib/clang/*/include/stdarg.h'
    } >/dev/null
}

# Installing chrony would start it, let it set the clock, and remove any other time daemon, and
# Prometheus would start too. The tests only need some of their programs, so those are unpacked
# where the tests look for them.
unpack() {
    local package=$1 scratch
    shift
    scratch=$(mktemp -d)
    mkdir -p "$tools"
    (cd "$scratch" && apt-get -o APT::Sandbox::User=root download "$package" && dpkg-deb -x ./*.deb . && cp "$@" "$tools")
    rm -r "$scratch"
}

unpack_chrony() {
    install libcap2 libedit2 libgnutls30 libnettle8 libseccomp2
    unpack chrony usr/sbin/chronyd usr/bin/chronyc
}

# Left alone, the package would create a database cluster and start it. The test starts its own.
install_postgres() (
    setting=/etc/postgresql-common/createcluster.d/tallydb.conf
    trap 'as_root rm -f "$setting"' EXIT
    as_root mkdir -p "${setting%/*}"
    echo 'create_main_cluster = false' | as_root tee "$setting" >/dev/null
    install postgresql
)

packages=()
lacks_postgres=
has c++ || packages+=(g++)
has curl || packages+=(curl)
has xz || packages+=(xz-utils)
[ "${1:-}" != go ] || has go || packages+=(ca-certificates golang-go)
if [ "${1:-}" = postgres ]; then
    compgen -G '/usr/lib/postgresql/*/bin/pgbench' >/dev/null || packages+=(postgresql)
    has jq || packages+=(jq)
fi
[ "${1:-}" != deny ] || has_venv || packages+=(ca-certificates python3-venv)
if [ "${1:-}" = pgo ]; then
    has jq || packages+=(jq)
    ! find_rust || has "llvm-profdata-$(llvm_version)" || packages+=("llvm-$(llvm_version)")
fi
if [ "${1:-}" = faults ]; then
    for need in ip:iproute2 mkfs.ext4:e2fsprogs nft:nftables; do
        has "${need%:*}" || packages+=("${need#*:}")
    done
fi
lacks_promtool=
if [ "${1:-}" = outside ]; then
    for need in chromium:chromium go:golang-go javac:default-jdk-headless jq:jq mvn:maven \
        npm:npm protoc:protobuf-compiler; do
        has "${need%:*}" || packages+=("${need#*:}")
    done
    has_venv || packages+=(python3-venv)
    PATH=$PATH:$tools has promtool || lacks_promtool=yes
fi
if [ "${1:-}" = sql ]; then
    compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || lacks_postgres=yes
    has_venv || packages+=(python3-venv)
    has psql || packages+=(postgresql-client)
    has jq || packages+=(jq)
    has javac || packages+=(default-jdk-headless)
    /usr/bin/python3 -c 'import psycopg' 2>/dev/null || packages+=(python3-psycopg)
    [ -f /usr/share/java/postgresql.jar ] || packages+=(libpostgresql-jdbc-java)
fi
has_libclang || packages+=(libclang-dev)
has systemd-analyze || packages+=(systemd)
find_rust || packages+=(ca-certificates rustc-web cargo-web rust-web-clippy rustfmt-web)
has_chrony() { PATH=$PATH:$tools && has chronyd && has chronyc; }

install_from_debian() {
    if ! has apt-get; then
        echo "Install chrony${lacks_promtool:+ and promtool}${lacks_postgres:+ and PostgreSQL}, and your system's equivalent of: ${packages[*]}" >&2
        exit 1
    fi
    # One unreachable source need not stop the install, which fails by itself if it has to.
    as_root apt-get update || true
    [ ${#packages[@]} = 0 ] || install "${packages[@]}"
    has_chrony || unpack_chrony
    [ -z "$lacks_postgres" ] || install_postgres
    [ -z "$lacks_promtool" ] || unpack prometheus usr/bin/promtool
    if ! find_rust; then
        echo "No Rust as new as Cargo.toml's rust-version was found; see https://rustup.rs" >&2
        exit 1
    fi
}

if [ ${#packages[@]} != 0 ] || ! has_chrony || [ -n "$lacks_promtool$lacks_postgres" ]; then
    install_from_debian
fi
[ "${1:-}" != deny ] || needs scripts/cargo-deny.txt
[ "${1:-}" != sql ] || needs crates/tallydb/tests/ports/sql/requirements.txt
