//! Sequences: many transfers in one transaction, each at a timestamp of its own.
//!
//! A sequence is how an ordered batch avoids a round of replication for each transfer. It is a bet that every
//! transfer is new and will commit. If that holds, it leaves just what the transfers would have left one by one, so
//! nothing that reads the books can tell. If not, it leaves nothing, not even a decline.

use std::{collections::hash_map::Entry, sync::Arc};

use tally_types::{
    Action, DataRequest, Expect, Key, Lead, Map, Op, Request, Response, Timestamp, Transaction,
    Turn, TurnAction, Value,
};

use crate::{
    Error, Invalid, MAX_BATCH_METADATA_BYTES, MAX_BATCH_TRANSFERS, MAX_LEGS, Receipt, Status,
    Transfer, keys, memo, pointer,
};

/// Transfers that commit in order, or else leave no trace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence<'a> {
    transfers: Vec<&'a Transfer>,
    transaction: Arc<Transaction>,
}

/// What became of one copy of a [`Sequence`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sequenced {
    /// Every transfer committed.
    Committed(Vec<Receipt>),
    /// The transfer at this place would have been declined in this way. With no way, that is only a guess: a row
    /// that several members check has refused.
    StoppedAt(usize, Option<Status>),
    /// One of the ids has a record.
    IdInUse,
}

impl<'a> Sequence<'a> {
    /// The longest sequence that `transfers` begin with, within an atomic batch's limits. It ends before a
    /// transfer that must go alone, such as a reversal, and before one that repeats an id or a reference.
    pub fn longest(transfers: impl IntoIterator<Item = &'a Transfer>) -> Option<Self> {
        let (mut rows, mut members) = (Rows::default(), Vec::new());
        let (mut legs, mut metadata) = (0, 0);
        for transfer in transfers.into_iter().take(MAX_BATCH_TRANSFERS) {
            legs += transfer.legs().len() + transfer.tags().len();
            metadata += transfer.metadata().len();
            if legs > MAX_LEGS || metadata > MAX_BATCH_METADATA_BYTES {
                break;
            }
            let Some(member) = Member::of(transfer).filter(|it| rows.have_room_for(it)) else {
                break;
            };
            members.push(member);
        }
        let count = u16::try_from(members.len()).ok().filter(|count| *count > 0)?;
        let transfers = members.iter().map(|member| member.transfer).collect();
        Some(Self { transfers, transaction: Arc::new(join(members, count)) })
    }

    /// Checks that `transaction` is, byte for byte, the sequence of the transfers in its memos.
    pub(crate) fn admit(transaction: &Transaction) -> Result<(), Invalid> {
        let read = |(key, memo): (&Key, &[u8])| {
            let (_, id) = keys::parse_transfer(key).ok_or_else(memo::malformed)?;
            Transfer::from_memo(id, memo)
        };
        let claims = transaction.ops.iter().rev().filter_map(|op| {
            let memo = op.action.claimed_memo().filter(|memo| pointer::target(memo).is_none());
            Some((&op.key, &memo?[..]))
        });
        let records = claims.chain([(&transaction.id, &transaction.memo[..])]);
        let transfers: Vec<_> = records.map(read).collect::<Result<_, _>>()?;
        transfers.iter().try_for_each(Transfer::check_sent)?;
        match Sequence::longest(&transfers) {
            Some(honest) if *honest.transaction == *transaction => Ok(()),
            _ => Err(Invalid::new("ops", "are not what the memos say")),
        }
    }

    /// Its transfers, in order.
    pub fn transfers(&self) -> &[&'a Transfer] {
        &self.transfers
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        DataRequest::Commit(self.transaction.clone()).into()
    }

    /// Whether a sequence with this answer may have committed without saying so, or may yet.
    pub fn is_in_doubt(answer: &Result<Response, Error>) -> bool {
        match answer {
            Ok(Response::Stopped { has_lost_copy, .. }) => *has_lost_copy,
            Ok(response) => !matches!(response, Response::Sequenced(_) | Response::IdTaken(_)),
            Err(error) => error.is_in_doubt(),
        }
    }

