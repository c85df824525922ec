//! A comparison of replicas, one of which has room for only a few scans at once.

use std::time::Duration;

use tally_client::*;
use tally_ledger::keys;
use tally_types::*;
use tokio::{sync::Semaphore, time::sleep};

use crate::nodes::{route, status};

const RANGES: u64 = 20;

/// The threads of node 1, which refuses a scan that finds none free.
struct Small(Semaphore);

impl Cluster for Small {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let start = |account| match account {
            0 => Position::first(),
            RANGES => Position::last(),
            _ => keys::start_of(AccountId(account)),
        };
        let range = |it| status(route(it, 1, start(it), start(it + 1), 1));
        Ok(match request {
            Request::Directory(_) => Response::Ranges((0..RANGES).map(range).collect()),
            Request::Range(RangeRequest::Describe(_)) => return Err(Failure::Unavailable),
            Request::Data(DataRequest::Scan { .. }) => {
                let thread = (via == Via::Node(NodeId(1))).then(|| self.0.try_acquire());
                let _thread = thread.transpose().or(Err(Failure::Overloaded))?;
                sleep(Duration::from_millis(100)).await;
                Response::Scanned { result: Scanned::Checksum(7), next: None }
            }
            _ => Response::Clock(Interval::around(Timestamp(1), Duration::ZERO)),
        })
    }
}

async fn compare(threads: usize) -> Vec<Comparison> {
    let comparisons =
        Client::over(Small(Semaphore::new(threads))).compare_replicas().await.unwrap();
    assert_eq!(comparisons.len(), RANGES as usize);
    comparisons
}

/// Bug 460.
#[tokio::test(start_paused = true)]
async fn a_comparison_slows_down_for_a_voter_with_few_threads() {
    for threads in 1..=8 {
        let comparisons = compare(threads).await;
        assert!(comparisons.iter().all(Comparison::agree), "{threads} threads: {comparisons:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_refuses_even_a_lone_step_is_reported() {
    for comparison in compare(0).await {
        assert!(comparison.checksums.contains(&(NodeId(1), Err(Error::Overloaded))));
    }
}
