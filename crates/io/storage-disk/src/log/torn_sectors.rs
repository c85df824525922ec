//! Power cuts that keep any choice of the unsynced sectors, all through the life of a log whose files
//! are new, filled ahead, and reused.

use std::{
    cell::RefCell, collections::BTreeMap, fs, io, ops::Range, os::unix::fs::MetadataExt,
    path::PathBuf, rc::Rc, thread,
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_storage::{Entry, Error, HardState, Log, LogPoint, LogWrite, Result};
use tally_types::RangeId;
use tempfile::TempDir;

use super::{
    DiskLog, LogOptions,
    batch::{Batch, file_header},
    files, mirror,
    space::SECTOR,
};
use crate::power_cuts::temporary;

const OPTIONS: LogOptions = LogOptions { file_bytes: 24 << 10 };
const RANGE: RangeId = RangeId(1);
const WRITES: u64 = 200;

/// Each file's contents, by its path within the log's folder.
type Image = BTreeMap<PathBuf, Vec<u8>>;

/// What has reached the disk, judging by the syncs of the thread that writes.
#[derive(Default)]
struct Platter {
    dir: PathBuf,
    /// By inode, since files are renamed.
    synced: BTreeMap<u64, Vec<u8>>,
    /// At the start of each sync, what was on the disk and what was in the page cache.
    moments: Vec<(Image, Image)>,
    fails_mirrors: bool,
}

impl Platter {
    fn look(&self) -> (Image, Image) {
        let (mut synced, mut cached) = <(Image, Image)>::default();
        for path in self.paths() {
            let name = path.strip_prefix(&self.dir).unwrap().to_owned();
            let (text, bytes) = (name.to_str().unwrap(), fs::read(&path).unwrap());
            let on_disk = match text.contains(".rewrite") || text.starts_with("FORMAT") {
                true => Some(&bytes),
                false => self.synced.get(&path.metadata().unwrap().ino()),
            };
            synced.insert(name.clone(), on_disk.cloned().unwrap_or_default());
            cached.insert(name, bytes);
        }
        (synced, cached)
    }

    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        let folders = [self.dir.clone(), self.dir.join("mirror")];
        let paths =
            folders.into_iter().flat_map(fs::read_dir).flatten().map(|it| it.unwrap().path());
        paths.filter(|path| path.is_file() && path.file_stem().is_some_and(|it| it != "SPARE"))
    }

    fn sync(&mut self, inode: u64) -> io::Result<()> {
        let path = self.paths().find(|path| path.metadata().unwrap().ino() == inode).unwrap();
        if self.fails_mirrors && path.starts_with(self.dir.join("mirror")) {
            return Err(io::Error::other("EIO"));
        }
        self.moments.push(self.look());
        self.synced.insert(inode, fs::read(path)?);
        Ok(())
    }
}

thread_local! {
    static WATCHED: RefCell<Option<Rc<RefCell<Platter>>>> = const { RefCell::new(None) };
}

/// Sees each sync that this thread asks for, and may fail it.
pub fn watch_sync(file: &fs::File) -> io::Result<()> {
    let Some(platter) = WATCHED.with_borrow(Clone::clone) else { return Ok(()) };
    platter.borrow_mut().sync(file.metadata()?.ino())
}

struct Watched {
    log: DiskLog,
    platter: Rc<RefCell<Platter>>,
    _dir: TempDir,
}

impl Watched {
    fn new() -> Self {
        let dir = temporary();
        let platter =
            Rc::new(RefCell::new(Platter { dir: dir.path().into(), ..Platter::default() }));
        WATCHED.set(Some(Rc::clone(&platter)));
        Self { log: DiskLog::open_with(&dir, OPTIONS).unwrap(), platter, _dir: dir }
    }

    /// Logs entry `index`, perhaps after some batches that are not synced. Returns its moments.
    fn append(&self, index: u64, rng: &mut SmallRng) -> Vec<(Image, Image)> {
        self.platter.borrow_mut().moments.clear();
        while rng.random_bool(0.3) {
            let commit = HardState { commit: index - 1, ..HardState::default() };
            self.log.write(&[(RANGE, LogWrite::HardState(commit))], false).unwrap();
        }
        // Some sectors are blank, and some are the same as those that they replace.
        let byte = rng.random_bool(0.15).then(|| [0, 7][rng.random_range(0..2)]);
        let data = (0..rng.random_range(0..6000)).map(|_| byte.unwrap_or_else(|| rng.random()));
        let entry = Entry { index, term: 1, data: Vec::from_iter(data).into(), ..Entry::default() };
        let truncate = LogWrite::Truncate(LogPoint { index: index - 1, term: 1 });
        self.log.write(&[(RANGE, LogWrite::Append(vec![entry])), (RANGE, truncate)], true).unwrap();
        if let Some(purge) = self.log.writer.lock().purge.take() {
            purge.join().unwrap().unwrap();
        }
        std::mem::take(&mut self.platter.borrow_mut().moments)
    }
}

