//! The directory's rows. A directory leader reads them once when it starts, and from then on keeps
//! them as a write-behind copy of its memory.
//!
//! Every write is a compare-and-set, and every value carries a revision. A late write, from this
//! directory leader or an earlier one, therefore cannot undo a newer write.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, ClusterFormat, DIRECTORY_PREFIX, DataRequest, Descriptor, Duty, Expect, Failure, Key,
    Member, NodeId, Op, Position, RangeId, RangeRequest, Refusal, Request, Response, ScanKind,
    Scanned, Span, TOKENS_KEY, Timestamp, Value, format9, versioned,
};

use crate::{done_orders::DoneOrder, node_table::DutyHistory};

/// The kind of a row that format 9 wrote, and that nothing reads.
const FORMAT_9_JOINS: u8 = b'e';
const PAGE_ROWS: u32 = 1024;
const MAX_WRITES_IN_FLIGHT: usize = 64;

/// Names a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Slot {
    Counter,
    Duty(NodeId),
    ManualPlacement(RangeId),
    Member(NodeId),
    Route(RangeId),
    AnchorZone,
    Lost(NodeId),
    Outage(u16),
    DoneOrder(u64),
    Distance(u16, u16),
    Regions,
    Format,
}

impl Slot {
    fn key(self) -> Key {
        let (kind, number) = match self {
            Self::Counter => (b'c', 0),
            Self::Duty(node) => (b'd', node.0.into()),
            Self::ManualPlacement(range) => (b'h', range.0),
            Self::Member(node) => (b'm', node.0.into()),
            Self::Route(range) => (b'r', range.0),
            Self::AnchorZone => (b'a', 0),
            Self::Lost(node) => (b'l', node.0.into()),
            Self::Outage(zone) => (b'o', zone.into()),
            Self::DoneOrder(place) => (b'p', place),
            Self::Distance(a, b) => (b'g', u64::from(a) << 16 | u64::from(b)),
            Self::Regions => (b'f', 0),
            Self::Format => (b'n', 0),
        };
        Self::key_of(kind, number)
    }

    fn key_of(kind: u8, number: u64) -> Key {
        Key::concat(&[&[DIRECTORY_PREFIX, kind], &u64::to_be_bytes(number)])
    }
}

/// What a row says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    Duty(NodeId, Duty, DutyHistory),
    /// An operator placed this range a short while ago.
    ManualPlacement(RangeId),
    Member(Member),
    Route(Descriptor),
    /// The node was told to leave, and no range has it. This takes the place of its duty.
    Left(NodeId, DutyHistory),
    /// This zone's nodes anchor the cells.
    AnchorZone(u16),
    /// The node was silent for too long, so its replicas are rebuilt elsewhere.
    Lost(NodeId),
    /// The zone has been out for at least this long.
    Outage(u16, Duration),
    DoneOrder(DoneOrder),
    /// Format 11 inferred regions, and stored this and the next for that. A directory leader deletes both.
    Distance(u16, u16, Duration),
    Regions {
        is_in_doubt: bool,
    },
    Format(ClusterFormat),
}

