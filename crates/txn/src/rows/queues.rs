//! Queues for exclusive row locks. The oldest attempt goes first, and a hand-over costs O(log n).

use std::{collections::BTreeMap, mem};

use tally_types::{Attempt, Key, Op, Rejection, Uptime, Vote};

use super::{Fate, PATIENCE, Rows, Writer};
use crate::{Turn, outbox::Outbox};

/// A prepare that was sent twice is here twice.
pub(super) type Queue = BTreeMap<Attempt, Vec<(Writer, Op)>>;

impl Rows {
    /// Gives a row that has become free to whoever is next.
    pub(super) fn grant(&mut self, turn: &mut Turn, key: &Key, out: &mut Outbox) {
        while let Some(queue) = self.queues.get_mut(key) {
            let timeline = self.cache.get(key).and_then(|row| row.timeline.as_ref());
            if timeline.is_some_and(|timeline| timeline.escrow.holders > 0) {
                return;
            }
            let Some((_, copies)) = queue.pop_first() else {
                self.queues.remove(key);
                return;
            };
            // As in Spanner, where a transfer reads under its locks and is stamped only then.
            if *crate::variant::HELD {
                let row = self.cache.fetch(key, out);
                row.floor = row.floor.max(turn.clock.latest);
            }
            for (writer, op) in copies {
                self.waiters -= 1;
                self.attempt(turn, writer, &op, turn.uptime, out);
            }
        }
    }

    /// Takes an aborted attempt out of a queue.
    pub(super) fn dequeue(&mut self, key: &Key, attempt: Attempt, out: &mut Outbox) {
        let copies = self.queues.get_mut(key).and_then(|queue| queue.remove(&attempt));
        for (writer, _) in copies.into_iter().flatten() {
            self.waiters -= 1;
            writer.vote(Vote::Unprepared, out);
        }
    }

    /// Sends back attempts that are older than a holder which has been undecided for too long.
    pub(super) fn break_queues(&mut self, now: Uptime, out: &mut Outbox) {
        for (key, queue) in &mut self.queues {
            let timeline = self.cache.get(key).and_then(|row| row.timeline.as_ref());
            let Some(holder) = timeline.map(|timeline| timeline.youngest) else { continue };
            let Some(held) = self.held.get(&(holder, key.clone())) else { continue };
            if held.fate != Fate::Decided && now - held.since >= PATIENCE {
                let younger = queue.split_off(&holder);
                for (writer, _) in mem::replace(queue, younger).into_values().flatten() {
                    self.waiters -= 1;
                    writer.vote(Vote::Unprepared, out);
                }
            }
        }
    }

    pub(super) fn dismiss_queues(&mut self, out: &mut Outbox) {
        let queues = mem::take(&mut self.queues).into_values();
        for (writer, _) in queues.flat_map(Queue::into_values).flatten() {
            writer.give_up(Rejection::Redirect(Vec::new()), out);
        }
    }
}
