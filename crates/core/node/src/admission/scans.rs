//! Fair queueing for clients' scans, in front of the storage engine.
//!
//! A scan costs its sender a few bytes, and can cost the engine a second. The engine's queues are
//! first in, first out, and give nothing back. So only a few scans are at the engine, and the rest
//! wait here: each origin in a queue of its own, served in turn, and only for as long as a sender
//! waits for a copy. The node's own scans do not come here.

use std::collections::{BTreeMap, VecDeque};

use tally_txn::Origin;
use tally_types::Uptime;

use super::limits::{
    MAX_QUEUED_SCANS, MAX_QUEUED_SCANS_PER_ORIGIN, MAX_RUNNING_SCANS, MAX_RUNNING_SCANS_PER_ORIGIN,
    SCAN_QUEUE_TIMEOUT,
};

#[derive(Debug)]
pub(crate) struct ScanQueue<T> {
    flows: BTreeMap<Origin, Flow<T>>,
    /// The origins that have a scan waiting and may run another, in the order of their turns.
    turns: VecDeque<Origin>,
    running: usize,
    waiting: usize,
}

#[derive(Debug)]
struct Flow<T> {
    running: usize,
    waiting: VecDeque<(Uptime, T)>,
}

/// What to do with a scan that has left the queue.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Dequeued<T> {
    /// Give it to the engine, and call [`ScanQueue::finish`] when the engine is done with it.
    Start(T),
    Refuse(T),
}

impl<T> Flow<T> {
    fn wants_turn(&self) -> bool {
        !self.waiting.is_empty() && self.running < MAX_RUNNING_SCANS_PER_ORIGIN
    }
}

impl<T> ScanQueue<T> {
    pub fn new() -> Self {
        Self { flows: BTreeMap::new(), turns: VecDeque::new(), running: 0, waiting: 0 }
    }

    /// Takes a scan, or gives it back if there is no room. An origin always has room for a few.
    pub fn push(&mut self, now: Uptime, origin: Origin, scan: T) -> Result<(), T> {
        let waiting = self.flows.get(&origin).map_or(0, |flow| flow.waiting.len());
        let is_crowded = self.waiting >= MAX_QUEUED_SCANS;
        let limit =
            if is_crowded { MAX_RUNNING_SCANS_PER_ORIGIN } else { MAX_QUEUED_SCANS_PER_ORIGIN };
        if waiting >= limit {
            return Err(scan);
        }
        self.waiting += 1;
        self.change(origin, |flow| flow.waiting.push_back((now, scan)));
        Ok(())
    }

    /// The next scan whose turn has come.
    pub fn pop(&mut self, now: Uptime) -> Option<Dequeued<T>> {
        if self.running >= MAX_RUNNING_SCANS {
            return None;
        }
        let origin = self.turns.pop_front()?;
        let flow = self.flows.get_mut(&origin).expect("it wants a turn");
        let (arrived, scan) = flow.waiting.pop_front().expect("it wants a turn");
        let is_wanted = now - arrived < SCAN_QUEUE_TIMEOUT;
        flow.running += usize::from(is_wanted);
        self.running += usize::from(is_wanted);
        self.waiting -= 1;
        if flow.wants_turn() {
            self.turns.push_back(origin);
        } else if flow.running == 0 {
            self.flows.remove(&origin);
        }
        Some(if is_wanted { Dequeued::Start(scan) } else { Dequeued::Refuse(scan) })
    }

    /// Notes that the engine is done with a scan of `origin`.
    pub fn finish(&mut self, origin: Origin) {
        self.running -= 1;
        self.change(origin, |flow| flow.running -= 1);
    }

    fn change(&mut self, origin: Origin, change: impl FnOnce(&mut Flow<T>)) {
        let flow = self.flows.entry(origin).or_insert(Flow { running: 0, waiting: [].into() });
        let had_turn = flow.wants_turn();
        change(flow);
        if flow.wants_turn() && !had_turn {
            self.turns.push_back(origin);
        } else if flow.running == 0 && flow.waiting.is_empty() {
            self.flows.remove(&origin);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use super::*;

    const NOW: Uptime = Uptime::ZERO;

    /// Queues scans that carry their client's number, until one is refused.
    fn flood(queue: &mut ScanQueue<u64>, client: u64) -> usize {
        iter::from_fn(|| queue.push(NOW, Origin::Client(client), client).ok()).count()
    }

    #[test]
    fn a_flood_holds_few_places_at_the_engine_and_others_pass_it() {
        let mut queue = ScanQueue::new();
        assert_eq!(flood(&mut queue, 1), MAX_QUEUED_SCANS_PER_ORIGIN);
        assert_eq!(iter::from_fn(|| queue.pop(NOW)).count(), MAX_RUNNING_SCANS_PER_ORIGIN);
        queue.push(NOW, Origin::Client(2), 2).unwrap();
        assert_eq!(queue.pop(NOW), Some(Dequeued::Start(2)));
    }

    #[test]
    fn many_floods_take_turns_with_everybody_else() {
        const FLOODS: u64 = 100;
        let mut queue = ScanQueue::new();
        let queued: usize = (0..FLOODS).map(|client| flood(&mut queue, client)).sum();
        assert!(queued <= MAX_QUEUED_SCANS + FLOODS as usize * MAX_RUNNING_SCANS_PER_ORIGIN);
        queue.push(NOW, Origin::Client(FLOODS), FLOODS).unwrap();
        for client in 0..=FLOODS {
            assert_eq!(queue.pop(NOW), Some(Dequeued::Start(client)));
            queue.finish(Origin::Client(client));
        }
        assert_eq!(iter::from_fn(|| queue.pop(NOW)).count(), MAX_RUNNING_SCANS);
    }

    #[test]
    fn a_scan_that_nobody_waits_for_any_more_never_runs() {
        let mut queue = ScanQueue::new();
        let queued = flood(&mut queue, 1);
        let dequeued = Vec::from_iter(iter::from_fn(|| queue.pop(NOW + SCAN_QUEUE_TIMEOUT)));
        assert_eq!(dequeued.len(), queued);
        assert!(dequeued.iter().all(|it| *it == Dequeued::Refuse(1)) && queue.flows.is_empty());
    }

    /// The node cannot tell that these sessions, which one connection can carry, are one client's.
    #[test]
    #[should_panic(expected = "the other client's scan never got its turn")]
    fn known_issue_56_a_client_with_many_sessions_leaves_others_their_turn() {
        const SESSIONS: u64 = 12_000;
        const SCAN_TIME: Duration = Duration::from_millis(5);
        let (mut queue, mut now) = (ScanQueue::new(), NOW);
        for client in 0..=SESSIONS {
            queue.push(now, Origin::Client(client), client).unwrap();
        }
        while let Some(Dequeued::Start(client)) = queue.pop(now) {
            if client == SESSIONS {
                return;
            }
            queue.finish(Origin::Client(client));
            now = now + SCAN_TIME;
        }
        panic!("the other client's scan never got its turn");
    }
}
