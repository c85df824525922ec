//! Validates routing clients' writes before the node sees them.
//!
//! A routing client builds its own transactions, and some of them quote a stored hold, account or
//! transfer. The client is not trusted, so the server looks up what was quoted (the write's [`Premise`])
//! and compares. Calls that go into the action log, or that are [held back](tally_client::Session::is_held_back), take the same detour.
//! So do those that the gateway must [make itself](tally_client::Mediator), on account of tenants or of an import.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use tally_client::{Client, Cluster, Error, GatePass, Via};
use tally_ledger::{Access, Premise, actions::Operation};
use tally_types::{
    Call, Contents, DataRequest, MAX_BACKUP_LEAD, Overload, RangeRequest, Rejection, Reply,
    Request, Restore, limits::MAX_READ_AHEAD,
};
use tokio::{
    sync::{Mutex, Semaphore},
    time::Instant,
};

use crate::{access::Caller, sessions::Calls};

/// Look-ups under way, for all sessions together.
const MAX_LOOKUPS: usize = 16_384;
/// A page of an index that is read for a tenant counts as this many.
const LOOKUPS_PER_PAGE: usize = 64;
/// A call that has waited this long at the gates gives up its room, and its router sends it again.
const GATE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct WriteValidator {
    gateway: Client,
    room: Arc<Semaphore>,
    /// Whether every range has been seen shut. No range is ever blank again after that.
    were_all_shut: Arc<Mutex<bool>>,
}

impl WriteValidator {
    pub fn new(gateway: Client) -> Self {
        Self { gateway, room: Arc::new(Semaphore::new(MAX_LOOKUPS)), were_all_shut: Arc::default() }
    }

    /// The same, for a session that has this `pass`.
    pub fn with_pass(self, pass: GatePass) -> Self {
        Self { gateway: self.gateway.with_pass(pass), ..self }
    }

    /// Takes the calls that have a [`Premise`], must be logged or are held back out of `admitted`. Each goes on to
    /// the node by itself once that is seen to, so that no other call waits for it. It never waits
    /// for its client, so its permits soon come back.
    pub fn divert(&self, admitted: &mut Vec<Call>, caller: &Caller, calls: &Calls) {
        admitted.retain_mut(|call| {
            let mut premises = Premise::of(&call.request);
            premises.retain(|it| {
                !self.gateway.known_calendar().is_some_and(|known| it.follows_from(known))
            });
            let gates = self.gateway.cluster();
            let is_ready = !gates.is_held_back(&call.request);
            gates.limit_staleness(&mut call.request);
            let is_mediated = self.gateway.cluster().may_concern_tenants(&call.request)
                && caller.access(&call.request) != Access::Direct;
            if is_ready
                && !is_mediated
                && premises.is_empty()
                && Operation::of(&call.request).is_none()
            {
                return true;
            }
            let is_gateways = is_mediated || gates.must_make_itself(&call.request);
            let (validator, mut call) = (self.clone(), call.clone());
            let (caller, calls) = (caller.clone(), calls.clone());
            tokio::spawn(async move {
                let is_large = is_gateways
                    && matches!(
                        call.request,
                        Request::Data(DataRequest::Scan { .. } | DataRequest::History { .. })
                    );
                let lookups = if is_large { LOOKUPS_PER_PAGE } else { premises.len().max(1) };
                let checked = match validator.room.try_acquire_many(lookups as u32) {
                    Ok(room) => validator.check(&premises, &mut call, &caller).await.map(|()| room),
                    Err(_) => Err(Rejection::Overloaded(Overload::PremiseChecks)),
                };
                match checked {
                    Ok(_room) if is_gateways => {
                        let gateway = validator.gateway.clone().confined_to(caller.tenant);
                        let result = gateway.cluster().call(call.request, Via::Route).await;
                        calls.refuse(vec![Reply {
                            id: call.id,
                            result: result.map_err(Rejection::from),
                        }]);
                    }
                    Ok(_room) => calls.post(vec![call]).await,
                    Err(why) => calls.refuse(vec![Reply { id: call.id, result: Err(why) }]),
                }
            });
            false
        });
    }

    async fn check(
        &self,
        premises: &[Premise],
        call: &mut Call,
        caller: &Caller,
    ) -> Result<(), Rejection> {
        let deadline = Instant::now() + GATE_TIMEOUT;
        self.gateway.cluster().pass_gates(&call.request, deadline).await.map_err(rejection)?;
        self.confirm(premises).await?;
        self.gateway.cluster().limit_staleness(&mut call.request);
        let is_repeat = call.id.is_repeat();
        caller.account_for(&mut call.request, is_repeat, &self.gateway).await.map_err(rejection)?;
        if let Request::Range(RangeRequest::Restore(step)) = &call.request {
            self.check_step(step).await?;
            if let Restore::Finish(.., gaps) = &**step {
                // The range will stamp above these.
                let clock = self.gateway.clock().await.map_err(rejection)?;
                if gaps.iter().any(|gap| gap.resumed > clock.latest + MAX_READ_AHEAD) {
                    return Err(Rejection::Invalid("restore: a gap ends in the future".into()));
                }
            }
        }
        caller.confirm().map_err(rejection)
    }

    /// Holds a restore to the order of its steps. A range can tell only that it is blank itself, and a
    /// live cluster has blank ranges too.
    async fn check_step(&self, step: &Restore) -> Result<(), Rejection> {
        let refuse = |why: &str| Err(Rejection::Invalid(format!("restore: {why}")));
        if let (Restore::Advance(..), Some((backup, _))) = (step, step.contents().shut_for()) {
            let clock = self.gateway.clock().await.map_err(rejection)?;
            // The client has asked another clock, which may be a little ahead of this one.
            if backup > clock.latest + 2 * MAX_BACKUP_LEAD {
                return refuse("the backup is from the future");
            }
        }
        let is_past_shutting = |contents: Contents| {
            matches!(
                contents,
                Contents::Loading { layer: 1.., .. }
                    | Contents::Staged(_)
                    | Contents::Restored { .. }
            )
        };
        if !is_past_shutting(step.contents()) {
            return Ok(());
        }
        let mut were_all_shut = self.were_all_shut.lock().await;
        if *were_all_shut {
            return Ok(());
        }
        // Once the first range is past layer zero, some node has made this check already.
        let first = self.gateway.first_contents().await.map_err(rejection)?;
        if !is_past_shutting(first) {
            let ranges = self.gateway.range_contents().await.map_err(rejection)?;
            let is_shut = |range| is_past_shutting(range) || (range == first && first.is_shut());
            if !ranges.into_iter().all(is_shut) {
                return refuse("not every range has been shut for this backup");
            }
        }
        *were_all_shut = true;
        Ok(())
    }

    async fn confirm(&self, premises: &[Premise]) -> Result<(), Rejection> {
        if premises.is_empty() {
            return Ok(());
        }
        let mut calendar = Arc::default();
        if premises.iter().any(Premise::needs_calendar) {
            calendar = self.gateway.settled_calendar().await.map_err(rejection)?;
        }
        let calendar = &calendar;
        let checks = premises.iter().map(|premise| async move {
            let found = self.gateway.cluster().call_all(premise.requests().into_iter()).await;
            let found = found.into_iter().collect::<Result<_, _>>().map_err(rejection)?;
            premise.check(found, calendar).map_err(|why| Rejection::Invalid(why.to_string()))
        });
        try_join_all(checks).await.map(drop)
    }
}

/// What to answer a call with, if something that had to come before it has failed.
fn rejection(error: impl Into<Error>) -> Rejection {
    error.into().of_earlier_step().into()
}
