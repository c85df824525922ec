//! Validation of the requests that a routing client builds for itself.

use tally_types::{
    Action, COLLECTED_PREFIX, Contents, DataRequest, DirectoryRequest, Follow, Gap, NodeId, Op,
    Order, OrderId, Position, RangeRequest, Request, Restore, RestoreStage, ScanKind, Span,
    Timestamp, Transaction, is_index,
};

use crate::{
    AtomicBatch, Calendar, Invalid, MAX_ENTRIES, MAX_ID_BYTES, NewAccount, SentAgain, Sequence,
    Transfer, TransferId, actions, batch,
    imported::{self, Origin},
    keys,
    memo::{MAX_MEMO_BYTES, TransferMemo},
    metadata, named_cursor, parse_row_value,
    write::Write,
};

/// The most rows or routes that one request may ask for.
pub const MAX_PAGE: u32 = 10_000;

/// The length of the ledger's longest key, which is an allowance's.
const MAX_KEY_BYTES: usize = 19 + MAX_ID_BYTES;

/// Checks a request from a client that is not trusted.
///
/// The core would run any transaction, so this is what keeps the books balanced: a write passes
/// only if it is, byte for byte, what this crate builds from valid input. Who may do what is a
/// separate question, which this does not answer.
pub fn admit(request: &Request) -> Result<(), Invalid> {
    match request {
        Request::Data(request) => admit_data(request),
        Request::Salvage(request) => {
            require(!request.is_write(), "request", "is not a read")?;
            admit_data(request)
        }
        Request::Range(request) => admit_range(request),
        Request::Directory(request) => admit_directory(request),
        Request::Follow(follow) => {
            admit_scan(&follow.span, ScanKind::Commits(follow.after))?;
            admit_position(&follow.position)?;
            require(follow.span.contains(&follow.position), "position", "is outside the span")?;
            require(follow.max_bytes <= Follow::MAX_BYTES, "max_bytes", "is out of bounds")
        }
        Request::Ping | Request::Name => Ok(()),
        Request::Protocol(_)
        | Request::Reshape { .. }
        | Request::Report(_)
        | Request::VerifyFile(_) => Err(nodes_only()),
    }
}

/// Refuses a commit with a memo that is too long to be any write's. Call this before anything reads a client's
/// memos, whose lists can take twenty times their bytes.
#[inline]
pub fn admit_memos(request: &Request) -> Result<(), Invalid> {
    let Request::Data(DataRequest::Commit(transaction)) = request else { return Ok(()) };
    let claimed = transaction.ops.iter().filter_map(|op| op.action.claimed_memo());
    let are_short = claimed.chain([&transaction.memo]).all(|memo| memo.len() <= MAX_MEMO_BYTES);
    require(are_short, "memo", "is too long")
}

fn admit_data(request: &DataRequest) -> Result<(), Invalid> {
    match request {
        DataRequest::Read { key, .. } if keys::parse_account(key).is_some() => Ok(()),
        DataRequest::Commit(transaction) if transaction.scanned.is_some() => {
            Err(Invalid::new("scanned", "is not for the ledger"))
        }
        DataRequest::Commit(transaction) if imported::has_other_ops(transaction) => {
            imported::admit(transaction, admit)
        }
        DataRequest::Commit(transaction) if transaction.first_lead().is_some() => {
            Sequence::admit(transaction)
        }
        DataRequest::Commit(transaction) if is_batch(transaction) => {
            let honest = AtomicBatch::from_transaction(transaction)?;
            honest.transfers().iter().try_for_each(Transfer::check_sent)?;
            require(honest.transaction() == &**transaction, "ops", "are not what the memos say")
        }
        DataRequest::Commit(transaction) => match TransferMemo::of(&transaction.memo) {
            Some(memo) => admit_transfer(transaction, memo),
            None => admit_other(transaction),
        },
        DataRequest::Write(op) if op.key == keys::origin() => {
            require(Origin::admits(op), "op", "neither begins nor finishes an import")
        }
        DataRequest::Write(op) if op.key == keys::calendar() => {
            require(Calendar::adopted_by(op).is_some(), "op", "does not give the books a calendar")
        }
        DataRequest::Write(op) if op.key == keys::sent_again() => {
            require(SentAgain::admits(op), "op", "does not end the sending again")
        }
        DataRequest::Write(op) if named_cursor::is_key(&op.key) => named_cursor::admit(op),
        DataRequest::Write(op) => require(is_opening(op), "op", "does not open an account"),
        DataRequest::Find(key) => {
            require(keys::parse_record(key).is_some(), "key", "does not name a record")
        }
        DataRequest::Read { key, .. } if *key == keys::id_switch() => Ok(()),
        DataRequest::Read { key, .. } if is_about_account(key) => Ok(()),
        DataRequest::Read { key, .. } if keys::is_of_all_dates(key) => Ok(()),
        DataRequest::Read { key, .. } if [keys::origin(), keys::calendar()].contains(key) => Ok(()),
        DataRequest::Read { key, .. } if named_cursor::CursorName::of_key(key).is_some() => Ok(()),
        DataRequest::Read { key, .. } if *key == keys::sent_again() => Ok(()),
        DataRequest::Read { key, .. } => admit_row(key),
        DataRequest::History { key, limit, .. } | DataRequest::HistoryAfter { key, limit, .. } => {
            // A statement looks one entry ahead, to learn whether there is another page.
            admit_limit(*limit, MAX_ENTRIES + 1)?;
            admit_row(key)
        }
        DataRequest::Scan { span, kind, .. } => admit_scan(span, *kind),
    }
}

