//! The `Changes` service: the change feed, by long polling and as a stream.
//!
//! Each consumer has a [`Feed`], which reads only when the consumer asks for a page. So a slow
//! consumer costs only the memory of what was read ahead for it. Between two pages, of a poll or
//! of a stream, a feed is *parked*, and the next page finds it by its cursor. That is only a cache,
//! bounded in bytes: a consumer that finds no feed starts one.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use futures::{Stream, stream};
use parking_lot::Mutex;
use tally_client::{
    self as client, AccountId, Error, Expected, Start, Tenant,
    feed::{ALL_ACCOUNTS, Event, Feed, Kind, MAX_CHANGES, Page},
};
use tally_types::{Denial, Overload};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    Api, LONG_TIMEOUT_FACTOR, Result,
    convert::{flag, legs, metadata, tags},
    cursors,
};
use crate::{
    access::Grant,
    history,
    proto::*,
    slots::{Slot, Slots},
};

const DEFAULT_LIMIT: u32 = 1000;
const MAX_WAIT: Duration = Duration::from_secs(60);
/// A stream with no changes sends an empty page about this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stream waits after a failure that may pass.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The most polls and streams under way, and also the most parked feeds.
const MAX_CONSUMERS: usize = 128;
/// The scans that the consumers share, beyond one for each.
const SHARED_SCANS: usize = 96;
/// A feed that has been parked for this long is dropped at the next poll.
const PARKING_TIMEOUT: Duration = Duration::from_secs(60);
/// The same in the middle of a window. A load balancer may try all other nodes before this one again.
const UNFINISHED_PARKING_TIMEOUT: Duration = Duration::from_secs(3600);

/// The polls and streams that the process has under way.
static CONSUMERS: LazyLock<Arc<Slots>> = LazyLock::new(|| Slots::new(MAX_CONSUMERS));

fn admit(grant: Option<&Grant>) -> Result<Slot> {
    let slot = CONSUMERS.take(grant.map(|grant| grant.holder.name.clone()));
    slot.ok_or_else(|| Problem::overloaded(Overload::FeedConsumers))
}

fn tenant_of(grant: Option<&Grant>) -> Option<Tenant> {
    grant.and_then(|grant| grant.holder.rights.tenant())
}

/// The accounts to follow.
fn accounts(
    first: Option<u64>,
    last: Option<u64>,
    grant: Option<&Grant>,
) -> Result<RangeInclusive<AccountId>> {
    let own = tenant_of(grant).map_or(ALL_ACCOUNTS, |tenant| tenant.accounts());
    let (first, last) = (first.map_or(*own.start(), AccountId), last.map_or(*own.end(), AccountId));
    if own.contains(&first) && own.contains(&last) {
        Ok(first..=last)
    } else {
        Err(Denial::Forbidden.into())
    }
}

/// A feed, and whose it is.
struct Opened {
    feed: Feed,
    /// A tenant's feed of a span has more than an unconfined consumer's.
    tenant: Option<Tenant>,
}

/// What one node keeps for the consumers that it serves.
pub struct Feeds {
    gateway: client::Client,
    /// Each with when it was parked, oldest first.
    parked: Mutex<VecDeque<(Instant, Opened)>>,
    /// What the feeds that are scanning share. The parked feeds may hold as much again.
    max_bytes: usize,
    scans: Arc<Semaphore>,
}

impl Feeds {
    pub fn new(gateway: client::Client, max_bytes: usize) -> Self {
        Self {
            gateway,
            parked: Mutex::default(),
            max_bytes,
            scans: Arc::new(Semaphore::new(SHARED_SCANS)),
        }
    }

