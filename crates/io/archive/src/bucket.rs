//! A place for files, which is named by a URL. Backups are kept in one too.

mod directory;
mod encoded;
mod s3;

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Component, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    BackoffConfig, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig,
    local::LocalFileSystem, path::Path, prefix::PrefixStore,
};

use crate::{
    Result,
    place::{Place, refusal},
};

/// How long one request may take, such as the upload of a whole file.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// A directory, or a prefix in an S3 bucket.
#[derive(Clone)]
pub struct Bucket {
    /// For reading. List and write through the bucket's own methods, which leave nothing out, and sync.
    pub store: Arc<dyn ObjectStore>,
    /// Set if it is a directory, whose files the library does not sync.
    pub directory: Option<PathBuf>,
}

impl Bucket {
    /// Takes a path, `file:///path` or `s3://bucket/prefix`. S3's settings come from the usual
    /// `AWS_` variables. A directory need not exist until something is written. What somebody has
    /// typed goes through [`place::url`](crate::place::url) first.
    ///
    /// A request that fails is retried for a few seconds.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_with(url, RetryConfig::default())
    }

    /// The same, but a request is retried for this long. It is signed only once, and S3 honours a
    /// signature for 15 minutes.
    pub fn open_retrying(url: &str, retry_timeout: Duration) -> Result<Self> {
        let backoff = BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() };
        Self::open_with(url, RetryConfig { backoff, max_retries: 10_000, retry_timeout })
    }

    fn open_with(url: &str, retries: RetryConfig) -> Result<Self> {
        let directory = match Place::of(url)? {
            Place::Directory(path) => absolute(path)?,
            Place::S3 { bucket, prefix } => {
                let s3 = s3::from_env().with_bucket_name(bucket).with_retry(retries).build()?;
                let store = encoded::under(Arc::new(s3), prefix);
                let store = store.or(Err(refusal(url, "has `..` or a control character")))?;
                return Ok(Self { store, directory: None });
            }
        };
        let prefix = Path::from_absolute_path(&directory);
        let prefix = prefix.or(Err(refusal(url, "has a character that no place may have")))?;
        let store = PrefixStore::new(LocalFileSystem::new(), prefix);
        Ok(Self { store: Arc::new(store), directory: Some(directory) })
    }

    /// The directory that a URL names, or `None` if it is S3's.
    pub fn directory_of(url: &str) -> Result<Option<PathBuf>> {
        match Place::of(url)? {
            Place::Directory(path) => absolute(path).map(Some),
            Place::S3 { .. } => Ok(None),
        }
    }

    /// All of a file, if it exists.
    pub async fn get(&self, name: &Path) -> Result<Option<Bytes>> {
        match self.unless_absent(name, self.store.get(name).await).await? {
            Some(found) => Ok(Some(found.bytes().await?)),
            None => Ok(None),
        }
    }

    /// What a read of a file has `found`, or `None` if it is certain that there was no such file.
    pub(crate) async fn unless_absent<T>(
        &self,
        name: &Path,
        found: object_store::Result<T>,
    ) -> Result<Option<T>> {
        let Err(object_store::Error::NotFound { .. }) = found else { return Ok(Some(found?)) };
        if let Some(root) = &self.directory {
            let file = root.join(name.as_ref());
            blocking(move || directory::confirm_absent(&file)).await?;
        }
        Ok(None)
    }

    /// The names of all the folders at the top, those that cannot be read too.
    pub async fn folders(&self) -> Result<Vec<String>> {
        if let Some(root) = self.directory.clone() {
            return blocking(move || directory::folders(&root)).await;
        }
        let folders = self.store.list_with_delimiter(None).await?.common_prefixes;
        Ok(folders.iter().filter_map(Path::filename).map(String::from).collect())
    }

    /// The same, but it may leave out those whose names are below `first`.
    pub async fn folders_from(&self, first: &str) -> Result<Vec<String>> {
        if self.directory.is_some() {
            return self.folders().await;
        }
        let files = self.store.list_with_offset(None, &Path::from(first));
        let folder = |file: ObjectMeta| Some(file.location.as_ref().split_once('/')?.0.to_owned());
        let folders: BTreeSet<_> = files.map_ok(folder).try_collect().await?;
        Ok(folders.into_iter().flatten().collect())
    }

    /// All the files under a folder, at any depth. With `first`, it leaves out the folders in that one whose
    /// names are lower.
    pub async fn files(&self, folder: &Path, first: Option<&str>) -> Result<Vec<ObjectMeta>> {
        if let Some(root) = self.directory.clone() {
            let (folder, first) = (folder.clone(), first.unwrap_or_default().to_owned());
            return blocking(move || directory::files(&root, &folder, &first)).await;
        }
        let files = match first {
            Some(first) => self.store.list_with_offset(Some(folder), &folder.clone().join(first)),
            None => self.store.list(Some(folder)),
        };
        Ok(files.try_collect().await?)
    }

    /// Returns once the file would survive a loss of power.
    pub async fn put(&self, name: &Path, contents: PutPayload) -> Result<()> {
        match &self.directory {
            None => drop(self.store.put(name, contents).await?),
            Some(directory) => {
                let file = directory.join(name.as_ref());
                blocking(move || directory::write_whole(&file, &contents)).await?;
            }
        }
        self.sync(name).await
    }

    /// Gives a file a second name, which must be new, and moves no data through this process. Returns
    /// once that would survive a loss of power.
    pub async fn copy(&self, from: &Path, to: &Path) -> Result<()> {
        match self.directory {
            None => self.store.copy(from, to).await?,
            Some(_) => self.store.copy_if_not_exists(from, to).await?,
        }
        self.sync(to).await
    }

    /// Gives `to` the contents of `from`, which may be gone afterwards. It does not sync.
    ///
    /// In a directory the library's own copy can leave a second name beside `to`.
    pub(crate) async fn install(&self, from: &Path, to: &Path) -> object_store::Result<()> {
        if self.directory.is_none() {
            return self.store.copy(from, to).await;
        }
        match self.store.copy_if_not_exists(from, to).await {
            Err(object_store::Error::AlreadyExists { .. }) => self.store.rename(from, to).await,
            linked => linked,
        }
    }

    /// Makes sure that a file, which exists, would survive a loss of power.
    pub async fn sync(&self, name: &Path) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let file = directory.join(name.as_ref());
        let sync = move || {
            // Any folder above it may be new too. One that cannot be read is not.
            file.ancestors().try_for_each(|path| match fs::File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
                opened => opened?.sync_all().or_else(|error| match error.kind() {
                    io::ErrorKind::InvalidInput if path != file => Ok(()),
                    _ => Err(error),
                }),
            })
        };
        blocking(sync).await
    }
}

fn absolute(path: &str) -> Result<PathBuf> {
    let directory = directory::resolve(std::path::absolute(path)?);
    if directory.components().any(|it| it == Component::ParentDir) {
        return Err(refusal(path, "has `..` after a folder that does not exist"));
    }
    Ok(directory)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(io::Error::from)??)
}
