//! Who is calling, and writing that into the [action log](tally_ledger::actions).
//!
//! A routing client's calls and the gateway's both pass through [`Caller::account_for`], so an
//! operation is logged, and its right to grant credit checked, in the same way whichever way it comes.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use axum::{
    extract::{ConnectInfo, FromRequestParts},
    http::{Extensions, request::Parts},
};
use tally_client::{Client, Cluster, Error, NameCache, Receipt, Runtime, Tenant, Transfer, Via};
use tally_ledger::{
    Access,
    actions::{Actor, LoggedAction, Operation},
};
use tally_security::{Permission, Role};
use tally_types::{
    Authority, DataRequest, Denial, Failure, Fence, Refusal, Request, Response, stable_hash,
};
use tokio::sync::Mutex;

use super::{Grant, Holder};

/// A copy of an order may share an entry this old. A client sends copies for about that long.
const ORDER_AGE: Duration = Duration::from_secs(30);
/// A step of a restore may share an entry this old.
const RESTORE_AGE: Duration = Duration::from_secs(3600);
/// A session's steps look at the log this often.
const STEP_INTERVAL: Duration = Duration::from_secs(1);

/// The sender of a request. Cheap to clone.
#[derive(Clone)]
pub struct Caller {
    /// On a node without tokens, everybody is an admin.
    pub role: Role,
    /// The accounts that it is confined to, if any.
    pub tenant: Option<Tenant>,
    /// Its token's.
    pub name: Option<Arc<str>>,
    address: SocketAddr,
    grant: Option<Grant>,
    /// The restore that was last seen to be in the log, and when.
    logged_step: Arc<Mutex<Option<(Operation, Instant)>>>,
}

impl Caller {
    /// The sender of a request that has passed its port's [layers](super::layers).
    pub fn of(extensions: &Extensions) -> Self {
        let ConnectInfo(address) = *extensions.get().expect("the port adds it");
        let grant = extensions.get::<Grant>().cloned();
        let holder = grant.as_ref().map(|grant| &grant.holder);
        let role = holder.map_or(Role::Admin, |holder| holder.rights.role());
        Self {
            role,
            tenant: holder.and_then(|holder| holder.rights.tenant()),
            name: holder.map(|holder| holder.name.clone()),
            address,
            grant,
            logged_step: Arc::default(),
        }
    }

    /// See [`Grant::confirm`].
    pub fn confirm(&self) -> Result<(), Error> {
        Grant::confirm(self.grant.as_ref())
    }

    /// What is to become of its request, on account of tenants.
    #[inline]
    pub fn access(&self, request: &Request) -> Access {
        match self.tenant {
            Some(tenant) => tenant.access(request),
            None => Access::of_unconfined(request),
        }
    }

    /// A client that does through `gateway` what this caller asks for.
    pub fn acting_through(&self, gateway: Client) -> Client<OnBehalf> {
        Client::over(OnBehalf { caller: self.clone(), gateway })
    }

    /// Whether its role allows what needs a treasurer, such as forcing a transfer.
    pub fn is_treasurer(&self) -> bool {
        self.role.may(Permission::GrantCredit)
    }

    /// What it counts for when it sets or lifts a freeze or a limit, if it has a token. Rows store these ranks.
    fn authority(&self) -> Option<Authority> {
        let rank = match self.role {
            Role::App | Role::Auditor | Role::Monitor => 0,
            Role::Treasurer => 1,
            Role::Admin => 2,
        };
        self.grant.as_ref().map(|_| Authority { rank, is_unconfined: self.tenant.is_none() })
    }

    /// Whether it has the root token, or the node needs none.
    pub fn is_root(&self) -> bool {
        self.grant.as_ref().is_none_or(|grant| grant.holder == Holder::root())
    }

    /// Sends a transfer through `gateway`, by way of the action log if it is forced.
    pub async fn transfer(&self, gateway: &Client, transfer: &Transfer) -> Result<Receipt, Error> {
        if transfer.is_forced() {
            // Boxed, so that the future of a plain transfer stays small.
            return Box::pin(async {
                self.acting_through(gateway.clone()).transfer(transfer).await
            })
            .await;
        }
        gateway.transfer(transfer).await
    }

