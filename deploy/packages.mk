# Packages, and their tests. The Makefile includes this. The tests take long, and all but the last need root.

DIST := $(TARGET)/dist

.PHONY: package test-package test-containers test-cargo-install

## Leaves a tarball and a Debian package in target/dist.
package: build
	@scripts/setup.sh package
	scripts/package.sh $(TARGET)/release/tallydb $(DIST)

## Installs each on a bare Debian, and commits a transfer.
test-package: package
	@scripts/setup.sh installs
	tests/packages/install.sh $(DIST)

## Builds the image, and rehearses the Compose file and the Helm chart. It needs micromamba.
test-containers: package
	@scripts/setup.sh installs
	tests/containers/test.sh $(DIST)

## Installs the last commit with plain `cargo install --git`, and commits a transfer.
test-cargo-install:
	@scripts/setup.sh installs
	tests/packages/cargo-install.sh
