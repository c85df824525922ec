//! Filling one backup's folder, and checking that against the cluster.

use std::{sync::Arc, time::Duration};

use futures::TryFutureExt;
use tally_client::{Error as ClusterError, Expected, History, Via, with_retries};
use tally_ledger::{SentAgain, keys};
use tally_types::{COLLECTED_PREFIX, Key, Position, ScanKind, Scanned, Span, Timestamp};

use crate::{
    Error, Result,
    archived::Archived,
    chain::Chain,
    cluster,
    copying::{Plan, Purpose, copy},
    error::is_beyond_retention,
    manifest::{LastWrite, Manifest},
    moment::{Moment, Survey},
    part::Part,
    scheduler::{Scheduler, Work},
    task::{Answer, Task},
};

const PAGE_ROWS: u32 = 10_000;
/// If the nodes keep less than this of the collected rows' past, a backup takes none of it.
const MIN_REACH: Duration = Duration::from_millis(250);
/// A layer copies all collected rows again once they have changed as often as there are rows, within
/// these bounds. A restore has the changed keys in memory.
const ROW_CHANGES: (u64, u64) = (100_000, 10_000_000);

/// What a new layer needs to know of those below it.
pub struct Base {
    pub top: Arc<Manifest>,
    /// How many collected rows were last copied whole, and how many versions of them since.
    rows: u64,
    row_changes: u64,
}

impl Base {
    pub fn of(chain: &Chain) -> Self {
        let layers = chain.with_rows().iter().cloned();
        let base = layers.fold(None, |below, layer| Some(Self::with_layer(below, layer)));
        base.expect("a chain has a layer")
    }

    pub fn with_layer(below: Option<Self>, top: Arc<Manifest>) -> Self {
        let (items, ..) = Part::totals(&top.rows);
        match below.filter(|_| top.rows_continue) {
            Some(below) => Self { top, rows: below.rows, row_changes: below.row_changes + items },
            None => Self { top, rows: items, row_changes: 0 },
        }
    }
}

/// How much of the collected rows' past to copy, or `None` for no such rows at all. Only the nodes know
/// how far back they keep those rows' versions, so it is halved until they accept it.
#[derive(Clone, Copy)]
pub struct Reach(Option<Duration>);

impl Reach {
    pub const ALL: Self = Self(Some(Duration::MAX));
}

/// One try at a backup.
pub struct Layer<'a> {
    pub scheduler: Scheduler<'a>,
    pub at: Timestamp,
    pub books: &'a History,
    pub base: Option<&'a Base>,
    pub is_cut: bool,
    pub is_final: bool,
    /// Whether its folder has a checkpoint.
    pub is_resumable: bool,
}

/// What a layer's parts of history hold together.
#[derive(Default)]
struct Holdings {
    checksum: u64,
    last_write: Option<(Timestamp, Key)>,
}

impl Holdings {
    fn add(&mut self, survey: Survey) {
        self.checksum = self.checksum.wrapping_add(survey.whole_checksum);
        self.last_write = self.last_write.take().max(survey.last_write);
    }
}

