//! Which requests wait for the migration, and what they find afterwards.

use std::time::Duration;

use futures::TryStreamExt;
use tally_client::*;
use tally_ledger::{
    backfill::{Pass, Progress},
    keys,
};
use tally_types::*;
use tokio::time::sleep;

use super::{
    DECLINED, SHARED,
    books::{Books, UPGRADE, start},
    id, joint, legs,
};

const TAKEN: Result<Status, Error> = Err(Error::IdConflict(Difference::SharedAccount(SHARED)));

/// Pays from the shared account alone.
async fn pay(gateway: &Client, text: &str) -> Result<Status, Error> {
    let transfer = Transfer::new(id(text), legs(&[(SHARED.0, -1), (5000, 1)])).unwrap();
    Ok(gateway.transfer(&transfer).await?.status)
}

async fn find(gateway: &Client, account: u64, text: &str) -> Result<bool, Failure> {
    let find = DataRequest::Find(keys::transfer(AccountId(account), &id(text)));
    Ok(gateway.cluster().call(find.into(), Via::Route).await? != Response::Record(None))
}

/// The ids that the tenant of the shared account finds in the time from `after` to `at`.
async fn tenants_ids(gateway: &Client, after: u64, at: Timestamp) -> Result<Vec<String>, Error> {
    let tenant = gateway.clone().confined_to("1000-1999".parse().ok());
    let pages = tenant.pages(keys::span(), at, ScanKind::Records(Timestamp(after)));
    let mut ids = Vec::new();
    for page in pages.try_collect::<Vec<_>>().await? {
        let Scanned::Records(records) = page else { panic!("{page:?}") };
        let all = records.iter().filter_map(|(key, _)| keys::parse_transfer(key));
        ids.extend(all.filter(|(payer, _)| *payer < SHARED).map(|(_, id)| id.to_string()));
    }
    ids.sort();
    Ok(ids)
}

/// Stores a capture, which takes only from account 3, of a hold that also debits two of the tenant's accounts.
fn capture(books: &mut Books, text: &str, timestamp: Timestamp, payee: u64) -> Request {
    let held = legs(&[(3, -10), (SHARED.0, -5), (1001, -5), (4, 10), (1002, 10)]);
    let hold = Hold::new(Transfer::new(id("order"), held).unwrap(), Duration::from_secs(60));
    let hold = hold.unwrap();
    let placed =
        Response::Record(Some(books.record(hold.request(), Timestamp(1), Outcome::Committed)));
    let (capture, portion) = (Capture::new(Some(id(text)), false), legs(&[(3, -1), (payee, 1)]));
    let placed = hold.placed(placed).unwrap();
    let request = placed.capture_as(capture.unwrap(), &Portion::Legs(portion)).unwrap().request();
    books.record(request.clone(), timestamp, Outcome::Committed);
    request
}

/// Bug 388. At first no pointer can be written, so the scan is stuck at the decline.
#[tokio::test(start_paused = true)]
async fn no_transfer_takes_an_old_declines_id_before_the_second_pass() {
    for progress in [None, Some(Progress::CommitsDone)] {
        let mut books = Books { refuse_every: 1, ..Books::default() };
        books.record(joint("old", 0).request(), Timestamp(1), DECLINED);
        progress.inspect(|progress| books.store(progress));
        let (books, nodes) = start(books);
        for node in &nodes {
            let gateway = &node.gateway;
            assert_eq!(pay(gateway, "old").await, Err(Error::Unavailable));
            assert_eq!(find(gateway, SHARED.0, "old").await, Err(Failure::Unavailable));
            assert_eq!(tenants_ids(gateway, 0, UPGRADE).await, Err(Error::Unavailable));

            assert_eq!(find(gateway, 0, "old").await, Ok(true));
            assert!(!gateway.backfill().unwrap().holds_back(&Account::request(SHARED, When::Now)));
            assert!(
                gateway.open_account(NewAccount::new(AccountId(7))).await
                    != Err(Error::Unavailable)
            );
            let now = books.lock().tick();
            assert_eq!(tenants_ids(gateway, now.previous().0, now).await, Ok(Vec::new()));
            let migration = gateway.migration(Via::Route).await.unwrap();
            assert_eq!(migration.map(|it| it.next.0), Some(Pass::Rest));
        }
        books.lock().refuse_every = 0;
        assert_eq!(pay(&nodes[0].gateway, "old").await, TAKEN);
        assert_eq!(pay(&nodes[1].gateway, "new").await, Ok(Status::Committed));
        assert_eq!(nodes[2].gateway.migration(Via::Route).await, Ok(None));
    }
}

