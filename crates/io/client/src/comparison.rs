//! Comparing replicas: every voter hashes the same keys and times, one step of a scan after another.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{
    StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use tally_ledger::Error;
use tally_types::{Denial, NodeId, RangeId, Scan, ScanKind, Scanned, Span, Timestamp};
use tokio::sync::Semaphore;

use crate::{Client, Cluster, RangeInfo, Via, scan_limit::ScanLimit};

/// How many ranges are compared at once. While fewer steps than this are under way, a range may take
/// several of its archived periods side by side.
const PARALLEL_STEPS: usize = 8;
/// How often a range is followed through a change. Moving to other nodes takes five.
const MAX_RECOUNTS: u32 = 10;

type Checksums = Vec<(NodeId, Result<u64, Error>)>;

/// What each voter of a range holds, up to one timestamp.
#[derive(Clone, Debug, PartialEq)]
pub struct Comparison {
    /// The range.
    pub range: RangeId,
    /// Each voter's checksum, or why it gave none.
    pub checksums: Vec<(NodeId, Result<u64, Error>)>,
}

impl Comparison {
    /// Whether every voter answered, and alike.
    pub fn agree(&self) -> bool {
        self.checksums.iter().all(|(_, checksum)| checksum.is_ok()) && !self.diverge()
    }

    /// Whether two voters answered differently.
    pub fn diverge(&self) -> bool {
        let mut checksums = self.checksums.iter().filter_map(|(_, sum)| sum.as_ref().ok());
        checksums.next().is_some_and(|first| checksums.any(|other| other != first))
    }
}

/// What the comparisons of all ranges share.
struct Pass {
    at: Timestamp,
    steps_under_way: AtomicUsize,
    /// How many of those steps the nodes are given at once.
    limit: Mutex<ScanLimit>,
    /// A step takes its share of these, so the lower the limit, the fewer fit.
    room: Semaphore,
}

impl Pass {
    fn new(at: Timestamp) -> Self {
        let (limit, room) = (ScanLimit(PARALLEL_STEPS).into(), Semaphore::new(PARALLEL_STEPS));
        Self { at, steps_under_way: AtomicUsize::new(0), limit, room }
    }

    /// Has the voters take a step, and again among fewer if one of them had no room for it.
    async fn ask<T, F>(&self, voters: impl Fn() -> F) -> Vec<Result<T, Error>>
    where
        F: Future<Output = Vec<Result<T, Error>>>,
    {
        loop {
            let at_once = self.limit.lock().0;
            let _share = self.room.acquire_many((PARALLEL_STEPS / at_once) as u32).await;
            let answers = voters().await;
            if !answers.iter().any(|answer| self.limit.lock().backs_off(at_once, answer)) {
                return answers;
            }
        }
    }
}

impl<C: Cluster> Client<C> {
    /// Has every voter of every range hash all that it holds, up to the present. Ranges that merge
    /// meanwhile keep a comparison each, under the id of the merged range.
    pub async fn compare_replicas(&self) -> Result<Vec<Comparison>, Error> {
        let pass = Pass::new(self.clock().await?.latest);
        let comparisons =
            stream::iter(self.ranges().await?).map(|range| follow(self, range, &pass));
        comparisons.buffered(PARALLEL_STEPS).try_concat().await
    }
}

