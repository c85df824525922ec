# A light load on one core

**Decision.** While a node's busiest threads together take less than a core, they are confined to one.

**Status.** In use, in `server/src/packing.rs`.

**Prior art.** Task packing in schedulers, which is usually done to save energy.

Five nodes at 5,000 transfers a second took 3.3 to 3.7 cores of a quiet machine, and 2.5 to 2.7 when packed.