    /// A parked feed that can go on from `start`, or else a new one.
    async fn open(
        &self,
        accounts: RangeInclusive<AccountId>,
        start: Option<Start>,
        expected: Option<Expected>,
        tenant: Option<Tenant>,
    ) -> std::result::Result<Opened, Error> {
        let client = self.gateway.clone().expecting(expected);
        let mut feed = client.confined_to(tenant).feed(accounts, start)?;
        feed.open().await?;
        let mut parked = self.parked.lock();
        let fits = |it: &mut Opened| it.tenant == tenant && it.feed.stand_in_for(&feed);
        let found = parked.iter_mut().rposition(|(_, it)| fits(it));
        Ok(found.and_then(|it| parked.remove(it)).map_or(Opened { feed, tenant }, |(_, it)| it))
    }

    fn park(&self, opened: Opened) {
        let mut parked = self.parked.lock();
        parked.push_back((Instant::now(), opened));
        let mut bytes: usize = parked.iter().map(|(_, it)| it.feed.bytes()).sum();
        // To give up scans costs a consumer less than to lose its feed.
        for (_, Opened { feed, .. }) in parked.iter_mut() {
            let before = feed.bytes();
            feed.shrink_by(bytes.saturating_sub(self.max_bytes));
            bytes -= before - feed.bytes();
        }
        loop {
            let is_full = parked.len() > MAX_CONSUMERS || bytes > self.max_bytes;
            let feeds = parked.iter().map(|(since, it)| (since.elapsed(), it.feed.is_unfinished()));
            let Some(place) = next_to_drop(&Vec::from_iter(feeds), is_full) else { return };
            bytes -= parked.remove(place).map_or(0, |(_, it)| it.feed.bytes());
        }
    }
}

/// Takes each parked feed's age, oldest first, and whether it is in the middle of a window. Such feeds
/// go last, unless they are the majority: a consumer may never get a page if each poll begins afresh.
fn next_to_drop(feeds: &[(Duration, bool)], is_full: bool) -> Option<usize> {
    let unfinished = feeds.iter().filter(|(_, is_unfinished)| *is_unfinished).count();
    let are_most = 2 * unfinished > feeds.len();
    feeds.iter().position(|&(age, is_unfinished)| match is_unfinished {
        true => (is_full && are_most) || age > UNFINISHED_PARKING_TIMEOUT,
        false => (is_full && !are_most) || age > PARKING_TIMEOUT,
    })
}

/// A poll's feed, which is parked however the poll ends, even if its client hangs up.
struct Polled<'a> {
    feeds: &'a Feeds,
    opened: Option<Opened>,
}

impl Drop for Polled<'_> {
    fn drop(&mut self) {
        self.feeds.park(self.opened.take().expect("only this takes it"));
    }
}

impl Api {
    pub async fn list_changes(
        &self,
        request: ListChangesRequest,
        grant: Option<Grant>,
    ) -> Result<ChangePage> {
        let poll = async {
            let start = cursors::start(request.cursor.as_deref(), request.since, request.after)?;
            let ListChangesRequest { limit, wait_ms, first_account, last_account, .. } = request;
            let wait = Duration::from_millis(wait_ms.unwrap_or_default());
            if wait > MAX_WAIT {
                let problem = format!("must be at most {}", MAX_WAIT.as_millis());
                return Err(Problem::invalid("wait_ms", problem));
            }
            let _slot = admit(grant.as_ref())?;
            let accounts = accounts(first_account, last_account, grant.as_ref())?;
            let page = async {
                let opened = self
                    .feeds
                    .open(accounts, start, history::expected(), tenant_of(grant.as_ref()))
                    .await?;
                let mut polled = Polled { feeds: &self.feeds, opened: Some(opened) };
                let feed = &mut polled.opened.as_mut().expect("it was just opened").feed;
                self.next_page(feed, limit.unwrap_or(DEFAULT_LIMIT), wait).await
            };
            self.unless_cut_off(grant.as_ref(), page).await.map(ChangePage::from)
        };
        // The wait is the consumer's choice, and says nothing of the node's latency.
        let result = poll.await;
        result.inspect_err(|problem| {
            self.metrics.count("list_changes", Duration::ZERO, Some(problem))
        })
    }

