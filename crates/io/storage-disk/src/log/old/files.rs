//! An old log's files and their mirrors.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use tally_storage::{PAGE, Result};

use super::{
    batch::{Batch, file_header},
    trailer_of,
};
use crate::{
    io_error,
    log::folder::{MIRROR, if_there, names_in},
};

pub const REWRITTEN: &str = ".rewrite";
pub const APPENDED: &str = ".raftlog";

/// What the trailer of a batch must have. The batches that a purge wrote have no trailer.
pub type Secret = Option<[u8; 8]>;

/// The files of one kind that are there or have a mirror.
pub struct Queue {
    dir: PathBuf,
    suffix: &'static str,
    /// Oldest first.
    pub numbers: Vec<u64>,
}

/// A file and its mirror. Either may be missing.
pub struct Copies {
    pub own: Option<Vec<u8>>,
    pub mirror: Vec<u8>,
    /// Where the first batch starts.
    pub start: usize,
    pub signature: u32,
    /// Why some pages have been taken for zeros.
    pub read_failure: Option<String>,
}

impl Queue {
    pub fn list(dir: &Path, suffix: &'static str) -> Result<Self> {
        let number = |name: &String| {
            let stem = name.trim_end_matches(".copy").strip_suffix(suffix)?;
            stem.parse().ok().filter(|_| stem.len() == 16)
        };
        let names = [names_in(dir)?, names_in(&dir.join(MIRROR))?];
        let mut numbers = Vec::from_iter(names.iter().flatten().filter_map(number));
        numbers.sort_unstable();
        numbers.dedup();
        Ok(Self { dir: dir.into(), suffix, numbers })
    }

    pub fn read(&self, number: u64) -> Result<Copies> {
        let (name, mut read_failure) = (format!("{number:016}{}", self.suffix), None);
        let own = read(&self.dir.join(&name), &mut read_failure)?;
        let mirror = self.dir.join(MIRROR).join(name + ".copy");
        let mirror = read(&mirror, &mut read_failure)?.unwrap_or_default();
        let header = own.iter().chain([&mirror]).find_map(|bytes| file_header(bytes, number));
        let (start, signature) = header.unwrap_or((0, number as u32));
        Ok(Copies { own, mirror, start, signature, read_failure })
    }
}

/// A file's bytes, with zeros in the pages that cannot be read.
fn read(path: &Path, failure: &mut Option<String>) -> Result<Option<Vec<u8>>> {
    let Some(file) = if_there(File::open(path)).map_err(io_error)? else { return Ok(None) };
    let mut bytes = vec![0; file.metadata().map_err(io_error)?.len() as usize];
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (offset, page) in (0..).step_by(PAGE).zip(bytes.chunks_mut(PAGE)) {
            if let Err(error) = file.read_exact_at(page, offset as u64) {
                page.fill(0);
                *failure = Some(format!("{}: {error}", path.display()));
            }
        }
    }
    Ok(Some(bytes))
}

impl Copies {
    /// The better copy of each batch, in order.
    pub fn batches(&self, secret: Secret) -> Vec<Batch<'_>> {
        let both = self.own.iter().chain([&self.mirror]);
        let mut all: Vec<_> = both.flat_map(|it| batches_in(it, self.signature, secret)).collect();
        all.sort_by_key(|batch| (batch.start, !batch.is_sound));
        all.dedup_by(|next, kept| next.start < kept.end);
        all
    }
}

fn batches_in(bytes: &[u8], signature: u32, secret: Secret) -> Vec<Batch<'_>> {
    let (mut batches, mut from) = (Vec::new(), 0);
    while let Some(batch) = Batch::find(bytes, from, signature) {
        let is_ours = secret.is_none() || trailer_of(&batch).map(|it| it.secret) == secret;
        from = if is_ours { batch.end } else { batch.start + 1 };
        batches.extend(is_ours.then_some(batch));
    }
    batches
}
