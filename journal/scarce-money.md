# Gaps between credits

**Decision.** A busy row near zero closes at once, pays what it can when it has drained, and declines the rest in a gap that it leaves below the next credits. A retry keeps its age.

**Status.** In use. It builds on [convoys.md](convoys.md).

**Prior art.** Wait-die, from Rosenkrantz, Stearns and Lewis (1978), in which a restarted transaction keeps its timestamp; epochs, as in Calvin (Thomson et al., 2012).
