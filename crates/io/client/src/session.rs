//! The client of real programs: a handle on a router that a tokio task drives.

mod expectation;
mod gates;

use std::{
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use futures::channel::oneshot;
use parking_lot::Mutex;
use tally_ledger::{
    Access, Account, AccountId, AsOf, CommitIds, Error, NewAccount, Opened, Receipt, Tenant,
    Transfer,
};
use tally_routing::Counters;
use tally_types::{Failure, History, NodeId, Request, Response, Timestamp, When};
use tokio::{sync::Semaphore, time::Instant};

use self::expectation::Expectation;
pub use self::gates::GatePass;
use crate::{
    Client, Cluster, Credentials, Expected, Inbox, Mediator, NameCache, SharedIndexes, Transport,
    Via,
    confinement::census,
    driver::{self, Completion, Lane},
    feed::Detach,
    grpc::AnyNode,
    openings::refuse_other_terms,
    reservations::account_seen,
};

/// What a pool of clients is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Nodes to ask for routes.
    pub seeds: Vec<NodeId>,
    /// The node that is cheapest to reach, such as a gateway's own.
    pub home: Option<NodeId>,
    /// The zone that the program runs in, whose replicas relay its calls in a large cluster. If it
    /// is not given, the pool adopts one at random.
    pub zone: Option<u16>,
    /// Once the unfinished requests of the whole pool [weigh](Request::weight) this much, new ones
    /// fail as overloaded. A plain transfer weighs one.
    pub max_in_flight: usize,
    /// Once this many bytes of answers wait for the futures that asked for them, further large reads
    /// fail as overloaded. Reads of accounts with many holds may take as much again, for their indexes.
    // Gains a bound on memory, which was not measured apart from the other budgets. Off because
    // only the program knows how much it can spare. Set it in one that reads for others, as a
    // node's gateway does. See journal/bugs/bug-54-unread-answers.md.
    pub max_untaken_bytes: usize,
    /// Called for each request that fails for either reason, so that it can be counted.
    pub on_overload: fn(),
    /// The most memory for accounts' names. Each takes 96 bytes more than its text.
    pub max_name_bytes: usize,
    /// For a secure cluster.
    // TLS gains encryption, and lets a token be sent. It is off because a cluster has none until it
    // is given certificates; turn it on for every cluster that has them. Neither its gain nor its
    // cost to a client was measured. See journal/security.md.
    pub credentials: Option<Credentials>,
    /// For an operator's tool that must work while an import is unfinished.
    pub pass: GatePass,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seeds: Vec::new(),
            home: None,
            zone: None,
            max_in_flight: 1 << 18,
            max_untaken_bytes: usize::MAX,
            on_overload: || {},
            max_name_bytes: 64 << 20,
            credentials: None,
            pass: GatePass::None,
        }
    }
}

/// The [`Cluster`] behind an ordinary [`Client`].
#[derive(Clone, Debug)]
pub struct Session(Arc<Terms>);

/// Many callbacks keep a session, so its clones share these.
#[derive(Clone, Debug)]
struct Terms {
    lane: Arc<Lane>,
    timeout: Option<Duration>,
    deadline: Option<Instant>,
    expected: Option<Arc<Expectation>>,
    tenant: Option<Tenant>,
    any_node: Option<Arc<AnyNode>>,
    /// Whether it keeps tenants and their names apart itself, as a gateway must. Otherwise the nodes do.
    is_enforcing: bool,
    pass: GatePass,
}

impl Session {
    fn new(lane: Lane) -> Self {
        Self(Arc::new(Terms {
            lane: Arc::new(lane),
            timeout: None,
            deadline: None,
            expected: None,
            tenant: None,
            any_node: None,
            is_enforcing: false,
            pass: GatePass::None,
        }))
    }

    /// The same session on other terms. Its clones keep theirs.
    fn changed(mut self, change: impl FnOnce(&mut Terms)) -> Self {
        change(Arc::make_mut(&mut self.0));
        self
    }

