//! Counts the bytes that reads gather before they can answer.
//!
//! The gateway bounds reads by weight, but a read of one row weighs the same whatever the row's size.
//! A request that reads many rows goes through [`Metered`], which charges each row as it arrives. A
//! request that finds the budget used up is refused, and its room goes to those that are left.
//!
//! Users' keys are also charged in advance, each as the size of the request's first. So most requests
//! that will not fit are refused before their values are read.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tally_client::{Client, Cluster, Session, Via};
use tally_types::{DataRequest, Failure, Overload, Request, Response, is_collected, wire};
use tokio::sync::Semaphore;

use crate::overloads;

/// A request may always gather this much, so that large reads cannot crowd out small ones.
const FREE_BYTES: usize = 32 << 10;

/// What all reads may gather together.
pub struct ReadBudget {
    limit: usize,
    held: AtomicUsize,
}

/// The gateway, for one request that only reads.
pub struct Metered {
    gateway: Client,
    meter: Meter,
    /// The size of the first row that has arrived.
    first_value: OnceLock<usize>,
}

/// What one request has gathered. It counts against the budget until this is dropped.
struct Meter {
    budget: Arc<ReadBudget>,
    gathered: AtomicUsize,
}

impl ReadBudget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, held: 0.into() })
    }

    pub fn meter(self: &Arc<Self>, gateway: Client) -> Client<Metered> {
        Client::over(Metered {
            gateway,
            first_value: OnceLock::new(),
            meter: Meter { budget: self.clone(), gathered: 0.into() },
        })
    }

    /// No request counts for more than half the budget, so that the largest can be served by itself.
    fn charge_for(&self, gathered: usize) -> usize {
        gathered.saturating_sub(FREE_BYTES).min(self.limit / 2)
    }
}

impl Meter {
    /// Counts more bytes, and says whether there was room for them.
    fn add(&self, bytes: usize) -> bool {
        let (budget, before) = (&self.budget, self.gathered.fetch_add(bytes, Relaxed));
        let more = budget.charge_for(before + bytes) - budget.charge_for(before);
        more == 0 || budget.held.fetch_add(more, Relaxed) + more <= budget.limit
    }

    /// Counts `bytes` in place of an `advance` that was added for them.
    fn settle(&self, advance: usize, bytes: usize) -> bool {
        if bytes >= advance {
            return self.add(bytes - advance);
        }
        let (budget, before) = (&self.budget, self.gathered.fetch_sub(advance - bytes, Relaxed));
        let less = budget.charge_for(before) - budget.charge_for(before - (advance - bytes));
        budget.held.fetch_sub(less, Relaxed);
        true
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.budget.held.fetch_sub(self.budget.charge_for(*self.gathered.get_mut()), Relaxed);
    }
}

impl Metered {
    fn session(&self) -> &Session {
        self.gateway.cluster()
    }
}

impl Cluster for Metered {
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
        let is_users_key =
            matches!(&request, Request::Data(DataRequest::Read { key, .. }) if is_collected(key));
        let advance = if is_users_key { self.first_value.get().copied().unwrap_or(0) } else { 0 };
        if advance > 0 && !self.meter.add(advance) {
            return refuse();
        }
        let response = self.session().call(request, via).await?;
        if is_kept {
            let bytes = wire::size(&response);
            self.first_value.get_or_init(|| response.bytes_read());
            if !self.meter.settle(advance, bytes) {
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

    fn cached_beginning(&self) -> Option<&AtomicU64> {
        self.session().cached_beginning()
    }

    fn large_reads(&self) -> Option<&Semaphore> {
        self.session().large_reads()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn large_reads_are_held_to_the_budget_and_small_ones_pass() {
        let budget = ReadBudget::new(32 * MIB);
        let [first, second, third, small] =
            [(); 4].map(|()| Meter { budget: budget.clone(), gathered: 0.into() });
        assert!(first.add(100 * MIB) && second.add(15 * MIB));
        assert!(third.add(MIB) && !third.add(MIB));
        assert!(small.add(FREE_BYTES));
        drop(third);
        assert!(second.add(MIB));
        assert!(second.settle(10 * MIB, MIB) && small.settle(0, 8 * MIB));
        drop((first, second, small));
        assert_eq!(budget.held.load(Relaxed), 0);
    }
}
