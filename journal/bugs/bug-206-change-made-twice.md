# Bug 206: an unfreeze that was sent again undid a later freeze

Found by: a review of what an operator is told to retry.

## How it showed

A change to an account could have an `id`. Without one the gateway made one up, so the retry that `outcome_unknown` asks for was a second change. It could undo a freeze, raise a limit again or bring old metadata back.

## Fix

HTTP and gRPC require the `id`, for all five changes. The Rust client always did.

- **An id that is derived from the request** cannot work. The second unfreeze of an account's life is the same bytes as a retry of the first.
- **Leaving `close` alone** was tempting, since an account closes once. But a close that was declined would close the account when it was sent again later, and that cannot be undone.

A command still makes up an id unless it is given one, as each run of it is a new request. Its own retries keep that id. If the outcome is unknown, it names the id and says to give it as `--id`.

## The other writes

| Write | A retry |
|---|---|
| Transfer, hold, capture, void, general transaction | Has an id, or is one of a kind for its hold |
| Opening an account | Finds the account, and changes nothing |
| Tokens, and orders to the cluster | See [bug 216](bug-216-orders-have-no-id.md) |

## Test

`no_change_to_an_account_is_made_twice`.

## Cost

A program that sent no `id` gets `invalid` until it does.

## Attempts to break it

All five changes were refused with no id. A `freeze` or an `unfreeze` that was sent again after its opposite changed nothing.
Tokens and orders did take effect again, which is [bug 216](bug-216-orders-have-no-id.md).
