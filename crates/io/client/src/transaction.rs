//! General transactions, with optimistic concurrency control.
//!
//! A transaction is a closure. It reads from one MVCC snapshot and buffers its writes. The commit
//! validates that nothing that was read has changed, and after a conflict the closure is run again.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_ledger::user_keys::{Commit, Ending, KeyRange, TransactionBuilder};
use tally_ledger::{AsOf, Error, Invalid, MAX_PAGE, Receipt, Transfer};
use tally_types::Timestamp;

use crate::{
    Client, Cluster, Session,
    keys::start_of,
    moments::{CheckedWhen, Moment, present_at},
};

/// How often a closure is run before [`Unfinished::Contended`].
const MAX_RUNS: u32 = 100;
/// Exponential backoff with full jitter: the pause after a conflict is random, up to a limit that
/// doubles from `MIN_BACKOFF` to `MAX_BACKOFF`.
const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// A [`Cluster`] that also supplies the timers and randomness that retries need.
pub trait Runtime: Cluster + Clone {
    /// Lets time pass.
    fn pause(&self, time: Duration) -> impl Future<Output = ()>;

    /// A number that nobody else will draw.
    fn random(&self) -> u128;
}

impl Runtime for Session {
    #[allow(refining_impl_trait, reason = "callers on tokio need to know that it is `Send`")]
    fn pause(&self, time: Duration) -> tokio::time::Sleep {
        tokio::time::sleep(time)
    }

    fn random(&self) -> u128 {
        rand::random()
    }
}

/// Why a transaction did not commit. Except with `InDoubt`, it changed nothing, and never will.
#[derive(Debug, thiserror::Error)]
pub enum Unfinished<E = Error> {
    /// The closure returned this error.
    #[error("{0}")]
    Abandoned(E),
    /// Its transfer was declined.
    #[error("the transfer was declined: {:?}", .0.status)]
    Declined(Receipt),
    /// Its transfer had already committed, at this timestamp, along with whatever went with it
    /// then.
    #[error("the transfer had already committed, at {0}")]
    Duplicate(Timestamp),
    /// Other transactions kept changing what it read.
    #[error("other transactions got in first {MAX_RUNS} times")]
    Contended,
    /// The commit was refused.
    #[error("{0}")]
    Failed(Error),
    /// It may have committed, or may yet. Do not run the closure again, but give this to
    /// [`Client::commit`] until that returns an [`Ending`].
    #[error("the outcome is unknown; send the commit again")]
    InDoubt(Commit),
}

/// One run of a transaction. It sees one snapshot, and its own writes on top of that. Nothing is
/// written or locked until it commits. Clones are the same transaction.
#[derive(Clone, Debug)]
pub struct Transaction<C = Session> {
    client: Client<C>,
    shared: Arc<Shared>,
}

#[derive(Debug, Default)]
struct Shared {
    draft: Mutex<TransactionBuilder>,
    /// Locked by the first read, which picks it for all.
    snapshot: futures::lock::Mutex<Option<Moment>>,
}

impl<C: Runtime> Client<C> {
    /// Runs `body` as one strictly serializable transaction, and returns its value and timestamp.
    ///
    /// If something that it read changes before it commits, it is run again from the start. So it
    /// should do nothing that cannot be repeated, other than through the [`Transaction`].
    /// Write it as `async |txn| { .. }`, or as `move |txn| async move { .. }` if it must own things.
    ///
    /// ```no_run
    /// # use tally_client::*;
    /// # async fn pay(client: Client, payment: Transfer) -> Result<(), Unfinished> {
    /// let paid = client.transact(async |txn| {
    ///     let is_open = txn.get("order/17").await?.as_deref() == Some(b"open");
    ///     if is_open {
    ///         txn.put("order/17", "paid")?;
    ///         txn.transfer(payment.clone())?;
    ///     }
    ///     Ok(is_open)
    /// }).await?;
    /// # Ok(()) }
    /// ```
    pub async fn transact<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        mut body: impl FnMut(Transaction<C>) -> F,
    ) -> Result<AsOf<T>, Unfinished<E>> {
        for run in 0..MAX_RUNS {
            let transaction = self.begin();
            let value = body(transaction.clone()).await.map_err(Unfinished::Abandoned)?;
            let id = self.cluster.random().to_be_bytes();
            let timestamp = match transaction.finish(&id).map_err(Unfinished::Failed)? {
                Some(commit) => conclude(self, commit).await?,
                None => Some(transaction.snapshot().await.map_err(Unfinished::Failed)?),
            };
            if let Some(timestamp) = timestamp {
                return Ok(AsOf { timestamp, value });
            }
            let limit = MAX_BACKOFF.min(MIN_BACKOFF * (1 << run.min(16)));
            let pause = self.cluster.random() % limit.as_nanos();
            self.cluster.pause(Duration::from_nanos(pause as u64)).await;
        }
        Err(Unfinished::Contended)
    }

    /// Begins a transaction that the caller will [finish](Transaction::finish), commit and retry.
    pub fn begin(&self) -> Transaction<C> {
        Transaction { client: self.clone(), shared: Arc::default() }
    }
}

