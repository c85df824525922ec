//! Holds unconfined callers to tenants' names and references, by way of the list of [`Namespaces`].
//!
//! A tenant is put on the list before it gives a name or a reference. An unconfined caller's commit checks the rows of the
//! tenants that a gateway's copy of the list has, and also that the list is unchanged. So the copy needs no other upkeep.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use tally_ledger::{Access, Namespaces, Tenant};
use tally_types::{DataRequest, Failure, Request, Response, Transaction, testhooks::reached};

use super::{
    FORBIDDEN, call_for,
    unique::{self, Rival},
};
use crate::{Cluster, Via, doubt::OneCall};

/// How often one request reads the list, if others keep adding to it.
const MAX_TRIES: usize = 32;

/// What a gateway keeps to make requests for all its callers, confined or not.
pub struct Mediator {
    copy: Mutex<Arc<Namespaces>>,
    /// Held while adding to the list, so that a gateway's own requests do not race there.
    adding: futures::lock::Mutex<()>,
    /// The tenants that have tokens. They may have given names before there was a list.
    holders: Box<dyn Fn() -> Vec<Tenant> + Send + Sync>,
    /// False once the list is known to be empty for good.
    is_needed: AtomicBool,
}

impl fmt::Debug for Mediator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.copy.fmt(formatter)
    }
}

impl Mediator {
    /// `holders` lists the tenants that have tokens just now.
    pub fn new(holders: impl Fn() -> Vec<Tenant> + Send + Sync + 'static) -> Self {
        let (holders, is_needed) = (Box::new(holders), true.into());
        Self { copy: Mutex::default(), adding: Default::default(), holders, is_needed }
    }

    /// Answers the `request` of a tenant, or else of an unconfined caller, by way of a `cluster` that checks nothing.
    pub async fn call(
        &self,
        tenant: Option<Tenant>,
        cluster: &impl Cluster,
        request: Request,
        via: Via,
    ) -> Result<Response, Failure> {
        match (tenant, Access::of_unconfined(&request), request) {
            (Some(tenant), access, request) => {
                let is_giving = access != Access::Direct;
                if is_giving && tenant.access(&request) != Access::Forbidden {
                    self.list_with(&[tenant], (cluster, via)).await?;
                }
                call_for(tenant, cluster, request, via).await
            }
            (None, Access::Direct, request) => cluster.call(request, via).await,
            (None, Access::Mediated, Request::Data(DataRequest::Commit(transaction))) => {
                self.commit(&transaction, (cluster, via)).await
            }
            (None, ..) => Err(FORBIDDEN),
        }
    }

    /// Whether a tenant has a token, and is not known to be on the list.
    pub(crate) fn lacks_a_holder(&self) -> bool {
        let list = self.copy.lock().clone();
        (self.holders)().into_iter().any(|tenant| !list.has(tenant))
    }

    /// Puts the tenants that have tokens on the list.
    pub(crate) async fn list_holders(&self, cluster: &impl Cluster) -> Result<(), Failure> {
        self.list_with(&(self.holders)(), (cluster, Via::Route)).await.map(drop)
    }

    /// Whether the books may have tenants.
    pub(crate) fn is_needed(&self) -> bool {
        self.is_needed.load(Ordering::Relaxed)
    }

    /// Reads a list that can no longer grow.
    pub(crate) async fn read_final_list(&self, cluster: &impl Cluster) -> Result<(), Failure> {
        let list = self.read((cluster, Via::Route)).await?;
        self.is_needed.store(*list != Namespaces::default(), Ordering::Relaxed);
        Ok(())
    }

    async fn commit(
        &self,
        sent: &Transaction,
        way: (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let (list, call) = (self.list_with(&(self.holders)(), way).await?, OneCall::new(way.0));
        self.commit_by(list, sent, (&call, way.1)).await.map_err(|it| call.failure(it))
    }

    /// Bets that the `list` is current.
    async fn commit_by(
        &self,
        mut list: Arc<Namespaces>,
        sent: &Transaction,
        way: (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        for _ in 0..MAX_TRIES {
            let transaction = unique::guarded(sent, [list.unchanged()]);
            let rivals = list.concerned(&transaction).into_iter().filter_map(|(place, tenant)| {
                let [key, _] = tenant.own_and_common(&transaction.ops[place].key)?;
                Some(Rival { place, key })
            });
            let rivals = rivals.collect();
            let response =
                unique::commit(way, transaction, rivals, |_, _| async { Ok(true) }).await?;
            if !matches!(response, Response::Conflict) {
                return Ok(response);
            }
            let newer = self.read(way).await?;
            if newer == list {
                return unique::own_conflict(sent);
            }
            reached("the list of namespaces had grown");
            list = newer;
        }
        Err(Failure::Overloaded)
    }

    /// A copy of the list that has these tenants.
    async fn list_with(
        &self,
        tenants: &[Tenant],
        way @ (cluster, via): (&impl Cluster, Via),
    ) -> Result<Arc<Namespaces>, Failure> {
        let has_all = |list: &Arc<Namespaces>| tenants.iter().all(|tenant| list.has(*tenant));
        let copy = || Some(self.copy.lock().clone()).filter(has_all);
        if let Some(list) = copy() {
            return Ok(list);
        }
        let _turn = self.adding.lock().await;
        if let Some(list) = copy() {
            return Ok(list);
        }
        for _ in 0..MAX_TRIES {
            let list = self.read(way).await?;
            if has_all(&list) {
                return Ok(list);
            }
            // The next read tells how this went. The caller's own write has not been sent, and is in no doubt.
            _ = cluster.call(list.adding(tenants), via).await;
        }
        Err(Failure::Overloaded)
    }

    async fn read(&self, (cluster, via): (&impl Cluster, Via)) -> Result<Arc<Namespaces>, Failure> {
        let list = Namespaces::from_response(cluster.call(Namespaces::request(), via).await?);
        let list = Arc::new(list.or(Err(Failure::Unavailable))?);
        *self.copy.lock() = list.clone();
        Ok(list)
    }
}