    /// The same session, with what its transport has learnt by connecting.
    pub(crate) fn connected(self, tenant: Option<Tenant>, any_node: AnyNode) -> Self {
        self.changed(|it| (it.tenant, it.any_node) = (tenant, Some(any_node.into())))
    }

    /// For the nodes' other services. It reaches none unless the client was [connected](Client::connect) over gRPC.
    pub fn any_node(&self) -> Arc<AnyNode> {
        self.0.any_node.clone().unwrap_or_default()
    }

    fn until(&self, deadline: Instant) -> Self {
        self.clone().changed(|it| it.deadline = Some(deadline))
    }

    #[inline]
    fn submit(&self, request: Request, via: Via, completion: Completion) {
        let completion = match (self.enforced_tenant(), completion) {
            (tenant @ Some(_), Completion::Call(done)) => {
                Completion::Call(Box::new(move |result| done(redacted(tenant, result))))
            }
            // `call` redacts the rest, which count as untaken until then.
            (_, completion) => completion,
        };
        if self.must_check_history(&request) {
            return self.submit_in_history(request, via, completion);
        }
        if self.0.is_enforcing && self.access(&request) != Access::Direct {
            return self.mediate(request, via, completion);
        }
        if self.is_held_back(&request) {
            return self.submit_after_gates(request, via, completion);
        }
        self.submit_at_once(request, via, completion);
    }

    /// The tenant whose confinement this session enforces, as a gateway's does.
    #[inline]
    fn enforced_tenant(&self) -> Option<Tenant> {
        self.0.tenant.filter(|_| self.0.is_enforcing)
    }

    fn access(&self, request: &Request) -> Access {
        match self.0.tenant {
            Some(_) if Tenant::asks_for_ranges(request) => Access::Mediated,
            Some(tenant) => tenant.access(request),
            None if self.may_concern_tenants(request) => Access::of_unconfined(request),
            None => Access::Direct,
        }
    }

    /// Whether its pool's [mediator](Client::mediate_by) may have to make this request. A tenant that has only used keys
    /// may be on no list, so a commit of such keys always counts.
    pub fn may_concern_tenants(&self, request: &Request) -> bool {
        let mediator = self.0.lane.mediator().get();
        mediator.is_some_and(|it| it.is_needed() || CommitIds::of(request).is_some())
    }

    #[cold]
    fn mediate(&self, request: Request, via: Via, completion: Completion) {
        let (tenant, timed) = (self.0.tenant, self.until(self.deadline_by(via)));
        let direct = timed.changed(|it| (it.tenant, it.is_enforcing) = (None, false));
        self.0.lane.runtime().spawn(async move {
            let mediator = direct.0.lane.mediator().get_or_init(|| Mediator::new(Vec::new));
            completion.complete(mediator.call(tenant, &direct, request, via).await, None);
        });
    }

    /// When a request that starts now must give up, however many others it takes.
    fn deadline_by(&self, via: Via) -> Instant {
        let limit = Instant::now() + self.0.timeout.unwrap_or(via.timeout());
        self.0.deadline.map_or(limit, |deadline| deadline.min(limit))
    }

    #[inline(always)]
    fn submit_at_once(&self, mut request: Request, via: Via, completion: Completion) {
        self.limit_staleness(&mut request);
        let timeout = match (self.0.timeout, via) {
            (None, _) => via.timeout(),
            (Some(timeout), Via::RouteBriefly) => via.timeout().min(timeout / 2),
            (Some(timeout), _) => timeout,
        };
        self.0.lane.submit(request, via, (timeout, self.0.deadline), completion);
    }
}

impl Cluster for Session {
    #[allow(refining_impl_trait, reason = "callers on tokio need to know that it is `Send`")]
    fn call(
        &self,
        request: Request,
        via: Via,
    ) -> impl Future<Output = Result<Response, Failure>> + Send + use<> {
        let (lost, tenant) = (lost(&request), self.enforced_tenant());
        let (sender, receiver) = oneshot::channel();
        self.submit(request, via, Completion::Wake(sender));
        async move { receiver.await.map_or(Err(lost), |(result, _untaken)| redacted(tenant, result)) }
    }

