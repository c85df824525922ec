//! Traffic that uses the ledger's indexes: clients race for a few names, look them up, pay by them,
//! and list what has a few tags. Half of the requests are those of two tenants, who use the same names and references.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tally_checker::{self as check, Fact, IndexOp, Op};
use tally_client::{
    AccountId, AccountName, AccountSpec, AuditQuery, Client, Cluster, Day, Denial, Error, Leg,
    Mediator, Reference, Runtime, Tag, Tenant, Transfer, TransferId, Via,
    feed::{Event, Kind},
};
use tally_ledger::{CommitIds, Invalid, Opening, keys, user_keys};
use tally_types::{
    Action, DataRequest, Failure, Key, Request, Response, Timestamp, When, testhooks::reached,
};
use tally_workload::recorder::{self, AccountOp, AccountOpResult, PaymentOp};

use crate::{BANK, RecordingClient, Rng, ms, recording_client::understood};

/// How many requests are under way at once.
const USERS: usize = 6;
/// The ids that openings ask for begin here, above the other traffic's.
const FIRST_ID: u64 = 1000;
/// Unconfined callers open accounts in the first of these spans too.
const TENANTS: [&str; 2] = ["1000-1299", "2000-2299"];

/// Most transfers have the first, and few the last.
const TAGS: [(&str, u8); 3] = [("hot", 1), ("warm", 3), ("cold", 11)];

/// Gives a transfer some tags, which depend only on its id.
pub(crate) fn with_tags(transfer: Transfer) -> Transfer {
    let number = transfer.id().as_bytes().iter().fold(0u8, |sum, byte| sum.wrapping_add(*byte));
    let tags = TAGS.iter().filter(|(_, every)| number % every == 0 && number % 4 != 0);
    transfer.with_tags(tags.flat_map(|(tag, _)| tag.parse()).collect()).expect("valid tags")
}

fn posting(transfer: &Transfer, at: Timestamp) -> (u64, check::TransferId) {
    (at.0, check::TransferId::new(transfer.payer().0, transfer.id().as_bytes()))
}

/// What the model of the indexes must know of a change in the feed.
pub(crate) fn fed(event: &Event) -> Option<Op> {
    let tagged = |transfer: &Transfer, is_hold| {
        let tags: Vec<_> = transfer.tags().iter().map(Tag::to_string).collect();
        let (at, id) = posting(transfer, event.timestamp);
        let debited = transfer.debits().iter().map(|leg| leg.account.0).collect();
        (!tags.is_empty())
            .then(|| Op::Index(Box::new(IndexOp::FedTags { tags, is_hold, id, debited, at })))
    };
    let opening = match &event.kind {
        Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => {
            return tagged(transfer, false);
        }
        Kind::Hold(hold) => return tagged(hold.transfer(), true),
        Kind::Opening(opening) => opening,
        _ => return None,
    };
    Some(Op::Index(Box::new(IndexOp::FedName {
        name: opening.name.as_ref()?.to_string(),
        namespace: opening.namespace.map(|first| first.0),
        account: opening.id.0,
        terms: recorder::terms(opening.currency, opening.allow_negative),
        at: event.timestamp.0,
    })))
}

