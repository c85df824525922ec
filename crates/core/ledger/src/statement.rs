//! Statements, which are read from a row's history.

use std::sync::Arc;

use tally_types::{Timestamp, Version};

use crate::{AccountId, Currency, Cursor, Error, Leg, Transfer, TransferId, keys};

/// The most entries on one page.
pub const MAX_ENTRIES: u32 = 1000;

/// One page of an account's entries in a period.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statement {
    /// Newest first, unless the oldest were asked for.
    pub entries: Vec<Entry>,
    /// The cursor of the next page, if there is one. Later transfers do not shift it. A page can have
    /// one even if it is short, or empty.
    pub next: Option<Cursor>,
    /// The [end](Self::end), if the period was to end in the far future and was cut short.
    pub through: Option<Timestamp>,
    /// The last moment of the period. The account gains no entry at or below this.
    pub end: Timestamp,
    /// The account's currency.
    pub currency: Currency,
    /// The balance before the whole period's first entry.
    pub opening: i64,
    /// The balance after its last.
    pub closing: i64,
}

/// The entries of one page of a [`Statement`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryPage {
    /// In order of time, either way.
    pub entries: Vec<Entry>,
    /// Where the next page begins, if there is one.
    pub next: Option<Timestamp>,
}

/// What one committed transfer, or capture of a hold, did to one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The transfer's payer.
    pub payer: AccountId,
    /// The transfer's id.
    pub id: TransferId,
    /// This account's leg.
    pub amount: i64,
    /// The balance afterwards.
    pub balance: i64,
    /// When the transfer committed.
    pub timestamp: Timestamp,
    /// The whole transfer, if details were asked for. Its entries share it.
    pub transfer: Option<Arc<Transfer>>,
    /// That transfer's legs, if details were asked for. A tenant has only those of its own accounts.
    pub legs: Option<Arc<[Leg]>>,
}

impl Entry {
    /// Reads a version of an account's row, newest entry first. It has no entry if no money moved,
    /// as with a hold, and more than one only if commits [tied](Version::tied).
    pub fn from_version(version: &Version) -> Result<Vec<Self>, Error> {
        let (mut entries, timestamp) = (Vec::new(), version.head.written);
        let mut later = 0i64;
        for (amount, cause) in version.writes() {
            let Some(cause) = cause.filter(|_| amount != 0) else { continue };
            let (payer, id, _) = keys::parse_record(cause).ok_or(Error::Unintelligible)?;
            let total = version.head.row.as_ref().ok_or(Error::Unintelligible)?.total;
            // The balance fits in 64 bits, even where the sum of the later amounts does not.
            let balance = total.wrapping_sub(later);
            entries.push(Self {
                payer,
                id,
                amount,
                balance,
                timestamp,
                transfer: None,
                legs: None,
            });
            later = later.wrapping_add(amount);
        }
        Ok(entries)
    }
}

impl EntryPage {
    /// The page that starts with `entries`, which are in order of time, either way, and must end with
    /// a whole version. It has `limit` of them, or more if that keeps entries with one timestamp together,
    /// since a cursor cannot point between those.
    pub fn of(mut entries: Vec<Entry>, limit: usize) -> Self {
        let length = Self::length(&entries, limit);
        let next = entries.get(length).map(|entry| entry.timestamp);
        entries.truncate(length);
        Self { entries, next }
    }

    /// Whether `entries` reach beyond their first [page](Self::of).
    pub fn overflows(entries: &[Entry], limit: usize) -> bool {
        entries.len() > Self::length(entries, limit)
    }

    fn length(entries: &[Entry], limit: usize) -> usize {
        let (first, rest) = entries.split_at(limit.min(entries.len()));
        let Some(last) = first.last() else { return 0 };
        first.len() + rest.iter().take_while(|entry| entry.timestamp == last.timestamp).count()
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Head, Row, Value};

    use super::*;

    fn version(written: u64, total: i64, delta: i64, id: &str) -> Version {
        let row = Some(Row::new(Value::default(), total, 0));
        let cause = keys::transfer(AccountId(1), &TransferId::new(id).unwrap());
        Version::new(Head { written: Timestamp(written), row }, delta, Some(cause))
    }

    #[test]
    fn tied_entries_have_their_own_balances_and_stay_on_one_page() {
        let tied = version(20, 13, 3, "b").tied_with(version(20, 17, 4, "c"));
        let versions = [tied, version(10, 10, 10, "a")];
        let entries: Vec<_> =
            versions.iter().flat_map(|version| Entry::from_version(version).unwrap()).collect();
        assert!(!EntryPage::overflows(&entries[..2], 1) && EntryPage::overflows(&entries, 1));
        let page = EntryPage::of(entries, 1);
        let listed: Vec<_> = page.entries.iter().map(|it| (it.id.as_str(), it.balance)).collect();
        assert_eq!((listed, page.next), (vec![("c", 17), ("b", 13)], Some(Timestamp(10))));
    }
}
