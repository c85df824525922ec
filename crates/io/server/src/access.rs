//! Authentication and authorization on a secure node: bearer tokens, and role-based access control.
//!
//! The cluster's tokens are one replicated row, the [`TokenTable`]. Each node's [`Authorizer`]
//! caches the row and reads it again every second, so checking a token is a hash and a look-up in
//! memory. A token that the cache lacks may be new, so it triggers an early refresh. [`rules`] says
//! which permission each operation needs, and [`layers`] enforces the rules in front of every
//! route. A [`Caller`] puts its name into the action log. A token may also be confined to a
//! [`Tenant`], and each request that is made for it is then judged by its keys.
//!
//! A token may have an end, which each node enforces by itself, by the [time](directory_time) that it last heard
//! from the directory.
//!
//! A node that cannot read the row does not know which tokens have been revoked. The node trusts
//! its cache for `token_grace`, and then answers `unavailable`. The exceptions are the root token,
//! and requests that only observe, which operators need most just then.
//!
//! A node without tokens checks only that a request is not from a foreign web page ([`origins`]).

mod caller;
mod directory_time;
mod late_entries;
pub mod layers;
pub mod origins;
mod rights;
pub mod rules;
mod save_limit;
pub mod token_orders;
mod token_table;

use std::{future::pending, sync::Arc, time::Duration};

use tally_client::{Client, Cluster as _, Error, NameCache, Tenant};
use tally_clock::{Clock, Drift, uptime};
use tally_security::{Permission, Token, TokenHash};
use tally_types::{Denial, Failure, Map, Now, Position, Timestamp, Uptime};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

pub use self::{
    caller::{Caller, OnBehalf},
    late_entries::{LateEntries, LateEntry},
    rights::{Rights, confining},
    save_limit::SaveLimit,
    token_table::{Holder, Life, Rotation, Stored, TokenTable, read_row},
};
use self::{directory_time::DirectoryTime, token_table::Pass};
use crate::{Config, proto::Problem, slots::Owner};

/// How often the token table is read.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The table is read no more often than this, however many unknown tokens come.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// The directory's time overrules a clock that is ahead of it for this long after it was heard.
const OVERRULE_TIMEOUT: Duration = Duration::from_secs(3);

/// Checks tokens. Cheap to clone. On a node without TLS it lets everybody do everything.
#[derive(Clone)]
pub struct Authorizer(Option<Arc<Shared>>);

struct Shared {
    root: Option<(TokenHash, Holder)>,
    grace: Duration,
    refresh_timeout: Duration,
    cache: watch::Sender<TokenCache>,
    refresh_wanted: Notify,
    /// `None` only in tests.
    clock: Option<Clock>,
    max_drift_ppm: u32,
}

#[derive(Default)]
struct TokenCache {
    holders: Map<TokenHash, Pass>,
    /// The cache has every change that was acknowledged before this moment. An `Instant` would not
    /// count the time for which the machine is suspended.
    as_of: Option<Uptime>,
    time: Option<DirectoryTime>,
    revision: u64,
    /// When this node last learned of a revocation that it was asked for.
    revoked_at: Option<Uptime>,
}

/// A token that passed, for requests that outlast the check.
#[derive(Clone)]
pub struct Grant {
    shared: Arc<Shared>,
    hash: TokenHash,
    permission: Permission,
    pub holder: Holder,
}

impl Authorizer {
    pub fn new(config: &Config, clock: Clock) -> Self {
        Self(config.certs.is_some().then(|| {
            Arc::new(Shared {
                root: config.root_token_hash.map(|hash| (hash, Holder::root())),
                grace: config.token_grace,
                refresh_timeout: config.request_timeout,
                cache: watch::Sender::default(),
                refresh_wanted: Notify::new(),
                clock: Some(clock),
                max_drift_ppm: config.clock().max_drift_ppm,
            })
        }))
    }

