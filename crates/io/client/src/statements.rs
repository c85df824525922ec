//! Statements.

mod details;
mod period;

use tally_ledger::{
    AccountId, Cursor, Day, Entry, EntryPage, Error, Invalid, Listing, MAX_ENTRIES, Statement, keys,
};
use tally_types::{DataRequest, Key, Position, Response, Timestamp, Version, When};

pub(crate) use self::details::transfer_of;
use self::period::Period;
use crate::{Client, Cluster, dates::dated_versions, moments::Moment};

/// A page ends early after this many reads that met versions with no entries, such as those of holds.
const MAX_SPARSE_READS: usize = 32;

/// Whose entries a statement lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Book {
    /// The account.
    pub account: AccountId,
    /// Only the entries that are dated after this day. The balances then start from the [balance through](Client::balances_through) it.
    pub effective_after: Option<Day>,
    /// Only the entries that are dated up to this day. The balances then leave out all that is dated later.
    pub effective_through: Option<Day>,
}

impl From<AccountId> for Book {
    fn from(account: AccountId) -> Self {
        Self { account, effective_after: None, effective_through: None }
    }
}

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of an account's entries, newest first, from now or from the `cursor`
    /// that an earlier page gave. `None` if there is no such account.
    pub async fn statement(
        &self,
        id: AccountId,
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<Option<Statement>, Error> {
        self.statement_between(id, (None, None), limit, cursor).await
    }

    /// As [`Self::statement`], but only the entries above `after` and at or below `through`, which
    /// are what tells the balances at those two moments apart. Later pages have the `cursor` too.
    pub async fn statement_between(
        &self,
        book: impl Into<Book>,
        bounds: (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<Option<Statement>, Error> {
        let book = book.into();
        check_limit(limit)?;
        let newest = self.moment_of(cursor, Listing::Entries, row_of(book.account)).await?;
        let end = self.end_of(cursor, row_of(book.account)).await?;
        let Some(period) = self.period(book, bounds, end).await? else { return Ok(None) };
        let newest = period.end.or_earlier(newest.unwrap_or(Timestamp::MAX));
        self.statement_page(&period, newest_entries(self, &period, limit, newest)).await.map(Some)
    }

    /// As [`Self::statement_between`], but oldest first. A period that has not ended grows from page to page, so the
    /// last has the newest entries so far. With [`Book::effective_after`] it ends with its first page, since a late entry
    /// could otherwise change the opening balance.
    pub async fn statement_from_oldest(
        &self,
        book: impl Into<Book>,
        bounds: (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<Option<Statement>, Error> {
        let book = book.into();
        check_limit(limit)?;
        let oldest = self.moment_of(cursor, Listing::Entries, row_of(book.account)).await?;
        let fixing = cursor.filter(|_| book.effective_after.is_some());
        let end = self.end_of(fixing, row_of(book.account)).await?;
        let Some(period) = self.period(book, bounds, end).await? else { return Ok(None) };
        let mut done = period.after.max(oldest.unwrap_or_default().previous());
        if done == Timestamp::ZERO {
            done = self.beginning().await?.previous();
        }
        self.statement_page(&period, oldest_entries(self, &period, limit, done)).await.map(Some)
    }

    /// The same, of any row.
    pub(crate) async fn history_of(
        &self,
        key: Key,
        (after, at): (Timestamp, Moment),
        limit: u32,
    ) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
        let at = at.timestamp();
        let request = match after {
            Timestamp::ZERO => DataRequest::History { key, when: When::At(at), limit },
            after => DataRequest::HistoryAfter { key, at, after, limit },
        };
        match self.call(request).await? {
            Response::History { versions, next, .. } => Ok((versions, next)),
            _ => Err(Error::Unintelligible),
        }
    }
}

/// The first page of the entries at or below `newest`.
async fn newest_entries<C: Cluster>(
    client: &Client<C>,
    period: &Period,
    limit: u32,
    newest: Moment,
) -> Result<EntryPage, Error> {
    let (after, limit) = (period.after, limit as usize);
    let (mut entries, mut seen) = (Vec::new(), 0usize);
    let mut from = Some(newest.timestamp()).filter(|newest| *newest > after);
    let (mut max_versions, mut sparse_reads) = (MAX_ENTRIES as usize + 1, 0);
    // One entry more than was asked for tells whether there is another page, and where.
    while let Some(at) = from.filter(|_| !EntryPage::overflows(&entries, limit)) {
        if sparse_reads == MAX_SPARSE_READS {
            return Ok(EntryPage { entries, next: from });
        }
        // Holds make versions that are no entries. The more there have been, the more to
        // expect.
        let wanted = limit.saturating_sub(entries.len()) + 1;
        let wanted = (wanted + seen.saturating_sub(entries.len())).min(max_versions) as u32;
        let (versions, next) =
            versions(client, period, (after, newest.or_earlier(at)), wanted).await?;
        seen += versions.len();
        // A page of large versions is cut short after it is read, so asking for far more is
        // waste.
        max_versions = (2 * versions.len()).clamp(16, MAX_ENTRIES as usize + 1);
        let before = entries.len();
        for version in versions.iter().filter(|version| version.head.written > after) {
            entries.extend(Entry::from_version(version)?);
        }
        sparse_reads += usize::from(entries.len() - before < versions.len());
        let is_opening =
            versions.last().is_some_and(|oldest| keys::is_opening(oldest.cause.as_ref()));
        from = next.filter(|next| *next > after && !is_opening);
    }
    Ok(EntryPage::of(entries, limit))
}

/// The first page of the entries above `done`, oldest first.
///
/// History can only be read backwards. So this looks for a stretch of time that is short enough to
/// read whole, by halving and doubling as an exponential search does, and goes from one such
/// stretch to the next.
async fn oldest_entries<C: Cluster>(
    client: &Client<C>,
    period: &Period,
    limit: u32,
    mut done: Timestamp,
) -> Result<EntryPage, Error> {
    let (mut entries, mut stretch, mut sparse_reads) = (Vec::new(), u64::MAX, 0);
    let mut last_written = done;
    let probe = (2 * limit).clamp(16, MAX_ENTRIES + 1);
    while done < period.end.timestamp() && !EntryPage::overflows(&entries, limit as usize) {
        if sparse_reads == MAX_SPARSE_READS {
            return Ok(EntryPage { entries, next: Some(last_written.next()) });
        }
        let end = period.end.or_earlier(Timestamp(done.0.saturating_add(stretch)));
        let (versions, next) = versions(client, period, (done, end), probe).await?;
        let end = end.timestamp();
        if let Some(next) = next.filter(|next| *next > done) {
            // The probe went from `end` to `next`, so half of that is likely to fit in one.
            stretch = (end.0.saturating_sub(next.0) / 2).max(1);
            continue;
        }
        let inside = versions.partition_point(|version| version.head.written > done);
        let before = entries.len();
        for version in versions[..inside].iter().rev() {
            last_written = version.head.written;
            entries.extend(Entry::from_version(version)?.into_iter().rev());
        }
        sparse_reads += usize::from(entries.len() - before < inside);
        (done, stretch) = (end, stretch.saturating_mul(if inside == 0 { 8 } else { 2 }));
    }
    Ok(EntryPage::of(entries, limit as usize))
}

/// Some of an account's versions above `after`, newest first, and where to go on if there may be older ones.
async fn versions<C: Cluster>(
    client: &Client<C>,
    period: &Period,
    stretch: (Timestamp, Moment),
    limit: u32,
) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
    match &period.dated {
        None => client.history_of(keys::account(period.account), stretch, limit).await,
        Some(book) => Box::pin(dated_versions(client, book, stretch, limit)).await,
    }
}

pub(crate) fn row_of(id: AccountId) -> Position {
    Position::of(keys::account(id))
}

pub(crate) fn check_limit(limit: u32) -> Result<(), Invalid> {
    match limit {
        1..=MAX_ENTRIES => Ok(()),
        _ => Err(Invalid::new("limit", format!("must be 1 to {MAX_ENTRIES}"))),
    }
}
