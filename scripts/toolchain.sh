# Sourced by the other scripts, from the repository's root.

# What outlives a checkout: the compiled RocksDB, and programs that are not installed system-wide.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/tallydb
tools=$cache/bin

# Whether the rustc and cargo first on this PATH are new enough, and have clippy and rustfmt.
has_rust() (
    PATH=$1
    wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    found=$(rustc --version 2>/dev/null | cut -d ' ' -f 2)
    printf '%s\n' "$wanted" "$found" | sort --version-sort --check=quiet &&
        cargo clippy --version >/dev/null 2>&1 && cargo fmt --version >/dev/null 2>&1
)

# Puts a usable Rust first on PATH: the one already there, else rustup's, else Debian's.
find_rust() {
    local path
    for path in "$PATH" "${CARGO_HOME:-$HOME/.cargo}/bin:$PATH" "/usr/bin:$PATH"; do
        if has_rust "$path"; then
            PATH=$path
            return 0
        fi
    done
    return 1
}

# The major version of the LLVM in rustc.
llvm_version() { rustc --version --verbose | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p'; }

# Prints the folder of an ld.lld that can read rustc's bitcode: rustup's, else Debian's.
find_lld() {
    local folder
    for folder in "$(dirname "$(rustc --print target-libdir)")/bin/gcc-ld" "/usr/lib/llvm-$(llvm_version)/bin"; do
        [ ! -x "$folder/ld.lld" ] || { echo "$folder" && return 0; }
    done
    return 1
}

# Sets `venv` to a Python environment that has the packages in a requirements file.
needs() {
    venv=$cache/python-$(sha256sum <"$1" | cut -c 1-16)
    [ ! -f "$venv/complete" ] || return 0
    mkdir -p "$cache"
    (
        flock 9
        [ -f "$venv/complete" ] || {
            python3 -m venv --clear "$venv" &&
                "$venv/bin/pip" install --quiet --disable-pip-version-check --requirement "$1" &&
                touch "$venv/complete"
        }
    ) 9>"$venv.lock"
}
