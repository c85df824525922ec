//! The files' way from staged to published.

use std::{
    ops::Range,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use parking_lot::{Mutex, MutexGuard};
use quick_cache::sync::Cache;
use tally_storage::{Archive, ArchiveFile, ArchiveResult, Digest, FileWriter, ListedFile, Slice};
use tally_types::{ArchiveFault, Key, Position, Timestamp};
use tokio::{runtime::Handle, time::timeout};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Bucket, Error, Result,
    cache::{ReadCache, Source},
    file::{Encoder, Footer, read_slice},
    inheritance,
    names::{self, HISTORY, folder, parse_name},
    rows::Selection,
};

/// A caller is waiting, and should hear what is wrong before its own deadline.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// For work on a whole file.
const WRITE_TIMEOUT: Duration = crate::bucket::REQUEST_TIMEOUT;
/// A deletion only makes room, so it is not worth a long wait.
const DELETE_TIMEOUT: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(1);
const GONE: Error = Error::Damaged("it has gone");
/// A file is large once it has this many bytes or pages. A page takes memory in the footer too.
const LARGE_BYTES: u64 = 2 << 20;
const LARGE_PAGES: usize = 32;
/// How many footers a listing fetches at once.
const PARALLEL_FOOTERS: usize = 4;
/// How many listed files' slices are remembered, since all of a node's ranges list the same files.
const MAX_CACHED_SLICES: usize = 16_384;
/// How many files' places are remembered, of those that are not in the cluster's own `history/`.
const MAX_CACHED_PLACES: usize = 4096;

/// An [`Archive`] of Parquet files. Its methods block, so call them on threads of their own.
pub struct ParquetArchive {
    bucket: Bucket,
    /// The cluster's own folder in the bucket.
    folder: Path,
    /// Its ancestors' folders, once that names them.
    ancestors: OnceLock<Vec<Path>>,
    places: Cache<u64, Path>,
    runtime: Handle,
    cache: ReadCache,
    slices: Cache<u64, Slice>,
    /// Only one large file is in memory at a time.
    large_file: Mutex<()>,
    /// When a failure was last logged.
    warned: Mutex<Option<Instant>>,
}

impl ParquetArchive {
    /// One cluster's archive. The store's futures run on `runtime`, which needs a worker thread.
    pub fn new(bucket: Bucket, cluster: &str, cache_bytes: usize, runtime: Handle) -> Self {
        let (slices, (large_file, warned)) = (Cache::new(MAX_CACHED_SLICES), Default::default());
        Self {
            bucket,
            folder: folder(cluster),
            ancestors: OnceLock::new(),
            places: Cache::new(MAX_CACHED_PLACES),
            runtime,
            cache: ReadCache::new(cache_bytes),
            slices,
            large_file,
            warned,
        }
    }

    /// The cluster's own folder, if the archive is a directory.
    pub fn directory(&self) -> Option<PathBuf> {
        Some(self.bucket.directory.as_ref()?.join(self.folder.as_ref()))
    }

    fn staged(&self, file: &ArchiveFile) -> Path {
        Path::from(format!("{}/staging/{:016x}.parquet", self.folder, file.id))
    }

    fn published(&self, file: &ArchiveFile) -> Path {
        names::name(&self.folder, HISTORY, (file.slice.through, file.id))
    }

    async fn ancestors(&self) -> Result<&[Path]> {
        if self.ancestors.get().is_none()
            && let Some(found) = inheritance::ancestors(&self.bucket, &self.folder).await?
        {
            self.ancestors.get_or_init(|| found);
        }
        Ok(self.ancestors.get().map_or(&[], Vec::as_slice))
    }

    /// Where a published file is, in the cluster's own folder or an ancestor's. It asks no cache.
    async fn find(&self, file: &ArchiveFile) -> Result<Path> {
        if let Some(own) = names::find(&self.bucket, &self.published(file)).await? {
            return Ok(own);
        }
        for folder in self.ancestors().await? {
            let name = names::name(folder, HISTORY, (file.slice.through, file.id));
            if let Some(inherited) = names::find(&self.bucket, &name).await? {
                return Ok(inherited);
            }
        }
        Err(GONE)
    }

