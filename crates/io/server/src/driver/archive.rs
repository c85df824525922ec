//! The threads that wait for the archive, so that no other thread ever does.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender, bounded};
use parking_lot::Mutex;
use tally_archive::{Bucket, ParquetArchive};
use tally_storage::{Answer, Archive, Engine, Query, Urgency};
use tally_types::{ArchiveFault, Overload};

use super::workers::{answer_all, lower_priority};
use crate::{
    Config, data_dir::DataDir, inbox::Inbox, overloads, process, store::Store, transit::Transit,
};

/// A scan can take minutes, so the look-ups that retries wait for have threads of their own, and so do reads
/// of one row. Those threads mostly wait for the store. The allocator keeps some megabytes for each, so a
/// node with little memory has only [its share](Config::share_of) of them.
const LOOK_UP_THREADS: usize = 16;
const ROW_THREADS: usize = 48;
const SCAN_THREADS: usize = 8;
/// So does work on whole files, which takes seconds: two uploads, a scrub, and peers' files.
const UPLOAD_THREADS: usize = 4;
/// The calls to a directory that may be under way at once. Each takes a thread.
const FILE_THREADS: usize = 128;
const MAX_QUEUED: usize = 16_384;
/// A read that has waited this long for a thread fails, well before its caller would send another copy.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a failure to list the files that the cluster inherits.
const LISTING_PAUSE: Duration = Duration::from_secs(5);

/// Reads that needed the archive, since the process started.
pub static READS: AtomicU64 = AtomicU64::new(0);
/// Those that it failed.
pub static FAILED_READS: AtomicU64 = AtomicU64::new(0);
/// Whether the latest read that ran could not reach the store.
static IS_UNREACHABLE: AtomicBool = AtomicBool::new(false);

type Queued = (u64, Query, Instant);

/// The queues of look-ups, of reads of one row, of scans and of uploads, if the node has an archive.
#[derive(Clone)]
pub struct ArchiveQueues(Option<[Sender<Queued>; 4]>);

impl ArchiveQueues {
    pub fn start(
        config: &Config,
        store: &Arc<Store>,
        inbox: &Arc<Inbox>,
        transit: &Arc<Transit>,
    ) -> Self {
        let Some(url) = &config.archive else { return Self(None) };
        let bucket = Bucket::open(url).expect("the settings were validated");
        let mut runtime = process::runtime_builder("bucket", 1);
        runtime.max_blocking_threads(config.share_of(FILE_THREADS) + UPLOAD_THREADS);
        let runtime = Arc::new(runtime.build().expect("threads can be started"));
        let (cache_bytes, handle) = (config.archive_cache_bytes(), runtime.handle().clone());
        runtime.spawn(record_inheritance(
            bucket.clone(),
            config.cluster.clone(),
            store.dir().clone(),
        ));
        let archive = ParquetArchive::new(bucket, &config.cluster, cache_bytes, handle);
        let mount = Arc::new(Mount {
            folder: archive.directory(),
            dir: store.dir().clone(),
            was_there: true.into(),
        });
        let first_look = mount.clone();
        runtime.spawn_blocking(move || first_look.is_there());
        let archive: Arc<dyn Archive> = Arc::new(archive);
        let pools = [
            ("archive", config.share_of(LOOK_UP_THREADS).max(2)),
            ("archive", config.share_of(ROW_THREADS).max(2)),
            ("archive", config.share_of(SCAN_THREADS).max(2)),
            ("upload", UPLOAD_THREADS),
        ];
        Self(Some(pools.map(|(name, threads)| {
            let (sender, queue) = bounded(config.share_of(MAX_QUEUED));
            for queue in vec![queue; threads] {
                let (archive, store, inbox) = (archive.clone(), store.clone(), inbox.clone());
                let (runtime, transit, mount) = (runtime.clone(), transit.clone(), mount.clone());
                process::spawn(name, move || {
                    let _runs_meanwhile = runtime;
                    work(&queue, &archive, &mount, &store, &inbox, &transit);
                });
            }
            sender
        })))
    }

