//! The steps of a restore. Each is idempotent, and so is the whole.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::Error;
use tally_types::{
    Contents, DirectoryRequest, Gap, Item, Order, Position, RangeRequest, Request, Response,
    Restore, Route, Span, Timestamp,
};

use crate::{Client, Cluster, Via};

/// How many ranges are asked at once.
const PARALLEL_RANGES: usize = 64;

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
        walk(self, advance(Contents::Blank), |_| true).await
    }

    /// What the first of them holds. Each step of a restore begins with that one.
    pub async fn first_contents(&self) -> Result<Contents, Error> {
        Ok(walk(self, advance(Contents::Blank), |_| false).await?[0])
    }

    /// As [`Self::range_contents`], asked at the start of a backup, so that a node can log it as one.
    pub async fn begin_backup(&self) -> Result<Vec<Contents>, Error> {
        walk(self, RangeRequest::Backup, |_| true).await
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

    /// Takes the ranges on to `next`, beginning with the first, which so decides between rivals.
    /// If a range has other contents and cannot get there, returns those.
    pub async fn advance_restore(&self, next: Contents) -> Result<Option<Contents>, Error> {
        let reached = walk(self, advance(next), |found| found == next).await?;
        Ok(reached.into_iter().find(|found| *found != next))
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
        let mut reached = walk(self, finish(gaps), |_| false).await?;
        if reached == [restored] {
            let first = self.history_from(Span::of_schemas().start, Via::RouteWithRetries).await?;
            reached = walk(self, finish(first.gaps.clone()), |found| found == restored).await?;
        }
        Ok(reached.into_iter().find(|found| *found != restored))
    }

    /// Opens whichever ranges a restore has shut but not begun to load. Only for a cluster that is
    /// not empty: they will never take a restore again.
    pub async fn call_off_restore(&self) -> Result<(), Error> {
        walk(self, advance(Contents::Written), |_| true).await.map(drop)
    }

    /// Has a range start at a position in a range that is shut, and returns its route. Unlike an
    /// operator's split, it may merge again by itself.
    pub async fn presplit(&self, start: Position) -> Result<Route, Error> {
        let order = DirectoryRequest::Order(Order::Presplit(start), None);
        match self.cluster.call(Request::Directory(order.into()), Via::RouteWithRetries).await? {
            Response::Routes(mut routes) => routes.pop().ok_or(Error::Unintelligible),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Stores items, which should be in order, in ranges that have all been advanced to `layer`.
    pub async fn load_backup_items(
        &self,
        layer: Contents,
        mut items: &[Item],
    ) -> Result<(), Error> {
        while let Some(first) = items.first() {
            match restore(self, Restore::Load(first.position(), layer, items.to_vec())).await? {
                Response::Loaded(count) if (1..=items.len()).contains(&count) => {
                    items = &items[count..];
                }
                _ => return Err(Error::Unintelligible),
            }
        }
        Ok(())
    }
}

/// As [`Client::range_contents`], for a node's own client. It is a plain read, which waits for no change to a range.
pub(crate) async fn peek_contents<C: Cluster>(client: &Client<C>) -> Result<Vec<Contents>, Error> {
    client.begin_backup().await
}

/// Asks the first range, and if `go_on` likes its answer, all the others side by side.
async fn walk<C: Cluster>(
    client: &Client<C>,
    request: impl Fn(Position) -> RangeRequest,
    go_on: impl Fn(Contents) -> bool,
) -> Result<Vec<Contents>, Error> {
    let (first, start) = contents(client, request(Span::of_schemas().start)).await?;
    let (mut all, end) = (vec![first], Position::last());
    if start < end && go_on(first) {
        let pieces = stream::iter(client.pieces(Span { start, end }).await);
        let walks = pieces.map(|piece| walk_piece(client, piece, &request));
        all.extend(walks.buffered(PARALLEL_RANGES).try_concat().await?);
    }
    Ok(all)
}

async fn walk_piece<C: Cluster>(
    client: &Client<C>,
    mut piece: Span,
    request: impl Fn(Position) -> RangeRequest,
) -> Result<Vec<Contents>, Error> {
    let mut all = Vec::new();
    while piece.start < piece.end {
        let (contents, end) = contents(client, request(piece.start)).await?;
        all.push(contents);
        piece.start = end;
    }
    Ok(all)
}

/// What one range holds after a request, and where the range ends.
async fn contents<C: Cluster>(
    client: &Client<C>,
    request: RangeRequest,
) -> Result<(Contents, Position), Error> {
    let position = request.position().clone();
    match client.cluster.call(request.into(), Via::RouteWithRetries).await? {
        Response::Contents { contents, end } if *end > position => Ok((contents, *end)),
        _ => Err(Error::Unintelligible),
    }
}

async fn restore<C: Cluster>(client: &Client<C>, step: Restore) -> Result<Response, Error> {
    Ok(client
        .cluster
        .call(RangeRequest::Restore(Arc::new(step)).into(), Via::RouteWithRetries)
        .await?)
}

fn advance(next: Contents) -> impl Fn(Position) -> RangeRequest {
    move |position| RangeRequest::Restore(Arc::new(Restore::Advance(position, next)))
}
