//! Telling whether a long job has read one history of the books.
//!
//! A client follows its addresses to whichever cluster is there. So a job that outlasts an outage can
//! go on in a new cluster, in a restored one, or in ranges that have gone on from their survivors. A
//! scan at the job's timestamp then succeeds, but gives other data. Such a job takes the [`Lineage`]
//! before it picks its timestamp and again after its last read, and fails if the two differ.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::Error;
use tally_types::{Span, Timestamp};

use crate::{Client, Cluster, Via};

const PARALLEL_RANGES: usize = 64;

/// Which history of the books a cluster serves.
#[derive(Clone, Debug)]
pub struct Lineage {
    /// The cluster's name.
    pub cluster: String,
    /// When the books began.
    pub began: Timestamp,
    /// All keys but the directory's, in order, with the revivals of the range that holds them.
    revivals: Vec<(Span, u64)>,
}

impl Lineage {
    /// Whether the cluster has been neither replaced, restored nor revived since `earlier`.
    pub fn continues(&self, earlier: &Self) -> bool {
        // A merged range has the revivals of either half.
        let is_inherited = |(span, revivals): &(Span, u64)| {
            let first = earlier.revivals.partition_point(|(old, _)| old.end <= span.start);
            let rest = earlier.revivals[first..].iter();
            rest.take_while(|(old, _)| old.overlaps(span)).any(|(_, old)| old == revivals)
        };
        (&self.cluster, self.began) == (&earlier.cluster, earlier.began)
            && self.revivals.iter().all(is_inherited)
    }
}

impl<C: Cluster> Client<C> {
    /// Asks the leaseholder of every range but the directory, whose own list may be behind.
    pub async fn lineage(&self) -> Result<Lineage, Error> {
        let (cluster, began) = (self.cluster_name().await?, self.beginning().await?);
        let pieces = stream::iter(self.pieces(Span::of_schemas()).await);
        let revivals = pieces.map(|piece| self.revivals_in(piece)).buffered(PARALLEL_RANGES);
        Ok(Lineage { cluster, began, revivals: revivals.try_concat().await? })
    }

    async fn revivals_in(&self, mut rest: Span) -> Result<Vec<(Span, u64)>, Error> {
        let mut all = Vec::new();
        while rest.start < rest.end {
            let range = self.describe(rest.start.clone(), Via::RouteWithRetries).await?;
            let end = range.span().end.clone().min(rest.end.clone());
            let span = Span { start: rest.start, end: end.clone() };
            all.push((span, range.status.route.descriptor.revivals()));
            rest.start = end;
        }
        Ok(all)
    }
}

#[test]
fn a_lineage_outlasts_splits_and_merges_but_no_revival() {
    let lineage = |ranges: &[(u8, u8, u64)]| {
        let position = |prefix| Span::of_prefix(prefix).start;
        let revivals = ranges.iter().map(|&(start, end, revivals)| {
            (Span { start: position(start), end: position(end) }, revivals)
        });
        Lineage { cluster: "a".into(), began: Timestamp(1), revivals: revivals.collect() }
    };
    let earlier = lineage(&[(1, 3, 0), (3, 5, 7)]);
    assert!(earlier.continues(&earlier));
    assert!(lineage(&[(1, 2, 0), (2, 3, 0), (3, 5, 7)]).continues(&earlier));
    assert!(lineage(&[(1, 5, 7)]).continues(&earlier));
    for revived in [&[(1, 3, 7), (3, 5, 7)][..], &[(1, 3, 0), (3, 5, 8)], &[(1, 5, 8)]] {
        assert!(!lineage(revived).continues(&earlier), "{revived:?}");
    }
}