    /// Where a bad file is to be uploaded again. One that is missing may have been an ancestor's, and
    /// other programs would count it twice once that was put back.
    async fn place_of_repair(&self, file: &ArchiveFile) -> Result<Path> {
        match names::find(&self.bucket, &self.published(file)).await? {
            Some(own) => Ok(own),
            None if self.ancestors().await?.is_empty() => Ok(self.published(file)),
            None => Err(Error::Damaged(
                "it is bad or missing, and may be an ancestor's, so put it back",
            )),
        }
    }

    /// What a listed file holds. `None` if it has gone, or if no program could read it.
    async fn describe(&self, found: ObjectMeta) -> Result<Option<ListedFile>> {
        let (through, id) = parse_name(&found.location).expect("it was listed by its name");
        let read = read_slice(&self.bucket, &found);
        let read = async { timeout(WRITE_TIMEOUT, read).await.unwrap_or(Err(Error::Timeout)) };
        match self.slices.get_or_insert_async(&id, read).await {
            Ok(slice) => Ok((slice.through == through).then_some(ListedFile { id, slice })),
            Err(error) if error.fault() == ArchiveFault::Damaged => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn wait<T>(&self, limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
        let limited = async { timeout(limit, work).await };
        self.runtime.block_on(limited).unwrap_or(Err(Error::Timeout))
    }

    /// Reads all of a file, a piece at a time, and checks it. Returns whether it exists.
    fn check(&self, name: &Path, digest: &Digest) -> Result<bool> {
        self.wait(WRITE_TIMEOUT, async {
            let found = self.bucket.store.get(name).await;
            let Some(found) = self.bucket.unless_absent(name, found).await? else {
                return Ok(false);
            };
            let (mut pieces, mut checksum) = (found.into_stream(), Xxh3::new());
            while let Some(piece) = pieces.try_next().await? {
                checksum.update(&piece);
            }
            if checksum.digest() != digest.checksum {
                return Err(Error::Damaged("a checksum is wrong"));
            }
            Ok(true)
        })
    }

    /// Some bytes of a file whose size should be the digest's.
    async fn fetch(&self, name: &Path, digest: &Digest, range: Range<u64>) -> Result<Bytes> {
        let (store, wanted) = (&self.bucket.store, range.end - range.start);
        match store.get_range(name, range).await {
            Ok(bytes) if bytes.len() as u64 == wanted => Ok(bytes),
            // The store's own complaint of a range that lies beyond the end has no type.
            Err(error) if store.head(name).await?.size == digest.bytes => Err(error.into()),
            _ => Err(Error::Damaged("it has the wrong size")),
        }
    }

    /// Waits for a read of a published file.
    fn read<T>(
        &self,
        file: &ArchiveFile,
        read: impl Future<Output = Result<T>>,
    ) -> ArchiveResult<T> {
        self.runtime
            .block_on(read)
            .or_else(|error| self.judged(&self.published(file), || Err(error)))
    }

    /// Both halves of a split may do this at once, on different nodes. Only a copy of the staged
    /// file is ever published, so whoever finds neither, in that order, knows that it is lost.
    fn try_to_publish(&self, file: &ArchiveFile) -> Result<bool> {
        let (staged, published) = (self.staged(file), self.published(file));
        match self.check(&staged, &file.digest) {
            // In a directory the copy is a hard link, so it never replaces a synced file with one
            // that is not.
            Ok(true) => {
                self.unless_gone(WRITE_TIMEOUT, self.bucket.install(&staged, &published))?
            }
            Ok(false) => {}
            Err(Error::Damaged(problem)) => {
                tracing::warn!(file = %staged, problem, "discarding a damaged upload");
                self.discard(&staged);
            }
            Err(error) => return Err(error),
        }
        let published = self.wait(WRITE_TIMEOUT, names::locate(&self.bucket, &published))?;
        if !self.check(&published, &file.digest)? {
            return Ok(false);
        }
        self.wait(WRITE_TIMEOUT, self.bucket.sync(&published))?;
        self.discard(&staged);
        Ok(true)
    }

    /// Deletes a staged file, if the store allows that. One that stays is only wasted room.
    fn discard(&self, staged: &Path) {
        let _ = self
            .judged(staged, || self.unless_gone(DELETE_TIMEOUT, self.bucket.store.delete(staged)));
    }

    /// Does something with a file that another node may have deleted.
    fn unless_gone(
        &self,
        limit: Duration,
        work: impl Future<Output = object_store::Result<()>>,
    ) -> Result<()> {
        match self.wait(limit, async { Ok(work.await?) }) {
            Err(Error::Store(object_store::Error::NotFound { .. })) => Ok(()),
            result => result,
        }
    }

    /// Does some work on a file. If that fails, logs why, and says only which kind of fault it is.
    fn judged<T>(&self, name: &Path, work: impl FnOnce() -> Result<T>) -> ArchiveResult<T> {
        work().map_err(|error| {
            let mut warned = self.warned.lock();
            if warned.is_none_or(|last| last.elapsed() >= WARN_EVERY) {
                *warned = Some(Instant::now());
                tracing::warn!(file = %name, %error, "the archive failed");
            }
            error.fault()
        })
    }
}

impl Source for ParquetArchive {
    async fn get_range(&self, file: &ArchiveFile, range: Range<u64>) -> Result<Bytes> {
        let name = self.places.get(&file.id).unwrap_or_else(|| self.published(file));
        let get = async {
            match self.fetch(&name, &file.digest, range.clone()).await {
                Err(Error::Store(object_store::Error::NotFound { .. })) => {
                    let place = self.find(file).await?;
                    self.places.insert(file.id, place.clone());
                    self.fetch(&place, &file.digest, range).await
                }
                result => result,
            }
        };
        timeout(READ_TIMEOUT, get).await.unwrap_or(Err(Error::Timeout))
    }
}

/// A file in the making. A store takes a file in one request, so this holds all of it, compressed.
struct Writer<'a> {
    archive: &'a ParquetArchive,
    file: &'a ArchiveFile,
    encoder: Result<Encoder<'a>>,
    turn: Option<MutexGuard<'a, ()>>,
}

impl FileWriter for Writer<'_> {
    fn add(&mut self, page: Bytes) {
        let Ok(encoder) = &mut self.encoder else { return };
        if encoder.bytes() >= LARGE_BYTES || encoder.pages() >= LARGE_PAGES {
            self.turn.get_or_insert_with(|| self.archive.large_file.lock());
        }
        if let Err(error) = encoder.add(page) {
            self.encoder = Err(error);
        }
    }

