//! The feed of entries, with the transfer behind each.
//!
//! The entries come from the accounts' versions. Their transfers come from the change feed of the same accounts, which
//! is read alongside. Only those that an account outside the span has paid are looked up one by one.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{
    AccountId, Cursor, Entry, Error, Invalid, Start, Transfer, TransferId, feed::AccountEntry,
};
use tally_types::{Map, Timestamp};

use super::{Detach, Event, Feed, Kind, MAX_CHANGES, Page, Scope};
use crate::{Client, Session, statements::transfer_of};

/// How many transfers are looked up at once.
const LOOKUP_WINDOW: usize = 256;

/// Names one commit.
type CommitId = (Timestamp, AccountId, TransferId);

/// One consumer's way through all the entries of some accounts, in order of timestamp.
#[derive(Debug)]
pub struct EntryFeed<C: Detach = Session> {
    entries: Feed<C>,
    changes: Feed<C>,
    /// The changes that are later than the entries so far, oldest first.
    ahead: VecDeque<Event>,
    /// The next page, while its transfers are being found.
    page: Option<Page<AccountEntry>>,
    /// Those that have been found. A tenant gets none for what only outsiders have paid.
    transfers: Map<CommitId, Option<Arc<Transfer>>>,
}

impl<C: Detach> Client<C> {
    /// As [`Self::feed`], but with each leg that has moved the money of one of `accounts`, whoever paid. The nodes do
    /// not push those, so it scans each of its ranges several times a second.
    pub fn entry_feed(
        &self,
        accounts: RangeInclusive<AccountId>,
        start: Option<Start>,
    ) -> Result<EntryFeed<C>, Invalid> {
        let (entries, changes) = (self.feed(accounts.clone(), start)?, self.feed(accounts, start)?);
        let entries = Feed { scope: Scope::Entries, ..entries };
        let (ahead, page, transfers) = Default::default();
        Ok(EntryFeed { entries, changes, ahead, page, transfers })
    }
}

impl<C: Detach> EntryFeed<C> {
    /// As [`Feed::cursor`].
    pub async fn cursor(&mut self) -> Result<Cursor, Error> {
        self.entries.cursor().await
    }

    /// As [`Feed::next`].
    pub async fn next(&mut self, limit: u32, wait: Duration) -> Result<Page<AccountEntry>, Error> {
        let page = match &mut self.page {
            Some(page) => page,
            none => none.insert(self.entries.next_of(limit, wait).await?),
        };
        let entries = || page.events.iter().map(|it| &it.entry);
        let wanted: Map<_, _> = entries().map(|entry| (id_of(entry), entry)).collect();

        // The change feed has a change at this timestamp, so none of its pages is waited for.
        let last = entries().rfind(|entry| self.changes.accounts.contains(&entry.payer));
        while let Some(last) = last {
            while let Some(event) = self.ahead.pop_front_if(|it| it.timestamp <= last.timestamp) {
                if let Kind::Transfer(transfer) | Kind::Capture { transfer, .. } = event.kind {
                    let id = (event.timestamp, transfer.payer(), transfer.id().clone());
                    if wanted.contains_key(&id) {
                        self.transfers.insert(id, Some(transfer.into()));
                    }
                }
            }
            if self.changes.cursor().await?.moment() >= last.timestamp {
                break;
            }
            self.ahead.extend(self.changes.next(MAX_CHANGES, Duration::from_secs(1)).await?.events);
        }

        let client = &self.entries.client;
        let missing = wanted.into_iter().filter(|(id, _)| !self.transfers.contains_key(id));
        let lookups = stream::iter(Vec::from_iter(missing)).map(|(id, entry)| async move {
            Ok::<_, Error>((id, transfer_of(client, entry).await?.map(Arc::new)))
        });
        let mut lookups = lookups.buffer_unordered(LOOKUP_WINDOW);
        while let Some((id, transfer)) = lookups.try_next().await? {
            self.transfers.insert(id, transfer);
        }
        drop(lookups);

        let mut page = self.page.take().expect("it was just read");
        for AccountEntry { entry, .. } in &mut page.events {
            entry.transfer = self.transfers[&id_of(entry)].clone();
        }
        self.transfers.clear();
        Ok(page)
    }
}

fn id_of(entry: &Entry) -> CommitId {
    (entry.timestamp, entry.payer, entry.id.clone())
}
