//! The gate of a recovered cluster, which stays shut until its transactions are shown to be whole.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{Error, cross_check::Findings};
use tally_types::{
    Descriptor, Gap, MAX_STAMPED_WAIT, Position, RangeRequest, Response, Span, Timestamp,
};

use crate::{
    Client, Cluster, Runtime, SendingAgain, Via,
    cluster::WINDOW,
    cross_check::{check_corrections, cross_check_after},
    retry::PAUSE,
};

const MAX_TRIES: usize = 20;

/// What the gate has found of a recovered cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verification {
    /// The cluster was not made by a recovery.
    NotRecovered,
    /// It is open. There are no findings if an earlier call had verified it.
    Open(Gap, Option<Findings>),
    /// Some transaction is torn or in doubt, so it stays shut for good. Its books are as they were up to
    /// the start of the gap, and whole up to [`Findings::go_back_to`].
    Shut(Gap, Findings),
}

/// How much of a recovered cluster that is shut can be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salvage {
    /// The *cut*: its books are as the old cluster had them up to this moment.
    pub cut: Timestamp,
    /// No transaction is torn or in doubt up to this moment, though whole ones may be lost after the cut.
    pub whole_through: Timestamp,
}

impl Salvage {
    /// For a cluster with this gap. Only a gap that was estimated can begin after a torn transaction.
    pub fn new(gap: Gap, findings: &Findings) -> Self {
        let whole_through = findings.go_back_to().unwrap_or(gap.intact_through);
        Self { cut: gap.intact_through.min(whole_through), whole_through }
    }
}

impl<C: Cluster + Clone> Client<C> {
    /// A client whose scans a recovered cluster serves even while it is shut. They may then show parts
    /// of torn transactions. A fenced cluster serves them too.
    pub fn salvaging(&self) -> Self {
        Self { is_salvaging: true, ..self.clone() }
    }
}

impl<C: Runtime> Client<C> {
    /// Cross-checks a recovered cluster, in about `max_bytes` of memory, and opens it if nothing is torn
    /// or in doubt. If this is cut short, the same call finishes the work.
    pub async fn verify_recovery(&self, max_bytes: usize) -> Result<Verification, Error> {
        let Some(gap) = last_gap(self).await? else { return Ok(Verification::NotRecovered) };
        let (findings, is_lossless) = match gap.resumed {
            Timestamp::MAX => {
                let ranges = data_ranges(self).await?;
                let is_lossless =
                    ranges.iter().all(|it| it.is_unverified() && it.lost_after.is_none());
                (Some(cross_check_gap(self, gap, ranges, max_bytes).await?), is_lossless)
            }
            // A range that has opened no longer says what it may have lost.
            _ => (None, false),
        };
        if let Some(findings) = findings.clone().filter(|it| it.go_back_to().is_some()) {
            let intact_through = Salvage::new(gap, &findings).cut;
            return Ok(Verification::Shut(Gap { intact_through, ..gap }, findings));
        }
        // The directory's range goes first, and its log decides between rivals. From then on the others
        // may be open and written to, so they could not be checked again.
        let now = self.clock().await?.latest.max(gap.intact_through.next());
        let gap = resume(self, Position::first(), now).await?.0;
        let pieces = stream::iter(self.pieces(Span::of_schemas()).await);
        let resume_all = async |Span { mut start, end }| {
            while start < end {
                start = resume(self, start, gap.resumed).await?.1;
            }
            Ok::<_, Error>(())
        };
        pieces.map(resume_all).buffer_unordered(WINDOW).try_collect::<()>().await?;
        if is_lossless {
            skip_sending_again(self, gap).await?;
        }
        Ok(Verification::Open(gap, findings))
    }

    /// Cross-checks a recovered cluster that is shut, in about `max_bytes` of memory. `None` for any other
    /// cluster.
    pub async fn salvage(&self, max_bytes: usize) -> Result<Option<Salvage>, Error> {
        // This range is asked because it serves while the directory is down.
        let range = self.describe(Span::of_schemas().start, Via::RouteWithRetries).await?;
        let gap = range.status.route.descriptor.gaps.last().copied();
        let Some(gap) = gap.filter(|gap| gap.resumed == Timestamp::MAX) else { return Ok(None) };
        let findings = cross_check_gap(self, gap, data_ranges(self).await?, max_bytes).await?;
        Ok(Some(Salvage::new(gap, &findings)))
    }
}

/// Another call could not tell that nothing was lost, so this one outlasts a short outage.
async fn skip_sending_again<C: Runtime>(client: &Client<C>, gap: Gap) -> Result<(), Error> {
    let sending = SendingAgain::of(client);
    for _ in 1..MAX_TRIES {
        match sending.skip(gap.intact_through, None).await {
            Err(error) if error.is_passing() => client.cluster.pause(PAUSE).await,
            done => return done,
        }
    }
    sending.skip(gap.intact_through, None).await
}

/// Only leaseholders are asked, since the directory's list may be incomplete.
async fn data_ranges<C: Runtime>(client: &Client<C>) -> Result<Vec<Arc<Descriptor>>, Error> {
    let (mut ranges, mut position) = (Vec::new(), Span::of_schemas().start);
    while position < Position::last() {
        let range = client.describe(position, Via::RouteWithRetries).await?;
        position = range.span().end.clone();
        ranges.push(range.status.route.descriptor);
    }
    Ok(ranges)
}

async fn cross_check_gap<C: Runtime>(
    client: &Client<C>,
    gap: Gap,
    mut ranges: Vec<Arc<Descriptor>>,
    max_bytes: usize,
) -> Result<Findings, Error> {
    let mut estimated = Vec::new();
    for range in ranges.iter_mut().filter(|it| it.lost_after == Descriptor::ESTIMATED_LOSS) {
        // Whatever read a lost write was stamped after that write's wait.
        Arc::make_mut(range).lost_after = Some(gap.intact_through + MAX_STAMPED_WAIT);
        estimated.push(range.span.clone());
    }
    let client = client.salvaging();
    if estimated.is_empty() {
        return cross_check_after(&client, gap.intact_through, &ranges, max_bytes).await;
    }
    let mut findings = cross_check_after(&client, Timestamp::ZERO, &ranges, max_bytes).await?;
    check_corrections(&client, &estimated, &mut findings).await?;
    Ok(findings)
}

/// The gap of the recovery that made this cluster, if one did.
async fn last_gap<C: Runtime>(client: &Client<C>) -> Result<Option<Gap>, Error> {
    let directory = client.describe(Position::first(), Via::Route).await?;
    Ok(directory.status.route.descriptor.gaps.last().copied())
}

/// Opens one range. Returns its gap, and where it ends.
async fn resume<C: Runtime>(
    client: &Client<C>,
    position: Position,
    at: Timestamp,
) -> Result<(Gap, Position), Error> {
    let request = RangeRequest::Resume(position.clone(), at).into();
    let Response::Routes(routes) = client.cluster.call(request, Via::RouteWithRetries).await?
    else {
        return Err(Error::Unintelligible);
    };
    let mut ranges = routes.iter().map(|route| &route.descriptor);
    let range = ranges.find(|it| it.span.contains(&position) && !it.is_unverified());
    let opened = range.and_then(|it| Some((*it.gaps.last()?, it.span.end.clone())));
    opened.ok_or(Error::Unintelligible)
}
