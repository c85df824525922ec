//! Tells one history of the books from another.
//!
//! A commit's timestamp normally names one state for good. Three things break that: a cluster is
//! replaced at the same addresses, a backup is restored, or a range goes on from its survivors. What
//! was read before any of them may not be true afterwards.

use futures::{StreamExt, TryStreamExt, stream, try_join};
use tally_ledger::{Error, Invalid};
use tally_types::{Position, Span, Timestamp};

use crate::{Client, Cluster, Via, cluster::WINDOW};

/// Differs after each of those events. It may also differ after a merge with a revived range.
#[derive(Debug, PartialEq, Eq)]
pub struct HistoryId {
    /// The cluster's name.
    pub cluster: String,
    /// When the books began.
    pub began: Timestamp,
    /// The ranges' revivals, at each position where their number changes.
    revivals: Vec<(Position, u64)>,
}

impl HistoryId {
    /// Whether none of those events has happened since `earlier`, which is of the same keys. Unlike
    /// equality this allows for a merge, after which a range has the revivals of either half.
    pub fn continues(&self, earlier: &Self) -> bool {
        let is_inherited = |(index, (start, revivals)): (usize, &(Position, u64))| {
            let end = self.revivals.get(index + 1).map_or(Position::last(), |next| next.0.clone());
            let first = earlier.revivals.partition_point(|old| old.0 <= *start).saturating_sub(1);
            let mut overlapping = earlier.revivals[first..].iter().take_while(|old| old.0 < end);
            overlapping.any(|old| old.1 == *revivals)
        };
        (&self.cluster, self.began) == (&earlier.cluster, earlier.began)
            && self.revivals.iter().enumerate().all(is_inherited)
    }
}

impl<C: Cluster> Client<C> {
    /// The history that all ranges but the directory have now. A long job takes it before it picks
    /// its timestamp, and again after its last read.
    pub async fn whole_history_id(&self) -> Result<HistoryId, Error> {
        self.history_id(self.pieces(Span::of_schemas()).await).await
    }

    /// The history that `pieces` have now. It asks the leaseholders, as the directory may be behind.
    pub(crate) async fn history_id(&self, pieces: Vec<Span>) -> Result<HistoryId, Error> {
        let revivals = stream::iter(pieces).map(|piece| self.revivals(piece)).buffered(WINDOW);
        let (cluster, began, mut revivals) =
            try_join!(self.cluster_name(), self.beginning(), revivals.try_concat())?;
        revivals.dedup_by_key(|(_, revivals)| *revivals);
        Ok(HistoryId { cluster, began, revivals })
    }

    /// Fails if a range in `span` has gone on from its survivors since `at` was the present. Call it
    /// after a read at that timestamp, which may otherwise contradict an earlier one.
    pub async fn check_not_revived_since(&self, span: &Span, at: Timestamp) -> Result<(), Error> {
        let mut position = span.start.clone();
        while position < span.end {
            let range = self.describe(position, Via::RouteWithRetries).await?;
            if range.status.route.descriptor.gaps.iter().any(|gap| gap.resumed > at) {
                let problem = "is from before a recovery from survivors; begin a new transaction";
                return Err(Invalid::new("at", problem).into());
            }
            position = range.span().end.clone();
        }
        Ok(())
    }

    async fn revivals(&self, piece: Span) -> Result<Vec<(Position, u64)>, Error> {
        let (mut found, mut position) = (Vec::new(), piece.start);
        while position < piece.end {
            let range = self.describe(position.clone(), Via::RouteWithRetries).await?;
            let descriptor = &range.status.route.descriptor;
            found.push((position, descriptor.gaps.len() as u64));
            position = descriptor.span.end.clone();
        }
        Ok(found)
    }
}

#[test]
fn a_history_continues_through_a_merge_but_not_through_a_revival() {
    let history = |ranges: &[(u8, u64)]| {
        let revivals = ranges.iter().map(|&(start, count)| (Span::of_prefix(start).start, count));
        HistoryId { cluster: "a".into(), began: Timestamp(1), revivals: revivals.collect() }
    };
    let earlier = history(&[(1, 0), (3, 7), (5, 0)]);
    for same in [&[(1, 0), (3, 7), (5, 0)][..], &[(1, 0), (2, 7), (5, 0)], &[(1, 7)]] {
        assert!(history(same).continues(&earlier), "{same:?}");
    }
    for revived in [&[(1, 8), (3, 7), (5, 0)][..], &[(1, 0), (3, 7), (5, 8)], &[(1, 8)]] {
        assert!(!history(revived).continues(&earlier), "{revived:?}");
    }
}