fn admit_range(request: &RangeRequest) -> Result<(), Invalid> {
    match request {
        RangeRequest::Describe(position)
        | RangeRequest::Clock(position)
        | RangeRequest::Resume(position, _)
        | RangeRequest::Beginning(position) => admit_position(position),
        // Only an admin may send a restore, and only a range that was blank will take one.
        RangeRequest::Restore(_)
        | RangeRequest::Backup(_)
        | RangeRequest::Archived(_)
        | RangeRequest::Fence(..) => {
            let inside = Span::of_schemas().contains(request.position());
            require(inside, "position", "is outside the key space")?;
            let RangeRequest::Restore(step) = request else { return Ok(()) };
            match (&**step, step.contents()) {
                // Layer zero has no data, since a restore can still be called off from there.
                (
                    Restore::Load(.., items),
                    Contents::Loading { layer: 1.., backup, .. }
                    | Contents::Staged(RestoreStage { backup, .. }),
                ) => {
                    let is_dated = items.iter().all(|item| item.timestamp() <= backup);
                    require(
                        is_dated && backup < Timestamp::MAX,
                        "items",
                        "are later than their backup",
                    )
                }
                (Restore::Load(..), _) => Err(Invalid::new("restore", "loads only into a layer")),
                (Restore::Finish(.., gaps), Contents::Restored { backup, began }) => {
                    let is_own = |gap: &Gap| gap.intact_through == backup && backup < gap.resumed;
                    require(gaps.last().is_some_and(is_own), "restore", "must have its gap")?;
                    require(began <= backup, "restore", "the books began after their backup")
                }
                (Restore::Finish(..), _) | (_, Contents::Restored { .. }) => {
                    Err(Invalid::new("restore", "must end with `Finish`, and only so"))
                }
                (_, Contents::Staged(stage)) => {
                    let moments = [stage.checked, stage.sealed, stage.backup];
                    require(moments.is_sorted(), "restore", "its moments are out of order")
                }
                _ => Ok(()),
            }
        }
    }
}

fn require(holds: bool, field: &str, problem: &str) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::new(field, problem)) }
}

fn is_batch(transaction: &Transaction) -> bool {
    transaction.has_claims() && batch::records(transaction).nth(1).is_some()
}

fn nodes_only() -> Invalid {
    Invalid::new("request", "only nodes may send this")
}

/// As [`admit_other`], but for a plain transfer it builds no second transaction to compare with.
fn admit_transfer(transaction: &Transaction, memo: TransferMemo) -> Result<(), Invalid> {
    let (payer, id) = keys::parse_transfer(&transaction.id)
        .ok_or_else(|| Invalid::new("id", "does not name a transfer"))?;
    let transfer = Transfer::read(id, memo)?;
    transfer.check_sent()?;
    let (legs, ops) = (transfer.legs(), &transaction.ops);
    require(transfer.payer() == payer, "id", "does not name the payer")?;
    require(transfer.memo() == transaction.memo, "memo", "is not in its shortest form")?;
    let is_plain = transfer.extras.is_none() && legs[1].amount > 0 && transfer.has_plain_legs();
    let same = if is_plain {
        legs.len() == ops.len() && legs.iter().zip(ops).all(|(leg, op)| leg.op() == *op)
    } else {
        transfer.transaction().ops == *ops
    };
    require(same, "ops", "are not the legs in the memo")
}

/// Validates any write. Whether it quotes its hold or its account correctly is left to its [`Premise`](crate::Premise).
fn admit_other(transaction: &Transaction) -> Result<(), Invalid> {
    let write = Write::of(&transaction.id, &transaction.memo)?;
    write.check_whole()?;
    match &write {
        Write::Transfer(transfer) => transfer.check_sent()?,
        Write::Hold(hold) => hold.transfer().check_sent()?,
        Write::Amendment(amendment) => metadata::check(amendment.new_metadata())?,
        Write::Opening { opening, .. } => metadata::check(&opening.metadata)?,
        Write::Ending(_) | Write::Adjustment(_) | Write::Period(_) | Write::Pointer(_) => {}
        Write::Claimed => return Err(nodes_only()),
    }
    require(write.transaction().as_ref() == Some(transaction), "ops", "are not what the memo says")
}

