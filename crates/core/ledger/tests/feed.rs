//! The feed's cursor, against a list of commits that it can only scan in order of key.

use proptest::prelude::*;
use tally_ledger::{
    AccountId, Error, Leg, Transfer, TransferId,
    feed::{Cursor, Event, MAX_CHANGES},
};
use tally_types::{
    Committed, CommittedBody, CursorMark, DataRequest, Gap, History, Request, ScanKind, Timestamp,
    TimestampLane,
};

const MILLISECOND: u64 = 1_000_000;
/// One node's timestamps are at least this far apart.
const SLOT: u64 = TimestampLane::COUNT as u64;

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
fn scan(cursor: &mut Cursor, stored: &[Committed], until: Timestamp, max_bytes: usize) {
    let mut window = cursor.window(until, max_bytes);
    let mut asked = window.scan();
    for piece in stored.chunks(3) {
        let (at, ScanKind::Commits(after)) = std::mem::replace(&mut asked, window.scan()) else {
            panic!("the feed scans for commits")
        };
        let found = piece.iter().filter(|it| after < it.timestamp && it.timestamp <= at);
        window.add(found.cloned().collect());
    }
    cursor.resolve(window);
}

fn history(gaps: Vec<Gap>) -> History {
    History { cluster: "new".into(), began: Timestamp(1), gaps, is_blank: false }
}

proptest! {
    /// A recovered cluster has commits in its gap, as close together as any others.
    #[test]
    fn every_cursor_in_a_gap_is_one_that_the_history_takes_back(
        moments in prop::collection::btree_set(1..20 * MILLISECOND, 1..60),
        limit in 1..4u32,
    ) {
        let (intact_through, resumed) = (Timestamp(5 * MILLISECOND), Timestamp(15 * MILLISECOND));
        let history = history(vec![Gap { intact_through, resumed, parent: CursorMark::of("old") }]);
        let stored: Vec<_> = moments.iter().enumerate().map(|(number, at)| commit(number, *at, "")).collect();
        let (mut after, end, mut seen) = (Timestamp::ZERO, Timestamp(30 * MILLISECOND), Vec::new());
        while seen.len() < moments.len() {
            let mut cursor = Cursor::new(after);
            scan(&mut cursor, &stored, end, usize::MAX);
            let page = cursor.page(limit, &history).unwrap();
            prop_assert_eq!(history.doubt_of_cursor(page.through), None);
            let last = page.events.last().unwrap().timestamp.0;
            if moments.range(last + 1..last + SLOT).next().is_none() {
                let fork = Gap { intact_through: Timestamp::ZERO, resumed: Timestamp(1), parent: history.mark() };
                let child = History { cluster: "child".into(), gaps: fork.after(&history.gaps), ..history.clone() };
                prop_assert_eq!(child.doubt_of_cursor(page.through), Some(Timestamp::ZERO));
            }
            let last_wanted = page.events[page.events.len().min(limit as usize) - 1].timestamp;
            prop_assert!(page.events.last().unwrap().timestamp <= history.mark().round_up(last_wanted));
            seen.extend(page.events.iter().map(|event| event.timestamp.0));
            after = page.through;
        }
        prop_assert_eq!(seen, Vec::from_iter(moments));
    }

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

        let (mut cursor, end, mut seen) = (Cursor::new(Timestamp::ZERO), Timestamp(60 * gap), vec![]);
        while cursor.after() < end {
            let after = cursor.after();
            while !cursor.has_changes() && cursor.resolved() < end {
                scan(&mut cursor, &stored, end, max_bytes);
                prop_assert!(cursor.bytes() <= max_bytes.max(tied_bytes));
            }
            let page = cursor.page(limit, &history(Vec::new())).unwrap();
            let due = wanted.iter().filter(|it| after < it.timestamp && it.timestamp <= page.through);
            prop_assert!(page.through > after && due.eq(&page.events));
            let beyond_limit = page.events.get(limit as usize - 1..).unwrap_or_default();
            prop_assert!(beyond_limit.iter().all(|it| it.timestamp == beyond_limit[0].timestamp));
            seen.extend(page.events);
            if restarts {
                cursor = Cursor::new(page.through);
            }
        }
        prop_assert_eq!(seen, wanted);
    }
}

