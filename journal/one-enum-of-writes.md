# One enum of writes

**Decision.** Only `memo` knows a memo's bytes. It reads them into `Memo`, which is syntax, and `write` reads that into `Write`, which is checked and has meaning. Whatever must treat every
kind of write matches on one of the two with no wildcard. So does every match that gives an `Action` its meaning.

**Status.** In use.

## The problem

Nineteen files looked into a memo's bytes, and four of them had their own copy of the match that turns a memo into a write. A kind that one of them forgot fell into a `_ =>` arm.
One had: the check that a tenant does not lower a hold in an outsider's favour knew adjustments, but not imported ones. Only an admin can send those, so it did no harm. A new `Action` got a delta of zero, no
deadline and a shared row in the same way.

## Options

| Option | Why not |
|---|---|
| One enum only, which also encodes | Each kind builds its own transaction, so it would import the enum that imports it. That is the old circle |
| Decode a transfer's legs in `Memo::parse` | Most readers only ask whether a record is a pointer, or is plain. That was a look at one byte, and had to stay so |
| Have validation hand its `Write` on to the premises and the action log | A plain transfer is decoded once already, and the others are rare. It would have changed the server's hot path for no gain there |
| **Two enums, with a transfer's memo left undecoded in the first** | |

## How it was checked

The fingerprints of 60 simulated runs are the same before and after: seeds 0 to 11, plain and with `--cards`, `--dates`, `--indexes` and all three. No specimen changed.
A plain transfer takes the same path as before, with no new allocation. That is from reading the code, and was not timed by itself.

## What is left

- `Transaction::measured`, in `types`, still writes the last eight bytes of a sweep's memo.
- Snapshots of many rows (audits, digests, lists of accounts and of names) get their moment from `Client::read_at`, which checks it, as a type that nothing else makes. Reads of one account, of a statement,
  of a hold and of users' keys still call the check by hand. The check must come *after* the read, which may have waited through a restore, so the type cannot simply be made first and passed down.
