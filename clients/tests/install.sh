#!/usr/bin/env bash
# Packages each library as its ecosystem does, and builds its driver against that package alone.
# Everything goes to target/clients/LANGUAGE. The arguments name the languages; by default, all four.
# GO_FLAGS has the flags for `go build` [-race].
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/toolchain.sh
clients=$PWD/clients
needs "$clients/tests/requirements.txt"

install_python() {
    # This makes a source distribution, and then a wheel from that.
    "$venv/bin/python" -m build --no-isolation --outdir dist "$clients/python"
    python3 -m venv venv
    venv/bin/pip install --disable-pip-version-check --no-compile --constraint "$clients/tests/requirements.txt" dist/*.whl
    "$venv/bin/ruff" check --no-cache --config "$clients/python/pyproject.toml" "$clients"
    "$venv/bin/ruff" format --no-cache --config "$clients/python/pyproject.toml" --check "$clients"
    (cd "$clients/python" && "$venv/bin/mypy" --cache-dir "$cache/mypy-client")
    venv/bin/python -m unittest discover --start-directory "$clients/python/tests"
}

install_typescript() {
    local library=$clients/typescript
    (cd "$library" && npm ci && npx prettier --check src/*.ts test.js && npm pack --pack-destination "$OLDPWD")
    node --test "$library/test.js"
    # What the package needs comes in the versions of the library's lock file.
    jq '{overrides: .packages | del(.[""]) | map_values(select(.dev | not).version)
        | with_entries(.key |= ltrimstr("node_modules/"))}' "$library/package-lock.json" >package.json
    npm install ./tallydb-*.tgz
    "$library/node_modules/.bin/tsc" --strict --target es2022 --module node16 --skipLibCheck \
        --typeRoots "$library/node_modules/@types" driver.mts
}

install_java() {
    rm -rf "$clients/java/target"
    mvn --batch-mode --file "$clients/java/pom.xml" install
    mvn --batch-mode compile dependency:copy-dependencies
    java -cp 'target/classes:target/dependency/*' Checks
}

install_go() {
    local library=$clients/go module version zip
    "$library/generate.sh" "$PWD/fresh"
    diff --recursive --ignore-matching-lines='^[[:space:]]*//' "$library/internal" fresh/internal ||
        { echo "proto/ has changed: run clients/go/generate.sh"; exit 1; }
    rm -r fresh
    [ -z "$(gofmt -l "$library" .)" ] || { echo "run gofmt in clients/"; exit 1; }
    (cd "$library" && go vet ./... && go test ${GO_FLAGS--race} ./...)

    # A module proxy in a directory serves the library. Go caches a version for good, so the version
    # names the contents.
    module=$(cd "$library" && go list -m)
    version=v0.2.0-h$(cd "$library" && find . -type f | sort | xargs cat | sha256sum | cut -c 1-12)
    mkdir -p ".proxy/$module/@v" ".zip/$module@$version"
    cp -r "$library/." ".zip/$module@$version"
    cp "$library/go.mod" ".proxy/$module/@v/$version.mod"
    echo "{\"Version\": \"$version\"}" >".proxy/$module/@v/$version.info"
    zip=$PWD/.proxy/$module/@v/$version.zip
    (cd .zip && find . -type f -printf '%P\n' | xargs jar --create --no-manifest --file "$zip")

    go mod init driver
    GOPROXY=file://$PWD/.proxy,$(go env GOPROXY) GONOSUMDB=$module go get "$module@$version"
    go build ${GO_FLAGS--race} -o driver .
}

install() {
    local place=$PWD/target/clients/$1
    rm -rf "$place"
    mkdir -p "$place"
    cp -r "$clients/tests/drivers/$1/." "$place"
    cd "$place"
    "install_$1" >install.log 2>&1
}

[ $# != 0 ] || set -- go java python typescript
declare -A jobs
for language; do
    install "$language" &
    jobs[$language]=$!
done
status=0
for language; do
    wait "${jobs[$language]}" || { status=1; tail -n 40 "target/clients/$language/install.log" >&2; }
done
exit $status
