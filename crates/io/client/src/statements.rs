//! Statements.

use futures::future::try_join_all;
use tally_ledger::{AccountId, Entry, Error, Invalid, MAX_ENTRIES, Statement, keys};
use tally_types::{
    DataRequest, Failure, Position, RangeRequest, Response, Timestamp, Version, When,
    limits::MAX_READ_AHEAD,
};

use crate::{Client, Cluster, Via};

/// A page with details ends once its transfers take this much memory.
const MAX_DETAIL_BYTES: usize = 1 << 20;
/// How many of a page's transfers are looked up at once.
const DETAIL_WINDOW: usize = 128;

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of an account's entries, newest first, from now or from the `cursor`
    /// that an earlier page gave. `None` if the account did not exist.
    pub async fn statement(
        &self,
        id: AccountId,
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<Option<Statement>, Error> {
        self.statement_between(id, (None, None), limit, cursor).await
    }

    /// As [`Self::statement`], but only the entries above `after` and at or below `through`, which
    /// are what tells the balances at those two moments apart. Later pages have the `cursor` too.
    pub async fn statement_between(
        &self,
        id: AccountId,
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<Option<Statement>, Error> {
        let after = self.check_period(after, through).await?;
        let newest = cursor.into_iter().chain(through).min();
        let page = match through {
            Some(through) if cursor.is_none() && self.seems_far_ahead(id, through).await => {
                Err(Failure::TooFarAhead.into())
            }
            _ => self.entries(id, limit, after, newest.map_or(When::Now, When::At)).await,
        };
        match page {
            // Nodes refuse to wait for a moment that is far ahead, such as the end of this month.
            Err(refusal) if cursor.is_none() && through.is_some() && is_far_ahead(&refusal) => {
                // An outage can outlast the gap, so the present may lie beyond it by now.
                let now = self.balance(id, When::Now).await?.timestamp;
                let newest = When::At(now.min(through.unwrap_or(now)));
                self.entries(id, limit, after, newest).await.map_err(Error::at_picked_timestamp)
            }
            Ok(None) => {
                if let Some(newest) = newest {
                    let field = if cursor == Some(newest) { "cursor" } else { "through" };
                    self.check_moment(field, newest).await?;
                }
                Ok(None)
            }
            page => page,
        }
    }

    /// Whether the account's leaseholder would refuse to read at `moment`. Its refusal is slow to
    /// come, since it first has its peers confirm its clock.
    async fn seems_far_ahead(&self, id: AccountId, moment: Timestamp) -> bool {
        let request = RangeRequest::Clock(Position::of(keys::account(id)));
        let clock = self.cluster.call(request.into(), Via::RouteBriefly).await;
        matches!(clock, Ok(Response::Clock(now)) if moment - now.latest > MAX_READ_AHEAD)
    }

    /// As [`Self::statement_between`], but oldest first. The last page has the newest entries so far.
    ///
    /// History can only be read backwards. So this looks for a stretch of time that is short enough to
    /// read whole, by halving and doubling as an exponential search does, and goes from one such
    /// stretch to the next.
    pub async fn statement_from_oldest(
        &self,
        id: AccountId,
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<Option<Statement>, Error> {
        check_limit(limit)?;
        let after = self.check_period(after, through).await?;
        for (field, moment) in [("cursor", cursor), ("through", through)] {
            if let Some(moment) = moment {
                self.check_moment(field, moment).await?;
            }
        }
        let mut read = self.balance(id, When::Now).await?;
        if let Some(through) = through.filter(|through| *through < read.timestamp) {
            read = self.balance(id, When::At(through)).await.map_err(Error::at_picked_timestamp)?;
        }
        if read.value.is_none() {
            return Ok(None);
        }
        let mut done = after.max(cursor.unwrap_or_default().previous());
        if done == Timestamp::ZERO {
            done = self.beginning().await?.previous();
        }
        let (mut entries, mut stretch) = (Vec::new(), u64::MAX);
        let probe = (2 * limit).clamp(16, MAX_ENTRIES + 1);
        while done < read.timestamp && !Statement::overflows(&entries, limit as usize) {
            let end = read.timestamp.min(Timestamp(done.0.saturating_add(stretch)));
            let page = self.versions(id, When::At(end), probe).await;
            let (versions, next) = page.map_err(Error::at_picked_timestamp)?;
            if let Some(next) = next.filter(|next| *next > done) {
                // The probe went from `end` to `next`, so half of that is likely to fit in one.
                stretch = (end.0.saturating_sub(next.0) / 2).max(1);
                continue;
            }
            let inside = versions.partition_point(|version| version.head.written > done);
            for version in versions[..inside].iter().rev() {
                entries.extend(Entry::from_version(version)?.into_iter().rev());
            }
            (done, stretch) = (end, stretch.saturating_mul(if inside == 0 { 8 } else { 2 }));
        }
        Ok(Some(Statement::page(entries, limit as usize)))
    }

    /// Gives each entry of a page its [transfer](Entry::transfer). If those are large, the page ends
    /// sooner, and its cursor says where.
    pub async fn with_details(&self, page: Statement) -> Result<Statement, Error> {
        let Statement { mut entries, next } = page;
        let (mut done, mut bytes) = (0, 0);
        while done < entries.len() {
            let end = entries.len().min(done + DETAIL_WINDOW);
            let lookups = (done..end).map(|i| self.find_transfer(entries[i].payer, &entries[i].id));
            for found in try_join_all(lookups).await? {
                let is_tied = done > 0 && entries[done].timestamp == entries[done - 1].timestamp;
                if bytes >= MAX_DETAIL_BYTES && !is_tied {
                    return Ok(Statement::page(entries, done));
                }
                let (transfer, _) = found.ok_or(Error::Unintelligible)?;
                bytes += transfer.metadata().len() + size_of_val(transfer.legs());
                entries[done].transfer = Some(Box::new(transfer));
                done += 1;
            }
        }
        Ok(Statement { entries, next })
    }

    /// Checks a statement's bounds, and returns the lower one.
    async fn check_period(
        &self,
        after: Option<Timestamp>,
        through: Option<Timestamp>,
    ) -> Result<Timestamp, Error> {
        if let Some(after) = after {
            self.check_moment("after", after).await?;
        }
        let after = after.unwrap_or_default();
        if let Some(through) = through.filter(|through| *through < after) {
            self.check_moment("through", through).await?;
            return Err(Invalid::new("through", "must not be before `after`").into());
        }
        Ok(after)
    }

    /// Some of an account's versions, newest first, and where to go on if there may be older ones.
    async fn versions(
        &self,
        id: AccountId,
        when: When,
        limit: u32,
    ) -> Result<(Vec<Version>, Option<Timestamp>), Error> {
        match self.call(DataRequest::History { key: keys::account(id), when, limit }).await? {
            Response::History { versions, next, .. } => Ok((versions, next)),
            _ => Err(Error::Unintelligible),
        }
    }

    async fn entries(
        &self,
        id: AccountId,
        limit: u32,
        after: Timestamp,
        newest: When,
    ) -> Result<Option<Statement>, Error> {
        check_limit(limit)?;
        let (mut entries, mut seen, mut from) = (Vec::new(), 0usize, Some(newest));
        let mut max_versions = MAX_ENTRIES as usize + 1;
        // One entry more than was asked for tells whether there is another page, and where.
        while let Some(when) = from.filter(|_| !Statement::overflows(&entries, limit as usize)) {
            // Holds make versions that are no entries. The more there have been, the more to
            // expect.
            let wanted = (limit as usize).saturating_sub(entries.len()) + 1;
            let limit = (wanted + seen.saturating_sub(entries.len())).min(max_versions) as u32;
            let page = self.versions(id, when, limit).await;
            let (versions, next) =
                page.map_err(|error| error.at_timestamp(when == newest).blaming("cursor"))?;
            seen += versions.len();
            // A page of large versions is cut short after it is read, so asking for far more is
            // waste.
            max_versions = (2 * versions.len()).clamp(16, MAX_ENTRIES as usize + 1);
            for version in versions.iter().filter(|version| version.head.written > after) {
                entries.extend(Entry::from_version(version)?);
            }
            from = next.filter(|next| *next > after || seen == 0).map(When::At);
        }
        Ok((seen > 0).then(|| Statement::page(entries, limit as usize)))
    }
}

fn check_limit(limit: u32) -> Result<(), Invalid> {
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
