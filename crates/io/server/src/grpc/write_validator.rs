//! Validates routing clients' writes before the node sees them.
//!
//! A routing client builds its own transactions, and some of them quote a stored hold, account or
//! transfer. The client is not trusted, so the server looks up what was quoted (the write's [`Premise`])
//! and compares. Calls that go into the action log take the same detour.

use std::sync::Arc;

use futures::future::try_join_all;
use tally_client::{Client, Cluster, Error};
use tally_ledger::{Premise, actions::Operation};
use tally_types::{Call, Failure, Overload, Rejection, Reply};
use tokio::sync::Semaphore;

use crate::{access::Caller, sessions::Calls};

/// Look-ups under way, for all sessions together.
const MAX_LOOKUPS: usize = 16_384;

#[derive(Clone)]
pub struct WriteValidator {
    gateway: Client,
    room: Arc<Semaphore>,
}

impl WriteValidator {
    pub fn new(gateway: Client) -> Self {
        Self { gateway, room: Arc::new(Semaphore::new(MAX_LOOKUPS)) }
    }

    /// Takes the calls that have a [`Premise`] or must be logged out of `admitted`. Each goes on to
    /// the node by itself once that is seen to, so that no other call waits for it. It never waits
    /// for its client, so its permits soon come back.
    pub fn divert(&self, admitted: &mut Vec<Call>, caller: &Caller, calls: &Calls) {
        admitted.retain(|call| {
            let premises = Premise::of(&call.request);
            if premises.is_empty() && Operation::of(&call.request).is_none() {
                return true;
            }
            let (validator, mut call) = (self.clone(), call.clone());
            let (caller, calls) = (caller.clone(), calls.clone());
            tokio::spawn(async move {
                let checked = match validator.room.try_acquire_many(premises.len().max(1) as u32) {
                    Ok(room) => validator.check(&premises, &mut call, &caller).await.map(|()| room),
                    Err(_) => Err(Rejection::Overloaded(Overload::PremiseChecks)),
                };
                match checked {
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
        try_join_all(premises.iter().map(|premise| self.confirm(premise))).await?;
        let nonce = call.id.serial().into();
        caller.account_for(&mut call.request, nonce, &self.gateway).await.map_err(rejection)?;
        caller.confirm().map_err(|error| match error {
            Error::Denied(denial) => Rejection::Denied(denial),
            _ => Rejection::Unavailable,
        })
    }

    async fn confirm(&self, premise: &Premise) -> Result<(), Rejection> {
        let found = self.gateway.cluster().call_all(premise.requests().into_iter()).await;
        let found = found.into_iter().collect::<Result<_, _>>().map_err(rejection)?;
        premise.check(found).map_err(|why| Rejection::Invalid(why.to_string()))
    }
}

/// What to answer a call with, if something that had to come before it has failed.
fn rejection(failure: Failure) -> Rejection {
    match failure {
        Failure::Overloaded => Rejection::Overloaded(Overload::Downstream),
        Failure::ClockUncertain => Rejection::ClockUncertain,
        Failure::Denied(denial) => Rejection::Denied(denial),
        Failure::Archive(fault) => Rejection::Archive(fault),
        _ => Rejection::Unavailable,
    }
}
