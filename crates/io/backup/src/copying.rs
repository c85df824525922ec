//! Copying, and the checkpoints from which another backup can take it up.
//!
//! The checkpoints are a log in the backup's folder: first the [`Plan`], and then lists of the tasks that
//! have ended. No file is written twice.
//!
//! An interrupted backup is never finished in its own folder, since its moment is too old for whoever
//! runs the command again. A new backup *adopts* its parts, copies what it had left, and copies what has
//! happened since. That only reads the old folder, so it does no harm if the old job is in fact alive.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_types::{FORMATS, Timestamp, wire};
use tokio::time::sleep;

use crate::{
    Error, Repository, Result,
    catalog::Catalog,
    part::{Part, sha256},
    repository::PARALLEL_REQUESTS,
    scheduler::{Scheduler, Work},
    task::{Answer, Task, TimedScan},
};

/// Checkpoints are this far apart at least, and at most. In between, it is a fiftieth of the time so far.
const INTERVAL: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(60));

/// Waits until the next checkpoint is due, of work that `began` then.
pub async fn until_checkpoint(began: Instant) {
    sleep((began.elapsed() / 50).clamp(INTERVAL.0, INTERVAL.1)).await;
}

/// What two backups must have in common for one to adopt the other's parts.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Purpose {
    /// The id of the cluster's history.
    pub history: String,
    pub base: Option<Timestamp>,
    pub archive: Option<String>,
}

/// Tasks that together copy all history in an interval of time.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub purpose: Purpose,
    pub after: Timestamp,
    pub through: Timestamp,
    pub tasks: Vec<Task>,
}

/// A task that has ended. Tasks are numbered in the order in which the log first names them.
#[derive(Serialize, Deserialize)]
pub struct Step {
    task: usize,
    part: Option<Part>,
    next: Vec<Task>,
}

/// Runs tasks that write parts, and whatever those leave. Returns the parts in the order of their ending.
pub async fn copy(
    scheduler: &mut Scheduler<'_>,
    phase: &'static str,
    tasks: Vec<Task>,
    mut log: impl FnMut(Step),
) -> Result<Vec<Part>> {
    let steps_of = |task: &Task| if let Task::Copy(scans) = task { scans.len() } else { 1 };
    let (progress, mut steps) = (scheduler.progress, Vec::from_iter(tasks.iter().map(steps_of)));
    progress.begin(phase, steps.iter().sum::<usize>() as u64);
    let mut parts = Vec::new();
    let numbered = |first: usize, tasks: Vec<Task>| {
        Vec::from_iter(tasks.into_iter().zip(first..).map(|(task, id)| Work::new(id, task)))
    };
    let take = |task: usize, answer| {
        let Answer::Copied(part, left) = answer else { return Err(Error::UNINTELLIGIBLE) };
        progress.advance((steps[task] - left.len()) as u64, Part::totals(&part).2);
        let next = Vec::from_iter(TimedScan::halves(left).map(Task::Copy));
        let work = numbered(steps.len(), next.clone());
        steps.extend(next.iter().map(steps_of));
        parts.extend(part.clone());
        log(Step { task, part, next });
        Ok(work)
    };
    scheduler.run(numbered(0, tasks), take).await?;
    Ok(parts)
}

impl Plan {
    /// Runs the tasks, with checkpoints in the folder of the backup as of `self.through`. Sets
    /// `is_resumable` once there is one.
    pub async fn run(
        &self,
        scheduler: &mut Scheduler<'_>,
        is_resumable: &mut bool,
    ) -> Result<Vec<Part>> {
        let (repository, began, steps) = (scheduler.repository, Instant::now(), RefCell::default());
        let log = |step| Vec::push(&mut steps.borrow_mut(), step);
        let checkpoints = async {
            let mut number = 0;
            loop {
                until_checkpoint(began).await;
                let steps = steps.take();
                if steps.is_empty() {
                    continue;
                }
                if number == 0 {
                    repository.write(&name(self.through, 0), seal(self)).await?;
                }
                number += 1;
                repository.write(&name(self.through, number), seal(&steps)).await?;
                *is_resumable = true;
            }
        };
        tokio::select! {
            parts = copy(scheduler, "copying history", self.tasks.clone(), log) => parts,
            failure = checkpoints => failure,
        }
    }

    /// What it takes to have all that the newest interrupted backup with this purpose was to copy, if no
    /// backup has made that one obsolete.
    pub async fn interrupted(
        repository: &Repository,
        catalog: &Catalog,
        purpose: &Purpose,
    ) -> Result<Option<Self>> {
        for backup in catalog.unfinished_since_full().take_while(|it| Some(*it) > purpose.base) {
            let plan = read::<Self>(repository, backup, 0).await?;
            if let Some(plan) = plan.filter(|it| it.purpose == *purpose && it.through == backup) {
                return plan.replay(repository).await.map(Some);
            }
        }
        Ok(None)
    }

    async fn replay(mut self, repository: &Repository) -> Result<Self> {
        let (mut count, mut adoptions) = (self.tasks.len(), Vec::new());
        let mut left = BTreeMap::from_iter(self.tasks.drain(..).enumerate());
        let log =
            stream::iter(1..).map(|number| read::<Vec<Step>>(repository, self.through, number));
        let mut log = log.buffered(PARALLEL_REQUESTS);
        while let Some(steps) = log.try_next().await?.flatten() {
            for Step { task, part, next } in steps {
                left.remove(&task);
                adoptions.extend(part.map(Task::Adopt));
                for task in next {
                    left.insert(count, task);
                    count += 1;
                }
            }
        }
        drop(log);
        Ok(Self { tasks: adoptions.into_iter().chain(left.into_values()).collect(), ..self })
    }

    /// How many items its tasks adopt.
    pub fn adopted_items(&self) -> u64 {
        self.tasks.iter().map(|it| if let Task::Adopt(part) = it { part.items } else { 0 }).sum()
    }
}

fn name(backup: Timestamp, number: u64) -> String {
    format!("{backup}/checkpoint-{number:06}")
}

/// Tasks are in the format of messages. A release with another one begins afresh.
fn seal(checkpoint: &impl Serialize) -> Vec<u8> {
    let body = wire::encode(&(FORMATS.newest, checkpoint));
    [sha256(&body).as_bytes(), &body].concat()
}

/// A checkpoint, unless it is missing or of no use.
async fn read<T: DeserializeOwned>(
    repository: &Repository,
    backup: Timestamp,
    number: u64,
) -> Result<Option<T>> {
    let file = repository.bucket.get(&Path::from(name(backup, number))).await?.unwrap_or_default();
    let Some((hash, body)) = file.split_at_checked(sha256(&[]).len()) else { return Ok(None) };
    let is_sound = sha256(body).as_bytes() == hash && body.first() == Some(&FORMATS.newest);
    Ok(if is_sound { wire::decode(&body[1..]).ok() } else { None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::sent::<(Plan, Vec<Step>)>("backup-checkpoints");
    }
}
