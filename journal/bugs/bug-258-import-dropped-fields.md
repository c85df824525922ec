# Bug 258: an import dropped fields in silence

Found by: a tester who used the product as its documents say (a model). 05fafd51 had it.

## How it showed

A `transfer` line with `"currency": "EUR"` paid dollars. A capture lost its `reverses`, so a sale was paid back twice.

## Cause

All kinds of line are read into one message. Each took what it wanted, and nothing looked at the rest.

## Fix

Each kind takes its fields out of the message, and any that is left refuses the line (`tallydb/src/import/line.rs`). A field that the feed gains later is therefore refused until the import keeps it.
What a capture or a void repeats from its hold is compared with that hold, which is in the file or in the cluster (`tallydb/src/import/holds.rs`).

## Test

`a_field_that_would_be_dropped_refuses_the_file`.

## Cost

The open holds are in memory. Each hold that an earlier file placed costs one look-up, and those go one after another.
