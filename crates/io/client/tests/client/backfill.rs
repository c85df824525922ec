//! The backfill's scan by several nodes at once, on paused time, over stand-in books.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_client::*;
use tally_ledger::{
    keys,
    pointer::{self, backfill::Progress},
};
use tally_types::*;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::nodes::Nodes;

const COMMITS: usize = 60_000;
/// How many writes a node makes at once. Each node that tries to take the scan repeats a few such windows.
const WINDOW: usize = 1024;

/// One range, in which each commit needs one pointer.
#[derive(Default)]
struct Books {
    commits: Vec<Committed>,
    declines: Vec<(Key, Record)>,
    page_size: usize,
    /// If not empty, history is archived in periods with these ends.
    periods: Vec<Timestamp>,
    /// One write in so many is refused, unless this is zero.
    refuse_every: usize,
    progress: Option<Value>,
    /// The node that last stored it.
    worker: usize,
    writes: usize,
    pointers: BTreeMap<Key, Value>,
}

fn head(value: Value) -> Head {
    Head { row: Some(Row::new(value, 0, 0)), ..Head::default() }
}

fn stored_by(op: &Op) -> Value {
    let Action::Put { value, .. } = &op.action else { panic!("{op:?}") };
    value.clone()
}

impl Books {
    fn new(page_size: usize) -> Self {
        let commit = |number: usize| {
            let legs = [(1, -1), (2, -1), (3, 2)].map(|(id, sum)| Leg::new(AccountId(id), sum));
            let transfer = Transfer::new(TransferId::new(&number.to_string()).unwrap(), legs);
            let Request::Data(DataRequest::Commit(it)) = transfer.unwrap().request() else {
                panic!("a transfer is a commit");
            };
            let body = CommittedBody::Memo(it.memo.clone());
            Committed { timestamp: Timestamp(1 + number as u64), key: it.id.clone(), body }
        };
        let mut commits = Vec::from_iter((0..COMMITS).map(commit));
        commits.sort_by(|a, b| a.key.cmp(&b.key));
        Self { commits, page_size, ..Self::default() }
    }

    fn scan(&self, span: &Span, after: Timestamp, at: Timestamp) -> Response {
        if self.periods.iter().any(|end| after < *end && *end < at) {
            return Response::Scanned {
                result: Scanned::Periods(self.periods.clone()),
                next: None,
            };
        }
        let mut found = self
            .commits
            .iter()
            .filter(|it| after < it.timestamp && it.timestamp <= at && span.contains_key(&it.key));
        let mut page = Vec::from_iter(found.by_ref().take(self.page_size).cloned());
        page.reverse();
        let next = found.next().map(|it| Position::of(it.key.clone()).into());
        Response::Scanned { result: Scanned::Commits(page), next }
    }

    fn answer(&mut self, node: usize, request: DataRequest) -> Result<Response, Rejection> {
        let timestamp = Timestamp::ZERO;
        Ok(match request {
            DataRequest::Read { .. } => Response::Row {
                at: timestamp,
                head: self.progress.clone().map(head).unwrap_or_default(),
            },
            DataRequest::Write(op) => {
                let holds =
                    op.expect == self.progress.clone().map_or(Expect::Absent, Expect::Value);
                if holds {
                    (self.progress, self.worker) = (Some(stored_by(&op)), node);
                }
                Response::Written { timestamp, refusal: (!holds).then_some(Refusal::Absent) }
            }
            DataRequest::Commit(it) => {
                self.writes += 1;
                if self.writes.is_multiple_of(self.refuse_every) {
                    return Err(Rejection::Invalid("not just now".into()));
                }
                self.pointers.entry(it.id.clone()).or_insert(it.memo.clone());
                Response::Done
            }
            DataRequest::Scan { span, at, kind: ScanKind::Commits(after) } => {
                self.scan(&span, after, at)
            }
            DataRequest::Scan { kind: ScanKind::Records(_), .. } => {
                Response::Scanned { result: Scanned::Records(self.declines.clone()), next: None }
            }
            DataRequest::Scan { .. } => {
                let Request::Data(DataRequest::Write(op)) = NewAccount::new(AccountId(1)).request()
                else {
                    panic!("an opening is a write");
                };
                let rows = vec![(op.key.clone(), head(stored_by(&op)))];
                Response::Scanned { result: Scanned::Rows(rows), next: None }
            }
            other => panic!("{other:?}"),
        })
    }
}

/// One node's way to the books. A pointer takes half a second to write.
struct Link(usize, Arc<Mutex<Books>>, Inbox);

impl Transport for Link {
    fn send(&mut self, to: NodeId, calls: Vec<Call>) {
        let mut delay = Duration::ZERO;
        let answer = |call: Call| {
            let result = match call.request {
                Request::Range(RangeRequest::Clock(_)) => {
                    Ok(Response::Clock(Interval::around(Timestamp(1 << 60), Duration::ZERO)))
                }
                Request::Range(RangeRequest::Beginning(_)) => {
                    let (cluster, began, gaps) = ("east".into(), Timestamp::ZERO, Vec::new());
                    Ok(Response::Beginning(
                        History { cluster, began, gaps, is_blank: false }.into(),
                    ))
                }
                Request::Data(request) => {
                    if matches!(request, DataRequest::Commit(_)) {
                        delay = Duration::from_millis(500);
                    }
                    self.1.lock().answer(self.0, request)
                }
                _ => return Nodes::new().answer(to, vec![call]).remove(0),
            };
            Reply { id: call.id, result }
        };
        let (replies, inbox) = (calls.into_iter().map(answer).collect(), self.2.clone());
        tokio::spawn(async move {
            sleep(delay).await;
            inbox.replies(to, replies);
        });
    }
}

