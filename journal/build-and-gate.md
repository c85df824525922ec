# The build and the gate

**Decision.** The binary stays one file, and the linker does its link-time optimisation (LTO), which leaves SQL out. `make test` runs its stages side by side, the lints first.

**Status.** Current.

**Prior art.** Firefox and Chromium have lld do ThinLTO. Many large Rust projects run their tests under cargo-nextest.

Every figure here is from one run on 32 cores that other builds shared, at a load average of 50 to 200. So they are CPU times, and even those are inflated. The waits on a quiet machine are estimates from the critical path.

## The problem

A cold `make build` took 30 minutes and 270 of CPU, of which 120 were the last link. `.ci/run` took 40 minutes with its dependencies built. It had refused work for its time, for a full disk, and for a lint that came after all the tests.

## Keeping SQL out of LTO

rustc's LTO optimises every crate again, at the last crate's level. So the low levels that `.cargo/config.toml` gave DataFusion had only moved its optimisation into the link.

| Option | Why not |
|---|---|
| No LTO | A transfer crosses a dozen crates. Reasoned only |
| A second program for SQL | It builds as quickly. But whoever copies the one file would lose SQL, and a node could start another release's program after an upgrade. Reasoned only |
| That program embedded, and run from memory | Its size in memory that cannot be paged out, and a second way to build. Reasoned only |
| `#![no_builtins]`, which rustc leaves out of LTO | It cannot be set on a dependency with stable Rust |
| **lld's ThinLTO, with SQL's crates as machine code** | Chosen. It needs a wrapper round rustc (`scripts/rustc`), and lld |

The first build took 98 minutes of CPU without RocksDB, and the last crate with its link took 28. The standard library no longer takes part in LTO. A build without SQL, or without the wrapper, still uses rustc's LTO.
**What the change of linker does to transfers has not been measured.**

What is left is one chain. The type checks of `datafusion-catalog`, `datafusion-catalog-listing` and `datafusion` follow each other, each on one thread, for about four minutes in all. No stable flag shortens them.

`tally-sql` comes next in that chain, and nearly all of its code is DataFusion's generics. It takes 775 s of CPU, and its largest part runs alone for minutes.
At level 1 and in 64 parts it took 590 s, with much the same largest part, so it stays at level 3. The whole chain adds up to about 13 minutes of those inflated times, so the aim of ten may be missed. The next step is to find what makes that part so large.

## RocksDB

It took under four minutes of a nearly idle machine, and all Rust waited for it. Now it compiles beside Rust, and only links wait. The lints never compile it.
A lower level of optimisation was not tried, since the same library ships.

`make demo` has a profile of its own, at level 1 and without SQL, so it cannot replace the binary that `make build` left. Its Rust takes 32 minutes of CPU.

## The gate

| Part | Minutes of CPU | Longest chain |
|---|---|---|
| The format, the rules of style and the links, from nothing | 0.3 | Seconds |
| Clippy on a new machine | 15 | DataFusion's type checks |
| Clippy and rustdoc, with dependencies checked | 8 | `tally-server`, twice, at 30 s each |
| The test programs on a new machine, without RocksDB | 96, before `tally-sql` went to level 0 | DataFusion's type checks |
| The tests of the core and the simulator | 45 | 93 s |

- **One build.** The gate had built the binary a second time, without SQL and the simulator's hooks. The hooks do nothing until a test plants a bug, so all stages now share one binary. The nightly jobs test the one that ships, and the demo's has no SQL.
- **`tally-sql` at level 0** in test builds took 82 s of CPU in place of 390, and is built twice.
- **Rustdoc checked DataFusion again,** because without dev-dependencies it had other features than clippy. Asking for the examples too gives it the same.
- **The lints have a profile,** so that cargo's lock lets them run beside the build. Its macros are not optimised, which the dev profile's are by accident.
- **Built dependencies are kept outside the checkout.** The workspace's own crates are always built anew, since cargo judges them by their files' ages.
- **Tests that wait for no clock yield** to those that do. At `nice` 19 they got almost no CPU on a busy machine, and would have met their time-out. They now have 10, and the time-out is half an hour.
- **Each test and scenario has a network namespace,** where root allows it. Labs claim their ports safely, but some tests bind port 0, let it go, and use it later. The tutorial's test failed in one, since it installs packages, and is exempt.

The first whole run, at a load average of over 400, found a race in the Go library. With no node to be had, the goroutine that refused a queued request marked it as taken.
A caller whose deadline passed just then reported `outcome_unknown` for a write that was never sent. A refusal now marks nothing, as `TestARefusalThatArrivesTooLateLeavesNoDoubt` checks.
In that run `test-openapi` failed too: a lease took 10.55 s to move, and Schemathesis allows any answer ten. That limit was left as it is. The run was stopped with the Rust tests half done and none failed.

Two wrong guesses were dropped after measuring. Merging the test programs would gain little: the 35 small ones take 118 s of CPU together, side by side. And no loop over seeds needs splitting, as the longest takes 93 s.

## Five failures of the longer suites

| Failure | Cause | Now |
|---|---|---|
| `power_loss.py --archive` | [Bug 460](bugs/bug-460-verify-takes-overload-for-an-answer.md) | Fixed |
| `sustained_reads.py 128` held, though listed as open | [Bug 54](bugs/bug-54-unread-answers.md) leaves its peak close to its limit | See that entry |
| `history_from_unary.py` | It lacked `TALLYDB` | It sets that itself |
| *issuer-recover* crashed | A listing of names writes its next cursor into the map that it has just sent. If the stream had ended meanwhile, another goroutine could still be encoding that map. That is from reading: the crash was not staged again | A request is encoded before it is queued. `TestAQueuedRequestSharesNothingWithItsCaller` fails without that |
| *issuer-reshape* | It picked a voter once, just after a split, while placement was moving replicas. Staged alone, 14 of 60 such leases were refused | Each try picks the voter anew |