impl Fact {
    fn slot(&self) -> Slot {
        match self {
            Self::Duty(node, ..) | Self::Left(node, _) => Slot::Duty(*node),
            Self::ManualPlacement(range) => Slot::ManualPlacement(*range),
            Self::Member(member) => Slot::Member(member.id),
            Self::Route(descriptor) => Slot::Route(descriptor.id),
            Self::AnchorZone(_) => Slot::AnchorZone,
            Self::Lost(node) => Slot::Lost(*node),
            Self::Outage(zone, _) => Slot::Outage(*zone),
            Self::DoneOrder(done) => done.slot(),
            Self::Distance(a, b, _) => Slot::Distance(*a, *b),
            Self::Regions { .. } => Slot::Regions,
            Self::Format(_) => Slot::Format,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stored {
    revision: u64,
    fact: Fact,
}

impl From<format9::Stored> for Stored {
    fn from(old: format9::Stored) -> Self {
        let fact = match old.fact {
            format9::Fact::Duty(node, duty) => Fact::Duty(node, duty, DutyHistory::default()),
            format9::Fact::ManualPlacement(range) => Fact::ManualPlacement(range),
            format9::Fact::Member(member) => Fact::Member(member),
            format9::Fact::Route(descriptor) => Fact::Route(descriptor.into()),
            format9::Fact::Joins(_) => unreachable!("the loader skips that row"),
        };
        Self { revision: old.revision, fact }
    }
}

/// A row, with the very bytes that a compare-and-set must name. They may be of an earlier format.
#[derive(Clone, Debug, PartialEq)]
struct Row {
    stored: Stored,
    value: Value,
}

impl Row {
    fn encode(stored: Stored) -> Self {
        Self { value: Value::new(&versioned::encode(&stored)), stored }
    }

    fn decode(value: &Value) -> Self {
        let stored = versioned::decode::<Stored, format9::Stored>(value);
        let stored = stored.expect(tally_types::wire::ANOTHER_FORMAT);
        Self { stored, value: value.clone() }
    }
}

/// The key and value of the row that says that `node` is decommissioned, for a directory that is founded anew.
pub fn row_of_decommissioned(node: NodeId) -> (Key, Value) {
    let fact = Fact::Left(node, DutyHistory::default());
    (fact.slot().key(), Row::encode(Stored { revision: 1, fact }).value)
}

/// The key of the row that has the cluster's format. It is written only when that changes.
pub fn key_of_format() -> Key {
    Slot::Format.key()
}

/// A write that replaces `old` with `new`, where `None` is no row.
pub fn compare_and_set(slot: Slot, old: Option<Value>, new: Option<Value>) -> Request {
    DataRequest::Write(Box::new(Op {
        key: slot.key(),
        expect: old.map_or(Expect::Absent, Expect::Value),
        action: new.map_or(Action::Delete, |value| Action::Put { value, minimum: 0 }),
    }))
    .into()
}

/// Reads all the rows, as of a moment after the directory leader began.
#[derive(Debug)]
pub struct Loader {
    /// No predecessor wrote later than this. A slow clock alone would miss what they wrote last.
    /// Once the rows are read, it is the moment as of which they were.
    written: Timestamp,
    /// The moment, once a clock has been read, and where the next page starts.
    cursor: Option<(Timestamp, Position)>,
    asking: bool,
    done: bool,
}

impl Loader {
    pub fn new(written: Timestamp) -> Self {
        Self { written, cursor: None, asking: false, done: false }
    }

    pub fn is_done(&self) -> bool {
        self.done
    }

    /// The moment as of which the rows were read, once they have been.
    pub fn read_at(&self) -> Option<Timestamp> {
        self.done.then_some(self.written)
    }

    /// The next request, unless one is under way or there are no more.
    pub fn poll(&mut self) -> Option<Request> {
        if self.done || std::mem::replace(&mut self.asking, true) {
            return None;
        }
        Some(match self.cursor.clone() {
            None => RangeRequest::Clock(Position::first()).into(),
            Some((at, start)) => {
                let span = Box::new(Span { start, end: Position::of(Key::new(TOKENS_KEY)) });
                DataRequest::Scan { span, at, kind: ScanKind::Rows(PAGE_ROWS) }.into()
            }
        })
    }

    /// Takes that request's result, tells `store` what it holds, and returns the facts found.
    pub fn finished(&mut self, result: Result<Response, Failure>, store: &mut Store) -> Vec<Fact> {
        self.asking = false;
        match (result, self.cursor.take()) {
            (Ok(Response::Clock(interval)), None) => {
                let at = interval.latest.max(self.written);
                self.cursor = Some((at, Span::of_prefix(DIRECTORY_PREFIX).start));
                Vec::new()
            }
            (Ok(Response::Scanned { result: Scanned::Rows(rows), next }), Some((at, _))) => {
                self.done = next.is_none();
                if self.done {
                    self.written = at;
                }
                self.cursor = next.map(|next| (at, *next));
                let skipped = [Slot::Counter.key(), Slot::key_of(FORMAT_9_JOINS, 0)];
                let rows = rows.into_iter().filter(|(key, _)| !skipped.contains(key));
                rows.filter_map(|(_, head)| head.row).map(|row| store.found(&row.value)).collect()
            }
            // The timestamp may have come from a poor clock, so start again with another.
            _ => Vec::new(),
        }
    }
}

/// The rows as last seen, and the changes that they still lack.
#[derive(Debug, Default)]
pub struct Store {
    stored: BTreeMap<Slot, Row>,
    /// What each row that is not yet known to be right should hold.
    wanted: BTreeMap<Slot, Option<Fact>>,
    /// The wanted rows for which no write is under way.
    queued: BTreeSet<Slot>,
    sent: BTreeMap<Slot, Option<Row>>,
}

impl Store {
    /// Has `fact` stored, unless it seems to be already.
    pub fn put(&mut self, fact: Fact) {
        let slot = fact.slot();
        if !self.is_saved(slot) || self.stored.get(&slot).is_none_or(|old| old.stored.fact != fact)
        {
            self.want(slot, Some(fact));
        }
    }

    /// Has `fact` stored with a new revision, which also fences off any write that an earlier
    /// directory leader has in flight.
    pub fn force_put(&mut self, fact: Fact) {
        self.want(fact.slot(), Some(fact));
    }

    /// Has a row deleted.
    pub fn remove(&mut self, slot: Slot) {
        if !self.is_saved(slot) || self.stored.contains_key(&slot) {
            self.want(slot, None);
        }
    }

    /// Whether the last change to a row is durable.
    pub fn is_saved(&self, slot: Slot) -> bool {
        !self.wanted.contains_key(&slot)
    }

    /// Whether the last change to every route and every member is durable.
    pub fn has_saved_routes_and_members(&self) -> bool {
        !self.wanted.keys().any(|slot| matches!(slot, Slot::Route(_) | Slot::Member(_)))
    }

    /// The next write to send.
    pub fn poll(&mut self) -> Option<(Slot, Request)> {
        if self.sent.len() >= MAX_WRITES_IN_FLIGHT {
            return None;
        }
        let slot = self.queued.pop_first()?;
        let old = self.stored.get(&slot);
        let revision = old.map_or(1, |old| old.stored.revision + 1);
        let new = self.wanted[&slot].clone().map(|fact| Row::encode(Stored { revision, fact }));
        let value = |row: &Row| row.value.clone();
        let request = compare_and_set(slot, old.map(value), new.as_ref().map(value));
        self.sent.insert(slot, new);
        Some((slot, request))
    }

    /// Takes the result of a write, and queues another unless the row is now right.
    pub fn finished(&mut self, slot: Slot, result: Result<Response, Failure>) {
        let Some(sent) = self.sent.remove(&slot) else { return };
        let Ok(Response::Written { refusal, .. }) = result else {
            self.queued.insert(slot);
            return;
        };
        let held = match refusal {
            None => sent.clone(),
            Some(Refusal::Mismatch { value, .. }) => Some(Row::decode(&value)),
            Some(_) => None,
        };
        if held == sent && self.wanted[&slot] == sent.map(|sent| sent.stored.fact) {
            self.wanted.remove(&slot);
        } else {
            self.queued.insert(slot);
        }
        match held {
            Some(held) => self.stored.insert(slot, held),
            None => self.stored.remove(&slot),
        };
    }

    fn found(&mut self, value: &Value) -> Fact {
        let row = Row::decode(value);
        let fact = row.stored.fact.clone();
        self.stored.insert(fact.slot(), row);
        fact
    }

    fn want(&mut self, slot: Slot, fact: Option<Fact>) {
        self.wanted.insert(slot, fact);
        if !self.sent.contains_key(&slot) {
            self.queued.insert(slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        let is_read = |old: &format9::Stored| !matches!(old.fact, format9::Fact::Joins(_));
        tally_specimens::converted_where::<_, Stored>("directory-row", is_read);
    }
}