    /// Sees to it that `request` takes no effect without being logged, if it is of a kind that the
    /// log records. `is_repeat` is its client's word that it has sent the request before.
    pub async fn account_for(
        &self,
        request: &mut Request,
        is_repeat: bool,
        gateway: &Client,
    ) -> Result<(), Failure> {
        let Some(operation) = Operation::of(request) else { return Ok(()) };
        let lacks_role = operation.needs_treasurer() && !self.is_treasurer();
        if lacks_role || self.access(request) == Access::Forbidden {
            return Err(Failure::Denied(Denial::Forbidden));
        }
        match (&operation, request) {
            (_, Request::Data(DataRequest::Commit(transaction))) => {
                let transaction = Arc::make_mut(transaction);
                if let Some(authority) = self.authority() {
                    tally_ledger::authorize(transaction, authority);
                }
                let ops = &mut transaction.ops;
                let first_claim = ops.partition_point(|op| !op.action.is_claim());
                ops.insert(first_claim, operation.logging(&self.actor(), 0));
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
            (Operation::Restore(_) | Operation::Standby | Operation::CallOffRestore, _) => {
                self.log_step(operation, gateway).await
            }
            (&Operation::Fence(fence), _) => self.log_fence(fence, gateway).await,
            _ if is_repeat && self.is_latest(&operation, ORDER_AGE, gateway).await => Ok(()),
            _ => self.write(&operation, rand::random(), gateway).await,
        }
    }

    /// Logs one of a restore's many steps, which share an entry until another action comes between.
    async fn log_step(&self, operation: Operation, gateway: &Client) -> Result<(), Failure> {
        let mut logged = self.logged_step.lock().await;
        if logged.as_ref().is_some_and(|(it, at)| *it == operation && at.elapsed() < STEP_INTERVAL)
        {
            return Ok(());
        }
        if !self.is_latest(&operation, RESTORE_AGE, gateway).await {
            self.write(&operation, rand::random(), gateway).await?;
        }
        *logged = Some((operation, Instant::now()));
        Ok(())
    }

    /// Logs a step of a fence. Each range is asked for it, through any node, and all those calls have one row.
    async fn log_fence(&self, fence: Fence, gateway: &Client) -> Result<(), Failure> {
        let (operation, mut logged) = (Operation::Fence(fence), self.logged_step.lock().await);
        if logged.as_ref().is_none_or(|(it, _)| *it != operation) {
            self.write(&operation, stable_hash(&format!("{fence:?}")), gateway).await?;
            *logged = Some((operation, Instant::now()));
        }
        Ok(())
    }

    /// Whether the newest entry about the cluster is younger than `age`, and says that this caller asked for
    /// `operation`. Only the client says that a call is a copy of an earlier one, so that is the only
    /// entry which a copy may share.
    async fn is_latest(&self, operation: &Operation, age: Duration, gateway: &Client) -> bool {
        let latest = gateway.latest_cluster_action(age).await;
        latest.ok().flatten().is_some_and(|latest| {
            latest.operation == *operation && latest.actor.name.as_deref() == self.name.as_deref()
        })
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
        write_entry(&self.actor(), operation, nonce, gateway).await
    }

    /// What the action log says of it.
    pub fn actor(&self) -> Actor {
        Actor { name: self.name.as_deref().map(String::from), address: self.address.to_string() }
    }
}

/// Logs an operation, unless it has a row with this `nonce` already.
pub(super) async fn write_entry(
    actor: &Actor,
    operation: &Operation,
    nonce: u64,
    gateway: &Client,
) -> Result<(), Failure> {
    // The key may be another operation's.
    for nonce in [nonce, rand::random()] {
        let write = DataRequest::Write(Box::new(operation.logging(actor, nonce)));
        match gateway.cluster().call(write.into(), Via::Route).await {
            Ok(Response::Written { refusal: None, .. }) => return Ok(()),
            Ok(Response::Written { timestamp, refusal: Some(Refusal::Mismatch { value, .. }) }) => {
                let found = LoggedAction::from_row(timestamp, &value);
                if found.is_ok_and(|it| it.operation == *operation) {
                    return Ok(());
                }
            }
            Ok(_) => break,
            // The row may have been written, but the operation has not been begun.
            Err(failure) => return Err(failure.of_earlier_step()),
        }
    }
    Err(Failure::Unavailable)
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::of(&parts.extensions))
    }
}

/// The gateway, acting for one caller.
#[derive(Clone)]
pub struct OnBehalf {
    caller: Caller,
    gateway: Client,
}

impl Cluster for OnBehalf {
    async fn call(&self, mut request: Request, via: Via) -> Result<Response, Failure> {
        self.caller.account_for(&mut request, false, &self.gateway).await?;
        self.gateway.cluster().call(request, via).await
    }

    fn tenant(&self) -> Option<Tenant> {
        self.gateway.cluster().tenant()
    }

    fn final_history(&self) -> Option<&std::sync::OnceLock<Arc<tally_client::History>>> {
        self.gateway.cluster().final_history()
    }

    fn final_calendar(&self) -> Option<&std::sync::OnceLock<Arc<tally_client::Calendar>>> {
        self.gateway.cluster().final_calendar()
    }

    fn names(&self) -> Option<&NameCache> {
        self.gateway.cluster().names()
    }
}

impl Runtime for OnBehalf {
    async fn pause(&self, time: Duration) {
        self.gateway.cluster().pause(time).await;
    }

    fn random(&self) -> u128 {
        self.gateway.cluster().random()
    }
}