    /// The pages of a stream, which ends with its first error.
    pub fn follow_changes(
        self: Arc<Self>,
        request: FollowRequest,
        grant: Option<Grant>,
    ) -> Result<impl Stream<Item = Result<ChangePage>>> {
        let start = cursors::start(request.cursor.as_deref(), request.since, request.after)?;
        let slot = admit(grant.as_ref())?;
        // This refuses a span that is empty before the stream begins.
        let span = accounts(request.first_account, request.last_account, grant.as_ref())?;
        self.feeds.gateway.feed(span, None).map_err(Error::from)?;
        let expected = history::expected();
        let follower = Follower { api: self, request, start, grant, expected, _slot: slot };
        Ok(stream::try_unfold(follower, async |mut follower| {
            Ok(Some((follower.next().await?, follower)))
        }))
    }

    async fn next_page(
        &self,
        feed: &mut Feed,
        limit: u32,
        wait: Duration,
    ) -> std::result::Result<Page, Error> {
        feed.budget.bytes = self.feeds.max_bytes / CONSUMERS.taken().max(2);
        feed.shared_scans = Some(self.feeds.scans.clone());
        let page = timeout(wait + LONG_TIMEOUT_FACTOR * self.timeout, feed.next(limit, wait));
        page.await.unwrap_or(Err(Error::Unavailable))
    }

    /// Waits for a page, unless the node stops or the consumer's token lapses first.
    async fn unless_cut_off(
        &self,
        grant: Option<&Grant>,
        page: impl Future<Output = std::result::Result<Page, Error>>,
    ) -> Result<Page> {
        tokio::select! {
            biased;
            () = self.stop.cancelled() => {
                Err(Problem::because(Error::Unavailable, "the node is stopping"))
            }
            problem = Grant::lapse(grant) => Err(problem),
            page = page => Ok(page?),
        }
    }
}

/// The consumer of a stream.
struct Follower {
    api: Arc<Api>,
    request: FollowRequest,
    /// Where its next page begins.
    start: Option<Start>,
    grant: Option<Grant>,
    expected: Option<Expected>,
    _slot: Slot,
}

impl Follower {
    async fn next(&mut self) -> Result<ChangePage> {
        let Self { api, request, start, grant, expected, .. } = self;
        let accounts = accounts(request.first_account, request.last_account, grant.as_ref())?;
        let limit = request.limit.unwrap_or(MAX_CHANGES);
        let page = async {
            let open = || {
                api.feeds.open(
                    accounts.clone(),
                    *start,
                    expected.clone(),
                    tenant_of(grant.as_ref()),
                )
            };
            let mut opened = loop {
                match open().await {
                    Err(error) if error.is_passing() => sleep(RETRY_PAUSE).await,
                    result => break result?,
                }
            };
            let page = loop {
                match api.next_page(&mut opened.feed, limit, HEARTBEAT_INTERVAL).await {
                    Err(error) if error.is_passing() => sleep(RETRY_PAUSE).await,
                    result => break result?,
                }
            };
            api.feeds.park(opened);
            Ok(page)
        };
        let page = api.unless_cut_off(grant.as_ref(), page).await?;
        *start = Some(Start::Cursor(page.cursor));
        Ok(page.into())
    }
}

impl From<Page> for ChangePage {
    fn from(page: Page) -> Self {
        Self {
            changes: page.events.iter().map(Change::from).collect(),
            through: page.through.0,
            cursor: page.cursor.to_string(),
        }
    }
}

impl Change {
    /// Takes the limits out of a change of the kind `limits_set`.
    pub fn take_limits(&mut self) -> client::Limits {
        client::Limits {
            min_balance: self.min_balance.take(),
            max_balance: self.max_balance.take(),
            block_debits: self.block_debits.take().unwrap_or_default(),
            daily_debits: self.daily_debits.take(),
        }
    }
}

