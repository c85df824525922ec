//! A backup's folder, from the claim that takes it to the manifest that completes it.
//!
//! Nothing here rests on a deletion or a conditional write, since not every store has those.

use std::{collections::BTreeSet, fs, io, path::PathBuf};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use serde::{Deserialize, Serialize};
use tally_archive::Error as BucketError;
use tally_types::Timestamp;

use crate::{Error, Repository, Result, manifest::Manifest, repository::files_in};

/// How the name of a claim begins.
const CLAIM: &str = "claim-";
/// How it ends, if `--follow` or `--final` made it.
const FOLLOWER: &str = "-follower";
/// An empty file that says that the backup failed.
const ABANDONED: &str = "abandoned";

/// The empty file by which a job holds a backup's folder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub backup: Timestamp,
    nonce: [u8; 16],
    is_follower: bool,
}

impl Claim {
    pub fn name(self) -> String {
        let ending = if self.is_follower { FOLLOWER } else { "" };
        format!("{}/{CLAIM}{}{ending}", self.backup, hex::encode(self.nonce))
    }

    /// A number of its own, with room to count on from.
    pub fn random_number(self) -> u64 {
        (u128::from_le_bytes(self.nonce) >> 80) as u64
    }

    pub fn part_name(self, number: u64) -> String {
        format!("{}/{number:08}.part", self.backup)
    }
}

/// What is known of a folder that had no manifest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Folder {
    /// Its backup had not been saved by then: it has failed, or has only now been begun or finished.
    NotSaved,
    /// Its job may be at work, or have died. But a claim that could not be deleted also outlasts a saved backup.
    Claimed { is_follower: bool },
    /// Its job has let go of it, as it does once it has saved the backup.
    Unclaimed,
}

impl Repository {
    /// Takes the folder of a backup, unless another job has anything there. Two jobs that start together
    /// can be given one timestamp. Each writes its claim before it looks, so at most one succeeds.
    pub(crate) async fn claim(
        &self,
        backup: Timestamp,
        is_follower: bool,
    ) -> Result<Option<Claim>> {
        let claim = Claim { backup, nonce: rand::random(), is_follower };
        *self.under_way.lock() = Some(claim);
        match self.bucket.put(&Path::from(claim.name()), Vec::new().into()).await {
            // Another job has just removed the empty folder.
            Err(BucketError::Disk(error)) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(None);
            }
            written => written?,
        }
        if files_in(&self.bucket, backup).await?.into_keys().eq([claim.name()]) {
            return Ok(Some(claim));
        }
        self.under_way.lock().take();
        let _ = self.brief.store.delete(&Path::from(claim.name())).await;
        Ok(None)
    }

    /// Has `write` put a file into a job's folder. The job may end at any moment, or the directory cease to be
    /// mounted. A file that came too late is taken out again, or it would look like a backup, or one that has lost its manifest.
    pub(crate) async fn add_file(
        &self,
        (claim, name): (Claim, &str),
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.expect(&claim.name()).await?;
        write.await?;
        let held = self.expect(&claim.name()).await;
        if let Err(Error::Damaged { .. }) = held {
            self.refuse_links(name)?;
            let _ = self.brief.store.delete(&Path::from(name)).await;
            self.remove_if_empty(claim.backup);
        }
        held
    }

    /// Gives up the folder of a complete backup, and tries to leave only the files that it `needs`.
    pub(crate) async fn release(&self, claim: Claim, needs: &BTreeSet<&str>) {
        let _ = self.delete_all_but(claim, needs).await;
    }

    /// Gives up the folder of a backup that has failed, and tries to leave nothing.
    pub(crate) async fn discard(&self, claim: Claim) {
        if self.delete_all_but(claim, &BTreeSet::new()).await.is_err() {
            self.abandon(claim).await;
        } else {
            self.remove_if_empty(claim.backup);
        }
    }

    fn remove_if_empty(&self, backup: Timestamp) {
        if let Some(directory) = &self.bucket.directory {
            let _ = fs::remove_dir(directory.join(backup.to_string()));
        }
    }

    /// Gives up the folder of a backup that has failed, and leaves its files for the next to adopt.
    pub(crate) async fn abandon(&self, claim: Claim) {
        self.under_way.lock().take();
        let name = Path::from(format!("{}/{ABANDONED}", claim.backup));
        let _ = self.brief.put(&name, Vec::new().into()).await;
    }

    /// Marks the backup that was under way as failed, once its future has been dropped. A restore then knows that
    /// it was never saved.
    pub async fn abandon_dropped(&self) {
        let dropped = *self.under_way.lock();
        if let Some(claim) = dropped {
            self.abandon(claim).await;
        }
    }

    /// Deletes this job's claim last, since the folder may then be another's.
    async fn delete_all_but(&self, claim: Claim, kept: &BTreeSet<&str>) -> Result<()> {
        self.under_way.lock().take();
        let mut files = files_in(&self.brief, claim.backup).await?;
        files.retain(|name, _| !kept.contains(&**name) && !name.contains(CLAIM));
        let files = stream::iter(files.into_keys()).map(|name| Ok(Path::from(name)));
        self.brief.store.delete_stream(files.boxed()).try_for_each(async |_| Ok(())).await?;
        for (_, path) in self.half_written(claim.backup).filter(|it| !it.0.starts_with(CLAIM)) {
            let _ = fs::remove_file(path);
        }
        match self.brief.store.delete(&Path::from(claim.name())).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    /// What has become of a folder that had no manifest a moment ago.
    pub(crate) async fn look_into(&self, backup: Timestamp) -> Result<Folder> {
        let files = Vec::from_iter(files_in(&self.bucket, backup).await?.into_keys());
        let has = |ending: &str| files.iter().any(|name| name.ends_with(ending));
        let is_new_or_gone = files.is_empty()
            && (self.half_written(backup).any(|(name, _)| name.starts_with(CLAIM))
                || !self.list_from(backup).await?.contains(&backup));
        // A store may go on listing a file that it has lost.
        let is_finished = has(&Manifest::name(backup)) && self.manifest(backup).await?.is_some();
        Ok(if is_new_or_gone || is_finished || has(ABANDONED) {
            Folder::NotSaved
        } else if files.iter().any(|name| name.contains(CLAIM)) {
            Folder::Claimed { is_follower: has(FOLLOWER) }
        } else {
            Folder::Unclaimed
        })
    }

    /// Whether a saved backup's claim is still there, as all are in a store that refuses deletions.
    pub(crate) async fn keeps_claim(&self, backup: Timestamp) -> Result<bool> {
        Ok(files_in(&self.bucket, backup).await?.keys().any(|name| name.contains(CLAIM)))
    }

    /// The files that a killed process left in a directory as `NAME#1`, which the store does not list:
    /// the name that each was to get, and its path.
    fn half_written(&self, backup: Timestamp) -> impl Iterator<Item = (String, PathBuf)> {
        let folder = self.bucket.directory.as_ref().map(|it| it.join(backup.to_string()));
        let entries = folder.and_then(|folder| fs::read_dir(folder).ok());
        entries.into_iter().flatten().filter_map(|entry| {
            let path = entry.ok()?.path();
            Some((path.file_name()?.to_str()?.rsplit_once('#')?.0.to_owned(), path))
        })
    }
}

