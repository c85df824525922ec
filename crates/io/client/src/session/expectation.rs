//! Keeps a session's reads and writes to the history that it expects.
//!
//! Every request passes here, so no caller can leave the check out. Until the session has found its
//! history on a cluster that is not blank, each request first asks its own range for the history.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tally_types::{BLANK_FOR, Failure, History, Key, Position, Request, Response};
use tokio::time::{Instant, sleep};

use super::Session;
use crate::{Cluster, Expected, Via, driver::Completion, history::history_of, retry::PAUSE};

#[derive(Debug)]
pub(super) struct Expectation {
    pub history: Expected,
    /// Whether the cluster has that history, and can never have another.
    is_met: AtomicBool,
}

impl Expectation {
    pub fn new(history: Expected) -> Arc<Self> {
        Arc::new(Self { history, is_met: AtomicBool::new(false) })
    }

    fn admits(&self, present: &History) -> bool {
        let is_same = self.history.id() == present.id();
        self.is_met.fetch_or(is_same && !present.is_blank, Relaxed);
        is_same
    }
}

impl Session {
    #[inline]
    pub(super) fn must_check_history(&self, request: &Request) -> bool {
        let Some(expected) = &self.0.expected else { return false };
        let is_known =
            || self.final_history().and_then(|it| it.get()).is_some_and(|it| expected.admits(it));
        matches!(request, Request::Data(_)) && !expected.is_met.load(Relaxed) && !is_known()
    }

    #[cold]
    pub(super) fn submit_in_history(&self, request: Request, via: Via, completion: Completion) {
        let session = self.until(self.deadline_by(via)).changed(|it| it.expected = None);
        let expected = self.0.expected.clone().expect("there is a history to check");
        self.0.lane.runtime().spawn(async move {
            completion.complete(session.call_in_history(&expected, request, via).await, None);
        });
    }

    /// A request that waited through a restore would reach the restored books. A restore keeps a blank cluster
    /// shut for [`BLANK_FOR`], so there each try ends by then, and the next one asks for the history again.
    async fn call_in_history(
        &self,
        expected: &Expectation,
        request: Request,
        via: Via,
    ) -> Result<Response, Failure> {
        let ((key, at), deadline) = (request.target(), self.deadline_by(via));
        let position = Position { key: Key::concat(&[key]), at };
        let unconfined = self.clone().changed(|it| it.tenant = None);
        let mut is_in_doubt = false;
        loop {
            let blank_until = Instant::now() + BLANK_FOR;
            let (result, is_last) = match history_of(&unconfined, position.clone(), Via::Route)
                .await
            {
                Err(failure) => (Err(failure), true),
                Ok(present) if !expected.admits(&present) => (Err(Failure::OtherCluster), true),
                Ok(present) => {
                    let end = if present.is_blank { deadline.min(blank_until) } else { deadline };
                    (self.until(end).call(request.clone(), via).await, end == deadline)
                }
            };
            match result {
                Err(Failure::OutcomeUnknown) if !is_last => is_in_doubt = true,
                Err(Failure::Unavailable | Failure::ClockUncertain) if !is_last => {}
                Ok(response) if is_in_doubt => return Ok(response.with_lost_copy()),
                Err(_) if is_in_doubt => return Err(Failure::OutcomeUnknown),
                result => return result,
            }
            sleep(PAUSE).await;
        }
    }
}
