//! Validation of the requests that a routing client builds for itself.

use crate::{Invalid, MAX_PAGE, Transfer};
use tally_types::{
    Action, DataRequest, DirectoryRequest, Expect, Order, Position, RangeRequest, Request,
    ScanKind, Span, Timestamp, Transaction, is_collected,
};

use crate::user_keys::{KeyRange, MAX_KEY_BYTES, TransactionBuilder, commit::is_general, keys};

/// Checks a request from a client that is not trusted. Whatever is not about users' keys is left to
/// [`crate::admit()`].
///
/// A commit passes only if it is, byte for byte, what a [`TransactionBuilder`] makes. That is what
/// keeps users' writes off the ledger's keys and the directory's, and a transfer among them
/// balanced.
pub fn admit(request: &Request) -> Result<(), Invalid> {
    use DataRequest::{Commit, Read, Scan};
    use RangeRequest::{Beginning, Clock, Describe, Resume};
    match request {
        Request::Salvage(read) if !read.is_write() => admit(&Request::Data((**read).clone())),
        Request::Data(Commit(transaction)) if is_general(transaction) => {
            let rebuilt = rebuild(transaction)?;
            require(rebuilt.as_ref() == Some(request), "ops", "are not a transaction's")
        }
        Request::Data(Read { key, .. }) if is_collected(key) => keys::row(&key[1..]).map(drop),
        Request::Data(Scan { span, kind: ScanKind::Rows(limit), .. })
            if is_collected(&span.start.key) =>
        {
            require((1..=MAX_PAGE).contains(limit), "limit", "is out of bounds")?;
            require(KeyRange::from_span(span).is_some(), "span", "is not a range of users' keys")
        }
        Request::Data(Scan { span, kind: ScanKind::Versions(_), .. })
            if is_collected(&span.start.key) =>
        {
            let is_short = span.start.key.len().max(span.end.key.len()) <= MAX_POSITION_BYTES;
            let sound = is_short && span.start < span.end && span.end <= keys::span().end;
            require(sound, "span", "is not among users' keys")
        }
        // Ranges begin and end at users' keys, which can be longer than the ledger's.
        Request::Data(Scan { span, kind, .. })
            if kind.is_checksum() && is_collected(&span.start.key)
                || *kind == ScanKind::Checksum && is_collected(&span.end.key) =>
        {
            let is_short = |position: &Position| position.key.len() <= MAX_POSITION_BYTES;
            let sound = span.start < span.end && is_short(&span.start) && is_short(&span.end);
            require(sound, "span", "must end after it starts, within the key space")
        }
        Request::Range(
            Beginning(position) | Describe(position) | Clock(position) | Resume(position, _),
        ) if is_users_key(position) => Ok(()),
        Request::Directory(asked) => match &**asked {
            DirectoryRequest::Order(
                Order::Split(position),
                None | Some(tally_types::OrderId::SentAt(_)),
            ) if is_among_users(position) => Ok(()),
            // A restore cuts at the keys of any schema, and users' keys are the longest.
            DirectoryRequest::Order(Order::Presplit(position), None) => {
                let sound = position.key.len() <= MAX_POSITION_BYTES
                    && (position.at == Timestamp::MAX || !is_collected(&position.key))
                    && Span::of_schemas().contains(position);
                require(sound, "position", "is no place for a range to start")
            }
            DirectoryRequest::Lookup { from, limit } if is_users_key(from) => {
                require((1..=MAX_PAGE).contains(limit), "limit", "is out of bounds")
            }
            _ => crate::admit(request),
        },
        _ => crate::admit(request),
    }
}

/// A prefix, a key, and a byte more for the place just after it.
const MAX_POSITION_BYTES: usize = MAX_KEY_BYTES + 2;

fn is_among_users(position: &Position) -> bool {
    is_users_key(position) && position.at == Timestamp::MAX
}

/// A router probes with the position of a request that waits, which may be of any moment.
fn is_users_key(Position { key, .. }: &Position) -> bool {
    is_collected(key) && key.len() <= MAX_POSITION_BYTES
}

fn require(holds: bool, field: &str, problem: &str) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::new(field, problem)) }
}

/// The request that a client would have made, had it meant what `transaction` seems to.
fn rebuild(transaction: &Transaction) -> Result<Option<Request>, Invalid> {
    let mut builder = TransactionBuilder::default();
    if let Some((_, id)) = crate::keys::parse_transfer(&transaction.id) {
        builder.transfer.insert(Transfer::from_memo(id, &transaction.memo)?).check_sent()?;
    }
    for op in &transaction.ops {
        let Some(key) = keys::parse_row(&op.key) else { continue };
        if let Expect::Unchanged(snapshot) = op.expect {
            builder.snapshot = Some(snapshot);
            builder.read(key)?;
        }
        // Any other action is left out, and so makes the request differ from the one that is rebuilt.
        if let Action::Put { value, .. } = &op.action {
            builder.write(key, Some(value))?;
        } else if op.action == Action::Delete {
            builder.write(key, None)?;
        }
    }
    if let Some(scanned) = &transaction.scanned {
        builder.snapshot = Some(scanned.at);
        for range in scanned.spans.iter().filter_map(KeyRange::from_span) {
            builder.scanned(range)?;
        }
    }
    let commit = builder.finish(transaction.id.get(1..).unwrap_or_default())?;
    Ok(commit.map(|commit| commit.request()))
}
