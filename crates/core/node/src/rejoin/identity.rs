//! Which store this is, which cluster it belongs to, and whether it has forgotten its own past.
//!
//! A store keeps a count in its log, and raises it several times a second. A [`Mark`] is one value
//! of that count, with a random number for the run of the process that wrote it. Marks are shown to
//! witnesses only once they are synced, so a store that lacks a mark which a witness holds has been
//! rolled back. The random number keeps that so after the store has counted past the mark again.
//!
//! ```text
//! the store's marks     run 7f: 1 2 3 4 5 6 7
//!                                     ╰─ a snapshot, put back ─▶ run c2: 5 6 7 8 9
//! a peer has (7f, 6)    the store's 6 is from run c2, so the store has forgotten
//! ```
//!
//! | Witness | Holds a mark of | And so shows |
//! |---|---|---|
//! | The engine, and the driver's copy guard | The log | A log that is missing or behind |
//! | The log | The engine's last flush | An engine that is behind |
//! | The boot token (`boot_token.rs`), until a reboot | The log's last sync | Whether or not the log is behind |
//! | Each peer (`witness.rs`) | The log | A volume that was rolled back, or a store that was replaced |
//!
//! A store keeps its [`StoreId`] only if its boot token proves it. Otherwise it gets a new one, which
//! each range must admit. That is of the same lineage, unless a witness shows a loss.

mod conversion;

use std::collections::VecDeque;

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tally_range::{RangeState, StoreId};
use tally_storage::{Engine, Entry, Error, Log, LogPoint, LogWrite, Result, StoredLog, Write};
use tally_types::{
    Map, NodeId, RangeId, Timestamp, format9, stable_hash,
    testhooks::{Bug, planted, reached},
    versioned, wire,
};

use super::{
    boot_token::{BootToken, Proof},
    stop_note::StopNote,
    witness::Successor,
};
use crate::{Config, store_guard::lanes::TimestampRecord};

/// The log and the engine each keep their record under a number that no range has.
pub const STORE_RECORD: RangeId = RangeId(0);
/// A mark from before this many runs proves nothing. Runs that showed no mark do not count.
const MAX_RUNS: usize = 32;
const OLDER_THAN_TOKEN: &str = "the store is older than its boot token";

/// Tells a cluster's stores and frames from any other's. It is a hash of the cluster's name. The names
/// of format 9 need not be unique, so such a cluster's id is the time of its founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// No time of a founding has this bit.
    const OF_NAME: u64 = 1 << 63;

    /// The id of the cluster that was given this name.
    pub fn of(name: &str) -> Self {
        Self(stable_hash(name) | Self::OF_NAME)
    }

    /// Whether it can be the id of a cluster with this name.
    pub fn fits(self, name: &str) -> bool {
        self.0 & Self::OF_NAME == 0 || self == Self::of(name)
    }
}

/// A moment in the life of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub store: StoreId,
    /// Orders a node's stores. It is the millisecond in which the store got its id, or, since
    /// clocks can lie, more than that of every earlier store that it has been told of.
    pub generation: u64,
    pub run: u32,
    /// Zero for a founder's store that has never run.
    pub count: u64,
}

/// What the engine records about the store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EngineRecord {
    /// The log had synced this before the engine was given the record.
    pub(super) mark: Mark,
    cluster: Option<ClusterId>,
    /// The node has been ready on this store, so it has got back all that earlier stores held.
    was_ready: bool,
}

impl EngineRecord {
    pub fn founding(cluster: ClusterId) -> Self {
        let mark = Mark { store: StoreId::FOUNDING, generation: 0, run: 0, count: 0 };
        Self { mark, cluster: Some(cluster), was_ready: false }
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(versioned::decode::<Self, format9::EngineRecord>(bytes)?)
    }

    pub fn save(self) -> Write {
        Write::State(STORE_RECORD, Some(versioned::encode(&self).into()))
    }
}

/// One run of a process on the store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ListedRun {
    id: u32,
    /// Its first count. It has all from there to the next run's first.
    first: u64,
    /// Peers may have kept its marks.
    is_shown: bool,
}

