//! Who is calling, and writing that into the [action log](tally_ledger::actions).
//!
//! A routing client's calls and the gateway's both pass through [`Caller::account_for`], so an
//! operation is logged, and its right to grant credit checked, in the same way whichever way it comes.

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::UNIX_EPOCH};

use axum::{
    extract::{ConnectInfo, FromRequestParts},
    http::{Extensions, request::Parts},
};
use tally_client::{Client, Cluster, Error, Via};
use tally_ledger::actions::{Actor, LoggedAction, Operation};
use tally_security::{Permission, Role};
use tally_types::{DataRequest, Denial, Failure, Refusal, Request, Response};

use super::Grant;

/// The sender of a request. Cheap to clone.
#[derive(Clone)]
pub struct Caller {
    /// On a node without tokens, everybody is an admin.
    pub role: Role,
    name: Option<Arc<str>>,
    address: SocketAddr,
    grant: Option<Grant>,
}

impl Caller {
    /// The sender of a request that has passed its port's [layers](super::layers).
    pub fn of(extensions: &Extensions) -> Self {
        let ConnectInfo(address) = *extensions.get().expect("the port adds it");
        let grant = extensions.get::<Grant>().cloned();
        let holder = grant.as_ref().map(|grant| &grant.holder);
        let role = holder.map_or(Role::Admin, |holder| holder.role);
        Self { role, name: holder.map(|holder| holder.name.clone()), address, grant }
    }

    /// See [`Grant::confirm`].
    pub fn confirm(&self) -> Result<(), Error> {
        Grant::confirm(self.grant.as_ref())
    }

    /// A client that does through `gateway` what this caller asks for.
    pub fn acting_through(&self, gateway: Client) -> Client<OnBehalf> {
        Client::over(OnBehalf { caller: self.clone(), gateway })
    }

    /// Sees to it that `request` takes no effect without being logged, if it is of a kind that the
    /// log records. Every copy of one request must come with the same `nonce`.
    pub async fn account_for(
        &self,
        request: &mut Request,
        nonce: u64,
        gateway: &Client,
    ) -> Result<(), Failure> {
        let Some(operation) = Operation::of(request) else { return Ok(()) };
        if operation.grants_credit() && !self.role.may(Permission::GrantCredit) {
            return Err(Failure::Denied(Denial::Forbidden));
        }
        match (&operation, request) {
            (_, Request::Data(DataRequest::Commit(transaction))) => {
                Arc::make_mut(transaction).ops.push(operation.logging(&self.actor(), nonce));
                Ok(())
            }
            (Operation::Backup, _) => {
                // An auditor may ask for backups, and must not be able to fill the directory's range.
                let minute = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60;
                // A backup changes nothing, and may be the way to save the books from a cluster whose
                // directory is gone. So it goes ahead even if it cannot be logged.
                if let Err(error) = self.write(&operation, minute, gateway).await {
                    tracing::warn!(%error, caller = ?self.actor(), "a backup is not in the action log");
                }
                Ok(())
            }
            // Each layer of a restore is a request of its own.
            (Operation::Restore(backup), _) => self.write(&operation, backup.0, gateway).await,
            _ => self.write(&operation, nonce, gateway).await,
        }
    }

    /// Logs an operation that is about to be done, and that is no request to the cluster.
    pub async fn announce(&self, operation: Operation, gateway: &Client) -> Result<(), Error> {
        Ok(self.write(&operation, rand::random(), gateway).await?)
    }

    async fn write(
        &self,
        operation: &Operation,
        nonce: u64,
        gateway: &Client,
    ) -> Result<(), Failure> {
        let actor = self.actor();
        // A routing client chooses its nonces, and must not be able to hide behind an old row.
        for nonce in [nonce, rand::random()] {
            let write = DataRequest::Write(Box::new(operation.logging(&actor, nonce)));
            match gateway.cluster().call(write.into(), Via::Route).await {
                Ok(Response::Written { refusal: None, .. }) => return Ok(()),
                Ok(Response::Written {
                    timestamp,
                    refusal: Some(Refusal::Mismatch { value, .. }),
                }) => {
                    let found = LoggedAction::from_row(timestamp, &value);
                    if found.is_ok_and(|it| it.operation == *operation) {
                        return Ok(());
                    }
                }
                Err(failure @ (Failure::Overloaded | Failure::ClockUncertain)) => {
                    return Err(failure);
                }
                // The row may have been written, but the operation has not been begun.
                _ => break,
            }
        }
        Err(Failure::Unavailable)
    }

    fn actor(&self) -> Actor {
        Actor { name: self.name.as_deref().map(String::from), address: self.address.to_string() }
    }
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::of(&parts.extensions))
    }
}

/// The gateway, acting for one caller.
pub struct OnBehalf {
    caller: Caller,
    gateway: Client,
}

impl Cluster for OnBehalf {
    async fn call(&self, mut request: Request, via: Via) -> Result<Response, Failure> {
        self.caller.account_for(&mut request, rand::random(), &self.gateway).await?;
        self.gateway.cluster().call(request, via).await
    }
}
