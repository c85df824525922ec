//! The backfill's scan: which node runs it, and when it stores its progress.

use std::{pin::pin, time::Duration};

use futures::{
    FutureExt,
    future::{Either, select},
};
use parking_lot::Mutex;
use tally_ledger::{
    Error,
    backfill::{Progress, Scanning},
};
use tally_types::Timestamp;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    Backfill, POLL,
    cursor::{Cursor, Reached},
    progress::Stored,
};

/// How often a node asks whether the books are still blank.
const BLANK_POLL: Duration = Duration::from_millis(250);
/// How often the node that is at work stores its progress.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Another node takes over once that has not happened for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Backfill {
    /// Returns once the backfill is done. Every node runs this, and one does the work. `on_error` hears of each error
    /// in that work, which then goes on.
    pub async fn run(self, on_error: impl Fn(&Error)) {
        let mut worker = Worker { backfill: &self, stored: None, may_start: Instant::now() };
        let mut cursor = None;
        while !self.0.done.initialized() {
            if let Ok(stored) = self.read_progress().await
                && !self.0.done.initialized()
                && let Err(error) = worker.take_turn(stored, &mut cursor).await
            {
                on_error(&error);
            }
            sleep(if self.0.has_begun.initialized() { POLL } else { BLANK_POLL }).await;
        }
        while self.record_proof().await.is_err() {
            sleep(POLL).await;
        }
    }
}

/// One node's part in the scan. Two that work at once only waste effort.
struct Worker<'a> {
    backfill: &'a Backfill,
    /// The progress that it last read or wrote.
    stored: Option<Progress>,
    /// When it may go on from there.
    may_start: Instant,
}

impl Worker<'_> {
    /// Works, unless another node does. `kept` is where this node's last turn ended.
    async fn take_turn(
        &mut self,
        stored: Option<Stored>,
        kept: &mut Option<Cursor>,
    ) -> Result<(), Error> {
        let (backfill, client) = (self.backfill, &self.backfill.0.client);
        let progress = stored.as_ref().map(|it| it.progress.clone());
        if progress != self.stored {
            (self.stored, self.may_start) = (progress, Instant::now() + TAKEOVER_TIMEOUT);
        }
        if let Some(Stored { progress: Progress::UnderWay(scanning), is_true: true, .. }) = &stored
        {
            if Instant::now() < self.may_start {
                return Ok(());
            }
            let cursor = match kept.take().filter(|cursor| cursor.has_reached(&scanning.next)) {
                Some(cursor) => kept.insert(cursor),
                None => kept.insert(Cursor::new(client, scanning).await),
            };
            // A node that cannot take a step stores no heartbeat, and so leaves the scan to the others.
            cursor.step(client).await?;
            if self.store(scanning.through, cursor.reached()).await?
                && !backfill.0.done.initialized()
            {
                self.work(cursor, scanning.through).await?;
            }
            return Ok(());
        }
        let first = match backfill.first_progress(stored.as_ref()).await {
            Ok(Some(first)) => first,
            Err(error) if stored.is_some() => return Err(error),
            // A cluster that is still being founded cannot say whether it is blank.
            Ok(None) | Err(_) => return Ok(()),
        };
        if self.store(first.through, Reached { next: Some(first.next.clone()), records: 0 }).await?
            && !backfill.0.done.initialized()
        {
            self.work(kept.insert(Cursor::new(client, &first).await), first.through).await?;
        }
        Ok(())
    }

    /// Goes on until the scan is done, all that is left has failed, or another node has taken over. It stores its
    /// progress at each heartbeat, however long a step takes.
    async fn work(&mut self, cursor: &mut Cursor, through: Timestamp) -> Result<(), Error> {
        let (client, reached) = (&self.backfill.0.client, Mutex::new(cursor.reached()));
        let has_ended = Notify::new();
        let work = cursor.finish(client, &reached).inspect(|_| has_ended.notify_one());
        let keep_storing = async {
            loop {
                let is_last = timeout(HEARTBEAT, has_ended.notified()).await.is_ok();
                let latest = reached.lock().clone();
                if !self.store(through, latest).await? || is_last {
                    return Ok::<_, Error>(());
                }
            }
        };
        match select(pin!(work), pin!(keep_storing)).await {
            Either::Left((worked, keep_storing)) => keep_storing.await.and(worked),
            Either::Right((stored, _)) => stored,
        }
    }

    /// Returns whether the row was still as this node knew it.
    async fn store(&mut self, through: Timestamp, reached: Reached) -> Result<bool, Error> {
        let (Reached { next, records }, old) = (reached, self.stored.as_ref());
        let heartbeat = if let Some(Progress::UnderWay(it)) = old { it.heartbeat + 1 } else { 0 };
        let new = match next {
            Some(next) => Progress::UnderWay(Scanning { through, next, records, heartbeat }),
            None => Progress::Finished { through },
        };
        let is_own = self.backfill.store(&new, old).await?;
        if is_own {
            (self.stored, self.may_start) = (Some(new), Instant::now());
        }
        Ok(is_own)
    }
}
