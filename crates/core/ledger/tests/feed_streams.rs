//! A consumer's streams, against nodes whose leases change at random, and whose answers come in any order.

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_ledger::{
    AccountId, Leg, Transfer, TransferId,
    feed::{CatchUp, Event, MAX_CHANGES, Pager, Streams, Ticket},
    keys,
};
use tally_types::{
    Committed, CommittedBody, DataRequest, Follow, Followed, NodeId, Request, Span, Timestamp,
};

const ACCOUNTS: u64 = 12;
const END: u64 = 3_000_000_000;

fn span_of(account: u64) -> Span {
    keys::span_of(AccountId(account), AccountId(account))
}

fn commit(number: u64, rng: &mut SmallRng) -> Committed {
    let legs =
        [Leg::new(AccountId(rng.random_range(0..ACCOUNTS)), -1), Leg::new(AccountId(100), 1)];
    let transfer = Transfer::new(TransferId::new(&format!("{number:03}")).unwrap(), legs).unwrap();
    let Request::Data(DataRequest::Commit(sent)) = transfer.request() else { unreachable!() };
    let body = CommittedBody::Memo(sent.memo.clone());
    Committed { timestamp: Timestamp(rng.random_range(1..END)), key: sent.id.clone(), body }
}

struct Nodes {
    stored: Vec<Committed>,
    /// By account. Each is a range.
    leases: Vec<NodeId>,
    rng: SmallRng,
}

impl Nodes {
    fn commits(&self, span: &Span, after: Timestamp, through: Timestamp) -> Vec<Committed> {
        let in_time =
            self.stored.iter().filter(|it| after < it.timestamp && it.timestamp <= through);
        in_time.filter(|it| span.contains(&it.position())).cloned().collect()
    }

    fn push(&mut self, follow: &Follow) -> Followed {
        if self.rng.random_bool(0.2) {
            self.leases[self.rng.random_range(0..ACCOUNTS) as usize] =
                NodeId(self.rng.random_range(1..5));
        }
        let ranges = || (0..ACCOUNTS).map(span_of).zip(&self.leases);
        let node = *ranges().find(|(span, _)| span.contains(&follow.position)).unwrap().1;
        let through =
            follow.until.min(Timestamp(follow.after.0 + self.rng.random_range(1..END / 5)));
        let leased = ranges().filter(|(_, it)| **it == node).map(|(span, _)| span);
        let (complete, unscanned): (Vec<_>, _) = leased.partition(|_| self.rng.random_bool(0.8));
        let commits =
            complete.iter().flat_map(|span| self.commits(span, follow.after, through)).collect();
        Followed { node, through, complete, unscanned, commits }
    }
}

enum Answer {
    Push(Ticket, Timestamp, Followed),
    Scan(CatchUp),
}

proptest! {
    #[test]
    fn every_commit_comes_once_in_order_and_in_bounded_memory(seed: u64, max_bytes in 500..8000usize) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut stored = Vec::from_iter((0..200).map(|number| commit(number, &mut rng)));
        stored.sort_by_key(|it| it.timestamp);
        let wanted = Vec::from_iter(stored.iter().map(|it| Event::decode(it).unwrap()));
        let mut nodes = Nodes { stored, leases: vec![NodeId(1); ACCOUNTS as usize], rng };

        let all = keys::span_of(AccountId(0), AccountId(ACCOUNTS - 1));
        let (mut pager, mut streams) = (Pager::new(Timestamp::ZERO), Streams::new(all, Timestamp::ZERO));
        let (mut under_way, mut seen) = (Vec::new(), Vec::new());
        while pager.after() < Timestamp(END) {
            for (ticket, follow) in streams.calls(&mut pager, max_bytes) {
                under_way.push(Answer::Push(ticket, follow.after, nodes.push(&follow)));
            }
            under_way.extend(std::iter::from_fn(|| streams.next_scan()).map(Answer::Scan));
            if !under_way.is_empty() {
                let fails = nodes.rng.random_bool(0.1);
                match under_way.swap_remove(nodes.rng.random_range(0..under_way.len())) {
                    Answer::Push(ticket, ..) if fails => streams.failed(&ticket),
                    Answer::Push(ticket, after, push) => streams.pushed(&ticket, after, push),
                    Answer::Scan(scan) if fails => {
                        streams.repeat(scan);
                        streams.shorten_window(&mut pager);
                    }
                    Answer::Scan(scan) => {
                        let commits = nodes.commits(&scan.span, scan.after, scan.through);
                        streams.scanned(scan, commits, None);
                    }
                }
            }
            prop_assert!(streams.bytes() <= max_bytes * 3 / 2);
            streams.resolve(&mut pager);
            seen.extend(pager.page(MAX_CHANGES).unwrap().events);
        }
        prop_assert_eq!(seen, wanted);
    }
}
