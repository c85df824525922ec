//! Holds unconfined callers to tenants' names and references, by way of the list of [`Namespaces`].
//!
//! A tenant is put on the list before it gives a name or a reference. An unconfined caller's commit checks the rows of the
//! tenants that a gateway's copy of the list has, and also that the list is unchanged. So the copy needs no other upkeep.
//!
//! A tenant's tokens may have different spans while it is widened. Each is bound by the names and references of the widest
//! that has a token, and has its own span put on the list before it is told of an unconfined caller's.
//!
//! Unless the [`Census`] shows that the list has the whole of each span that could matter, the commit first scans for its text.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use tally_ledger::{Access, Census, Clash, CommitIds, Given, Namespaces, Tenant, keys};
use tally_types::{
    DataRequest, Failure, Fenced, Map, Request, Response, Transaction, When, testhooks::reached,
};
use tokio::sync::Semaphore;

use super::{
    Agent, FORBIDDEN, LOOKUP_WINDOW, call_for,
    census::{self, CensusCopy},
    commits,
    unique::{self, Rival},
};
use crate::{Cluster, Via, doubt::OneCall, notes};

/// How often one request reads the list, if others keep adding to it.
const MAX_TRIES: usize = 32;
/// How many scans for a text a gateway has under way. A node would refuse those of a whole batch.
const MAX_SEARCHES: usize = 256;

type ReadHolders = dyn Fn() -> BoxFuture<'static, Result<Vec<Tenant>, Failure>> + Send + Sync;