/// What the log records about the store. It is the log's one entry, at the index `mark.count`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LogRecord {
    pub mark: Mark,
    pub cluster: Option<ClusterId>,
    /// The last few runs.
    runs: Vec<ListedRun>,
    /// The count in the last record that the engine has flushed.
    flushed: u64,
    /// The count when leaders had last confirmed every replica of the store.
    pub confirmed: u64,
    /// The last mark heard from each node that has shared a range with this one.
    pub peers: Vec<(NodeId, Mark)>,
    /// The generation of the last store of this lineage that a leader has vouched for. A quorum had
    /// told that store of the node's earlier ones, so any higher generation is a later one's.
    pub vouched: Option<u64>,
    /// Peers' new stores, which leaders may have vouched for.
    pub successors: Vec<Successor>,
    /// The peers that [know another past](tally_range::Sender::knows_another_past) of this store.
    pub strangers: Vec<NodeId>,
    timestamps: TimestampRecord,
    /// See [`tally_range::NodeCeiling`]. Unlike the timestamps, it outlives a reboot.
    ceiling: Timestamp,
}

impl LogRecord {
    fn read(log: &dyn Log, stored: &StoredLog) -> Result<(Option<Self>, Option<StopNote>)> {
        let last = stored.last_index;
        if last == stored.base.index {
            return Ok((None, None));
        }
        let Entry { data, context, .. } = &log.read(STORE_RECORD, last, last + 1, usize::MAX)?[0];
        let note = (!context.is_empty()).then(|| wire::decode(context)).transpose()?;
        Ok((Some(versioned::decode::<Self, format9::LogRecord>(data)?), note))
    }

    fn save(&self, note: Option<&StopNote>) -> [(RangeId, LogWrite); 2] {
        let (index, data) = (self.mark.count, versioned::encode(self).into());
        let context = note.map(wire::encode).unwrap_or_default().into();
        let append =
            LogWrite::Append(vec![Entry { index, term: 1, data, context, ..Entry::default() }]);
        let truncate = LogWrite::Truncate(LogPoint { index: index - 1, term: 1 });
        [append, truncate].map(|write| (STORE_RECORD, write))
    }

    /// Whether this log made `mark`. `None` if that was too many runs ago to say.
    pub fn has_made(&self, mark: Mark) -> Option<bool> {
        if !mark.store.is_of_lineage(self.mark.store) || mark.count > self.mark.count {
            return Some(false);
        }
        Some(self.runs.iter().rfind(|run| run.first <= mark.count)?.id == mark.run)
    }

    /// Whether leaders have confirmed every replica since `mark`, which this log lacks, was made.
    /// Counts cannot show that, since two copies of a volume each count for themselves.
    pub fn has_made_good(&self, mark: Mark) -> bool {
        // A run begins after the one before it has ended, and the current run after every other.
        let next = self.runs.iter().skip_while(|run| run.id != mark.run).nth(1);
        next.or(self.runs.last()).is_some_and(|later| later.first <= self.confirmed)
    }

    /// What `token` says of the store. Its log has made `syncs`, and its engine is of `in_engine`.
    fn proof(&self, token: Option<BootToken>, syncs: u64, in_engine: StoreId) -> Proof {
        if planted(Bug::OldDiskVotes) {
            return Proof::Current;
        }
        let store = self.mark.store;
        if token.is_some_and(|it| {
            it.recalls_more_of(store, syncs) || it.knows_successor_of(store, self.vouched)
        }) {
            return Proof::Behind;
        }
        let Some(token) = token.filter(|it| it.store == store) else {
            return Proof::Absent;
        };
        // The log is ahead if the process ended between a sync and its token.
        let has_synced = token.syncs <= syncs && self.runs.iter().any(|run| run.id == token.run);
        if has_synced && in_engine == token.store { Proof::Current } else { Proof::Behind }
    }

    /// Adds the run that makes `self.mark`. To make room it forgets a run whose marks nobody holds,
    /// if there is one, so that a crash loop cannot wipe out the evidence of a rollback.
    ///
    /// `named` are the runs of the engine's record and of the boot token. A start that fails renews neither.
    fn begin_run(&mut self, named: [Option<u32>; 2]) {
        let Mark { run: id, count: first, .. } = self.mark;
        self.runs.push(ListedRun { id, first, is_shown: false });
        if self.runs.len() <= MAX_RUNS {
            return;
        }
        let is_held = |run: &ListedRun| run.is_shown || named.contains(&Some(run.id));
        match self.runs[..MAX_RUNS].iter().position(|run| !is_held(run)) {
            Some(place) => {
                let forgotten = self.runs.remove(place);
                self.runs[place].first = forgotten.first;
            }
            None => _ = self.runs.remove(0),
        }
    }
}

/// What a store held when it was opened.
pub(crate) struct Contents {
    pub states: Vec<RangeState>,
    pub logs: Vec<(RangeId, StoredLog)>,
}