    pub fn is_secure(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the cache is fresh enough to let clients in.
    pub fn is_ready(&self) -> bool {
        self.0.as_ref().is_none_or(|shared| shared.is_fresh(&shared.cache.borrow()))
    }

    /// The age of the cache: zero if the node needs no tokens, and `None` before the first read.
    pub fn age(&self) -> Option<Duration> {
        let Some(shared) = &self.0 else { return Some(Duration::ZERO) };
        shared.cache.borrow().as_of.map(|as_of| uptime() - as_of)
    }

    /// The tenants that have tokens, by the cache.
    pub fn tenants(&self) -> Vec<Tenant> {
        let Some(shared) = &self.0 else { return Vec::new() };
        shared.cache.borrow().holders.values().filter_map(|it| it.holder.rights.tenant()).collect()
    }

    /// The tenants whose tokens have not expired, by a read of the table that begins after this call.
    pub async fn read_tenants(self) -> Result<Vec<Tenant>, Failure> {
        let Some(shared) = &self.0 else { return Ok(Vec::new()) };
        shared.catch_up().await.or(Err(Failure::Unavailable))?;
        let cache = shared.cache.borrow();
        let now = cache.time.ok_or(Failure::Unavailable)?.latest(shared.now());
        let good = cache.holders.values().filter(|it| it.ends.is_none_or(|end| now < end));
        Ok(good.filter_map(|it| it.holder.rights.tenant()).collect())
    }

    /// How long it is until the first token expires, by the cache. Those that have, or that were rotated, do not count.
    pub fn first_expiry(&self) -> Option<Duration> {
        let shared = self.0.as_ref()?;
        let cache = shared.cache.borrow();
        let now = cache.time?.latest(shared.now());
        let ends = cache.holders.values().filter_map(|it| it.ends.filter(|_| !it.is_rotated));
        ends.filter(|end| now < *end).min().map(|end| end - now)
    }

    /// Keeps the cache current, for ever. The node's `pools` forget their names whenever the tokens have changed.
    pub async fn follow(self, gateway: Client, pools: [Client; 2]) {
        let Some(shared) = &self.0 else { return };
        let mut last = 0;
        let mut note_revision = |revision| {
            if std::mem::replace(&mut last, revision) != revision {
                pools.iter().filter_map(|it| it.cluster().names()).for_each(NameCache::clear);
            }
        };
        loop {
            let pause = match self.refresh(&gateway, &mut note_revision).await {
                Ok(()) => REFRESH_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot read the tokens");
                    MIN_REFRESH_INTERVAL
                }
            };
            sleep(MIN_REFRESH_INTERVAL).await;
            let _ = timeout(pause - MIN_REFRESH_INTERVAL, shared.refresh_wanted.notified()).await;
        }
    }

    /// Reads the token table and the directory's clock now.
    async fn refresh(
        &self,
        gateway: &Client,
        note_revision: impl FnOnce(u64),
    ) -> Result<(), Error> {
        let Some(shared) = &self.0 else { return Ok(()) };
        let as_of = uptime();
        let time = async {
            let answer = gateway.clock_at(Position::first()).await?;
            let drift = Drift { max_ppm: shared.max_drift_ppm, silence_ppm: 0 };
            Ok(DirectoryTime::new(answer, (as_of, uptime()), drift))
        };
        let (table, time) = tokio::try_join!(TokenTable::read(gateway), time)?;
        note_revision(table.revision());
        shared.install(&table, time, as_of);
        Ok(())
    }

    /// Takes in the table that a revocation or a rotation left, with no read that could fail.
    pub fn note_revocation(&self, table: &TokenTable) {
        let Some(shared) = &self.0 else { return };
        shared.cache.send_modify(|cache| {
            cache.revoked_at = Some(uptime());
            if table.revision() > cache.revision {
                (cache.holders, cache.revision) = (table.by_hash(), table.revision());
            }
        });
    }

    /// Whether the cache alone says that `token` has `permission`, for all accounts. If not, [`Self::authorize`] has
    /// the last word.
    pub fn is_known_to_permit(&self, token: Option<&str>, permission: Permission) -> bool {
        let Some(shared) = &self.0 else { return true };
        let token = token.filter(|token| Token::is_plausible(token));
        let holder = token.and_then(|token| shared.check(TokenHash::of(token), permission).ok());
        holder.is_some_and(|holder| holder.rights.tenant().is_none())
    }

    /// Whose `token` is, and its hash, if the cache alone says that it is good or the node needs none.
    pub fn owner_of(&self, token: Option<&str>) -> Option<(Owner, Option<TokenHash>)> {
        let Some(shared) = &self.0 else { return Some((None, None)) };
        let hash = TokenHash::of(token.filter(|token| Token::is_plausible(token))?);
        Some((Some(shared.check(hash, Permission::Observe).ok()?.name), Some(hash)))
    }

