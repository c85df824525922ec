//! A statement's period: where it ends, and the balances that it opens and closes with.

use std::time::Duration;

use futures::future::try_join;
use tally_ledger::{
    AccountId, Currency, Cursor, Day, EntryPage, Error, Invalid, Listing, Statement, keys,
    parse_row_value,
};
use tally_types::{Head, RangeRequest, Response, Timestamp};

use super::{Book, row_of};
use crate::{
    Client, Cluster, Via,
    dates::{DatedBook, dated_balance, dated_book},
    history::cursor_of,
    moments::{CheckedWhen, Moment, check_moment_near},
    reservations::total_at,
};

/// A `through` that is further ahead than this, such as the end of this month, means the present. A
/// nearer one may have passed already, by a better clock than the cluster's, and is never replaced.
const FAR_FUTURE: Duration = Duration::from_secs(600);

/// What all the pages of a statement have in common.
pub(super) struct Period {
    pub account: AccountId,
    /// How entries are chosen by business date, if they are.
    pub dated: Option<DatedBook>,
    /// The entries lie above this.
    pub after: Timestamp,
    /// They lie at or below this, where the account can gain no more.
    pub end: Moment,
    /// The end, if it took the place of one in the far future.
    cut: Option<Timestamp>,
    currency: Currency,
    /// The balance at the end, of all entries whatever their dates.
    total: i64,
}

impl<C: Cluster> Client<C> {
    /// Checks a statement's bounds, and settles its end, unless an earlier page has `fixed` that. `None` if there is
    /// no such account.
    pub(super) async fn period(
        &self,
        book: Book,
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        fixed: Option<Moment>,
    ) -> Result<Option<Period>, Error> {
        let Book { account, effective_after, effective_through } = book;
        if effective_after.zip(effective_through).is_some_and(|(after, last)| last < after) {
            let problem = "must not be before `effective_after`";
            return Err(Invalid::new("effective_through", problem).into());
        }
        let after = check_bounds(self, account, after, through).await?;
        let (end, head) = match (fixed, through) {
            (Some(end), _) if through.is_none_or(|through| through >= end.timestamp()) => self
                .read_row(keys::account(account), end)
                .await
                .map_err(|it| it.blaming("cursor"))?,
            (_, Some(through)) => read_through(self, account, through).await?,
            (_, None) => self.read_row(keys::account(account), CheckedWhen::NOW).await?,
        };
        let total = head.row.as_ref().map_or(0, |row| row.total);
        let row = match head.row {
            // An account that was opened since has an empty statement.
            None if through.is_some() => {
                self.read_row(keys::account(account), CheckedWhen::NOW).await?.1.row
            }
            row => row,
        };
        let Some(row) = row else { return Ok(None) };
        let dated = match (effective_after, effective_through) {
            (None, None) => None,
            (after, through) => {
                let book = dated_book(self, account, (after, through.unwrap_or(Day::LAST)), end);
                Some(Box::pin(book).await.map_err(Error::at_picked_timestamp)?)
            }
        };
        let is_cut = fixed.is_none() && through.is_some_and(|asked| asked != end.timestamp());
        let (cut, currency) = (is_cut.then(|| end.timestamp()), parse_row_value(&row.value)?.0);
        Ok(Some(Period { account, dated, after, end, cut, currency, total }))
    }

    /// Makes a page of a `period`'s statement. Its balances are read while its `entries` are.
    pub(super) async fn statement_page(
        &self,
        period: &Period,
        entries: impl Future<Output = Result<EntryPage, Error>>,
    ) -> Result<Statement, Error> {
        let Period { account, after, end, cut, currency, .. } = *period;
        let balances = try_join(
            balance_in(self, period, end.or_earlier(after)),
            balance_in(self, period, end),
        );
        let (EntryPage { entries, next }, (opening, closing)) =
            try_join(entries, balances).await.map_err(Error::at_picked_timestamp)?;
        let end = end.timestamp();
        let next = self.statement_cursor(account, next, end).await?;
        Ok(Statement { entries, next, through: cut, end, currency, opening, closing })
    }

    /// The cursor with which a statement that has this `end` goes on at `next`.
    pub(super) async fn statement_cursor(
        &self,
        account: AccountId,
        next: Option<Timestamp>,
        end: Timestamp,
    ) -> Result<Option<Cursor>, Error> {
        let cursor = cursor_of(self, next, Listing::Entries, row_of(account)).await?;
        Ok(cursor.map(|cursor| cursor.ending_at(end)))
    }
}

/// The balance that a period's statement shows at a moment.
async fn balance_in<C: Cluster>(
    client: &Client<C>,
    period: &Period,
    at: Moment,
) -> Result<i64, Error> {
    match &period.dated {
        Some(book) => Box::pin(dated_balance(client, book, at)).await,
        None if at == period.end => Ok(period.total),
        None if at.timestamp() == Timestamp::ZERO => Ok(0),
        None => total_at(client, period.account, at).await,
    }
}

/// Checks a statement's bounds, and returns the lower one.
async fn check_bounds<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    after: Option<Timestamp>,
    through: Option<Timestamp>,
) -> Result<Timestamp, Error> {
    if let Some(after) = after {
        check_moment_near(client, row_of(id), "after", after).await?;
    }
    let after = after.unwrap_or_default();
    if let Some(through) = through.filter(|through| *through < after) {
        check_moment_near(client, row_of(id), "through", through).await?;
        return Err(Invalid::new("through", "must not be before `after`").into());
    }
    Ok(after)
}

/// Reads an account at `through`, or now if that is in the far future.
async fn read_through<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    through: Timestamp,
) -> Result<(Moment, Head), Error> {
    let read_there = || async {
        let read = |at: Moment| client.read_row(keys::account(id), at);
        let read = client.read_at(row_of(id), Some(through), read).await;
        read.map(|it| it.value).map_err(|error| error.blaming("through"))
    };
    let mut refusal = None;
    if !seems_far_ahead(client, id, through).await {
        match read_there().await {
            Err(error) if is_far_ahead(&error) => refusal = Some(error),
            read => return read,
        }
    }
    let (now, head) = client.read_row(keys::account(id), CheckedWhen::NOW).await?;
    match refusal {
        _ if through - now.timestamp() > FAR_FUTURE => Ok((now, head)),
        Some(refusal) if through > now.timestamp() => Err(refusal),
        // An outage can outlast the gap, so the present may lie beyond it by now.
        _ => read_there().await,
    }
}

/// Whether `moment` is in the far future by the leaseholder's clock. Its refusal to read there is
/// slow to come, since it first has its peers confirm that clock.
async fn seems_far_ahead<C: Cluster>(client: &Client<C>, id: AccountId, moment: Timestamp) -> bool {
    let request = RangeRequest::Clock(row_of(id));
    let clock = client.cluster.call(request.into(), Via::RouteBriefly).await;
    matches!(clock, Ok(Response::Clock(now)) if moment - now.latest > FAR_FUTURE)
}

/// Whether a read may have been refused for lying too far in the future. A node cannot be sure of
/// that once it has seen another clock run ahead of its own, and then blames the clocks.
fn is_far_ahead(refusal: &Error) -> bool {
    match refusal {
        Error::Invalid(invalid) => invalid.is_too_far_ahead,
        refusal => *refusal == Error::ClockUncertain,
    }
}
