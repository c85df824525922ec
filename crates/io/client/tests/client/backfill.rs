//! The migration of books of format 9 by several nodes at once, on paused time, over stand-in books.

mod books;
mod gate;

use std::time::Duration;

use tally_client::*;
use tally_ledger::{
    backfill::{Pass, Progress},
    keys, pointer,
};
use tally_types::*;
use tokio::time::{sleep, timeout};

use self::books::{Books, Shared, start};

const COMMITS: usize = 60_000;
/// How many writes a range makes at once. Each node that tries to take the scan repeats a few such windows.
const WINDOW: usize = 1024;
const DECLINED: Outcome = Outcome::Refused { op: 0, why: Refusal::BelowMinimum };
/// The second debited account of the old records.
const SHARED: AccountId = AccountId(1000);

fn id(text: &str) -> TransferId {
    TransferId::new(text).unwrap()
}

fn legs(amounts: &[(u64, i64)]) -> Vec<Leg> {
    amounts.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount)).collect()
}

/// A transfer that debits the shared account too.
fn joint(text: &str, payer: u64) -> Transfer {
    Transfer::new(id(text), legs(&[(payer, -1), (SHARED.0, -1), (5000, 2)])).unwrap()
}

/// Each commit needs one pointer. Their payers are the accounts from 1 on, each in a range of its own.
fn old_books(payers: u64, page_size: usize) -> Books {
    let mut books = Books { page_size, splits: Vec::from_iter(2..=payers), ..Books::default() };
    for number in 0..COMMITS as u64 {
        let transfer = joint(&number.to_string(), 1 + number % payers);
        books.record(transfer.request(), Timestamp(1 + number), Outcome::Committed);
    }
    books
}

/// Where this id points under the shared account.
fn payer_of(books: &Books, text: &str) -> Option<AccountId> {
    pointer::target(&books.records.get(&keys::transfer(SHARED, &id(text)))?.memo)
}

/// Also checks that the stored progress never claims too much.
async fn wait_until(books: &Shared, is_reached: impl Fn(&Books) -> bool) {
    let wait = async {
        while !is_reached(&books.lock()) {
            sleep(Duration::from_secs(1)).await;
            let books = books.lock();
            let Some(progress) = books.progress() else { continue };
            for (key, record) in books.records.range(..keys::start_of(SHARED).key) {
                let pass = if record.outcome == DECLINED { Pass::Rest } else { Pass::Debits };
                if progress.next().is_none_or(|next| (pass, Position::of(key.clone())) < next) {
                    let (_, id) = keys::parse_transfer(key).unwrap();
                    assert!(books.records.contains_key(&keys::transfer(SHARED, &id)));
                }
            }
        }
    };
    timeout(Duration::from_secs(600), wait).await.expect("the scan does not end");
}

async fn assert_ends_with_little_repeated(books: &Shared) {
    wait_until(books, Books::is_done).await;
    let writes = books.lock().commits;
    assert!(writes <= COMMITS + 12 * WINDOW, "{writes} writes");
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_slow_page_keeps_the_scan() {
    let (books, _nodes) = start(old_books(1, COMMITS / 2));
    assert_ends_with_little_repeated(&books).await;
}

#[tokio::test(start_paused = true)]
async fn a_takeover_goes_on_within_the_page() {
    let (books, nodes) = start(old_books(1, COMMITS));
    wait_until(&books, |books| books.commits > COMMITS / 2).await;
    nodes[books.lock().worker].task.abort();
    assert_ends_with_little_repeated(&books).await;
}

#[tokio::test(start_paused = true)]
async fn the_scan_ends_though_every_full_window_has_a_write_that_fails() {
    let archived = vec![Timestamp(20_000), Timestamp(40_000)];
    for (payers, periods) in [(1, vec![]), (1, archived.clone()), (5, archived)] {
        let (books, _nodes) =
            start(Books { periods, refuse_every: 1000, ..old_books(payers, 3000) });
        wait_until(&books, Books::is_done).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ranges_are_read_side_by_side_and_only_once() {
    let mut books = old_books(20, 1000);
    books.record(joint("declined", 7).request(), Timestamp(1), DECLINED);
    let (books, _nodes) = start(books);
    wait_until(&books, Books::is_done).await;
    let books = books.lock();
    assert_eq!((books.most_scans, books.records_read), (20, COMMITS + 1));
}

/// The node that takes over has not seen the declines that the first pass has gone by. There are far more ranges than are read
/// at once, so that some heartbeat falls between the end of the first and the end of the last.
#[tokio::test(start_paused = true)]
async fn a_takeover_misses_nothing_in_any_range() {
    let mut books = old_books(400, 100);
    for payer in 1..=400 {
        books.record(joint(&format!("-{payer}"), payer).request(), Timestamp(1), DECLINED);
    }
    let (books, nodes) = start(books);
    let has_moved = |next| next > (Pass::Debits, keys::start_of(AccountId(2)));
    wait_until(&books, |books| books.progress().is_some_and(|it| it.next().is_none_or(has_moved)))
        .await;
    assert!(!books.lock().is_done(), "the scan ended before its node could be stopped");
    nodes[books.lock().worker].task.abort();
    wait_until(&books, Books::is_done).await;
}

/// The later books are as formats 10 and 11 left them.
#[tokio::test(start_paused = true)]
async fn a_decline_gets_its_pointer_unless_a_commit_has_that_id() {
    let mut books = old_books(2, 3000);
    for text in ["9999", "declined"] {
        books.record(joint(text, 0).request(), Timestamp(1), DECLINED);
    }
    let (books, _nodes) = start(books);
    wait_until(&books, Books::is_done).await;
    assert_eq!(payer_of(&books.lock(), "9999"), Some(AccountId(2)));
    assert_eq!(payer_of(&books.lock(), "declined"), Some(AccountId(0)));

    let next = keys::start_of(AccountId(0));
    for progress in [Progress::CommitsDone, Progress::Declines { next, heartbeat: 1 }] {
        let mut books = Books::default();
        books.record(joint("passed over", 0).request(), Timestamp(1), DECLINED);
        books.store(&progress);
        let (books, _nodes) = start(books);
        wait_until(&books, Books::is_done).await;
        assert_eq!(payer_of(&books.lock(), "passed over"), Some(AccountId(0)));
    }
}