/// Validates a request as a server would have, before its gateway moved and guarded its names, references and ids.
pub(crate) fn admit(request: &Request) -> Result<(), Invalid> {
    user_keys::admit(request).or_else(|invalid| {
        let is_list = |key: &Key| **key == [keys::NAMESPACES_PREFIX] || *key == keys::census();
        let is_id = |key: &Key| key.first() == Some(&user_keys::keys::RECORD_PREFIX);
        let moved = match request {
            Request::Data(DataRequest::Commit(it))
                if CommitIds::rival_of_fence(&it.id, &it.memo).is_some() =>
            {
                return Ok(());
            }
            Request::Data(DataRequest::Commit(moved)) => moved,
            Request::Data(DataRequest::Read { key, .. }) if is_list(key) => return Ok(()),
            Request::Data(DataRequest::Write(op)) if is_list(&op.key) => return Ok(()),
            Request::Data(DataRequest::Find(key)) if is_id(key) => return Ok(()),
            // A scenario writes these in the place of a node's backfill.
            Request::Data(DataRequest::Write(op)) if op.key[0] == keys::CORRECTION_PREFIX => {
                return Ok(());
            }
            _ => return Err(invalid),
        };
        let mut sent = (**moved).clone();
        sent.ops.retain(|op| {
            op.action != Action::Check || !(keys::is_unique(&op.key) || is_list(&op.key))
        });
        sent.ops.pop_if(|op| op.action.is_claim() && is_id(&op.key));
        sent.ops.iter_mut().for_each(|op| op.key = Key::new(keys::as_in_memo(&op.key)));
        if let Some(Opening { name: Some(name), namespace, .. }) = Opening::of(&sent.id, &sent.memo)
            && let Some(op) = sent.ops.iter_mut().find(|op| keys::is_unique(&op.key))
        {
            op.key = keys::name(name.as_str(), namespace);
        }
        user_keys::admit(&DataRequest::Commit(sent.into()).into())
    })
}

/// Sends requests through `clients` until `end`. Returns what must be [settled](settle).
pub(crate) async fn keep_using(
    clients: Vec<RecordingClient>,
    mut rng: Rng,
    end: Timestamp,
) -> Vec<TenantsPayment> {
    let clients = &clients;
    let users = (0..USERS).map(|_| rng.fork()).map(|mut rng| async move {
        let mut doubtful = Vec::new();
        while clients[0].runtime().time() < end {
            let recording =
                rng.pick(&clients[..5]).with_timeout(ms(rng.pick(&[12, 400, 2000, 2000])));
            let pause = rng.any_scale(ms(300));
            let tenant = rng.chance(0.5).then(|| rng.pick(&TENANTS).parse().expect("a span"));
            let client = Client::over(Gateway { tenant, spy: OpeningSpy(recording.clone()) });
            let result =
                User { recording, client, rng: &mut rng, doubtful: &mut doubtful }.step().await;
            if let Err(error) = understood(result) {
                assert!(error.is_passing(), "a valid request failed: {error}");
            }
            clients[0].runtime().sleep(pause).await;
        }
        doubtful
    });
    join_all(users).await.into_iter().flatten().collect()
}

/// Learns the outcomes that stayed unknown, once the cluster has healed. Only a tenant has its namespace, so
/// no other client could.
pub(crate) async fn settle(client: RecordingClient, doubtful: Vec<TenantsPayment>) {
    for payment in doubtful {
        while let Err(error) = payment.run(&client).await {
            assert_eq!(error, Error::Overloaded, "a healed cluster answers");
            client.runtime().sleep(ms(50)).await;
        }
    }
}

/// Records each id that an opening tries. A caller who gets no answer does not learn which was picked.
#[derive(Clone)]
struct OpeningSpy(RecordingClient);

impl Cluster for OpeningSpy {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let opening = match &request {
            Request::Data(DataRequest::Commit(it)) => Opening::of(&it.id, &it.memo),
            _ => None,
        };
        let start = self.0.runtime().time();
        let result = self.0.runtime().call(request, via).await;
        if let Some(Opening { id, currency, allow_negative, .. }) = opening
            && !matches!(result, Ok(Response::Conflict | Response::Stopped { .. }))
        {
            let answer = match result.clone().map_err(Error::from).and_then(Opening::created_at) {
                Ok(Some(at)) => Ok(check::Opened::Created(at.0)),
                Ok(None) => Err(check::Failure::Conflict),
                Err(error) => Err(recorder::failure(&error)),
            };
            let terms = recorder::terms(currency, allow_negative);
            self.0.history.borrow_mut().accounts.push(id);
            self.0.record(start, Op::Open { account: id.0, terms, answer });
        }
        result
    }
}

