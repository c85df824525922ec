//! Stand-in books, and the nodes that share them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_client::*;
use tally_ledger::{backfill::Progress, keys};
use tally_types::*;
use tokio::{task::JoinHandle, time::sleep};

use crate::nodes::{Nodes, route};

const WRITE_TIME: Duration = Duration::from_millis(500);
const SCAN_TIME: Duration = Duration::from_millis(10);
/// What format 9 stored is older than this.
pub const UPGRADE: Timestamp = Timestamp(1 << 40);

pub type Shared = Arc<Mutex<Books>>;

/// Records and rows. A transaction leaves only its record.
pub struct Books {
    pub records: BTreeMap<Key, Record>,
    /// Each row's versions, oldest first.
    pub rows: BTreeMap<Key, Vec<Head>>,
    pub now: Timestamp,
    pub contents: Contents,
    pub gaps: Vec<Gap>,
    pub has_minted_name: bool,
    /// The accounts at which ranges begin.
    pub splits: Vec<u64>,
    pub page_size: usize,
    /// If not empty, history is archived in periods with these ends.
    pub periods: Vec<Timestamp>,
    /// One commit in so many is refused, unless this is zero.
    pub refuse_every: usize,
    /// The node that last wrote a row.
    pub worker: usize,
    pub commits: usize,
    pub records_read: usize,
    pub scans_under_way: usize,
    pub most_scans: usize,
}

impl Default for Books {
    fn default() -> Self {
        let (records, rows, gaps, splits, periods) = Default::default();
        let [refuse_every, worker, commits, records_read, scans_under_way, most_scans] = [0; 6];
        Self {
            records,
            rows,
            now: UPGRADE,
            contents: Contents::Written,
            gaps,
            has_minted_name: false,
            splits,
            page_size: 3000,
            periods,
            refuse_every,
            worker,
            commits,
            records_read,
            scans_under_way,
            most_scans,
        }
    }
}

impl Books {
    /// Stores the record of a commit or a decline, with no pointers.
    pub fn record(&mut self, request: Request, timestamp: Timestamp, outcome: Outcome) -> Record {
        let Request::Data(DataRequest::Commit(sent)) = request else { panic!("{request:?}") };
        let memo = sent.memo.clone();
        let record = Record { timestamp, attempt: Attempt::OLDEST, outcome, memo };
        self.records.entry(sent.id.clone()).or_insert(record).clone()
    }

    pub fn tick(&mut self) -> Timestamp {
        self.now = self.now + Duration::from_millis(1);
        self.now
    }

    fn put(&mut self, key: Key, value: Value) -> Timestamp {
        let head = Head { written: self.tick(), row: Some(Row::new(value, 0, 0)) };
        self.rows.entry(key).or_default().push(head);
        self.now
    }

    pub fn store(&mut self, progress: &Progress) {
        self.put(keys::backfill(), Value::new(&wire::encode(progress)));
    }

    fn head(&self, key: &Key) -> Head {
        self.rows.get(key).and_then(|versions| versions.last().cloned()).unwrap_or_default()
    }

    pub fn progress(&self) -> Option<Progress> {
        Some(wire::decode(&self.head(&keys::backfill()).row?.value).unwrap())
    }

    pub fn is_done(&self) -> bool {
        self.progress().is_some_and(|progress| progress.is_done())
    }

    fn scan_records(&mut self, span: &Span, after: Timestamp, at: Timestamp) -> Response {
        if self.periods.iter().any(|end| after < *end && *end < at) {
            let result = Scanned::Periods(self.periods.clone());
            return Response::Scanned { result, next: None };
        }
        let from_start = self.records.range(span.start.key.clone()..);
        let mut found = from_start
            .take_while(|(key, _)| **key < span.end.key)
            .filter(|(key, it)| {
                span.contains_key(key) && after < it.timestamp && it.timestamp <= at
            })
            .map(|(key, record)| (key.clone(), record.clone()));
        let page = Vec::from_iter(found.by_ref().take(self.page_size));
        let next = found.next().map(|(key, _)| Position::of(key).into());
        self.records_read += page.len();
        Response::Scanned { result: Scanned::Records(page), next }
    }

    fn scan_rows(&self, span: &Span, limit: u32) -> Response {
        let mut found = self.rows.keys().filter(|key| span.contains_key(key));
        let page = found.by_ref().take(self.page_size.min(limit as usize));
        let result = Scanned::Rows(page.map(|key| (key.clone(), self.head(key))).collect());
        Response::Scanned { result, next: found.next().map(|key| Position::of(key.clone()).into()) }
    }

