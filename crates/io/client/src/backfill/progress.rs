//! Reads and stores how far the backfill has got.

use std::time::Duration;

use tally_ledger::{
    Error, MAX_ENTRIES,
    backfill::{Pass, Place, Progress, Scanning},
    keys,
};
use tally_types::{Contents, DataRequest, Position, Response, Timestamp, When};
use tokio::time::timeout;

use super::Backfill;
use crate::{Client, Cluster, Via, feed::IdSwitch, restore::peek_contents};

/// The gate opens even if the [`IdSwitch`] cannot be made in this time.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(3);

/// The row of progress.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Stored {
    pub progress: Progress,
    written: Timestamp,
    /// See [`Progress::is_true_of`].
    pub is_true: bool,
    /// The books began in this cluster: no restore or recovery brought them.
    began_here: bool,
}

impl Stored {
    /// Where the scan goes on from, unless it is done.
    pub fn next(&self) -> Option<Place> {
        if self.is_true { self.progress.next() } else { Some(Pass::Debits.start()) }
    }
}

/// How far the migration of books of format 9 has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Migration {
    /// All before this has been seen to.
    pub next: Place,
    /// About how many records it has read.
    pub records: u64,
}

impl<C: Cluster> Client<C> {
    /// The migration of the books, if it has begun and is unfinished.
    pub async fn migration(&self, via: Via) -> Result<Option<Migration>, Error> {
        let Some(stored) = read_backfill(self, When::Now, via).await? else { return Ok(None) };
        let records = if let Progress::UnderWay(it) = &stored.progress { it.records } else { 0 };
        Ok(stored.next().map(|next| Migration { next, records }))
    }
}

async fn read_backfill<C: Cluster>(
    client: &Client<C>,
    when: When,
    via: Via,
) -> Result<Option<Stored>, Error> {
    let response = client.cluster.call(Progress::request(when), via).await?;
    let Response::Row { head, .. } = &response else { return Err(Error::Unintelligible) };
    let written = head.written;
    let Some(progress) = Progress::from_response(response)? else { return Ok(None) };
    Ok(Some(judge_backfill(client, progress, written, via).await?))
}

async fn judge_backfill<C: Cluster>(
    client: &Client<C>,
    progress: Progress,
    written: Timestamp,
    via: Via,
) -> Result<Stored, Error> {
    let history = client.history_from(Position::of(keys::backfill()), via).await?;
    let began_here = history.is_final() && history.gaps.is_empty();
    Ok(Stored { is_true: progress.is_true_of(&history, written), began_here, progress, written })
}

impl Backfill {
    /// Reads the row, and opens the gate if that allows it.
    pub(super) async fn read_progress(&self) -> Result<Option<Stored>, Error> {
        let client = &self.0.client;
        // What is done stays so, and a stale read needs no majority of the row's range.
        let stored = match read_backfill(client, When::Within(Duration::MAX), Via::RouteBriefly)
            .await
        {
            Ok(Some(stored)) if stored.next().is_none() || self.are_newer(&stored) => Some(stored),
            _ => read_backfill(client, When::Now, Via::Route).await?,
        };
        if let Some(stored) = &stored {
            self.note(stored).await;
        }
        Ok(stored)
    }

