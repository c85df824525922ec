# The build and the gate

**Decision.** The binary stays one file, and the linker does its link-time optimisation (LTO), which leaves SQL out. `make test` runs its stages side by side, the lints first.

**Status.** Current.

**Prior art.** Firefox and Chromium have lld do ThinLTO. Many large Rust projects run their tests under cargo-nextest.
