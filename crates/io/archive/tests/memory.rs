//! How much memory the work on files takes. This is the only test here, since it counts all of the
//! process's allocations.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    collections::BTreeMap,
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_archive::{Bucket, ParquetArchive};
use tally_ledger::{AccountId, keys};
use tally_storage::*;
use tally_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[allow(unsafe_code, reason = "it only passes each call on")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// A store that is never opened again.
#[derive(Default)]
struct Blocks(Mutex<BTreeMap<u64, Vec<Bytes>>>);

impl BlockStore for Blocks {
    fn append(&self, table: u64, _: u32, blocks: Vec<Bytes>) -> Result<()> {
        self.0.lock().entry(table).or_default().extend(blocks);
        Ok(())
    }

    fn read(&self, table: u64, block: u32, _: Access) -> Result<Bytes> {
        Ok(self.0.lock()[&table][block as usize].clone())
    }

    fn remove(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn tables(&self) -> Result<Vec<u64>> {
        Ok(Vec::new())
    }

    fn save_manifest(&self, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn manifest(&self) -> Result<Option<Bytes>> {
        Ok(None)
    }
}

/// An account with 8,000 bytes that cannot be compressed.
fn large_row(account: u64) -> Change {
    let noise =
        (0..1000).flat_map(|at| xxh3_64_with_seed(&account.to_le_bytes(), at).to_le_bytes());
    let row = Some(Row::new(Value::new(&Vec::from_iter(noise)), 0, 0));
    let version = Version::new(Head { written: Timestamp(1), row }, 0, None);
    Change::Version(keys::account(AccountId(account)), version)
}

/// A node has four threads for files. Each uploads one of the largest, and then has to repair it.
#[test]
fn work_on_files_fits_in_a_small_nodes_spare_memory() {
    const MEMORY: usize = 256 << 20;
    let options = Options::with_memory(MEMORY / 8 * 3, 0);
    let engine = PagedEngine::open(Arc::new(Blocks::default()), options).unwrap();
    engine.write(&[Write::Changes(Changes::encode((0..3000).map(large_row)))]).unwrap();
    engine.flush().unwrap();
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    // They all have one slice, whose upload is refused once it is published.
    let all_uploaded = std::sync::Barrier::new(4);
    let work = |archive: &Arc<dyn Archive>, id| {
        let ask = |query| engine.query_archive(&query, archive).unwrap();
        let slice = Slice { span: keys::span(), after: Timestamp::ZERO, through: Timestamp(1) };
        let uploaded = ask(Query::Upload { id, slice: slice.into() });
        all_uploaded.wait();
        let Answer::Uploaded { file: Some(file), .. } = uploaded else { panic!("{uploaded:?}") };
        assert!(file.digest.bytes > 16 << 20);
        assert_eq!(ask(Query::Publish(file.clone())), Answer::Published(true));
        fs::write(
            dir.path().join(format!("books/history/date=1970-01-01/1-{id:016x}.parquet")),
            "",
        )
        .unwrap();
        assert_eq!(ask(Query::Publish(file)), Answer::Repaired);
    };
    let bucket = Bucket::open(dir.path().to_str().unwrap()).unwrap();
    let archive: Arc<dyn Archive> =
        Arc::new(ParquetArchive::new(bucket, "books", 1 << 20, runtime.handle().clone()));

    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    thread::scope(|scope| {
        for (id, archive) in (0..4).zip([&archive; 4]) {
            scope.spawn(move || work(archive, id));
        }
    });
    let most = PEAK.load(Relaxed) - before;
    assert!(most <= MEMORY / 5, "the files took {} MiB", most >> 20);
}