/// Confines its caller, as a node's gateway does.
#[derive(Clone)]
struct Gateway {
    tenant: Option<Tenant>,
    spy: OpeningSpy,
}

impl Cluster for Gateway {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        // Each call begins with the oldest copy of the list of namespaces that there can be.
        Mediator::new(Vec::new).call(self.tenant, &self.spy, request, via).await
    }

    fn tenant(&self) -> Option<Tenant> {
        self.tenant
    }
}

impl Runtime for Gateway {
    async fn pause(&self, time: Duration) {
        self.spy.0.runtime().sleep(time).await;
    }

    fn random(&self) -> u128 {
        self.spy.0.runtime().random()
    }
}

/// A tenant's use of a reference. To the checker, each tenant's is another reference.
pub(crate) struct TenantsPayment {
    tenant: Tenant,
    op: AccountOp,
}

impl TenantsPayment {
    async fn run(&self, recording: &RecordingClient) -> Result<(), Error> {
        let (start, AccountId(first)) = (recording.runtime().time(), self.tenant.namespace());
        let gateway = Gateway { tenant: Some(self.tenant), spy: OpeningSpy(recording.clone()) };
        let AccountOpResult { ops, result } = self.op.run(&Client::over(gateway)).await;
        for mut op in ops {
            match &mut op {
                Op::Send { requests, .. } => *requests[0].links.reference.get_or_insert(0) ^= first,
                Op::Seen { fact: Fact::Reference { digest, owner }, .. } => {
                    owner.inspect(|_| reached("a tenant found its reference"));
                    *digest ^= first;
                }
                _ => {}
            }
            recording.record(start, op);
        }
        result.map(drop)
    }
}

struct User<'a> {
    /// Those whose outcome stayed unknown.
    doubtful: &'a mut Vec<TenantsPayment>,
    recording: RecordingClient,
    client: Client<Gateway>,
    rng: &'a mut Rng,
}

