//! The place where backups are kept.

use std::{error::Error as _, fs, future, io, iter, time::Duration};

use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt, client::HttpError, path::Path};
use tally_archive::{Bucket, Error as BucketError, locate};
use tally_types::{Item, Timestamp};

use crate::{
    Error, Result,
    manifest::{Manifest, Part, damaged},
};

/// How the name of a claim begins.
const CLAIM: &str = "claim-";
/// How long a request is retried while the store fails.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a request that the work can do without.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(1);

/// A directory, or a prefix in an S3 bucket, with one folder for each backup.
pub struct Repository {
    bucket: Bucket,
    /// The same place, for deletions. A store may refuse those, and nothing rests on them.
    brief: Bucket,
    /// The URL of the cluster's archive, if one was given.
    pub(crate) archive: Option<String>,
}

/// The name of the file by which a job holds a backup's folder.
pub(crate) struct Claim(Path);

impl Repository {
    /// Takes a URL, as [`Bucket::open`] does.
    pub fn open(url: &str) -> Result<Self> {
        let bucket = Bucket::open_retrying(url, OUTAGE_TIMEOUT)?;
        Ok(Self { bucket, brief: Bucket::open_retrying(url, BRIEF_TIMEOUT)?, archive: None })
    }

    /// Fails soon if nothing answers at the store's address, which is more often a mistake than an
    /// outage. Any answer will do, an error too.
    pub(crate) async fn reach(&self) -> Result<()> {
        let Err(error) = self.brief.store.head(&Path::from("0")).await else { return Ok(()) };
        let mut causes = iter::successors(error.source(), |&cause| cause.source());
        if causes.any(|cause| cause.is::<HttpError>()) { Err(error.into()) } else { Ok(()) }
    }

    /// Backups then name the files of the archive at this URL, and copy only the rest. Parts that
    /// lie in an archive are looked for there, and not where their backups found them.
    pub fn with_archive(self, url: &str) -> Result<Self> {
        let directory = Bucket::open(url)?.directory;
        Ok(Self {
            archive: Some(directory.map_or(url.into(), |it| it.display().to_string())),
            ..self
        })
    }

    /// Where a part is. Its file in the archive may be among the strays.
    async fn place_of(&self, part: &Part) -> Result<(Bucket, Path)> {
        let name = Path::from(&*part.name);
        let Some(archived) = &part.archived else { return Ok((self.bucket.clone(), name)) };
        let bucket =
            Bucket::open_retrying(self.archive.as_ref().unwrap_or(&archived.url), OUTAGE_TIMEOUT)?;
        let name = locate(&bucket, &name).await?;
        Ok((bucket, name))
    }

    /// The timestamps of all backups, finished or not, newest first.
    pub(crate) async fn list(&self) -> Result<Vec<Timestamp>> {
        let folders = self.bucket.store.list_with_delimiter(None).await?.common_prefixes;
        let numbers = folders.iter().filter_map(|folder| folder.filename()?.parse().ok());
        let mut timestamps: Vec<_> = numbers.map(Timestamp).collect();
        timestamps.sort_by(|a, b| b.cmp(a));
        Ok(timestamps)
    }

    /// A backup, and those that it is a layer on, oldest first.
    pub(crate) async fn layers(&self, top: Timestamp) -> Result<Vec<Manifest>> {
        let top = self.manifest(top).await?.ok_or(Error::Unfinished(top))?;
        let mut layers = self.layers_below(&top).await?;
        layers.push(top);
        Ok(layers)
    }

    /// The backups that one is a layer on, oldest first.
    pub(crate) async fn layers_below(&self, top: &Manifest) -> Result<Vec<Manifest>> {
        let mut layers = Vec::new();
        while let &Manifest { base: Some(base), timestamp, .. } = layers.first().unwrap_or(top) {
            let below = match self.manifest(base).await? {
                Some(below) => Some(below),
                None => self.full_between(base, timestamp).await?,
            };
            layers.insert(0, below.ok_or_else(|| damaged(Manifest::name(base), "is missing"))?);
        }
        Ok(layers)
    }

    /// A full backup that was under way when a layer chose its base. Once older backups have been
    /// deleted it stands in for that base, since the two together still have all of the history.
    async fn full_between(&self, base: Timestamp, layer: Timestamp) -> Result<Option<Manifest>> {
        for timestamp in self.list().await?.into_iter().filter(|it| base < *it && *it < layer) {
            if let Some(full) = self.manifest(timestamp).await?.filter(|it| it.base.is_none()) {
                return Ok(Some(full));
            }
        }
        Ok(None)
    }

