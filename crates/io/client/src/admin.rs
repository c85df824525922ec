//! What operators see and do.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, future::try_join, stream};
use tally_ledger::{AccountId, Error, TransferId, keys};
use tally_types::{
    ClusterFormat, DirectoryRequest, Duty, Map, NodeId, NodeStatus, Order, OrderId, Position,
    RangeId, RangeRequest, RangeStatus, Request, Response, Span, Timestamp,
};

use crate::{Client, Cluster, Via, cluster::WINDOW};

/// How many ranges the directory is asked for at once. It answers on its node's own thread.
const REPORTS_PER_CALL: usize = 4096;

/// A range, in the ledger's terms.
///
/// It holds the balances of the accounts from `start` up to but not including `end`. The two are
/// equal if it holds no balance: the directory's range, which comes first, and ranges with nothing
/// but one account's records or old history.
#[derive(Clone, Debug, PartialEq)]
pub struct RangeInfo {
    /// Its id.
    pub id: RangeId,
    /// Rises whenever its bounds or its members change.
    pub generation: u64,
    /// `None` if it lies past the last account.
    pub start: Option<AccountId>,
    /// `None` if it reaches past the last account.
    pub end: Option<AccountId>,
    /// Every node whose vote counts, in order. In joint consensus, that includes those who are leaving.
    pub replicas: Vec<NodeId>,
    /// Its leaseholder, if that answered.
    pub leader: Option<NodeId>,
    /// The end of the lease, as renewed so far.
    pub lease_expires: Timestamp,
    /// False if no leaseholder answered, so that this is the last report that the directory had, less its load.
    pub fresh: bool,
    /// The same in the core's terms, with its size and load.
    pub status: RangeStatus,
}

impl RangeInfo {
    /// From a leaseholder's report, which is `fresh` if the leaseholder has just given it.
    /// An older report does not show that the range is led now, or busy.
    pub fn new(mut status: RangeStatus, fresh: bool) -> Self {
        status.load = status.load.filter(|_| fresh);
        let descriptor = &status.route.descriptor;
        let replicas = BTreeSet::from_iter(descriptor.voters.iter().chain(&descriptor.outgoing));
        Self {
            id: descriptor.id,
            generation: descriptor.generation,
            start: keys::first_account_from(&descriptor.span.start),
            end: keys::first_account_from(&descriptor.span.end),
            replicas: replicas.into_iter().copied().collect(),
            leader: status.route.leader.filter(|_| fresh),
            lease_expires: status.lease_expires,
            fresh,
            status,
        }
    }

    /// Its exact bounds.
    pub fn span(&self) -> &Span {
        &self.status.route.descriptor.span
    }

    /// Gives each of `nodes` the leases and the load that it has in this list of all `ranges`.
    pub fn count_leases(ranges: &[Self], nodes: &mut [NodeStatus]) {
        let mut led = Map::<NodeId, (u32, f64)>::default();
        for Self { leader, status, .. } in ranges {
            let Some(leader) = leader else { continue };
            let (leases, load) = led.entry(*leader).or_default();
            *leases += 1;
            *load += status.load.as_ref().map_or(0.0, |it| it.rate);
        }
        for node in nodes {
            (node.leases, node.load) = led.remove(&node.member.id).unwrap_or_default();
        }
    }
}

impl<C: Cluster> Client<C> {
    /// The range that holds an account's balance.
    pub async fn range_of(&self, account: AccountId) -> Result<RangeInfo, Error> {
        let position = Position::of(keys::account(account));
        match self.describe(position.clone(), Via::RouteBriefly).await {
            Ok(range) => Ok(range),
            Err(_) => match last_report(&reports_if_quick(self, &position, 1).await, &position) {
                Some(range) => Ok(range),
                None => self.describe(position, Via::Route).await,
            },
        }
    }

    /// Every range, in key order and with no gaps, as its leaseholder describes it if it has one.
    pub async fn ranges(&self) -> Result<Vec<RangeInfo>, Error> {
        self.ranges_from(Position::first(), usize::MAX).await
    }

