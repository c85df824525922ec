//! How late even the promptest answers are. No single node is to blame for that much of its silence.
//!
//! A clock cannot tell a node that has stopped from a network, or a caller, that has fallen behind. Other
//! nodes' answers can: if a call that was sent later has been answered, the way was open. TCP finds its losses
//! so (Cheng et al., "The RACK-TLP Loss Detection Algorithm for TCP", RFC 8985).
//!
//! So a ping opens a *question*, which the answer to any call sent since then closes. If none comes, two
//! other nodes are pinged, at growing intervals. The caller is *stalled* from the first of those until one answers.

use std::time::Duration;

use tally_types::{NodeId, Uptime};

/// A question is put to other nodes after this long, or after somewhat more than a round trip.
const QUESTION_TIMEOUT: Duration = Duration::from_millis(75);
const MAX_QUESTION_PAUSE: Duration = Duration::from_secs(1);
/// No distance explains a longer round trip.
const MAX_DISTANCE: Duration = Duration::from_millis(300);
/// While even the newest answers are slow, a question this often finds out whether the way is.
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);
/// A caller that has heard nothing for this long forgets the round trip.
const MAX_ROUND_TRIP_AGE: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Question {
    since: Uptime,
    /// The node whose ping opened it.
    about: NodeId,
    /// When other nodes are next pinged, and whether any have been.
    ask_at: Uptime,
    was_asked: bool,
}

#[derive(Debug)]
pub(crate) struct Lag {
    /// When the newest call was sent that any node has answered, how long that took, and which node it was.
    newest: (Uptime, Duration, NodeId),
    /// Only a question raises it, since most calls can rightly be slow. Any quicker answer lowers it.
    round_trip: Duration,
    /// The least that it has ever been.
    distance: Duration,
    heard_at: Uptime,
    question: Option<Question>,
    measure_at: Uptime,
}

impl Lag {
    pub fn new() -> Self {
        Self {
            newest: (Uptime::ZERO, Duration::ZERO, NodeId(0)),
            round_trip: Duration::ZERO,
            distance: MAX_DISTANCE,
            heard_at: Uptime::ZERO,
            question: None,
            measure_at: Uptime::ZERO,
        }
    }

    #[inline]
    pub fn heard(&mut self, now: Uptime) {
        self.heard_at = now;
    }

    /// Takes the answer of `node` to a call that left at `sent`.
    #[inline]
    pub fn answered(&mut self, now: Uptime, node: NodeId, sent: Uptime) {
        if sent <= self.newest.0 {
            return;
        }
        let took = now - sent;
        self.newest = (sent, took, node);
        self.distance = self.distance.min(took);
        self.round_trip = match self.question.take_if(|question| sent >= question.since) {
            Some(_) => took,
            None => self.round_trip.min(took),
        };
    }

    /// Whether any node has answered a call that was sent at this time or later.
    pub fn has_passed(&self, time: Uptime) -> bool {
        self.newest.0 >= time
    }

    /// The part of a round trip that distance does not explain.
    #[inline]
    pub fn queueing(&self) -> Duration {
        self.round_trip.saturating_sub(self.distance)
    }

    /// The same, or the length of a stall if that is more.
    pub fn at(&self, now: Uptime) -> Duration {
        let stall = self.stalled_since().map_or(Duration::ZERO, |since| now - since);
        self.queueing().max(stall.saturating_sub(self.distance))
    }

    #[inline]
    pub fn stalled_since(&self) -> Option<Uptime> {
        self.question.as_ref().filter(|question| question.was_asked).map(|question| question.since)
    }

    /// For how long a stalled caller has heard nothing at all, from the question on.
    pub fn cut_off_for(&self, now: Uptime) -> Duration {
        self.stalled_since().map_or(Duration::ZERO, |since| now - since.max(self.heard_at))
    }

    /// Opens a question, unless one is open.
    pub fn ask(&mut self, now: Uptime, about: NodeId) {
        let ask_at = now + QUESTION_TIMEOUT.max(self.round_trip * 5 / 4);
        self.question.get_or_insert(Question { since: now, about, ask_at, was_asked: false });
    }

    /// A node to ping, if answers have been slower than `patience` and nothing says why. That opens a question.
    pub fn measure(&mut self, now: Uptime, patience: Duration) -> Option<NodeId> {
        let (_, took, node) = self.newest;
        if self.question.is_some() {
            return None;
        }
        if now - self.heard_at > MAX_ROUND_TRIP_AGE {
            self.round_trip = Duration::ZERO;
        }
        if took <= patience.max(self.round_trip * 2) || now < self.measure_at {
            return None;
        }
        (self.measure_at, self.newest.1) = (now + MEASURE_INTERVAL, Duration::ZERO);
        self.ask(now, node);
        Some(node)
    }

    /// The node that the question is about, if it is time to put it to others.
    pub fn take_due_question(&mut self, now: Uptime) -> Option<NodeId> {
        let question = self.question.as_mut().filter(|question| now >= question.ask_at)?;
        question.ask_at = now + ((now - question.since) * 3).min(MAX_QUESTION_PAUSE);
        question.was_asked = true;
        Some(question.about)
    }
}
