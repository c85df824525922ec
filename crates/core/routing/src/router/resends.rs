//! When a call that has had no reply is given up, and its request sent again.

use std::time::Duration;

use tally_types::{NodeId, Serial, Uptime};

use super::Router;
use crate::pending::{Pending, RESEND_AFTER, RelayFailure, RequestState};

/// A call may be lost, and not just queued, once its node has replied to one that was sent this much later.
const OVERTAKEN_BY: Duration = RESEND_AFTER.checked_div(2).unwrap();
/// After a time when no node was heard, what a node still owes this long after it is heard again is probably lost.
const REUNION_TIMEOUT: Duration = Duration::from_millis(200);
/// A call that is due but cannot be sent again yet is looked at this often.
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);

impl<T> Router<T> {
    /// Takes back the requests with `node` that pass `test`, and tries them again. Returns how many there were.
    pub(super) fn recall(
        &mut self,
        now: Uptime,
        node: NodeId,
        test: impl Fn(&Pending<T>) -> bool,
    ) -> usize {
        self.decode_first_copies_with(node);
        let owed = self
            .select(|p| matches!(p.state, RequestState::Sent { to, .. } if to == node) && test(p));
        owed.iter().for_each(|serial| self.unanswered(now, *serial));
        owed.len()
    }

    /// Gives up on the copy that is with a node, and tries again.
    fn unanswered(&mut self, now: Uptime, serial: Serial) {
        let Some(pending) = self.pending.get_mut(&serial) else { return };
        let RequestState::Sent { to, .. } = pending.state else { return };
        if pending.is_probe() {
            return self.expire(now, serial);
        }
        self.peers.settled(to, false);
        self.counters.resends += 1;
        pending.relay_failure = pending.relayed.then_some(RelayFailure::Unanswered(to));
        pending.state = RequestState::Sleeping;
        pending.doubts.note_unanswered(pending.copies);
        self.dispatch(now, serial);
    }

    /// Goes over everything pending. While replies come in good time that is once in two seconds,
    /// which is cheaper than a timer for each request.
    pub(super) fn sweep(&mut self, now: Uptime) {
        let (mut next, mut due) = (Uptime::MAX, Vec::new());
        for (serial, pending) in self.pending.iter() {
            next = next.min(if now < pending.deadline { pending.deadline } else { Uptime::MAX });
            match pending.state {
                _ if now >= pending.deadline => due.push(*serial),
                RequestState::Sent { to, at, .. } if !pending.is_probe() => {
                    let (mut due_at, mut later) =
                        (at + self.peers.stretch(pending.timeout()), at + OVERTAKEN_BY);
                    if let Some(heard) = self.peers.reunited_at(to).filter(|heard| at < *heard) {
                        (due_at, later) = (heard + self.peers.stretch(REUNION_TIMEOUT), heard);
                    }
                    next = next.min(if now < due_at { due_at } else { now + RECHECK_INTERVAL });
                    if now >= due_at && self.peers.has_passed(to, later) {
                        due.push(*serial);
                    }
                }
                _ => {}
            }
        }
        self.sweep_at = next;
        due.sort_unstable();
        for serial in due {
            let Some(pending) = self.pending.get(&serial) else { continue };
            if now >= pending.deadline {
                self.expire(now, serial);
            } else if pending.frees_rows() || self.peers.try_resend(now) {
                self.unanswered(now, serial);
                self.pending.get_mut(&serial).into_iter().for_each(|it| it.was_paid_for = true);
            }
        }
        self.pending.shrink();
    }
}
