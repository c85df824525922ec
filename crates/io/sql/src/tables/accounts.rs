//! The table `accounts`. Names and metadata lie apart from balances, and are read only if a query uses them.

use datafusion::logical_expr::Expr;
use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{Account, AccountName, Error, NameEntry, keys};
use tally_types::{ScanKind, Scanned, Timestamp, When};

use crate::{
    bounds,
    table::{
        Column::{Amount, Flag, Id, MaybeAmount, MaybeText, Metadata, Text},
        LOOKUP_WINDOW, Pages, Reading, Source, Table,
    },
};

const PAGE: u32 = 8192;
/// For rows that may each have 16 KiB of metadata, or that are read one by one.
const SMALL_PAGE: u32 = 512;

pub struct Row {
    account: Account,
    name: Option<AccountName>,
    metadata: String,
}

pub const TABLE: Table<Row> = Table {
    columns: &[
        ("id", Id(|it| it.account.id.0)),
        ("currency", Text(|it| it.account.currency.as_str())),
        ("balance", Amount(|it| it.account.balance)),
        ("available", Amount(|it| it.account.available)),
        ("credit_limit", Amount(|it| it.account.credit_limit)),
        ("allow_negative", Flag(|it| it.account.allow_negative)),
        ("state", Text(|it| it.account.state.as_str())),
        ("name", MaybeText(|it| Some(it.name.as_ref()?.as_str()))),
        ("metadata", Metadata(|it| &it.metadata)),
        ("min_balance", MaybeAmount(|it| it.account.limits.min_balance)),
        ("max_balance", MaybeAmount(|it| it.account.limits.max_balance)),
        ("block_debits", Flag(|it| it.account.limits.block_debits)),
        ("daily_debits", MaybeAmount(|it| it.account.limits.daily_debits)),
        ("debited_today", MaybeAmount(|it| it.account.debited_today)),
    ],
    source: Source::Indexed {
        look_up: by_name,
        otherwise: &Source::Joined {
            source: &Source::Scan { key: "id", kind: |_| ScanKind::Rows(PAGE), read },
            complete,
        },
    },
};

fn read(page: Scanned, at: Timestamp) -> Result<Vec<Row>, Error> {
    let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
    let rows =
        rows.iter().filter_map(|(key, head)| keys::parse_account(key).zip(head.row.as_ref()));
    let bare = |account| Row { account, name: None, metadata: String::new() };
    rows.map(|(id, row)| Account::from_row(id, row, at).map(bare)).collect()
}

fn complete(reading: &Reading, rows: Vec<Row>) -> Pages<Row> {
    let size = if reading.columns.contains(&"metadata") { SMALL_PAGE } else { PAGE };
    let reading = reading.clone();
    stream::iter(rows).chunks(size as usize).then(move |rows| join(reading.clone(), rows)).boxed()
}

/// Completes rows that are in order of account. There is at least one.
async fn join(reading: Reading, mut rows: Vec<Row>) -> Result<Vec<Row>, Error> {
    let Reading { client, at, columns } = reading;
    let ids: Vec<_> = rows.iter().map(|row| row.account.id).collect();
    let span = ids[0]..=ids[ids.len() - 1];
    let place = |id| ids.binary_search(&id).or(Err(Error::Unintelligible));
    if columns.contains(&"name") {
        for (id, name) in client.names_among(span.clone(), at).await? {
            rows[place(id)?].name = Some(name);
        }
    }
    if columns.contains(&"metadata") {
        for (id, metadata) in client.metadata_among(span, at).await? {
            rows[place(id)?].metadata = metadata;
        }
    }
    Ok(rows)
}

fn by_name(reading: &Reading, filters: &[Expr]) -> Option<Pages<Row>> {
    // Text that is no valid name, or no valid start of one, matches nothing.
    let spans: Vec<_> = match bounds::texts("name", filters) {
        Some(names) => {
            names.iter().flat_map(|it| it.parse()).map(|it| keys::namesakes(&it)).collect()
        }
        None => NameEntry::span(bounds::prefix("name", filters)?, None).into_iter().collect(),
    };
    let reading = reading.clone();
    let pages = stream::iter(spans).map(move |span| {
        let reading = reading.clone();
        let entries = reading.client.clone().pages(span, reading.at, ScanKind::Rows(SMALL_PAGE));
        entries.and_then(move |page| named(reading.clone(), page)).boxed()
    });
    Some(pages.flatten_unordered(LOOKUP_WINDOW).boxed())
}

/// The accounts of one page of the index of names.
async fn named(reading: Reading, page: Scanned) -> Result<Vec<Row>, Error> {
    let Reading { client, at, columns } = reading;
    let Scanned::Rows(found) = page else { return Err(Error::Unintelligible) };
    let accounts = client.accounts_of(NameEntry::from_rows(&found)?, at).await?;
    let (client, has_metadata) = (&client, columns.contains(&"metadata"));
    let rows = stream::iter(accounts).map(|(name, account)| async move {
        let mut row = Row { account, name: Some(name), metadata: String::new() };
        if has_metadata {
            row.metadata =
                client.metadata(account.id, When::At(at)).await?.value.unwrap_or_default();
        }
        Ok(row)
    });
    rows.buffered(SMALL_PAGE as usize).try_collect().await
}