/// The last index that a start finds, unless it says that the log may have forgotten something.
fn start(image: &Image, may_salvage: bool) -> Result<Option<u64>> {
    let (dir, new) = (temporary(), temporary());
    fs::create_dir(dir.path().join("mirror")).unwrap();
    image.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    let last_index =
        |log: DiskLog| Some(log.recover().unwrap().pop().map_or(0, |it| it.1.last_index));
    let start = || match DiskLog::open_with(&dir, OPTIONS) {
        Err(Error::Corrupt(_)) if may_salvage => {
            let is_whole = DiskLog::salvage(dir.path(), new.path(), RangeId(0))?;
            Ok(last_index(DiskLog::open_with(&new, OPTIONS)?).filter(|_| is_whole))
        }
        opened => opened.map(last_index),
    };
    thread::scope(|scope| scope.spawn(start).join().unwrap())
}

/// The newest file, and where its last batch lies.
fn last_batch(image: &Image) -> (PathBuf, Range<usize>) {
    let numbered = image.keys().filter_map(|name| Some((files::number(name, ".raftlog")?, name)));
    let (number, name) = numbered.max().unwrap();
    let (first, signature) = file_header(&image[name], number).unwrap();
    let at = |start| Batch::at(&image[name], start, signature);
    let last = std::iter::successors(at(first), |batch| at(batch.end)).last().unwrap();
    (name.clone(), last.start..last.end)
}

#[test]
fn no_choice_of_torn_sectors_is_taken_for_damage() {
    let (watched, rng) = (Watched::new(), &mut SmallRng::seed_from_u64(1));
    for index in 1..=WRITES {
        for (synced, cached) in watched.append(index, rng) {
            for share in [0.5, 0.85] {
                let mut image = cached.clone();
                for (name, bytes) in &mut image {
                    let mut old = synced[name].clone();
                    old.resize(bytes.len(), 0);
                    let sectors = bytes.chunks_mut(SECTOR).zip(old.chunks(SECTOR));
                    let lost = sectors.filter(|(new, old)| new != old && !rng.random_bool(share));
                    lost.for_each(|(new, old)| new.copy_from_slice(old));
                }
                let found = start(&image, false).unwrap().unwrap();
                assert!(
                    found == index || found == index - 1,
                    "{found} of {index} entries are left"
                );
            }
        }
    }
}

/// A file's length is kept apart from its sectors, and reaches the disk after them.
#[test]
fn no_file_that_has_its_new_sectors_and_its_old_length_is_taken_for_damage() {
    let (watched, rng) = (Watched::new(), &mut SmallRng::seed_from_u64(5));
    let first_start = std::mem::take(&mut watched.platter.borrow_mut().moments);
    let writes = (1..=WRITES).map(|index| (index - 1, watched.append(index, rng)));
    for (acknowledged, moments) in [(0, first_start)].into_iter().chain(writes) {
        for (synced, mut image) in moments {
            image.iter_mut().for_each(|(name, bytes)| bytes.truncate(synced[name].len()));
            assert!(start(&image, false).unwrap() >= Some(acknowledged));
        }
    }
}

#[test]
fn no_damage_to_an_acknowledged_batch_is_taken_for_a_torn_write() {
    let (watched, rng) = (Watched::new(), &mut SmallRng::seed_from_u64(2));
    for index in 1..=WRITES {
        watched.append(index, rng);
        let (synced, _) = watched.platter.borrow().look();
        let (file, batch) = last_batch(&synced);
        for harm in 0..6 {
            let at = [batch.start, rng.random_range(batch.clone())][rng.random_range(0..2)];
            let (in_length, bit) =
                (batch.start + rng.random_range(5..7), 1 << rng.random_range(0..8));
            let mut image = synced.clone();
            for (name, is_last_copy) in [(file.clone(), false), (mirror::path_of(&file), true)] {
                let bytes = image.get_mut(&name).unwrap();
                match harm {
                    0 => bytes[at..].fill(0),
                    1 => bytes[at..batch.end].fill(0),
                    2 => bytes[at..].fill_with(|| rng.random()),
                    3 => bytes.truncate(at),
                    4 => bytes[at] ^= bit,
                    _ => bytes[in_length] ^= bit,
                }
                let found = start(&image, is_last_copy).unwrap();
                assert!(found.is_none_or(|it| it == index), "harm {harm} hid entry {index}");
            }
        }
    }
}

#[test]
fn a_mirror_that_has_failed_does_not_say_where_the_log_ends() {
    let (watched, rng) = (Watched::new(), &mut SmallRng::seed_from_u64(3));
    watched.append(1, rng);
    watched.platter.borrow_mut().fails_mirrors = true;
    watched.append(2, rng);
    let (mut image, _) = watched.platter.borrow().look();
    let (file, batch) = last_batch(&image);
    image.get_mut(&file).unwrap()[batch.start..].fill(0);
    assert_eq!(start(&image, true).unwrap(), None);
}

#[test]
fn most_writes_sync_only_the_file_and_its_mirror() {
    let (watched, rng) = (Watched::new(), &mut SmallRng::seed_from_u64(4));
    let syncs = Vec::from_iter((1..=WRITES).map(|index| watched.append(index, rng).len()));
    // These files are so small that a quarter of the batches are the first or the last of theirs.
    for part in syncs.chunks(100) {
        assert!(part.iter().filter(|syncs| **syncs == 2).count() > 50, "{part:?}");
    }
}
