//! Checks a history on disk, on every core of every machine that recorded a part of it.
//!
//! This is a MapReduce with two shuffles. Each machine surveys its own file, and sends each mention
//! to the machine that judges its id, and each step to the one that replays its [shard](crate::shards).
//! The judged transfers then go to their shards too. What is sent waits on disk, in a [`Spill`].

use std::{cmp::Reverse, fs::File, io, path::Path};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    Event, Op, Report, Team,
    file::{Place, find_blocks},
    identity,
    replay::{Replay, Replayed},
    shards::{Starts, deal, spread},
    spill::{Bucket, Load, Spill},
    step::Step,
    survey::Survey,
};

/// How many blocks one thread surveys at a time.
const BLOCKS_PER_TASK: usize = 64;
/// These two bound what a thread holds, each at about 50 MB.
const MENTIONS_PER_BUCKET: u64 = 1 << 18;
const ACCOUNTS_PER_SHARD: u64 = 1 << 18;
/// More than one, so that a core which has a busy account's shard need take no other.
const SHARDS_PER_CORE: u64 = 2;
/// Steps are sorted a window at a time. With one shard it is 2^26 ns, or 67 ms, which is 230,000 steps at
/// 600,000 transfers a second. With more shards it is as many times as long, up to 9 s, since the
/// window of a busy account's shard does not shrink.
const WINDOW_BITS: u32 = 26;
const MAX_MORE_WINDOW_BITS: u32 = 7;
/// How many windows of a lone shard are being sorted while as many are replayed.
const WINDOWS_AHEAD: usize = 32;

/// Checks the history in `file`. It needs about twice the file's size in `scratch`, a directory.
pub fn check_file(file: &File, scratch: &Path) -> io::Result<Report> {
    check_shared(&Team::default(), file, scratch)
}

/// Checks the history of which each machine of the `team` has a part in its `file`. All must call
/// this, and all get the verdict that [`check_file`] would give on the whole.
pub fn check_shared(team: &Team, file: &File, scratch: &Path) -> io::Result<Report> {
    let places = find_blocks(file)?;
    let outline = team.gather(Outline::of(file, &places)?)?;
    let outline = outline.into_iter().fold(Outline::default(), Outline::add);
    let check = Check::new(team, &outline, Spill::new(scratch)?);

    let mut findings = check.shuffle(places.par_chunks(BLOCKS_PER_TASK), |places, task| {
        let (mut survey, mut steps, mut mentions) = (Survey::default(), Vec::new(), Vec::new());
        for place in *places {
            place.unpack(file, |event| {
                survey.take(event, |step| steps.push(step), |mention| mentions.push(mention));
            })?;
            steps.drain(..).for_each(|step| task.step(step));
            for mention in mentions.drain(..) {
                task.load.push(Bucket::Mentions(spread(mention.id.id, check.buckets)), mention);
            }
        }
        for account in std::mem::take(&mut survey.inherited) {
            task.load.push(Bucket::Inherited(spread(account.0, check.shards)), account);
        }
        Ok(survey)
    })?;

    let buckets = check.spill.buckets(Bucket::Mentions(0), Bucket::Mentions(u32::MAX));
    findings.absorb(check.shuffle(buckets.into_par_iter(), |(bucket, _), task| {
        let (mentions, inherited) = (check.spill.take(*bucket)?, outline.baseline.is_some());
        Ok(identity::resolve(mentions, inherited, |step| task.step(step)))
    })?);

    let mut all = Findings::default();
    team.gather(findings)?.into_iter().for_each(|findings| all.absorb(findings));
    let replayed = team.gather(check.replay(all)?)?;
    assert!(check.spill.is_empty(), "every step has been replayed");
    let replayed = replayed.into_iter().flatten().reduce(Replayed::merge);
    Ok(replayed.expect("there is a shard").verdict())
}

/// What decides how the work is cut up.
#[derive(Default, Serialize, Deserialize)]
struct Outline {
    cores: u64,
    accounts: u64,
    mentions: u64,
    baseline: Option<u64>,
    /// Whether some event is not [plain](crate::shards).
    is_tied: bool,
}

impl Outline {
    fn of(file: &File, places: &[Place]) -> io::Result<Self> {
        let parts = places.par_iter().map(|place| {
            let mut part = Self::default();
            place.unpack(file, |event| part.take(event)).map(|()| part)
        });
        let whole = parts.try_reduce(Self::default, |a, b| Ok(a.add(b)))?;
        Ok(Self { cores: rayon::current_num_threads() as u64, ..whole })
    }

    fn take(&mut self, Event { op, .. }: Event) {
        self.is_tied |= !op.is_plain();
        match op {
            Op::Open { .. } => self.accounts += 1,
            Op::Transfer { .. } | Op::Lookup { .. } | Op::Act { .. } | Op::Find { .. } => {
                self.mentions += 1;
            }
            Op::Send { requests, .. } => self.mentions += requests.len() as u64,
            Op::Baseline { timestamp, accounts } => {
                self.baseline = self.baseline.max(Some(timestamp));
                self.accounts += accounts.len() as u64;
            }
            _ => {}
        }
    }