#[test]
fn a_page_of_large_transfers_ends_early() {
    let metadata = "x".repeat(16 << 10);
    let stored: Vec<_> =
        (1..=300).map(|number| commit(number, number as u64 * SLOT, &metadata)).collect();
    let mut cursor = Cursor::new(Timestamp::ZERO);
    scan(&mut cursor, &stored, Timestamp(1000 * SLOT), usize::MAX);
    let page = cursor.page(MAX_CHANGES, &history(Vec::new())).unwrap();
    assert_eq!((page.events.len(), page.through.0 / SLOT), (127, 127));
}

#[test]
fn a_page_that_finds_no_mark_ends_where_it_was_full() {
    let metadata = "x".repeat(16 << 10);
    let stored: Vec<_> = (1..=300).map(|number| commit(number, number as u64, &metadata)).collect();
    let mut cursor = Cursor::new(Timestamp::ZERO);
    scan(&mut cursor, &stored, Timestamp(1000), usize::MAX);
    for (count, through) in [(127, 127), (127, 254)] {
        let page = cursor.page(MAX_CHANGES, &history(Vec::new())).unwrap();
        assert_eq!((page.events.len(), page.through), (count, Timestamp(through)));
    }
}

fn restored_to_zero(parent: &History) -> History {
    let fork =
        Gap { intact_through: Timestamp::ZERO, resumed: Timestamp(1), parent: parent.mark() };
    History { cluster: "child".into(), ..history(vec![fork]) }
}

/// Reads changes at these moments, and gives each page's length. A cluster that was restored to before
/// them, and has long been open, must refuse each page's cursor.
fn lengths_of_marked_pages(
    moments: &[u64],
    metadata: &str,
    limit: u32,
    max_bytes: usize,
) -> Vec<usize> {
    let stored = Vec::from_iter(moments.iter().map(|at| commit(*at as usize, *at, metadata)));
    let parent = history(Vec::new());
    let child = restored_to_zero(&parent);
    let (mut cursor, mut lengths) = (Cursor::new(Timestamp::ZERO), Vec::new());
    let end = Timestamp(10 * MILLISECOND);
    while lengths.iter().sum::<usize>() < moments.len() {
        while cursor.resolved() < end
            && !(cursor.has_page(limit, usize::MAX) && cursor.can_end_page(limit, &parent))
        {
            scan(&mut cursor, &stored, end, max_bytes);
        }
        let page = cursor.page(limit, &parent).unwrap();
        assert!(!page.events.is_empty() && parent.doubt_of_cursor(page.through).is_none());
        assert!(
            child.doubt_of_cursor(page.through).is_some(),
            "the restored cluster takes the cursor"
        );
        lengths.push(page.events.len());
    }
    lengths
}

#[test]
fn a_page_amid_one_nodes_closest_changes_has_its_limit_and_a_mark() {
    for lane in 0..SLOT {
        let moments = Vec::from_iter((1000..1025).map(|slot| slot * SLOT + lane));
        for max_bytes in [0, 2000, usize::MAX] {
            assert_eq!(lengths_of_marked_pages(&moments, "", 10, max_bytes), [10, 10, 5]);
        }
    }
}

#[test]
fn a_page_that_is_full_by_size_has_a_mark_though_five_nodes_stamp_at_once() {
    let moments = Vec::from_iter((0..300).map(|number| number / 5 * SLOT + number % 5 + 1));
    let lengths = lengths_of_marked_pages(&moments, &"x".repeat(16 << 10), MAX_CHANGES, usize::MAX);
    assert_eq!(lengths, [130, 130, 40]);
}