    /// Stores `new` in place of `old`. Returns whether the row still had that.
    pub(super) async fn store(
        &self,
        new: &Progress,
        old: Option<&Progress>,
    ) -> Result<bool, Error> {
        let client = &self.0.client;
        match client.call(new.replacing(old)).await? {
            Response::Written { timestamp, refusal: None } => {
                self.note(&judge_backfill(client, new.clone(), timestamp, Via::Route).await?).await;
                Ok(true)
            }
            Response::Written { .. } => self.read_progress().await.map(|_| false),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Whether the books are proven to have nothing of format 9, however far its row says that the scan has got.
    fn are_newer(&self, stored: &Stored) -> bool {
        stored.began_here && self.0.has_minted_name.0()
    }

    /// Has the row say so if the books [are newer](Self::are_newer). The proof is the cluster's, and a backup has only the row.
    pub(super) async fn record_proof(&self) -> Result<(), Error> {
        while let Some(stored) = self.read_progress().await?
            && stored.next().is_some()
            && self.are_newer(&stored)
        {
            // That may have been a stale read.
            let latest = read_backfill(&self.0.client, When::Now, Via::Route).await?;
            let Some(latest) = latest.filter(|it| it.next().is_some()) else { break };
            if self.store(&Progress::Unneeded, Some(&latest.progress)).await? {
                break;
            }
        }
        Ok(())
    }

    /// Returns once the books are known not to be blank.
    pub(crate) async fn wait_for_books(&self) {
        self.0.has_begun.wait().await;
    }

    async fn note(&self, stored: &Stored) {
        if !self.0.has_begun.initialized() {
            // So even the first payment in new or restored books comes after the switch.
            _ = timeout(SWITCH_TIMEOUT, IdSwitch::of(self.0.client.clone()).make()).await;
        }
        let is_done = stored.next().is_none() || self.are_newer(stored);
        if let Some(through) = stored.progress.through().or(is_done.then_some(Timestamp::ZERO)) {
            _ = self.0.through.set(through);
        }
        if is_done {
            _ = self.0.done.set(stored.written);
        }
        _ = self.0.has_begun.set(());
    }

    /// What to store in order to begin the scan, or to go on with one that an earlier release began. `None` while the books are
    /// blank or being restored, since a write would spoil that.
    pub(super) async fn first_progress(
        &self,
        stored: Option<&Stored>,
    ) -> Result<Option<Scanning>, Error> {
        let client = &self.0.client;
        if stored.is_none() {
            let ranges = peek_contents(client).await?;
            if ranges.iter().all(|it| *it == Contents::Blank)
                || ranges.iter().any(|it| it.is_shut())
            {
                return Ok(None);
            }
        }
        let through = match stored.and_then(|it| it.progress.through()) {
            Some(through) => through,
            None => self.bound(stored).await?,
        };
        let next = stored.and_then(Stored::next).unwrap_or(Pass::Debits.start());
        Ok(Some(Scanning { through, next, records: 0, heartbeat: 0 }))
    }

    /// A timestamp above all of format 9, whose nodes had stopped before the row was first written.
    async fn bound(&self, stored: Option<&Stored>) -> Result<Timestamp, Error> {
        let client = &self.0.client;
        let clock = client.clock_at(Position::of(keys::backfill())).await?;
        let first_written = match stored {
            Some(stored) => self.first_written(stored.written).await?,
            // A backup may be ahead of the clocks that it is restored under.
            None => {
                let history =
                    client.history_from(Position::of(keys::backfill()), Via::Route).await?;
                let opened = history.gaps.iter().map(|gap| gap.resumed);
                opened.filter(|it| *it < Timestamp::MAX).fold(clock.latest, Timestamp::max)
            }
        };
        // One of those nodes may have stamped ahead of true time by the width of a clock's interval.
        Ok(first_written + (clock.latest - clock.earliest))
    }

    /// The timestamp of the row's oldest version, given that of any.
    async fn first_written(&self, mut oldest: Timestamp) -> Result<Timestamp, Error> {
        let mut next = Some(oldest);
        while let Some(at) = next {
            let (key, when) = (keys::backfill(), When::At(at));
            let page = DataRequest::History { key, when, limit: MAX_ENTRIES }.into();
            let Response::History { versions, next: older, .. } =
                self.0.client.cluster.call(page, Via::RouteWithRetries).await?
            else {
                return Err(Error::Unintelligible);
            };
            (oldest, next) = (versions.last().map_or(oldest, |it| it.head.written), older);
        }
        Ok(oldest)
    }
}