#[tokio::test]
async fn of_two_backups_with_one_timestamp_only_the_first_gets_the_folder() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let (at, claim) = (Timestamp(7), async |at| repository.claim(at, false).await.unwrap());
    let first = claim(at).await.expect("the folder is free");
    assert!(claim(at).await.is_none(), "while the first is under way");

    repository.write(&Manifest::name(at), b"whole".into()).await.unwrap();
    repository.release(first, &[&*Manifest::name(at)].into()).await;
    assert!(claim(at).await.is_none(), "once the first has finished");
    assert_eq!(fs::read_dir(place.path().join("7")).unwrap().count(), 1, "a claim is left");
    assert_eq!(fs::read(place.path().join(Manifest::name(at))).unwrap(), b"whole");
    assert!(claim(Timestamp(70)).await.is_some());
}

#[tokio::test]
async fn a_backup_that_gives_up_leaves_the_claim_of_another() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let own = repository.claim(Timestamp(7), false).await.unwrap().unwrap();
    for name in ["7/00000000.part", "7/claim-other"] {
        repository.write(name, Vec::new()).await.unwrap();
    }
    repository.discard(own).await;
    let left = fs::read_dir(place.path().join("7")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(left), ["claim-other"]);
}

#[tokio::test]
async fn a_part_that_lands_after_its_backup_gave_up_is_not_left() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let claim = repository.claim(Timestamp(7), false).await.unwrap().unwrap();
    let name = claim.part_name(0);
    let late = async {
        repository.discard(claim).await;
        repository.write(&name, Vec::new()).await
    };
    let added = repository.add_file((claim, &name), late).await;
    assert_eq!(repository.list().await.unwrap(), []);
    assert!(added.is_err());
}

#[tokio::test]
async fn a_late_part_of_one_try_at_a_cut_spoils_no_later_try() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let begin = async || {
        let claim = repository.claim(Timestamp(7), false).await.unwrap().unwrap();
        (claim, claim.part_name(crate::Direction::Backup { claim, is_salvage: true }.first_part()))
    };
    let ((failed, name), mut saved) = (begin().await, String::new());
    let late = async {
        repository.discard(failed).await;
        saved = begin().await.1;
        repository.write(&saved, b"saved".into()).await?;
        repository.write(&name, b"late".into()).await
    };
    repository.add_file((failed, &name), late).await.ok();
    assert_eq!(fs::read(place.path().join(saved)).ok(), Some(b"saved".into()));
}

#[tokio::test]
async fn a_file_that_a_killed_process_was_writing_hides_no_backup() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let claim = repository.claim(Timestamp(7), true).await.unwrap().unwrap();
    fs::write(place.path().join("7/00000000.part#1"), "half").unwrap();
    repository.discard(claim).await;
    let is_left = place.path().join("7").exists();

    fs::create_dir(place.path().join("8")).unwrap();
    fs::write(place.path().join("8/claim-00-follower#1"), "").unwrap();
    let folder = repository.look_into(Timestamp(8)).await.unwrap();
    assert_eq!((is_left, folder), (false, Folder::NotSaved));
}