    /// The caller is woken once, by the last result.
    #[allow(refining_impl_trait, reason = "callers on tokio need to know that it is `Send`")]
    fn call_all(
        &self,
        requests: impl ExactSizeIterator<Item = Request>,
    ) -> impl Future<Output = Vec<Result<Response, Failure>>> + Send {
        let (sender, receiver) = oneshot::channel();
        let results = Vec::with_capacity(requests.len());
        let gathering = Arc::new(Mutex::new(Gathering { results, sender: Some(sender) }));
        for (index, request) in requests.enumerate() {
            gathering.lock().results.push(Err(lost(&request)));
            let gathering = gathering.clone();
            let store = move |result| gathering.lock().results[index] = result;
            self.submit(request, Via::Route, Completion::Call(Box::new(store)));
        }
        async move { receiver.await.expect("a gathering always sends") }
    }

    fn final_history(&self) -> Option<&OnceLock<Arc<History>>> {
        Some(self.0.lane.final_history())
    }

    fn expected_history(&self) -> Option<&Expected> {
        self.0.expected.as_ref().map(|it| &it.history)
    }

    fn final_calendar(&self) -> Option<&OnceLock<Arc<crate::Calendar>>> {
        Some(self.0.lane.final_calendar())
    }

    fn names(&self) -> Option<&NameCache> {
        Some(self.0.lane.names())
    }

    fn tenant(&self) -> Option<Tenant> {
        self.0.tenant
    }

    async fn old_captures_at(
        &self,
        after: Timestamp,
        via: Via,
    ) -> Result<Option<Timestamp>, Failure> {
        match self.0.lane.backfill().get() {
            Some(backfill) => backfill.old_captures_at(after, self.deadline_by(via)).await,
            None => Ok(None),
        }
    }

    fn large_reads(&self) -> Option<&Semaphore> {
        static FOR_THE_PROCESS: Semaphore = Semaphore::const_new(16);
        Some(&FOR_THE_PROCESS)
    }

    fn shared_indexes(&self) -> Option<(&SharedIndexes, Instant)> {
        let limit = || {
            Instant::now() + self.0.timeout.unwrap_or_default().max(Via::RouteWithRetries.timeout())
        };
        Some((self.0.lane.indexes(), self.0.deadline.unwrap_or_else(limit)))
    }
}

/// What a `tenant`, if there is one, is shown of a result.
#[inline]
fn redacted(
    tenant: Option<Tenant>,
    mut result: Result<Response, Failure>,
) -> Result<Response, Failure> {
    if let (Some(tenant), Ok(response)) = (tenant, &mut result) {
        tenant.redact_records(response);
    }
    result
}

impl Detach for Session {
    type Call = Begun;

    /// Its answer does not count as [untaken](Settings::max_untaken_bytes), since it may wait for long. The
    /// caller must bound it.
    fn begin(&self, request: Request, via: Via) -> Begun {
        let (lost, (sender, receiver)) = (lost(&request), oneshot::channel());
        self.submit(request, via, Completion::Call(Box::new(|result| _ = sender.send(result))));
        Begun { receiver, lost }
    }
}

/// A [`Session`]'s request that is under way.
#[derive(Debug)]
pub struct Begun {
    receiver: oneshot::Receiver<Result<Response, Failure>>,
    lost: Failure,
}

impl Future for Begun {
    type Output = Result<Response, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let received = Pin::new(&mut self.receiver).poll(context);
        received.map(|result| result.unwrap_or_else(|_| Err(self.lost.clone())))
    }
}

/// The result of a request whose completion is dropped unused. That happens only if the runtime of
/// the pool's task shuts down.
fn lost(request: &Request) -> Failure {
    if request.may_write() { Failure::OutcomeUnknown } else { Failure::Unavailable }
}

/// The results of several requests. Each request's completion has a share in it, and the results
/// are sent when the last share is dropped.
struct Gathering {
    results: Vec<Result<Response, Failure>>,
    sender: Option<oneshot::Sender<Vec<Result<Response, Failure>>>>,
}