/// Compares the span of `range`, in whichever ranges now hold it. A voter that gives no checksum may
/// have been moved away since the listing, so a range that has changed is compared again.
async fn follow<C: Cluster>(
    client: &Client<C>,
    mut range: RangeInfo,
    pass: &Pass,
) -> Result<Vec<Comparison>, Error> {
    let (mut rest, mut done, mut tries) = (range.span().clone(), Vec::new(), 0..MAX_RECOUNTS);
    loop {
        let end = (&rest.end).min(&range.span().end).clone();
        let span = Span { start: rest.start.clone(), end: end.clone() };
        let comparison = compare(client, &range, span, pass).await;
        // That says nothing about the replicas.
        let mut errors = comparison.checksums.iter().filter_map(|(_, sum)| sum.as_ref().err());
        if let Some(denied) = errors.find(|it| **it == Error::Denied(Denial::Forbidden)) {
            return Err(denied.clone());
        }
        if !comparison.agree()
            && !comparison.diverge()
            && tries.next().is_some()
            && let Ok(now) = client.describe(rest.start.clone(), Via::Route).await
            && now.generation > range.generation
        {
            range = now;
            continue;
        }
        done.push(comparison);
        if end == rest.end {
            return Ok(done);
        }
        rest.start = end;
        range = client.describe(rest.start.clone(), Via::Route).await?;
    }
}

async fn compare<C: Cluster>(
    client: &Client<C>,
    range: &RangeInfo,
    span: Span,
    pass: &Pass,
) -> Comparison {
    let mut checksums: Checksums = range.replicas.iter().map(|node| (*node, Ok(0))).collect();
    let (mut unread, mut steps) = (vec![Scan::new(span)], FuturesUnordered::new());
    loop {
        while (steps.is_empty() || pass.steps_under_way.load(Relaxed) < PARALLEL_STEPS)
            && let Some(part) = unread.pop()
        {
            let answering = checksums.iter().filter(|it| it.1.is_ok()).map(|it| it.0);
            pass.steps_under_way.fetch_add(1, Relaxed);
            steps.push(hash_step(client, part, pass, answering.collect()));
        }
        let Some((rest, hashes)) = steps.next().await else {
            return Comparison { range: range.id, checksums };
        };
        pass.steps_under_way.fetch_sub(1, Relaxed);
        unread.extend(rest.into_parts());
        for (node, hash) in hashes {
            let (_, checksum) = checksums.iter_mut().find(|it| it.0 == node).expect("a voter");
            // Steps end in any order, which must not change the sum.
            *checksum = checksum.clone().and_then(|sum| Ok(sum.wrapping_add(hash?)));
        }
    }
}

/// Has the `nodes` take the next step of a scan that is not done. Returns what is left of the scan, and their
/// hashes unless the step only cut it into periods.
async fn hash_step<C: Cluster>(
    client: &Client<C>,
    mut rest: Scan,
    pass: &Pass,
    nodes: Vec<NodeId>,
) -> (Scan, Checksums) {
    let (mut span, at, kind) = rest.step(pass.at, ScanKind::Checksum).expect("it is not done");
    let scans = loop {
        let scan = |node: &NodeId| client.scan(span.clone(), at, kind, Via::Node(*node));
        let scans = pass.ask(|| join_all(nodes.iter().map(scan))).await;
        let reached = scans.iter().flatten().map(|(_, rest)| match rest {
            Some(rest) => rest.start.clone(),
            None => span.end.clone(),
        });
        let reached: Vec<_> = reached.collect();
        // Replicas can stop in different places, as when one has applied a split. Hashes
        // compare only over the same span, so all go again over what all of them covered.
        span.end = reached.iter().min().cloned().unwrap_or(span.end);
        if reached.iter().all(|end| *end == span.end) {
            break scans;
        }
    };
    // One replica may have evicted more than the others. They all go by its periods.
    let mut answers = scans.iter().flatten().map(|(answer, _)| answer);
    let periods = answers.find(|answer| matches!(answer, Scanned::Periods(_))).cloned();
    if rest.advance(periods.unwrap_or(Scanned::Checksum(0)), Some(span.end)).is_none() {
        return (rest, Vec::new());
    }
    let hashes = scans.into_iter().map(|scan| match scan {
        Ok((Scanned::Checksum(hash), _)) => Ok(hash),
        Ok(_) => Err(Error::Unintelligible),
        Err(error) => Err(error.at_picked_timestamp()),
    });
    (rest, nodes.into_iter().zip(hashes).collect())
}