    /// Reads the answer to [`Self::request`].
    pub fn outcome(&self, response: &Response) -> Result<Sequenced, Error> {
        let last = self.transfers.len() - 1;
        match *response {
            Response::Sequenced(commit) => {
                let leads = (0..=last as u16).rev().map(Lead);
                let receipts = self.transfers.iter().zip(leads).map(|(transfer, lead)| {
                    Receipt::new(transfer.payer(), lead.before(commit), Status::Committed)
                });
                Ok(Sequenced::Committed(receipts.collect()))
            }
            Response::Stopped { at: Some(ref obstacle), .. } => {
                let place =
                    last.checked_sub(obstacle.lead.0.into()).ok_or(Error::Unintelligible)?;
                let transfer = self.transfers[place];
                let row = keys::as_in_memo(&obstacle.row);
                let op = transfer.transaction().ops.iter().position(|op| *op.key == *row);
                let blame = op.and_then(|op| transfer.blames().nth(op));
                Ok(Sequenced::StoppedAt(place, blame.and_then(|it| it.decline(&obstacle.why).ok())))
            }
            Response::Stopped { at: None, .. } | Response::IdTaken(_) => Ok(Sequenced::IdInUse),
            _ => Err(Error::Unintelligible),
        }
    }
}

/// A transfer's own transaction, in the terms of a sequence.
struct Member<'a> {
    transfer: &'a Transfer,
    id: Key,
    /// Its operations, and last the claim of its own id. A check has no action.
    ops: Vec<(Key, Expect, Option<TurnAction>)>,
}

impl<'a> Member<'a> {
    fn of(transfer: &'a Transfer) -> Option<Self> {
        // A server checks what a reversal quotes only if that comes alone or in an atomic batch.
        transfer.fitness().ok().filter(|()| transfer.reverses().is_none())?;
        let Transaction { id, memo, mut ops, .. } = transfer.transaction();
        ops.push(Op { key: id.clone(), expect: Expect::Anything, action: Action::ClaimId(memo) });
        let ops = ops.into_iter().map(|Op { key, expect, action }| {
            let is_check = matches!(action, Action::Check | Action::CheckBefore(Timestamp::MAX));
            Some((key, expect, if is_check { None } else { Some(action.into_turn()?) }))
        });
        Some(Self { transfer, id, ops: ops.collect::<Option<_>>()? })
    }
}

/// How the members so far use each row.
#[derive(Default)]
struct Rows(Map<Key, (Expect, Use)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Checks,
    Additions,
    Exclusive,
}

impl Rows {
    /// Whether `member` uses every row as the earlier members do, and none that one needs to itself.
    fn have_room_for(&mut self, member: &Member) -> bool {
        member.ops.iter().all(|(key, expect, action)| {
            let wanted = match action {
                None => Use::Checks,
                Some(action) if action.addition().is_some() => Use::Additions,
                Some(_) => Use::Exclusive,
            };
            let earlier = self.0.insert(key.clone(), (expect.clone(), wanted));
            let agrees =
                |other: &Expect| other == expect || other.bound().and(expect.bound()).is_some();
            earlier.is_none_or(|(other, used)| {
                wanted != Use::Exclusive && used == wanted && agrees(&other)
            })
        })
    }
}

/// Makes one operation for each row. The claims follow, with the first member's last of all.
fn join(members: Vec<Member>, count: u16) -> Transaction {
    let (mut rows, mut places) = (Vec::<(Key, Expect, Vec<Turn>)>::new(), Map::default());
    let mut claims = Vec::new();
    for (Member { id, ops, .. }, lead) in members.into_iter().zip((0..count).rev().map(Lead)) {
        for (key, expect, action) in ops {
            let is_claim = matches!(action, Some(TurnAction::ClaimId(_)));
            let turn = action.map(|action| Turn { lead, cause: id.clone(), action });
            if is_claim {
                claims.push((key, expect, Vec::from_iter(turn)));
                continue;
            }
            match places.entry(key.clone()) {
                Entry::Vacant(place) => {
                    place.insert(rows.len());
                    rows.push((key, expect, Vec::from_iter(turn)));
                }
                Entry::Occupied(place) if expect.bound() < rows[*place.get()].1.bound() => {
                    rows[*place.get()].1 = expect
                }
                Entry::Occupied(place) => rows[*place.get()].2.extend(turn),
            }
        }
    }
    // A lone member may have no claim, and a check must not come last.
    rows.sort_by_key(|(_, _, turns)| !turns.is_empty());
    let (id, _, own) = claims.pop().expect("every member claims its id");
    let ops = rows.into_iter().chain(claims.into_iter().rev()).map(|(key, expect, turns)| {
        let action = if turns.is_empty() { Action::Check } else { Action::InTurn(turns.into()) };
        Op { key, expect, action }
    });
    let memo = Value::new(own[0].action.value());
    Transaction { id, memo, ops: ops.collect(), scanned: None }
}
