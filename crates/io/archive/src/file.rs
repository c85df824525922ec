//! One Parquet file, with a checksum for each of its row groups.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload};
use parquet::file::{
    FOOTER_SIZE,
    metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader},
    writer::SerializedFileWriter,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_storage::{ArchiveFile, Change, Changes, Digest, Slice};
use tally_system::panics::contain;
use tally_types::{Position, Span, wire};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{
    Bucket, Error, Result, SENSELESS,
    columns::{Columns, Layout, SCHEMA, properties},
    rows::{RowGroup, position},
};

/// The key, in the footer's metadata, of a list of [`Group`]s. Another format needs another key.
const GROUPS: &str = "tallydb.groups.1";
/// The key of the file's [`Slice`], with a checksum of its own, for a reader that has no digest.
const SLICE: &str = "tallydb.slice.1";
const HISTORY: &str = "history";
const UNKNOWN_FORMAT: Error = Error::Damaged("its format is unknown");

/// What the footer says of a row group, beyond what Parquet does.
#[derive(Serialize, Deserialize)]
struct Group {
    first: Position,
    bytes: Range<u64>,
    checksum: u64,
}

/// Makes a file of the engine's pages.
pub struct Encoder<'a> {
    file: &'a ArchiveFile,
    writer: SerializedFileWriter<Vec<u8>>,
    groups: Vec<Group>,
    /// The file so far, in pieces, so that it never has to be copied.
    pieces: Vec<Bytes>,
    checksum: Box<Xxh3>,
}

impl<'a> Encoder<'a> {
    pub fn new(file: &'a ArchiveFile) -> Result<Self> {
        let schema = SCHEMA.root_schema_ptr();
        let writer = SerializedFileWriter::new(Vec::new(), schema, Arc::new(properties()))?;
        Ok(Self { file, writer, groups: Vec::new(), pieces: Vec::new(), checksum: Box::default() })
    }

    /// The size of the file so far.
    pub fn bytes(&self) -> u64 {
        self.writer.bytes_written() as u64
    }

    pub fn pages(&self) -> usize {
        self.groups.len()
    }

    pub fn add(&mut self, page: Bytes) -> Result<()> {
        let changes = Change::decode_all(page).expect("the engine has just encoded it");
        let is_history = self.groups.len() < self.file.history_pages as usize;
        let start = self.bytes();
        let mut group = self.writer.next_row_group()?;
        Columns::of(&changes, if is_history { HISTORY } else { "checkpoint" }).write(&mut group)?;
        group.close()?;
        self.writer.flush()?;
        let piece = Bytes::copy_from_slice(self.writer.inner());
        self.writer.inner_mut().clear();
        // The first piece begins with the letters that say that it is Parquet.
        let bytes = start..self.bytes();
        let checksum = xxh3_64(&piece[piece.len() - (bytes.end - start) as usize..]);
        self.groups.push(Group { first: position(&changes[0]), bytes, checksum });
        self.checksum.update(&piece);
        self.pieces.push(piece);
        Ok(())
    }

    pub fn finish(self) -> Result<(PutPayload, Digest)> {
        let Self { file: ArchiveFile { slice, .. }, mut writer, groups, mut pieces, mut checksum } =
            self;
        for (key, value) in [
            (GROUPS, hex::encode(wire::encode(&groups))),
            (SLICE, hex::encode(wire::encode(&(xxh3_64(&wire::encode(slice)), slice)))),
            ("tallydb.after", slice.after.to_string()),
            ("tallydb.through", slice.through.to_string()),
        ] {
            writer.append_key_value_metadata(KeyValue::new(key.into(), value));
        }
        let footer = writer.into_inner()?;
        checksum.update(&footer);
        let (footer_bytes, footer_checksum) = (footer.len() as u64, xxh3_64(&footer));
        pieces.push(footer.into());
        let contents = PutPayload::from_iter(pieces);
        let (bytes, checksum) = (contents.content_length() as u64, checksum.digest());
        Ok((contents, Digest { bytes, checksum, footer_bytes, footer_checksum }))
    }
}

/// Fails unless `bytes` have this checksum.
fn check(bytes: &[u8], checksum: u64) -> Result<()> {
    if xxh3_64(bytes) == checksum { Ok(()) } else { Err(Error::Damaged("a checksum is wrong")) }
}

/// The end of a file, which says where everything is.
pub struct Footer {
    /// What the file says that it holds, and the checksum of that.
    slice: Option<(u64, Slice)>,
    /// Where each row group lies in the file, its checksum, and where its columns lie.
    groups: Box<[(Range<u64>, u64, Layout)]>,
    /// The position at which each begins.
    pub starts: Arc<[Position]>,
}

impl Footer {
    /// Where it lies in its file.
    pub fn bytes(digest: &Digest) -> Range<u64> {
        digest.bytes - digest.footer_bytes..digest.bytes
    }

    pub fn decode(bytes: &[u8], digest: &Digest) -> Result<Self> {
        check(bytes, digest.footer_checksum)?;
        Self::parse(bytes)
    }

    /// Where it lies in a file of `size` bytes that ends with `end`, for a reader that has no digest.
    /// A Parquet file ends with its metadata, the length of that, and four letters.
    pub fn find(size: u64, end: &[u8]) -> Result<Range<u64>> {
        let &[a, b, c, d, ..] = end.last_chunk::<FOOTER_SIZE>().ok_or(SENSELESS)?;
        let bytes = u64::from(u32::from_le_bytes([a, b, c, d])) + FOOTER_SIZE as u64;
        Ok(size.checked_sub(bytes).ok_or(SENSELESS)?..size)
    }

