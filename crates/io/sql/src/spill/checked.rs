//! Spill files whose bytes are checked before they are used. DataFusion's own have no checksum.

use std::{
    io::{self, Write},
    mem,
    path::Path,
    pin::Pin,
    sync::{Arc, Mutex},
};

use bytes::{Bytes, BytesMut};
use datafusion::{
    common::{Result, exec_err},
    execution::{
        disk_manager::DiskManager,
        spill_file::{SpillFile, SpillWriter, TempFileFactory},
    },
};
use futures::{Stream, StreamExt, stream};

/// Each block of this size has a checksum, which stays in memory.
const BLOCK_BYTES: usize = 32 << 10;

/// Makes the files through this manager, which also limits their size.
pub struct Files(pub Arc<DiskManager>);

impl TempFileFactory for Files {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(File { inner: self.0.create_tmp_file(description)?, sums: Arc::default() }))
    }
}

#[derive(Default)]
struct Checksums {
    /// Those of the full blocks.
    blocks: Vec<u32>,
    last: crc32fast::Hasher,
    last_bytes: usize,
}

/// It must be written in full before it is read.
struct File {
    inner: Arc<dyn SpillFile>,
    sums: Arc<Mutex<Checksums>>,
}

impl SpillFile for File {
    fn path(&self) -> Option<&Path> {
        self.inner.path()
    }

    fn size(&self) -> Option<u64> {
        self.inner.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let sums = self.sums.lock().expect("nothing panics with it");
        let mut wanted = sums.blocks.clone();
        wanted.extend((sums.last_bytes > 0).then(|| sums.last.clone().finalize()));
        let start = (self.inner.read_stream()?.fuse(), BytesMut::new(), wanted.into_iter());
        Ok(Box::pin(stream::try_unfold(start, async |(mut file, mut read, mut wanted)| {
            while read.len() < BLOCK_BYTES
                && let Some(piece) = file.next().await
            {
                read.extend_from_slice(&piece?);
            }
            let block = read.split_to(read.len().min(BLOCK_BYTES)).freeze();
            let found = (!block.is_empty()).then(|| crc32fast::hash(&block));
            if found != wanted.next() {
                return exec_err!("a file that this query spilled to disk is damaged");
            }
            Ok(found.map(|_| (block, (file, read, wanted))))
        })))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { inner: self.inner.open_writer()?, sums: self.sums.clone() }))
    }
}

struct Writer {
    inner: Box<dyn SpillWriter>,
    sums: Arc<Mutex<Checksums>>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let sums = &mut *self.sums.lock().expect("nothing panics with it");
        let room = BLOCK_BYTES - sums.last_bytes;
        let written = self.inner.write(&bytes[..bytes.len().min(room)])?;
        sums.last.update(&bytes[..written]);
        sums.last_bytes += written;
        if sums.last_bytes == BLOCK_BYTES {
            sums.blocks.push(mem::take(&mut sums.last).finalize());
            sums.last_bytes = 0;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.inner.finish()
    }
}

#[tokio::test]
async fn a_spill_file_gives_what_was_written_or_an_error() {
    use futures::TryStreamExt;

    let files = Files(Arc::new(DiskManager::builder().build().unwrap()));
    for length in [1, BLOCK_BYTES, 5 * BLOCK_BYTES + 7] {
        let file = files.create_temp_file("testing").unwrap();
        let whole = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
        file.open_writer().unwrap().write_all(&whole).unwrap();
        let read = async || file.read_stream().unwrap().try_collect::<Vec<_>>().await;
        assert_eq!(read().await.unwrap().concat(), whole);

        let mut flipped = whole.clone();
        flipped[length / 2] ^= 1;
        let cut = whole[..(length - 1) / BLOCK_BYTES * BLOCK_BYTES].to_vec();
        for damaged in [flipped, cut, [&whole[..], &[0]].concat()] {
            std::fs::write(file.path().unwrap(), damaged).unwrap();
            assert!(read().await.is_err(), "{length} bytes");
        }
    }
}
