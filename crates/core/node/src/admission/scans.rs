//! Hierarchical fair queueing for clients' scans, in front of the storage engine.
//!
//! A scan costs its sender a few bytes, and can cost the engine a second. The engine's queues are
//! first in, first out, and give nothing back. So only a few scans are at the engine, and the rest
//! wait here. The scans of one connection are a *flow*, with a queue of its own. Owners, such as
//! tokens, are served in turn, and so are each owner's flows. So a client gains nothing on others by
//! opening more sessions or connections.
//!
//! A scan waits only for as long as its session lasts and its sender waits for a copy. The node's own
//! scans do not come here.

use std::collections::{BTreeMap, VecDeque};

use tally_txn::Origin;
use tally_types::Uptime;

use super::limits::{
    MAX_QUEUED_SCANS, MAX_QUEUED_SCANS_PER_FLOW, MAX_RUNNING_SCANS, MAX_RUNNING_SCANS_PER_FLOW,
    SCAN_QUEUE_TIMEOUT,
};
use crate::{ClientId, Requester};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlowId {
    pub owner: Owner,
    connection: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    /// As in a [`Requester`].
    Named(u64),
    /// A relay, or a session of a driver that does not say whose its sessions are.
    Unnamed(Origin),
}

/// Who is behind each open session. `None` until the driver has told of one.
#[derive(Debug, Default)]
pub(crate) struct Sessions(Option<BTreeMap<ClientId, Requester>>);

impl Sessions {
    pub fn open(&mut self, client: ClientId, requester: Requester) {
        self.0.get_or_insert_default().insert(client, requester);
    }

    pub fn close(&mut self, client: ClientId) {
        self.0.get_or_insert_default().remove(&client);
    }

    /// The flow of `origin`'s scans, unless it is a session that has ended.
    pub fn flow_of(&self, origin: Origin) -> Option<FlowId> {
        let (Origin::Client(client), Some(open)) = (origin, &self.0) else {
            return Some(FlowId { owner: Owner::Unnamed(origin), connection: 0 });
        };
        let Requester { owner, connection } = *open.get(&ClientId(client))?;
        Some(FlowId { owner: Owner::Named(owner), connection })
    }
}

#[derive(Debug)]
pub(crate) struct ScanQueue<T> {
    flows: BTreeMap<FlowId, Flow<T>>,
    /// The flows that have a scan waiting and may run another.
    turns: Turns,
    running: usize,
    waiting: usize,
}

#[derive(Debug)]
struct Flow<T> {
    running: usize,
    waiting: VecDeque<(Uptime, T)>,
}

/// A round robin of owners, each with a round robin of its connections.
#[derive(Debug, Default)]
struct Turns {
    owners: VecDeque<Owner>,
    connections: BTreeMap<Owner, VecDeque<u64>>,
}

/// What to do with a scan that has left the queue.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Dequeued<T> {
    /// Give it to the engine, and call [`ScanQueue::finish`] when the engine is done with it.
    Start(FlowId, T),
    Refuse(T),
}

impl<T> Flow<T> {
    fn wants_turn(&self) -> bool {
        !self.waiting.is_empty() && self.running < MAX_RUNNING_SCANS_PER_FLOW
    }
}

impl Turns {
    fn push(&mut self, FlowId { owner, connection }: FlowId) {
        let connections = self.connections.entry(owner).or_default();
        if connections.is_empty() {
            self.owners.push_back(owner);
        }
        connections.push_back(connection);
    }

    fn pop(&mut self) -> Option<FlowId> {
        let owner = self.owners.pop_front()?;
        let connections = self.connections.get_mut(&owner).expect("it has a turn");
        let connection = connections.pop_front().expect("it has a turn");
        if connections.is_empty() {
            self.connections.remove(&owner);
        } else {
            self.owners.push_back(owner);
        }
        Some(FlowId { owner, connection })
    }
}

impl<T> ScanQueue<T> {
    pub fn new() -> Self {
        Self { flows: BTreeMap::new(), turns: Turns::default(), running: 0, waiting: 0 }
    }

    /// Takes a scan, or gives it back if there is no room. A flow always has room for a few.
    pub fn push(&mut self, now: Uptime, id: FlowId, scan: T) -> Result<(), T> {
        let waiting = self.flows.get(&id).map_or(0, |flow| flow.waiting.len());
        let is_crowded = self.waiting >= MAX_QUEUED_SCANS;
        let limit = if is_crowded { MAX_RUNNING_SCANS_PER_FLOW } else { MAX_QUEUED_SCANS_PER_FLOW };
        if waiting >= limit {
            return Err(scan);
        }
        self.waiting += 1;
        self.change(id, |flow| flow.waiting.push_back((now, scan)));
        Ok(())
    }

    /// The next scan whose turn has come. `has_session` says whether its session is still open.
    pub fn pop(&mut self, now: Uptime, has_session: impl Fn(&T) -> bool) -> Option<Dequeued<T>> {
        if self.running >= MAX_RUNNING_SCANS {
            return None;
        }
        let id = self.turns.pop()?;
        let flow = self.flows.get_mut(&id).expect("it wants a turn");
        let (arrived, scan) = flow.waiting.pop_front().expect("it wants a turn");
        let is_wanted = now - arrived < SCAN_QUEUE_TIMEOUT && has_session(&scan);
        flow.running += usize::from(is_wanted);
        self.running += usize::from(is_wanted);
        self.waiting -= 1;
        if flow.wants_turn() {
            self.turns.push(id);
        } else if flow.running == 0 {
            self.flows.remove(&id);
        }
        Some(if is_wanted { Dequeued::Start(id, scan) } else { Dequeued::Refuse(scan) })
    }

