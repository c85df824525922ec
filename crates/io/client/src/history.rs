//! Tells one history of the books from another.
//!
//! A commit's timestamp normally names one state for good. Three things break that: a cluster is
//! replaced at the same addresses, a backup is restored, or a range goes on from its survivors. What
//! was read before any of them may not be true afterwards.

use futures::{StreamExt, TryStreamExt, stream, try_join};
use tally_ledger::Error;
use tally_types::{Position, Span, Timestamp};

use crate::{Client, Cluster, Via, cluster::WINDOW};

/// Differs after each of those events. It may also differ after a merge with a revived range.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct HistoryId {
    cluster: String,
    pub began: Timestamp,
    /// The ranges' revivals, at each position where their number changes.
    revivals: Vec<(Position, u64)>,
}

impl<C: Cluster> Client<C> {
    /// The history that `pieces` have now. It asks the leaseholders, as the directory may be behind.
    pub(crate) async fn history_id(&self, pieces: Vec<Span>) -> Result<HistoryId, Error> {
        let revivals = stream::iter(pieces).map(|piece| self.revivals(piece)).buffered(WINDOW);
        let (cluster, began, mut revivals) =
            try_join!(self.cluster_name(), self.beginning(), revivals.try_concat())?;
        revivals.dedup_by_key(|(_, revivals)| *revivals);
        Ok(HistoryId { cluster, began, revivals })
    }

    async fn revivals(&self, piece: Span) -> Result<Vec<(Position, u64)>, Error> {
        let (mut found, mut position) = (Vec::new(), piece.start);
        while position < piece.end {
            let range = self.describe(position.clone(), Via::RouteWithRetries).await?;
            let descriptor = &range.status.route.descriptor;
            found.push((position, descriptor.revivals()));
            position = descriptor.span.end.clone();
        }
        Ok(found)
    }
}