/// A store, as its log and its engine describe it.
pub(super) struct Records {
    pub in_log: Option<LogRecord>,
    pub in_engine: Option<EngineRecord>,
    pub stop_note: Option<StopNote>,
    /// How many batches the log has synced.
    syncs: u64,
    pub contents: Contents,
}

impl Records {
    pub fn read(log: &dyn Log, engine: &dyn Engine) -> Result<Self> {
        let (in_engine, states) = take_record::<Bytes>(engine.recover()?);
        let in_engine = in_engine.map(|it| EngineRecord::decode(&it)).transpose()?;
        let (in_log, logs) = take_record(log.recover()?);
        let stored = in_log.unwrap_or_default();
        let ((in_log, stop_note), syncs) =
            (LogRecord::read(log, &stored)?, BootToken::syncs_in(&stored));
        let states = states.iter().map(|(_, state)| Ok(RangeState::decode(state)?));
        let contents = Contents { states: states.collect::<Result<_>>()?, logs };
        Ok(Self { in_log, in_engine, stop_note, syncs, contents })
    }

    pub fn cluster(&self) -> Result<Option<ClusterId>> {
        match self.clusters() {
            (Some(log), Some(engine)) if log != engine => {
                Err(Error::Corrupt("the log and the engine are from different clusters".into()))
            }
            (log, engine) => Ok(log.or(engine)),
        }
    }

    /// Whether [`relabel`](crate::relabel) has written the engine, and has yet to empty the log.
    pub fn is_half_relabelled(&self) -> bool {
        let (log, engine) = self.clusters();
        self.in_engine.is_some_and(|record| record.mark.count == 0) && log != engine
    }

    /// What shows that the store has forgotten something, if anything does.
    pub fn loss(&self, config: &Config) -> Option<&'static str> {
        find_loss(self.in_log.as_ref(), self.in_engine, self.proof(config), config)
            .or_else(|| self.contents.has_gap().then_some("the engine is older than the log"))
    }

    pub(super) fn proof(&self, config: &Config) -> Proof {
        match (&self.in_log, self.in_engine) {
            (Some(log), Some(engine)) => {
                log.proof(config.boot_token, self.syncs, engine.mark.store)
            }
            _ => Proof::Absent,
        }
    }

    fn clusters(&self) -> (Option<ClusterId>, Option<ClusterId>) {
        let in_log = self.in_log.as_ref().and_then(|record| record.cluster);
        (in_log, self.in_engine.and_then(|record| record.cluster))
    }
}

/// The store's records, as they are kept up to date.
#[derive(Debug)]
pub(crate) struct Identity {
    /// As it will next be written.
    pub(super) record: LogRecord,
    /// The newest mark that the log has synced. No other may be shown.
    synced: Mark,
    /// As it is to be stored once the last log batch that was cut is done.
    boot_token: BootToken,
    /// Marks on their way to the disk, by log batch.
    unsynced: VecDeque<(u64, Mark)>,
    /// The counts in the records that the engine has yet to flush, by engine batch.
    unflushed: VecDeque<(u64, u64)>,
    /// The last log batch that had a record.
    pub last_batch: u64,
    /// See [`EngineRecord::was_ready`].
    pub was_ready: bool,
    /// The first count after a leader vouched for some replica in this run.
    pub(super) vouched_from: Option<u64>,
    /// What showed, at the start, that the store had forgotten something.
    pub loss: Option<&'static str>,
    /// Peers' stores that a range has replaced, though their processes are running.
    pub(super) dismissed: Map<NodeId, StoreId>,
    /// The mark on each peer's last frame.
    pub(super) heard: Map<NodeId, Mark>,
    /// The first count at which the log has every successor that this run has been told of.
    pub(super) successors_from: u64,
    /// Set once the process has stopped.
    pub stop_note: Option<StopNote>,
}

