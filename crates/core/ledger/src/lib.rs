//! A double-entry ledger, and users' own keys, as two schemas on the key-value core.
//!
//! This crate only translates. It builds the core's requests and reads the core's responses, and
//! sends nothing. The crate root is the ledger: accounts, transfers and holds. [`user_keys`] is
//! general transactions on keys that users choose. Such a transaction may include one transfer,
//! which is why both schemas live here.
//!
//! # Techniques
//!
//! **Double entry.** A [`Transfer`] has two or more *legs*, each a debit or a credit of one
//! account, and the legs sum to zero in each currency. Accounts open at zero, and money enters from
//! accounts that may go negative. So all balances always sum to zero, which an [`Audit`] checks.
//!
//! **Idempotent transfers.** A transfer has an id that the client chooses (an idempotency key), and
//! each account can be debited once under an id. The first outcome is kept as a *record* under the id
//! and the *payer*, which is the debited account with the lowest number. The other debited accounts get
//! a [`pointer`](mod@pointer) to it. Every retry is answered from the record. The record keeps
//! the legs, so an id that is reused with other legs is an [`Error::IdConflict`]. See Pat Helland,
//! [Idempotence Is Not a Medical Condition][helland], 2012. Many payment APIs forget a key after a
//! while. Our records never expire, and a decline is remembered just as a commit is.
//!
//! **Escrow.** A leg does not read a balance and write it back. It asks the account's row to add an
//! amount and stay above a minimum, and the row admits a debit that fits however the other
//! undecided transfers end. Transfers on a hot account therefore commute, and need no exclusive
//! lock. See Patrick O'Neil, [The Escrow Transactional Method][oneil], 1986. The rule itself is in
//! `tally-txn`. Unlike the paper's fields, our rows are multi-versioned (MVCC), so each committed
//! leg also gets a running balance.
//!
//! **Holds** are what card networks call authorization and capture. A [`Hold`] reserves its debits
//! in their rows until it is captured, is voided or expires. Expiry writes nothing: it is a
//! comparison of timestamps.
//!
//! # How the ledger maps onto the core
//!
//! | Ledger | Core |
//! |---|---|
//! | [`Account`] | A row. Its counter is the balance, and its value is the currency and [`State`] |
//! | [`AccountName`] | A row that the account's [`Opening`] makes, and that must not exist before |
//! | [`Transfer`] | A transaction with one bounded addition for each leg |
//! | [`Receipt`] | The transaction's record, which lies next to the payer's row |
//! | A [`pointer`](mod@pointer) | The record of an id that the transaction claims under another debited account |
//! | [`Hold`] | A reservation in each row that it debits |
//! | [`Adjustment`] | A transaction that revises those reservations, and a row with the hold's new terms |
//! | A [sweep](Transfer::up_to) | A transfer whose payer's row measures the amount |
//! | [`Reference`] | A row that the transfer makes, and that must not exist before |
//! | [`Tag`] | A row that the transfer adds one to, and whose versions are the list |
//! | A [reversal](Transfer::reversing) | A transfer that also spends from its original's allowances |
//! | [`AtomicBatch`] | One transaction, which gives its outcome to the ids of all its transfers |
//! | [`Sequence`] | One transaction, whose transfers each get a timestamp of their own |
//! | [`Amendment`] | A transaction that sets an account's state, minimum, limits or metadata |
//! | [`Limits`] | Restraints in the account's row, which every operation on that meets |
//! | [`actions`] | A row for each, which names its caller |
//! | [`Statement`] | A row's versions |
//! | [Business dates](dates) | A counter for each account and day, which only dated transfers add to |
//! | [`Calendar`] | A row that never changes, with the offsets of the ledger's time zone |
//! | [`PeriodClosing`] | A write to one row, which every dated transfer checks |
//! | [`Audit`] | A sum over all rows, at one timestamp |
//! | A [`named_cursor`] | A row that only a compare-and-swap changes |
//! | [`feed`] | The records and lone writes of a span of time, merged by timestamp |
//!
//! [`keys`] has the layout. Holds and amendments add no check to a transfer, because a leg already
//! expects an open account and stays above the minimum.
//!
//! # Layers
//!
//! Each module imports only from those above it in this table, or from its own row, and a test keeps out circles.
//!
//! | Modules | Job |
//! |---|---|
//! | `ids`, `keys`, `account`, `leg`, `day`, `receipt` | Values, and where they lie |
//! | `memo` | The bytes by which a record says what it is of. No other module looks into them |
//! | `transfer`, `hold`, `change`, `opening`, `period`, `pointer`, `batch` | One kind of write each: its rules and its transaction |
//! | `write` | All kinds as one `enum` |
//! | `admit`, `premise`, `feed`, `actions`, `tenant`, `cross_check` | What must treat every kind, by a match on that |
//!
//! # Example
//!
//! Account 1 pays account 2 five dollars, and the client retries.
//!
//! ```
//! use tally_ledger::{AccountId, Difference, Error, Leg, Status, Transfer, TransferId};
//! use tally_types::{Attempt, DataRequest, Outcome, Record, Request, Response, Timestamp};
//!
//! let pay = |cents: i64| {
//!     let legs = [Leg::new(AccountId(2), cents), Leg::new(AccountId(1), -cents)];
//!     Transfer::new(TransferId::new("rent")?, legs)
//! };
//! let transfer = pay(500)?;
//! assert_eq!(transfer.payer(), AccountId(1));
//!
//! // The transfer becomes one transaction, with an operation for each leg.
//! let Request::Data(DataRequest::Commit(transaction)) = transfer.request() else { panic!() };
//! assert_eq!(transaction.ops.len(), 2);
//!
//! // The core commits it, and answers every request with this identity from the same record.
//! let record = Record {
//!     timestamp: Timestamp(1000),
//!     attempt: Attempt { began: Timestamp(1000), incarnation: 1 },
//!     outcome: Outcome::Committed,
//!     memo: transaction.memo.clone(),
//! };
//! let answer = || Response::Record(Some(record.clone()));
//! assert_eq!(transfer.receipt(answer())?.status, Status::Committed);
//!
//! // A retry gets the first outcome. The same id with another amount is an error.
//! assert_eq!(pay(500)?.receipt(answer())?.timestamp, Timestamp(1000));
//! assert_eq!(pay(600)?.receipt(answer()), Err(Error::IdConflict(Difference::Legs)));
//! # Ok::<(), Error>(())
//! ```
//!
//! # Clients are not trusted
//!
//! The Rust client builds its own requests, and the core would run any transaction, balanced or
//! not. So a server validates each request with [`user_keys::admit()`], which leaves the ledger's
//! requests to [`admit()`], and then checks the request's [`Premise`] if it has one. This is
//! validation, and has nothing to do with the node's admission queue.
//!
//! [helland]: https://doi.org/10.1145/2181796.2187821
//! [oneil]: https://doi.org/10.1145/7239.7265

