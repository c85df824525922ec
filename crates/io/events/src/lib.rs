//! Change data capture to a sink: delivers the change feed to Kafka or to a webhook, in order and at least once.
//!
//! ```text
//!  the feed ──▶ Source ──▶ JSON ──▶ Sender ──▶ Kafka or a webhook
//!                                     │ acknowledged
//!  the name's row ◀── once a second ──╯
//! ```
//!
//! A [`Delivery`] runs those stages side by side. Two rules give its promises:
//!
//! - An event is sent only together with, or after the acknowledgement of, every earlier one. In Kafka that holds for each partition.
//! - The [named cursor](tally_ledger::named_cursor) never passes an event that the sink has not acknowledged.
//!
//! So whatever fails, and however many processes run, the *first* arrivals of the events are complete and in order. All
//! else that arrives is a repeat, with the same [id](Event::id). No clock and no lease is needed for that. A takeover only
//! stops the repeats.
//!
//! Left out: exactly-once delivery with Kafka's transactions, compression, and OAuth.

mod backoff;
mod delivery;
mod event;
mod kafka;
mod metrics;
mod ownership;
mod sender;
mod sink;
mod source;
mod start;
mod tls;
mod webhook;

use tally_client::{Cursor, Invalid, Timestamp};

pub use self::{
    delivery::Delivery,
    event::{Event, TenantIds},
    sink::SinkArgs,
    source::{EventPage, Selection, Source},
};

/// Why a delivery has stopped for good. It waits out every other failure.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] tally_client::Error),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("another process has taken over this name")]
    TakenOver,
    #[error(
        "this name belongs to the token {token}, and no other that only reads may take it. Use that \
         token, or choose a new name. To begin where this one is, add --cursor {cursor}"
    )]
    OtherToken { token: String, cursor: Cursor },
    #[error("this name has been removed")]
    Removed,
    #[error(
        "this name was last saved before a restore or a recovery, so the sink may have {}. Then run \
         this again with --cursor {resumption}",
        lost_after(*parting)
    )]
    OtherHistory { parting: Timestamp, resumption: Cursor },
    #[error(
        "this name is in use for {subscription}, and was last saved before a restore or a recovery. \
         So its sink may have {}. Then run this again with a new name and --cursor {resumption}",
        lost_after(*parting)
    )]
    OtherHistoryAndUse { subscription: String, parting: Timestamp, resumption: Cursor },
    #[error(
        "this name is new, and would start before a restore or a recovery. If the sink has ever had \
         this ledger's events, it may have {}. Then run this again with --cursor {resumption}",
        lost_after(*parting)
    )]
    NewAcrossGap { parting: Timestamp, resumption: Cursor },
    #[error(
        "the sink refuses the event {id} of account {account}, which has {bytes} bytes: {answer}. Nothing \
         has been skipped. Have the sink take it, or run this again with --skip {id}"
    )]
    Refused { id: String, account: u64, bytes: usize, answer: String },
}

fn lost_after(parting: Timestamp) -> String {
    format!(
        "events that these books lack. Undo those later than {parting} there, and forget their ids"
    )
}
