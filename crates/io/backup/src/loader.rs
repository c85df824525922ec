//! Bringing a cluster's ranges up to one moment of a backup, and opening them.
//!
//! A restore does each once. A standby loads again for every layer. All progress is in the ranges' [`RestoreStage`], so any
//! command can go on from where another has stopped.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    time::{Duration, Instant},
};

use tally_client::{Client, SendingAgain, Via, refuse_before, with_retries};
use tally_types::{
    BLANK_FOR, Contents, FORMATS, Gap, MAX_BACKUP_LEAD, NameHash, Position, RestorePurpose,
    RestoreStage, ScanKind, Timestamp,
};
use tokio::time::sleep;

use crate::{
    Error, Progress, Repository, Result, TaskCounts,
    chain::Chain,
    cluster,
    copying::until_checkpoint,
    cuts::Histogram,
    lineage::Origin,
    manifest::Manifest,
    nodes::Nodes,
    part::Part,
    scatter::scatter,
    scheduler::{Scheduler, Work},
    task::{Answer, Call, Direction, Task},
    verify::{Load, Verified, verify},
};

/// A standby that lacks less of what is due for the archive than this loads it all at once, and so waits for no archive.
const MIN_WINDOWED: Duration = Duration::from_secs(600);
/// Nor is a backup cut into windows if it is smaller than this.
const MIN_WINDOWED_BYTES: u64 = 1 << 20;
const ARCHIVE_POLL: Duration = Duration::from_millis(100);
const ARCHIVE_WARNING_AFTER: Duration = Duration::from_secs(60);
/// Nodes evict a window after their next flush, which comes within this.
const FLUSH_PAUSE: Duration = Duration::from_secs(1);
/// Earlier formats have no [`Call::Origin`].
const FIRST_FORMAT_WITH_ORIGINS: u8 = 14;

/// What the ranges are to have.
pub struct Goal<'a> {
    pub chain: &'a Chain,
    /// What the ranges know the chain by.
    pub chain_id: u64,
    pub at: Timestamp,
    pub purpose: RestorePurpose,
    pub allow_no_keys: bool,
}

/// What it took to reach a [`Goal`].
pub struct Loaded {
    pub has_keys: bool,
    /// How many items an earlier try had loaded.
    pub resumed_items: u64,
}

pub struct Loader<'a> {
    pub client: &'a Client,
    pub repository: &'a Repository,
    pub progress: &'a dyn Progress,
    pub nodes: Nodes,
    pub tasks: TaskCounts,
    /// The new cluster's.
    name: String,
    /// What a standby is known to have noted, and from which moment on.
    noted: Option<(Timestamp, Origin)>,
}

impl<'a> Loader<'a> {
    pub async fn new(
        client: &'a Client,
        repository: &'a Repository,
        progress: &'a dyn Progress,
    ) -> Result<Self> {
        let name = with_retries(|| client.cluster_name()).await?;
        let (nodes, tasks) = (Nodes::new(client), TaskCounts::default());
        Ok(Self { client, repository, progress, nodes, tasks, name, noted: None })
    }

