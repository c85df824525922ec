//! The receiver's side of a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use tally_range::{RangeState, Replica, Standing};
use tally_storage::{Answer, Handle, LogPoint, Query, Write};
use tally_types::{Descriptor, NodeId, RangeId, Uptime, probe::reached, wire};

use super::{MOST_AT_ONCE, STALLED};
use crate::{
    frame::SnapshotStep,
    node::{Node, queries::Job},
};

#[derive(Debug)]
pub(super) struct Incoming {
    range: RangeId,
    area: Handle,
    /// The number of the next chunk.
    number: u64,
    /// When it was asked for; `None` while the engine stages the one before.
    asked: Option<Uptime>,
    state: Option<Bytes>,
}

/// A snapshot that the engine is swapping in. Its replica opens once that is flushed, since the
/// old log must last until the new state can stand without it.
#[derive(Debug)]
pub(super) struct Installing {
    pub state: RangeState,
    batch: u64,
    /// That of the replica which it replaces, since that one has forgotten nothing.
    standing: Option<Standing>,
}

impl Node {
    pub(super) fn offered(
        &mut self,
        from: NodeId,
        id: u64,
        descriptor: Arc<Descriptor>,
        applied: LogPoint,
    ) {
        let incoming = &self.snapshots.incoming;
        if incoming.contains_key(&(from, id)) {
            return;
        }
        let busy = incoming.len() >= MOST_AT_ONCE
            || incoming.values().any(|other| other.range == descriptor.id);
        if busy || !self.has_room_for(&descriptor, applied) {
            return self.post.to(from).snapshots.push((id, SnapshotStep::End));
        }
        let (range, area, asked) =
            (descriptor.id, self.queries.new_handle(), Some(self.host.uptime));
        self.snapshots
            .incoming
            .insert((from, id), Incoming { range, area, number: 0, asked, state: None });
        self.post.to(from).snapshots.push((id, SnapshotStep::Next(0)));
    }

    /// Whether the snapshot would replace only what is of no more use.
    fn has_room_for(&self, new: &Descriptor, applied: LogPoint) -> bool {
        let needed = match self.replicas.get(new.id) {
            Some(hosted) => !hosted.replica.holds(applied),
            None => {
                self.shelf.is_covered_by(new.id, applied)
                    && self.shelf.complete_after <= self.log.last_done
            }
        };
        // An older range that starts inside the new one was absorbed. One that starts before it
        // has yet to apply the split, and may be needed by its own group.
        let obsolete = |here: &Arc<Descriptor>| {
            here.id == new.id
                || (here.generation < new.generation && new.span.contains(&here.span.start))
        };
        needed
            && new.members().any(|member| member == self.host.id)
            && self.replicas.layout().overlapping(new).all(obsolete)
            && self.snapshots.installing_in(&new.span).next().is_none()
    }

    pub(super) fn stage(
        &mut self,
        from: NodeId,
        id: u64,
        number: u64,
        chunk: Bytes,
        state: Option<Bytes>,
    ) {
        let incoming = self.snapshots.incoming.get_mut(&(from, id));
        let Some(incoming) = incoming.filter(|next| next.number == number && next.asked.is_some())
        else {
            return;
        };
        (incoming.number, incoming.asked, incoming.state) = (number + 1, None, state);
        self.queries.ask(Query::Stage { area: incoming.area, chunk }, Job::Stage(from, id));
    }

    pub(in crate::node) fn staged(&mut self, from: NodeId, id: u64, answer: &Answer) {
        let Some(mut incoming) = self.snapshots.incoming.remove(&(from, id)) else { return };
        let staged = *answer == Answer::Staged;
        if staged && incoming.state.is_none() {
            incoming.asked = Some(self.host.uptime);
            self.post.to(from).snapshots.push((id, SnapshotStep::Next(incoming.number)));
            self.snapshots.incoming.insert((from, id), incoming);
            return;
        }
        self.post.to(from).snapshots.push((id, SnapshotStep::End));
        let state = incoming
            .state
            .filter(|_| staged)
            .and_then(|state| wire::decode::<RangeState>(&state).ok());
        match state.filter(|state| self.has_room_for(&state.descriptor, state.applied)) {
            Some(state) => self.install(state, incoming.area),
            None => self.host.out.engine.push(Write::Release(incoming.area)),
        }
    }

    fn install(&mut self, state: RangeState, staged: Handle) {
        let range = state.descriptor.id;
        let mut clear = state.descriptor.span.clone();
        let here: Vec<_> = self.replicas.layout().overlapping(&state.descriptor).cloned().collect();
        for old in here {
            if old.id == range {
                reached("snapshot replaced a replica");
                clear.end = clear.end.max(old.span.end.clone());
            } else {
                reached("snapshot replaced an absorbed range");
                self.destroy(old.id);
            }
        }
        self.cut_engine_batch(|_| true);
        let standing = self.replicas.get(range).map(|old| old.replica.standing());
        self.shelve(range);
        self.replicas.lay_out();
        let install = Write::Install { range, state: state.encode(), clear, staged };
        self.snapshots.installing.push(Installing {
            state,
            batch: self.engine.filling(),
            standing,
        });
        self.engine.cut(vec![install], true, self.host.uptime);
    }

    pub(in crate::node) fn finish_installs(&mut self) {
        let flushed = self.host.stores.flushed;
        for Installing { state, standing, .. } in
            self.snapshots.installing.extract_if(.., |next| next.batch <= flushed)
        {
            self.counters.snapshots += 1;
            let log = self.shelf.take(state.descriptor.id);
            let standing =
                standing.unwrap_or_else(|| match self.shelf.confirms(&state.descriptor) {
                    true => Standing::Confirmed,
                    false => Standing::on_opening(&self.host),
                });
            self.replicas.insert(Replica::open(state, log, standing, &mut self.host));
            self.replicas.lay_out();
        }
    }

    pub(super) fn tick_incoming(&mut self) {
        let now = self.host.uptime;
        let stalled =
            |_: &_, incoming: &mut Incoming| incoming.asked.is_some_and(|at| now - at > STALLED);
        for (_, incoming) in self.snapshots.incoming.extract_if(.., stalled) {
            self.host.out.engine.push(Write::Release(incoming.area));
        }
    }
}
