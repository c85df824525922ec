//! Statements.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use tally_ledger::{
    Account, AccountId, AsOf, Cursor, Day, Entry, Error, Invalid, Listing, MAX_ENTRIES, Statement,
    keys,
};
use tally_types::{DataRequest, Key, Position, RangeRequest, Response, Timestamp, Version, When};

use crate::{Client, Cluster, Transfer, Via};

/// A page with details ends once its transfers take this much memory.
const MAX_DETAIL_BYTES: usize = 1 << 20;
/// How many of a page's transfers are looked up at once.
const DETAIL_WINDOW: usize = 128;
/// A `through` that is further ahead than this, such as the end of this month, means the present. A
/// nearer one may have passed already, by a better clock than the cluster's, and is never replaced.
const FAR_FUTURE: Duration = Duration::from_secs(600);
/// A page ends early after this many reads that met versions with no entries, such as those of holds.
const MAX_SPARSE_READS: usize = 32;

/// Whose entries a statement lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Book {
    /// The account.
    pub account: AccountId,
    /// Only the entries that are dated up to this day. Each then has the [balance through](Client::balances_through) that day.
    pub effective_through: Option<Day>,
}

impl From<AccountId> for Book {
    fn from(account: AccountId) -> Self {
        Self { account, effective_through: None }
    }
}

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of an account's entries, newest first, from now or from the `cursor`
    /// that an earlier page gave. `None` if the account did not exist.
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
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<Option<Statement>, Error> {
        let book @ Book { account: id, .. } = book.into();
        let after = self.check_period(id, after, through).await?;
        let Some(cursor) = self.moment_of(cursor, Listing::Entries, row_of(id)).await? else {
            check_limit(limit)?;
            let AsOf { timestamp, value: Some(_) } = self.upper_bound(id, through).await? else {
                return Ok(None);
            };
            let page = self.entries(book, limit, after, timestamp).await;
            let through = cut_short(through, timestamp);
            let Some(page) = page.map_err(Error::at_picked_timestamp)? else { return Ok(None) };
            return self.with_cursor(id, Statement { through, ..page }).await.map(Some);
        };
        let (field, newest) = match through {
            Some(through) if through < cursor => ("through", through),
            _ => ("cursor", cursor),
        };
        let page =
            self.entries(book, limit, after, newest).await.map_err(|it| it.blaming(field))?;
        if field == "through" {
            self.check_moment_near(row_of(id), field, newest).await?;
        }
        let Some(page) = page else { return Ok(None) };
        self.with_cursor(id, page).await.map(Some)
    }

    async fn with_cursor(
        &self,
        id: AccountId,
        Statement { entries, next, through }: Statement<Timestamp>,
    ) -> Result<Statement, Error> {
        let next = self.cursor_of(next, Listing::Entries, row_of(id)).await?;
        Ok(Statement { entries, next, through })
    }

    /// Settles where a statement ends, by reading the account there. From then on, the account can gain
    /// no entry at or below that timestamp.
    async fn upper_bound(
        &self,
        id: AccountId,
        through: Option<Timestamp>,
    ) -> Result<AsOf<Option<Account>>, Error> {
        let Some(through) = through else { return self.balance(id, When::Now).await };
        let read_there = || async {
            self.balance(id, When::At(through)).await.map_err(|error| error.blaming("through"))
        };
        let mut refusal = None;
        if !self.seems_far_ahead(id, through).await {
            match read_there().await {
                Err(error) if is_far_ahead(&error) => refusal = Some(error),
                read => return read,
            }
        }
        let now = self.balance(id, When::Now).await?;
        match refusal {
            _ if through - now.timestamp > FAR_FUTURE => Ok(now),
            Some(refusal) if through > now.timestamp => Err(refusal),
            // An outage can outlast the gap, so the present may lie beyond it by now.
            _ => read_there().await,
        }
    }

    /// Whether `moment` is in the far future by the leaseholder's clock. Its refusal to read there is
    /// slow to come, since it first has its peers confirm that clock.
    async fn seems_far_ahead(&self, id: AccountId, moment: Timestamp) -> bool {
        let request = RangeRequest::Clock(row_of(id));
        let clock = self.cluster.call(request.into(), Via::RouteBriefly).await;
        matches!(clock, Ok(Response::Clock(now)) if moment - now.latest > FAR_FUTURE)
    }

    /// As [`Self::statement_between`], but oldest first. The last page has the newest entries so far.
    ///
    /// History can only be read backwards. So this looks for a stretch of time that is short enough to
    /// read whole, by halving and doubling as an exponential search does, and goes from one such
    /// stretch to the next.
    pub async fn statement_from_oldest(
        &self,
        book: impl Into<Book>,
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<Option<Statement>, Error> {
        let book @ Book { account: id, .. } = book.into();
        check_limit(limit)?;
        let after = self.check_period(id, after, through).await?;
        let cursor = self.moment_of(cursor, Listing::Entries, row_of(id)).await?;
        let read = self.upper_bound(id, through).await?;
        if read.value.is_none() {
            return Ok(None);
        }
        let through = cut_short(through, read.timestamp);
        let mut done = after.max(cursor.unwrap_or_default().previous());
        if done == Timestamp::ZERO {
            done = self.beginning().await?.previous();
        }
        let (mut entries, mut stretch, mut sparse_reads) = (Vec::new(), u64::MAX, 0);
        let mut last_written = done;
        let probe = (2 * limit).clamp(16, MAX_ENTRIES + 1);
        while done < read.timestamp && !Statement::overflows(&entries, limit as usize) {
            if sparse_reads == MAX_SPARSE_READS {
                let next = Some(last_written.next());
                return self.with_cursor(id, Statement { entries, next, through }).await.map(Some);
            }
            let end = read.timestamp.min(Timestamp(done.0.saturating_add(stretch)));
            let page = self.versions(book, (done, end), probe).await;
            let (versions, next) = page.map_err(Error::at_picked_timestamp)?;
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
        let page = Statement { through, ..Statement::page(entries, limit as usize) };
        self.with_cursor(id, page).await.map(Some)
    }

    /// Gives each entry of a page of `account` its [transfer](Entry::transfer). If those are large, the page ends
    /// sooner, and its cursor says where. A tenant does not get the transfers that only outsiders paid.
    pub async fn with_details(
        &self,
        account: AccountId,
        page: Statement,
    ) -> Result<Statement, Error> {
        let Statement { mut entries, next, through } = page;
        // A transfer's entries lie together. Each run of them begins at one of these places, and ends at the next.
        let is_first = |i: &usize| {
            let of = |entry: &Entry| (entry.timestamp, entry.payer, entry.id.clone());
            *i == 0 || of(&entries[*i]) != of(&entries[*i - 1])
        };
        let bounds = Vec::from_iter((0..entries.len()).filter(is_first).chain([entries.len()]));
        let runs = Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]));
        let mut bytes = 0;
        for runs in runs.chunks(DETAIL_WINDOW) {
            let lookups = (0..runs.len()).map(|i| self.transfer_of(&entries[runs[i].start]));
            for (found, run) in try_join_all(lookups).await?.into_iter().zip(runs) {
                let done = run.start;
                let is_tied = done > 0 && entries[done].timestamp == entries[done - 1].timestamp;
                if bytes >= MAX_DETAIL_BYTES && !is_tied {
                    let page = Statement { through, ..Statement::page(entries, done) };
                    return self.with_cursor(account, page).await;
                }
                // An answer repeats the metadata in each entry.
                let size = |it: &Transfer| run.len() * it.metadata().len() + size_of_val(it.legs());
                bytes += found.as_ref().map_or(0, size);
                let found = found.map(Arc::new);
                entries[run.clone()].iter_mut().for_each(|entry| entry.transfer = found.clone());
            }
        }
        Ok(Statement { entries, next, through })
    }

    async fn transfer_of(&self, entry: &Entry) -> Result<Option<Transfer>, Error> {
        let lookup = async {
            let found = self.find_transfer(entry.payer, &entry.id).await?;
            Ok(Some(found.ok_or(Error::Unintelligible)?.0))
        };
        self.if_shown(entry.payer, lookup).await
    }

    /// Checks a statement's bounds, and returns the lower one.
    async fn check_period(
        &self,
        id: AccountId,
        after: Option<Timestamp>,
        through: Option<Timestamp>,
    ) -> Result<Timestamp, Error> {
        if let Some(after) = after {
            self.check_moment_near(row_of(id), "after", after).await?;
        }
        let after = after.unwrap_or_default();
        if let Some(through) = through.filter(|through| *through < after) {
            self.check_moment_near(row_of(id), "through", through).await?;
            return Err(Invalid::new("through", "must not be before `after`").into());
        }
        Ok(after)
    }

    /// Some of an account's versions above `after`, newest first, and where to go on if there may be older ones.
    async fn versions(
        &self,
        book: Book,
        period: (Timestamp, Timestamp),
        limit: u32,
    ) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
        match book.effective_through {
            None => self.history_of(keys::account(book.account), period, limit).await,
            Some(day) => Box::pin(self.dated_versions(book.account, day, period, limit)).await,
        }
    }

    /// The same, of any row.
    pub(crate) async fn history_of(
        &self,
        key: Key,
        (after, at): (Timestamp, Timestamp),
        limit: u32,
    ) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
        let request = match after {
            Timestamp::ZERO => DataRequest::History { key, when: When::At(at), limit },
            after => DataRequest::HistoryAfter { key, at, after, limit },
        };
        match self.call(request).await? {
            Response::History { versions, next, .. } => Ok((versions, next)),
            _ => Err(Error::Unintelligible),
        }
    }

    async fn entries(
        &self,
        book: Book,
        limit: u32,
        after: Timestamp,
        newest: Timestamp,
    ) -> Result<Option<Statement<Timestamp>>, Error> {
        check_limit(limit)?;
        let (mut entries, mut seen, mut from) = (Vec::new(), 0usize, Some(newest));
        let (mut max_versions, mut sparse_reads) = (MAX_ENTRIES as usize + 1, 0);
        // One entry more than was asked for tells whether there is another page, and where.
        while let Some(at) = from.filter(|_| !Statement::overflows(&entries, limit as usize)) {
            if sparse_reads == MAX_SPARSE_READS {
                return Ok(Some(Statement { entries, next: from, through: None }));
            }
            // Holds make versions that are no entries. The more there have been, the more to
            // expect.
            let wanted = (limit as usize).saturating_sub(entries.len()) + 1;
            let limit = (wanted + seen.saturating_sub(entries.len())).min(max_versions) as u32;
            let page = self.versions(book, (after, at), limit).await;
            let (versions, next) = page.map_err(|error| error.at_timestamp(at == newest))?;
            seen += versions.len();
            // A page of large versions is cut short after it is read, so asking for far more is
            // waste.
            max_versions = (2 * versions.len()).clamp(16, MAX_ENTRIES as usize + 1);
            let before = entries.len();
            for version in versions.iter().filter(|version| version.head.written > after) {
                entries.extend(Entry::from_version(version)?);
            }
            sparse_reads += usize::from(entries.len() - before < versions.len());
            // A cursor from before an account's opening would find no account.
            let is_opening =
                versions.last().is_some_and(|oldest| keys::is_opening(oldest.cause.as_ref()));
            from = next.filter(|next| *next > after && !is_opening);
        }
        let exists = seen > 0
            || ((after > Timestamp::ZERO || book.effective_through.is_some())
                && self.account_exists(book.account, When::At(newest)).await?.value);
        Ok(exists.then(|| Statement::page(entries, limit as usize)))
    }
}

pub(crate) fn row_of(id: AccountId) -> Position {
    Position::of(keys::account(id))
}

/// The bound that was `used`, if another was `asked` for.
fn cut_short(asked: Option<Timestamp>, used: Timestamp) -> Option<Timestamp> {
    asked.is_some_and(|asked| asked != used).then_some(used)
}

pub(crate) fn check_limit(limit: u32) -> Result<(), Invalid> {
    match limit {
        1..=MAX_ENTRIES => Ok(()),
        _ => Err(Invalid::new("limit", format!("must be 1 to {MAX_ENTRIES}"))),
    }
}

/// Whether a read may have been refused for lying too far in the future. A node cannot be sure of
/// that once it has seen another clock run ahead of its own, and then blames the clocks.
fn is_far_ahead(refusal: &Error) -> bool {
    match refusal {
        Error::Invalid(invalid) => invalid.is_too_far_ahead,
        refusal => *refusal == Error::ClockUncertain,
    }
}
