//! The replicated state machine: applies committed log entries.

use std::{mem, ops::ControlFlow};

use bytes::Bytes;
use raft::eraftpb::EntryType;
use tally_storage::{Entry, LogPoint, Write};
use tally_types::{Contents, Timestamp, testhooks::reached, wire};

use super::Replica;
use crate::{Child, Command, Disk, Event, Host, MergeData, RangeState, safe_time::SafeTime};

impl Replica {
    /// Applies `entries` in order. Breaks, with the reason, if the replica cannot go on.
    pub(super) fn apply(
        &mut self,
        entries: Vec<Entry>,
        host: &mut Host,
        may_absorb: impl Fn(&RangeState) -> bool,
    ) -> ControlFlow<Event> {
        if entries.is_empty() {
            return ControlFlow::Continue(());
        }
        let generation = self.descriptor().generation;
        for mut entry in entries {
            let (first, fragments) = (self.state.applied.index + 1, self.fragments.count());
            assert_eq!(entry.index, first + fragments);
            let is_member_change = entry.entry_type == EntryType::EntryConfChangeV2;
            let data = if is_member_change { Bytes::new() } else { mem::take(&mut entry.data) };
            let Some(data) = self.fragments.push(data) else { continue };
            if fragments > 0 {
                reached(if data.is_empty() { "fragments dropped" } else { "fragments applied" });
            }
            self.state.applied = LogPoint { index: entry.index, term: entry.term };
            if is_member_change {
                let promised = wire::decode(&entry.context).expect("a leader encoded it");
                self.state.set_members(&self.group.apply_member_change(&entry), promised);
                if !self.descriptor().members().any(|member| member == host.id) {
                    self.group.sync_commit(host);
                    return ControlFlow::Break(Event::Obsolete);
                }
            } else if !data.is_empty() {
                let command = Command::decode(&data).expect("a leader encoded it");
                self.apply_command(command, host, &may_absorb)?;
            }
            // An effect may wait for any of a command's entries. If the fragments were dropped, the
            // effect waited in an earlier term than this entry's, and so it fails.
            for index in first..=entry.index {
                self.deferred.applied(LogPoint { index, term: entry.term }, &mut host.out);
            }
        }

        let applied = self.state.applied.index;
        self.group.applied(applied);
        self.group.era = self.state.eras.current();
        self.review_trust(host);
        self.safe.applied(applied);
        self.publish_safe_time();
        if self.descriptor().generation != generation {
            self.group.announce_commit();
            self.group.sync_commit(host);
            // Get the new descriptor to the engine in time for the flush that follows.
            host.out.engine.hurry(self.descriptor().id);
            self.events.push(Event::Reshaped);
        }
        ControlFlow::Continue(())
    }

    fn apply_command(
        &mut self,
        command: Command,
        host: &mut Host,
        may_absorb: impl Fn(&RangeState) -> bool,
    ) -> ControlFlow<Event> {
        let state = &mut self.state;
        let is_for_subsumed =
            matches!(command, Command::Offer | Command::AbortMerge | Command::Revival(_));
        assert!(!state.subsumed || is_for_subsumed, "a subsumed range logged {command:?}");
        match command {
            Command::Redo { opened, redo } => {
                // Bounds change only between tenures, so this also shows that every key is in
                // bounds.
                assert_eq!(state.opened, Some(opened), "work of a tenure that is not open");
                state.high = state.high.max(redo.high);
                state.eras.write(state.applied.index);
                if !redo.body.is_empty() && state.contents == Contents::Blank {
                    state.contents = Contents::Written;
                }
                state.horizon = state.horizon.max(redo.horizon);
                let changes = redo.apply_to(&mut state.locks);
                if !changes.is_empty() {
                    host.out.engine.change(state.descriptor.id, changes);
                }
            }
            Command::Open(proposed) | Command::OpenEra(proposed) => {
                if !matches!(command, Command::Open(_)) {
                    state.eras.begin(state.applied.index, proposed);
                }
                state.open(proposed);
                self.safe.opened(state.applied.index, state.high);
            }
            Command::Close(high) => state.close(high),
            Command::Ceiling(time) => state.ceiling = state.ceiling.max(time),
            Command::Pin => state.pin(),
            Command::Advance(contents) if state.contents.leads_to(contents) => {
                state.advance(contents);
                // History has changed, so historical reads must wait for the engine to get this
                // far.
                self.safe = SafeTime::new(state.applied.index, Timestamp::ZERO);
            }
            Command::Advance(_) => reached("restore overtaken by a write"),
            Command::Barrier => {}
            Command::Lanes(change) => state.lanes.apply(change),
            Command::Closed(time) => state.closed = state.closed.max(time),
            Command::Revival(step) => {
                if let Some(given_up) = state.apply_revival(step) {
                    host.give_up(given_up);
                }
            }
            Command::Adopt => state.end_licence(),
            Command::Resume(at) => state.resume(at),
            Command::Archive(step) => {
                let writes = state.archive.apply(step, &state.descriptor.span);
                writes.into_iter().for_each(|write| host.out.engine.push(write));
            }
            Command::Admit(admission) => {
                state.stores.admit(admission, &state.descriptor);
                let was = mem::replace(&mut self.group.disk, state.stores.disk(host));
                if was != Disk::Own && self.group.disk == Disk::Own {
                    reached("store admitted");
                    host.out.engine.hurry(state.descriptor.id);
                    self.events.push(Event::Admitted);
                } else if was == Disk::Own && self.group.disk != Disk::Own {
                    self.events.push(Event::Replaced(host.id, host.incarnation.store));
                }
            }
            Command::Subsume => {
                state.subsumed = true;
                self.subsumed_at = host.uptime;
            }
            Command::Offer => state.offer(),
            Command::AbortMerge => {
                reached(if state.offered {
                    "merge undone after a refusal"
                } else {
                    "merge undone"
                });
                state.abort_merge();
            }
            Command::Refuse(generation) => state.refused = state.refused.max(generation),
            Command::Split { at, id, pinned } => {
                reached(if at.at == Timestamp::MAX { "range split" } else { "history split" });
                let child = Child {
                    state: state.split(at, id, pinned),
                    safe_time: self.safe.reached().time,
                    confirmed: self.is_confirmed(),
                    leader: self.group.leader(),
                };
                // The halves share what was applied so far, so they must reach the engine together.
                [self.state.descriptor.id, id]
                    .into_iter()
                    .for_each(|half| host.out.engine.hurry(half));
                self.forget_size();
                self.events.push(Event::Split(Box::new(child)));
            }
            Command::Absorb(merge_data) if may_absorb(&merge_data.state) => {
                self.absorb(*merge_data, host)
            }
            Command::Absorb(_) => {
                reached("merge overtaken by a newer replica");
                return ControlFlow::Break(Event::Overtaken);
            }
        }
        ControlFlow::Continue(())
    }

    fn absorb(&mut self, MergeData { state: right, chunks }: MergeData, host: &mut Host) {
        reached("range absorbed");
        host.out.engine.push(Write::Clear(right.descriptor.span.clone()));
        chunks.into_iter().for_each(|chunk| host.out.engine.push(Write::Import(chunk)));
        self.events.push(Event::Absorbed(right.descriptor.clone()));
        self.state.absorb(right);
        self.safe = SafeTime::new(self.state.applied.index, Timestamp::ZERO);
        self.forget_size();
    }

    pub(super) fn forget_size(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.size = None;
        }
    }
}
