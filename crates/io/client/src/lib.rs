//! The Rust client. It is also the gateway inside every node.
//!
//! ```no_run
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! use tally_client::{AccountId, Client, Leg, Listing, NewAccount, Transfer, TransferId, When};
//!
//! let client = Client::connect(["127.0.0.1:7401"]).await?;
//! let (bank, alice) = (AccountId(1), AccountId(2));
//! client.open_account(NewAccount { allow_negative: true, ..NewAccount::new(bank) }).await?;
//! client.open_account(NewAccount::new(alice)).await?;
//!
//! let legs = [Leg::new(bank, -500), Leg::new(alice, 500)];
//! let receipt = client.transfer(&Transfer::new(TransferId::new("top-up-1")?, legs)?).await?;
//! let then = client.balances(&[bank, alice], When::At(receipt.timestamp)).await?;
//! # Ok(()) }
//! ```
//!
//! [`Client::transact`] runs a general transaction, on keys of your own. For a secure cluster, give
//! [`Client::connect_as`] its [`Credentials`].
//!
//! # Idempotent retries
//!
//! A transfer has a [`TransferId`], an idempotency key that each account can be debited under once. The
//! cluster keeps a transfer's first outcome for good, and answers every retry with that outcome, so
//! a retry never moves money twice. The client retries each request until its timeout, and
//! [`with_retries`] goes on for longer.
//!
//! The client remembers nothing across the program's own restart. After [`Error::OutcomeUnknown`],
//! or a crash, the caller must send the write again with the same id.
//!
//! # Layers
//!
//! There are three layers, and each of the lower two can be swapped:
//!
//! - The operations of [`Client`] turn into requests to a [`Cluster`]. They need no runtime, so the
//!   simulator runs them as they are.
//! - A [`Session`] is the `Cluster` of real programs: a handle on a router, which has a cache of
//!   routes. Clients that share connections are a *pool*. One task drives all the routers of a
//!   pool, and sends the calls that have gathered since its last turn as one message per node.
//!   Nothing waits for a timer, so batches grow with the load.
//! - A [`Transport`] carries those messages: [`grpc`] streams from outside the cluster, or a node's
//!   own links for its gateway.

mod actions;
mod adjustments;
mod admin;
mod audit;
mod backfill;
mod calendar;
mod channel;
mod cluster;
mod comparison;
mod confinement;
mod cross_check;
mod dates;
mod digest;
mod doubt;
mod driver;
mod entry_days;
pub mod feed;
pub mod fence;
pub mod grpc;
mod history;
mod holds;
mod import_gate;
mod import_state;
mod keys;
mod moments;
mod named_cursors;
mod names;
mod notes;
mod open_holds;
mod openings;
mod ordered;
mod payments;
mod recovery;
mod reservations;
mod restore;
mod retry;
mod scan_limit;
mod scans;
mod sending_again;
mod session;
mod statements;
mod tags;
mod transaction;

pub use actions::ActionPage;
pub use adjustments::Adjusted;
pub use admin::RangeInfo;
pub use audit::AuditProgress;
pub use backfill::{Backfill, Migration};
pub use cluster::{Client, Cluster, Via};
pub use comparison::Comparison;
pub use confinement::Mediator;
pub use dates::MAX_DATED_ACCOUNTS;
pub use digest::Digest;
pub use driver::{Inbox, Transport};
pub use history::Expected;
pub use import_gate::ImportGate;
pub use import_state::PartialImport;
pub use keys::Page;
pub use moments::{parse_date, parse_moment, refuse_before};
pub use named_cursors::{Lost, NamedCursor};
pub use names::{AccountPage, NameCache, accounts_and_currencies, cached_account_and_currency};
pub use open_holds::HoldPage;
pub use ordered::{in_order, stops_an_ordered_batch};
pub use recovery::{Salvage, Verification};
pub use reservations::SharedIndexes;
pub use retry::{until_answered, with_retries};
pub use sending_again::SendingAgain;
pub use session::{GatePass, Session, Settings};
pub use statements::Book;
pub use tags::TagPage;
pub use tally_ledger::cross_check::{Findings, Torn};
pub use tally_ledger::user_keys::{Commit, Ending, KeyRange, TransactionBuilder};
pub use tally_ledger::{
    Account, AccountId, AccountName, AccountSpec, AsOf, AtomicBatch, Audit, AuditQuery,
    BusinessDate, Calendar, Capture, CaptureOptions, Change, Currency, Cursor, Day, Difference,
    Entry, Error, ErrorClass, FoundHold, Hold, HoldEnding, HoldState, HoldTerms, Invalid, Leg,
    Limits, Listing, NewAccount, Opened, Opening, PeriodClosing, Placed, Portion, Reason, Receipt,
    Reference, Start, State, Statement, Status, Tag, Tenant, Transfer, TransferId, TransferKey,
    TrialBalance,
};
pub use tally_routing::Counters;
pub use tally_security::{Credentials, Token, Trust};
pub use tally_types::{Denial, Duty, Fenced, History, NodeId, RangeId, Timestamp, When};
pub use transaction::{Runtime, Transaction, Unfinished};