    /// Checks that the backups are whole, and go on from what the ranges have. The first has `reached` these contents.
    pub async fn check<'g>(&mut self, reached: Contents, goal: &Goal<'g>) -> Result<Verified<'g>> {
        let (top, at) = (goal.chain.top(), goal.at);
        refuse_before(top.began, "at", at).map_err(tally_client::Error::from)?;
        let is_standby = goal.purpose != RestorePurpose::OneMoment;
        let has = reached.stage().filter(|stage| is_standby && stage.checked > Timestamp::ZERO);
        if let Some(stage) = reached.stage() {
            let is_checked = stage.checked == top.timestamp;
            if stage.began != top.began || (is_checked && stage.checksum != top.checksum) {
                return Err(Error::NotContinued(top.timestamp));
            }
        }
        if let Some((backup, _)) = reached.shut_for().filter(|(backup, _)| at < *backup) {
            return Err(Error::LoadedBeyond(backup));
        }
        match has {
            Some(stage) if stage.checked == at => Ok(Verified::default()),
            _ => self.verify(goal, has).await,
        }
    }

    /// Checks the backups, and only then loads and compares whatever the ranges lack.
    pub async fn load(&mut self, reached: Contents, goal: &Goal<'_>) -> Result<Loaded> {
        let (top, at) = (goal.chain.top(), goal.at);
        let is_standby = goal.purpose != RestorePurpose::OneMoment;
        let verified = self.check(reached, goal).await?;

        // Nothing has changed so far.
        let has_keys = verified.unknown_write.is_none();
        if is_standby {
            self.note_origin(at, top.origin(at)).await?;
        }
        let resumed_items = self.fill(reached, goal, verified).await.map_err(cut_short)?;
        if is_standby {
            // A cluster that has just been founded may only now have reached its format.
            self.note_origin(at, top.origin(at)).await.map_err(cut_short)?;
        }
        Ok(Loaded { has_keys, resumed_items })
    }

    /// Has a standby keep where its books come from, so that it can open without their manifest.
    async fn note_origin(&mut self, at: Timestamp, origin: Origin) -> Result<()> {
        if !self.noted.as_ref().is_some_and(|(since, noted)| *since <= at && *noted == origin) {
            self.noted = self.origin(at, Some(origin)).await?.map(|origin| (at, origin));
        }
        Ok(())
    }

    /// What the standby knows of its books as of a moment, once it has noted what it is `told`.
    pub async fn origin(&mut self, at: Timestamp, told: Option<Origin>) -> Result<Option<Origin>> {
        let client = self.client;
        if with_retries(|| client.format(Via::Route)).await?.active < FIRST_FORMAT_WITH_ORIGINS {
            return Ok(None);
        }
        match self.nodes.insist(&Call::Origin(at, told)).await? {
            Answer::Origin(origin) => Ok(origin),
            _ => Err(Error::UNINTELLIGIBLE),
        }
    }

    /// Ends the following of a standby that has all that it is to have.
    pub async fn stop_following(&self, stage: RestoreStage) -> Result<()> {
        let wanted = RestoreStage { purpose: RestorePurpose::Promoting, ..stage };
        self.step(stage, wanted).await.map(drop).map_err(cut_short)
    }

    /// Opens the ranges as a new history. They have been loaded as of a moment, with books that `began` at another.
    pub async fn open(&self, at: Timestamp, began: Timestamp, origin: &Origin) -> Result<()> {
        let now = with_retries(|| self.client.clock()).await.map_err(|it| cut_short(it.into()))?;
        let parent = NameHash::of(&origin.cluster);
        let gap = Gap { intact_through: at, resumed: now.earliest.max(at.next()), parent };
        self.finish(Contents::Restored { backup: at, began }, gap.after(&origin.gaps)).await?;
        self.skip_sending_again(at, origin).await
    }

    /// Tells books that were opened at the end of a final backup that they lack nothing.
    pub async fn skip_sending_again(&self, at: Timestamp, origin: &Origin) -> Result<()> {
        if origin.is_final {
            let sending = SendingAgain::of(self.client);
            with_retries(|| sending.skip(at, Some(origin.format))).await?;
        }
        Ok(())
    }

    /// Takes the ranges to their last contents.
    pub async fn finish(&self, restored: Contents, gaps: Vec<Gap>) -> Result<()> {
        match with_retries(|| self.client.finish_restore(restored, gaps.clone())).await {
            Ok(None) => Ok(()),
            Ok(Some(other)) => Err(self.refuse(other, true).await),
            Err(error) => Err(cut_short(error.into())),
        }
    }

    /// A range has `found`, which is not this restore's. Some ranges may be `shut`.
    pub async fn refuse(&self, found: Contents, shut: bool) -> Error {
        // Somebody wrote to one range while a restore was shutting the others.
        if found == Contents::Written
            && shut
            && let Err(error) = with_retries(|| self.client.call_off_restore()).await
        {
            return error.into();
        }
        Error::in_the_way(found)
    }

    /// Has a scheduler do some work on the backups up to `top`.
    async fn schedule<T>(
        &mut self,
        top: &Manifest,
        work: impl AsyncFnOnce(&mut Scheduler<'_>, &Nodes) -> Result<T>,
    ) -> Result<T> {
        let job = (&*self.name, Direction::Restore(top.timestamp));
        let cluster = (self.client, &self.nodes);
        let mut scheduler = Scheduler::new(cluster, self.repository, job, self.progress);
        scheduler.counts = self.tasks;
        let result = work(&mut scheduler, &self.nodes).await;
        self.tasks = scheduler.counts;
        result
    }

    async fn verify<'g>(
        &mut self,
        goal: &Goal<'g>,
        has: Option<RestoreStage>,
    ) -> Result<Verified<'g>> {
        let (client, &Goal { chain, at, .. }) = (self.client, goal);
        if chain.0.iter().any(|layer| layer.cluster.as_ref() == Some(&self.name)) {
            return Err(Error::SameName(self.name.clone()));
        }
        if at > with_retries(|| client.clock()).await?.latest + MAX_BACKUP_LEAD {
            return Err(Error::FromTheFuture(at));
        }
        let format = chain.0.iter().map(|layer| layer.format).fold(FORMATS.oldest, u8::max);
        if format > FORMATS.oldest
            && format > with_retries(|| client.format(Via::Route)).await?.active
        {
            return Err(Error::FormatIsNotActive(format));
        }
        self.nodes.refresh(client).await;
        let top = chain.top();
        let verified = self
            .schedule(top, async |scheduler, _| verify(scheduler, chain, has, at).await)
            .await?;
        match verified.unknown_write.filter(|_| !goal.allow_no_keys) {
            Some(written) => Err(match chain.with_rows()[0].rows_since {
                Manifest::NO_ROWS => Error::NoKeys(top.timestamp),
                since => Error::KeysNotCovered { backup: top.timestamp, written, since },
            }),
            None => Ok(verified),
        }
    }

    /// Shuts, splits, loads and checks the ranges. Returns how many items an earlier try had loaded.
    async fn fill(
        &mut self,
        reached: Contents,
        goal: &Goal<'_>,
        mut verified: Verified<'_>,
    ) -> Result<u64> {
        let (client, &Goal { chain, at, purpose, .. }) = (self.client, goal);
        let all_items =
            Part::totals(verified.history.iter().chain(&verified.rows).map(|it| it.part));
        let mut stage = match reached {
            // An earlier try has compared the ranges, and clients may have written since.
            Contents::Restored { .. } => return Ok(all_items.0),
            Contents::Staged(stage) if stage.checked == at => {
                return self
                    .step(stage, RestoreStage { purpose, ..stage })
                    .await
                    .map(|_| all_items.0);
            }
            Contents::Staged(stage) => stage,
            _ => self.shut(reached, goal).await?,
        };
        // After this no replica still says that a range is blank, and no clock is behind the backup.
        let mut settled = at;
        if stage.checked == Timestamp::ZERO {
            settled = at.max(with_retries(|| client.clock()).await?.latest + BLANK_FOR);
        }
        let rows = chain.id() ^ at.0 ^ u64::from(verified.unknown_write.is_some());
        let reload = (!verified.rows_continue).then_some(rows as u32);
        stage = self.step(stage, RestoreStage { purpose, backup: at, reload, ..stage }).await?;

        let times = std::mem::take(&mut verified.times);
        let mut ends = self.windows(stage, goal, times).await?;
        ends.push(at);
        let mut places = Some(std::mem::take(&mut verified.places));
        let sealed = verified.history.iter().filter(|it| it.is_all_before(stage.sealed));
        let mut resumed_items = Part::totals(sealed.map(|it| it.part)).0;
        for end in ends {
            let history = verified.history.iter().filter_map(|it| it.within(stage.sealed, end));
            let rows = verified.rows.iter().filter(|_| end == at).cloned();
            let loads = Vec::from_iter(history.chain(rows));
            // Only a first load is long enough to be worth marks, which the directory keeps for good.
            let mark = Some(chain.id() ^ end.0 ^ u64::from(stage.step));
            let mark = mark.filter(|_| stage.checked == Timestamp::ZERO);
            let mut loaded = 0;
            if let Some(mark) = mark {
                loaded = loads.len().min(self.nodes.note_loaded(mark, 0).await?);
            }
            if let Some(places) = places.take()
                && (stage.sealed, loaded) == (Timestamp::ZERO, 0)
            {
                self.scatter(places).await;
            }
            resumed_items += Part::totals(loads[..loaded].iter().map(|load| load.part)).0;
            self.schedule(chain.top(), async |scheduler, nodes| {
                load_parts(scheduler, (nodes, mark), stage, &loads, loaded).await
            })
            .await?;
            if end < at {
                stage = self.step(stage, RestoreStage { sealed: end, ..stage }).await?;
                self.await_archive(end).await?;
            }
        }

        cluster::outlast(client, settled).await?;
        self.compare(stage, chain.top(), &verified).await?;
        let checksum = stage.checksum.wrapping_add(verified.history_checksum);
        self.step(stage, RestoreStage { checked: at, checksum, sealed: at, reload: None, ..stage })
            .await?;
        Ok(resumed_items)
    }

    /// Shuts every range, and returns the stage from which the first one follows.
    async fn shut(&self, reached: Contents, goal: &Goal<'_>) -> Result<RestoreStage> {
        let (chain, backup, purpose) = (goal.chain_id, goal.at, goal.purpose);
        match reached {
            Contents::Blank => self.advance(Contents::Loading { layer: 0, backup, chain }).await?,
            Contents::Loading { layer: 0, .. } => self.advance(reached).await?,
            _ => {}
        }
        let (step, checked, checksum, sealed, reload) = Default::default();
        let began = goal.chain.top().began;
        Ok(RestoreStage { step, purpose, chain, began, checked, checksum, sealed, backup, reload })
    }

    /// Takes every range from the stage that the first has to the one that is `wanted`, which may be the same.
    async fn step(&self, stage: RestoreStage, mut wanted: RestoreStage) -> Result<RestoreStage> {
        wanted.step += u32::from(wanted != stage);
        self.advance(Contents::Staged(wanted)).await.map(|()| wanted)
    }

    async fn advance(&self, next: Contents) -> Result<()> {
        match with_retries(|| self.client.advance_restore(next)).await? {
            None => Ok(()),
            Some(Contents::Staged(_) | Contents::Restored { .. }) => Err(Error::Overtaken),
            Some(other) => Err(self.refuse(other, true).await),
        }
    }

    /// The moments at which to stop loading until the archive has taken all before.
    async fn windows(
        &mut self,
        stage: RestoreStage,
        goal: &Goal<'_>,
        times: Histogram<Timestamp>,
    ) -> Result<Vec<Timestamp>> {
        if times.bytes() < MIN_WINDOWED_BYTES || goal.at < stage.checked + MIN_WINDOWED {
            return Ok(Vec::new());
        }
        match self.nodes.insist(&Call::Archiving).await? {
            Answer::Archiving(Some((due, memory))) if stage.checked + MIN_WINDOWED < due => {
                let mut ends = times.windows(memory);
                ends.retain(|end| stage.sealed < *end && *end <= due && *end < goal.at);
                return Ok(ends);
            }
            Answer::Archiving(None) if goal.chain.parts().any(|it| it.archived.is_some()) => {
                let warning = "this cluster has no archive, so its nodes need room for all history";
                self.progress.note(&format!("warning: {warning}"));
            }
            Answer::Archiving(_) => {}
            _ => return Err(Error::UNINTELLIGIBLE),
        }
        Ok(Vec::new())
    }

    async fn await_archive(&self, through: Timestamp) -> Result<()> {
        self.progress.begin("archiving", 1);
        let began = Instant::now();
        while with_retries(|| self.client.archived_through()).await? < through {
            if began.elapsed() > ARCHIVE_WARNING_AFTER {
                self.progress
                    .note("warning: waiting for this cluster's archive; see the nodes' logs");
            }
            sleep(ARCHIVE_POLL).await;
        }
        sleep(FLUSH_PAUSE).await;
        self.progress.advance(1, 0);
        Ok(())
    }

    /// Splits the empty ranges, and spreads them over the nodes. Only speed rests on that.
    async fn scatter(&mut self, places: Histogram<Position>) {
        let cuts = places.cuts(self.nodes.links.len());
        let steps @ 1.. = cuts.len() as u64 else { return };
        self.progress.begin("splitting", steps);
        match scatter(self.client, cuts).await {
            Ok(()) => self.progress.advance(steps, 0),
            Err(error) => self.progress.note(&format!("the ranges will spread later: {error}")),
        }
        self.nodes.refresh(self.client).await;
    }

    /// Fails unless the cluster has exactly what was to be loaded since it was last checked.
    async fn compare(
        &mut self,
        stage: RestoreStage,
        top: &Manifest,
        wanted: &Verified<'_>,
    ) -> Result<()> {
        let client = self.client;
        let is_first = stage.checked == Timestamp::ZERO;
        let news =
            if is_first { ScanKind::Checksum } else { ScanKind::ChecksumAfter(stage.checked) };
        let (mut pieces, mut reloaded) = (cluster::lasting(client).await, Vec::new());
        let with_rows = if is_first || wanted.rows_continue { &mut pieces } else { &mut reloaded };
        with_rows.extend(cluster::collected(client).await);
        let sum = async |scheduler: &mut Scheduler<'_>, _: &Nodes| {
            let mut sum = cluster::checksum(scheduler, &pieces, stage.backup, news).await?;
            if !reloaded.is_empty() {
                let rows =
                    cluster::checksum(scheduler, &reloaded, stage.backup, ScanKind::Checksum);
                sum = sum.wrapping_add(rows.await?);
            }
            Ok(sum)
        };
        let expected = wanted.history_checksum.wrapping_add(wanted.rows_checksum);
        if self.schedule(top, sum).await? == expected {
            return Ok(());
        }
        let is_alone = with_retries(|| client.first_contents()).await? == Contents::Staged(stage);
        Err(if is_alone { Error::Mismatch } else { Error::Overtaken })
    }
}