impl Layer<'_> {
    /// Fails with [`Error::KeysCollected`] if it is worth another try, with what `reach` has become.
    pub async fn fill(
        &mut self,
        reach: &mut Reach,
        purpose: Purpose,
        interrupted: Option<&Plan>,
    ) -> Result<Manifest> {
        // These come first, while their old versions are still there.
        let (rows, rows_since, rows_continue) = self.copy_rows(reach).await?;

        let (base, mut holdings) = (self.base.map(|base| &*base.top), Holdings::default());
        let plan = self.plan(purpose, interrupted).await?;
        let copied = plan.run(&mut self.scheduler, &mut self.is_resumable).await?;
        self.read_back(&copied, &rows, &mut holdings).await?;
        let mut history = self.name_archived(plan.after, &mut holdings).await?;
        history.extend(copied);
        self.compare(holdings.checksum).await?;

        let last_write = holdings.last_write;
        let last_write =
            last_write.map(|(timestamp, key)| LastWrite { timestamp, key: hex::encode(&*key) });
        let sent_again = self.sent_again().await?;
        // It is asked for last, since an upgrade may have been finalized meanwhile.
        let format = self.scheduler.nodes.format(self.scheduler.client).await?;
        Ok(Manifest {
            format,
            timestamp: self.at,
            cluster: Some(self.books.cluster.clone()),
            began: self.books.began,
            gaps: self.books.gaps.clone(),
            base: base.map(|base| base.timestamp),
            checksum: holdings.checksum.wrapping_add(base.map_or(0, |base| base.checksum)),
            last_write: last_write.or_else(|| base?.last_write.clone()),
            history,
            rows,
            rows_since,
            rows_continue,
            is_final: self.is_final,
            tokens: None,
            sent_again: if format < SentAgain::FORMAT { Vec::new() } else { sent_again },
        })
    }

    /// When the row [`SentAgain`] was written, in this layer or below.
    async fn sent_again(&self) -> Result<Vec<Timestamp>> {
        let Some(first) = self.books.gaps.first() else { return Ok(Vec::new()) };
        let mut moments = self.base.map_or(Vec::new(), |base| base.top.sent_again.clone());
        let (key, after) = (keys::sent_again(), self.after().max(first.intact_through));
        if after >= self.at {
            return Ok(moments);
        }
        let span =
            Span { start: Position::of(key.clone()), end: Position { key, at: Timestamp::ZERO } };
        let kind = ScanKind::Versions(after);
        for page in cluster::pages(self.scheduler.client, span, self.at, kind).await? {
            let Scanned::Versions(versions) = page else { return Err(Error::UNINTELLIGIBLE) };
            moments.extend(versions.iter().map(|(_, version)| version.head.written));
        }
        Ok(moments)
    }

    /// The layers below have all history up to here.
    fn after(&self) -> Timestamp {
        self.base.map_or(Timestamp::ZERO, |base| base.top.timestamp)
    }

    fn copies(&self, pieces: &[Span], scans: &[(Timestamp, ScanKind)]) -> Vec<Task> {
        let groups = scans.iter().flat_map(|&(at, kind)| self.scheduler.group(pieces, at, kind));
        groups.map(Task::Copy).collect()
    }

    /// Returns the manifest's three fields about collected rows.
    async fn copy_rows(&mut self, reach: &mut Reach) -> Result<(Vec<Part>, Timestamp, bool)> {
        let (client, at) = (self.scheduler.client, self.at);
        let uncovered = self.after().max(self.books.began);
        let since = loop {
            let Some(span) = reach.0 else { return Ok((Vec::new(), Manifest::NO_ROWS, false)) };
            let since = uncovered.max(at - span).min(at);
            // One row shows whether their versions reach so far back.
            let first_row = || {
                let rows = Span::of_prefix(COLLECTED_PREFIX);
                let scan = client.scan(rows, since, ScanKind::Rows(1), Via::RouteWithRetries);
                scan.map_err(ClusterError::at_picked_timestamp)
            };
            match with_retries(first_row).await {
                Ok(_) => break since,
                Err(error) => *reach = self.shorten(since, error.into())?,
            }
        };
        let continues = self.base.is_some_and(|Base { top, rows, row_changes }| {
            since == top.timestamp
                && top.is_of(self.books)
                && top.rows_since != Manifest::NO_ROWS
                && *row_changes < (*rows).clamp(ROW_CHANGES.0, ROW_CHANGES.1)
        });
        let scans = [(since, ScanKind::Rows(PAGE_ROWS)), (at, ScanKind::Versions(since))];
        let tasks = self.copies(&cluster::collected(client).await, &scans[continues.into()..]);
        match copy(&mut self.scheduler, "copying keys", tasks, drop).await {
            Ok(parts) => Ok((parts, since, continues)),
            Err(error) => {
                *reach = self.shorten(since, error)?;
                Err(Error::KeysCollected)
            }
        }
    }

    /// The reach to try after one that began at `since` has met with `error`, or else that error.
    fn shorten(&self, since: Timestamp, error: Error) -> Result<Reach> {
        let half = (self.at - since) / 2;
        match error {
            Error::Cluster(error) if is_beyond_retention(&error) && !half.is_zero() => {
                // A restored cluster's versions begin at the restored moment, which halving must not skip.
                let restored = self.books.gaps.iter().map(|gap| gap.intact_through);
                let restored = restored.filter(|it| since < *it && *it < self.at);
                let half = if half < MIN_REACH { Duration::ZERO } else { half };
                Ok(Reach(Some(restored.map(|it| self.at - it).fold(half, Ord::max))))
            }
            // A range that lost nothing may have collected what they were at the cut.
            Error::Cluster(error) if is_beyond_retention(&error) && self.is_cut => Ok(Reach(None)),
            error => Err(error),
        }
    }

    /// Plans to copy the history that is neither below nor in the archive.
    async fn plan(&self, purpose: Purpose, interrupted: Option<&Plan>) -> Result<Plan> {
        let Scheduler { client, repository, progress, .. } = self.scheduler;
        let (after, planned, mut tasks) = match interrupted {
            Some(plan) => {
                let (backup, items) = (plan.through, plan.adopted_items());
                progress.note(&format!("resuming: backup {backup} had copied {items} items"));
                (plan.after, plan.through, plan.tasks.clone())
            }
            None if repository.archive.is_some() => {
                let archived = with_retries(|| client.archived_through()).await?;
                let archived = archived.clamp(self.after(), self.at);
                (archived, archived, Vec::new())
            }
            None => (self.after(), self.after(), Vec::new()),
        };
        let scans = [(self.at, ScanKind::History(planned))];
        tasks.extend(self.copies(&cluster::lasting(client).await, &scans));
        Ok(Plan { purpose, after, through: self.at, tasks })
    }

    async fn read_back(
        &mut self,
        history: &[Part],
        rows: &[Part],
        holdings: &mut Holdings,
    ) -> Result<()> {
        let progress = self.scheduler.progress;
        progress.begin("reading back", (history.len() + rows.len()) as u64);
        let parts = history.iter().chain(rows).cloned().enumerate();
        let work = parts.map(|(id, part)| Work::new(id, Task::Survey(part, Moment::LAST)));
        let take = |id, answer| {
            let Answer::Surveyed(survey) = answer else { return Err(Error::UNINTELLIGIBLE) };
            if id < history.len() {
                holdings.add(*survey);
            }
            progress.advance(1, 0);
            Ok(Vec::new())
        };
        self.scheduler.run(work, take).await
    }

    /// The parts in the archive that have this layer's history `through` a timestamp.
    async fn name_archived(
        &mut self,
        through: Timestamp,
        holdings: &mut Holdings,
    ) -> Result<Vec<Part>> {
        let Scheduler { client, repository, progress, .. } = self.scheduler;
        let Some(url) = repository.archive.clone() else { return Ok(Vec::new()) };
        let archived = Archived { url, after: self.after(), through };
        if self.base.is_some() && archived.after == through {
            return Ok(Vec::new());
        }
        let named = cluster::archived_files(client, archived.after).await?;
        let files = archived.files(repository, &self.books.cluster, &named, progress).await?;
        progress.begin("checking the archive", files.len() as u64);
        let work =
            files.into_iter().map(|name| Work::new(0, Task::Describe(name, archived.clone())));
        let mut parts = Vec::new();
        let take = |_, answer| {
            let Answer::Described(part, survey) = answer else { return Err(Error::UNINTELLIGIBLE) };
            holdings.add(*survey);
            parts.extend((part.items > 0).then_some(part));
            progress.advance(1, 0);
            Ok(Vec::new())
        };
        self.scheduler.run(work, take).await?;
        parts.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(parts)
    }

    /// Fails unless the layers below, and history with this checksum, are all that the cluster has.
    ///
    /// If those layers are of this same cluster, it is enough that the cluster has their last write, and
    /// since then exactly this layer. A copy of the cluster that has gone its own way fails one or the other.
    async fn compare(&mut self, checksum: u64) -> Result<()> {
        let Scheduler { client, repository, .. } = self.scheduler;
        let base = self.base.map(|base| &*base.top);
        let last_write =
            base.filter(|it| it.is_of(self.books)).and_then(|it| it.last_write.as_ref());
        let (kind, below) = match last_write {
            Some(last) => (ScanKind::ChecksumAfter(last.timestamp), 0),
            None => (ScanKind::Checksum, base.map_or(0, |base| base.checksum)),
        };
        let pieces = cluster::lasting(client).await;
        let mut sum = async |at| cluster::checksum(&mut self.scheduler, &pieces, at, kind).await;
        let is_whole = sum(self.at).await? == checksum.wrapping_add(below);
        let mut is_same_history = match base {
            Some(base) if !is_whole => sum(base.timestamp).await? == below,
            _ => true,
        };
        if let Some(LastWrite { timestamp, key }) = last_write {
            let key = Key::new(&hex::decode(key).or(Err(Error::UNINTELLIGIBLE))?);
            let (before, start) = (timestamp.previous(), Position::of(key.clone()));
            let span = Span { start, end: Position { key, at: before } };
            let sums = cluster::pages(client, span, *timestamp, ScanKind::ChecksumAfter(before));
            is_same_history &= sums.await?.iter().any(|sum| *sum != Scanned::Checksum(0));
        }
        let present = with_retries(|| client.history()).await?;
        Expected::Seen(self.books.id().into()).check(&present.id())?;
        match (&repository.archive, base) {
            _ if !is_same_history => Err(Error::OtherHistory),
            _ if is_whole => Ok(()),
            (Some(url), _) => Err(Error::OtherArchive(url.clone())),
            (None, Some(_)) => Err(Error::OtherHistory),
            (None, None) => Err(Error::Mismatch),
        }
    }
}
