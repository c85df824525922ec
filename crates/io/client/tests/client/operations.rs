//! Operations of several steps, on ranges that split and merge between any two of them.

use std::cell::{Cell, RefCell};

use futures::executor::block_on;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tally_client::*;
use tally_ledger::keys;
use tally_storage::{Answer, Change, Changes, Engine, MemoryEngine, Query, Write};
use tally_types::*;

use crate::nodes::{route, status};

/// Accounts 1 to 20 open at this timestamp. At each of the next 19, account 1 pays the next one.
const OPENED: u64 = 100;
const PRESENT: Timestamp = Timestamp(200);

struct Shifting {
    engine: MemoryEngine,
    rng: RefCell<Xoshiro256PlusPlus>,
    directory_down: bool,
    /// A node whose copy differs.
    damaged: Option<NodeId>,
    /// How often a leaseholder has picked a timestamp.
    picks: Cell<u64>,
}

fn cluster(seed: u64) -> Shifting {
    let mut changes = Vec::new();
    let mut put = |account, written, total, delta, cause| {
        let row = Some(Row::new(Value::new(b"USD\0"), total, i64::MIN));
        let version = Version::new(Head { written: Timestamp(written), row }, delta, cause);
        changes.push(Change::Version(keys::account(AccountId(account)), version));
    };
    (1..=20).for_each(|account| put(account, OPENED, 0, 0, None));
    for n in 1..20 {
        let cause = Some(keys::transfer(AccountId(1), &TransferId::new(&n.to_string()).unwrap()));
        put(1, OPENED + n, -(n as i64), -1, cause.clone());
        put(1 + n, OPENED + n, 1, 1, cause);
    }
    let engine = MemoryEngine::default();
    engine.write(&[Write::Changes(Changes::encode(changes))]).unwrap();
    let rng = Xoshiro256PlusPlus::seed_from_u64(seed).into();
    Shifting { engine, rng, directory_down: seed.is_multiple_of(4), damaged: None, picks: 0.into() }
}

impl Shifting {
    /// A fresh layout, with cuts between accounts and inside the history of account 1.
    fn layout(&self) -> Vec<Route> {
        let history = (OPENED..OPENED + 19)
            .rev()
            .map(|at| Position { key: keys::account(AccountId(1)), at: Timestamp(at) });
        let cuts = history.chain((2..=20).map(|id| keys::start_of(AccountId(id))));
        let mut bounds = vec![Position::first()];
        bounds.extend(cuts.filter(|_| self.rng.borrow_mut().random_ratio(1, 5)));
        bounds.push(Position::last());
        bounds.windows(2).map(|pair| route(2, 1, pair[0].clone(), pair[1].clone(), 1)).collect()
    }

    fn pick(&self, when: When) -> Timestamp {
        let When::At(at) = when else {
            self.picks.update(|picks| picks + 1);
            return PRESENT;
        };
        at
    }
}