#[test]
fn a_page_that_may_be_short_has_a_mark_though_five_nodes_stamp_at_once() {
    let moments = Vec::from_iter((0..60).map(|number| number / 5 * SLOT + number % 5 + 1));
    let stored = Vec::from_iter(moments.iter().map(|at| commit(*at as usize, *at, "")));
    let parent = history(Vec::new());
    for limit in 5..30 {
        let (mut cursor, mut seen) = (Cursor::new(Timestamp::ZERO), Vec::new());
        scan(&mut cursor, &stored, Timestamp(10 * MILLISECOND), usize::MAX);
        while cursor.has_changes() {
            let page = cursor.page_to_a_mark(limit, &parent).unwrap();
            assert_eq!(page.events.len(), (limit as usize / 5 * 5).min(moments.len() - seen.len()));
            assert!(restored_to_zero(&parent).doubt_of_cursor(page.through).is_some());
            seen.extend(page.events.iter().map(|event| event.timestamp.0));
            assert!(moments.iter().filter(|at| **at <= page.through.0).eq(&seen));
        }
        assert_eq!((seen.len(), cursor.bytes()), (moments.len(), 0));
    }
}

#[test]
#[should_panic(expected = "the restored cluster takes the cursor")]
fn known_issue_279_a_page_that_ends_between_adjacent_nanoseconds_has_a_mark() {
    assert_eq!(lengths_of_marked_pages(&[SLOT + 1, SLOT + 2], "", 1, usize::MAX), [1, 1]);
}

#[test]
fn a_cursor_seeks_only_within_what_it_has_read_ahead() {
    let stored: Vec<_> = (1..=9).map(|number| commit(number, number as u64 * 10, "")).collect();
    let mut cursor = Cursor::new(Timestamp::ZERO);
    scan(&mut cursor, &stored, Timestamp(75), usize::MAX);
    assert!(!cursor.seek(Timestamp(76)) && cursor.seek(Timestamp(50)));
    assert!(!cursor.seek(Timestamp(49)));
    let page = cursor.page(MAX_CHANGES, &history(Vec::new())).unwrap();
    let moments: Vec<_> = page.events.iter().map(|event| event.timestamp.0).collect();
    assert_eq!((moments, page.through), (vec![60, 70], Timestamp(75)));
}

#[test]
fn a_commit_that_cannot_be_read_is_never_passed_over() {
    let mut stored = [commit(1, 10, ""), commit(2, 20, ""), commit(3, 30, "")];
    stored[1].body = CommittedBody::Memo(Default::default());
    let mut cursor = Cursor::new(Timestamp(5));
    for _ in 0..2 {
        scan(&mut cursor, &stored, Timestamp(40), usize::MAX);
        assert_eq!(cursor.page(MAX_CHANGES, &history(Vec::new())), Err(Error::Unintelligible));
        assert_eq!((cursor.after(), cursor.resolved()), (Timestamp(5), Timestamp(5)));
    }
}

#[test]
fn empty_windows_grow_and_those_that_are_given_up_shrink() {
    let mut cursor = Cursor::new(Timestamp::ZERO);
    (0..8).for_each(|_| scan(&mut cursor, &[], Timestamp::MAX, 1000));
    let year = Timestamp(365 * 86_400_000 * MILLISECOND);
    assert!(cursor.resolved() > year);
    let mut length = || cursor.window(Timestamp::MAX, 1000).scan().0 - cursor.resolved();
    let lengths = [length(), length(), length()];
    assert_eq!(lengths, [1, 4, 16].map(|part| lengths[0] / part));
}

#[test]
fn a_consumer_with_little_memory_gets_a_page_once_that_is_full() {
    let stored: Vec<_> = (1..2000).map(|number| commit(number, number as u64, "")).collect();
    let (mut cursor, max_bytes) = (Cursor::new(Timestamp::ZERO), 40 * stored[0].bytes());
    for _ in 0..4 {
        if !cursor.has_page(MAX_CHANGES, max_bytes) {
            scan(&mut cursor, &stored, Timestamp(2000), max_bytes);
        }
    }
    assert!(cursor.has_page(MAX_CHANGES, max_bytes) && cursor.bytes() < 2 * max_bytes);
}