mod account;
pub mod actions;
mod admit;
mod audit;
pub mod backfill;
mod batch;
mod calendar;
mod change;
pub mod cross_check;
mod cursor;
mod cursor_name;
pub mod dates;
mod day;
mod error;
pub mod excerpt;
pub mod feed;
mod founding;
mod hold;
pub mod id_switch;
mod ids;
pub mod imported;
mod invalid;
pub mod keys;
mod leg;
mod memo;
pub mod metadata;
mod name;
pub mod named_cursor;
mod opening;
mod period;
mod picked_id;
pub mod pointer;
mod premise;
mod receipt;
mod reference;
mod retry;
mod sent_again;
mod sequence;
mod statement;
mod tag;
mod tenant;
mod transfer;
pub mod user_keys;
mod write;

pub use account::*;
pub use admit::*;
pub use audit::*;
pub use batch::{
    AtomicBatch, MAX_BATCH_METADATA_BYTES, MAX_BATCH_TRANSACTION_BYTES, MAX_BATCH_TRANSFERS,
};
pub use calendar::Calendar;
pub use change::*;
pub use cursor::{Cursor, Listing, Start};
pub use day::{BusinessDate, Day};
pub use error::*;
pub use founding::founding_rows;
pub use hold::*;
pub use ids::{AccountId, AccountName, MAX_ID_BYTES, Reference, TransferId, TransferKey};
pub use invalid::Invalid;
pub use leg::{Leg, MAX_LEGS};
pub use memo::{CaptureOptions, Change, END_OF_METADATA, OpeningTerms};
pub use name::NameEntry;
pub use opening::{AccountSpec, Opening};
pub use period::PeriodClosing;
pub use picked_id::{Candidates, PICKED_IDS};
pub use premise::*;
pub use receipt::*;
pub use sent_again::SentAgain;
pub use sequence::{Sequence, Sequenced};
pub use statement::*;
pub use tag::{MAX_TAGS, Posting, Tag, Tagged};
pub use tally_types::Limits;
pub use tenant::{Access, Census, Clash, CommitIds, Given, Namespaces, Tenant};
pub use transfer::*;