impl Cluster for Shifting {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let (layout, (key, at)) = (self.layout(), request.target());
        let holder =
            layout.iter().find(|r| r.descriptor.span.contains_at(key, at)).unwrap().clone();
        let end = holder.descriptor.span.end.clone();
        let query = |query| self.engine.query(&query).unwrap();
        Ok(match request {
            Request::Directory(_) if self.directory_down => return Err(Failure::Unavailable),
            Request::Directory(request) if matches!(*request, DirectoryRequest::Ranges { .. }) => {
                Response::Ranges(layout.into_iter().map(status).collect())
            }
            Request::Directory(_) => Response::Routes(layout),
            Request::Range(RangeRequest::Describe(_)) => Response::Ranges(vec![status(holder)]),
            Request::Range(RangeRequest::Beginning(_)) => {
                let (cluster, began, gaps) = Default::default();
                Response::Beginning(
                    tally_types::History { cluster, began, gaps, is_blank: false }.into(),
                )
            }
            Request::Range(RangeRequest::Clock(_)) => {
                let now = self.pick(When::Now);
                Response::Clock(Interval { earliest: now, latest: now })
            }
            Request::Data(DataRequest::Read { key, when }) => {
                let at = self.pick(when);
                let Answer::Head(head) = query(Query::HeadAt { key, at }) else { panic!() };
                Response::Row { at, head }
            }
            Request::Data(
                request @ (DataRequest::History { .. } | DataRequest::HistoryAfter { .. }),
            ) => {
                let (when, (key, after, limit)) = (
                    request.when(),
                    match request {
                        DataRequest::History { key, limit, .. } => (key, Timestamp::ZERO, limit),
                        DataRequest::HistoryAfter { key, after, limit, .. } => (key, after, limit),
                        _ => unreachable!(),
                    },
                );
                let above = if end.key == key { end.at } else { Timestamp::ZERO };
                let at = self.pick(when);
                let Answer::History(versions) =
                    query(Query::History { key, at, above: above.max(after.min(at)), limit })
                else {
                    panic!()
                };
                let next = match versions.get(limit as usize - 1) {
                    Some(last) => Some(last.head.written.previous()),
                    None => Some(above).filter(|above| *above != Timestamp::ZERO),
                };
                Response::History { at, versions, next }
            }
            Request::Data(DataRequest::Scan { span, at, kind }) => {
                let beyond = Some(end.clone()).filter(|end| *end < span.end);
                let span = Span { start: span.start, end: span.end.min(end) };
                let at = if self.damaged.map(Via::Node) == Some(via) { Timestamp(110) } else { at };
                let Answer::Scanned { result, next } = query(Query::Scan { span, at, kind }) else {
                    panic!()
                };
                Response::Scanned { result, next: next.or(beyond).map(Box::new) }
            }
            other => panic!("{other:?}"),
        })
    }
}

fn clients() -> impl Iterator<Item = Client<Shifting>> {
    (0..50).map(cluster).map(Client::over)
}

#[test]
fn an_audit_counts_every_account_once() {
    for client in clients() {
        for (at, accounts) in [(None, 20), (Some(110), 20), (Some(OPENED), 20), (Some(99), 0)] {
            let audit = block_on(client.audit(at.map(Timestamp))).unwrap();
            assert_eq!((audit.accounts, audit.balanced()), (accounts, true), "at {at:?}");
        }
    }
}

#[test]
fn a_listing_goes_on_across_ranges() {
    for client in clients() {
        let accounts = block_on(client.accounts(AccountId(1), Timestamp(105), 15)).unwrap();
        assert!(accounts.iter().map(|account| account.id.0).eq(1..=15));
        assert_eq!(accounts[0].balance, -5);
    }
}

#[test]
fn pages_of_a_statement_show_each_entry_once_and_the_last_has_no_cursor() {
    for (client, limit) in clients().zip([1, 4, 19, 20].into_iter().cycle()) {
        let (mut balances, mut cursor) = (Vec::new(), None);
        for _ in 0..19u32.div_ceil(limit) {
            let page = block_on(client.statement(AccountId(1), limit, cursor)).unwrap().unwrap();
            balances.extend(page.entries.iter().map(|entry| entry.balance));
            cursor = page.next;
        }
        assert_eq!((balances, cursor), ((-19..0).collect(), None));
        assert_eq!(block_on(client.statement(AccountId(21), limit, None)), Ok(None));
    }
}

/// Refuses its first read as too far ahead, and then stalls until well after that moment.
struct Stalling(Shifting, Cell<bool>);

impl Cluster for Stalling {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if matches!(request, Request::Data(_)) && !self.1.replace(true) {
            return Err(Failure::TooFarAhead);
        }
        self.0.call(request, via).await
    }
}

#[test]
fn a_statement_ends_with_its_period_even_if_that_passes_while_it_is_read() {
    let client = Client::over(Stalling(cluster(1), false.into()));
    let period = (Some(Timestamp(OPENED + 2)), Some(Timestamp(OPENED + 5)));
    let page = block_on(client.statement_between(AccountId(1), period, 100, None));
    let balances: Vec<_> = page.unwrap().unwrap().entries.iter().map(|it| it.balance).collect();
    assert_eq!(balances, [-5, -4, -3]);
}