impl Identity {
    /// Begins the run numbered `run`. A store that may have forgotten something first gets a new id.
    pub fn open(
        log: &dyn Log,
        engine: &dyn Engine,
        config: &Config,
        (run, now): (u32, Timestamp),
        rng: &mut impl Rng,
    ) -> Result<(Self, Contents)> {
        let records = Records::read(log, engine)?;
        let (cluster, proof, loss) =
            (records.cluster()?, records.proof(config), records.loss(config));
        let Records { in_log, in_engine, syncs, mut contents, .. } = records;
        if cluster.is_none() && !contents.states.is_empty() {
            contents.discard(log, engine)?;
        }

        let has_run = in_log.is_some();
        let (store, was_ready) = match (in_engine, loss) {
            // A store with no range may still be a voter, in the right half of a split that it
            // missed. So it keeps its lineage, and does not count there as a lost disk.
            (Some(old), None) if contents.states.is_empty() => (old.mark.store.copied(rng), false),
            (Some(old), None) if proof == Proof::Absent => {
                reached("store not proved");
                (old.mark.store.copied(rng), old.was_ready)
            }
            (Some(old), None) => (old.mark.store, old.was_ready),
            (_, loss) => {
                loss.inspect(|_| reached("store restored"));
                (StoreId::random(rng), false)
            }
        };

        let mark = Mark { store, generation: 0, run, count: 0 };
        let (runs, peers, successors, strangers) = Default::default();
        // A founder's store is its node's first.
        let (flushed, confirmed, vouched) = (0, 0, Some(0));
        let first = LogRecord {
            mark,
            cluster,
            runs,
            flushed,
            confirmed,
            peers,
            vouched,
            successors,
            strangers,
            timestamps: TimestampRecord::new(rng),
            ceiling: Timestamp::ZERO,
        };
        let mut record = in_log.unwrap_or(first);
        if in_engine.is_none() || loss.is_some() {
            record.vouched = None;
        }
        let is_new_store = in_engine.is_none_or(|old| old.mark.store != store);
        if is_new_store {
            record.mark.generation = (record.mark.generation + 1).max(now.0 / 1_000_000);
            record.timestamps = TimestampRecord::new(rng);
        }
        record.mark = Mark { store, run, count: record.mark.count + 1, ..record.mark };
        record.cluster = cluster;
        record.begin_run([in_engine.map(|it| it.mark.run), config.boot_token.map(|it| it.run)]);
        log.write(&record.save(None), true)?;
        let (unsynced, unflushed, dismissed, heard) = Default::default();
        let identity = Self {
            synced: record.mark,
            boot_token: BootToken::succeeding(config.boot_token, store, run, syncs),
            record,
            unsynced,
            unflushed,
            last_batch: 0,
            was_ready,
            vouched_from: None,
            loss,
            dismissed,
            heard,
            successors_from: 0,
            stop_note: None,
        };
        if !has_run || is_new_store {
            engine.write(&[identity.save_in_engine()])?;
            engine.flush()?;
        }
        Ok((identity, contents))
    }

    /// The newest mark that would survive a crash.
    pub fn mark(&self) -> Mark {
        self.synced
    }

    /// See [`Node::boot_token`](crate::Node::boot_token).
    pub fn boot_token(&self) -> BootToken {
        self.boot_token
    }

    /// Counts a batch that has been cut, if anything may be acknowledged once it is done.
    pub fn count_sync(&mut self, batch: &mut tally_range::LogBatch) {
        if batch.sync {
            // A crash may keep any prefix of the batch, so the count comes last.
            batch.writes.push((STORE_RECORD, self.boot_token.count_sync()));
        }
    }

