#!/usr/bin/env bash
# Installs, from Debian's packages, what the build, the tests and the README need and this machine lacks.
# Each argument adds to that:
#   go        Go, which tests/conformance and the lints need
#   deny      what installs cargo-deny and the other linters, which Debian lacks
#   lld       the linker that keeps SQL out of link-time optimisation (see scripts/rustc)
#   outside   what the tests of the console, the alerts and the client libraries need
#   sql       the clients that the SQL port and the tutorial are tested with, and the PostgreSQL that it is compared with
#   kafka     the broker that events are tested with, which Maven fetches
#   faults    the system's tools that tests/faults stages faults with
#   postgres  what the benchmark against PostgreSQL needs
#   package   what scripts/package.sh needs
#   installs  what the tests of the packages and of the containers need
#   pgo       what scripts/pgo.sh needs
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/toolchain.sh
PATH=$PATH:/usr/sbin:/sbin

wanted=" $* "
wants() { [[ $wanted = *" $1 "* ]]; }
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
! wants go || has go || packages+=(ca-certificates golang-go)
if wants postgres; then
    compgen -G '/usr/lib/postgresql/*/bin/pgbench' >/dev/null || packages+=(postgresql)
    has jq || packages+=(jq)
fi
! wants deny || has_venv || packages+=(ca-certificates python3-venv)
if wants pgo; then
    has jq || packages+=(jq)
    ! find_rust || has "llvm-profdata-$(llvm_version)" || packages+=("llvm-$(llvm_version)")
fi
if wants faults; then
    for need in ip:iproute2 jq:jq mkfs.ext4:e2fsprogs nft:nftables; do
        has "${need%:*}" || packages+=("${need#*:}")
    done
fi
! wants package || has dh || packages+=(build-essential debhelper)
if wants installs; then
    for need in buildah:buildah bwrap:bubblewrap ip:iproute2 jq:jq lintian:lintian mmdebstrap:mmdebstrap psql:postgresql-client; do
        has "${need%:*}" || packages+=("${need#*:}")
    done
fi
if wants kafka; then
    has javac || packages+=(default-jdk-headless)
    has mvn || packages+=(maven)
    has openssl || packages+=(openssl)
fi
lacks_promtool=
if wants outside; then
    for need in chromium:chromium go:golang-go ip:iproute2 javac:default-jdk-headless jq:jq mvn:maven \
        npm:npm protoc:protobuf-compiler; do
        has "${need%:*}" || packages+=("${need#*:}")
    done
    has_venv || packages+=(python3-venv)
    PATH=$PATH:$tools has promtool || lacks_promtool=yes
fi
if wants sql; then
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
# Only now is there surely a Rust to ask for its version.
if wants lld && find_rust && ! find_lld >/dev/null && has apt-get; then
    packages=("lld-$(llvm_version)") lacks_postgres= lacks_promtool=
    install_from_debian
fi
! wants kafka || tests/faults/events/kafka/fetch.sh >/dev/null
! wants sql || needs crates/tallydb/tests/ports/sql/requirements.txt
