//! Running one task, in a node or in the command.

use std::{
    collections::VecDeque,
    iter,
    sync::LazyLock,
    time::{Duration, Instant},
};

use futures::{TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use tally_client::{Client, Cluster, Error as ClusterError, Via, with_retries};
use tally_storage::{Change, Changes};
use tally_types::{Contents, Item, Scanned, Version};
use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
};

use crate::{
    Error, Repository, Result,
    archived::Archived,
    claim::Claim,
    moment::Moment,
    part::{Items, Part, PartWriter},
    task::{Answer, Direction, Task, TimedScan},
};

/// About the most memory that a task takes: a part, its compressed form, and a few decoded pages.
pub const TASK_BYTES: usize = 24 << 20;
/// About how much goes into one log entry.
const LOAD_BYTES: usize = 512 << 10;
/// How many such entries a task has under way.
const PARALLEL_LOADS: usize = 3;
/// A task that scans hands back what is left after this long.
const TIME_SLICE: Duration = Duration::from_secs(10);
/// The same for a sum, which makes no file and so loses nothing by being divided.
const SUM_TIME_SLICE: Duration = Duration::from_millis(100);
/// Tasks run at this niceness, to yield the processor to commits.
const NICENESS: i32 = 10;

/// Runs `work` on a thread of its own, at a low priority. Dropping the future ends the work.
pub async fn in_background<T: Send + 'static, F: Future<Output = T>>(
    work: impl FnOnce() -> F + Send + 'static,
) -> T {
    /// Its own threads carry the connections to the store. It starts with the first task.
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        // On Linux, other threads keep their priority.
        let yield_to_commits = || _ = rustix::process::setpriority_process(None, NICENESS);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(2).thread_name("tally-backup").on_thread_start(yield_to_commits);
        builder.enable_all().build().expect("cannot start a thread")
    });
    let (_wanted, dropped) = oneshot::channel::<()>();
    let run = move || {
        RUNTIME.handle().block_on(async {
            tokio::select! {
                biased;
                _ = dropped => None,
                result = work() => Some(result),
            }
        })
    };
    RUNTIME.spawn_blocking(run).await.expect("a task panicked").expect("it is still wanted")
}

pub struct Worker<C> {
    pub client: Client<C>,
    pub repository: Repository,
    pub direction: Direction,
    /// A node leaves outages and very large files to the command. It may be the one that is cut off,
    /// and its memory is not its own to spend.
    pub is_node: bool,
}

impl<C: Cluster + Clone> Worker<C> {
    pub async fn run(mut self, task: Task, number: u64) -> Result<Answer> {
        use Direction::{Backup, Restore};
        if let Backup { is_salvage: true, .. } = self.direction {
            self.client = self.client.salvaging();
        }
        match (task, self.direction) {
            (Task::Copy(scans), Backup { claim, .. }) => self.copy(scans, claim, number).await,
            (Task::Adopt(part), Backup { claim, .. }) => self.adopt(part, claim, number).await,
            (Task::Describe(name, archived), Backup { .. }) => self.describe(name, archived).await,
            (Task::Sum(scans), _) => self.sum(scans).await,
            // The survey of any other moment may list keys, which takes memory.
            (Task::Survey(part, _), Backup { .. }) => self.survey(&part, &Moment::LAST).await,
            (Task::Survey(part, moment), Restore(_)) => self.survey(&part, &moment).await,
            (Task::Load(part, moment, step), Restore(_)) => self.load(&part, &moment, step).await,
            _ => Err(Error::Refused("the task is not of that direction".into())),
        }
    }

    async fn copy(&self, scans: Vec<TimedScan>, claim: Claim, number: u64) -> Result<Answer> {
        let (mut scans, mut writer) = (VecDeque::from(scans), PartWriter::default());
        let began = Instant::now();
        while !writer.is_full()
            && began.elapsed() < TIME_SLICE
            && let Some(page) = self.next_page(&mut scans).await?
        {
            add_page(&mut writer, page)?;
        }
        let Some((part, file)) = writer.finish(claim.part_name(number)) else {
            return Ok(Answer::Copied(None, scans.into()));
        };
        let write = self.repository.write(&part.name, file);
        self.repository.add_file((claim, &part.name), write).await?;
        Ok(Answer::Copied(Some(part), scans.into()))
    }

    async fn adopt(&self, mut part: Part, claim: Claim, number: u64) -> Result<Answer> {
        let from = Path::from(&*part.name);
        part.name = claim.part_name(number);
        let to = Path::from(&*part.name);
        let copy = self.repository.bucket.copy(&from, &to).err_into();
        self.repository.add_file((claim, &part.name), copy).await?;
        Ok(Answer::Copied(Some(part), Vec::new()))
    }