    /// Whether a token that once passed has since been revoked, or has expired.
    pub fn has_ended(&self, hash: TokenHash) -> bool {
        let checked = self.0.as_ref().map(|shared| shared.check(hash, Permission::Observe));
        matches!(checked, Some(Err(Error::Denied(_))))
    }

    /// Checks that `token` has `permission`. There is no grant where no token is needed.
    pub async fn authorize(
        &self,
        token: Option<&str>,
        permission: Permission,
    ) -> Result<Option<Grant>, Problem> {
        let Some(shared) = &self.0 else { return Ok(None) };
        if permission == Permission::Public {
            return Ok(None);
        }
        let token = token.filter(|token| Token::is_plausible(token));
        let hash = TokenHash::of(token.ok_or(Denial::Unauthenticated)?);
        let holder = match shared.check(hash, permission) {
            Err(Error::Denied(Denial::Unauthenticated) | Error::Unavailable) => {
                shared.catch_up().await.and_then(|()| shared.check(hash, permission))
            }
            checked => checked,
        };
        let holder = holder.map_err(explain)?;
        Ok(Some(Grant { shared: shared.clone(), hash, permission, holder }))
    }
}

impl Shared {
    fn install(&self, table: &TokenTable, time: DirectoryTime, as_of: Uptime) {
        self.cache.send_modify(|cache| {
            // Reads overlap, and one that began earlier can end later.
            if cache.as_of < Some(as_of) {
                (cache.as_of, cache.time) = (Some(as_of), Some(time.narrowed(cache.time)));
                // A read from before a revocation must not bring the token back.
                if table.revision() >= cache.revision || cache.revoked_at < Some(as_of) {
                    (cache.holders, cache.revision) = (table.by_hash(), table.revision());
                }
            }
        });
    }

    fn is_fresh(&self, cache: &TokenCache) -> bool {
        cache.as_of.is_some_and(|as_of| uptime() - as_of < self.grace)
    }

    fn now(&self) -> Now {
        self.clock.as_ref().map_or_else(|| Now { uptime: uptime(), interval: None }, Clock::now)
    }

    fn check(&self, hash: TokenHash, permission: Permission) -> Result<Holder, Error> {
        if let Some((_, root)) = self.root.as_ref().filter(|(root, _)| *root == hash) {
            return Ok(root.clone());
        }
        let cache = self.cache.borrow();
        let Pass { holder, ends, .. } = cache.holders.get(&hash).ok_or(Denial::Unauthenticated)?;
        if let Some(end) = *ends {
            cache.check_end(end, self.now())?;
        }
        if !holder.rights.role().may(permission) {
            return Err(Denial::Forbidden.into());
        }
        if permission != Permission::Observe && !self.is_fresh(&cache) {
            return Err(Error::Unavailable);
        }
        Ok(holder.clone())
    }

    /// Waits for a read of the table that began after this call.
    async fn catch_up(&self) -> Result<(), Error> {
        let (now, mut updates) = (uptime(), self.cache.subscribe());
        self.refresh_wanted.notify_one();
        let newer = updates.wait_for(|cache| cache.as_of >= Some(now));
        timeout(self.refresh_timeout, newer).await.map(drop).map_err(|_| Error::Unavailable)
    }
}

impl TokenCache {
    /// Fails unless a token's `end` is still to come.
    fn check_end(&self, end: Timestamp, now: Now) -> Result<(), Error> {
        let (time, as_of) = self.time.zip(self.as_of).ok_or(Error::Unavailable)?;
        if end <= time.latest(now) {
            return Err(Denial::Unauthenticated.into());
        }
        // Either the clock is wrong, or the oscillator stood still while a hypervisor paused the machine.
        let is_past_by_own_clock = now.interval.is_some_and(|own| end <= own.latest);
        if is_past_by_own_clock && now.uptime - as_of > OVERRULE_TIMEOUT {
            return Err(Error::Unavailable);
        }
        Ok(())
    }
}

impl Grant {
    /// Checks the token again. A request is checked when it starts to take effect, since its client
    /// can put that moment off.
    pub fn confirm(grant: Option<&Self>) -> Result<(), Error> {
        grant.map_or(Ok(()), |it| it.shared.check(it.hash, it.permission).map(drop))
    }

