//! Reads pages from published files, and keeps what may save a trip to the store.
//!
//! A scan wants whole pages. A statement or a look-up wants one account's part of a page in each of many
//! files, so only that part is decoded and kept. Most of those pages have nothing of the account's, and a
//! filter of each page's accounts tells so without fetching it again.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use quick_cache::{Weighter, sync::Cache};
use tally_storage::ArchiveFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, file::Footer, rows::Selection};

/// About what a cache takes for an item, beside the item's own bytes.
const ITEM_BYTES: usize = 192;

/// Where the bytes of published files come from.
pub trait Source {
    async fn get_range(&self, file: &ArchiveFile, range: Range<u64>) -> Result<Bytes>;
}

/// What has been read. Keys begin with a file's id and a page's number.
pub struct ReadCache {
    footers: Cache<u64, Arc<Footer>, BySize>,
    filters: Cache<(u64, u32), Arc<AccountFilter>, BySize>,
    pages: Cache<(u64, u32, Option<Selection>), Bytes, BySize>,
}

impl ReadCache {
    pub fn new(bytes: usize) -> Self {
        // The expected number of items decides how many shards a cache has, and no item may be
        // larger than a shard.
        let eighth = bytes as u64 / 8;
        Self {
            footers: Cache::with_weighter(32, 2 * eighth, BySize),
            filters: Cache::with_weighter(1024, 3 * eighth, BySize),
            pages: Cache::with_weighter(128, 3 * eighth, BySize),
        }
    }

    pub async fn footer(&self, source: &impl Source, file: &ArchiveFile) -> Result<Arc<Footer>> {
        if let Some(footer) = self.footers.get(&file.id) {
            return Ok(footer);
        }
        let bytes = source.get_range(file, Footer::bytes(&file.digest)).await?;
        let footer = Arc::new(Footer::decode(&bytes, &file.digest)?);
        self.footers.insert(file.id, Arc::clone(&footer));
        Ok(footer)
    }

    /// One page, or at least what `selection` wants of it.
    pub async fn page(
        &self,
        source: &impl Source,
        (file, number): (&ArchiveFile, u32),
        selection: Option<Selection>,
    ) -> Result<Bytes> {
        let filter = self.filters.get(&(file.id, number));
        if selection.zip(filter.as_ref()).is_some_and(|(it, filter)| !filter.may_have(it.account)) {
            return Ok(Bytes::new());
        }
        let cached = |selection| self.pages.get(&(file.id, number, selection));
        if let Some(page) = cached(selection).or_else(|| cached(None)) {
            return Ok(page);
        }
        let footer = self.footer(source, file).await?;
        let bytes = source.get_range(file, footer.group_bytes(number as usize)).await?;
        let group = footer.group(number as usize, bytes)?;
        let page = match selection {
            None => group.page()?,
            Some(selection) => {
                let accounts = group.accounts()?;
                if filter.is_none() {
                    self.filters.insert((file.id, number), Arc::new(AccountFilter::of(&accounts)));
                }
                group.select(&accounts, selection)?
            }
        };
        self.pages.insert((file.id, number, selection), page.clone());
        Ok(page)
    }

    /// Fetches some whole pages in one request, unless the first is at hand.
    pub async fn read_ahead(
        &self,
        source: &impl Source,
        file: &ArchiveFile,
        pages: Range<u32>,
    ) -> Result<()> {
        if pages.len() < 2 || self.pages.contains_key(&(file.id, pages.start, None)) {
            return Ok(());
        }
        let footer = self.footer(source, file).await?;
        let groups = pages.start as usize..pages.end as usize;
        let bytes = source.get_range(file, footer.bytes_of_groups(&groups)).await?;
        for (number, page) in pages.zip(footer.pages(groups, &bytes)) {
            // A page that is damaged fails when it is wanted, if it ever is.
            if let Ok(page) = page {
                self.pages.insert((file.id, number, None), page);
            }
        }
        Ok(())
    }
}

/// A Bloom filter of the accounts on one page, with all of an account's bits in one word.
struct AccountFilter(Box<[u64]>);

impl AccountFilter {
    /// This lets about one absent account in fifty pass.
    const ACCOUNTS_PER_WORD: usize = 6;

    fn of(rows: &[Option<u64>]) -> Self {
        let mut accounts = Vec::from_iter(rows.iter().flatten());
        accounts.dedup();
        let mut filter = Self(vec![0; accounts.len() / Self::ACCOUNTS_PER_WORD + 1].into());
        for &account in accounts {
            let (word, bits) = filter.place(account);
            filter.0[word] |= bits;
        }
        filter
    }

    fn may_have(&self, account: u64) -> bool {
        let (word, bits) = self.place(account);
        self.0[word] & bits == bits
    }

    fn place(&self, account: u64) -> (usize, u64) {
        let hash = xxh3_64(&account.to_le_bytes());
        let bits = (0..4).fold(0, |bits, probe| bits | 1 << (hash >> (6 * probe) & 63));
        ((hash >> 32) as usize % self.0.len(), bits)
    }
}

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Arc<Footer>> for BySize {
    fn weight(&self, _: &K, footer: &Arc<Footer>) -> u64 {
        (ITEM_BYTES + footer.memory()) as u64
    }
}

impl<K> Weighter<K, Arc<AccountFilter>> for BySize {
    fn weight(&self, _: &K, filter: &Arc<AccountFilter>) -> u64 {
        (ITEM_BYTES + size_of_val(&*filter.0)) as u64
    }
}

impl<K> Weighter<K, Bytes> for BySize {
    fn weight(&self, _: &K, page: &Bytes) -> u64 {
        (ITEM_BYTES + page.len()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_all_its_accounts_and_few_others() {
        let filter = AccountFilter::of(&Vec::from_iter((0..600).map(|it| Some(it * 3))));
        assert!((0..600).all(|it| filter.may_have(it * 3)));
        assert!((0..10_000).filter(|it| filter.may_have(it * 3 + 1)).count() < 300);
    }
}
