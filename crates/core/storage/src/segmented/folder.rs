//! What the log needs of a file system.

use std::ops::{Deref, DerefMut};

use crate::Result;

/// The largest block of any disk. Buffers for direct I/O start at a multiple of it.
pub const PAGE: usize = 4 << 10;

/// What a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileKind {
    /// It lists the segments.
    Manifest,
    /// It holds one segment after another, and has this number.
    Segment(u32),
}

/// One of the two copies of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    /// The file.
    pub kind: FileKind,
    /// Whether this is the second copy.
    pub is_mirror: bool,
}

impl FileKind {
    /// The first copy, and then the second.
    pub fn copies(self) -> [FileName; 2] {
        [false, true].map(|is_mirror| FileName { kind: self, is_mirror })
    }
}

/// How a file is to be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// For reads of any alignment, through a cache that may have older contents than the disk.
    Cached,
    /// For reads of whole pages from the disk itself.
    Direct,
    /// For [`Folder::write`].
    Write,
}

/// The files of one log.
pub trait Folder: Send + Sync {
    /// An open file.
    type File: File;

    /// The files that are there, in any order.
    fn list(&self) -> Result<Vec<FileName>>;

    /// Opens a file, unless it is missing.
    fn open(&self, name: FileName, access: Access) -> Result<Option<Self::File>>;

    /// Makes a file of this length for writing, in place of any of its name. The name is durable.
    fn create(&self, name: FileName, bytes: u64) -> Result<Self::File>;

    /// Removes a file, if it is there. A power cut may bring it back.
    fn remove(&self, name: FileName) -> Result<()>;

    /// Writes the same whole blocks to all the files at once, and makes them durable. Until it returns, a
    /// power cut may leave any sector of any of the files old or new.
    fn write(&self, files: &[Self::File], bytes: &[u8], offset: u64) -> Result<()>;

    /// How many bytes the disk can spare for files that are not needed yet.
    fn room(&self) -> u64 {
        u64::MAX
    }
}

/// An open file of a [`Folder`].
pub trait File: Send {
    /// Its length.
    fn bytes(&self) -> Result<u64>;

    /// Fills `buffer`, or as much of it as the file has, and returns how much that is.
    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize>;

    /// Says that these bytes will soon be read.
    fn prefetch(&self, offset: u64, bytes: u64);
}

pub fn remove_both(folder: &impl Folder, kind: FileKind) -> Result<()> {
    kind.copies().into_iter().try_for_each(|name| folder.remove(name))
}

/// Bytes that start at a multiple of [`PAGE`] in memory.
#[derive(Default)]
pub struct Pages {
    memory: Vec<u8>,
    start: usize,
    length: usize,
}

impl Pages {
    pub fn zeroed(length: usize) -> Self {
        let memory = vec![0; length + PAGE];
        Self { start: memory.as_ptr().align_offset(PAGE), memory, length }
    }

    /// Takes a new length, and any contents. It keeps its memory unless that is far too much.
    pub fn reuse(&mut self, length: usize) {
        let room = self.memory.len().saturating_sub(PAGE);
        if length > room || room > (4 * length).max(2 << 20) {
            *self = Self::zeroed(length.next_power_of_two());
        }
        self.length = length;
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..][..self.length]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..][..self.length]
    }
}