    fn stage(self: Box<Self>) -> ArchiveResult<Digest> {
        let Self { archive, file, encoder, turn: _turn } = *self;
        let name = archive.staged(file);
        archive.judged(&name, || {
            let (contents, digest) = encoder?.finish()?;
            archive.wait(WRITE_TIMEOUT, archive.bucket.put(&name, contents))?;
            Ok(digest)
        })
    }

    fn replace(self: Box<Self>) -> ArchiveResult<()> {
        let Self { archive, file, encoder, turn: _turn } = *self;
        let name = archive.published(file);
        archive.judged(&name, || {
            let (contents, digest) = encoder?.finish()?;
            if digest != file.digest {
                return Err(Error::Damaged("this node cannot make it again"));
            }
            let (bucket, place) =
                (&archive.bucket, archive.wait(WRITE_TIMEOUT, archive.place_of_repair(file))?);
            if bucket.directory.is_none() {
                archive.wait(WRITE_TIMEOUT, bucket.put(&place, contents))?;
            } else {
                // A crash must leave no partial file among those that other programs read.
                let copy = Path::from(format!("{}.again", archive.staged(file)));
                archive.wait(WRITE_TIMEOUT, bucket.put(&copy, contents))?;
                archive.unless_gone(WRITE_TIMEOUT, bucket.store.rename(&copy, &place))?;
                archive.wait(WRITE_TIMEOUT, bucket.sync(&place))?;
            }
            tracing::warn!(file = %name, "uploaded a missing or damaged file again");
            Ok(())
        })
    }
}

