//! The pointers that the [backfill](tally_ledger::backfill) has given to declines of format 9.
//!
//! Each is a commit of its own, which neither the feed nor its decline's record shows.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tally_client::{AccountId, Client, Cluster, Error, Via, When, until_answered};
use tally_ledger::{backfill::Progress, pointer::Pointer};
use tally_types::{Key, Record, Response};

use super::lines::PARALLEL_LOOKUPS;
const POLL: Duration = Duration::from_millis(100);
/// A wait is mentioned after this many polls.
const QUIET_POLLS: u64 = 50;

/// Returns once every decline has its pointers. Blank books are never scanned.
pub async fn wait_for_backfill(client: &Client) -> Result<(), Error> {
    let is_done = async || {
        let read = Progress::request(When::Now);
        let progress = Progress::from_response(client.cluster().call(read, Via::Route).await?)?;
        Ok((progress.is_some() && client.migration(Via::Route).await?.is_none())
            || client.accounts(AccountId(0), client.clock().await?.latest, 1).await?.is_empty())
    };
    let mut polls = 0;
    while !until_answered(is_done).await? {
        polls += 1;
        if polls == QUIET_POLLS {
            eprintln!("tallydb: waiting for the migration of the books to end");
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Those of one export.
#[derive(Default)]
pub struct OldPointers {
    pointers: Vec<(Key, Record)>,
}

impl OldPointers {
    /// Picks them out of some records.
    pub async fn gather(
        &mut self,
        client: &Client,
        records: &[(Key, Record)],
    ) -> Result<(), Error> {
        let all = records.iter().filter_map(|it| Some((Pointer::of(&it.0, &it.1.memo)?, it)));
        let lookups = stream::iter(all).map(async |(pointer, stored)| {
            let find =
                async || Ok(client.cluster().call(pointer.find_target(), Via::Route).await?);
            until_answered(find).await.map(|found| (pointer.clone(), stored, found))
        });
        let mut lookups = lookups.buffered(PARALLEL_LOOKUPS);
        while let Some((pointer, stored, found)) = lookups.try_next().await? {
            if let Response::Record(Some(record)) = found
                && pointer.is_of_decline(&record)
            {
                self.pointers.push(stored.clone());
            }
        }
        Ok(())
    }

    /// The records to export, after all declines.
    pub fn into_records(self) -> impl Iterator<Item = (Key, Record)> {
        self.pointers.into_iter()
    }
}
