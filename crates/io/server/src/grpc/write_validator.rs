//! Validates routing clients' writes before the node sees them.
//!
//! A routing client builds its own transactions, and some of them quote a stored hold or account.
//! The client is not trusted, so the server looks up what was quoted (the write's [`Premise`]) and
//! compares. Calls that go into the action log take the same detour.

use std::sync::Arc;

use tally_client::{Client, Cluster, Via};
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
    /// the node by itself once that is seen to, so that no other call waits for it.
    pub fn divert(&self, admitted: &mut Vec<Call>, caller: &Caller, calls: &Calls) {
        admitted.retain(|call| {
            let premise = Premise::of(&call.request);
            if premise.is_none() && Operation::of(&call.request).is_none() {
                return true;
            }
            let (validator, mut call) = (self.clone(), call.clone());
            let (caller, calls) = (caller.clone(), calls.clone());
            tokio::spawn(async move {
                let checked = match validator.room.try_acquire() {
                    Ok(room) => validator.check(premise, &mut call, &caller).await.map(|()| room),
                    Err(_) => Err(Rejection::Overloaded(Overload::PremiseChecks)),
                };
                match checked {
                    Ok(_room) => _ = calls.submit(vec![call]).await,
                    Err(why) => calls.refuse(vec![Reply { id: call.id, result: Err(why) }]),
                }
            });
            false
        });
    }

    async fn check(
        &self,
        premise: Option<Box<Premise>>,
        call: &mut Call,
        caller: &Caller,
    ) -> Result<(), Rejection> {
        if let Some(premise) = premise {
            let found = self.gateway.cluster().call(premise.request(), Via::Route).await;
            let checked = premise.check(found.map_err(rejection)?);
            checked.map_err(|why| Rejection::Invalid(why.to_string()))?;
        }
        let nonce = call.id.serial().into();
        caller.account_for(&mut call.request, nonce, &self.gateway).await.map_err(rejection)
    }
}

/// What to answer a call with, if something that had to come before it has failed.
fn rejection(failure: Failure) -> Rejection {
    match failure {
        Failure::Overloaded => Rejection::Overloaded(Overload::Downstream),
        Failure::ClockUncertain => Rejection::ClockUncertain,
        Failure::Denied(denial) => Rejection::Denied(denial),
        _ => Rejection::Unavailable,
    }
}