impl Archive for ParquetArchive {
    fn create<'a>(&'a self, file: &'a ArchiveFile) -> Box<dyn FileWriter + 'a> {
        Box::new(Writer { archive: self, file, encoder: Encoder::new(file), turn: None })
    }

    fn read_staged(&self, file: &ArchiveFile, take: &mut dyn FnMut(Bytes)) -> ArchiveResult<()> {
        let (name, digest) = (self.staged(file), &file.digest);
        let pages = (file.history_pages + file.checkpoint_pages) as usize;
        let _turn = (pages > LARGE_PAGES).then(|| self.large_file.lock());
        self.judged(&name, || {
            let fetch = |range| self.wait(WRITE_TIMEOUT, self.fetch(&name, digest, range));
            let footer = Footer::decode(&fetch(Footer::bytes(digest))?, digest)?;
            for first in (0..footer.starts.len()).step_by(LARGE_PAGES) {
                let groups = first..footer.starts.len().min(first + LARGE_PAGES);
                let bytes = fetch(footer.bytes_of_groups(&groups))?;
                footer.pages(groups, &bytes).try_for_each(|page| page.map(&mut *take))?;
            }
            Ok(())
        })
    }

    fn publish(&self, file: &ArchiveFile) -> ArchiveResult<bool> {
        self.judged(&self.published(file), || self.try_to_publish(file))
    }

    fn check_exists(&self, file: &ArchiveFile) -> ArchiveResult<()> {
        self.judged(&self.published(file), || self.wait(WRITE_TIMEOUT, self.find(file)).map(drop))
    }

    fn verify(&self, file: &ArchiveFile) -> ArchiveResult<()> {
        self.judged(&self.published(file), || {
            let place = self.wait(WRITE_TIMEOUT, self.find(file))?;
            if !self.check(&place, &file.digest)? {
                return Err(GONE);
            }
            // The node will drop its own copy, and the archive may have just been moved here.
            self.wait(WRITE_TIMEOUT, self.bucket.sync(&place))
        })
    }

    fn list(&self, after: Timestamp) -> ArchiveResult<Vec<ListedFile>> {
        self.judged(&self.folder, || {
            let found =
                self.wait(WRITE_TIMEOUT, names::list(&self.bucket, &self.folder, HISTORY, after))?;
            let described = stream::iter(found).map(|file| self.describe(file));
            let all = described.buffer_unordered(PARALLEL_FOOTERS).try_collect::<Vec<_>>();
            Ok(self.runtime.block_on(all)?.into_iter().flatten().collect())
        })
    }

    fn page_starts(&self, file: &ArchiveFile) -> ArchiveResult<Arc<[Position]>> {
        Ok(Arc::clone(&self.read(file, self.cache.footer(self, file))?.starts))
    }

    fn page(&self, file: &ArchiveFile, page: u32, only: Option<&Key>) -> ArchiveResult<Bytes> {
        self.read(file, self.cache.page(self, (file, page), only.and_then(Selection::of)))
    }

    fn read_ahead(&self, file: &ArchiveFile, pages: Range<u32>) -> ArchiveResult<()> {
        self.read(file, self.cache.read_ahead(self, file, pages))
    }

    fn read_row_ahead(&self, files: &[&ArchiveFile], from: &Position) -> ArchiveResult<()> {
        let Some(selection) = Selection::of(&from.key) else { return Ok(()) };
        let read = async |file: &ArchiveFile| {
            let starts =
                &self.cache.footer(self, file).await?.starts[..file.history_pages as usize];
            match starts.partition_point(|start| start <= from).checked_sub(1) {
                Some(page) => self.cache.page(self, (file, page as u32), Some(selection)).await,
                None => Ok(Bytes::new()),
            }
        };
        let results = self.runtime.block_on(join_all(files.iter().map(|file| read(file))));
        // Any other file fails when it is wanted, if it ever is.
        match results.into_iter().next() {
            Some(Err(error)) => self.judged(&self.published(files[0]), || Err(error)),
            _ => Ok(()),
        }
    }
}