impl From<&Event> for Change {
    fn from(event: &Event) -> Self {
        let (timestamp, account) = (event.timestamp.0, Some(event.account().0));
        let paid = |kind: &str, transfer: &client::Transfer| Self {
            kind: kind.into(),
            timestamp,
            payer: account,
            id: Some(transfer.id().as_str().into()),
            legs: legs(transfer.legs()),
            metadata: metadata(transfer.metadata()),
            reference: transfer.reference().map(ToString::to_string),
            reverses: transfer.reverses().map(TransferKey::from),
            effective_at: transfer.effective_at().map(|date| date.0),
            hold: transfer.hold().map(ToString::to_string),
            tags: tags(transfer),
            force: flag(transfer.is_forced()),
            up_to: flag(transfer.is_sweep()),
            ..Self::default()
        };
        let of_account =
            |kind: &str| Self { kind: kind.into(), timestamp, account, ..Self::default() };
        match &event.kind {
            Kind::Transfer(transfer) => paid("transfer", transfer),
            Kind::Capture { transfer, is_final } => {
                Self { r#final: Some(*is_final), ..paid("transfer", transfer) }
            }
            Kind::Hold(hold) => {
                let expires_at = Some((event.timestamp + hold.lasts()).0);
                Self { expires_at, ..paid("hold", hold.transfer()) }
            }
            Kind::Adjustment(adjustment) => {
                let terms = adjustment.terms_at(event.timestamp);
                Self {
                    kind: "hold_adjusted".into(),
                    timestamp,
                    payer: account,
                    id: Some(adjustment.id().to_string()),
                    hold: Some(terms.hold().transfer().id().to_string()),
                    legs: legs(&terms.legs()),
                    expires_at: Some(terms.expires().0),
                    ..Self::default()
                }
            }
            Kind::Period(closing) => Self {
                kind: "period_closed".into(),
                timestamp,
                id: Some(closing.id.to_string()),
                through: Some(closing.through.to_string()),
                ..Self::default()
            },
            Kind::Void(hold) => paid("void", hold.transfer()),
            Kind::Opening(opened) => Self {
                currency: Some(opened.currency.to_string()),
                allow_negative: Some(opened.allow_negative),
                name: opened.name.as_ref().map(ToString::to_string),
                credit_limit: Some(opened.credit_limit).filter(|limit| *limit != 0),
                metadata: metadata(&opened.metadata),
                ..of_account("account_opened")
            },
            Kind::Amendment(amendment) => {
                let change = match amendment.change() {
                    client::Change::Freeze => of_account("account_frozen"),
                    client::Change::Unfreeze => of_account("account_unfrozen"),
                    client::Change::Close | client::Change::CloseInto(_) => {
                        of_account("account_closed")
                    }
                    client::Change::CreditLimit(limit) => {
                        Self { credit_limit: Some(*limit), ..of_account("credit_limit_set") }
                    }
                    client::Change::Limits(limits) => Self {
                        min_balance: limits.min_balance,
                        max_balance: limits.max_balance,
                        block_debits: flag(limits.block_debits),
                        daily_debits: limits.daily_debits,
                        ..of_account("limits_set")
                    },
                    client::Change::Metadata(text) => {
                        Self { metadata: metadata(text), ..of_account("metadata_set") }
                    }
                };
                Self { id: Some(amendment.id().to_string()), ..change }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_that_is_getting_through_a_slow_archive_outlasts_the_other_parked_feeds() {
        let (slow, old, new) = [(600, true), (61, false), (1, false)]
            .map(|(age, is_unfinished)| (Duration::from_secs(age), is_unfinished))
            .into();
        assert_eq!(next_to_drop(&[slow, new], false), None);
        assert_eq!(next_to_drop(&[slow, old, new], false), Some(1));
        assert_eq!(next_to_drop(&[slow, new], true), Some(1));
        assert_eq!(next_to_drop(&[new, slow, slow], true), Some(1));
    }
}
