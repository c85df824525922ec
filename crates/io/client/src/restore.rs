//! The steps of a restore. Each is idempotent, and so is the whole.

use std::sync::Arc;

use tally_ledger::Error;
use tally_types::{
    Contents, Gap, Item, Position, RangeRequest, Request, Response, Restore, Span, Timestamp,
};

use crate::{Client, Cluster, Via};

impl<C: Cluster> Client<C> {
    /// The name that the cluster's nodes know each other by.
    pub async fn cluster_name(&self) -> Result<String, Error> {
        match self.call(Request::Name).await? {
            Response::Name(name) => Ok(name),
            _ => Err(Error::Unintelligible),
        }
    }

    /// What each range but the directory's holds, in order of key.
    pub async fn range_contents(&self) -> Result<Vec<Contents>, Error> {
        self.walk(advance(Contents::Blank), |_| true).await
    }

    /// The same, asked at the start of a backup, so that a node can log it as one.
    pub async fn begin_backup(&self) -> Result<Vec<Contents>, Error> {
        self.walk(RangeRequest::Backup, |_| true).await
    }

    /// The timestamp through which all history is in the archive.
    pub async fn archived_through(&self) -> Result<Timestamp, Error> {
        let (mut lowest, mut position) = (Timestamp::MAX, Span::of_schemas().start);
        while position < Position::last() {
            let request = RangeRequest::Archived(position.clone()).into();
            match self.cluster.call(request, Via::RouteWithRetries).await? {
                Response::Archived { through, end } if *end > position => {
                    (lowest, position) = (lowest.min(through), *end);
                }
                _ => return Err(Error::Unintelligible),
            }
        }
        Ok(lowest)
    }

    /// Takes the ranges on to `next`, in order of key, so that the first decides between rivals.
    /// Stops at a range that has other contents and cannot get there, and returns those.
    pub async fn advance_restore(&self, next: Contents) -> Result<Option<Contents>, Error> {
        let reached = self.walk(advance(next), |found| found == next).await?;
        Ok(reached.last().copied().filter(|last| *last != next))
    }

    /// The same for the last step, to `restored`, which gives the ranges the `gaps` of their history. If the
    /// first range has been given others, by a rival or an earlier try, all ranges get those.
    pub async fn finish_restore(
        &self,
        restored: Contents,
        gaps: Vec<Gap>,
    ) -> Result<Option<Contents>, Error> {
        let finish = |gaps: Vec<Gap>| {
            move |at| RangeRequest::Restore(Arc::new(Restore::Finish(at, restored, gaps.clone())))
        };
        let mut reached = self.walk(finish(gaps), |_| false).await?;
        if reached == [restored] {
            let first = self.history_from(Span::of_schemas().start, Via::RouteWithRetries).await?;
            reached = self.walk(finish(first.gaps.clone()), |found| found == restored).await?;
        }
        Ok(reached.last().copied().filter(|last| *last != restored))
    }

    /// Opens whichever ranges a restore has shut but not begun to load. Only for a cluster that is
    /// not empty: they will never take a restore again.
    pub async fn call_off_restore(&self) -> Result<(), Error> {
        self.walk(advance(Contents::Written), |_| true).await.map(drop)
    }

    async fn walk(
        &self,
        request: impl Fn(Position) -> RangeRequest,
        go_on: impl Fn(Contents) -> bool,
    ) -> Result<Vec<Contents>, Error> {
        let (mut all, mut position) = (Vec::new(), Span::of_schemas().start);
        while position < Position::last() && all.last().copied().is_none_or(&go_on) {
            match self.cluster.call(request(position.clone()).into(), Via::RouteWithRetries).await?
            {
                Response::Contents { contents, end } if *end > position => {
                    all.push(contents);
                    position = *end;
                }
                _ => return Err(Error::Unintelligible),
            }
        }
        Ok(all)
    }

    /// Stores items, which should be in order, in ranges that have all been advanced to `layer`.
    pub async fn load_backup_items(
        &self,
        layer: Contents,
        mut items: &[Item],
    ) -> Result<(), Error> {
        while let Some(first) = items.first() {
            match self.restore(Restore::Load(first.position(), layer, items.to_vec())).await? {
                Response::Loaded(count) if (1..=items.len()).contains(&count) => {
                    items = &items[count..];
                }
                _ => return Err(Error::Unintelligible),
            }
        }
        Ok(())
    }

    async fn restore(&self, step: Restore) -> Result<Response, Error> {
        Ok(self
            .cluster
            .call(RangeRequest::Restore(Arc::new(step)).into(), Via::RouteWithRetries)
            .await?)
    }
}

fn advance(next: Contents) -> impl Fn(Position) -> RangeRequest {
    move |position| RangeRequest::Restore(Arc::new(Restore::Advance(position, next)))
}
