//! The business dates of many entries at once.
//!
//! They are read from the accounts' own [tallies and corrections](tally_ledger::dates), and not from the transfers'
//! records. That takes two scans in place of a look-up for each entry, and works for a tenant, who may not read the
//! record of a deposit from outside.

use std::ops::RangeInclusive;

use tally_ledger::{
    AccountId, Day, Entry, Error, TransferId, TransferKey,
    dates::{self, Correction},
    keys,
};
use tally_types::{Key, Map, Response, Scan, ScanKind, Scanned, Timestamp};

use crate::{Client, Cluster, Via};

/// How many corrections are read at a time.
const CORRECTIONS_PAGE: u32 = 1024;

/// The day of each entry, by its account, its timestamp and its transfer.
struct Days(Map<(AccountId, Timestamp, TransferKey), Day>);

impl Days {
    /// Dates the entry that the record with the key `cause` made, if it is one of those wanted.
    fn set(&mut self, account: AccountId, at: Timestamp, cause: &Key, day: Day) -> Option<()> {
        let (payer, id, _) = keys::split_record(cause)?;
        let transfer = TransferKey { payer, id: TransferId::new(id).ok()? };
        self.0.entry((account, at, transfer)).and_modify(|known| *known = day);
        Some(())
    }
}

impl<C: Cluster> Client<C> {
    /// The day on which each of these accounts' entries counts in a [balance by date](Self::balances_through).
    /// It reads all that is dated between their accounts and their timestamps, so give it one page of a scan.
    pub async fn days_of(&self, entries: &[(AccountId, &Entry)]) -> Result<Vec<Day>, Error> {
        let accounts = bounds(entries.iter().map(|(account, _)| *account));
        let times = bounds(entries.iter().map(|(_, entry)| entry.timestamp));
        let Some((accounts, times)) = accounts.zip(times) else { return Ok(Vec::new()) };
        let name = |(account, it): &(AccountId, &Entry)| {
            (*account, it.timestamp, TransferKey { payer: it.payer, id: it.id.clone() })
        };
        let calendar = self.calendar().await?;
        let mut days =
            Days(entries.iter().map(|it| (name(it), calendar.day_of(it.1.timestamp))).collect());
        date_by_tallies(self, &mut days, accounts.clone(), &times).await?;
        date_by_corrections(self, &mut days, accounts, &times).await?;
        Ok(entries.iter().map(|it| days.0[&name(it)]).collect())
    }
}

async fn date_by_tallies<C: Cluster>(
    client: &Client<C>,
    days: &mut Days,
    accounts: RangeInclusive<AccountId>,
    times: &RangeInclusive<Timestamp>,
) -> Result<(), Error> {
    let kind = ScanKind::Versions(times.start().previous());
    let (mut scan, at) = (Scan::new(dates::tallies_among(accounts)), *times.end());
    while let Some(page) = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await? {
        let Scanned::Versions(versions) = page else { return Err(Error::Unintelligible) };
        for (key, version) in &versions {
            let (account, day) = dates::parse_tally(key)?;
            for cause in version.writes().filter_map(|(_, cause)| cause) {
                days.set(account, version.head.written, cause, day).ok_or(Error::Unintelligible)?;
            }
        }
    }
    Ok(())
}

async fn date_by_corrections<C: Cluster>(
    client: &Client<C>,
    days: &mut Days,
    accounts: RangeInclusive<AccountId>,
    times: &RangeInclusive<Timestamp>,
) -> Result<(), Error> {
    let barrier = Correction::barrier(*accounts.start());
    let Response::Row { at: complete, .. } = client.call(barrier).await? else {
        return Err(Error::Unintelligible);
    };
    let (mut rest, kind) = (Some(Correction::among(accounts)), ScanKind::Rows(CORRECTIONS_PAGE));
    while let Some(span) = rest {
        let (Scanned::Rows(rows), more) =
            client.scan(span, complete, kind, Via::RouteWithRetries).await?
        else {
            return Err(Error::Unintelligible);
        };
        for (key, head) in &rows {
            let Some((account, row)) = Correction::account_of(key).zip(head.row.as_ref()) else {
                continue;
            };
            let Correction { timestamp, day, cause, .. } = Correction::from_value(&row.value)?;
            days.set(account, timestamp, &cause, day).ok_or(Error::Unintelligible)?;
        }
        rest = more;
        if let Some(span) = &mut rest
            && let Some(next) = rows.last().and_then(|it| Correction::next_within(&it.0, times))
        {
            span.start = next.max(span.start.clone());
        }
    }
    Ok(())
}

/// From the least to the greatest, unless there are none.
fn bounds<T: Ord>(items: impl Iterator<Item = T> + Clone) -> Option<RangeInclusive<T>> {
    Some(items.clone().min()?..=items.max()?)
}