/// What a gateway keeps to make requests for all its callers, confined or not.
pub struct Mediator {
    copy: Mutex<Arc<Namespaces>>,
    census: CensusCopy,
    searches: Semaphore,
    /// Held while adding to the list or confirming a span, so that a gateway's own requests do not race there.
    adding: futures::lock::Mutex<()>,
    /// The tenants that have tokens. They may have given names before there was a list.
    holders: Box<dyn Fn() -> Vec<Tenant> + Send + Sync>,
    read_holders: Option<Box<ReadHolders>>,
    /// False once the books are known to have no tenant, for good.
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
        let (copy, census, adding) = Default::default();
        let searches = Semaphore::new(MAX_SEARCHES);
        Self { copy, census, searches, adding, holders, read_holders: None, is_needed }
    }

    /// Gives it a way to `read` which tenants have tokens that are good, after every order that has been answered.
    /// Without one, it must take every span on the list to have a token.
    pub fn reading_holders<F>(self, read: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Vec<Tenant>, Failure>> + Send + 'static,
    {
        Self { read_holders: Some(Box::new(move || Box::pin(read()))), ..self }
    }

    /// The span whose names and references bind a token of this `tenant`.
    pub(super) async fn widest(
        &self,
        tenant: Tenant,
        list: &Namespaces,
    ) -> Result<Tenant, Failure> {
        match &self.read_holders {
            Some(read) => Ok(tenant.widest_of(&read().await?)),
            None => Ok(list.widest(tenant)),
        }
    }

    /// Answers the `request` of a tenant, or else of an unconfined caller, by way of a `cluster` that checks nothing.
    pub async fn call(
        &self,
        tenant: Option<Tenant>,
        cluster: &impl Cluster,
        request: Request,
        via: Via,
    ) -> Result<Response, Failure> {
        if let Some(ids) = CommitIds::of(&request)
            && tenant.is_none_or(|it| it.access(&request) != Access::Forbidden)
            && let Request::Data(DataRequest::Commit(sent)) = request
        {
            let sent = Arc::unwrap_or_clone(sent);
            return commits::commit((cluster, via), tenant.is_some(), &ids, sent).await;
        }
        match (tenant, Access::of_unconfined(&request), request) {
            (Some(tenant), _, request) => {
                let mut response = self.call_of(tenant, request, (cluster, via)).await?;
                tenant.redact(&mut response);
                Ok(response)
            }
            (None, Access::Direct, request) => cluster.call(request, via).await,
            (None, Access::Mediated, Request::Data(DataRequest::Commit(transaction))) => {
                match self.commit(&transaction, (cluster, via)).await {
                    Ok(response) => Ok(response),
                    Err(failure) => {
                        let request = DataRequest::Commit(transaction).into();
                        notes::excuse_retry(failure, &request, (cluster, via)).await?;
                        cluster.call(request, via).await
                    }
                }
            }
            (None, ..) => Err(FORBIDDEN),
        }
    }

    async fn call_of(
        &self,
        tenant: Tenant,
        request: Request,
        way @ (cluster, via): (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let access = tenant.access(&request);
        if access != Access::Forbidden && Access::of_unconfined(&request) != Access::Direct {
            let mut spans = (self.holders)();
            spans.retain(|it| it.namespace() == tenant.namespace());
            spans.push(tenant);
            if let Err(failure) = self.list_with(&spans, way).await {
                notes::excuse_retry(failure, &request, way).await?;
            }
        }
        match request {
            Request::Data(DataRequest::Commit(sent)) if access == Access::Mediated => {
                let (list, call) = (self.copy.lock().clone(), &OneCall::new(cluster));
                let sent = &*sent;
                let commit = |list: Arc<Namespaces>| async move {
                    Agent { tenant, cluster: call, via }.commit(sent, &list, self).await
                };
                self.commit_by(list, sent, (call, via), commit).await.map_err(|it| call.failure(it))
            }
            Request::Data(DataRequest::Read { ref key, .. }) if keys::is_unique(key) => {
                self.look_up(tenant, request, way).await
            }
            request => call_for(tenant, cluster, request, via).await,
        }
    }

    /// Looks up a tenant's name or reference. What it finds is kept for good, so a token with a shorter span must
    /// no longer be able to give the same text.
    async fn look_up(
        &self,
        tenant: Tenant,
        request: Request,
        way @ (cluster, via): (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let is_listed = self.copy.lock().has(tenant);
        let found = call_for(tenant, cluster, request.clone(), via).await?;
        if is_listed || matches!(&found, Response::Row { head, .. } if head.row.is_none()) {
            return Ok(found);
        }
        match self.list_with(&[tenant], way).await {
            Ok(_) => call_for(tenant, cluster, request, via).await,
            // Nothing is ever given in these books again.
            Err(Failure::Fenced(Fenced { sealed_at: Some(_) })) => Ok(found),
            Err(failure) => Err(failure),
        }
    }

    /// Whether a tenant has a token, and the list or the census is not known to reflect that.
    pub(crate) fn lacks_a_holder(&self) -> bool {
        let holders = (self.holders)();
        let list = self.copy.lock().clone();
        holders.iter().any(|tenant| !list.has(*tenant)) || self.is_awaited(&holders)
    }

    fn is_awaited(&self, holders: &[Tenant]) -> bool {
        self.census.cached().is_some_and(|census| holders.iter().any(|it| census.awaits(*it)))
    }

    /// Puts the tenants that have tokens on the list, and settles the census's doubts about them.
    pub(crate) async fn list_holders(&self, cluster: &impl Cluster) -> Result<(), Failure> {
        self.list_with_holders((cluster, Via::Route)).await.map(drop)
    }

    async fn list_with_holders(
        &self,
        way: (&impl Cluster, Via),
    ) -> Result<Arc<Namespaces>, Failure> {
        let holders = (self.holders)();
        let list = self.list_with(&holders, way).await?;
        if self.is_awaited(&holders) {
            let _turn = self.adding.lock().await;
            if self.is_awaited(&holders) {
                self.census.confirm(&holders, way).await?;
            }
        }
        Ok(list)
    }

    /// Whether the books may have tenants.
    pub(crate) fn is_needed(&self) -> bool {
        self.is_needed.load(Ordering::Relaxed)
    }

    /// Whether a request of this gateway's has seen a census begun.
    pub(crate) fn has_census(&self) -> bool {
        self.census.cached().is_some()
    }

    /// Reads the census anew.
    pub(crate) async fn read_census(&self, cluster: &impl Cluster) -> Result<Arc<Census>, Failure> {
        self.census.read((cluster, Via::Route)).await
    }

    /// Reads a list that can no longer grow. Returns false if it is too early, since the census is not done.
    pub(crate) async fn read_final_list(&self, cluster: &impl Cluster) -> Result<bool, Failure> {
        let Some(census) = self.census.cached().filter(|it| it.is_done()) else { return Ok(false) };
        let list = self.read((cluster, Via::Route)).await?;
        self.is_needed.store(!list.is_empty(&census), Ordering::Relaxed);
        Ok(true)
    }

    async fn commit(
        &self,
        sent: &Transaction,
        way: (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let mut census = self.census.get(way).await?;
        let mut result = self.commit_under(&census, sent, way).await;
        // It may have been refused only because the census is unfinished.
        if result == Err(Failure::Unavailable)
            && !census.is_done()
            && let Some(done) = self.census.hasten(way).await?
        {
            result = self.commit_under(&done, sent, way).await;
            census = done;
        }
        // Or for a doubt that a token has settled since.
        if matches!(result, Err(Failure::Invalid(_))) && census.has_doubts() {
            let newer = self.census.read(way).await?;
            if newer != census {
                return self.commit_under(&newer, sent, way).await;
            }
        }
        result
    }

    async fn commit_under(
        &self,
        census: &Census,
        sent: &Transaction,
        way: (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let (list, call) = (self.list_with_holders(way).await?, OneCall::new(way.0));
        let way = (&call, way.1);
        let commit = |list: Arc<Namespaces>| async move {
            self.commit_once((&list, census), sent, way).await
        };
        self.commit_by(list, sent, way, commit).await.map_err(|it| call.failure(it))
    }

    /// Bets that the `list` is current.
    async fn commit_by<F: Future<Output = Result<Response, Failure>>>(
        &self,
        mut list: Arc<Namespaces>,
        sent: &Transaction,
        way: (&impl Cluster, Via),
        commit: impl Fn(Arc<Namespaces>) -> F,
    ) -> Result<Response, Failure> {
        for _ in 0..MAX_TRIES {
            let result = commit(list.clone()).await;
            if !matches!(result, Ok(Response::Conflict) | Err(Failure::Invalid(_))) {
                return result;
            }
            let newer = self.read(way).await?;
            if newer == list {
                return result.and_then(|_| unique::own_conflict(sent));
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
        way: (&impl Cluster, Via),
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
            notes::write(list.adding(tenants), way).await?;
        }
        Err(Failure::Overloaded)
    }

    async fn read(&self, (cluster, via): (&impl Cluster, Via)) -> Result<Arc<Namespaces>, Failure> {
        let list =
            Namespaces::from_response(cluster.call(Namespaces::request(When::Now), via).await?);
        let list = Arc::new(list.or(Err(Failure::Unavailable))?);
        *self.copy.lock() = list.clone();
        Ok(list)
    }

    /// Commits on the condition that the `list` is current.
    async fn commit_once(
        &self,
        (list, census): (&Namespaces, &Census),
        sent: &Transaction,
        way @ (cluster, via): (&impl Cluster, Via),
    ) -> Result<Response, Failure> {
        let transaction = unique::guarded(sent, [list.unchanged()]);
        let given = if list.is_empty(census) { Vec::new() } else { Given::by(&transaction) };
        let searches =
            stream::iter(0..given.len()).map(|i| self.search(&given[i], (list, census), way));
        let unlisted: Vec<_> = searches.buffered(LOOKUP_WINDOW).try_collect().await?;
        let (mut rivals, mut uncertain) = (Vec::new(), Map::default());
        for (given, clash) in given.iter().zip(&unlisted) {
            let listed = list.concerned(given).filter_map(|it| it.own_and_common(&given.key));
            let keys = listed.map(|[own, _]| own).chain(clash.iter().map(|it| it.key.clone()));
            rivals.extend(keys.map(|key| Rival { place: given.place, key }));
            if let Some(Clash { key, refusal: Some(refusal) }) = clash {
                uncertain.insert(key, (given, refusal));
            }
        }
        // The refusal waits for the lost bet, so that a retry still gets its record.
        let clashes = |key, _| {
            let uncertain = uncertain.get(&key).copied();
            async move {
                let Some((given, refusal)) = uncertain else { return Ok(true) };
                let own = DataRequest::Read { key: given.key.clone(), when: When::Now };
                match cluster.call(own.into(), via).await? {
                    // It is taken in the caller's own namespace, wherever the span ends.
                    Response::Row { head, .. } if head.row.is_some() => Ok(false),
                    _ => Err(refusal.clone()),
                }
            }
        };
        unique::commit(way, transaction, (rivals, None), clashes).await
    }

    /// Looks for a name or a reference in the namespaces whose spans the list may lack.
    async fn search(
        &self,
        given: &Given,
        (list, census): (&Namespaces, &Census),
        way: (&impl Cluster, Via),
    ) -> Result<Option<Clash>, Failure> {
        let Some(span) = list.to_search(given, census) else { return Ok(None) };
        let _turn = self.searches.acquire().await;
        Ok(list.unlisted_clash(given, census, &census::rows(span, census.at(), way).await?))
    }
}