impl Drop for Gathering {
    fn drop(&mut self) {
        if let Some(sender) = self.sender.take() {
            let _ = sender.send(std::mem::take(&mut self.results));
        }
    }
}

impl Client {
    /// Starts a pool on the current tokio runtime, and returns its first client. `transport` is
    /// given the inbox to which it must deliver. The pool ends with the last of its clients.
    pub fn start<T: Transport>(settings: Settings, transport: impl FnOnce(Inbox) -> T) -> Self {
        Self::over(Session::new(driver::start(settings, transport)))
    }

    /// Another client on the same connections, with an empty cache of routes of its own. It costs
    /// nothing but memory while it is idle.
    ///
    /// # Panics
    ///
    /// If the pool has 65,536 such clients already.
    pub fn sibling(&self) -> Self {
        let lane = Arc::new(self.cluster.0.lane.sibling());
        Self::over(self.cluster.clone().changed(|it| it.lane = lane))
    }

    /// A clone whose requests are routed by a task of their own on the current runtime, and carried by `transport`. The
    /// pool's limits, gates and caches stay shared. This is for a node's gateway.
    pub fn on_new_task<T: Transport>(&self, transport: impl FnOnce(Inbox) -> T) -> Self {
        let lane = Arc::new(self.cluster.0.lane.on_new_task(transport));
        Self::over(self.cluster.clone().changed(|it| it.lane = lane))
    }

    /// A clone that has the connections and the routes of `other`.
    pub(crate) fn in_pool_of(&self, other: Self) -> Self {
        Self::over(self.cluster.clone().changed(|it| it.lane = other.cluster.0.lane.clone()))
    }