    /// Notes that the engine is done with a scan of that flow.
    pub fn finish(&mut self, id: FlowId) {
        self.running -= 1;
        self.change(id, |flow| flow.running -= 1);
    }

    fn change(&mut self, id: FlowId, change: impl FnOnce(&mut Flow<T>)) {
        let flow = self.flows.entry(id).or_insert(Flow { running: 0, waiting: [].into() });
        let had_turn = flow.wants_turn();
        change(flow);
        if flow.wants_turn() && !had_turn {
            self.turns.push(id);
        } else if flow.running == 0 && flow.waiting.is_empty() {
            self.flows.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use super::*;

    const NOW: Uptime = Uptime::ZERO;

    /// The one flow of a client that has a token to itself.
    fn flow(client: u64) -> FlowId {
        FlowId { owner: Owner::Named(client), connection: client }
    }

    /// Queues scans that carry their client's number, until one is refused.
    fn flood(queue: &mut ScanQueue<u64>, client: u64) -> usize {
        iter::from_fn(|| queue.push(NOW, flow(client), client).ok()).count()
    }

    fn pop(queue: &mut ScanQueue<u64>, now: Uptime) -> Option<Dequeued<u64>> {
        queue.pop(now, |_| true)
    }

    #[test]
    fn a_flood_holds_few_places_at_the_engine_and_others_pass_it() {
        let mut queue = ScanQueue::new();
        assert_eq!(flood(&mut queue, 1), MAX_QUEUED_SCANS_PER_FLOW);
        assert_eq!(iter::from_fn(|| pop(&mut queue, NOW)).count(), MAX_RUNNING_SCANS_PER_FLOW);
        queue.push(NOW, flow(2), 2).unwrap();
        assert_eq!(pop(&mut queue, NOW), Some(Dequeued::Start(flow(2), 2)));
    }

    #[test]
    fn many_floods_take_turns_with_everybody_else() {
        const FLOODS: u64 = 100;
        let mut queue = ScanQueue::new();
        let queued: usize = (0..FLOODS).map(|client| flood(&mut queue, client)).sum();
        assert!(queued <= MAX_QUEUED_SCANS + FLOODS as usize * MAX_RUNNING_SCANS_PER_FLOW);
        queue.push(NOW, flow(FLOODS), FLOODS).unwrap();
        for client in 0..=FLOODS {
            assert_eq!(pop(&mut queue, NOW), Some(Dequeued::Start(flow(client), client)));
            queue.finish(flow(client));
        }
        assert_eq!(iter::from_fn(|| pop(&mut queue, NOW)).count(), MAX_RUNNING_SCANS);
    }

    #[test]
    fn a_scan_that_nobody_waits_for_any_more_never_runs() {
        let mut queue = ScanQueue::new();
        let queued = flood(&mut queue, 1);
        let dequeued = Vec::from_iter(iter::from_fn(|| pop(&mut queue, NOW + SCAN_QUEUE_TIMEOUT)));
        assert_eq!(dequeued.len(), queued);
        assert!(dequeued.iter().all(|it| *it == Dequeued::Refuse(1)) && queue.flows.is_empty());
    }

    #[test]
    fn a_scan_whose_session_has_ended_never_runs() {
        let (mut queue, mut sessions) = (ScanQueue::new(), Sessions::default());
        for client in [1, 2] {
            sessions.open(ClientId(client), Requester { owner: 0, connection: 0 });
            queue.push(NOW, sessions.flow_of(Origin::Client(client)).unwrap(), client).unwrap();
        }
        sessions.close(ClientId(1));
        let has_session = |client: &u64| sessions.flow_of(Origin::Client(*client)).is_some();
        let dequeued = Vec::from_iter(iter::from_fn(|| queue.pop(NOW, has_session)));
        assert!(matches!(dequeued[..], [Dequeued::Refuse(1), Dequeued::Start(_, 2)]));
    }

    /// The other client has another token, or else only another connection.
    #[test]
    fn a_client_with_many_sessions_leaves_others_their_turn() {
        const SESSIONS: u64 = 12_000;
        const SCAN_TIME: Duration = Duration::from_millis(5);
        for (connections, others_token) in [(1, 0), (1, 1), (SESSIONS, 1)] {
            let (mut queue, mut sessions, mut now) = (ScanQueue::new(), Sessions::default(), NOW);
            for client in 0..=SESSIONS {
                let requester = match client {
                    SESSIONS => Requester { owner: others_token, connection: SESSIONS },
                    _ => Requester { owner: 0, connection: client % connections },
                };
                sessions.open(ClientId(client), requester);
                let pushed =
                    queue.push(now, sessions.flow_of(Origin::Client(client)).unwrap(), client);
                assert!(pushed.is_ok() || client < SESSIONS);
            }
            let mut started = iter::from_fn(|| {
                let Dequeued::Start(flow, client) = pop(&mut queue, now)? else { return None };
                queue.finish(flow);
                now = now + SCAN_TIME;
                Some(client)
            });
            assert_eq!(started.position(|client| client == SESSIONS), Some(1));
        }
    }
}