    async fn sum(&self, scans: Vec<TimedScan>) -> Result<Answer> {
        let (mut scans, mut sum) = (VecDeque::from(scans), 0u64);
        if let Direction::Restore(_) = self.direction {
            // Nothing changes in a shut range, but collected rows can only be read at a recent timestamp.
            let now = self.retrying(|| self.client.clock()).await?.earliest;
            scans.iter_mut().for_each(|scan| scan.at = scan.at.max(now));
        }
        let began = Instant::now();
        while let Some(page) = self.next_page(&mut scans).await? {
            let Scanned::Checksum(more) = page else { return Err(Error::UNINTELLIGIBLE) };
            sum = sum.wrapping_add(more);
            if began.elapsed() >= SUM_TIME_SLICE {
                break;
            }
        }
        Ok(Answer::Summed(sum, scans.into()))
    }

    /// Reading the file once is what shows that it is whole.
    async fn describe(&self, name: String, archived: Archived) -> Result<Answer> {
        let file = self.repository.read(&name, Some(&archived), self.max_file_bytes()).await?;
        let survey = Moment::LAST.survey(archived.items(name.clone(), file.clone())?)?;
        let mut part = Part::of(name, survey.items, &file);
        part.archived = Some(archived);
        Ok(Answer::Described(part, survey.into()))
    }

    async fn survey(&self, part: &Part, moment: &Moment) -> Result<Answer> {
        Ok(Answer::Surveyed(moment.survey(self.items(part).await?)?.into()))
    }

    async fn load(&self, part: &Part, moment: &Moment, step: Contents) -> Result<Answer> {
        let mut items = self.items(part).await?;
        let batches = iter::from_fn(|| next_batch(&mut items, moment).transpose());
        let load = async |batch: Vec<Item>| {
            self.retrying(|| self.client.load_backup_items(step, &batch)).await
        };
        stream::iter(batches).try_for_each_concurrent(PARALLEL_LOADS, load).await?;
        Ok(Answer::Done)
    }

    async fn items(&self, part: &Part) -> Result<Items> {
        let max_bytes = part.bytes.min(self.max_file_bytes());
        part.decode(self.repository.read(&part.name, part.archived.as_ref(), max_bytes).await?)
    }

    fn max_file_bytes(&self) -> u64 {
        if self.is_node { TASK_BYTES as u64 / 3 * 2 } else { u64::MAX }
    }

    /// The next page of the first scan. A scan leaves the list with its last page.
    async fn next_page(&self, scans: &mut VecDeque<TimedScan>) -> Result<Option<Scanned>> {
        while let Some(scan) = scans.front_mut() {
            let mut page = None;
            if let Some((span, at, kind)) = scan.rest.step(scan.at, scan.kind) {
                let ask = || {
                    let answer = self.client.scan(span.clone(), at, kind, Via::RouteWithRetries);
                    answer.map_err(ClusterError::at_picked_timestamp)
                };
                let (answer, more) = self.retrying(ask).await?;
                page = scan.rest.advance(answer, more.map(|more| more.start));
            }
            scans.pop_front_if(|scan| scan.rest.is_done());
            if page.is_some() {
                return Ok(page);
            }
        }
        Ok(None)
    }

    async fn retrying<T, F>(&self, mut operation: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, ClusterError>>,
    {
        let attempt = || {
            let answer = operation();
            async {
                match answer.await {
                    Err(error) if !self.is_node || error == ClusterError::Overloaded => Err(error),
                    last => Ok(last),
                }
            }
        };
        Ok(with_retries(attempt).await??)
    }
}

fn add_page(writer: &mut PartWriter, page: Scanned) -> Result<()> {
    let versions = match page {
        Scanned::History(items, page) => {
            writer.add(&page, items as usize);
            return Ok(());
        }
        Scanned::Versions(versions) => versions,
        Scanned::Rows(rows) => {
            rows.into_iter().map(|(key, head)| (key, Version::new(head, 0, None))).collect()
        }
        _ => return Err(Error::UNINTELLIGIBLE),
    };
    let items = versions.len();
    let changes = versions.into_iter().map(|(key, version)| Change::Version(key, version));
    writer.add(&Changes::encode(changes), items);
    Ok(())
}

/// The next log entry's worth of the items that the moment needs.
fn next_batch(items: &mut Items, moment: &Moment) -> Result<Option<Vec<Item>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < LOAD_BYTES
        && let Some(item) = items.next().transpose()?
    {
        if moment.needs(&item) {
            bytes += item.bytes();
            batch.push(item);
        }
    }
    // They may be of several periods, and a range takes items only up to the first that is another's.
    batch.sort_unstable_by(Item::cmp_position);
    Ok((!batch.is_empty()).then_some(batch))
}