    /// A clone that gives each of its requests this long, in place of [`Via::timeout`].
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self::over(self.cluster.clone().changed(|it| it.timeout = Some(timeout)))
    }

    /// A clone whose operations also give up at `deadline`, however many requests they take.
    pub fn with_deadline(&self, deadline: impl Into<Instant>) -> Self {
        Self::over(self.cluster.until(deadline.into()))
    }

    /// The same client, which reads and writes only this history, if one is given.
    pub fn expecting(self, expected: Option<Expected>) -> Self {
        Self::over(self.cluster.changed(|it| it.expected = expected.map(Expectation::new)))
    }

    /// The same client, which does only what `tenant` may, if there is one. This is for a node's gateway.
    pub fn confined_to(self, tenant: Option<Tenant>) -> Self {
        Self::over(self.cluster.changed(|it| (it.tenant, it.is_enforcing) = (tenant, true)))
    }

    /// Has the whole pool hold unconfined callers to tenants' names and references, once a client is
    /// [confined](Self::confined_to) to no tenant. This is for a node's gateway.
    ///
    /// # Panics
    ///
    /// If the pool has a mediator already.
    pub fn mediate_by(&self, mediator: Mediator) {
        assert!(self.cluster.0.lane.mediator().set(mediator).is_ok());
    }

    /// Has the books keep the spans of the tenants that its [mediator](Self::mediate_by) knows by their tokens. A
    /// backup, a recovery and a revocation all forget those. Blank books stay so, since only they can be restored into.
    pub async fn record_tenants(&self) -> Result<(), Error> {
        if let Some(mediator) = self.cluster.0.lane.mediator().get()
            && mediator.lacks_a_holder()
            && self.history().await?.is_final()
        {
            mediator.list_holders(&self.cluster).await?;
        }
        Ok(())
    }

    /// Spares requests the way through the [mediator](Self::mediate_by), unless the books have tenants. This is for a node
    /// without tokens, where only a restore can add any. Returns false until the [census](Self::take_census) is done.
    pub async fn look_for_tenants(&self) -> Result<bool, Error> {
        let Some(mediator) = self.cluster.0.lane.mediator().get() else { return Ok(true) };
        Ok(mediator.read_final_list(&self.cluster).await?)
    }

    /// Returns once the [census](tally_ledger::Census) is done. Every node's [mediator](Self::mediate_by) follows it,
    /// and one does the work. After an error, call it again.
    pub async fn take_census(&self) -> Result<(), Error> {
        /// How often to ask whether the books are still blank, which they must stay until somebody else writes.
        const POLL: Duration = Duration::from_millis(250);
        /// A node takes over once the census has not moved for this long.
        const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(1);
        let Some(mediator) = self.cluster.0.lane.mediator().get() else { return Ok(()) };
        while !mediator.has_census() && !self.history().await?.is_final() {
            tokio::time::sleep(POLL).await;
        }
        let mut last = None;
        loop {
            let stored = mediator.read_census(&self.cluster).await?;
            if stored.is_done() {
                return Ok(());
            }
            if last.as_ref() == Some(&stored) {
                let way = (&self.cluster, Via::RouteWithRetries);
                last = census::advance(&stored, way).await?.map(Arc::new);
            } else {
                last = Some(stored);
                tokio::time::sleep(TAKEOVER_TIMEOUT).await;
            }
        }
    }

    /// What it connected with.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.cluster.0.lane.credentials()
    }

    /// This client's redirects and look-ups so far, with those of its clones.
    pub async fn counters(&self) -> Counters {
        self.cluster.0.lane.counters().await
    }

    /// Sends a request without a future or a task, which is the cheapest way to keep many under
    /// way. `done` runs on the pool's task, or at once if the pool is full, so it must not block.
    pub fn submit(
        &self,
        request: Request,
        done: impl FnOnce(Result<Response, Failure>) + Send + 'static,
    ) {
        self.cluster.submit(request, Via::Route, Completion::Call(Box::new(done)));
    }

    /// [`Self::open_account`], in the manner of [`Self::submit`].
    pub fn submit_opening(
        &self,
        account: NewAccount,
        done: impl FnOnce(Result<Opened, Error>) + Send + 'static,
    ) {
        let client = self.clone();
        self.submit(account.request(), move |result| {
            match result.map_err(Error::from).and_then(|response| account.opened(response)) {
                Ok(opened) if !opened.created => {
                    let runtime = client.cluster.0.lane.runtime().clone();
                    runtime.spawn(async move {
                        done(refuse_other_terms(&client, account.id, None, opened).await)
                    });
                }
                result => done(result),
            }
        });
    }

    /// [`Self::transfer`], in the manner of [`Self::submit`]. `done` gets the transfer back.
    ///
    /// It cannot wait for the calendar. Call [`Self::settled_calendar`] once before it is given a date, or else a node may refuse that.
    pub fn submit_transfer(
        &self,
        transfer: Transfer,
        done: impl FnOnce(Transfer, Result<Receipt, Error>) + Send + 'static,
    ) {
        let calendar = transfer.date().and_then(|_| self.known_calendar());
        let request = match crate::calendar::placed(&transfer, calendar).map(|it| it.request()) {
            Ok(request) => request,
            Err(error) => return done(transfer, Err(error)),
        };
        self.submit(request, move |result| {
            let receipt = result.map_err(Error::from).and_then(|r| transfer.receipt(r));
            done(transfer, receipt);
        });
    }

    /// [`Self::balance`], in the manner of [`Self::submit`].
    pub fn submit_balance(
        &self,
        id: AccountId,
        when: When,
        done: impl FnOnce(Result<AsOf<Option<Account>>, Error>) + Send + 'static,
    ) {
        let client = self.clone();
        if let When::At(_) = when {
            // A moment that the caller chose needs its check.
            let read = async move { done(client.balance(id, when).await) };
            return drop(self.cluster.0.lane.runtime().spawn(read));
        }
        self.submit(Account::request(id, when), move |result| match &result {
            Ok(Response::Row { at, head }) if !head.needs_index(*at) => {
                done(Account::from_head(id, *at, head));
            }
            Ok(response) => {
                let (runtime, row) = (client.cluster.0.lane.runtime().clone(), response.clone());
                runtime.spawn(async move { done(account_seen(&client, id, row).await) });
            }
            Err(failure) => done(Err(failure.clone().into())),
        });
    }
}
