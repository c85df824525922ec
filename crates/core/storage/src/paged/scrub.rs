//! Scrubbing: reading the archive's files whole while the disk still has their history, and
//! uploading a bad one again.
//!
//! A file is a function of its slice, so any replica that has all of the slice can make the same
//! bytes. The digest in the range's log shows whether it has. So a repair changes no catalog and
//! needs no agreement.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tally_types::{
    ArchiveFault, Timestamp,
    testhooks::{Bug, planted, reached},
};

use super::{
    eviction::due,
    layout::{Layout, Partition},
    view::View,
};
use crate::{Answer, ArchiveFile, Error, Result};

/// The ids of the files that have just been found whole.
#[derive(Default)]
pub struct Verified(BTreeSet<u64>);

impl Verified {
    /// How far a partition may evict: up to the first file that has not been verified.
    pub fn limit(&self, partition: &Partition) -> Timestamp {
        let held = partition.catalog.held_files(&partition.span);
        let unverified = held.filter(|file| !self.0.contains(&file.id));
        unverified.map(|file| file.slice.after).min().unwrap_or(Timestamp::MAX)
    }
}

impl View {
    /// Answers [`Query::VerifyFiles`](crate::Query::VerifyFiles), for an eviction from `durable`.
    pub fn verify_files(
        &self,
        durable: &Layout,
        scrub: bool,
        verified: &Mutex<Verified>,
    ) -> Result<Answer> {
        let (mut files, mut needed) = (BTreeMap::new(), BTreeSet::new());
        for partition in durable.partitions() {
            let is_due = due(partition, Timestamp::MAX, &self.options).is_some();
            for file in partition.catalog.held_files(&partition.span).filter(|_| is_due || scrub) {
                files.insert(file.id, file);
                needed.extend(is_due.then_some(file.id));
            }
        }
        if !scrub {
            let verified = verified.lock();
            files.retain(|id, _| !verified.0.contains(id));
        }
        let (mut whole, mut repaired, mut fault) = (BTreeSet::new(), 0, None);
        for (id, file) in files {
            match self.verify_or_repair(file) {
                Ok(was_repaired) => {
                    repaired += u64::from(was_repaired);
                    whole.extend(needed.get(&id));
                }
                Err(Error::Archive(problem)) => {
                    verified.lock().0.remove(&id);
                    fault = Some(problem);
                    if problem != ArchiveFault::Damaged {
                        break;
                    }
                }
                Err(error) => return Err(error),
            }
        }
        verified.lock().0.append(&mut whole);
        let retained = &self.layout.retained;
        let inquiries: Vec<_> = retained.iter().filter_map(|it| it.inquiry()).collect();
        let awaited = retained.iter().flat_map(|it| it.files()).map(|file| (file.id, file));
        for file in BTreeMap::from_iter(awaited).values() {
            // The file's other parts may still be about to hear of it.
            if inquiries.iter().any(|it| it.span.overlaps(&file.slice.span)) {
                continue;
            }
            let (waiting, mut is_at_stake) = (retained.iter().filter(|it| it.awaits(file)), false);
            let waiting: Vec<_> = waiting.collect();
            for retained in &waiting {
                is_at_stake = is_at_stake || retained.has_history_of(file)?;
            }
            let verdict = match fault {
                _ if !is_at_stake => Ok(false),
                Some(ArchiveFault::Damaged) | None => self.verify_or_repair(file),
                Some(_) => continue,
            };
            match verdict {
                Ok(was_repaired) => {
                    repaired += u64::from(was_repaired);
                    waiting.iter().for_each(|retained| retained.release(file));
                }
                Err(Error::Archive(problem)) => fault = Some(problem),
                Err(error) => return Err(error),
            }
        }
        Ok(Answer::FilesVerified { repaired, fault, inquiries })
    }

    /// Fails unless the file is now whole. Returns whether that took a repair.
    fn verify_or_repair(&self, file: &ArchiveFile) -> Result<bool> {
        let verdict = self.archive()?.verify(file);
        match verdict {
            Err(ArchiveFault::Damaged) if planted(Bug::UnverifiedEviction) => Ok(false),
            Err(ArchiveFault::Damaged) if self.belongs_in_archive(file) => {
                self.repair(file).map(|()| true)
            }
            _ => Ok(verdict.map(|()| false)?),
        }
    }

    /// Whether the store shows that it is the right place for a file, by having that name or the
    /// name of the oldest or the newest other file. If it does not, it may be a directory that is
    /// not mounted, and a copy there would be no reason to evict.
    fn belongs_in_archive(&self, file: &ArchiveFile) -> bool {
        let retained: Vec<_> = self.layout.retained.iter().flat_map(|it| it.files()).collect();
        let others = || {
            let all = self.layout.partitions().iter().flat_map(|it| it.catalog.files(&it.span));
            all.chain(&retained).map(|other| &**other).filter(|other| other.id != file.id)
        };
        let age = |other: &&ArchiveFile| other.slice.through;
        let witnesses = [Some(file), others().min_by_key(age), others().max_by_key(age)];
        let exists = |file| self.archive().is_ok_and(|it| it.check_exists(file).is_ok());
        witnesses.into_iter().flatten().any(exists)
    }

    /// Makes a file again from the runs, puts it in the place of the bad one, and reads it back.
    pub fn repair(&self, file: &ArchiveFile) -> Result<()> {
        let archive = self.archive()?;
        let mut writer = archive.create(file);
        self.with_retained(file)?.pages_of(file, &mut |page| writer.add(page))?;
        writer.replace()?;
        archive.verify(file)?;
        reached("archived file repaired");
        Ok(())
    }
}