    /// `None` until the store has heard that its cluster is founded.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.record.cluster
    }

    pub fn timestamps(&self) -> &TimestampRecord {
        &self.record.timestamps
    }

    /// A change is logged with the next mark.
    pub fn timestamps_mut(&mut self) -> &mut TimestampRecord {
        &mut self.record.timestamps
    }

    /// The node's ceiling. A change is logged with the next mark.
    pub fn ceiling_mut(&mut self) -> &mut Timestamp {
        &mut self.record.ceiling
    }

    /// Whether a leader has vouched for some replica in this run, and a restart would know that.
    pub fn is_vouched(&self) -> bool {
        self.vouched_from.is_some_and(|count| count <= self.synced.count)
    }

    /// Makes the next mark, in the log batch being filled.
    pub fn save_in_log(&mut self, batch: &mut tally_range::LogBatch) {
        self.record.mark.count += 1;
        batch.writes.extend(self.record.save(self.stop_note.as_ref()));
        batch.sync = true;
        self.last_batch = batch.number;
        self.unsynced.push_back((batch.number, self.record.mark));
    }

    /// Notes that a leader has vouched for some replica. Peers keep this run's marks once that is
    /// synced, which is no later than any entry that the run acknowledges.
    pub fn note_vouching(&mut self, batch: &mut tally_range::LogBatch) {
        if self.vouched_from.is_none() {
            self.record.runs.last_mut().expect("this run is listed").is_shown = true;
            self.record.vouched = Some(self.record.mark.generation);
            self.boot_token.note_vouching(self.record.mark.generation);
            self.save_in_log(batch);
            self.vouched_from = Some(self.record.mark.count);
        }
    }

    /// Whether a mark is on its way to the disk.
    pub fn is_saving(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn logged(&mut self, batch: u64) {
        while let Some((_, mark)) = self.unsynced.pop_front_if(|next| next.0 <= batch) {
            self.synced = mark;
        }
    }

    pub fn save_in_engine(&self) -> Write {
        let (mark, cluster, was_ready) = (self.synced, self.cluster(), self.was_ready);
        EngineRecord { mark, cluster, was_ready }.save()
    }

    /// Adds the engine's record to a batch, if there has been a mark since the last. A record that
    /// was queued in the batch is replaced, since an earlier batch may have been given a newer mark.
    pub fn stamp(&mut self, batch: &mut crate::EngineBatch) {
        let is_record = |write: &mut Write| matches!(write, Write::State(STORE_RECORD, _));
        let was_queued = batch.writes.extract_if(.., is_record).count() > 0;
        let last = self.unflushed.back().map_or(self.record.flushed, |(_, count)| *count);
        let must_be_alone = matches!(batch.writes[..], [Write::Install { .. }]);
        if was_queued || (last != self.synced.count && !must_be_alone) {
            batch.writes.push(self.save_in_engine());
            self.unflushed.push_back((batch.number, self.synced.count));
        }
    }

    /// Records a flush of the engine. Call it before the log drops what that flush made needless.
    pub fn flushed(&mut self, batch: u64, log: &mut tally_range::LogBatch) {
        let done = self.unflushed.partition_point(|(number, _)| *number <= batch);
        let newest = self.unflushed.drain(..done).next_back();
        if let Some((_, count)) = newest {
            self.record.flushed = count;
            self.save_in_log(log);
        }
    }
}

impl Contents {
    /// Whether the log has dropped entries that the engine's state of their range lacks.
    fn has_gap(&self) -> bool {
        let bases = Map::from_iter(self.logs.iter().map(|(range, log)| (*range, log.base.index)));
        let lags = |state: &RangeState| {
            bases.get(&state.descriptor.id).is_some_and(|base| state.applied.index < *base)
        };
        self.states.iter().any(lags)
    }

    /// Empties a store of format 9 that was initialised, and never heard that its cluster was
    /// founded. It has served no client.
    fn discard(&mut self, log: &dyn Log, engine: &dyn Engine) -> Result<()> {
        let resets = self.logs.iter_mut().map(|(range, stored)| {
            *stored = StoredLog { hard_state: stored.hard_state.clone(), ..StoredLog::default() };
            (*range, LogWrite::Reset(stored.base))
        });
        let ranges = self.states.drain(..).map(|state| state.descriptor);
        let removals =
            ranges.flat_map(|it| [Write::Clear(it.span.clone()), Write::State(it.id, None)]);
        engine.write(&removals.collect::<Vec<_>>())?;
        engine.flush()?;
        log.write(&resets.collect::<Vec<_>>(), true)
    }
}

fn take_record<T>(mut all: Vec<(RangeId, T)>) -> (Option<T>, Vec<(RangeId, T)>) {
    let place = all.iter().position(|(range, _)| *range == STORE_RECORD);
    (place.map(|place| all.remove(place).1), all)
}

/// What shows that the store has forgotten something, if anything does.
fn find_loss(
    log: Option<&LogRecord>,
    engine: Option<EngineRecord>,
    proof: Proof,
    config: &Config,
) -> Option<&'static str> {
    let Some(EngineRecord { mark, .. }) = engine else {
        return log.map(|_| "the engine is missing");
    };
    let Some(log) = log else {
        if mark.count > 0 || config.sealed > 0 {
            return Some("the log is missing");
        }
        // A store that has never run must found no second cluster, so it must be the node's first.
        if config.boot_token.and_then(BootToken::last_vouched).is_some() {
            return Some(OLDER_THAN_TOKEN);
        }
        return (config.is_copy || config.has_moved).then_some("the store is a copy");
    };
    if config.is_copy {
        Some("the store is an old copy")
    } else if config.has_moved && proof != Proof::Current {
        Some("the store last ran at another address, and so may be a clone")
    } else if proof == Proof::Behind {
        Some(OLDER_THAN_TOKEN)
    } else if log.has_made(mark) == Some(false) || log.mark.count < config.sealed {
        Some("the log is older than the rest of the store")
    } else if mark.count < log.flushed {
        Some("the engine is older than the log")
    } else {
        None
    }
}
