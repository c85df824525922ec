//! A reserve of disk space, held as one file on each volume, like CockroachDB's ballast.
//!
//! Nobody has to delete ours. A write that finds no space shortens the file by about what it needs, and is tried
//! again. What it leaves is taken back at once. So a program that goes on filling the volume gets only what
//! it snatches in between, and only [vital](Need::Vital) writes can lose it the whole reserve.
//!
//! Left out: a reserve of inodes. A file system that cannot allocate ahead, such as ZFS, holds nothing, and its
//! reserve is only a threshold.

use std::{
    fmt::Display,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, Mode, OFlags, fallocate, statvfs},
    io::Errno,
};

/// The name of the file.
pub const FILE: &str = "reserve";

const BLOCK: u64 = 4 << 10;
/// The file grows by this much at a time, since a write that needs it waits meanwhile.
const GROWTH_BYTES: u64 = 32 << 20;
/// A volume with this much free besides what is wanted of it needs no care.
const PLENTY_BYTES: u64 = 64 << 20;

/// The process's reserve. It takes no space until it is [kept](Reserve::keep).
pub static RESERVE: Reserve = Reserve::new();

/// How far a write may go into the reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It may take none.
    None,
    /// The node could do without it, so it leaves half.
    Optional,
    /// It can wait for room, so it leaves three eighths.
    Patient,
    /// It may take all.
    Vital,
}

/// One volume, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// Its size.
    pub capacity: u64,
    /// Its free space, and what is held.
    pub free: u64,
    /// The size of its reserve. Seven eighths are held, so a volume that fills is soon clearly below this.
    pub reserve: u64,
}

/// See the [module](self).
pub struct Reserve {
    volumes: Mutex<Vec<Volume>>,
    /// How many writes may be about to use space that was given up for them.
    writers: AtomicUsize,
    spare: AtomicU64,
    optional: AtomicU64,
}

struct Volume {
    device: u64,
    dir: PathBuf,
    reserve: u64,
}

/// Whether an error says that a volume is full. Some come from libraries, as text.
pub fn is_no_space(error: &impl Display) -> bool {
    let text = error.to_string();
    ["No space left on device", "uota exceeded"].iter().any(|it| text.contains(it))
}

/// Fails if `dir` has no room for so many bytes, for the sake of a write that must not be the one to find out.
pub fn probe(dir: &Path, bytes: u64) -> io::Result<()> {
    if statvfs(dir).is_ok_and(|it| it.f_bavail * it.f_frsize >= bytes + PLENTY_BYTES) {
        return Ok(());
    }
    let file = rustix::fs::open(dir, OFlags::TMPFILE | OFlags::WRONLY, Mode::WUSR);
    match file.and_then(|file| fallocate(file, FallocateFlags::empty(), 0, bytes)) {
        Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
        _ => Ok(()),
    }
}

impl Reserve {
    const fn new() -> Self {
        let (spare, optional) = (AtomicU64::new(u64::MAX), AtomicU64::new(u64::MAX));
        Self { volumes: Mutex::new(Vec::new()), writers: AtomicUsize::new(0), spare, optional }
    }

    /// Adds the volumes of those `dirs` that exist. Each has its file in the first that lies on it, and
    /// begins with the reserve that an earlier process left there.
    pub fn cover(&self, dirs: &[PathBuf]) {
        let mut volumes = self.volumes.lock();
        for dir in dirs {
            if let Ok(device) = fs::metadata(dir).map(|it| it.dev())
                && volumes.iter().all(|it| it.device != device)
            {
                let volume = Volume { device, dir: dir.clone(), reserve: 0 };
                volumes.push(Volume { reserve: volume.held().div_ceil(7) * 8, ..volume });
            }
        }
    }