    /// The same for up to `limit` ranges, from the one that holds `from` on. The next page is from the end
    /// of the last, and starts with an earlier range if the two have merged since.
    pub async fn ranges_from(&self, from: Position, limit: usize) -> Result<Vec<RangeInfo>, Error> {
        let reports = reports_if_quick(self, &from, limit).await;
        let asked = stream::iter(0..reports.len()).map(|i| {
            let start = reports[i].route.descriptor.span.start.clone();
            async move { (start.clone(), self.describe(start, Via::RouteBriefly).await) }
        });
        let mut described: BTreeMap<_, _> = asked.buffer_unordered(WINDOW).collect().await;

        // The directory may be behind, or down, so the ranges' own bounds lead the way.
        let (mut ranges, mut position) = (Vec::<RangeInfo>::new(), from);
        while position < Position::last() && ranges.len() < limit {
            let report = last_report(&reports, &position);
            let via = if report.is_some() { Via::RouteBriefly } else { Via::Route };
            let answer = match described.remove(&position) {
                Some(answer) => answer,
                None => self.describe(position.clone(), via).await,
            };
            let range = answer.or_else(|error| report.ok_or(error))?;
            position = range.span().end.clone();
            while ranges.pop_if(|merged| merged.span().start >= range.span().start).is_some() {}
            ranges.push(range);
        }
        Ok(ranges)
    }

    /// Every range as the directory last heard of it, and so with no leader. It costs one call for each few thousand.
    pub async fn reported_ranges(&self) -> Result<Vec<RangeInfo>, Error> {
        let reports = reports(self, Position::first(), usize::MAX, Via::Route).await?;
        Ok(reports.into_iter().map(|report| RangeInfo::new(report, false)).collect())
    }

    /// [`Self::nodes`] and [`Self::ranges`], with each node's leases and load counted from those ranges.
    pub async fn nodes_and_ranges(&self) -> Result<(Vec<NodeStatus>, Vec<RangeInfo>), Error> {
        let (mut nodes, ranges) = try_join(self.nodes(), self.ranges()).await?;
        RangeInfo::count_leases(&ranges, &mut nodes);
        Ok((nodes, ranges))
    }

    /// Every node that the directory knows. Its leases and load are as last reported, and so include those of
    /// ranges that have since lost their leaseholder. To show them, use [`Self::nodes_and_ranges`].
    pub async fn nodes(&self) -> Result<Vec<NodeStatus>, Error> {
        match self.call(Request::Directory(DirectoryRequest::Nodes.into())).await? {
            Response::Nodes(nodes) => Ok(nodes),
            _ => Err(Error::Unintelligible),
        }
    }

