//! One Parquet file, with a checksum for each of its row groups.

use std::{io::Cursor, ops::Range, sync::Arc};

use bytes::Bytes;
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload};
use parquet::{
    errors::ParquetError,
    file::{
        FOOTER_SIZE,
        metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader},
        reader::{ChunkReader, Length},
        writer::SerializedFileWriter,
    },
    schema::parser::parse_message_type,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_storage::{ArchiveFile, Change, Changes, Digest, Slice};
use tally_types::{Position, Span, wire};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{
    Bucket, Error, Result,
    columns::{Columns, SCHEMA, properties},
    rows::position,
};

/// The key, in the footer's metadata, of a list of [`Group`]s. Another format needs another key.
const GROUPS: &str = "tallydb.groups.1";
/// The key of the file's [`Slice`], with a checksum of its own, for a reader that has no digest.
const SLICE: &str = "tallydb.slice.1";
const HISTORY: &str = "history";
const SENSELESS: Error = Error::Damaged("it makes no sense");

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
        let schema = Arc::new(parse_message_type(SCHEMA)?);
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
    metadata: ParquetMetaData,
    /// Where each row group lies in the file, and its checksum.
    groups: Vec<(Range<u64>, u64)>,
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
        let (checksum, slice) = value::<(u64, Slice)>(&self.metadata, SLICE)?;
        check(&wire::encode(&slice), checksum).map(|()| slice)
    }

    /// As [`Self::decode`], with no check.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let metadata = ParquetMetaDataReader::decode_metadata(&bytes[..bytes.len() - FOOTER_SIZE])?;
        let groups = value::<Vec<Group>>(&metadata, GROUPS)?.into_iter();
        let (starts, groups): (Vec<_>, _) =
            groups.map(|group| (group.first, (group.bytes, group.checksum))).unzip();
        Ok(Self { metadata, groups, starts: starts.into() })
    }

    /// About how much memory it takes.
    pub fn memory(&self) -> usize {
        self.metadata.memory_size()
    }

    /// Where a row group lies in the file.
    pub fn group_bytes(&self, group: usize) -> Range<u64> {
        self.groups[group].0.clone()
    }

    /// Turns those bytes back into the engine's page.
    pub fn decode_group(&self, group: usize, bytes: Bytes) -> Result<Bytes> {
        Ok(Changes::encode(self.columns(group, bytes)?.changes().ok_or(SENSELESS)?))
    }

    fn columns(&self, group: usize, bytes: Bytes) -> Result<Columns> {
        let (Range { start, .. }, checksum) = self.groups[group];
        check(&bytes, checksum)?;
        let metadata = self.metadata.row_groups().get(group).ok_or(SENSELESS)?;
        Columns::read(metadata, &Arc::new(Fragment { start, bytes }))
    }
}

fn value<T: DeserializeOwned>(metadata: &ParquetMetaData, key: &str) -> Result<T> {
    let mut pairs = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    let pair = pairs.find(|pair| pair.key == key);
    let value = pair.and_then(|it| wire::decode(&hex::decode(it.value.as_ref()?).ok()?).ok());
    value.ok_or(Error::Damaged("its format is unknown"))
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

/// Gives `take` the changes of each row group, and whether they are history. Returns the footer.
fn read_groups(file: &Bytes, mut take: impl FnMut(Vec<Change>, bool)) -> Result<Footer> {
    let footer = Footer::parse(&file[Footer::find(file.len() as u64, file)?.start as usize..])?;
    for (group, (range, _)) in footer.groups.iter().enumerate() {
        let bytes = file.get(range.start as usize..range.end as usize).ok_or(SENSELESS)?;
        let columns = footer.columns(group, file.slice_ref(bytes))?;
        let is_history = columns.rows > 0 && columns.part.get(0) == Some(HISTORY.as_bytes());
        take(columns.changes().ok_or(SENSELESS)?, is_history);
    }
    Ok(footer)
}

/// All the history in a file, for a reader that has no digest, and so must check the result itself.
pub fn read_history(file: Bytes) -> Result<Vec<Change>> {
    let mut history = Vec::new();
    read_groups(&file, |changes, is_history| {
        history.extend(changes.into_iter().filter(|_| is_history))
    })?;
    Ok(history)
}

/// A file with only those of another's rows that lie in `spans`, unless there are none.
pub fn clip(file: &Bytes, spans: &[Span]) -> Result<Option<PutPayload>> {
    let (mut pages, mut history_pages) = (Vec::new(), 0);
    let footer = read_groups(file, |mut changes, is_history| {
        changes.retain(|change| spans.iter().any(|span| span.contains(&position(change))));
        if !changes.is_empty() {
            history_pages += u32::from(is_history);
            pages.push(Changes::encode(changes));
        }
    })?;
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

/// The part of a file that has been fetched.
struct Fragment {
    start: u64,
    bytes: Bytes,
}

impl Fragment {
    fn rest(&self, start: u64, at_least: usize) -> parquet::errors::Result<Bytes> {
        let skipped = start.checked_sub(self.start).map(|skipped| skipped as usize);
        let skipped = skipped.filter(|skipped| skipped + at_least <= self.bytes.len());
        let outside = || ParquetError::EOF("a column lies outside its row group".into());
        Ok(self.bytes.slice(skipped.ok_or_else(outside)?..))
    }
}

impl Length for Fragment {
    fn len(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl ChunkReader for Fragment {
    type T = Cursor<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        self.rest(start, 0).map(Cursor::new)
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.rest(start, length)?.slice(..length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Vec<Group>>("archive-groups");
    }
}
