//! Applies a stopped node's logs to their ends, for a recovery.
//!
//! The last entries of a log need not have committed. Whichever replica has the best log would commit
//! them if it were elected, so a recovery that starts from that replica may do the same. But a split
//! or a merge among them may since have lost to another that committed, in a log that is gone. So each
//! replica also says how far its descriptor is *proven*.
//!
//! A replica that the recovery passes over is stored as of the end of its log, and that log is emptied. So its
//! state keeps the [`Provenance`] that the log showed, and every later recovery ranks it as the first did.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use protobuf::Message as _;
use raft::{
    RawNode,
    eraftpb::{ConfChangeV2, ConfState, EntryType},
    storage::MemStorage,
};
use serde::{Deserialize, Serialize};
use tally_storage::{Entry, Log, LogPoint, Result, StoredLog, Write};
use tally_types::{Descriptor, RangeId, Span, wire};

use crate::{Command, Farewell, RangeState, Writes, fragment::Fragments, transition::Transition};

const READ_BYTES: usize = 1 << 20;

/// A replica as of the end of its log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replayed {
    /// Its state.
    #[serde(with = "with_commit_rule")]
    pub state: RangeState,
    /// The last descriptors that are known to have committed, which together cover its span. If the
    /// state's own is known to have, that is the only one.
    pub proofs: Vec<Proof>,
    /// Whether the log had entries that could not be applied.
    pub is_cut_short: bool,
    /// The last farewell in the part of its log that was replayed.
    pub farewell: Option<Farewell>,
    /// The last entry of each term in its log, from the latest term that is known to have committed one.
    pub term_ends: Vec<LogPoint>,
    /// A recovery of stored format 10 or 11 passed it over, and kept no provenance. So its proofs are only assumed.
    pub has_lost_proofs: bool,
}

/// A state by itself leaves out its commit rule, which the plan of a recovery needs.
mod with_commit_rule {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::RangeState;

    pub fn serialize<S: Serializer>(state: &RangeState, to: S) -> Result<S::Ok, S::Error> {
        (state, &state.commit_rule).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<RangeState, D::Error> {
        let (state, commit_rule) = Deserialize::deserialize(from)?;
        Ok(RangeState { commit_rule, ..state })
    }
}

/// How much of an outdated replica's state is known to have committed. The fields are those of [`Replayed`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    proofs: Vec<Proof>,
    term_ends: Vec<LogPoint>,
}

/// A descriptor that has committed, and how much of its range's log a replica has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The descriptor.
    pub descriptor: Arc<Descriptor>,
    /// The last entry of that range's log that went into the replica's state.
    pub through: LogPoint,
}

impl Proof {
    fn of(state: &RangeState) -> Self {
        Self { descriptor: state.descriptor.clone(), through: state.applied }
    }
}

impl Replayed {
    /// A replica that has applied nothing but committed entries.
    pub fn proven(state: RangeState) -> Self {
        let (proofs, term_ends) = (vec![Proof::of(&state)], vec![state.applied]);
        let (is_cut_short, has_lost_proofs) = (false, false);
        Self { state, proofs, is_cut_short, farewell: None, term_ends, has_lost_proofs }
    }

    /// A replica as an engine has it, before its log is replayed.
    pub fn stored(mut state: RangeState) -> Self {
        match state.provenance.take() {
            Some(kept) => {
                let Provenance { proofs, term_ends } = *kept;
                Self { proofs, term_ends, ..Self::proven(state) }
            }
            None => Self { has_lost_proofs: state.was_passed_over(), ..Self::proven(state) },
        }
    }

    /// The state to store if a recovery does not choose this replica. It keeps its data until a snapshot replaces
    /// that, or a newer route shows that the node needs none. The caller must empty its log.
    pub fn outdated(self) -> RangeState {
        let Self { mut state, proofs, term_ends, has_lost_proofs, .. } = self;
        state.outdate((!has_lost_proofs).then_some(Provenance { proofs, term_ends }));
        state
    }

    /// Whether it has all that can ever commit of a log of its range that ends at `end`. A later term alone
    /// does not show that: an entry that it has replaced may yet commit elsewhere (figure 8 of the Raft paper).
    pub fn supersedes(&self, end: LogPoint) -> bool {
        self.term_ends[0].term > end.term
            || self.term_ends.iter().any(|own| own.term == end.term && own.index >= end.index)
    }

