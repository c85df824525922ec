//! Decompresses a column's pages with one Zstandard context for each thread.
//!
//! The library makes two contexts for every column that it reads. Each asks the processor for its
//! features, which in a virtual machine takes longer than reading the column.

use std::cell::RefCell;

use bytes::Bytes;
use parquet::{
    column::page::{Page, PageMetadata, PageReader},
    errors::{ParquetError, Result},
    file::serialized_reader::SerializedPageReader,
};
use zstd::{bulk::Decompressor, zstd_safe::get_frame_content_size};

thread_local! {
    static CONTEXT: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Wraps a reader that was told that the pages are not compressed.
pub struct Decompressing(pub SerializedPageReader<Bytes>);

impl PageReader for Decompressing {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.0.get_next_page()? else { return Ok(None) };
        let unknown = || ParquetError::General("a page is of an unknown kind".into());
        let (Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. }) = &mut page else {
            return Err(unknown());
        };
        let size = get_frame_content_size(buf).ok().flatten().ok_or_else(unknown)?;
        *buf = CONTEXT.with_borrow_mut(|context| context.decompress(buf, size as usize))?.into();
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }
}

impl Iterator for Decompressing {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
