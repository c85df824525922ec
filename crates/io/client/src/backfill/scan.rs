//! The backfill's scan of all records: which node runs it, and how it stores its progress.

use std::time::Duration;

use futures::future::join;
use tally_ledger::{AccountId, Error, pointer::backfill::Progress};
use tally_types::Response;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Backfill,
    cursor::{Cursor, Place},
};

/// How often a node looks whether there is a backfill to do.
const POLL: Duration = Duration::from_millis(250);
/// How often the node that is at work stores its progress.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Another node takes over once that has not happened for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Backfill {
    /// Returns once every record has its pointers. Every node runs this, and one does the work. `on_error`
    /// hears of each error in that work, which then goes on.
    pub async fn run(self, on_error: impl Fn(&Error)) {
        let mut worker = Worker { backfill: &self, stored: None, may_start: Instant::now() };
        let mut cursor = None;
        while worker.stored != Some(Progress::Done) {
            match self.read_progress().await {
                Ok(progress) if progress != worker.stored => {
                    self.note_progress(progress.clone());
                    // A new cluster's first write stores this, though no node is at work yet.
                    let is_first = progress == Some(Progress::first());
                    let patience = if is_first { Duration::ZERO } else { TAKEOVER_TIMEOUT };
                    (worker.stored, worker.may_start) = (progress, Instant::now() + patience);
                }
                // Books with no account stay unwritten, since only such books can be restored into.
                Ok(_) if Instant::now() >= worker.may_start && self.has_an_account().await => {
                    if let Err(error) = worker.run(&mut cursor).await {
                        on_error(&error);
                    }
                }
                _ => {}
            }
            sleep(POLL).await;
        }
    }

    async fn has_an_account(&self) -> bool {
        let client = &self.0.client;
        let first = async { client.accounts(AccountId(0), client.clock().await?.latest, 1).await };
        first.await.is_ok_and(|found| !found.is_empty())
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
    /// Goes through the ranges in order, until it is done, a step fails, or another node has taken over.
    /// `kept` is where this node's last try ended.
    async fn run(&mut self, kept: &mut Option<Cursor>) -> Result<(), Error> {
        let (backfill, client) = (self.backfill, &self.backfill.0.client);
        let Some(next) = Progress::next(self.stored.as_ref()) else { return Ok(()) };
        let cursor = match kept.take().filter(|cursor| cursor.has_reached(&next)) {
            Some(cursor) => kept.insert(cursor),
            None => kept.insert(Cursor::new(client, next).await),
        };
        cursor.read_clocks(client).await?;
        // A node that cannot take a step stores no heartbeat, and so leaves the scan to the others.
        cursor.step(backfill).await?;
        let (reached, positions) = watch::channel(cursor.position());
        let work = async move {
            while cursor.position().is_some() && !reached.is_closed() {
                cursor.step(backfill).await?;
                reached.send_replace(cursor.position());
            }
            Ok(())
        };
        let (worked, stored) = join(work, self.keep_storing(positions)).await;
        stored.and(worked)
    }

    /// Stores the latest position at each heartbeat, however long a step takes, and when the work has ended.
    async fn keep_storing(
        &mut self,
        mut positions: watch::Receiver<Option<Place>>,
    ) -> Result<(), Error> {
        let mut has_ended = false;
        loop {
            let (next_beat, position) = (Instant::now() + HEARTBEAT, positions.borrow().clone());
            let Some(next) = position else { return self.store(Progress::Done).await.map(drop) };
            if !self.store(Progress::running(self.stored.as_ref(), next)).await? || has_ended {
                return Ok(());
            }
            let end_of_work = async { while positions.changed().await.is_ok() {} };
            has_ended = timeout_at(next_beat, end_of_work).await.is_ok();
        }
    }

    /// Returns whether the row was still as this node knew it.
    async fn store(&mut self, new: Progress) -> Result<bool, Error> {
        let swap = new.replacing(self.stored.as_ref());
        let Response::Written { refusal, .. } = self.backfill.call(swap).await? else {
            return Err(Error::Unintelligible);
        };
        if refusal.is_none() {
            self.stored = Some(new);
            self.backfill.note_progress(self.stored.clone());
        }
        Ok(refusal.is_none())
    }
}