fn start(books: Books) -> (Arc<Mutex<Books>>, Vec<JoinHandle<()>>) {
    let books = Arc::new(Mutex::new(books));
    let nodes = (0..3).map(|node| {
        let settings = Settings { seeds: vec![NodeId(1)], ..Settings::default() };
        let client = Client::start(settings, |inbox| Link(node, books.clone(), inbox));
        tokio::spawn(Backfill::new(client).run(|_| ()))
    });
    let nodes = nodes.collect();
    (books, nodes)
}

/// Also checks that the stored progress never claims too much.
async fn wait_until(books: &Mutex<Books>, is_reached: impl Fn(&Books) -> bool) {
    let wait = async {
        while !is_reached(&books.lock()) {
            sleep(Duration::from_secs(1)).await;
            let books = books.lock();
            let claimed = match books.progress.as_ref().map(|it| wire::decode(it).unwrap()) {
                None => 0,
                Some(Progress::Running { next, .. }) => {
                    books.commits.partition_point(|it| it.key < next.key)
                }
                Some(_) => COMMITS,
            };
            for commit in &books.commits[..claimed] {
                let (_, id) = keys::parse_transfer(&commit.key).unwrap();
                assert!(books.pointers.contains_key(&keys::transfer(AccountId(2), &id)));
            }
        }
    };
    timeout(Duration::from_secs(600), wait).await.expect("the scan does not end");
}

fn is_done(books: &Books) -> bool {
    books.progress.as_deref() == Some(&wire::encode(&Progress::Done)[..])
}

async fn assert_ends_with_little_repeated(books: &Mutex<Books>) {
    wait_until(books, is_done).await;
    let writes = books.lock().writes;
    assert!(writes <= COMMITS + 12 * WINDOW, "{writes} writes");
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_slow_page_keeps_the_scan() {
    let (books, _nodes) = start(Books::new(COMMITS / 2));
    assert_ends_with_little_repeated(&books).await;
}

#[tokio::test(start_paused = true)]
async fn a_takeover_goes_on_within_the_page() {
    let (books, nodes) = start(Books::new(COMMITS));
    wait_until(&books, |books| books.pointers.len() > COMMITS / 2).await;
    nodes[books.lock().worker].abort();
    assert_ends_with_little_repeated(&books).await;
}

#[tokio::test(start_paused = true)]
async fn the_scan_ends_though_every_full_window_has_a_write_that_fails() {
    for periods in [vec![], vec![Timestamp(20_000), Timestamp(40_000)]] {
        let (books, _nodes) = start(Books { periods, refuse_every: 1000, ..Books::new(3000) });
        wait_until(&books, is_done).await;
    }
}

/// A decline under account 0, which also debits account 2.
fn decline(id: &str) -> (Key, Record) {
    let legs = [(0, -1), (2, -1), (3, 2)].map(|(id, sum)| Leg::new(AccountId(id), sum));
    let sent = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap().transaction();
    let outcome = Outcome::Refused { op: 0, why: Refusal::BelowMinimum };
    (
        sent.id,
        Record { timestamp: Timestamp(1), attempt: Attempt::OLDEST, outcome, memo: sent.memo },
    )
}

/// Where this id points under account 2.
fn payer_of(books: &Mutex<Books>, id: &str) -> Option<AccountId> {
    let key = keys::transfer(AccountId(2), &TransferId::new(id).unwrap());
    books.lock().pointers.get(&key).and_then(|memo| pointer::target(memo))
}

/// The second books are as format 10 left them, with pointers to commits only.
#[tokio::test(start_paused = true)]
async fn a_decline_gets_its_pointer_unless_a_commit_has_that_id() {
    let declines = vec![decline("9999"), decline("declined")];
    let (books, _nodes) = start(Books { declines, ..Books::new(3000) });
    wait_until(&books, is_done).await;
    assert_eq!(payer_of(&books, "9999"), Some(AccountId(1)));
    assert_eq!(payer_of(&books, "declined"), Some(AccountId(0)));

    let progress = Some(Value::new(&wire::encode(&Progress::CommitsDone)));
    let old = std::mem::take(&mut *books.lock());
    let (books, _nodes) = start(Books { progress, declines: vec![decline("passed over")], ..old });
    wait_until(&books, is_done).await;
    assert_eq!(payer_of(&books, "passed over"), Some(AccountId(0)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an old decline's id is free under its second account")]
async fn known_issue_388_no_transfer_takes_an_old_declines_id_before_the_second_pass() {
    let progress = Some(Value::new(&wire::encode(&Progress::CommitsDone)));
    // No pointer can be written, so the second pass never gets past this decline.
    let books =
        Books { progress, declines: vec![decline("old")], refuse_every: 1, ..Books::default() };
    let books = Arc::new(Mutex::new(books));
    let settings = Settings { seeds: vec![NodeId(1)], ..Settings::default() };
    let backfill = Backfill::new(Client::start(settings, |inbox| Link(0, books.clone(), inbox)));
    let _node = tokio::spawn(backfill.clone().run(|_| ()));
    sleep(Duration::from_secs(10)).await;

    let legs = [Leg::new(AccountId(2), -1), Leg::new(AccountId(3), 1)];
    let rival = Transfer::new(TransferId::new("old").unwrap(), legs).unwrap().request();
    assert!(
        backfill.holds_back(&rival) || payer_of(&books, "old").is_some(),
        "an old decline's id is free under its second account"
    );
}
