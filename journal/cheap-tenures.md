# A cheap transfer in the tenure

**Decision.** Rows lie at fixed places, and rows, intents and ids share one kind of index. The leg of a plain transfer is judged and settled by short cuts over the same state. A reader is shown a version once that is certain.

**Status.** In use. It follows [memory-layout.md](memory-layout.md).