#[test]
fn balances_share_one_timestamp_and_show_unknown_accounts() {
    let client = Client::over(cluster(1));
    let read = block_on(client.balances(&[99, 1, 20].map(AccountId), When::Now)).unwrap();
    let balances: Vec<_> = read.value.iter().map(|account| account.map(|a| a.balance)).collect();
    assert_eq!((read.timestamp, balances), (PRESENT, vec![None, Some(-19), Some(1)]));
    assert_eq!(client.cluster().picks.get(), 1);
}

#[test]
fn the_list_of_ranges_leaves_no_gap_whatever_the_directory_says() {
    for client in clients() {
        let ranges = block_on(client.ranges()).unwrap();
        assert_eq!((ranges[0].start, ranges.last().unwrap().end), (Some(AccountId(0)), None));
        for pair in ranges.windows(2) {
            let (left, right) = (pair[0].span(), pair[1].span());
            assert!(left.start < right.start && right.start <= left.end);
        }
    }
}

#[test]
fn replicas_diverge_only_if_their_data_does() {
    for seed in 0..20 {
        let healthy = block_on(Client::over(cluster(seed)).compare_replicas()).unwrap();
        assert!(healthy.iter().all(Comparison::agree));
        let damaged = Client::over(Shifting { damaged: Some(NodeId(2)), ..cluster(seed) });
        assert!(block_on(damaged.compare_replicas()).unwrap().iter().any(Comparison::diverge));
    }
}

/// Once its ranges have been listed, they merge into one, whose third voter is node 4 in place of node 3.
struct Merging {
    inner: Shifting,
    listed: Vec<Route>,
    has_merged: Cell<bool>,
    hashed_by_new_voter: RefCell<Vec<Span>>,
}

impl Cluster for Merging {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        match request {
            Request::Range(RangeRequest::Describe(_)) if self.has_merged.get() => {
                let mut merged = route(2, 2, Position::first(), Position::last(), 1);
                let voters = [1, 2, 4].map(NodeId).into();
                merged.descriptor = Descriptor { voters, ..(*merged.descriptor).clone() }.into();
                Ok(Response::Ranges(vec![status(merged)]))
            }
            Request::Range(RangeRequest::Describe(position)) => {
                let holder = self.listed.iter().find(|it| it.descriptor.span.contains(&position));
                Ok(Response::Ranges(vec![status(holder.unwrap().clone())]))
            }
            Request::Data(DataRequest::Scan { span, .. }) => {
                self.has_merged.set(true);
                match via {
                    Via::Node(NodeId(3)) => return Err(Failure::Unavailable),
                    Via::Node(NodeId(4)) => self.hashed_by_new_voter.borrow_mut().push(*span),
                    _ => {}
                }
                Ok(Response::Scanned { result: Scanned::Checksum(1), next: None })
            }
            other => self.inner.call(other, via).await,
        }
    }
}

/// Bug 428. Each of the listed ranges went on to compare the whole of the merged one.
#[test]
fn ranges_that_merge_during_a_comparison_are_hashed_once() {
    let inner = Shifting { directory_down: true, ..cluster(1) };
    let listed = inner.layout();
    let spans = Vec::from_iter(listed.iter().map(|it| it.descriptor.span.clone()));
    assert!(spans.len() > 2);
    let (has_merged, hashed_by_new_voter) = Default::default();
    let client = Client::over(Merging { inner, listed, has_merged, hashed_by_new_voter });
    assert!(block_on(client.compare_replicas()).unwrap().iter().all(Comparison::agree));
    assert_eq!(client.cluster().hashed_by_new_voter.take(), spans);
}

/// The node that picks timestamps is so far ahead of the others that they refuse its timestamps.
struct FastPicker(Shifting);

impl Cluster for FastPicker {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        match &request {
            Request::Data(read) if matches!(read.when(), When::At(_)) => Err(Failure::TooFarAhead),
            _ => self.0.call(request, via).await,
        }
    }
}

