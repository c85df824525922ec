//! Replicas coming and going, and the logs that they leave or find.

use std::{collections::VecDeque, sync::Arc};

use tally_range::{Event, Replica};
use tally_storage::{LogPoint, LogWrite, StoredLog, Write};
use tally_types::{Descriptor, Map, RangeId, Span, probe::reached};

use super::Node;

const MOST_CONFIRMED: usize = 1024;

/// The logs of ranges that have no replica here. One may belong to a split that is about to be
/// applied again, or to a member that waits for a snapshot. The rest keep only their vote and their
/// end, in case the range comes back.
#[derive(Debug)]
pub(super) struct Shelf {
    logs: Map<RangeId, StoredLog>,
    /// Logs to empty once the engine batch that forgets their replica is flushed.
    doomed: Vec<(u64, RangeId)>,
    /// Until this log batch is done, the disk may lack entries that a shelved log lists.
    pub complete_after: u64,
    /// The last few confirmed replicas that were stopped.
    confirmed: VecDeque<Arc<Descriptor>>,
}

impl Shelf {
    pub fn new(logs: Vec<(RangeId, StoredLog)>) -> Self {
        let (doomed, complete_after, confirmed) = Default::default();
        Self { logs: logs.into_iter().collect(), doomed, complete_after, confirmed }
    }

    pub fn take(&mut self, range: RangeId) -> StoredLog {
        self.doomed.retain(|(_, doomed)| *doomed != range);
        self.logs.remove(&range).unwrap_or_default()
    }

    pub fn get(&self, range: RangeId) -> Option<&StoredLog> {
        self.logs.get(&range)
    }

    /// Whether `new` continues, or split from, a replica that was confirmed here. The node then
    /// knows of everything that it ever said about it.
    pub fn confirms(&self, new: &Descriptor) -> bool {
        self.confirmed
            .iter()
            .any(|old| old.generation <= new.generation && old.span.contains(&new.span.start))
    }

    /// Whether a replica that opened at `point` would have all that the node ever acknowledged.
    pub fn is_covered_by(&self, range: RangeId, point: LogPoint) -> bool {
        self.logs.get(&range).is_none_or(|log| {
            let last = log.last();
            (point.term, point.index) >= (last.term, last.index)
                || log.term_at(point.index) == Some(point.term)
        })
    }
}

impl Node {
    /// Brings the node into line with what has happened to a replica. The layout is made again only
    /// at the end, since it is whole only once every split and merge that was applied is seen to.
    pub(super) fn handle_events(&mut self, range: RangeId, events: Vec<Event>) {
        let (mut events, mut reshaped) = (events.into_iter(), false);
        while let Some(event) = events.next() {
            match event {
                Event::Elected => self.send_pulses(&[range]),
                Event::Opened => {
                    self.counters.leases_opened += 1;
                    self.announce(range);
                }
                Event::LeaseLost => self.counters.leases_lost += 1,
                Event::NeedsSnapshot(member) => self.offer_snapshot(range, member),
                Event::Reshaped => reshaped = true,
                Event::Split(child) => {
                    self.counters.splits += 1;
                    let id = child.state.descriptor.id;
                    let mut right =
                        Replica::from_split(*child, self.shelf.take(id), &mut self.host);
                    let events = right.take_events();
                    self.replicas.insert(right);
                    self.handle_events(id, events);
                }
                Event::Absorbed(right) => self.supersede(range, &right, events.as_slice()),
                Event::Overtaken => {
                    self.destroy(range);
                    // It is still a member, and others may count on the entries that it took.
                    self.shelf.doomed.retain(|(_, doomed)| *doomed != range);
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
                self.host.out.engine.push(Write::Clear(Span { start, end }));
            }
            self.forget(obsolete.id);
        }
    }

    /// Tells this node's router now, and the directory soon.
    fn announce(&mut self, range: RangeId) {
        self.replicas.routes_around(range).into_iter().for_each(|route| self.router.learn(route));
        self.directory.report_soon();
    }

    /// The replicas, other than that of `except`, that overlap `newer`.
    fn superseded_by(&self, newer: &Descriptor, except: RangeId) -> Vec<Arc<Descriptor>> {
        let here = self
            .replicas
            .iter()
            .map(Replica::descriptor)
            .chain(self.snapshots.installing_in(&newer.span));
        here.filter(|here| here.id != except && here.span.overlaps(&newer.span)).cloned().collect()
    }

    /// Removes a replica and its data.
    pub(super) fn destroy(&mut self, range: RangeId) {
        let Some(hosted) = self.replicas.get(range) else { return };
        reached("replica destroyed");
        self.host.out.engine.push(Write::Clear(hosted.replica.descriptor().span.clone()));
        self.forget(range);
        self.replicas.lay_out();
    }

    fn forget(&mut self, range: RangeId) {
        self.shelve(range);
        self.snapshots.cancel_install(range);
        self.host.out.engine.push(Write::State(range, None));
        self.shelf.doomed.push((self.engine.filling(), range));
        self.engine.flush_wanted = true;
    }

    /// Stops a replica, and touches nothing on disk.
    pub(super) fn shelve(&mut self, range: RangeId) {
        let Some(replica) = self.replicas.remove(range) else { return };
        if replica.is_confirmed() {
            self.shelf.confirmed.truncate(MOST_CONFIRMED);
            self.shelf.confirmed.push_front(replica.descriptor().clone());
        }
        self.shelf.logs.insert(range, replica.close(&mut self.host));
        let filling = &self.host.out.log;
        self.shelf.complete_after = filling.number - u64::from(filling.writes.is_empty());
    }

    pub(super) fn wipe_logs(&mut self) {
        for (_, range) in
            self.shelf.doomed.extract_if(.., |(batch, _)| *batch <= self.host.stores.flushed)
        {
            if let Some(log) = self.shelf.logs.get_mut(&range) {
                *log = log.emptied();
                self.host.out.log.writes.push((range, LogWrite::Reset(log.base)));
            }
        }
    }
}
