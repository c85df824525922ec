//! The change feed's pushes that are being gathered from the engine, in bounded time and memory.
//!
//! A push needs one scan for each of its ranges that has been written to. A scan that fails, stops early,
//! finds too much or takes too long is no error: the push leaves that span to the consumer.

use std::{collections::BTreeMap, time::Duration};

use tally_txn::Caller;
use tally_types::{
    Committed, Follow, Followed, Response, Scanned, Span, Timestamp, Uptime, testhooks::reached,
};

use crate::replicas::table::Shape;

/// How long a push waits for its scans.
const GATHER_TIMEOUT: Duration = Duration::from_millis(500);
/// The most scans that one push has under way.
const MAX_SCANS: usize = 16;
/// The most bytes of commits in all unfinished pushes together.
const MAX_GATHERED_BYTES: usize = 16 << 20;

/// The part of a push that lies in one range.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub shape: Shape,
    pub span: Span,
    /// The index up to which the engine must have applied the range's log.
    pub needs: u64,
}

/// Names a push, and one of its parts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PartId {
    pub push: u64,
    part: usize,
}

/// A scan that a push needs.
pub(crate) struct PartScan {
    pub id: PartId,
    pub caller: Caller,
    pub part: Part,
    pub after: Timestamp,
    pub through: Timestamp,
}

#[derive(Debug)]
struct Push {
    caller: Caller,
    after: Timestamp,
    answer: Followed,
    began: Uptime,
    unasked: Vec<Part>,
    asked: BTreeMap<usize, Span>,
    /// This grows with each scan that fits, as in slow start. A push that is soon full then wastes few.
    max_scans: usize,
    bytes: usize,
    max_bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Pushes {
    /// By number, and so oldest first.
    pushes: BTreeMap<u64, Push>,
    count: u64,
    bytes: usize,
}

impl Pushes {
    /// Begins to add the commits of `parts` to `answer`, and returns the number of that push.
    pub fn begin(
        &mut self,
        caller: Caller,
        follow: &Follow,
        answer: Followed,
        parts: Vec<Part>,
        now: Uptime,
    ) -> u64 {
        self.count += 1;
        let push = Push {
            caller,
            after: follow.after,
            answer,
            began: now,
            unasked: parts,
            asked: BTreeMap::new(),
            max_scans: 1,
            bytes: 0,
            max_bytes: follow.max_bytes as usize,
        };
        self.pushes.insert(self.count, push);
        self.count
    }

    /// The next scan that a push has room for.
    pub fn next_scan(&mut self, number: u64) -> Option<PartScan> {
        let push = self.pushes.get_mut(&number)?;
        if push.asked.len() >= push.max_scans || push.bytes >= push.max_bytes {
            return None;
        }
        let part = push.unasked.pop()?;
        let id = PartId { push: number, part: push.unasked.len() };
        push.asked.insert(id.part, part.span.clone());
        Some(PartScan {
            id,
            caller: push.caller,
            part,
            after: push.after,
            through: push.answer.through,
        })
    }

    /// Takes a scan's response, or `None` if it failed. The push may have left without it.
    pub fn scanned(&mut self, id: PartId, response: Option<Response>) {
        let Some(push) = self.pushes.get_mut(&id.push) else { return };
        let mut span = push.asked.remove(&id.part).expect("it was asked for");
        let Some(Response::Scanned { result: Scanned::Commits(commits), next }) = response else {
            return push.answer.unscanned.push(span);
        };
        let bytes: usize = commits.iter().map(Committed::bytes).sum();
        if push.bytes + bytes > push.max_bytes || self.bytes + bytes > MAX_GATHERED_BYTES {
            reached("feed push full");
            push.max_bytes = 0;
            return push.answer.unscanned.push(span);
        }
        if let Some(next) = next.filter(|next| **next < span.end) {
            let end = std::mem::replace(&mut span.end, (*next).clone());
            push.answer.unscanned.push(Span { start: *next, end });
        }
        push.answer.complete.push(span);
        push.answer.commits.extend(commits);
        push.max_scans = (push.max_scans * 2).min(MAX_SCANS);
        push.bytes += bytes;
        self.bytes += bytes;
    }