    /// Waits until the token would no longer pass, and says why. Without a grant, waits for ever.
    pub async fn lapse(grant: Option<&Self>) -> Problem {
        let Some(Self { shared, hash, permission, .. }) = grant else { return pending().await };
        let mut updates = shared.cache.subscribe();
        loop {
            if let Err(error) = shared.check(*hash, *permission) {
                return explain(error);
            }
            let _ = timeout(REFRESH_INTERVAL, updates.changed()).await;
        }
    }
}

pub fn explain(error: Error) -> Problem {
    match error {
        Error::Unavailable => Problem::because(error, "the node cannot read the list of tokens"),
        error => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use tally_clock::Reference;
    use tally_types::Interval;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn shared(grace: Duration) -> Arc<Shared> {
        let (root, refresh_timeout, cache, refresh_wanted, clock, max_drift_ppm) =
            Default::default();
        Arc::new(Shared {
            root,
            grace,
            refresh_timeout,
            cache,
            refresh_wanted,
            clock,
            max_drift_ppm,
        })
    }

    /// The directory says that it is `now`, at this moment of uptime.
    fn told(now: Timestamp, at: Uptime) -> DirectoryTime {
        DirectoryTime::new(Interval::around(now, Duration::ZERO), (at, at), Drift::USUAL)
    }

    /// The list was read as the machine booted, and the machine was suspended from then until now.
    #[test]
    fn the_list_of_tokens_ages_by_the_machines_uptime() {
        let grace = uptime() - Uptime::ZERO;
        let shared = shared(grace);
        let authorizer = Authorizer(Some(shared.clone()));
        shared.install(&TokenTable::default(), told(Timestamp::ZERO, Uptime::ZERO), Uptime::ZERO);
        assert!(authorizer.age() >= Some(grace) && !authorizer.is_ready());
    }

    #[test]
    fn an_older_read_does_not_bring_a_revoked_token_back() {
        let (shared, time) = (shared(Duration::ZERO), told(Timestamp::ZERO, Uptime::ZERO));
        let (hash, mut before, began) = (Token::generate().hash(), TokenTable::default(), uptime());
        before.insert(&Holder::new("till", Rights::Admin).unwrap(), hash, Life::default()).unwrap();
        shared.install(&before, time, Uptime::ZERO);
        assert!(shared.check(hash, Permission::Observe).is_ok());
        let mut after = before.clone();
        after.remove("till");
        Authorizer(Some(shared.clone())).note_revocation(&after);
        assert!(shared.check(hash, Permission::Observe).is_err());
        shared.install(&before, time, began);
        assert!(shared.check(hash, Permission::Observe).is_err());
    }

    /// Bug 951.
    #[test]
    fn a_token_ends_by_the_directorys_time_whatever_the_nodes_clock_says() {
        let now = Reference::from_wall_clock().now();
        let [ended, live] = [(); 2].map(|()| Token::generate().hash());
        let mut table = TokenTable::default();
        for (name, hash, lasts) in [("ended", ended, HOUR), ("live", live, 3 * HOUR)] {
            let life = Life::new(now - 2 * HOUR, Some(lasts));
            table.insert(&Holder::new(name, Rights::App).unwrap(), hash, life).unwrap();
        }
        let mut cache = TokenCache { holders: table.by_hash(), ..TokenCache::default() };
        let verdicts = |cache: &TokenCache, own: Option<Timestamp>, age: Duration| {
            let interval = own.map(|own| Interval::around(own, Duration::ZERO));
            let now = Now { uptime: Uptime::ZERO + age, interval };
            [ended, live].map(|hash| cache.check_end(cache.holders[&hash].ends.unwrap(), now).err())
        };
        let (refused, unknown) =
            (|| Some(Denial::Unauthenticated.into()), || Some(Error::Unavailable));
        assert_eq!(verdicts(&cache, Some(now), Duration::ZERO), [unknown(), unknown()]);

        (cache.time, cache.as_of) = (Some(told(now, Uptime::ZERO)), Some(Uptime::ZERO));
        let (behind, ahead) = (Some(now - 24 * HOUR), Some(now + 24 * HOUR));
        for own in [Some(now), None, behind, ahead] {
            assert_eq!(verdicts(&cache, own, Duration::ZERO), [refused(), None], "{own:?}");
            assert_eq!(verdicts(&cache, own, HOUR), [refused(), refused()], "{own:?}");
        }
        assert_eq!(verdicts(&cache, behind, HOUR / 60), [refused(), None]);
        assert_eq!(verdicts(&cache, ahead, HOUR / 60), [refused(), unknown()]);
    }
}
