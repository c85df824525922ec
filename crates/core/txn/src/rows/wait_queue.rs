//! Wait queues: the writes that wait for a row, and who may go ahead of them.
//!
//! A row's queue is *open* at first: new writes that fit go straight past it. On a row that is
//! never idle, that could starve a waiting debit for ever. So a write can *close* the queue to
//! attempts younger than a *cutoff*, and the row then drains. `contention` says when.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{Action, Attempt, Key, Map, Patience, Uptime};

use super::work::Write;

/// The terms on which a queue is closed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Closure {
    /// The age of the attempt that closed it.
    pub by: Attempt,
    /// No intent on the row belongs to a younger attempt than this.
    pub cutoff: Attempt,
    pub since: Uptime,
    /// Whether the row's intents were all decided already, so that only their settling can help.
    pub awaits_settling: bool,
}

impl Closure {
    /// Whether the row may admit an action of an attempt of this age.
    pub fn lets_pass(self, age: Attempt, patience: Patience, action: &Action) -> bool {
        match patience {
            // Nobody waits for an attempt that has no intents, so it is held back however old.
            _ if patience.is_alone() && is_credit(action) => age == self.by,
            // If two closed rows pay each other, the row with the older waiter turns the other's
            // credits away. Were both to take them, neither could ever decline.
            Patience::Nobody if is_credit(action) => age <= self.by,
            // Some other row's queue may be closed until the older attempt ends.
            _ => age <= self.cutoff,
        }
    }

    /// Whether the queue stays closed until this write has its answer.
    fn is_for(self, queued: &Queued) -> bool {
        let Write { writer, op, .. } = &queued.write;
        self.lets_pass(queued.age, writer.priority().patience, &op.action)
    }
}

pub(super) fn is_credit(action: &Action) -> bool {
    action.delta() > 0
}

#[derive(Debug)]
struct Queued {
    age: Attempt,
    write: Write,
}

/// The writes that wait for one row. A queue is never empty.
#[derive(Debug, Default)]
struct WaitQueue {
    /// By attempt. A lone write counts as an attempt of its own.
    writes: BTreeMap<Attempt, Queued>,
    closure: Option<Closure>,
    /// How many of the writes the queue is closed for.
    closed_for: usize,
}

impl WaitQueue {
    fn is_closed_for(&self, queued: &Queued) -> bool {
        self.closure.is_some_and(|closure| closure.is_for(queued))
    }

    fn recount(&mut self) {
        self.closed_for = self.writes.values().filter(|it| self.is_closed_for(it)).count();
    }

    fn remove(&mut self, attempt: Attempt) -> Option<Write> {
        let queued = self.writes.remove(&attempt)?;
        self.closed_for -= usize::from(self.is_closed_for(&queued));
        Some(queued.write)
    }
}

/// The wait queues of all rows. Few rows have one.
#[derive(Debug, Default)]
pub(super) struct WaitQueues {
    queues: Map<Key, WaitQueue>,
    len: usize,
}

impl WaitQueues {
    /// How many writes wait.
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn closure(&self, key: &Key) -> Option<Closure> {
        self.queues.get(key)?.closure
    }

    pub fn has(&self, key: &Key) -> bool {
        self.queues.contains_key(key)
    }

    pub fn find(&self, key: &Key, attempt: Attempt) -> Option<&Write> {
        Some(&self.queues.get(key)?.writes.get(&attempt)?.write)
    }

    /// Adds a write, and closes the queue if it is open and is given a `closure`. Returns the
    /// earlier copy of the write that it replaces, if any.
    pub fn join(
        &mut self,
        attempt: Attempt,
        write: Write,
        closure: Option<Closure>,
    ) -> Option<Write> {
        let queue = self.queues.entry(write.op.key.clone()).or_default();
        if queue.closure.is_none() && closure.is_some() {
            queue.closure = closure;
            queue.recount();
        }
        let copy = queue.remove(attempt);
        let queued = Queued { age: write.writer.priority().age(attempt), write };
        queue.closed_for += usize::from(queue.is_closed_for(&queued));
        queue.writes.insert(attempt, queued);
        self.len += usize::from(copy.is_none());
        copy
    }

    pub fn leave(&mut self, key: &Key, attempt: Attempt) -> Option<Write> {
        let queue = self.queues.get_mut(key)?;
        let write = queue.remove(attempt)?;
        self.len -= 1;
        if queue.writes.is_empty() {
            self.queues.remove(key);
        }
        Some(write)
    }

    /// Whether the queue is closed, though all the writes that it was closed for have left.
    pub fn is_closed_for_nobody(&self, key: &Key) -> bool {
        self.queues.get(key).is_some_and(|queue| queue.closure.is_some() && queue.closed_for == 0)
    }

    /// Removes a whole queue, and returns its writes, oldest first.
    pub fn take(&mut self, key: &Key) -> Vec<Write> {
        let mut writes =
            Vec::from_iter(self.queues.remove(key).unwrap_or_default().writes.into_values());
        self.len -= writes.len();
        writes.sort_by_key(|queued| queued.age);
        writes.into_iter().map(|queued| queued.write).collect()
    }

    /// Takes out the writes that have waited for `timeout`.
    pub fn take_overdue(&mut self, now: Uptime, timeout: Duration) -> Vec<Write> {
        let mut overdue = Vec::new();
        self.queues.retain(|_, queue| {
            let late = queue.writes.extract_if(.., |_, it| now - it.write.since >= timeout);
            overdue.extend(late.map(|(_, queued)| queued.write));
            queue.recount();
            !queue.writes.is_empty()
        });
        self.len -= overdue.len();
        overdue
    }

    pub fn into_writes(self) -> impl Iterator<Item = Write> {
        self.queues.into_values().flat_map(|queue| queue.writes.into_values()).map(|it| it.write)
    }
}