impl Runtime for FastPicker {
    async fn pause(&self, _: std::time::Duration) {}

    fn random(&self) -> u128 {
        0
    }
}

impl Clone for FastPicker {
    fn clone(&self) -> Self {
        Self(cluster(1))
    }
}

#[test]
fn only_a_timestamp_that_the_user_supplied_can_be_invalid() {
    let client = Client::over(FastPicker(cluster(1)));
    let (ids, keys) = ([AccountId(1), AccountId(2)], [b"a".to_vec(), b"b".to_vec()]);
    let transaction = client.begin();
    block_on(transaction.get("a")).unwrap();
    let picked = [
        block_on(client.balances(&ids, When::Now)).err(),
        block_on(client.audit(None)).err(),
        block_on(client.statement(ids[0], 100, None)).err(),
        block_on(client.statement_between(ids[0], (None, Some(Timestamp::MAX)), 9, None)).err(),
        block_on(client.metadata(ids[0], When::Now)).err(),
        block_on(client.get_many(&keys, When::Now)).err(),
        block_on(transaction.get("b")).err(),
        block_on(transaction.scan(KeyRange::default(), 9)).err(),
    ];
    assert_eq!(picked, [const { Some(Error::ClockUncertain) }; 8]);

    let cursor = block_on(client.cursor_at(tally_client::Listing::Entries, PRESENT)).unwrap();
    let supplied = [
        block_on(client.balances(&ids, When::At(PRESENT))).err(),
        block_on(client.audit(Some(PRESENT))).err(),
        block_on(client.statement(ids[0], 100, Some(cursor))).err(),
        block_on(client.get_many(&keys, When::At(PRESENT))).err(),
    ];
    assert!(supplied.iter().all(|it| matches!(it, Some(Error::Invalid(_)))), "{supplied:?}");
}

/// Ranges without a majority. Account n's log covers only the moments up to `OPENED + n`.
struct Leaderless(Shifting);

impl Cluster for Leaderless {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let Request::Data(DataRequest::Read { key, when }) = request else { panic!("{request:?}") };
        let account = (1..=20).find(|id| keys::account(AccountId(*id)) == key).unwrap();
        let covered = Timestamp(OPENED + account);
        let when = match when {
            When::Within(_) => When::At(covered),
            When::At(at) if at <= covered => when,
            _ => return Err(Failure::Unavailable),
        };
        self.0.call(DataRequest::Read { key, when }.into(), via).await
    }
}

#[test]
fn a_stale_read_without_a_majority_is_answered_in_any_order_of_accounts() {
    let client = Client::over(Leaderless(cluster(1)));
    let when = When::Within(std::time::Duration::from_secs(600));
    for (ids, balances) in
        [([1, 2, 9], [-1, 1, 0]), ([9, 2, 1], [0, 1, -1]), ([2, 1, 9], [1, -1, 0])]
    {
        let read = block_on(client.balances(&ids.map(AccountId), when)).unwrap();
        assert_eq!(read.timestamp, Timestamp(OPENED + 1));
        assert_eq!(
            read.value.iter().map(|it| it.as_ref().unwrap().balance).collect::<Vec<_>>(),
            balances
        );
    }
}

#[test]
fn a_clock_can_be_read_while_the_ledgers_first_range_is_down() {
    use tally_types::{Failure, Interval, Position, RangeRequest, Request, Response};

    struct OnlyTheDirectory(Interval);

    impl tally_client::Cluster for OnlyTheDirectory {
        async fn call(&self, request: Request, _: tally_client::Via) -> Result<Response, Failure> {
            let is_sound = matches!(request, Request::Range(RangeRequest::Clock(it)) if it.key == Position::first().key);
            is_sound.then_some(Response::Clock(self.0)).ok_or(Failure::Unavailable)
        }
    }

    let now = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    assert_eq!(block_on(Client::over(OnlyTheDirectory(now)).any_clock()), Ok(now));
}