    /// Whether its descriptor is known to have committed.
    pub fn is_proven(&self) -> bool {
        self.proofs[0].descriptor == self.state.descriptor
    }

    fn note_entry(&mut self, is_committed: bool) {
        if is_committed {
            (self.proofs, self.has_lost_proofs) = (vec![Proof::of(&self.state)], false);
        }
        self.term_ends.retain(|end| !is_committed && end.term < self.state.applied.term);
        self.term_ends.push(self.state.applied);
        let id = self.state.descriptor.id;
        let own = self.proofs.iter_mut().filter(|proof| proof.descriptor.id == id);
        own.for_each(|proof| proof.through = self.state.applied);
    }
}

/// Replays the logs of a store's replicas, and returns the replicas that it then has, in key order.
/// It takes theirs out of `logs`, which describes `log`. It writes nothing: `emit` is given what the
/// engine would need, apart from those replicas' states.
pub fn replay(
    mut replicas: Vec<Replayed>,
    logs: &mut BTreeMap<RangeId, StoredLog>,
    log: &dyn Log,
    emit: &mut dyn FnMut(Write),
) -> Result<Vec<Replayed>> {
    let mut replay = Replay { log, logs, emit, done: Vec::new() };
    // From right to left, so that a merge finds what it replaces as it is at the end of its log.
    replicas.sort_by_key(|replica| Reverse(replica.state.descriptor.span.start.clone()));
    replicas.into_iter().try_for_each(|replica| replay.run(replica))?;
    replay.done.sort_by_key(|replica| replica.state.descriptor.span.start.clone());
    Ok(replay.done)
}

struct Replay<'a> {
    log: &'a dyn Log,
    logs: &'a mut BTreeMap<RangeId, StoredLog>,
    emit: &'a mut dyn FnMut(Write),
    done: Vec<Replayed>,
}