fn cut_short(error: Error) -> Error {
    match error {
        Error::Cluster(error) if error.is_passing() => Error::CutShort(error),
        other => other,
    }
}

/// Loads all but the first `loaded` parts. If it has a `mark`, it now and then has the cluster note under that how many
/// more, from the first on, are in the ranges' logs.
async fn load_parts(
    scheduler: &mut Scheduler<'_>,
    (nodes, mark): (&Nodes, Option<u64>),
    stage: RestoreStage,
    loads: &[Load<'_>],
    loaded: usize,
) -> Result<()> {
    if loaded == loads.len() {
        return Ok(());
    }
    let progress = scheduler.progress;
    progress.begin("loading", (loads.len() - loaded) as u64);
    let left = RefCell::new(BTreeSet::from_iter(loaded..loads.len()));
    let work = loads.iter().enumerate().skip(loaded).map(|(id, load)| {
        let task = Task::Load(load.part.clone(), load.moment.clone(), Contents::Staged(stage));
        Work { id, task, near: load.start.clone() }
    });
    let take = |id, _| {
        left.borrow_mut().remove(&id);
        progress.advance(1, loads[id].part.bytes);
        Ok(Vec::new())
    };
    let Some(mark) = mark else { return scheduler.run(work, take).await };
    let checkpoints = async {
        let (began, mut noted) = (Instant::now(), loaded);
        loop {
            until_checkpoint(began).await;
            let first_left = left.borrow().first().copied();
            if let Some(loaded) = first_left.filter(|first| *first > noted) {
                noted = nodes.note_loaded(mark, loaded).await?;
            }
        }
    };
    tokio::select! {
        ended = scheduler.run(work, take) => ended?,
        failure = checkpoints => return failure,
    }
    nodes.note_loaded(mark, loads.len()).await.map(drop)
}