    /// What the file says that it holds.
    pub fn slice(&self) -> Result<Slice> {
        let (checksum, slice) = self.slice.clone().ok_or(UNKNOWN_FORMAT)?;
        check(&wire::encode(&slice), checksum).map(|()| slice)
    }

    /// As [`Self::decode`], with no check.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        contain(|| Self::parse_metadata(bytes)).ok_or(SENSELESS)?
    }

    fn parse_metadata(bytes: &[u8]) -> Result<Self> {
        let metadata = ParquetMetaDataReader::decode_metadata(&bytes[..bytes.len() - FOOTER_SIZE])?;
        let listed = value::<Vec<Group>>(&metadata, GROUPS).ok_or(UNKNOWN_FORMAT)?;
        let describe = |(number, group): (usize, &Group)| {
            let layout = Layout::of(metadata.row_groups().get(number)?, group.bytes.start)?;
            Some((group.bytes.clone(), group.checksum, layout))
        };
        let groups =
            listed.iter().enumerate().map(describe).collect::<Option<_>>().ok_or(SENSELESS)?;
        let starts = listed.into_iter().map(|group| group.first).collect();
        Ok(Self { slice: value(&metadata, SLICE), groups, starts })
    }

    /// About how much memory it takes.
    pub fn memory(&self) -> usize {
        let keys: usize = self.starts.iter().map(|start| start.key.len()).sum();
        size_of::<Self>() + size_of_val(&*self.groups) + size_of_val(&*self.starts) + keys
    }

    /// Where a row group lies in the file.
    pub fn group_bytes(&self, group: usize) -> Range<u64> {
        self.groups[group].0.clone()
    }

    /// Where some row groups lie together.
    pub fn bytes_of_groups(&self, groups: &Range<usize>) -> Range<u64> {
        self.group_bytes(groups.start).start..self.group_bytes(groups.end - 1).end
    }

    /// Checks the bytes of a row group.
    pub fn group(&self, group: usize, bytes: Bytes) -> Result<RowGroup<'_>> {
        let (_, checksum, layout) = &self.groups[group];
        check(&bytes, *checksum).map(|()| RowGroup { layout, bytes })
    }

    /// Turns [the bytes of some row groups](Self::bytes_of_groups) back into the engine's pages.
    pub fn pages(
        &self,
        groups: Range<usize>,
        bytes: &Bytes,
    ) -> impl Iterator<Item = Result<Bytes>> {
        let offset = self.group_bytes(groups.start).start;
        groups.map(move |group| {
            let Range { start, end } = self.group_bytes(group);
            self.group(group, bytes.slice((start - offset) as usize..(end - offset) as usize))?
                .page()
        })
    }
}

fn value<T: DeserializeOwned>(metadata: &ParquetMetaData, key: &str) -> Option<T> {
    let mut pairs = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    let pair = pairs.find(|pair| pair.key == key)?;
    wire::decode(&hex::decode(pair.value.as_ref()?).ok()?).ok()
}

/// What a listed file says that it holds.
pub async fn read_slice(
    bucket: &Bucket,
    ObjectMeta { location, size, .. }: &ObjectMeta,
) -> Result<Slice> {
    let start = size.checked_sub(FOOTER_SIZE as u64).ok_or(SENSELESS)?;
    let end = bucket.store.get_range(location, start..*size).await?;
    Footer::parse(&bucket.store.get_range(location, Footer::find(*size, &end)?).await?)?.slice()
}

/// The footer of a whole file.
fn footer_of(file: &Bytes) -> Result<Footer> {
    Footer::parse(&file[Footer::find(file.len() as u64, file)?.start as usize..])
}

/// The changes of one of a whole file's row groups, and whether they are history.
fn read_group(file: &Bytes, footer: &Footer, group: usize) -> Result<(Vec<Change>, bool)> {
    let (range, ..) = &footer.groups[group];
    let bytes = file.get(range.start as usize..range.end as usize).ok_or(SENSELESS)?;
    let group = footer.group(group, file.slice_ref(bytes))?;
    // Nothing has checked the footer, and Parquet's decoders panic if it puts a column in the wrong place.
    contain(|| Ok((group.changes()?, group.is_in(HISTORY)?))).ok_or(SENSELESS)?
}

/// All the history in a file, for a reader that has no digest, and so must check the result itself.
/// It is decoded one row group at a time.
pub fn read_history(file: Bytes) -> Result<impl Iterator<Item = Result<Change>>> {
    let footer = footer_of(&file)?;
    Ok((0..footer.groups.len()).flat_map(move |group| {
        let (history, error) = match read_group(&file, &footer, group) {
            Ok((changes, true)) => (changes, None),
            other => (Vec::new(), other.err()),
        };
        history.into_iter().map(Ok).chain(error.map(Err))
    }))
}

/// A file with only those of another's rows that lie in `spans`, unless there are none.
pub fn clip(file: &Bytes, spans: &[Span]) -> Result<Option<PutPayload>> {
    let (mut pages, mut history_pages) = (Vec::new(), 0);
    let footer = footer_of(file)?;
    for group in 0..footer.groups.len() {
        let (mut changes, is_history) = read_group(file, &footer, group)?;
        changes.retain(|change| spans.iter().any(|span| span.contains(&position(change))));
        if !changes.is_empty() {
            history_pages += u32::from(is_history);
            pages.push(Changes::encode(changes));
        }
    }
    if pages.is_empty() {
        return Ok(None);
    }
    let (slice, checkpoint_pages) = (footer.slice()?, pages.len() as u32 - history_pages);
    let part =
        ArchiveFile { id: 0, slice, history_pages, checkpoint_pages, digest: Digest::default() };
    let mut encoder = Encoder::new(&part)?;
    pages.into_iter().try_for_each(|page| encoder.add(page))?;
    Ok(Some(encoder.finish()?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Vec<Group>>("archive-groups");
    }
}
