//! What the operations need of whatever runs them.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::{join_all, ready};
use tally_ledger::{AccountId, Calendar, Error, Tenant};
use tally_types::{Denial, Failure, History, NodeId, Request, Response, Timestamp};
use tokio::{sync::Semaphore, time::Instant};

use crate::{Expected, NameCache, Session, SharedIndexes};

/// How many requests one operation keeps under way at once.
pub(crate) const WINDOW: usize = 1024;

/// How a request is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    /// To whichever node can answer.
    Route,
    /// As `Route`, for a call that is in doubt, and so does not give up at an overload.
    RouteInDoubt,
    /// As `Route`, with a short timeout: the operation can do without the answer.
    RouteBriefly,
    /// As `Route`, with a long timeout, for work such as a scan or a move.
    RouteWithRetries,
    /// To this node only.
    Node(NodeId),
}

impl Via {
    /// How long to keep trying, if the caller has set no limit.
    pub fn timeout(self) -> Duration {
        match self {
            Self::RouteBriefly => Duration::from_millis(800),
            Self::Route | Self::RouteInDoubt => Duration::from_secs(5),
            Self::Node(_) => Duration::from_secs(10),
            Self::RouteWithRetries => Duration::from_secs(30),
        }
    }
}

/// Gets requests answered, usually by way of a router.
pub trait Cluster {
    /// Sends a request, as often as it takes, until it is answered or its time is up.
    fn call(&self, request: Request, via: Via) -> impl Future<Output = Result<Response, Failure>>;

    /// Sends requests side by side, and returns their results in order, once all have one.
    fn call_all(
        &self,
        requests: impl ExactSizeIterator<Item = Request>,
    ) -> impl Future<Output = Vec<Result<Response, Failure>>> {
        join_all(requests.map(|request| self.call(request, Via::Route)))
    }

    /// Where to remember [`Client::history`] once it is final, if this can lead to no other cluster.
    fn final_history(&self) -> Option<&OnceLock<Arc<History>>> {
        None
    }

    /// The history that its user expects, if any.
    fn expected_history(&self) -> Option<&Expected> {
        None
    }

    /// Where to remember the books' calendar once they have one, if this can lead to no other cluster.
    fn final_calendar(&self) -> Option<&OnceLock<Arc<Calendar>>> {
        None
    }

    /// Where to remember accounts' names, if this can lead to no other cluster.
    fn names(&self) -> Option<&NameCache> {
        None
    }

    /// The accounts that its user is confined to, if any.
    fn tenant(&self) -> Option<Tenant> {
        None
    }

    /// Waits for the index of [old captures](tally_ledger::backfill::OldCapture), if this is a node's gateway and a scan of
    /// the time above `after` needs that. Returns a timestamp at which the index is whole, unless the scan can do without it.
    fn old_captures_at(
        &self,
        _after: Timestamp,
        _via: Via,
    ) -> impl Future<Output = Result<Option<Timestamp>, Failure>> {
        ready(Ok(None))
    }

    /// Permits for reads that turn out to be large once they have begun, if those are limited.
    fn large_reads(&self) -> Option<&Semaphore> {
        None
    }

    /// Where readers of accounts with many holds share their work, and how long one may wait there, if this
    /// can lead to no other cluster.
    fn shared_indexes(&self) -> Option<(&SharedIndexes, Instant)> {
        None
    }
}

/// The ledger's operations, on some cluster. Clones are cheap, and share their routes.
///
/// Every operation is idempotent, and so safe to retry unchanged. Dropping an operation's future
/// does not undo the operation.
#[derive(Clone, Debug)]
pub struct Client<C = Session> {
    pub(crate) cluster: C,
    /// See [`Self::salvaging`].
    pub(crate) is_salvaging: bool,
}

impl<C: Cluster> Client<C> {
    /// A client that sends its requests through `cluster`.
    pub fn over(cluster: C) -> Self {
        Self { cluster, is_salvaging: false }
    }

    /// What it sends its requests through.
    pub fn cluster(&self) -> &C {
        &self.cluster
    }

    /// Whether its user may use this account.
    pub(crate) fn reaches(&self, account: AccountId) -> bool {
        self.cluster.tenant().is_none_or(|tenant| tenant.has(account))
    }

    pub(crate) async fn call(&self, request: impl Into<Request>) -> Result<Response, Error> {
        Ok(self.cluster.call(request.into(), Via::Route).await?)
    }
}

/// Runs the `lookup` of a record under `payer`. A tenant finds none where it is not to be shown one.
pub(crate) async fn if_shown<T, C: Cluster>(
    client: &Client<C>,
    payer: AccountId,
    lookup: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<Option<T>, Error> {
    if client.cluster.tenant().is_some_and(|tenant| payer > *tenant.accounts().end()) {
        return Ok(None);
    }
    match lookup.await {
        Err(Error::Denied(Denial::Forbidden)) if !client.reaches(payer) => Ok(None),
        found => found,
    }
}
