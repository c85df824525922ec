//! The table `entries`. Their business dates lie apart from them, and are read only if a query uses them.

use futures::{StreamExt, stream};
use tally_ledger::{AccountId, Currency, Day, Entry, Error, keys, parse_row_value};
use tally_types::{ScanKind, Scanned, Timestamp};

use crate::table::{
    Column::{Amount, Date, Id, Number, Text, Time},
    Pages, Reading, Source, Table,
};

pub struct Row {
    entry: Entry,
    account: AccountId,
    currency: Currency,
    /// How many of the account's entries with the same timestamp came before it.
    position: u64,
    /// Present if the query uses it.
    day: Option<Day>,
}

pub const TABLE: Table<Row> = Table {
    columns: &[
        ("account", Id(|it| it.account.0)),
        ("payer", Id(|it| it.entry.payer.0)),
        ("id", Text(|it| it.entry.id.as_str())),
        ("currency", Text(|it| it.currency.as_str())),
        ("amount", Amount(|it| it.entry.amount)),
        ("balance", Amount(|it| it.entry.balance)),
        ("timestamp", Number(|it| it.entry.timestamp.0)),
        ("time", Time(|it| it.entry.timestamp)),
        ("position", Number(|it| it.position)),
        ("business_date", Date(|it| it.day.expect("it is read if it is used"))),
    ],
    source: Source::Joined {
        source: &Source::Scan { key: "account", kind: ScanKind::Versions, read },
        complete: |reading, rows| stream::once(date(reading.clone(), rows)).boxed() as Pages<Row>,
    },
};

fn read(page: Scanned, _: Timestamp) -> Result<Vec<Row>, Error> {
    let Scanned::Versions(versions) = page else { return Err(Error::Unintelligible) };
    let mut entries = Vec::with_capacity(versions.len());
    for (key, version) in versions {
        let Some((account, row)) = keys::parse_account(&key).zip(version.head.row.as_ref()) else {
            continue;
        };
        for (position, entry) in (0..).zip(Entry::from_version(&version)?.into_iter().rev()) {
            let (currency, _) = parse_row_value(&row.value)?;
            entries.push(Row { entry, account, currency, position, day: None });
        }
    }
    Ok(entries)
}

async fn date(reading: Reading, mut rows: Vec<Row>) -> Result<Vec<Row>, Error> {
    if reading.columns.contains(&"business_date") {
        let entries = Vec::from_iter(rows.iter().map(|row| (row.account, &row.entry)));
        let days = reading.client.days_of(&entries).await?;
        rows.iter_mut().zip(days).for_each(|(row, day)| row.day = Some(day));
    }
    Ok(rows)
}
