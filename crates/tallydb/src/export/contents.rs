//! What an export and an import must know of the books before they begin.

use tally_client::{AsOf, Client, Cluster, Error, Timestamp, Via, When};
use tally_ledger::{
    imported::{Origin, Source},
    keys, user_keys,
};
use tally_types::{Scan, ScanKind, Scanned, Span};

const ANY_ROW: ScanKind = ScanKind::Rows(1);
const ANY_RECORD: ScanKind = ScanKind::Records(Timestamp::ZERO);

/// Whether no request of a client has left anything. Tokens and the action log do not count.
pub async fn is_empty(client: &Client, at: Timestamp) -> Result<bool, Error> {
    Ok(!(has_any(client, keys::span(), at, ANY_ROW).await?
        || has_any(client, keys::span(), at, ANY_RECORD).await?
        || has_users_keys(client, at).await?))
}

/// Whether there is such a key, or the outcome of a transaction on them that had no transfer.
pub async fn has_users_keys(client: &Client, at: Timestamp) -> Result<bool, Error> {
    let records = Span::of_prefix(user_keys::keys::RECORD_PREFIX);
    Ok(has_any(client, user_keys::keys::span(), at, ANY_ROW).await?
        || has_any(client, records, at, ANY_RECORD).await?)
}

/// The export that the books came from, if any.
pub async fn origin(client: &Client, when: When) -> Result<Option<AsOf<Origin>>, Error> {
    let response = client.cluster().call(Source::request(when), Via::Route).await?;
    Ok(match Source::from_response(response)? {
        Some(Source::Export(stored)) => Some(stored),
        Some(Source::Clients) | None => None,
    })
}

/// Whether the books have only a part of an export.
pub async fn has_unfinished_import(client: &Client, when: When) -> Result<bool, Error> {
    let Some(stored) = origin(client, when).await? else { return Ok(false) };
    Ok(!Origin::is_whole(&stored, &*client.history().await?))
}

async fn has_any(
    client: &Client,
    span: Span,
    at: Timestamp,
    kind: ScanKind,
) -> Result<bool, Error> {
    let mut scan = Scan::new(span);
    while let Some(page) = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await? {
        match page {
            Scanned::Rows(rows) if rows.is_empty() => {}
            Scanned::Records(records) if records.is_empty() => {}
            _ => return Ok(true),
        }
    }
    Ok(false)
}
