//! Lists the holds that are in force against an account.
//!
//! The account's row has a reservation for each, with the timestamp of its
//! placing. The row's version at that timestamp names the hold as its cause, whichever account is the payer.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{AccountId, AsOf, Cursor, Error, FoundHold, HoldState, Listing, keys};
use tally_types::{DataRequest, ReservationIndex, Response, Timestamp, When};

use crate::{
    Client, Cluster,
    cluster::if_shown,
    history::cursor_of,
    holds::hold_as_of,
    moments::Moment,
    reservations::{Sighting, with_index},
    statements::{check_limit, row_of},
};

/// A page ends once its holds take this much memory.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// How many of a page's holds are looked up at once.
const LOOKUP_WINDOW: usize = 16;

/// One page of the holds that are in force against an account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HoldPage {
    /// Newest first.
    pub holds: Vec<FoundHold>,
    /// The cursor of the next page, if there is one. Other holds do not shift it.
    pub next: Option<Cursor>,
}

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of the holds that debit an account and are in force now, newest first, from the
    /// `cursor` that an earlier page gave. `None` if there is no such account.
    pub async fn open_holds(
        &self,
        account: AccountId,
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<AsOf<Option<HoldPage>>, Error> {
        check_limit(limit)?;
        let cursor = self.moment_of(cursor, Listing::OpenHolds, row_of(account)).await?;
        let read = DataRequest::Read { key: keys::account(account), when: When::Now };
        let Response::Row { at, head } = self.call(read).await? else {
            return Err(Error::Unintelligible);
        };
        if head.row.is_none() {
            return Ok(AsOf { timestamp: at, value: None });
        }
        let newest = |seen @ Sighting { at, head }: &Sighting, index: Option<&ReservationIndex>| {
            let in_force = head.row.iter().flat_map(|row| row.reserved.in_force(*at, index));
            let placings = in_force.rev().map(|reservation| reservation.since);
            let placings = placings.filter(|since| cursor.is_none_or(|cursor| *since <= cursor));
            (Moment::from(seen), highest(placings, limit as usize + 1))
        };
        let key = keys::account(account);
        let (at, placings) = with_index(self, (&key, Sighting { at, head }, true), newest).await?;

        let wanted = placings.len().min(limit as usize);
        let lookups = (0..wanted).map(|i| placed_at(self, account, placings[i], at));
        let mut lookups = stream::iter(lookups).buffered(LOOKUP_WINDOW);
        let (mut holds, mut done, mut bytes) = (Vec::new(), 0, 0);
        while bytes < MAX_PAGE_BYTES
            && let Some(found) = lookups.try_next().await?
        {
            bytes += found.iter().map(size_in_memory).sum::<usize>();
            holds.extend(found);
            done += 1;
        }
        let next = placings.get(done).copied();
        let next = cursor_of(self, next, Listing::OpenHolds, row_of(account)).await?;
        let page = HoldPage { holds, next };
        Ok(AsOf { timestamp: at.timestamp(), value: Some(page) })
    }
}

/// The hold that was placed against `account` at `since`, as of `at`. There are several only if their
/// commits [tied](tally_types::Version::tied), and some of those may have ended.
async fn placed_at<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    since: Timestamp,
    at: Moment,
) -> Result<Vec<FoundHold>, Error> {
    let (key, when) = (keys::account(account), When::At(since));
    let listed = client.call(DataRequest::History { key, when, limit: 1 }).await;
    let Response::History { versions, .. } = listed.map_err(Error::at_picked_timestamp)? else {
        return Err(Error::Unintelligible);
    };
    let placing = versions.first().ok_or(Error::Unintelligible)?;
    let causes = placing.writes().filter_map(|(_, cause)| keys::parse_transfer(cause?));
    let causes: Vec<_> = causes.collect();
    let mut holds = Vec::new();
    for (payer, id) in causes {
        let Some(placed) = if_shown(client, payer, client.placed(payer, &id)).await? else {
            continue;
        };
        let found = hold_as_of(client, placed, account, at).await?;
        holds.extend(found.filter(|found| found.state == HoldState::Held));
    }
    Ok(holds)
}

/// The `count` highest of these timestamps, each once, from the highest down.
fn highest(all: impl Iterator<Item = Timestamp>, count: usize) -> Vec<Timestamp> {
    let mut kept = BTreeSet::new();
    for timestamp in all {
        if kept.len() < count {
            kept.insert(timestamp);
        } else if kept.first() < Some(&timestamp) && kept.insert(timestamp) {
            kept.pop_first();
        }
    }
    kept.into_iter().rev().collect()
}

/// Each capture repeats the hold's metadata.
pub(crate) fn size_in_memory(found: &FoundHold) -> usize {
    let captures = found.captures.iter().map(|(capture, _)| capture);
    let all = captures.chain([found.placed.hold.transfer()]);
    all.map(|it| size_of_val(it) + it.metadata().len() + size_of_val(it.legs())).sum()
}