    fn answer_data(&mut self, node: usize, request: DataRequest) -> Result<Response, Rejection> {
        Ok(match request {
            DataRequest::Read { key, .. } => Response::Row { at: self.now, head: self.head(&key) },
            // Each page has one version.
            DataRequest::History { key, when: When::At(at), .. } => {
                let mut older = self.rows[&key].iter().rev().filter(|head| head.written <= at);
                let versions =
                    Vec::from_iter(older.next().map(|it| Version::new(it.clone(), 0, None)));
                Response::History { at, versions, next: older.next().map(|head| head.written) }
            }
            DataRequest::Write(op) => {
                let Action::Put { value, .. } = op.action else { panic!("{op:?}") };
                let present = self.head(&op.key).row;
                if op.expect != present.map_or(Expect::Absent, |row| Expect::Value(row.value)) {
                    let refusal = Some(Refusal::Absent);
                    return Ok(Response::Written { timestamp: self.now, refusal });
                }
                (self.worker, self.contents) = (node, Contents::Written);
                Response::Written { timestamp: self.put(op.key, value), refusal: None }
            }
            DataRequest::Commit(_) => {
                self.commits += 1;
                if self.commits.is_multiple_of(self.refuse_every) {
                    return Err(Rejection::Invalid("not just now".into()));
                }
                let now = self.tick();
                Response::Record(Some(self.record(request.into(), now, Outcome::Committed)))
            }
            DataRequest::Find(key) => Response::Record(self.records.get(&key).cloned()),
            DataRequest::Scan { span, at, kind } => match kind {
                ScanKind::Records(after) => self.scan_records(&span, after, at),
                ScanKind::Rows(limit) => self.scan_rows(&span, limit),
                _ => Response::Scanned { result: Scanned::Versions(Vec::new()), next: None },
            },
            other => panic!("{other:?}"),
        })
    }

    fn routes(&self) -> Vec<Route> {
        let splits = self.splits.iter().map(|account| keys::start_of(AccountId(*account)));
        let ends = [Position::first()].into_iter().chain(splits).chain([Position::last()]);
        let (ends, generation) = (Vec::from_iter(ends), 2);
        let routes = ends.windows(2).zip(2..);
        routes
            .map(|(ends, id)| route(id, generation, ends[0].clone(), ends[1].clone(), 1))
            .collect()
    }

    fn answer(&mut self, node: usize, to: NodeId, call: Call) -> Reply {
        let result = match call.request {
            Request::Range(RangeRequest::Clock(_)) => {
                Ok(Response::Clock(Interval::around(self.tick(), Duration::ZERO)))
            }
            Request::Range(RangeRequest::Beginning(_)) => {
                let (cluster, began, gaps) = ("east".into(), Timestamp::ZERO, self.gaps.clone());
                let is_blank = self.contents == Contents::Blank;
                Ok(Response::Beginning(History { cluster, began, gaps, is_blank }.into()))
            }
            Request::Range(RangeRequest::Backup(_)) => {
                Ok(Response::Contents { contents: self.contents, end: Position::last().into() })
            }
            Request::Directory(_) => Ok(Response::Routes(self.routes())),
            Request::Data(request) => self.answer_data(node, request),
            _ => return Nodes::new().answer(to, vec![call]).remove(0),
        };
        Reply { id: call.id, result }
    }
}

/// One node's way to the books.
struct Link(usize, Shared, Inbox);

impl Transport for Link {
    fn send(&mut self, to: NodeId, calls: PackedCalls) {
        let calls = calls.unpack().unwrap();
        let count = |is_counted: fn(&DataRequest) -> bool| {
            calls
                .iter()
                .filter(|it| matches!(&it.request, Request::Data(it) if is_counted(it)))
                .count()
        };
        let scans = count(|it| matches!(it, DataRequest::Scan { kind: ScanKind::Records(_), .. }));
        let delay = match (count(|it| matches!(it, DataRequest::Commit(_))), scans) {
            (0, 0) => Duration::ZERO,
            (0, _) => SCAN_TIME,
            _ => WRITE_TIME,
        };
        let mut books = self.1.lock();
        books.scans_under_way += scans;
        books.most_scans = books.most_scans.max(books.scans_under_way);
        let replies = calls.into_iter().map(|call| books.answer(self.0, to, call)).collect();
        let (books, inbox) = (self.1.clone(), self.2.clone());
        tokio::spawn(async move {
            sleep(delay).await;
            books.lock().scans_under_way -= scans;
            inbox.replies(to, replies);
        });
    }
}

/// A node's gateway, and its part in the scan.
pub struct Node {
    pub gateway: Client,
    pub task: JoinHandle<()>,
}

pub fn start(books: Books) -> (Shared, Vec<Node>) {
    let (has_minted_name, books) = (books.has_minted_name, Arc::new(Mutex::new(books)));
    let nodes = (0..3).map(|node| {
        let settings = Settings { seeds: vec![NodeId(1)], ..Settings::default() };
        let gateway = Client::start(settings, |inbox| Link(node, books.clone(), inbox));
        let backfill = Backfill::new(gateway.clone(), move || has_minted_name);
        gateway.wait_for(backfill.clone());
        Node { gateway, task: tokio::spawn(backfill.run(|_| ())) }
    });
    let nodes = nodes.collect();
    (books, nodes)
}
