//! Counts the bytes that reads gather before they can answer.
//!
//! The gateway bounds reads by weight, but a read of one row weighs the same whatever the row's size.
//! A request that reads many rows goes through [`Metered`], which charges each row as it arrives. A
//! request that finds the budget used up is refused, and its room goes to those that are left.
//!
//! One value that is shed fails its whole request, so reads of many keys also take turns. Each expects
//! all its values to be as large as its first, and waits until that much may be under way. That is
//! only an estimate, so it delays a request, and refuses none whose turn comes in time.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tally_client::{
    Client, Cluster, Expected, History, NameCache, Session, SharedIndexes, Tenant, Via,
};
use tally_types::{DataRequest, Failure, Overload, Request, Response, wire};
use tokio::{
    sync::{OnceCell, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{
    budget::{Budget, Permit},
    overloads,
    request_context::within_clients,
};

/// A request may always gather this much, so that large reads cannot crowd out small ones.
const FREE_BYTES: usize = 32 << 10;
/// How long a read of many keys waits for its turn.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// What all reads may gather together.
pub struct ReadBudget {
    gathered: Arc<Budget>,
    /// A permit for each byte that the reads under way may expect.
    expected: Arc<Semaphore>,
}

/// The gateway, for one request that only reads.
pub struct Metered<C = Session> {
    gateway: Client<C>,
    meter: Meter,
    /// The size of the first row that has arrived.
    first_value: OnceLock<usize>,
    /// How many more are expected to be like it.
    more_keys: usize,
    /// Set once the wait for them is over, whether or not their turn came.
    turn: OnceCell<Option<OwnedSemaphorePermit>>,
}

/// What one request has gathered. It counts against the budget until this is dropped.
struct Meter {
    budget: Arc<ReadBudget>,
    /// The bytes, and the permit for those of them that count.
    gathered: Mutex<(usize, Option<Permit>)>,
}

impl ReadBudget {
    /// `expected_bytes` must have room for the largest read of keys.
    pub fn new(gathered: Arc<Budget>, expected_bytes: usize) -> Arc<Self> {
        let expected = Arc::new(Semaphore::new(expected_bytes));
        Arc::new(Self { gathered, expected })
    }

    /// `keys` is how many users' keys the request asks for by name.
    pub fn meter<C: Cluster>(
        self: &Arc<Self>,
        gateway: Client<C>,
        keys: usize,
    ) -> Client<Metered<C>> {
        Client::over(Metered {
            gateway,
            meter: Meter { budget: self.clone(), gathered: Mutex::default() },
            first_value: OnceLock::new(),
            more_keys: keys.saturating_sub(1),
            turn: OnceCell::new(),
        })
    }

    /// No request counts for more than half the budget, so that the largest can be served by itself.
    fn charge_for(&self, gathered: usize) -> usize {
        gathered.saturating_sub(FREE_BYTES).min(self.gathered.limit() / 2)
    }
}

impl Meter {
    /// Counts more bytes, and says whether there was room for them.
    fn add(&self, bytes: usize) -> bool {
        let (gathered, permit) = &mut *self.gathered.lock();
        *gathered += bytes;
        let charge = self.budget.charge_for(*gathered);
        if charge == 0 {
            return true;
        }
        let permit = permit.get_or_insert_with(|| self.budget.gathered.charge(0));
        permit.try_grow(charge - permit.amount())
    }
}

impl<C: Cluster> Metered<C> {
    fn session(&self) -> &C {
        self.gateway.cluster()
    }

    /// Waits for the request's turn, if it needs one, and says whether it may go on.
    async fn wait_for_turn(&self) -> bool {
        let bytes = self.first_value.get().map_or(0, |first| first * self.more_keys);
        let wait = async || {
            let permit = self.meter.budget.expected.clone().acquire_many_owned(bytes as u32);
            let now = Instant::now();
            timeout(within_clients(now + MAX_WAIT) - now, permit).await.ok()?.ok()
        };
        bytes <= FREE_BYTES || self.turn.get_or_init(wait).await.is_some()
    }
}

impl<C: Cluster> Cluster for Metered<C> {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        // A statement turns each page of versions into entries at once, and those are small.
        let is_kept = matches!(
            request,
            Request::Data(
                DataRequest::Read { .. } | DataRequest::Find(_) | DataRequest::Scan { .. }
            )
        );
        let refuse = || {
            overloads::count(Overload::GatheredReads);
            Err(Failure::Overloaded)
        };
        if !self.wait_for_turn().await {
            return refuse();
        }
        let response = self.session().call(request, via).await?;
        if is_kept {
            self.first_value.get_or_init(|| response.bytes_read());
            if !self.meter.add(wire::size(&response)) {
                return refuse();
            }
        }
        Ok(response)
    }

    /// A refusal ends them all, so that what they have gathered is not kept for the slowest.
    async fn call_all(
        &self,
        requests: impl ExactSizeIterator<Item = Request>,
    ) -> Vec<Result<Response, Failure>> {
        let (count, mut calls) = (requests.len(), FuturesUnordered::new());
        for (index, request) in requests.enumerate() {
            calls.push(self.call(request, Via::Route).map(move |result| (index, result)));
        }
        let mut results = vec![Err(Failure::Overloaded); count];
        while let Some((index, result)) = calls.next().await {
            if matches!(result, Err(Failure::Overloaded)) {
                return vec![result; count];
            }
            results[index] = result;
        }
        results
    }

    fn final_history(&self) -> Option<&OnceLock<Arc<History>>> {
        self.session().final_history()
    }

    fn expected_history(&self) -> Option<&Expected> {
        self.session().expected_history()
    }

    fn final_calendar(&self) -> Option<&OnceLock<Arc<tally_client::Calendar>>> {
        self.session().final_calendar()
    }

    fn names(&self) -> Option<&NameCache> {
        self.session().names()
    }

    fn tenant(&self) -> Option<Tenant> {
        self.session().tenant()
    }

    fn large_reads(&self) -> Option<&Semaphore> {
        self.session().large_reads()
    }

    fn shared_indexes(&self) -> Option<(&SharedIndexes, tokio::time::Instant)> {
        self.session().shared_indexes()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tally_client::{Error, When};
    use tally_ledger::user_keys::{MAX_VALUE_BYTES, keys};
    use tally_types::{Head, Row, Timestamp, Value};
    use tokio::time::sleep;

    use super::*;
    use crate::Config;

    const MIB: usize = 1 << 20;

    /// A cluster that takes this long to answer. One key has the largest value, and the rest are empty.
    struct OneLarge(Duration);

    impl Cluster for OneLarge {
        async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
            let Request::Data(DataRequest::Read { key, .. }) = request else { unreachable!() };
            sleep(self.0).await;
            let bytes = if key == keys::row(b"large").unwrap() { MAX_VALUE_BYTES } else { 0 };
            let (row, at) = (Row::new(Value::new(&vec![0; bytes]), 0, 0), Timestamp::ZERO);
            Ok(Response::Row { at, head: Head { written: at, row: Some(row) } })
        }
    }

    /// Has a small node read the large key and 255 others, 24 times at once.
    async fn read_at_once(latency: Duration) -> Vec<Result<(), Error>> {
        let config = Config { memory_mib: 256, ..Config::default() };
        let budget = ReadBudget::new(config.budgets().gathered, config.stage_bytes());
        let mut keys = vec![b"small".to_vec(); 256];
        keys[0] = b"large".to_vec();
        join_all((0..24).map(async |_| {
            let client = budget.meter(Client::over(OneLarge(latency)), keys.len());
            client.get_many(&keys, When::Now).await.map(drop)
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn small_reads_whose_first_value_is_large_are_all_served() {
        assert_eq!(read_at_once(Duration::from_millis(5)).await, vec![Ok(()); 24]);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_whose_turn_does_not_come_are_refused() {
        let results = read_at_once(2 * MAX_WAIT).await;
        assert_eq!(results[0], Ok(()));
        assert!(
            results[1..].iter().all(|it| it.as_ref().is_err_and(|it| it.code() == "overloaded"))
        );
    }

    #[test]
    fn large_reads_are_held_to_the_budget_and_small_ones_pass() {
        let budget = ReadBudget::new(Budget::new(32 * MIB), 0);
        let [first, second, third, small] =
            [(); 4].map(|()| Meter { budget: budget.clone(), gathered: Mutex::default() });
        assert!(first.add(100 * MIB) && second.add(15 * MIB));
        assert!(third.add(MIB) && !third.add(MIB));
        assert!(small.add(FREE_BYTES));
        drop(third);
        assert!(second.add(MIB));
        drop((first, second, small));
        assert_eq!(budget.gathered.held(), 0);
    }
}