/// Bug 419. The second capture has no leg in the tenant's span.
#[tokio::test(start_paused = true)]
async fn a_tenants_scans_have_each_old_capture_once() {
    for progress in [None, Some(Progress::CommitsDone), Some(Progress::DeclinesDone)] {
        let mut books = Books { page_size: 2, ..Books::default() };
        for (text, timestamp, payee) in [("a", 10, 1002), ("b", 20, 4), ("c", 30, 4), ("d", 40, 4)]
        {
            capture(&mut books, text, Timestamp(timestamp), payee);
        }
        // This one is within the scan's bound too, but came with its pointers.
        let Request::Data(DataRequest::Commit(newer)) = capture(&mut books, "e", Timestamp(50), 4)
        else {
            panic!("a capture is a commit");
        };
        for (key, memo) in
            newer.ops.iter().filter_map(|op| Some((&op.key, op.action.claimed_memo()?)))
        {
            let pointer = Record { memo: memo.clone(), ..books.records[&newer.id].clone() };
            books.records.insert(key.clone(), pointer);
        }
        progress.inspect(|progress| books.store(progress));
        let (_books, nodes) = start(books);
        let gateway = &nodes[0].gateway.with_timeout(Duration::from_secs(60));
        assert_eq!(tenants_ids(gateway, 0, UPGRADE).await.unwrap(), ["a", "b", "c", "d", "e"]);
        assert_eq!(tenants_ids(gateway, 10, Timestamp(30)).await.unwrap(), ["b", "c"]);
        assert_eq!(tenants_ids(gateway, 0, Timestamp(10)).await.unwrap(), ["a"]);
        assert_eq!(pay(gateway, "b").await, TAKEN);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenants_scan_of_many_old_captures_goes_in_pages() {
    let mut books = Books::default();
    let mut all = Vec::from_iter((0..9000).map(|number: u64| number.to_string()));
    for (text, number) in all.iter().zip(0..) {
        capture(&mut books, text, Timestamp(2 + number / 3), 4);
    }
    let (_books, nodes) = start(books);
    let gateway = nodes[0].gateway.with_timeout(Duration::from_secs(600));
    all.sort();
    assert_eq!(tenants_ids(&gateway, 0, UPGRADE).await, Ok(all));
}

/// The second books began in format 10, and were upgraded to format 11 after all their transfers.
#[tokio::test(start_paused = true)]
async fn newer_books_are_not_read_again() {
    for upgraded in [None, Some(Progress::DeclinesDone)] {
        let mut books = Books::default();
        books.store(&Progress::Commits { next: keys::span().start, heartbeat: 1 });
        books.store(&Progress::CommitsDone);
        for number in 0..100 {
            let now = books.tick();
            books.record(joint(&number.to_string(), 1).request(), now, Outcome::Committed);
        }
        upgraded.inspect(|progress| books.store(progress));
        let (books, nodes) = start(books);
        assert_eq!(pay(&nodes[0].gateway, "new").await, Ok(Status::Committed));
        let books = books.lock();
        assert_eq!((books.records_read, books.commits), (0, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn books_that_began_after_an_init_are_never_scanned_and_come_to_say_so() {
    let unfinished = Progress::Commits { next: keys::span().start, heartbeat: 1 };
    for progress in
        [None, Some(unfinished), Some(Progress::CommitsDone), Some(Progress::DeclinesDone)]
    {
        let mut books = Books { has_minted_name: true, ..Books::default() };
        progress.inspect(|progress| books.store(progress));
        let (books, nodes) = start(books);
        assert_eq!(pay(&nodes[0].gateway, "new").await, Ok(Status::Committed));
        for node in nodes {
            node.task.await.unwrap();
        }
        let books = books.lock();
        assert_eq!((books.progress(), books.most_scans), (Some(Progress::Unneeded), 0));
    }
}

/// The gap is that of a restore or a recovery.
#[tokio::test(start_paused = true)]
async fn a_minted_name_proves_nothing_of_books_that_came_from_another_cluster() {
    for progress in [None, Some(Progress::CommitsDone)] {
        let gaps = vec![gap(Timestamp(5), Timestamp(6))];
        let mut books = Books { has_minted_name: true, gaps, ..Books::default() };
        books.record(joint("old", 0).request(), Timestamp(1), DECLINED);
        progress.inspect(|progress| books.store(progress));
        let (_books, nodes) = start(books);
        assert_eq!(pay(&nodes[0].gateway, "old").await, TAKEN);
    }
}

#[tokio::test(start_paused = true)]
async fn blank_books_stay_unwritten_until_a_write_and_are_never_scanned() {
    let (books, nodes) = start(Books { contents: Contents::Blank, ..Books::default() });
    assert_eq!(find(&nodes[0].gateway, 1, "none").await, Ok(false));
    assert_eq!(tenants_ids(&nodes[0].gateway, 0, UPGRADE).await, Ok(Vec::new()));
    sleep(Duration::from_secs(10)).await;
    assert!(books.lock().rows.is_empty());

    books.lock().most_scans = 0;
    nodes[1].gateway.open_account(NewAccount::new(SHARED)).await.unwrap();
    assert_eq!(pay(&nodes[2].gateway, "first").await, Ok(Status::Committed));
    let books = books.lock();
    assert_eq!((books.progress(), books.most_scans), (Some(Progress::Unneeded), 0));
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_left_alone_and_its_old_books_are_then_migrated() {
    let backup = UPGRADE + Duration::from_secs(5);
    let loading = Contents::Loading { layer: 0, backup, chain: 0 };
    let (books, nodes) = start(Books { contents: loading, ..Books::default() });
    assert_eq!(pay(&nodes[0].gateway, "old").await, Err(Error::Unavailable));
    {
        let mut books = books.lock();
        assert!(books.rows.is_empty() && books.now < backup);
        books.record(joint("old", 0).request(), backup, DECLINED);
        books.contents = Contents::Restored { backup, began: Timestamp::ZERO };
        books.gaps = vec![gap(backup, backup.next())];
    }
    assert_eq!(pay(&nodes[0].gateway, "old").await, TAKEN);
}

/// The first was stored in a recovery's gap. The second was meant for the blank books before a restore.
#[tokio::test(start_paused = true)]
async fn progress_is_not_believed_if_the_books_have_changed_under_it() {
    let hour = Duration::from_secs(3600);
    for (progress, gap) in [
        (Progress::Finished { through: UPGRADE }, gap(UPGRADE, UPGRADE + hour)),
        (Progress::Unneeded, gap(Timestamp(5), UPGRADE)),
    ] {
        let mut books = Books { gaps: vec![gap], ..Books::default() };
        books.record(joint("old", 0).request(), Timestamp(1), Outcome::Committed);
        books.store(&progress);
        books.now = UPGRADE + hour;
        let (_books, nodes) = start(books);
        assert_eq!(pay(&nodes[0].gateway, "old").await, TAKEN);
    }
}

fn gap(intact_through: Timestamp, resumed: Timestamp) -> Gap {
    Gap { intact_through, resumed, parent: NameHash::of("west") }
}
