//! The replicated state machine: applies committed log entries.

use std::{mem, ops::ControlFlow};

use bytes::Bytes;
use raft::eraftpb::EntryType;
use tally_storage::{Entry, LogPoint};
use tally_types::{Timestamp, testhooks::reached, wire};

use super::Replica;
use crate::{
    Child, Command, Disk, Event, Host, RangeState, safe_time::SafeTime, transition::Transition,
};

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
        self.state.eras.prefetch();
        self.state.locks.prefetch();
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
                let promised = wire::decode(&entry.context).expect(wire::ANOTHER_FORMAT);
                self.state.set_members(&self.group.apply_member_change(&entry), promised);
                self.review_regions(host);
                if !self.descriptor().members().any(|member| member == host.id) {
                    self.group.sync_commit(host);
                    return ControlFlow::Break(Event::Obsolete);
                }
            } else if !data.is_empty() {
                let command = Command::decode(&data).expect(wire::ANOTHER_FORMAT);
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
        if matches!(&command, Command::Absorb(merge_data) if !may_absorb(&merge_data.state)) {
            reached("merge overtaken by a newer replica");
            return ControlFlow::Break(Event::Overtaken);
        }
        if let Some(transition) = self.state.apply(command, &mut host.out.engine) {
            self.follow(transition, host);
        }
        ControlFlow::Continue(())
    }

    fn follow(&mut self, transition: Transition, host: &mut Host) {
        let (range, applied) = (self.descriptor().id, self.state.applied.index);
        match transition {
            Transition::Opened => {
                mem::take(&mut self.warm_rows);
                self.safe.opened(applied, self.state.high);
            }
            // History has changed, so historical reads must wait for the engine to get this far.
            Transition::Advanced => self.safe = SafeTime::new(applied, Timestamp::ZERO),
            Transition::Evictable => self.events.push(Event::Evictable),
            Transition::Admission => {
                let was = mem::replace(&mut self.group.disk, self.state.stores.disk(host));
                if was != Disk::Own && self.group.disk == Disk::Own {
                    reached("store admitted");
                    host.out.engine.hurry(range);
                    self.events.push(Event::Admitted);
                } else if was == Disk::Own && self.group.disk != Disk::Own {
                    self.events.push(Event::Replaced(host.id, host.incarnation.store));
                }
            }
            Transition::CommitRule => self.review_regions(host),
            Transition::GaveUp(span) => host.give_up(span),
            Transition::Subsumed => self.subsumed_at = host.uptime,
            Transition::Split(state) => {
                // The halves share what was applied so far, so they must reach the engine together.
                host.out.engine.hurry(range);
                host.out.engine.hurry(state.descriptor.id);
                self.forget_size();
                let proposer = self.leader.as_mut().filter(|it| it.term == self.state.applied.term);
                let warm_rows = proposer.map(|it| it.warm_rows.split_off(&state.descriptor.span));
                self.events.push(Event::Split(Box::new(Child {
                    state: *state,
                    safe_time: self.safe.reached().time,
                    confirmed: self.is_confirmed(),
                    leader: self.group.leader(),
                    warm_rows: warm_rows.unwrap_or_default(),
                })));
            }
            Transition::Absorbed(right) => {
                self.events.push(Event::Absorbed(right));
                self.safe = SafeTime::new(applied, Timestamp::ZERO);
                self.forget_size();
            }
        }
    }

    pub(super) fn forget_size(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.size = None;
        }
    }
}
