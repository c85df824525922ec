//! The log's files in a folder of the file system.
//!
//! ```text
//! SEGMENTS             SEGMENTS.copy                   the manifest
//! 00000007.segment     mirror/00000007.segment.copy    a file of segments
//! ```
//!
//! Writes go past the page cache (`O_DIRECT`) where the file system allows that, and each is durable
//! when it ends (`O_DSYNC`).

use std::{
    fs,
    io::{self, ErrorKind},
    num::NonZero,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::Errno,
};
use tally_storage::{Error, File, FileAccess, FileKind, FileName, Folder, PAGE, Result};

use tally_system::reserve::{Need, RESERVE, is_no_space};

use super::aio;

const MANIFEST: &str = "SEGMENTS";
const SEGMENT: &str = ".segment";
const COPY: &str = ".copy";
pub const MIRROR: &str = "mirror";

pub struct DiskFolder {
    own: PathBuf,
    mirror: PathBuf,
}

pub struct DiskFile {
    file: fs::File,
    path: PathBuf,
    access: FileAccess,
}

/// Whether a file in the log's own folder has a name that only this format uses.
pub fn is_own(name: &str) -> bool {
    name.starts_with(MANIFEST) || name.ends_with(SEGMENT)
}

fn failed(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Io(format!("{}: {error}", path.display()))
}

/// Takes a file that is missing for none.
pub fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// The names of the files in a folder, which may be missing.
pub fn names_in(dir: &Path) -> Result<Vec<String>> {
    let files = if_there(fs::read_dir(dir)).map_err(failed(dir))?.into_iter().flatten();
    let names = files.map(|file| Ok(file?.file_name().to_string_lossy().into_owned()));
    names.collect::<io::Result<_>>().map_err(failed(dir))
}

impl DiskFolder {
    pub fn new(dir: &Path) -> Self {
        Self::mirrored_in(dir, &dir.join(MIRROR))
    }

    pub fn mirrored_in(dir: &Path, mirror: &Path) -> Self {
        Self { own: dir.into(), mirror: mirror.into() }
    }

    fn path(&self, name: FileName) -> PathBuf {
        match (name.kind, name.is_mirror) {
            (FileKind::Manifest, false) => self.own.join(MANIFEST),
            (FileKind::Manifest, true) => self.own.join(format!("{MANIFEST}{COPY}")),
            (FileKind::Segment(number), false) => self.own.join(format!("{number:08}{SEGMENT}")),
            (FileKind::Segment(number), true) => {
                self.mirror.join(format!("{number:08}{SEGMENT}{COPY}"))
            }
        }
    }

    fn make(&self, path: &Path, bytes: u64) -> io::Result<()> {
        let parent = path.parent().expect("it is in the log's folder");
        if !parent.try_exists()? {
            fs::DirBuilder::new().recursive(true).create(parent)?;
            fs::File::open(&self.own)?.sync_all()?;
        }
        if_there(fs::remove_file(path))?;
        let file = fs::File::create_new(path)?;
        match fallocate(&file, FallocateFlags::empty(), 0, bytes) {
            Err(Errno::OPNOTSUPP) => file.set_len(bytes)?,
            allocated => allocated?,
        }
        file.sync_all()?;
        fs::File::open(parent)?.sync_all()
    }
}

impl Folder for DiskFolder {
    type File = DiskFile;

    fn list(&self) -> Result<Vec<FileName>> {
        let kind = |name: &str| match name.split_once('.').map_or(name, |(stem, _)| stem) {
            MANIFEST => Some(FileKind::Manifest),
            number => number.parse().ok().map(FileKind::Segment),
        };
        let mut found = Vec::new();
        for dir in [&self.own, &self.mirror] {
            for name in names_in(dir)? {
                let copies = kind(&name).into_iter().flat_map(FileKind::copies);
                found.extend(copies.filter(|copy| self.path(*copy) == dir.join(&name)));
            }
        }
        Ok(found)
    }

    fn open(&self, name: FileName, access: FileAccess) -> Result<Option<DiskFile>> {
        let (path, writes) = (self.path(name), access == FileAccess::Write);
        let open = |flags| {
            let flags = if writes { flags | libc::O_DSYNC } else { flags };
            fs::File::options().read(!writes).write(writes).custom_flags(flags).open(&path)
        };
        let opened = match open(if access == FileAccess::Cached { 0 } else { libc::O_DIRECT }) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => open(0),
            opened => opened,
        };
        let file = if_there(opened).map_err(failed(&path))?;
        Ok(file.map(|file| DiskFile { file, path, access }))
    }

    fn create(&self, name: FileName, bytes: u64) -> Result<DiskFile> {
        let path = self.path(name);
        let make = || self.make(&path, bytes).map_err(failed(&path));
        RESERVE.write((path.parent().unwrap_or(&self.own), bytes), Need::Vital, make)?;
        self.open(name, FileAccess::Write)?.ok_or_else(|| failed(&path)(ErrorKind::NotFound.into()))
    }

    fn remove(&self, name: FileName) -> Result<()> {
        let path = self.path(name);
        if_there(fs::remove_file(&path)).map(drop).map_err(failed(&path))
    }

    fn write(&self, files: &[DiskFile], bytes: &[u8], offset: u64) -> Result<()> {
        let write = |files: &[DiskFile]| {
            let written = aio::write_all(files.iter().map(|copy| &copy.file), bytes, offset);
            written.map_err(|(which, error)| failed(&files[which].path)(error))
        };
        match write(files) {
            // The manifest has grown, or the file system never writes in place.
            Err(error) if is_no_space(&error) => files.chunks(1).try_for_each(|copy| {
                RESERVE.write((&copy[0].path, bytes.len() as u64), Need::Vital, || write(copy))
            }),
            written => written,
        }
    }

    fn room(&self) -> u64 {
        RESERVE.spare()
    }
}

impl File for DiskFile {
    fn bytes(&self) -> Result<u64> {
        Ok(self.file.metadata().map_err(failed(&self.path))?.len())
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let mut filled = 0;
        // A direct read that ends amid a page has met the end of the file, and the next would be refused.
        while filled < buffer.len() && (self.access == FileAccess::Cached || filled % PAGE == 0) {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(failed(&self.path)(error)),
            }
        }
        Ok(filled)
    }

    fn prefetch(&self, offset: u64, bytes: u64) {
        _ = fadvise(&self.file, offset, NonZero::new(bytes), Advice::WillNeed);
    }
}