    /// Takes a query that needs the archive. Returns its answer if that is known at once.
    pub fn submit(&self, number: u64, query: Query) -> Option<Answer> {
        let is_read = is_read(&query);
        READS.fetch_add(is_read.into(), Relaxed);
        let Some([look_ups, rows, scans, uploads]) = &self.0 else {
            FAILED_READS.fetch_add(is_read.into(), Relaxed);
            return Some(Answer::ArchiveFailed(ArchiveFault::Unconfigured));
        };
        let queue = match query.urgency() {
            Urgency::LookUp => look_ups,
            Urgency::Past => rows,
            _ if is_read => scans,
            _ => uploads,
        };
        queue.try_send((number, query, Instant::now())).err().map(|_| refuse())
    }
}

/// Keeps a node from archiving to a directory that is not mounted, or calling a file lost there.
struct Mount {
    /// The cluster's folder, if the archive is a directory.
    folder: Option<PathBuf>,
    dir: Arc<DataDir>,
    was_there: Mutex<bool>,
}

impl Mount {
    fn is_there(&self) -> bool {
        let Some(folder) = &self.folder else { return true };
        let mut was_there = self.was_there.lock();
        let found = self.dir.ensure_archive_folder(folder);
        if let (Err(error), true) = (&found, *was_there) {
            tracing::warn!(%error, "the archive failed");
        }
        *was_there = found.is_ok();
        *was_there
    }
}

/// The answer to a query for which there was no thread. It blames the store only if that holds the threads up.
fn refuse() -> Answer {
    if IS_UNREACHABLE.load(Relaxed) {
        FAILED_READS.fetch_add(1, Relaxed);
        return Answer::ArchiveFailed(ArchiveFault::Unreachable);
    }
    overloads::count(Overload::ArchiveReads);
    Answer::ArchiveFailed(ArchiveFault::Busy)
}

fn is_read(query: &Query) -> bool {
    !query.maintains_archive()
}

fn work(
    queue: &Receiver<Queued>,
    archive: &Arc<dyn Archive>,
    mount: &Mount,
    store: &Store,
    inbox: &Inbox,
    transit: &Arc<Transit>,
) {
    lower_priority();
    for (number, query, since) in queue {
        let run = |query: &Query| {
            if is_read(query) && since.elapsed() > QUEUE_TIMEOUT {
                return refuse();
            }
            if !is_read(query) && !mount.is_there() {
                return Answer::ArchiveFailed(ArchiveFault::Unreachable);
            }
            let answer = store.answer_or_stop(store.engine().query_archive(query, archive), inbox);
            if is_read(query) {
                IS_UNREACHABLE.store(
                    matches!(answer, Answer::ArchiveFailed(ArchiveFault::Unreachable)),
                    Relaxed,
                );
                FAILED_READS.fetch_add(matches!(answer, Answer::ArchiveFailed(_)).into(), Relaxed);
            }
            answer
        };
        answer_all(vec![(number, query)], run, transit, inbox);
    }
}

/// Tells the archive which files a recovered cluster inherits, for as long as that takes.
async fn record_inheritance(bucket: Bucket, cluster: String, dir: Arc<DataDir>) {
    let inheritance = loop {
        match dir.inheritance(&cluster) {
            Ok(Some(inheritance)) => break inheritance,
            Ok(None) => return,
            Err(error) => tracing::error!(%error, "cannot read the file `inheritance`"),
        }
        tokio::time::sleep(LISTING_PAUSE).await;
    };
    while let Err(error) = tally_archive::record_inheritance(&bucket, &cluster, &inheritance).await
    {
        tracing::warn!(%error, "cannot list the files that the cluster inherits");
        tokio::time::sleep(LISTING_PAUSE).await;
    }
}