impl User<'_> {
    async fn step(&mut self) -> Result<(), Error> {
        if let Some(payment) = self.doubtful.last() {
            payment.run(&self.recording).await?;
            self.doubtful.pop();
        }
        match self.rng.between(0..=15) {
            0..=3 => self.open().await,
            4..=6 => self.pay_by_name().await,
            7..=9 => self.list().await,
            10..=11 if self.scope().is_some() => self.use_reference().await,
            15 => self.sum_classes().await,
            _ => self.list_tagged().await,
        }
    }

    fn now(&self) -> Timestamp {
        self.recording.runtime().time()
    }

    fn scope(&self) -> check::Scope {
        let (first, last) = self.client.cluster().tenant?.accounts().into_inner();
        Some((first.0, last.0))
    }

    fn record(&self, start: Timestamp, op: IndexOp) {
        self.recording.record(start, Op::Index(Box::new(op)));
    }

    /// One of a few numbers that all users want just now.
    fn in_demand(&mut self) -> u64 {
        (self.now().0 / 500_000_000 + self.rng.between(0..=1)) % 100
    }

    fn name(&mut self) -> AccountName {
        let stem = self.rng.pick(&["a/", "a/b/"]);
        format!("{stem}{}", self.in_demand()).parse().expect("a valid name")
    }

    async fn open(&mut self) -> Result<(), Error> {
        let (start, name) = (self.now(), self.name());
        let first = self.scope().map_or(FIRST_ID, |(first, _)| first);
        let id = self.rng.chance(0.4).then(|| first + self.in_demand());
        let spec = AccountSpec {
            id: id.map(AccountId),
            allow_negative: self.rng.chance(0.1),
            metadata: self.rng.pick(&["", "{}"]).into(),
            ..AccountSpec::named(name.clone())
        };
        let result = self.client.open(&spec).await;
        let answer = result.as_ref().map_err(recorder::failure);
        let answer = answer.map(|(id, opened)| (id.0, recorder::opened(opened)));
        let terms = recorder::terms(spec.currency, spec.allow_negative);
        let (scope, name) = (self.scope(), name.to_string());
        self.record(start, IndexOp::Open { scope, name, id, terms, answer });
        if answer == Err(check::Failure::Conflict) { Ok(()) } else { result.map(drop) }
    }

    async fn pay_by_name(&mut self) -> Result<(), Error> {
        let (start, name) = (self.now(), self.name());
        let found = self.client.account_named(&name).await?;
        let (name, account) = (name.to_string(), found.map(|account| account.0));
        self.record(start, IndexOp::Resolve { scope: self.scope(), name, account });
        let Some(account) = found else { return Ok(()) };
        let id = self.fresh_id()?;
        let amount = self.rng.pick(&[5, -1]);
        let mut legs = vec![Leg::new(BANK, -amount), Leg::new(account, amount)];
        if self.rng.chance(0.3) {
            // Both are debited, so a tenant's payment has an outside payer.
            legs.extend([Leg::new(BANK, amount.signum()), Leg::new(account, -amount.signum())]);
        }
        let transfer = Transfer::new(id, legs)?;
        let mut op = AccountOp::Payment(PaymentOp::Send(with_tags(transfer).into()));
        let date = self.rng.chance(0.3).then(|| tally_client::BusinessDate::At(self.date()));
        op.date(|_| date);
        self.recording.run_account_op(&op).await.map(drop)
    }

    /// Pays with a reference that the other tenant wants too, or looks it up.
    async fn use_reference(&mut self) -> Result<(), Error> {
        let (number, id) = (self.in_demand(), self.fresh_id()?);
        let reference = Reference::new(&format!("order/{number}"))?;
        let mut pair = Vec::new();
        for name in ["till", "safe"] {
            let spec = AccountSpec { allow_negative: true, ..AccountSpec::named(name.parse()?) };
            pair.push(self.client.open(&spec).await?.0);
        }
        let pay = |to| Transfer::new(id.clone(), [Leg::new(pair[0], -1), Leg::new(to, 1)]);
        assert_eq!(self.client.transfer(&pay(BANK)?).await, Err(Denial::Forbidden.into()));
        let op = AccountOp::Payment(match self.rng.chance(0.7) {
            true => PaymentOp::Send(pay(pair[1])?.with_reference(reference).into()),
            false => PaymentOp::Owner(reference),
        });
        let tenant = self.client.cluster().tenant.expect("only tenants use references");
        let payment = TenantsPayment { tenant, op };
        let result = payment.run(&self.recording).await;
        if result.as_ref().is_err_and(Error::is_in_doubt) {
            self.doubtful.push(payment);
        }
        result
    }

    fn fresh_id(&mut self) -> Result<TransferId, Error> {
        Ok(TransferId::new(&format!("e{:015x}", self.rng.seed() >> 4))?)
    }

    async fn list_tagged(&mut self) -> Result<(), Error> {
        let (start, tag) = (self.now(), self.rng.pick(&TAGS).0.parse::<Tag>()?);
        let (is_hold, limit) = (self.rng.chance(0.2), self.rng.pick(&[1, 3, 20]));
        let (mut items, mut cursor) = (Vec::new(), None);
        for _ in 0..3 {
            cursor = if is_hold {
                let page = self.client.tagged_holds(&tag, limit, cursor).await;
                let page = page.map_err(Error::at_picked_timestamp)?;
                let placed = page.items.iter().map(|found| &found.value.placed);
                items.extend(placed.map(|it| posting(it.hold.transfer(), it.receipt.timestamp)));
                page.next
            } else {
                let page = self.client.tagged_transfers(&tag, limit, cursor).await;
                let page = page.map_err(Error::at_picked_timestamp)?;
                items.extend(page.items.iter().map(|(it, receipt)| posting(it, receipt.timestamp)));
                page.next
            };
            if cursor.is_none() {
                break;
            }
        }
        let (scope, tag, complete) = (self.scope(), tag.to_string(), cursor.is_none());
        self.record(start, IndexOp::Tagged { scope, tag, is_hold, items, complete });
        reached("a tag's list was checked");
        Ok(())
    }

    /// A moment of yesterday, today or tomorrow.
    fn date(&mut self) -> Timestamp {
        self.now() + Duration::from_hours(self.rng.between(0..=48)) - Duration::from_hours(24)
    }

    /// Takes a trial balance, and then reads each of its accounts at the same moment.
    async fn sum_classes(&mut self) -> Result<(), Error> {
        let (start, prefix) = (self.now(), self.rng.pick(&["", "a/", "a/b", "c"]));
        let (depth, day) =
            (self.rng.pick(&[1, 2, 3]), self.rng.chance(0.6).then(|| Day::of(self.date())));
        let query = AuditQuery {
            prefix: Some(prefix.into()).filter(|_| !prefix.is_empty()),
            effective_through: day,
            group_by_depth: Some(depth),
            at: None,
        };
        let balance = self.client.trial_balance(&query, |_| ()).await?;
        let at = balance.audit.timestamp;
        if query.prefix.is_none() && self.scope().is_none() {
            self.recording.record(start, recorder::audit(When::Now, balance.audit.clone()));
        }
        let page = self.client.accounts_by_prefix(prefix, Some(at), 1000, None).await;
        let (mut balances, day) = (BTreeMap::new(), day.unwrap_or(Day::LAST));
        let ids = Vec::from_iter(
            page.map_err(Error::at_picked_timestamp)?.value.accounts.iter().map(|it| it.1.id),
        );
        if !ids.is_empty() {
            let read = self.client.balances_through(&ids, day, When::At(at)).await;
            for found in read.map_err(Error::at_picked_timestamp)?.value.into_iter().flatten() {
                let (account, balance, day) = (found.id.0, found.balance, day.number());
                let fact = Fact::Dated { account, day, balance, after: at.0, entries: 0 };
                self.recording
                    .record(start, Op::Seen { when: check::When::Strong, timestamp: at.0, fact });
                balances.insert(account, balance);
            }
        }
        let classes = balance
            .classes
            .into_iter()
            .map(|(class, it)| (class, (it.accounts, it.totals.values().sum())));
        let (scope, prefix, depth, classes) =
            (self.scope(), prefix.into(), depth as usize, classes.collect());
        self.record(start, IndexOp::Classes { scope, prefix, depth, at: at.0, classes, balances });
        reached("a trial balance was checked");
        Ok(())
    }

    async fn list(&mut self) -> Result<(), Error> {
        let (start, prefix) = (self.now(), self.rng.pick(&["", "a/b", "a/1", "c"]));
        let (limit, mut at, mut cursor) = (self.rng.pick(&[1, 7, 1000]), None, None::<String>);
        let mut accounts = Vec::new();
        for _ in 0..4 {
            let page = self.client.accounts_by_prefix(prefix, at, limit, cursor.as_deref()).await;
            let page = page.map_err(Error::at_picked_timestamp)?;
            accounts.extend(page.value.accounts);
            (at, cursor) = (Some(page.timestamp), page.value.next);
            if cursor.is_none() {
                break;
            }
        }
        let (at, complete) = (at.expect("there was a page"), cursor.is_none());
        let balances = accounts.iter().map(|(_, account)| (account.id, Some(*account)));
        self.recording.record(start, recorder::read(When::Now, at, balances));
        let names = accounts.iter().map(|(name, it)| (name.to_string(), it.id.0)).collect();
        let (scope, prefix) = (self.scope(), prefix.into());
        self.record(start, IndexOp::List { scope, prefix, at: at.0, names, complete });
        reached("a list of names was checked");
        Ok(())
    }
}