fn is_opening(op: &Op) -> bool {
    let Action::Put { value, minimum } = &op.action else { return false };
    let (Some(id), Ok((currency, _))) = (keys::parse_account(&op.key), parse_row_value(value))
    else {
        return false;
    };
    NewAccount { id, currency, allow_negative: *minimum < 0 }.op() == *op
}

/// Whether this is the key of a name, or of an account's metadata or terms.
fn is_about_account(key: &[u8]) -> bool {
    keys::parse_metadata(key).or(keys::parse_terms(key)).is_some()
        || keys::parse_name(key).is_some()
}

/// Passes the key of an account, a reference, an allowance or a tag.
fn admit_row(key: &[u8]) -> Result<(), Invalid> {
    if let Some(
        &(keys::REFERENCE_PREFIX | keys::TALLY_PREFIX | keys::ALLOWANCE_PREFIX | keys::TAG_PREFIX),
    ) = key.first()
    {
        return require(key.len() <= MAX_KEY_BYTES, "key", "is too long");
    }
    require(keys::parse_account(key).is_some(), "key", "does not name an account")
}

fn admit_limit(limit: u32, most: u32) -> Result<(), Invalid> {
    require((1..=most).contains(&limit), "limit", "is out of bounds")
}

fn admit_position(position: &Position) -> Result<(), Invalid> {
    let inside = position.key.len() <= MAX_KEY_BYTES && position.key.first() != Some(&0xff);
    require(inside, "position", "is outside the key space")
}

fn admit_scan(span: &Span, kind: ScanKind) -> Result<(), Invalid> {
    admit_position(&span.start)?;
    let sound = span.start < span.end && span.end.key.len() <= MAX_KEY_BYTES;
    require(sound, "span", "must end after it starts, within the key space")?;
    match kind {
        // A checksum shows nothing, so the directory's replicas can be compared too.
        ScanKind::Checksum => return Ok(()),
        ScanKind::LastChange(_) => return Err(nodes_only()),
        ScanKind::Rows(limit) if is_among_actions(span) || is_in_one_index(span) => {
            return admit_limit(limit, MAX_PAGE);
        }
        ScanKind::Rows(limit) if named_cursor::is_listing(span, kind) => {
            return admit_limit(limit, MAX_PAGE);
        }
        ScanKind::Sum | ScanKind::Subtotals(_) if is_in_one_index(span) => return Ok(()),
        ScanKind::Rows(limit) => admit_limit(limit, MAX_PAGE)?,
        ScanKind::Versions(_) if actions::cluster_span().within(span).as_ref() == Some(span) => {
            return Ok(());
        }
        // A backup takes other schemas' keys too.
        ScanKind::Versions(_)
        | ScanKind::Records(_)
        | ScanKind::History(_)
        | ScanKind::Files(_)
        | ScanKind::ChecksumAfter(_) => {
            let lasting = Span::of_schemas().contains(&span.start)
                && !span.overlaps(&Span::of_prefix(COLLECTED_PREFIX));
            return require(lasting, "span", "has keys whose past is not kept");
        }
        ScanKind::Sum | ScanKind::Subtotals(_) | ScanKind::Digest(_) | ScanKind::Commits(_) => {}
    }
    let ledger = keys::span();
    require(ledger.start <= span.start && span.end <= ledger.end, "span", "is outside the ledger")
}

fn is_in_one_index(span: &Span) -> bool {
    is_index(&span.start.key) && span.end <= Span::of_prefix(span.start.key[0]).end
}

fn is_among_actions(span: &Span) -> bool {
    actions::spans(None).iter().any(|actions| actions.within(span).as_ref() == Some(span))
}

fn admit_directory(request: &DirectoryRequest) -> Result<(), Invalid> {
    let node = |field, node: &NodeId| {
        require((1..NodeId::LIMIT).contains(&node.0), field, "is not a node's id")
    };
    if let DirectoryRequest::Order(_, Some(OrderId::Given(id))) = request {
        TransferId::new(id)?;
    }
    match request {
        DirectoryRequest::Lookup { from, limit } => {
            admit_limit(*limit, MAX_PAGE).and_then(|()| admit_position(from))
        }
        DirectoryRequest::Ranges { limit, .. } => admit_limit(*limit, MAX_PAGE),
        DirectoryRequest::Nodes | DirectoryRequest::Format => Ok(()),
        DirectoryRequest::Order(Order::Split(position), _) => {
            let start = keys::owner(&position.key).map(|(account, _)| keys::start_of(account));
            require(start.as_ref() == Some(position), "position", "is not the start of an account")
        }
        DirectoryRequest::Order(Order::Move { from, to, .. }, _) => {
            node("from", from).and_then(|()| node("to", to))
        }
        DirectoryRequest::Order(Order::Lease { to, .. }, _) => node("to", to),
        DirectoryRequest::Order(Order::Assign(subject, _), Some(_)) => node("node", subject),
        DirectoryRequest::Order(Order::Merge(_) | Order::Finalize(_), _) => Ok(()),
        DirectoryRequest::Order(..) => Err(Invalid::new("id", "is needed for a change of duty")),
    }
}
