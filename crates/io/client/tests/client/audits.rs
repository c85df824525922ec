//! An audit of a large cluster, whose nodes each sum only a few ranges at once.

use std::time::Duration;

use tally_client::*;
use tally_ledger::keys;
use tally_types::*;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::nodes::route;

const NODES: u64 = 200;
/// Each node has a run of this many neighbouring ranges, of one account each.
const RANGES_PER_NODE: u64 = 40;
const THREADS_PER_NODE: usize = 4;
const SCAN_TIME: Duration = Duration::from_millis(100);

/// Each node's threads.
struct Large(Vec<Semaphore>);

impl Cluster for Large {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let start = |account| keys::start_of(AccountId(account));
        Ok(match request {
            Request::Directory(_) => {
                let range =
                    |it| route(it, 1, start(it), start(it + 1), (it / RANGES_PER_NODE) as u16);
                Response::Routes((0..NODES * RANGES_PER_NODE).map(range).collect())
            }
            Request::Data(DataRequest::Scan { span, .. }) => {
                let account = keys::first_account_from(&span.start).unwrap().0;
                let _thread = self.0[(account / RANGES_PER_NODE) as usize].acquire().await;
                sleep(SCAN_TIME).await;
                let rows = span.contains_key(&keys::account(AccountId(account))).into();
                let sum = Sum { value: Value::new(b"USD\0"), rows, total: 0 };
                Response::Scanned { result: Scanned::Sums(vec![sum]), next: None }
            }
            _ => Response::Clock(Interval::around(Timestamp(1), Duration::ZERO)),
        })
    }
}

/// The time is simulated.
#[tokio::test(start_paused = true)]
async fn an_audit_keeps_every_node_at_work() {
    let client =
        Client::over(Large((0..NODES).map(|_| Semaphore::new(THREADS_PER_NODE)).collect()));
    let began = Instant::now();
    assert_eq!(client.audit(None).await.unwrap().accounts, NODES * RANGES_PER_NODE);
    let least = SCAN_TIME * RANGES_PER_NODE as u32 / THREADS_PER_NODE as u32;
    assert!(began.elapsed() <= least + 2 * SCAN_TIME, "it took {:?}", began.elapsed());
}
