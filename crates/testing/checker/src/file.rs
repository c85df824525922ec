//! Histories on disk: a magic line, then blocks of events, each behind its length and checksum.

use std::{
    fs::File,
    hash::BuildHasher,
    io::{self, Read, Seek, SeekFrom, Write},
    iter,
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use foldhash::quality::FixedState;
use rayon::prelude::*;

use crate::{
    Event, Op, Report,
    block::{Block, Timed, unpack},
    identity::{self, Mention},
    replay::Replay,
    spill::{Load, Spill},
    step::Step,
    survey::Survey,
};

const MAGIC: &[u8; 18] = b"tallydb history 1\n";
const BLOCK_BYTES: usize = 256 << 10;
/// Recorders wait for the disk only when it is this many blocks behind.
const QUEUED_BLOCKS: usize = 1024;

/// How many blocks one thread surveys at a time.
const BLOCKS_PER_TASK: usize = 64;
/// Steps are sorted a window at a time: 2^26 ns is 67 ms, or 60,000 steps under full load.
const WINDOW_BITS: u32 = 26;
/// How many windows are being sorted while as many are replayed.
const WINDOWS_AHEAD: usize = 32;

impl Timed for Event {
    fn times(&mut self) -> [Option<&mut u64>; 3] {
        let timestamp = match &mut self.op {
            Op::Read { timestamp, .. } => Some(timestamp),
            Op::Transfer { answer: Ok(outcome), .. } => Some(&mut outcome.timestamp),
            _ => None,
        };
        [Some(&mut self.start), Some(&mut self.end), timestamp]
    }
}

/// A history being written, by a thread of its own so that recorders never touch the disk.
pub struct HistoryFile {
    blocks: SyncSender<Vec<u8>>,
    writer: JoinHandle<io::Result<()>>,
}

impl HistoryFile {
    /// Starts a history in an empty file.
    pub fn new(mut file: File) -> io::Result<Self> {
        file.write_all(MAGIC)?;
        let (blocks, queue) = sync_channel::<Vec<u8>>(QUEUED_BLOCKS);
        let writer = thread::Builder::new().name("history".into()).spawn(move || {
            for first in &queue {
                for block in iter::once(first).chain(queue.try_iter()) {
                    let length = u32::try_from(block.len()).map_err(io::Error::other)?;
                    let header = [length.to_le_bytes(), crc32fast::hash(&block).to_le_bytes()];
                    file.write_all(header.as_flattened())?;
                    file.write_all(&block)?;
                }
                // The system would write half a minute's worth at once, and stall a lab on this
                // disk.
                file.sync_data()?;
            }
            Ok(())
        })?;
        Ok(Self { blocks, writer })
    }

    /// Makes a recorder, for one thread.
    pub fn recorder(&self) -> Recorder {
        Recorder { block: Block::default(), blocks: self.blocks.clone() }
    }

    /// Waits until every recorder has been dropped, and all is written.
    pub fn finish(self) -> io::Result<()> {
        drop(self.blocks);
        self.writer.join().expect("the history's writer does not panic")
    }
}

/// Adds events to a [`HistoryFile`]. The last of them are sent when it is dropped.
pub struct Recorder {
    block: Block,
    blocks: SyncSender<Vec<u8>>,
}

impl Recorder {
    /// Adds one event.
    pub fn record(&mut self, event: Event) {
        self.block.push(event);
        if self.block.bytes.len() >= BLOCK_BYTES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        // The writer goes only after an error, which `finish` reports.
        let _ = self.blocks.send(self.block.bytes.clone());
        self.block.clear();
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.flush();
    }
}

/// Adds the events of another history, which is `length` bytes long, to the finished one in `file`.
pub fn append(mut file: &File, other: impl Read, length: u64) -> io::Result<()> {
    let (mut other, mut magic) = (other.take(length), [0; MAGIC.len()]);
    other.read_exact(&mut magic)?;
    if magic != *MAGIC {
        return Err(damaged(0));
    }
    file.seek(SeekFrom::End(0))?;
    io::copy(&mut other, &mut file)?;
    if other.limit() > 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

/// Checks the history in `file`. It needs about twice the file's size in `scratch`, a directory.
pub fn check_file(file: &File, scratch: &Path) -> io::Result<Report> {
    let places = find_blocks(file)?;
    let (steps, mentions) = (Spill::<Step>::new(scratch)?, Spill::<Mention>::new(scratch)?);
    let merge = |mut all: Survey, more| {
        all.absorb(more);
        Ok::<_, io::Error>(all)
    };

    let shards = places.len().div_ceil(BLOCKS_PER_TASK) as u64;
    let surveys = places.par_chunks(BLOCKS_PER_TASK).map(|places| {
        let (mut survey, mut by_time, mut by_id) = <(Survey, Load, Load)>::default();
        for place in places {
            unpack(&place.read(file)?, |event| {
                survey.take(
                    event,
                    |step| by_time.push(step.timestamp >> WINDOW_BITS, step),
                    |said| by_id.push(FixedState::default().hash_one(said.id.id) % shards, said),
                );
            })?;
        }
        steps.add(by_time).and(mentions.add(by_id)).map(|()| survey)
    });
    let mut survey = surveys.try_reduce(Survey::default, merge)?;

    let inherited = survey.baseline.is_some();
    let surveys = mentions.buckets().into_par_iter().map(|shard| {
        let mut by_time = Load::default();
        let step = |step: Step| by_time.push(step.timestamp >> WINDOW_BITS, step);
        let survey = identity::resolve(mentions.take(shard)?, inherited, step);
        steps.add(by_time).map(|()| survey)
    });
    survey.absorb(surveys.try_reduce(Survey::default, merge)?);
    drop(mentions);

    replay(Replay::new(survey), &steps)
}

/// Visits every event of the history in `file`, in no set order.
pub fn read_file(file: &File, mut visit: impl FnMut(Event)) -> io::Result<()> {
    find_blocks(file)?.iter().try_for_each(|place| unpack(&place.read(file)?, &mut visit))
}

/// Replays on one core, while the others read, sort and free the windows around it.
fn replay(mut replay: Replay, steps: &Spill<Step>) -> io::Result<Report> {
    let sorted = |&window: &u64| {
        let mut steps = steps.take(window)?;
        steps.sort_unstable_by_key(Step::order);
        Ok(steps)
    };
    let mut ready: Vec<Vec<Step>> = Vec::new();
    for windows in steps.buckets().chunks(WINDOWS_AHEAD).chain([[].as_slice()]) {
        let ((), next) = rayon::join(
            || ready.iter().flatten().for_each(|step| replay.take(step)),
            || windows.par_iter().map(sorted).collect::<io::Result<_>>(),
        );
        let done = std::mem::replace(&mut ready, next?);
        rayon::spawn(move || drop(done));
    }
    Ok(replay.finish())
}

/// Where a block is, and what it should hash to.
struct Place {
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Place {
    fn read(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.length as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        if crc32fast::hash(&bytes) != self.checksum {
            return Err(damaged(self.offset));
        }
        Ok(bytes)
    }
}

fn find_blocks(file: &File) -> io::Result<Vec<Place>> {
    let mut magic = [0; MAGIC.len()];
    if file.read_exact_at(&mut magic, 0).is_err() || magic != *MAGIC {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "this is not a history"));
    }
    let (mut places, mut offset, end) = (Vec::new(), MAGIC.len() as u64, file.metadata()?.len());
    while offset < end {
        let mut header = [[0; 4]; 2];
        file.read_exact_at(header.as_flattened_mut(), offset).map_err(|_| damaged(offset))?;
        let [length, checksum] = header.map(u32::from_le_bytes);
        places.push(Place { offset: offset + 8, length, checksum });
        offset += 8 + u64::from(length);
    }
    if offset > end { Err(damaged(end)) } else { Ok(places) }
}

fn damaged(offset: u64) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the history is damaged near byte {offset}"))
}
