//! Reading transfers and holds by way of the indexes of references and of tags.

use datafusion::logical_expr::Expr;
use futures::{StreamExt, TryStreamExt, stream};
use tally_client::TagPage;
use tally_ledger::{Cursor, Error, Listing, MAX_ENTRIES, Posting, Reference, Tag, Tagged};

use super::TransferRow;
use crate::{
    bounds,
    table::{LOOKUP_WINDOW, Pages, Reading},
};

/// A declined transfer has its reference in the table, but not in the index. So the index serves only the
/// queries that leave those out.
pub(super) fn by_reference(reading: &Reading, filters: &[Expr]) -> Option<Pages<TransferRow>> {
    bounds::texts("status", filters).filter(|statuses| !statuses.contains("declined"))?;
    // Text that is no valid reference matches nothing.
    let references = bounds::texts("reference", filters)?.into_iter().flat_map(Reference::new);
    let Reading { client, at, .. } = reading.clone();
    let lookups = stream::iter(Vec::from_iter(references)).map(move |reference| {
        let client = client.clone();
        async move {
            let found = client.transfers_with(&reference, at).await?;
            Ok(found.into_iter().map(TransferRow::from).collect())
        }
    });
    Some(lookups.buffered(LOOKUP_WINDOW).boxed())
}

pub(super) fn transfers_by_tag(reading: &Reading, filters: &[Expr]) -> Option<Pages<TransferRow>> {
    let client = reading.client.clone();
    by_tag(reading, filters, move |tag, cursor| {
        let client = client.clone();
        async move {
            let TagPage { items, next } =
                client.tagged_transfers(&tag, MAX_ENTRIES, Some(cursor)).await?;
            let rows =
                items.into_iter().map(|it| TransferRow { tag: Some(tag.clone()), ..it.into() });
            Ok(TagPage { items: rows.collect(), next })
        }
    })
}

pub(super) fn holds_by_tag(reading: &Reading, filters: &[Expr]) -> Option<Pages<(Tag, Posting)>> {
    let client = reading.client.clone();
    by_tag(reading, filters, move |tag, cursor| {
        let client = client.clone();
        async move {
            let TagPage { items, next } =
                client.postings(&tag, Tagged::Holds, MAX_ENTRIES, Some(cursor)).await?;
            Ok(TagPage { items: items.into_iter().map(|it| (tag.clone(), it)).collect(), next })
        }
    })
}

/// Every `page` of each tag that the filters list, from the reading's moment backwards.
fn by_tag<T: Send + 'static, F: Future<Output = Result<TagPage<T>, Error>> + Send + 'static>(
    reading: &Reading,
    filters: &[Expr],
    page: impl Fn(Tag, Cursor) -> F + Clone + Send + 'static,
) -> Option<Pages<T>> {
    let tags: Vec<Tag> = bounds::texts("tag", filters)?.into_iter().flat_map(str::parse).collect();
    let Reading { client, at, .. } = reading.clone();
    let first = stream::once(async move { client.cursor_at(Listing::Tagged, at).await });
    let pages = first.map_ok(move |first| {
        let page = page.clone();
        stream::iter(tags.clone()).flat_map(move |tag| {
            let page = page.clone();
            stream::try_unfold(Some(first), move |cursor| {
                let page = cursor.map(|cursor| page(tag.clone(), cursor));
                async move {
                    let Some(page) = page else { return Ok(None) };
                    page.await.map(|TagPage { items, next }| Some((items, next)))
                }
            })
        })
    });
    Some(pages.try_flatten().boxed())
}
