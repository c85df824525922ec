//! The place where backups are kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error as _,
    iter,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error::NotFound, ObjectStoreExt, client::HttpError, path::Path};
use parking_lot::Mutex;
use tally_archive::{Bucket, locate};
use tally_types::Timestamp;

use crate::{
    Result, archived::Archived, claim::Claim, damaged, host::permit, manifest::Manifest,
    part::Part, task::PlaceHash,
};

/// How long a request is retried while the store fails.
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a request that the work can do without.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(1);
/// How many small requests the command has under way at once.
pub const PARALLEL_REQUESTS: usize = 64;

/// A directory, or a prefix in an S3 bucket, with one folder for each backup.
#[derive(Clone)]
pub struct Repository {
    /// With no relative path, so that nodes can be given it.
    pub(crate) url: String,
    /// Of `url`, and of the path as it was given. A link that lies on a share is gone once that is not mounted.
    pub(crate) names: Vec<PlaceHash>,
    /// Whether the operator has said that the place may have lost its backups.
    pub(crate) may_be_empty: bool,
    pub(crate) bucket: Bucket,
    /// The same place, for requests that nothing rests on. Deletions are, since a store may refuse them.
    pub(crate) brief: Bucket,
    /// The URL of the cluster's archive, if one was given.
    pub(crate) archive: Option<String>,
    /// The places that a node may use, if this is a node.
    pub(crate) allowed: Option<Vec<String>>,
    /// The folder that this process has claimed, and has yet to give up.
    pub(crate) under_way: Arc<Mutex<Option<Claim>>>,
    /// The archive that was last used, with its URL.
    last_archive: Arc<Mutex<Option<(String, Bucket)>>>,
}

/// A URL that has no relative path, and no symbolic link.
pub fn resolve(url: &str) -> Result<String> {
    Ok(Bucket::directory_of(url)?.map_or(url.into(), |it| it.display().to_string()))
}

impl Repository {
    /// Takes a URL, as [`Bucket::open`] does.
    pub fn open(url: &str) -> Result<Self> {
        let resolved = resolve(url)?;
        let mut names = vec![PlaceHash::of(&resolved)];
        if Bucket::directory_of(url)?.is_some() {
            let given = std::path::absolute(url.split_once("://").map_or(url, |(_, path)| path))?;
            names.push(PlaceHash::of(&given.to_string_lossy()));
            names.dedup();
        }
        Ok(Self {
            url: resolved,
            names,
            may_be_empty: false,
            bucket: Bucket::open_retrying(url, OUTAGE_TIMEOUT)?,
            brief: Bucket::open_retrying(url, BRIEF_TIMEOUT)?,
            archive: None,
            allowed: None,
            under_way: Arc::default(),
            last_archive: Arc::default(),
        })
    }

    /// Backups then name the files of the archive at this URL, and copy only the rest. Parts that
    /// lie in an archive are looked for there, and not where their backups found them.
    pub fn with_archive(self, url: &str) -> Result<Self> {
        Ok(Self { archive: Some(resolve(url)?), ..self })
    }

    /// A backup then begins afresh in a place that has become empty.
    pub fn allowing_empty(self) -> Self {
        Self { may_be_empty: true, ..self }
    }

    /// Fails soon if nothing answers at the store's address, which is more often a mistake than an
    /// outage. Any answer will do, an error too.
    pub(crate) async fn reach(&self) -> Result<()> {
        let Err(error) = self.brief.store.head(&Path::from("0")).await else { return Ok(()) };
        let mut causes = iter::successors(error.source(), |&cause| cause.source());
        if causes.any(|cause| cause.is::<HttpError>()) { Err(error.into()) } else { Ok(()) }
    }

    pub(crate) fn archive_of(&self, archived: &Archived) -> Result<Bucket> {
        let url = self.archive.as_ref().unwrap_or(&archived.url);
        let mut last = self.last_archive.lock();
        if let Some((_, bucket)) = last.as_ref().filter(|(last, _)| last == url) {
            return Ok(bucket.clone());
        }
        Ok(last.insert((url.clone(), Bucket::open_retrying(url, OUTAGE_TIMEOUT)?)).1.clone())
    }

    /// Where a file is. One in the archive may be among the strays.
    async fn place_of(&self, name: &str, archived: Option<&Archived>) -> Result<(Bucket, Path)> {
        let name = Path::from(name);
        let Some(archived) = archived else { return Ok((self.bucket.clone(), name)) };
        let bucket = self.archive_of(archived)?;
        let name = locate(&bucket, &name).await?;
        Ok((bucket, name))
    }

    /// The timestamps of all backups, finished or not, newest first.
    pub(crate) async fn list(&self) -> Result<Vec<Timestamp>> {
        self.list_from(Timestamp::ZERO).await
    }