/// Returns the commit's timestamp, or `None` after a conflict.
async fn conclude<E, C: Runtime>(
    client: &Client<C>,
    commit: Commit,
) -> Result<Option<Timestamp>, Unfinished<E>> {
    match client.commit(&commit).await {
        Ok(Ending::Committed(timestamp)) => Ok(Some(timestamp)),
        Ok(Ending::Conflict) => Ok(None),
        Ok(Ending::Declined(receipt)) => Err(Unfinished::Declined(receipt)),
        Ok(Ending::Duplicate(timestamp)) => Err(Unfinished::Duplicate(timestamp)),
        Err(Error::OutcomeUnknown | Error::Unintelligible) => Err(Unfinished::InDoubt(commit)),
        Err(error) => Err(Unfinished::Failed(error)),
    }
}

impl<C: Cluster> Transaction<C> {
    /// Reads a key.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        let key = key.as_ref();
        if let Some(written) = self.shared.draft.lock().written(key) {
            return Ok(written.map(Vec::from));
        }
        self.shared.draft.lock().read(key)?;
        let mut picked = self.shared.snapshot.lock().await;
        let Some(snapshot) = *picked else {
            let (at, value) = self.client.read_key(key, CheckedWhen::NOW).await?;
            self.pick(&mut picked, at);
            return Ok(value);
        };
        drop(picked);
        let read = self.client.read_key(key, snapshot.into()).await;
        Ok(read.map_err(Error::at_picked_timestamp)?.1)
    }

    /// Reads the first `limit` keys of a range, with their values. The transaction commits only if
    /// no key comes, goes or changes in the part that was read.
    pub async fn scan(
        &self,
        range: KeyRange,
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Error> {
        let at = self.snapshot_for(&range).await?;
        let (mut items, mut rest) = (BTreeMap::new(), Some(range));
        while let Some(range) = rest.filter(|_| items.len() < limit) {
            let wanted = (limit - items.len()).min(MAX_PAGE as usize) as u32;
            let page = self
                .client
                .read_page(&range, at, wanted)
                .await
                .map_err(Error::at_picked_timestamp)?;
            items.extend(page.items);
            let (seen, mut draft) = (range.before(page.rest.as_ref()), self.shared.draft.lock());
            for (key, value) in draft.writes().filter(|(key, _)| seen.contains(key)) {
                match value {
                    Some(value) => items.insert(key.into(), value.into()),
                    None => items.remove(key),
                };
            }
            draft.scanned(self.client.visible_part(seen)?)?;
            rest = page.rest;
        }
        Ok(items.into_iter().take(limit).collect())
    }

    /// Gives a key a value.
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        Ok(self.shared.draft.lock().write(key.as_ref(), Some(value.as_ref()))?)
    }

    /// Removes a key, if it exists.
    pub fn delete(&self, key: impl AsRef<[u8]>) -> Result<(), Error> {
        Ok(self.shared.draft.lock().write(key.as_ref(), None)?)
    }

    /// Moves money along with the writes: both happen, or neither. A transfer still happens at most
    /// once, so if it has committed before, these writes do not.
    pub fn transfer(&self, transfer: Transfer) -> Result<(), Error> {
        let mut draft = self.shared.draft.lock();
        if draft.transfer.is_some() {
            return Err(Invalid::new("transfer", "a transaction can hold only one").into());
        }
        draft.transfer = Some(transfer);
        Ok(())
    }

    /// The timestamp that it reads at.
    pub async fn snapshot(&self) -> Result<Timestamp, Error> {
        Ok(self.snapshot_for(&KeyRange::default()).await?.timestamp())
    }

    /// Turns all that the transaction has done into a request for [`Client::commit`], or `None` if
    /// it only read. `id` is an idempotency key: at most one commit with this `id` takes effect.
    /// With a transfer, `id` is not used.
    pub fn finish(&self, id: &[u8]) -> Result<Option<Commit>, Error> {
        let mut shared = self.shared.draft.lock();
        let draft = mem::take(&mut *shared);
        shared.snapshot = draft.snapshot;
        Ok(draft.finish(id)?)
    }

    fn pick(&self, picked: &mut Option<Moment>, snapshot: Moment) {
        *picked = Some(snapshot);
        self.shared.draft.lock().snapshot = Some(snapshot.timestamp());
    }

    async fn snapshot_for(&self, range: &KeyRange) -> Result<Moment, Error> {
        let mut picked = self.shared.snapshot.lock().await;
        let snapshot = match *picked {
            Some(snapshot) => snapshot,
            None => present_at(&self.client, start_of(range)?).await?,
        };
        self.pick(&mut picked, snapshot);
        Ok(snapshot)
    }
}
