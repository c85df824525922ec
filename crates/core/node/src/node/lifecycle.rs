//! Replicas coming and going, as their ranges split, merge and move away.

use std::sync::Arc;

use tally_range::{Event, Replica};
use tally_storage::Write;
use tally_types::{Descriptor, Failure, RangeId, Response, Span, testhooks::reached};

use super::{Node, effects::RequestPurpose};
use crate::{
    Halt,
    replicas::snapshot::{MergeId, MergePurpose, MergeRequest},
};

impl Node {
    /// Brings the node into line with what has happened to a replica. The layout is rebuilt only at
    /// the end, since it is consistent only once every split and merge that was applied is handled.
    pub(super) fn handle_events(&mut self, range: RangeId, events: Vec<Event>) {
        let (mut events, mut reshaped) = (events.into_iter(), false);
        while let Some(event) = events.next() {
            match event {
                Event::Elected => _ = self.send_heartbeats(&[range]),
                Event::Opened => {
                    self.counters.leases_opened += 1;
                    self.announce(range);
                }
                Event::LeaseLost => self.counters.leases_lost += 1,
                Event::NeedsSnapshot(member) => self.offer_snapshot_as_leader(range, member),
                Event::Reshaped => reshaped = true,
                Event::Admitted | Event::Evictable => self.engine.flush_wanted = true,
                Event::Replaced(node, _) if node == self.host.id => self.guard.stop(Halt::Replaced),
                Event::Replaced(peer, store) => self.guard.identity.dismiss(peer, store),
                Event::Split(child) => {
                    self.counters.splits += 1;
                    let id = child.state.descriptor.id;
                    let mut right =
                        Replica::from_split(*child, self.stopped.take(id), &mut self.host);
                    let events = right.take_events();
                    self.replicas.insert(right);
                    self.guard.recovery.split_off(id);
                    self.handle_events(id, events);
                }
                Event::Absorbed(right) => self.supersede(range, &right, events.as_slice()),
                Event::Overtaken => {
                    self.destroy(range);
                    // The node is still a member, and others may count on the entries in its log.
                    self.stopped.cancel_log_reset(range);
                }
                Event::Obsolete => {
                    self.announce(range);
                    self.destroy(range);
                }
            }
        }
        if reshaped {
            self.replicas.lay_out();
            self.engine.flush_wanted = true;
            self.announce(range);
        }
    }

    /// Drops the replicas that `range` made obsolete by absorbing `right`. Their data has been
    /// replaced as far as `right` reached, or as far as a merge among the `later` events did, since
    /// those have been applied already. Only what lies beyond that is cleared.
    fn supersede(&mut self, range: RangeId, right: &Descriptor, later: &[Event]) {
        self.counters.merges += 1;
        let ends = later.iter().filter_map(|event| match event {
            Event::Absorbed(next) => Some(&next.span.end),
            _ => None,
        });
        let replaced = ends.fold(&right.span.end, Ord::max);
        for obsolete in self.superseded_by(right, range) {
            if right.span.end < *replaced.min(&obsolete.span.end) {
                reached("two merges replace one replica");
            }
            let (start, end) = (replaced.clone(), obsolete.span.end.clone());
            if start < end {
                self.host.give_up(Span { start, end });
            }
            self.forget(obsolete.id);
        }
    }

    /// Tells this node's router now, and the directory soon.
    fn announce(&mut self, range: RangeId) {
        self.replicas.routes_around(range).into_iter().for_each(|route| self.router.learn(route));
        self.reporter.report_soon();
    }

    /// The replicas, other than that of `except`, that overlap `newer`.
    fn superseded_by(&self, newer: &Descriptor, except: RangeId) -> Vec<Arc<Descriptor>> {
        let here = self
            .replicas
            .iter()
            .map(Replica::descriptor)
            .chain(self.stopped.installing_in(&newer.span));
        here.filter(|here| here.id != except && here.span.overlaps(&newer.span)).cloned().collect()
    }

    pub(super) fn advance_merges(&mut self) {
        let (snapshots, context) = &mut self.snapshots_and_context();
        for MergeRequest { purpose, request, timeout } in snapshots.merges.advance(context) {
            self.send(request, timeout, RequestPurpose::Merge(purpose));
        }
    }

    /// A request to a subsumed range's left neighbour has ended.
    pub(super) fn heard_of_merge(
        &mut self,
        purpose: MergePurpose,
        result: Result<Response, Failure>,
    ) {
        let Some(MergeId { range, generation }) = self.snapshots.merges.heard(purpose, result)
        else {
            return;
        };
        if self.replica(range).is_some_and(|replica| replica.is_subsumed_at(generation)) {
            self.destroy(range);
        }
    }

    /// Removes a replica and its data.
    pub(super) fn destroy(&mut self, range: RangeId) {
        let Some(replica) = self.replicas.replica(range) else { return };
        reached("replica destroyed");
        self.host.give_up(replica.descriptor().span.clone());
        self.forget(range);
        self.replicas.lay_out();
    }

    fn forget(&mut self, range: RangeId) {
        if let Some(replica) = self.replicas.remove(range) {
            self.stopped.put(replica, &mut self.host);
        }
        self.host.out.engine.push(Write::State(range, None));
        self.stopped.schedule_log_reset(range, self.engine.filling());
        self.engine.flush_wanted = true;
    }
}