impl Replay<'_> {
    fn run(&mut self, mut replica: Replayed) -> Result<()> {
        let (range, applied) = (replica.state.descriptor.id, replica.state.applied);
        let stored = self.logs.remove(&range).unwrap_or_default();
        replica.is_cut_short |= match stored.term_at(applied.index) == Some(applied.term) {
            true => !self.apply_log(&mut replica, &stored)?,
            false => (stored.last().term, stored.last_index) > (applied.term, applied.index),
        };
        self.done.push(replica);
        Ok(())
    }

    /// Returns whether it got to the end.
    fn apply_log(&mut self, replica: &mut Replayed, stored: &StoredLog) -> Result<bool> {
        let (range, mut next) = (replica.state.descriptor.id, replica.state.applied.index + 1);
        let mut fragments = Fragments::default();
        while next <= stored.last_index {
            let Some(entries) = read_up_to_damage(self.log, range, next, stored.last_index + 1)?
            else {
                return Ok(false);
            };
            for entry in entries {
                next = entry.index + 1;
                let is_committed = entry.index <= stored.hard_state.commit;
                if entry.entry_type == EntryType::EntryNormal && !entry.context.is_empty() {
                    replica.farewell = Some(wire::decode(&entry.context)?);
                    // Otherwise no other replica would be as good, and each would be copied anew.
                    if entry.index == stored.last_index && !is_committed {
                        break;
                    }
                }
                if !self.apply_entry(replica, entry, &mut fragments, is_committed)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns whether the replica can go on.
    fn apply_entry(
        &mut self,
        replica: &mut Replayed,
        entry: Entry,
        fragments: &mut Fragments,
        is_committed: bool,
    ) -> Result<bool> {
        let point = LogPoint { index: entry.index, term: entry.term };
        if entry.entry_type == EntryType::EntryConfChangeV2 {
            let members = members_after(replica.state.members(), &entry);
            replica.state.applied = point;
            replica.state.set_members(&members, wire::decode(&entry.context)?);
            replica.note_entry(is_committed);
            return Ok(true);
        }
        let Some(data) = fragments.push(entry.data) else { return Ok(true) };
        let command = (!data.is_empty()).then(|| Command::decode(&data)).transpose()?;
        if let Some(Command::Absorb(merge_data)) = &command {
            if !self.make_room_for(&merge_data.state.descriptor) {
                return Ok(false);
            }
            replica.proofs.push(Proof::of(&merge_data.state));
        }
        replica.state.applied = point;
        let mut writes = Writes::default();
        let transition = command.and_then(|it| replica.state.apply(it, &mut writes));
        writes.take(|_| true).0.into_iter().for_each(&mut *self.emit);
        replica.note_entry(is_committed);
        match transition {
            Some(Transition::Split(right)) => self.run_right_half(*right, replica, is_committed)?,
            Some(Transition::GaveUp(span)) => (self.emit)(Write::Clear(span)),
            _ => {}
        }
        Ok(true)
    }

    fn run_right_half(
        &mut self,
        state: RangeState,
        left: &Replayed,
        is_committed: bool,
    ) -> Result<()> {
        // A range that has a log of its own was split off for good.
        let log = self.logs.get(&state.descriptor.id);
        let is_proven = is_committed || log.is_some_and(|it| it.last_index > state.applied.index);
        let mut right = Replayed::proven(state);
        if !is_proven {
            (right.proofs, right.has_lost_proofs) = (left.proofs.clone(), left.has_lost_proofs);
        }
        self.run(right)
    }

    /// Drops the replicas that merge data replaces, unless one of them is newer than it.
    fn make_room_for(&mut self, right: &Descriptor) -> bool {
        let is_in_the_way = |it: &Replayed| it.state.descriptor.span.overlaps(&right.span);
        let mut proofs = self.done.iter().filter(|it| is_in_the_way(it)).flat_map(|it| &it.proofs);
        if proofs.any(|proof| proof.descriptor.generation > right.generation) {
            return false;
        }
        for obsolete in self.done.extract_if(.., |it| is_in_the_way(it)) {
            let Descriptor { id, span, .. } = &*obsolete.state.descriptor;
            (self.emit)(Write::State(*id, None));
            if right.span.end < span.end {
                (self.emit)(Write::Clear(Span { start: right.span.end.clone(), ..span.clone() }));
            }
        }
        true
    }
}

/// Reads some of the entries from `from` up to but not including `to`. `None` if the first is damaged.
pub fn read_up_to_damage(
    log: &dyn Log,
    range: RangeId,
    from: u64,
    to: u64,
) -> Result<Option<Vec<Entry>>> {
    match log.read(range, from, to, READ_BYTES) {
        Err(error) if error.is_damage() && to == from + 1 => Ok(None),
        Err(error) if error.is_damage() => read_up_to_damage(log, range, from, from.midpoint(to)),
        entries => entries.map(Some),
    }
}

/// Has raft-rs work a change of members out, as it does in a running replica.
fn members_after(members: ConfState, entry: &Entry) -> ConfState {
    let (config, log) = (raft::Config::new(1), MemStorage::new_with_conf_state(members));
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    let mut node = RawNode::new(&config, log, &silent).expect("the configuration is valid");
    let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader encoded it");
    node.apply_conf_change(&change).expect("a leader checked it")
}

#[cfg(test)]
mod tests {
    use tally_types::NodeId;

    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Provenance>("provenance");
    }

    fn through_the_engine(replica: Replayed) -> Replayed {
        Replayed::stored(RangeState::decode(&replica.outdated().encode()).unwrap())
    }

    #[test]
    fn a_replica_that_is_passed_over_does_not_seem_to_have_committed_its_last_term() {
        let [_, state] = RangeState::founding(&[NodeId(1)]);
        let mut replica = Replayed::proven(state);
        replica.state.applied = LogPoint { term: 3, index: 2 };
        replica.note_entry(false);
        let replaced = LogPoint { term: 2, index: 2 };
        for _ in 0..3 {
            assert!(!replica.supersedes(replaced) && !replica.has_lost_proofs);
            replica = through_the_engine(replica);
        }
    }

    #[test]
    fn proofs_that_an_earlier_release_lost_stay_lost() {
        let [_, mut state] = RangeState::founding(&[NodeId(1)]);
        state.outdate(None);
        let replica = Replayed::stored(state);
        assert!(replica.has_lost_proofs && through_the_engine(replica).has_lost_proofs);
    }
}
