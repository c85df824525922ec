//! The transfers behind a statement's entries.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{AccountId, Entry, Error, Leg, Statement, Transfer};

use crate::{Client, Cluster, cluster::if_shown};

/// A page with details ends once its transfers take this much memory.
const MAX_DETAIL_BYTES: usize = 1 << 20;
/// How many of a page's transfers are looked up at once.
const DETAIL_WINDOW: usize = 128;

impl<C: Cluster> Client<C> {
    /// Gives each entry of a page of `account` its [transfer](Entry::transfer). If those are large, the page ends
    /// sooner, and its cursor says where. A tenant does not get the transfers that only outsiders paid.
    pub async fn with_details(
        &self,
        account: AccountId,
        mut page: Statement,
    ) -> Result<Statement, Error> {
        let is_of_one_transfer =
            |a: &Entry, b: &Entry| (a.timestamp, a.payer, &a.id) == (b.timestamp, b.payer, &b.id);
        let listed = std::mem::take(&mut page.entries);
        let runs = Vec::from_iter(listed.chunk_by(is_of_one_transfer));
        let lookups = (0..runs.len()).map(|i| transfer_of(self, &runs[i][0]));
        let (mut lookups, mut bytes) = (stream::iter(lookups).buffered(DETAIL_WINDOW), 0);
        for run in &runs {
            let is_tied = page.entries.last().is_some_and(|it| it.timestamp == run[0].timestamp);
            if bytes >= MAX_DETAIL_BYTES && !is_tied {
                page.next =
                    self.statement_cursor(account, Some(run[0].timestamp), page.end).await?;
                break;
            }
            let transfer = lookups.try_next().await?.flatten().map(Arc::new);
            // An answer repeats the details in each entry.
            let own_bytes = run.len() * size_of::<Leg>();
            bytes += run.len() * transfer.as_deref().map_or(own_bytes, Transfer::detail_bytes);
            let own = |it: &Entry| Leg { account, amount: it.amount, currency: page.currency };
            let legs = Some(match transfer.as_deref().map(Transfer::legs) {
                Some(all) => all.iter().filter(|leg| self.reaches(leg.account)).copied().collect(),
                None => run.iter().map(own).collect::<Arc<[_]>>(),
            });
            let detailed = |entry: &Entry| Entry {
                transfer: transfer.clone(),
                legs: legs.clone(),
                ..entry.clone()
            };
            page.entries.extend(run.iter().map(detailed));
        }
        Ok(page)
    }
}

pub(crate) async fn transfer_of<C: Cluster>(
    client: &Client<C>,
    entry: &Entry,
) -> Result<Option<Transfer>, Error> {
    let lookup = async {
        let found = client.find_transfer(entry.payer, &entry.id).await?;
        Ok(Some(found.ok_or(Error::Unintelligible)?.0))
    };
    if_shown(client, entry.payer, lookup).await
}
