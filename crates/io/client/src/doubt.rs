//! The one place that knows whether a call of several requests is in doubt.
//!
//! The router knows that of one request. But a capture may read, write, meet a conflict, and do both again.
//! Once one of its writes may have left a record, no later failure can say that nothing happened.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tally_ledger::{Error, Tenant};
use tally_types::{Failure, History, Request, Response};
use tokio::{sync::Semaphore, time::Instant};

use crate::{Client, Cluster, Expected, NameCache, SharedIndexes, Via};

/// A cluster, as one call uses it.
pub(crate) struct OneCall<'a, C> {
    cluster: &'a C,
    is_in_doubt: AtomicBool,
}

impl<'a, C> OneCall<'a, C> {
    /// For a gateway that makes several requests in place of one.
    pub(crate) fn new(cluster: &'a C) -> Self {
        Self { cluster, is_in_doubt: false.into() }
    }

    /// What is true of them all, once one has failed.
    pub(crate) fn failure(&self, last: Failure) -> Failure {
        if self.is_in_doubt.load(Relaxed) { Failure::OutcomeUnknown } else { last }
    }
}

/// A client for the requests of one call, whose result must go through [`Client::conclude`].
pub(crate) fn begin_call<C: Cluster>(client: &Client<C>) -> Client<OneCall<'_, C>> {
    resume_call(client, false)
}

/// The same, for a call that has made requests already.
pub(crate) fn resume_call<C: Cluster>(
    client: &Client<C>,
    is_in_doubt: bool,
) -> Client<OneCall<'_, C>> {
    let cluster = OneCall { cluster: &client.cluster, is_in_doubt: is_in_doubt.into() };
    Client { cluster, is_salvaging: client.is_salvaging }
}

impl<C> Client<OneCall<'_, C>> {
    /// What is true of the whole call. A conflict shows that another write has the id, so it stands.
    pub(crate) fn conclude<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        result.map_err(|error| {
            let stands = error.is_in_doubt() || matches!(error, Error::IdConflict(_));
            if stands || !self.cluster.is_in_doubt.load(Relaxed) {
                error
            } else {
                Error::OutcomeUnknown
            }
        })
    }
}

/// Whether a write must be worked out anew, since what it quoted has changed.
pub(crate) fn is_conflict(response: &Response) -> bool {
    matches!(response, Response::Conflict | Response::Stopped { .. })
}

impl<C: Cluster> Cluster for OneCall<'_, C> {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let (is_write, is_in_doubt) = (request.may_write(), self.is_in_doubt.load(Relaxed));
        let via = if is_in_doubt && via == Via::Route { Via::RouteInDoubt } else { via };
        let result = self.cluster.call(request, via).await;
        let may_have_record = matches!(
            result,
            Ok(Response::Record(Some(_)) | Response::Stopped { has_lost_copy: true, .. })
                | Err(Failure::OutcomeUnknown)
        );
        self.is_in_doubt.fetch_or(is_write && may_have_record, Relaxed);
        result
    }

    fn final_history(&self) -> Option<&OnceLock<Arc<History>>> {
        self.cluster.final_history()
    }

    fn expected_history(&self) -> Option<&Expected> {
        self.cluster.expected_history()
    }

    fn final_calendar(&self) -> Option<&OnceLock<Arc<crate::Calendar>>> {
        self.cluster.final_calendar()
    }

    fn names(&self) -> Option<&NameCache> {
        self.cluster.names()
    }

    fn tenant(&self) -> Option<Tenant> {
        self.cluster.tenant()
    }

    fn large_reads(&self) -> Option<&Semaphore> {
        self.cluster.large_reads()
    }

    fn shared_indexes(&self) -> Option<(&SharedIndexes, Instant)> {
        self.cluster.shared_indexes()
    }
}
