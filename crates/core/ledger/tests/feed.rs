//! The feed's pager, against a list of commits that it can only scan in order of key.

use proptest::prelude::*;
use tally_ledger::{
    AccountId, Error, Leg, Transfer, TransferId,
    feed::{Event, MAX_CHANGES, Pager},
};
use tally_types::{Committed, CommittedBody, DataRequest, Request, ScanKind, Timestamp};

const MILLISECOND: u64 = 1_000_000;

fn commit(number: usize, timestamp: u64, metadata: &str) -> Committed {
    let payer = AccountId(number as u64 % 7 + 1);
    let legs = [Leg::new(payer, -1), Leg::new(AccountId(100), 1)];
    let transfer = Transfer::new(TransferId::new(&number.to_string()).unwrap(), legs).unwrap();
    let Request::Data(DataRequest::Commit(sent)) =
        transfer.with_metadata(metadata).unwrap().request()
    else {
        panic!("a transfer is a commit")
    };
    let body = CommittedBody::Memo(sent.memo.clone());
    Committed { timestamp: Timestamp(timestamp), key: sent.id.clone(), body }
}

/// Scans one window, three commits at a time. Every scan is asked for before the one before it
/// is answered, so some have an end that the window has given up.
fn scan(pager: &mut Pager, stored: &[Committed], until: Timestamp, max_bytes: usize) {
    let mut window = pager.window(until, max_bytes);
    let mut asked = window.scan();
    for piece in stored.chunks(3) {
        let (at, ScanKind::Commits(after)) = std::mem::replace(&mut asked, window.scan()) else {
            panic!("the feed scans for commits")
        };
        let found = piece.iter().filter(|it| after < it.timestamp && it.timestamp <= at);
        window.add(found.cloned().collect());
    }
    pager.resolve(window);
}

proptest! {
    #[test]
    fn pages_have_every_commit_once_in_order_and_never_part_a_timestamp(
        moments in prop::collection::vec(1..60u64, 0..120),
        gap in prop::sample::select(vec![1, MILLISECOND, 3_600_000 * MILLISECOND]),
        limit in 1..9u32,
        max_bytes in 0..3000usize,
        restarts in any::<bool>(),
    ) {
        let commits = moments.iter().enumerate().map(|(number, at)| commit(number, at * gap, ""));
        let mut stored: Vec<_> = commits.collect();
        stored.sort_by(|a, b| a.key.cmp(&b.key));
        let mut wanted: Vec<_> = stored.iter().map(|it| Event::decode(it).unwrap()).collect();
        wanted.sort_by_key(|event| event.timestamp);
        let most_tied = wanted.chunk_by(|a, b| a.timestamp == b.timestamp).map(<[_]>::len).max();
        let tied_bytes = most_tied.unwrap_or(0) * commit(999, 0, "").bytes();

        let (mut pager, end, mut seen) = (Pager::new(Timestamp::ZERO), Timestamp(60 * gap), vec![]);
        while pager.after() < end {
            let after = pager.after();
            while !pager.has_changes() && pager.resolved() < end {
                scan(&mut pager, &stored, end, max_bytes);
                prop_assert!(pager.bytes() <= max_bytes.max(tied_bytes));
            }
            let page = pager.page(limit).unwrap();
            let due = wanted.iter().filter(|it| after < it.timestamp && it.timestamp <= page.through);
            prop_assert!(page.through > after && due.eq(&page.events));
            let beyond_limit = page.events.get(limit as usize - 1..).unwrap_or_default();
            prop_assert!(beyond_limit.iter().all(|it| it.timestamp == beyond_limit[0].timestamp));
            seen.extend(page.events);
            if restarts {
                pager = Pager::new(page.through);
            }
        }
        prop_assert_eq!(seen, wanted);
    }
}

#[test]
fn a_page_of_large_transfers_ends_early() {
    let metadata = "x".repeat(16 << 10);
    let stored: Vec<_> = (1..=300).map(|number| commit(number, number as u64, &metadata)).collect();
    let mut pager = Pager::new(Timestamp::ZERO);
    scan(&mut pager, &stored, Timestamp(1000), usize::MAX);
    let page = pager.page(MAX_CHANGES).unwrap();
    assert_eq!((page.events.len(), page.through.0), (127, 127));
}

#[test]
fn a_full_page_ends_with_its_last_change_though_the_next_is_a_nanosecond_later() {
    let stored: Vec<_> = (1..=30).map(|number| commit(number, number as u64, "")).collect();
    let mut pager = Pager::new(Timestamp::ZERO);
    scan(&mut pager, &stored, Timestamp(1000), usize::MAX);
    for (count, through) in [(10, 10), (10, 20), (10, 30), (0, 1000)] {
        let page = pager.page(10).unwrap();
        assert_eq!((page.events.len(), page.through), (count, Timestamp(through)));
    }
}

#[test]
fn a_pager_seeks_only_within_what_it_has_read_ahead() {
    let stored: Vec<_> = (1..=9).map(|number| commit(number, number as u64 * 10, "")).collect();
    let mut pager = Pager::new(Timestamp::ZERO);
    scan(&mut pager, &stored, Timestamp(75), usize::MAX);
    assert!(!pager.seek(Timestamp(76)) && pager.seek(Timestamp(50)));
    assert!(!pager.seek(Timestamp(49)));
    let page = pager.page(MAX_CHANGES).unwrap();
    let moments: Vec<_> = page.events.iter().map(|event| event.timestamp.0).collect();
    assert_eq!((moments, page.through), (vec![60, 70], Timestamp(75)));
}

#[test]
fn a_commit_that_cannot_be_read_is_never_passed_over() {
    let mut stored = [commit(1, 10, ""), commit(2, 20, ""), commit(3, 30, "")];
    stored[1].body = CommittedBody::Memo(Default::default());
    let mut pager = Pager::new(Timestamp(5));
    for _ in 0..2 {
        scan(&mut pager, &stored, Timestamp(40), usize::MAX);
        assert_eq!(pager.page(MAX_CHANGES), Err(Error::Unintelligible));
        assert_eq!((pager.after(), pager.resolved()), (Timestamp(5), Timestamp(5)));
    }
}

#[test]
fn empty_windows_grow_and_those_that_are_given_up_shrink() {
    let mut pager = Pager::new(Timestamp::ZERO);
    (0..8).for_each(|_| scan(&mut pager, &[], Timestamp::MAX, 1000));
    let year = Timestamp(365 * 86_400_000 * MILLISECOND);
    assert!(pager.resolved() > year);
    let mut length = || pager.window(Timestamp::MAX, 1000).scan().0 - pager.resolved();
    let lengths = [length(), length(), length()];
    assert_eq!(lengths, [1, 4, 16].map(|part| lengths[0] / part));
}

#[test]
fn a_consumer_with_little_memory_gets_a_page_once_that_is_full() {
    let stored: Vec<_> = (1..2000).map(|number| commit(number, number as u64, "")).collect();
    let (mut pager, max_bytes) = (Pager::new(Timestamp::ZERO), 40 * stored[0].bytes());
    for _ in 0..4 {
        if !pager.has_page(MAX_CHANGES, max_bytes) {
            scan(&mut pager, &stored, Timestamp(2000), max_bytes);
        }
    }
    assert!(pager.has_page(MAX_CHANGES, max_bytes) && pager.bytes() < 2 * max_bytes);
}