    /// Takes a step towards holding each volume's reserve, and returns the volume that has the least of itself to
    /// spare. `size` gives a reserve from the volume's capacity and the reserve that it has had.
    pub fn keep(&self, size: impl Fn(u64, u64) -> u64) -> Option<Space> {
        let mut volumes = self.volumes.lock();
        let may_crowd = self.writers.load(Relaxed) == 0;
        let spaces = volumes.iter_mut().filter_map(|it| it.keep(&size, may_crowd).ok());
        let spaces = Vec::from_iter(spaces);
        let least = |floor: fn(u64) -> u64| {
            let kept = spaces.iter().filter(|it| it.reserve > 0);
            kept.map(|it| it.free.saturating_sub(floor(it.reserve))).min().unwrap_or(u64::MAX)
        };
        self.spare.store(least(|all| all), Relaxed);
        self.optional.store(least(|all| all / 2), Relaxed);
        let share = |it: &Space| (it.free as f64 - it.reserve as f64) / it.capacity as f64;
        spaces.into_iter().min_by(|a, b| share(a).total_cmp(&share(b)))
    }

    /// Whether any volume has a reserve.
    pub fn is_kept(&self) -> bool {
        self.volumes.lock().iter().any(|it| it.reserve > 0)
    }

    /// What every volume lately had free besides its reserve.
    pub fn spare(&self) -> u64 {
        self.spare.load(Relaxed)
    }

    /// How much [optional](Need::Optional) work may write. That leaves the reserve alone until nothing else is left.
    pub fn room_for_optional(&self) -> u64 {
        Some(self.spare()).filter(|it| *it > 0).unwrap_or_else(|| self.optional.load(Relaxed))
    }

    /// Runs a `write` of about so many `bytes` in `dir`. Each time that it finds no space, it is given
    /// more of the reserve, and run again.
    pub fn write<T, E: Display>(
        &self,
        (dir, bytes): (&Path, u64),
        need: Need,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let on_volume = |act: &dyn Fn(&Volume) -> io::Result<bool>| {
            let device = dir.ancestors().find_map(|it| fs::metadata(it).ok()).map(|it| it.dev());
            let volumes = self.volumes.lock();
            volumes.iter().any(|it| Some(it.device) == device && act(it).unwrap_or(false))
        };
        let (mut step, mut has_given) = (bytes.next_multiple_of(BLOCK).max(BLOCK), false);
        self.writers.fetch_add(1, Relaxed);
        let result = loop {
            match write() {
                Err(error) if is_no_space(&error) && on_volume(&|it| it.give(step, need)) => {
                    // What was given before is still free, unless another program has taken it.
                    (step, has_given) = (step + step / 8 / BLOCK * BLOCK + BLOCK, true);
                }
                result => break result,
            }
        };
        if self.writers.fetch_sub(1, Relaxed) == 1 && has_given {
            on_volume(&|it| it.take_back());
        }
        result
    }
}

impl Volume {
    /// What the file holds. One that was copied may have holes, and so holds nothing that it could give.
    fn held(&self) -> u64 {
        let file = fs::metadata(self.dir.join(FILE)).ok();
        file.filter(|it| it.blocks() * 512 >= it.len()).map_or(0, |it| it.len())
    }

    fn wanted(&self) -> u64 {
        self.reserve / 8 * 7 / BLOCK * BLOCK
    }

    fn open(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(self.dir.join(FILE))
    }

    /// Unless it `may_crowd` other writes, it takes space only where there is plenty.
    fn keep(&mut self, size: impl Fn(u64, u64) -> u64, may_crowd: bool) -> io::Result<Space> {
        let (volume, held) = (statvfs(&self.dir)?, self.held());
        let capacity = volume.f_blocks * volume.f_frsize;
        // Some file systems do not say how large they are.
        if capacity == 0 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        self.reserve = size(capacity, self.reserve);
        let mut available = volume.f_bavail * volume.f_frsize;
        if held > self.wanted() {
            self.open()?.set_len(self.wanted())?;
        } else if held < self.wanted() && (may_crowd || available > PLENTY_BYTES + GROWTH_BYTES) {
            // A quota does not show in the free space.
            if self.take_back().is_err_and(|error| is_no_space(&error)) {
                available = 0;
            }
        }
        Ok(Space { capacity, free: available + held, reserve: self.reserve })
    }

