//! The steps that [fence](tally_types::Fence) a cluster. Each is idempotent.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::Error;
use tally_types::{Fence, FenceStage, Position, RangeRequest, Response, Span, Timestamp};

use crate::{Client, Cluster, Via, cluster::WINDOW};

/// How a step has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FenceStep {
    /// Every range has the fence. While they keep it, nothing commits above this timestamp.
    Everywhere(Timestamp),
    /// A range cannot get there from what it has.
    Blocked(Option<Fence>),
}

impl FenceStep {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Everywhere(high), Self::Everywhere(other)) => Self::Everywhere(high.max(other)),
            (blocked @ Self::Blocked(_), _) | (_, blocked) => blocked,
        }
    }
}

/// The fence of the first range of the books, which takes every step before the others. Only an admin may ask.
pub async fn present(client: &Client<impl Cluster>) -> Result<Option<Fence>, Error> {
    Ok(ask(client, Span::of_schemas().start, None).await?.0)
}

/// Takes the first range on to `next`, and if it gets there, all the others.
pub async fn advance(client: &Client<impl Cluster>, next: Fence) -> Result<FenceStep, Error> {
    let (first, start) = advance_range(client, Span::of_schemas().start, next).await?;
    let rest = Span { start, end: Position::last() };
    if matches!(first, FenceStep::Blocked(_)) || rest.start >= rest.end {
        return Ok(first);
    }
    let advance_piece = async |Span { mut start, end }| {
        let mut all = first;
        while start < end {
            let (step, range_end) = advance_range(client, start, next).await?;
            (all, start) = (all.and(step), range_end);
        }
        Ok::<_, Error>(all)
    };
    let steps = stream::iter(client.pieces(rest).await).map(advance_piece);
    let combine = async |all: FenceStep, step| Ok(all.and(step));
    steps.buffer_unordered(WINDOW).try_fold(first, combine).await
}

/// Has every range take writes again, and returns the fence that the cluster then has. That is a sealed one if
/// this came too late, and none if there never was one.
pub async fn call_off(client: &Client<impl Cluster>) -> Result<Option<Fence>, Error> {
    let mut found = present(client).await?;
    while let Some(fence) = found.filter(|it| it.sealed_at().is_none()) {
        let next = fence.at(FenceStage::CalledOff);
        match advance(client, next).await? {
            FenceStep::Blocked(Some(later)) if later > next => found = Some(later),
            // A range that has no fence, and takes none, is shut for a restore.
            _ => return Ok(Some(next)),
        }
    }
    Ok(found)
}

async fn advance_range<C: Cluster>(
    client: &Client<C>,
    position: Position,
    next: Fence,
) -> Result<(FenceStep, Position), Error> {
    let (found, high, end) = ask(client, position, Some(next)).await?;
    let is_there = found == Some(next);
    Ok((if is_there { FenceStep::Everywhere(high) } else { FenceStep::Blocked(found) }, end))
}

/// One range's fence after a request, the highest timestamp in its log, and where it ends.
async fn ask<C: Cluster>(
    client: &Client<C>,
    position: Position,
    next: Option<Fence>,
) -> Result<(Option<Fence>, Timestamp, Position), Error> {
    let request = RangeRequest::Fence(position.clone().into(), next).into();
    match client.cluster.call(request, Via::RouteWithRetries).await? {
        Response::Fence { fence, high, end } if *end > position => Ok((fence, high, *end)),
        _ => Err(Error::Unintelligible),
    }
}