    /// A backup's manifest, unless the backup is unfinished or gone.
    pub(crate) async fn manifest(&self, backup: Timestamp) -> Result<Option<Manifest>> {
        let bytes = self.bucket.get(&Path::from(Manifest::name(backup))).await?;
        bytes.map(|bytes| Manifest::decode(backup, &bytes)).transpose()
    }

    pub(crate) async fn read(&self, part: &Part) -> Result<Vec<Item>> {
        let (bucket, name) = self.place_of(part).await?;
        let bytes = bucket.get(&name).await?;
        part.decode(&bytes.ok_or_else(|| damaged(&part.name, "is missing"))?)
    }

    /// Fails unless a part is there with the right size, which is all that can be had cheaply.
    pub(crate) async fn glance_at(&self, part: &Part) -> Result<()> {
        let (bucket, name) = self.place_of(part).await?;
        match bucket.store.head(&name).await {
            Ok(found) if found.size == part.bytes => Ok(()),
            Ok(_) => Err(damaged(&part.name, "has the wrong size")),
            Err(object_store::Error::NotFound { .. }) => Err(damaged(&part.name, "is missing")),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns once the file would survive a loss of power.
    pub(crate) async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        Ok(self.bucket.put(&Path::from(name), bytes.into()).await?)
    }

    /// Takes the folder of a backup, unless another job has anything there. Two jobs that start together
    /// can be given one timestamp. Each writes its claim before it looks, so at most one succeeds.
    pub(crate) async fn claim(&self, backup: Timestamp) -> Result<Option<Claim>> {
        let claim = Claim(Path::from(format!("{backup}/{CLAIM}{:032x}", rand::random::<u128>())));
        match self.bucket.put(&claim.0, Vec::new().into()).await {
            // Another job has just removed the empty folder.
            Err(BucketError::Disk(error)) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(None);
            }
            written => written?,
        }
        let files = self.bucket.store.list(Some(&Path::from(backup.to_string())));
        let files: Vec<_> = files.map_ok(|file| file.location).try_collect().await?;
        if matches!(&files[..], [only] if *only == claim.0) {
            return Ok(Some(claim));
        }
        self.release(claim).await;
        Ok(None)
    }

    /// A claim that cannot be deleted is only an empty file, which nothing reads.
    pub(crate) async fn release(&self, claim: Claim) {
        let _ = self.brief.store.delete(&claim.0).await;
    }

    /// Deletes what this job has written, and its claim last, since the folder may then be another's.
    pub(crate) async fn discard(&self, backup: Timestamp, claim: Claim) -> Result<()> {
        let folder = backup.to_string();
        let files = self.brief.store.list(Some(&Path::from(&*folder))).map_ok(|file| file.location);
        let is_claim = |file: &Path| file.filename().is_some_and(|it| it.starts_with(CLAIM));
        let parts = files.try_filter(move |file| future::ready(!is_claim(file)));
        self.brief.store.delete_stream(parts.boxed()).try_for_each(async |_| Ok(())).await?;
        self.release(claim).await;
        Ok(self.bucket.directory.as_ref().map_or(Ok(()), |it| fs::remove_dir(it.join(folder)))?)
    }
}

#[tokio::test]
async fn of_two_backups_with_one_timestamp_only_the_first_gets_the_folder() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let at = Timestamp(7);
    let first = repository.claim(at).await.unwrap().expect("the folder is free");
    assert!(repository.claim(at).await.unwrap().is_none(), "while the first is under way");

    repository.write(&Manifest::name(at), b"whole".into()).await.unwrap();
    repository.release(first).await;
    assert!(repository.claim(at).await.unwrap().is_none(), "once the first has finished");
    assert_eq!(fs::read_dir(place.path().join("7")).unwrap().count(), 1, "a claim is left");
    assert_eq!(fs::read(place.path().join(Manifest::name(at))).unwrap(), b"whole");
    assert!(repository.claim(Timestamp(70)).await.unwrap().is_some());
}

#[tokio::test]
async fn a_backup_that_gives_up_leaves_the_claim_of_another() {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let own = repository.claim(Timestamp(7)).await.unwrap().unwrap();
    for name in ["7/00000000.part", "7/claim-other"] {
        repository.write(name, Vec::new()).await.unwrap();
    }
    let _ = repository.discard(Timestamp(7), own).await;
    let left = fs::read_dir(place.path().join("7")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(left), ["claim-other"]);
}