    fn add(self, other: Self) -> Self {
        Self {
            cores: self.cores + other.cores,
            accounts: self.accounts + other.accounts,
            mentions: self.mentions + other.mentions,
            baseline: self.baseline.max(other.baseline),
            is_tied: self.is_tied || other.is_tied,
        }
    }
}

/// What the stages before the replay find, apart from what they spill.
#[derive(Default, Serialize, Deserialize)]
struct Findings {
    survey: Survey,
    starts: Starts,
}

impl Findings {
    fn absorb(&mut self, other: Self) {
        self.survey.absorb(other.survey);
        self.starts.merge(other.starts);
    }
}

/// One machine's part in a check.
struct Check<'a> {
    team: &'a Team,
    spill: Spill,
    shards: u32,
    /// Of mentions.
    buckets: u32,
    baseline: Option<u64>,
}

/// What one thread makes of one piece of work.
struct Task<'a> {
    check: &'a Check<'a>,
    load: Load,
    starts: Starts,
}

impl Task<'_> {
    fn step(&mut self, step: Step) {
        let Check { shards, baseline, .. } = *self.check;
        if shards > 1 && !step.is_inherited(baseline) {
            self.starts.note(&step);
        }
        let window = step.timestamp >> (WINDOW_BITS + shards.ilog2().min(MAX_MORE_WINDOW_BITS));
        deal(step, shards, |shard, part| self.load.push(Bucket::Steps(shard, window), part));
    }
}

impl<'a> Check<'a> {
    fn new(team: &'a Team, outline: &Outline, spill: Spill) -> Self {
        let Outline { cores, accounts, mentions, baseline, is_tied } = *outline;
        let shards = (cores * SHARDS_PER_CORE).max(accounts / ACCOUNTS_PER_SHARD);
        let shards = if is_tied { 1 } else { shards as u32 };
        let buckets = cores.max(mentions / MENTIONS_PER_BUCKET) as u32;
        Self { team, spill, shards, buckets, baseline }
    }

    /// Does each piece of work, and returns once all machines have, and have sent this one its buckets.
    fn shuffle<P>(
        &self,
        pieces: impl ParallelIterator<Item = P>,
        work: impl Fn(&P, &mut Task) -> io::Result<Survey> + Sync,
    ) -> io::Result<Findings> {
        let produce = |send: &(dyn Fn(usize, _) -> io::Result<()> + Sync)| {
            let findings = pieces.map(|piece| {
                let mut task =
                    Task { check: self, load: Load::default(), starts: Starts::default() };
                let survey = work(&piece, &mut task)?;
                let mut parcels = task.load.into_parcels(self.team.size()).into_iter().enumerate();
                parcels.try_for_each(|(machine, parcel)| send(machine, parcel))?;
                task.starts.merge(Starts::default());
                Ok(Findings { survey, starts: task.starts })
            });
            findings.try_reduce(Findings::default, |mut all, more| {
                all.absorb(more);
                Ok(all)
            })
        };
        self.team.exchange(produce, |parcel| self.spill.add(parcel))
    }

    /// Replays this machine's shards, the longest first.
    fn replay(&self, Findings { mut survey, starts }: Findings) -> io::Result<Vec<Replayed>> {
        let own = (0..self.shards).skip(self.team.me()).step_by(self.team.size());
        let shards = own.map(|shard| {
            let windows =
                self.spill.buckets(Bucket::Steps(shard, 0), Bucket::Steps(shard, u64::MAX));
            (
                shard,
                windows,
                survey.part(|account| spread(account, self.shards) == shard, shard == 0),
            )
        });
        let mut shards: Vec<_> = shards.collect();
        shards.sort_by_cached_key(|it| Reverse(it.1.iter().map(|window| window.1).sum::<usize>()));
        let replayed = shards.into_iter().par_bridge().map(|(shard, windows, survey)| {
            let inherited = self.spill.take(Bucket::Inherited(shard))?;
            let mut replay = Replay::new(Survey { inherited, ..survey });
            if self.shards == 1 {
                self.replay_alone(&mut replay, &windows)?;
            } else {
                let mut latest_start = starts.cursor();
                for window in &windows {
                    for step in self.sorted(window)? {
                        replay.learn(latest_start(&step));
                        replay.take(&step);
                    }
                }
            }
            Ok(replay.finish())
        });
        replayed.collect()
    }

    /// Replays on one core, while the others read, sort and free the windows around it.
    fn replay_alone(&self, replay: &mut Replay, windows: &[(Bucket, usize)]) -> io::Result<()> {
        let mut ready: Vec<Vec<Step>> = Vec::new();
        for windows in windows.chunks(WINDOWS_AHEAD).chain([[].as_slice()]) {
            let ((), next) = rayon::join(
                || ready.iter().flatten().for_each(|step| replay.take(step)),
                || windows.par_iter().map(|window| self.sorted(window)).collect::<io::Result<_>>(),
            );
            let done = std::mem::replace(&mut ready, next?);
            rayon::spawn(move || drop(done));
        }
        Ok(())
    }

    fn sorted(&self, (window, _): &(Bucket, usize)) -> io::Result<Vec<Step>> {
        let mut steps = self.spill.take(*window)?;
        steps.sort_unstable_by_key(Step::order);
        Ok(steps)
    }
}