    /// Ends a push that has no scan under way. Call it once [`Self::next_scan`] has no more.
    pub fn take_finished(&mut self, number: u64) -> Option<(Caller, Followed)> {
        self.pushes.get(&number)?.asked.is_empty().then(|| self.take(number))
    }

    /// Ends a push whose time is up.
    pub fn take_overdue(&mut self, now: Uptime) -> Option<(Caller, Followed)> {
        let (&number, oldest) = self.pushes.first_key_value()?;
        (now - oldest.began > GATHER_TIMEOUT).then(|| self.take(number))
    }

    fn take(&mut self, number: u64) -> (Caller, Followed) {
        let mut push = self.pushes.remove(&number).expect("it was just seen");
        self.bytes -= push.bytes;
        push.answer.unscanned.extend(push.asked.into_values());
        push.answer.unscanned.extend(push.unasked.into_iter().map(|part| part.span));
        (push.caller, push.answer)
    }
}

#[cfg(test)]
mod tests {
    use tally_txn::Origin;
    use tally_types::{CallId, CommittedBody, Key, NodeId, Position, Value};

    use super::*;

    const RANGES: u8 = 40;

    fn begin(pushes: &mut Pushes, max_bytes: u32) -> u64 {
        let caller = Caller::new(Origin::Client(1), CallId(0));
        let (position, span, after, until) =
            (Position::first(), Span::of_schemas(), Timestamp(1), Timestamp(9));
        let follow = Follow { position, span, after, until, max_bytes, is_salvage: false };
        let (complete, unscanned, commits) = Default::default();
        let answer = Followed { node: NodeId(1), through: until, complete, unscanned, commits };
        let part = |prefix| Part { shape: Shape::ANY, span: Span::of_prefix(prefix), needs: 0 };
        pushes.begin(caller, &follow, answer, (0..RANGES).map(part).collect(), Uptime::ZERO)
    }

    /// Answers each scan with one commit of 100 kB.
    fn answer_scans(pushes: &mut Pushes, push: u64) {
        while let Some(PartScan { id, .. }) = pushes.next_scan(push) {
            let body = CommittedBody::Memo(Value::new(&[0; 100_000]));
            let result = Scanned::Commits(vec![Committed {
                timestamp: Timestamp(5),
                key: Key::default(),
                body,
            }]);
            pushes.scanned(id, Some(Response::Scanned { result, next: None }));
        }
    }

    #[test]
    fn a_push_leaves_what_is_beyond_its_credit_to_the_consumer() {
        let mut pushes = Pushes::default();
        let push = begin(&mut pushes, 350_000);
        answer_scans(&mut pushes, push);
        let (_, answer) = pushes.take_finished(push).unwrap();
        assert_eq!(
            (answer.commits.len(), answer.complete.len(), answer.unscanned.len()),
            (3, 3, 37)
        );
    }

    #[test]
    fn pushes_that_wait_for_a_stuck_scan_hold_bounded_memory_for_a_bounded_time() {
        let mut pushes = Pushes::default();
        for _ in 0..20 {
            let push = begin(&mut pushes, Follow::MAX_BYTES);
            pushes.pushes.get_mut(&push).unwrap().max_scans = MAX_SCANS;
            let _stuck = pushes.next_scan(push);
            answer_scans(&mut pushes, push);
            assert!(pushes.take_finished(push).is_none() && pushes.bytes <= MAX_GATHERED_BYTES);
        }
        while let Some((_, answer)) = pushes.take_overdue(Uptime::ZERO + 2 * GATHER_TIMEOUT) {
            assert_eq!(answer.commits.len() + answer.unscanned.len(), usize::from(RANGES));
        }
        assert_eq!((pushes.pushes.len(), pushes.bytes), (0, 0));
    }
}
