//! Histories on disk: a magic line, then blocks of events, each behind its length and checksum.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    iter,
    os::unix::fs::FileExt,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

use crate::{
    Event, Op,
    block::{Block, Timed, unpack},
};

const MAGIC: &[u8; 18] = b"tallydb history 1\n";
const BLOCK_BYTES: usize = 256 << 10;
/// Recorders wait for the disk only when it is this many blocks behind.
const QUEUED_BLOCKS: usize = 1024;

impl Timed for Event {
    #[inline]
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
    #[inline(always)]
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

/// Visits every event of the history in `file`, in no set order.
pub fn read_file(file: &File, mut visit: impl FnMut(Event)) -> io::Result<()> {
    find_blocks(file)?.iter().try_for_each(|place| place.unpack(file, &mut visit))
}

/// Where a block is, and what it should hash to.
pub struct Place {
    offset: u64,
    length: u32,
    checksum: u32,
}

impl Place {
    pub fn unpack(&self, file: &File, visit: impl FnMut(Event)) -> io::Result<()> {
        let mut bytes = vec![0; self.length as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        if crc32fast::hash(&bytes) != self.checksum {
            return Err(damaged(self.offset));
        }
        unpack(&bytes, visit)
    }
}

pub fn find_blocks(file: &File) -> io::Result<Vec<Place>> {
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
