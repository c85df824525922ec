//! A place for files, which is named by a URL. Backups are kept in one too.

use std::{
    env, fs,
    io::{self, Write},
    path::{Component, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};

use crate::{Error, Result};

/// How long one request may take, such as the upload of a whole file.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// A directory, or a prefix in an S3 bucket.
#[derive(Clone)]
pub struct Bucket {
    /// For reading. Write through the bucket's own methods, which also sync.
    pub store: Arc<dyn ObjectStore>,
    /// Set if it is a directory, whose files the library does not sync.
    pub directory: Option<PathBuf>,
}

impl Bucket {
    /// Takes a path, `file:///path` or `s3://bucket/prefix`. S3's settings come from the usual
    /// `AWS_` variables. A directory need not exist until something is written.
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
        let Some(directory) = Self::directory_of(url)? else {
            let place = &url["s3://".len()..];
            let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
            let s3 = s3_from_env().with_bucket_name(bucket).with_retry(retries);
            let store = Arc::new(PrefixStore::new(s3.build()?, prefix));
            return Ok(Self { store, directory: None });
        };
        let prefix = Path::from_absolute_path(&directory).or(Err(Error::Url(url.into())))?;
        let store = PrefixStore::new(LocalFileSystem::new(), prefix);
        Ok(Self { store: Arc::new(store), directory: Some(directory) })
    }

    /// The directory that a URL names, or `None` if it is S3's.
    pub fn directory_of(url: &str) -> Result<Option<PathBuf>> {
        let path = match url.split_once("://") {
            None => url,
            Some(("file", path)) => path,
            Some(("s3", _)) => return Ok(None),
            Some(_) => return Err(Error::Url(url.into())),
        };
        let directory = resolve(std::path::absolute(path)?);
        if directory.components().any(|it| it == Component::ParentDir) {
            return Err(Error::Url(url.into()));
        }
        Ok(Some(directory))
    }

    /// All of a file, if it exists.
    pub async fn get(&self, name: &Path) -> Result<Option<Bytes>> {
        match self.store.get(name).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        }
    }

    /// Returns once the file would survive a loss of power.
    pub async fn put(&self, name: &Path, contents: PutPayload) -> Result<()> {
        match &self.directory {
            None => drop(self.store.put(name, contents).await?),
            Some(directory) => {
                let file = directory.join(name.as_ref());
                let write = tokio::task::spawn_blocking(move || write_whole(&file, &contents));
                write.await.map_err(io::Error::from)??;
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
    pub(crate) async fn sync(&self, name: &Path) -> Result<()> {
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
        Ok(tokio::task::spawn_blocking(sync).await.map_err(io::Error::from)??)
    }
}

/// S3's settings: those of the `AWS_` variables, and our own defaults for the rest.
fn s3_from_env() -> AmazonS3Builder {
    use AmazonS3ConfigKey::{Client, Endpoint, S3Endpoint};
    let mut s3 = AmazonS3Builder::from_env();
    let endpoint = s3.get_config_value(&S3Endpoint).or(s3.get_config_value(&Endpoint));
    if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
        s3 = s3.with_allow_http(true);
    }
    // Object Lock refuses an upload that has no checksum. The way out is that of Amazon's own tools.
    let checksums = env::var("AWS_REQUEST_CHECKSUM_CALCULATION").unwrap_or_default();
    if !checksums.eq_ignore_ascii_case("when_required") {
        s3 = s3.with_checksum_algorithm(Checksum::SHA256);
    }
    if env::var_os("AWS_TIMEOUT").is_none() {
        let seconds = REQUEST_TIMEOUT.as_secs();
        s3 = s3.with_config(Client(ClientConfigKey::Timeout), format!("{seconds}s"));
    }
    s3
}

/// Gives a file its name only once its bytes are on disk, so that a loss of power leaves all of it or
/// none. The library renames first.
fn write_whole(file: &std::path::Path, contents: &PutPayload) -> io::Result<()> {
    fs::create_dir_all(file.parent().unwrap_or(file))?;
    let mut number = 0;
    let (partial, mut handle) = loop {
        // The library lists no name that ends like this.
        number += 1;
        let mut partial = file.as_os_str().to_owned();
        partial.push(format!("#{number}"));
        match fs::File::create_new(&partial) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            created => break (partial, created?),
        }
    };
    let written = contents
        .iter()
        .try_for_each(|piece| handle.write_all(piece))
        .and_then(|()| handle.sync_all());
    written.and_then(|()| fs::rename(&partial, file)).inspect_err(|_| {
        let _ = fs::remove_file(&partial);
    })
}

/// Gets rid of `..` in the part of a path that exists, since the library refuses it.
fn resolve(path: PathBuf) -> PathBuf {
    let mut real = path.ancestors().filter_map(|start| {
        Some(
            start
                .canonicalize()
                .ok()?
                .components()
                .chain(path.strip_prefix(start).ok()?.components())
                .collect(),
        )
    });
    real.next().unwrap_or_else(|| path.clone())
}