    /// The cluster's format.
    pub async fn format(&self, via: Via) -> Result<ClusterFormat, Error> {
        match self.cluster.call(Request::Directory(DirectoryRequest::Format.into()), via).await? {
            Response::Format(format) => Ok(format),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Returns once a range starts at `account`. It will not merge by itself.
    pub async fn split(&self, account: AccountId) -> Result<(), Error> {
        self.send_order(Order::Split(keys::start_of(account)), None).await
    }

    /// Returns once a small range has merged into the one before it.
    pub async fn merge(&self, range: RangeId) -> Result<(), Error> {
        self.send_order(Order::Merge(range), None).await
    }

    /// Returns once a range's replica has moved from one node to another.
    pub async fn move_replica(
        &self,
        range: RangeId,
        from: NodeId,
        to: NodeId,
    ) -> Result<(), Error> {
        self.send_order(Order::Move { range, from, to }, None).await
    }

    /// Returns once `to` holds a range's lease.
    pub async fn move_lease(&self, range: RangeId, to: NodeId) -> Result<(), Error> {
        self.send_order(Order::Lease { range, to }, None).await
    }

    /// Has a node give up all its replicas: [`Self::assign`], with no id.
    pub async fn decommission(&self, node: NodeId) -> Result<(), Error> {
        self.assign(node, Duty::Decommission, None).await
    }

    /// Lets a node hold replicas again: [`Self::assign`], with no id.
    pub async fn recommission(&self, node: NodeId) -> Result<(), Error> {
        self.assign(node, Duty::Serve, None).await
    }

    /// Returns once a node's new duty is recorded; [`Self::nodes`] shows the progress.
    ///
    /// A repeat of an `id` succeeds, and changes nothing. An order with none is [`Error::Invalid`] if
    /// it [may be a retry](tally_types::OrderConflict::MayBeRetry).
    pub async fn assign(&self, node: NodeId, duty: Duty, id: Option<String>) -> Result<(), Error> {
        self.order(Order::Assign(node, duty), id).await
    }

    /// Checks the id that a caller gave an order, or else reads the directory's clock to stand for one.
    pub async fn order_id(&self, given: Option<String>) -> Result<OrderId, Error> {
        if let Some(id) = given {
            TransferId::new(&id)?;
            return Ok(OrderId::Given(id));
        }
        let clock = RangeRequest::Clock(Position::first()).into();
        match self.cluster.call(clock, Via::RouteWithRetries).await? {
            Response::Clock(now) => Ok(OrderId::SentAt(now.middle())),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Gives any order, and returns once it is done. A repeat of its `id` then succeeds, and changes nothing.
    pub async fn order(&self, order: Order, id: Option<String>) -> Result<(), Error> {
        let id = self.order_id(id).await?;
        self.send_order(order, Some(id)).await
    }

    pub(crate) async fn send_order(&self, order: Order, id: Option<OrderId>) -> Result<(), Error> {
        let request = Request::Directory(DirectoryRequest::Order(order, id).into());
        self.cluster.call(request, Via::RouteWithRetries).await?;
        Ok(())
    }

    /// The range at `position`, as its leaseholder has it now.
    pub async fn describe(&self, position: Position, via: Via) -> Result<RangeInfo, Error> {
        let Response::Ranges(ranges) =
            self.cluster.call(RangeRequest::Describe(position.clone()).into(), via).await?
        else {
            return Err(Error::Unintelligible);
        };
        let status = ranges.into_iter().find(|r| r.route.descriptor.span.contains(&position));
        Ok(RangeInfo::new(status.ok_or(Error::Unintelligible)?, true))
    }
}

/// The directory's last reports of up to `count` ranges, from the one that holds `from` on.
async fn reports<C: Cluster>(
    client: &Client<C>,
    mut from: Position,
    count: usize,
    via: Via,
) -> Result<Vec<RangeStatus>, Error> {
    let mut reports = Vec::<RangeStatus>::new();
    while from < Position::last() && reports.len() < count {
        let limit = (count - reports.len()).min(REPORTS_PER_CALL);
        let request = DirectoryRequest::Ranges { from: from.clone(), limit: limit as u32 };
        let Response::Ranges(page) =
            client.cluster.call(Request::Directory(request.into()), via).await?
        else {
            return Err(Error::Unintelligible);
        };
        let is_last = page.len() < limit;
        for report in page {
            // Ranges may have merged since the page before.
            let span = &report.route.descriptor.span;
            while reports.pop_if(|it| it.route.descriptor.span.start >= span.start).is_some() {}
            from = span.end.clone();
            reports.push(report);
        }
        if is_last {
            break;
        }
    }
    Ok(reports)
}

/// The same, but none if the directory does not answer soon.
async fn reports_if_quick<C: Cluster>(
    client: &Client<C>,
    from: &Position,
    count: usize,
) -> Vec<RangeStatus> {
    reports(client, from.clone(), count, Via::RouteBriefly).await.unwrap_or_default()
}

fn last_report(reports: &[RangeStatus], position: &Position) -> Option<RangeInfo> {
    let index = reports.partition_point(|report| report.route.descriptor.span.end <= *position);
    let report = reports.get(index).filter(|r| r.route.descriptor.span.contains(position))?;
    Some(RangeInfo::new(report.clone(), false))
}
