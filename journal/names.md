# Using the field's words

**Decision.** Names are the field's standard terms, with one meaning each. The crates are sorted by whether they may do I/O. Both changes were
made in one step, with behaviour pinned.

**Status.** Current. `crates/testing/tidy/tests/tidy.rs` keeps the layers apart, and keeps the retired names out.

**Prior art.** TigerBeetle's rule against overloading names; the sans-IO layout of quinn-proto; characterization tests, from Feathers,
*Working Effectively with Legacy Code*.

## The problem

The code was first written in short, plain words: door, gate, beat, keeper, shelf. Each was easy alone, and together they were a dialect. A search
of the source and the documents for MVCC, two-phase commit or TrueTime found nothing, and "idempotent" was nowhere in a payments database. "Seal"
had five meanings. `Ballot` and `Witness` mean something else in Paxos and in Spanner. So an expert could not use what they already knew.

## The options

These were reasoned about, and only the last was tried.

| Option | Against it |
|---|---|
| A longer glossary | The reader must still translate, and a search for the standard term lands in the glossary |
| Rename each file when it is next changed | Two vocabularies at once, for a long time |
| Rename everything at once | It touches every file, so a change of behaviour could hide in it |

## Showing that nothing changed

`tests/pins/print.sh` prints every `--help`, the OpenAPI document, the metrics' names, and the fingerprints of 500 simulated runs. Its 5,185 lines
were the same on 379021f, before the first move, and on 3df998a, after the last rename. The encoding is positional, so a new name changes no byte
and a reordered field does.

The pins do not cover the tests themselves. So the numbers, comparisons and assertions in each test and harness were counted before and after, and the files
whose counts differed were looked at. The differences were conditions turned around into early returns, and the fields of new types.

## What went wrong

- The pins leave out the simulator's own `--help`, and a mechanical rename changed the name of one of its faults. It was noticed by reading.
  The flags `HandOver`, `Weather` and `Betrayal` keep their old spelling.
- The first guess was that every sentinel could become a type with the same bytes. A call that named its own receiver meant "I have no guess at the
  leader", and an enum cannot encode that without knowing the receiver. `Forward::Anywhere` has a byte of its own, so it came in a later commit.

## Left as it was

The bodies of older journal entries keep the words of their time; the [index](README.md#old-words) translates them. Names that reach a disk, a
configuration file or a metric stay too, such as the file `seal` and the setting `hold`.