    /// Lengthens the file by as much as there is room for, up to one step. Returns whether it has.
    fn take_back(&self) -> io::Result<bool> {
        // What is freed on a volume that root has filled shows only among the blocks that are kept for root.
        let (held, free) = (self.held(), statvfs(&self.dir).map(|it| it.f_bfree * it.f_frsize)?);
        let mut more =
            self.wanted().saturating_sub(held).min(GROWTH_BYTES).min(free) / BLOCK * BLOCK;
        while more > 0 {
            let file = self.open()?;
            file.set_len(held)?;
            match fallocate(&file, FallocateFlags::empty(), held, more) {
                Err(_) if self.held() > held => return Ok(true),
                Err(Errno::NOSPC | Errno::DQUOT) if more > BLOCK => {
                    more = (more / 8).next_multiple_of(BLOCK);
                }
                taken => return Ok(taken.map(|()| true)?),
            }
        }
        Ok(false)
    }

    /// Shortens the file, if `need` allows. Returns whether it has.
    fn give(&self, bytes: u64, need: Need) -> io::Result<bool> {
        let held = self.held();
        let floor = match need {
            Need::None => held,
            Need::Optional => self.reserve / 2,
            Need::Patient => self.reserve / 8 * 3,
            Need::Vital => 0,
        };
        let left = held.saturating_sub(bytes).max(floor.next_multiple_of(BLOCK));
        if left < held {
            self.open()?.set_len(left)?;
        }
        Ok(left < held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn held(dir: &Path) -> u64 {
        fs::metadata(dir.join(FILE)).unwrap().len()
    }

    fn of_8_mib(dir: &Path) -> Reserve {
        let reserve = Reserve::new();
        reserve.cover(&[dir.join("missing"), dir.into(), dir.join(".")]);
        assert_eq!(reserve.keep(|_, _| 8 * MIB).unwrap().reserve, 8 * MIB);
        assert_eq!((reserve.volumes.lock().len(), held(dir)), (1, 7 * MIB));
        reserve
    }

    /// The whole MiB that were held at each try of a write of 1 MiB that never finds space.
    fn tries(reserve: &Reserve, dir: &Path, need: Need) -> Vec<u64> {
        let mut tries = Vec::new();
        let write = || {
            tries.push(held(dir) / MIB);
            Err::<(), _>(io::Error::from(Errno::NOSPC))
        };
        assert!(reserve.write((dir, MIB), need, write).is_err());
        tries
    }

    #[test]
    fn a_write_is_given_ever_more_as_far_as_its_need_allows_and_the_rest_is_taken_back() {
        let dir = tempfile::tempdir().unwrap();
        let reserve = of_8_mib(dir.path());
        assert_eq!(tries(&reserve, dir.path(), Need::None), [7]);
        assert_eq!(tries(&reserve, dir.path(), Need::Optional), [7, 6, 4, 4]);
        assert_eq!(tries(&reserve, dir.path(), Need::Patient), [7, 6, 4, 3, 3]);
        assert_eq!(tries(&reserve, dir.path(), Need::Vital), [7, 6, 4, 3, 2, 0, 0]);
        assert_eq!(held(dir.path()), 7 * MIB);
    }

    #[test]
    fn no_other_failure_is_tried_again() {
        let dir = tempfile::tempdir().unwrap();
        let (reserve, mut tries) = (of_8_mib(dir.path()), 0);
        let write = || {
            tries += 1;
            Err::<(), _>(io::Error::from(Errno::IO))
        };
        assert!(reserve.write((dir.path(), MIB), Need::Vital, write).is_err());
        assert_eq!(tries, 1);
    }

    #[test]
    fn the_file_follows_its_setting_and_is_made_again_if_it_was_deleted_or_has_holes() {
        let dir = tempfile::tempdir().unwrap();
        let (path, first) = (dir.path().join(FILE), of_8_mib(dir.path()));
        let is_whole = || fs::metadata(&path).unwrap().blocks() * 512 >= 7 * MIB;
        fs::remove_file(&path).unwrap();
        first.keep(|_, had| had);
        assert!(is_whole());
        File::create(&path).unwrap().set_len(7 * MIB).unwrap();
        first.keep(|_, had| had);
        assert!(is_whole());

        let next = Reserve::new();
        next.cover(&[dir.path().into()]);
        assert_eq!(next.keep(|_, had| had).unwrap().reserve, 8 * MIB);
        next.keep(|_, _| 0);
        assert!(held(dir.path()) == 0 && !next.is_kept());
    }
}