    /// The same, without those before `first`.
    pub(crate) async fn list_from(&self, first: Timestamp) -> Result<Vec<Timestamp>> {
        let folders = match first {
            Timestamp::ZERO => self.bucket.folders().await?,
            // Timestamps have had as many digits as today's since 2001.
            _ => self.bucket.folders_from(&first.to_string()).await?,
        };
        let numbers = folders.iter().filter_map(|folder| folder.parse().ok());
        let mut timestamps: Vec<_> = numbers.map(Timestamp).filter(|it| *it >= first).collect();
        timestamps.sort_by(|a, b| b.cmp(a));
        Ok(timestamps)
    }

    /// A backup's manifest, unless the backup is unfinished or gone.
    pub(crate) async fn manifest(&self, backup: Timestamp) -> Result<Option<Manifest>> {
        let bytes = self.bucket.get(&Path::from(Manifest::name(backup))).await?;
        bytes.map(|bytes| Manifest::decode(backup, &bytes)).transpose()
    }

    /// All of a file, unless it is larger than `max_bytes`.
    pub(crate) async fn read(
        &self,
        name: &str,
        archived: Option<&Archived>,
        max_bytes: u64,
    ) -> Result<Bytes> {
        let (bucket, path) = self.place_of(name, archived).await?;
        let found = or_missing(name, bucket.store.get(&path).await)?;
        if found.meta.size > max_bytes {
            return Err(damaged(name, "is too large"));
        }
        Ok(found.bytes().await?)
    }

    /// Fails if a symbolic link within a directory would lead a node out of all allowed places.
    pub(crate) fn refuse_links(&self, name: &str) -> Result<()> {
        if let (Some(allowed), Some(_)) = (&self.allowed, &self.bucket.directory) {
            permit(&format!("{}/{}", self.url, Path::from(name)), allowed)?;
        }
        Ok(())
    }

    /// Returns once the file would survive a loss of power.
    pub(crate) async fn write(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.refuse_links(name)?;
        Ok(self.bucket.put(&Path::from(name), bytes.into()).await?)
    }

    /// Returns once these files would survive a loss of power. A program that copied them here may not have
    /// seen to that.
    pub(crate) async fn sync(&self, names: Vec<String>) -> Result<()> {
        let sync = |name| async move { self.bucket.sync(&Path::from(name)).await };
        Ok(stream::iter(names).map(Ok).try_for_each_concurrent(PARALLEL_REQUESTS, sync).await?)
    }

    /// Fails unless the file is there.
    pub(crate) async fn expect(&self, name: &str) -> Result<()> {
        or_missing(name, self.bucket.store.head(&Path::from(name)).await).map(drop)
    }

    /// Fails unless this process can read the end of a part that another has written.
    pub(crate) async fn expect_readable(&self, part: &Part) -> Result<()> {
        let end = part.bytes.saturating_sub(1)..part.bytes;
        let read = self.bucket.store.get_range(&Path::from(&*part.name), end).await;
        or_missing(&part.name, read).map(drop)
    }

    /// Fails unless each part is there with the right size, which is all that can be had cheaply.
    pub(crate) async fn glance_at(&self, parts: Vec<&Part>) -> Result<()> {
        let compare = |part: &Part, size| match size {
            Some(size) if size == part.bytes => Ok(()),
            Some(_) => Err(damaged(&part.name, "has the wrong size")),
            None => Err(damaged(&part.name, "is missing")),
        };
        let (own, archived): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| part.archived.is_none());
        let folders = BTreeSet::from_iter(own.iter().filter_map(|it| it.name.split('/').next()));
        let lists = stream::iter(folders).map(|folder| files_in(&self.bucket, folder));
        let sizes = lists.buffer_unordered(PARALLEL_REQUESTS).try_concat().await?;
        own.iter().try_for_each(|part| compare(part, sizes.get(&part.name).copied()))?;

        let look = async |part: &Part| {
            let (bucket, name) = self.place_of(&part.name, part.archived.as_ref()).await?;
            compare(part, Some(or_missing(&part.name, bucket.store.head(&name).await)?.size))
        };
        stream::iter(archived).map(Ok).try_for_each_concurrent(PARALLEL_REQUESTS, look).await
    }
}

/// The names of the files in a backup's folder, with their sizes.
pub async fn files_in(bucket: &Bucket, folder: impl ToString) -> Result<BTreeMap<String, u64>> {
    let files = bucket.files(&Path::from(folder.to_string()), None).await?;
    Ok(files.into_iter().map(|file| (file.location.into(), file.size)).collect())
}

pub fn or_missing<T>(name: &str, found: object_store::Result<T>) -> Result<T> {
    match found {
        Err(NotFound { .. }) => Err(damaged(name, "is missing")),
        found => Ok(found?),
    }
}
