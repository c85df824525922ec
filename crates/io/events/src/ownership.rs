//! Takes a name, and keeps its cursor saved.

use std::{
    cell::Cell,
    convert::Infallible,
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

use tally_client::{
    Client, Cursor,
    Error::{Denied, Fenced},
    Lost, NamedCursor, Timestamp, Via, until_answered,
};
use tally_ledger::named_cursor::{CursorName, Extension, Partitions, SavedCursor, Subscription};
use tally_types::{Denial, History};

use crate::{
    Error, Selection, Source,
    metrics::Metrics,
    start::{beginning, resumption},
};

/// A successor repeats about this much.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Each save is kept for good, so one that covers no event is made only this often.
const IDLE_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// New partitions are used for events from this long after a takeover, by when the earlier owner has noticed it.
const PARTITIONS_DELAY: Duration = Duration::from_secs(10);

/// How far the sink has got.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    /// It has acknowledged everything up to here.
    pub cursor: Cursor,
    /// The timestamp of the last event among that, or zero.
    pub last_event: Timestamp,
}

/// Takes `name` from whichever process has it, or creates it. Returns `None` if the books are blank, and stay so until the
/// selection's end.
pub(crate) async fn take(
    client: &Client,
    (name, subscription): (&CursorName, Subscription),
    selection: &Selection,
    metrics: &Metrics,
) -> Result<Option<NamedCursor>, Error> {
    let owner = rand::random();
    loop {
        let old = until_answered(async || client.named_cursor(name).await).await?;
        let old = old.map(|old| old.saved);
        let cursor = match &old {
            Some(old) => resumption(old, &subscription, selection.start, &*history(client).await?)?,
            None if wait_for_books(client, selection, metrics).await? => {
                let cursor = Source::new(client, selection)?.cursor().await?;
                beginning(cursor, selection.start, &*history(client).await?)?
            }
            None => return Ok(None),
        };
        let extension = match old.as_ref().and_then(|old| old.extension.clone()) {
            None => {
                until_answered(async || may_extend(client).await).await?.then(Extension::default)
            }
            kept => kept,
        };
        let new = SavedCursor { subscription: subscription.clone(), owner, cursor, extension };
        let taking = async || client.take_cursor(name, old.as_ref(), &new).await;
        let taken = match (until_answered(taking).await, new.token()) {
            (Err(Fenced(fenced)), _) if fenced.sealed_at.is_none() => {
                wait_at_fence(name).await;
                None
            }
            (Err(Denied(Denial::Forbidden)), Some(token)) => {
                return Err(Error::OtherToken { token: token.into(), cursor });
            }
            (taken, _) => taken?,
        };
        if let Some(own) = taken {
            let origin = if old.is_some() { "goes on from its saved cursor" } else { "is new" };
            tracing::info!("{name} {origin}, with {subscription} after {}", cursor.moment());
            return Ok(Some(own));
        }
    }
}

async fn wait_at_fence(name: &CursorName) {
    tracing::warn!("{name} cannot be taken unless the fence is called off; trying again");
    tokio::time::sleep(SAVE_INTERVAL).await;
}

async fn may_extend(client: &Client) -> Result<bool, tally_client::Error> {
    Ok(client.format(Via::RouteBriefly).await?.active >= Extension::FORMAT)
}

/// Decides which partitions a sink with this `count` of them is to use. If the format allows, that is saved before it returns.
pub(crate) async fn settle_partitions(
    client: &Client,
    own: &mut NamedCursor,
    count: NonZeroU32,
) -> Result<Partitions, Error> {
    let (moment, cursor) = (own.written + PARTITIONS_DELAY, own.saved.cursor.moment());
    let partitions = match own.saved.partitions() {
        Some(saved) => saved.changing_to(count, moment, cursor),
        None => Partitions::new(count),
    };
    while own.saved.extension.is_some() {
        match until_answered(async || extend(client, own, Some(partitions)).await).await {
            Err(Fenced(fenced)) if fenced.sealed_at.is_none() => wait_at_fence(&own.name).await,
            // The name will have no successor here.
            Err(Fenced(_)) => break,
            outcome => return Ok(outcome?.map(|()| partitions)?),
        }
    }
    Ok(partitions)
}

/// Sees to it that the row has an extension with these `partitions`, if the format is known to allow one.
async fn extend(
    client: &Client,
    own: &mut NamedCursor,
    partitions: Option<Partitions>,
) -> Result<Result<(), Lost>, tally_client::Error> {
    if own.saved.extension.is_none() && may_extend(client).await != Ok(true) {
        return Ok(Ok(()));
    }
    while own.saved.extension.is_none() || own.saved.partitions() != partitions {
        let extension = Extension { token: own.saved.token().map(Into::into), partitions };
        let new = SavedCursor { extension: Some(extension), ..own.saved.clone() };
        match client.take_cursor(&own.name, Some(&own.saved), &new).await? {
            Some(found) => *own = found,
            None if client.named_cursor(&own.name).await?.is_some() => {
                return Ok(Err(Lost::TakenOver));
            }
            None => return Ok(Err(Lost::Removed)),
        }
    }
    Ok(Ok(()))
}

async fn history(client: &Client) -> Result<Arc<History>, Error> {
    Ok(until_answered(async || client.history().await).await?)
}

/// A saved name would keep a blank cluster from being restored into, so a new one waits until the books have something.
/// Returns false if the selection ends first. Reading also checks the start, before the name is bound to it.
async fn wait_for_books(
    client: &Client,
    selection: &Selection,
    metrics: &Metrics,
) -> Result<bool, Error> {
    let mut source = Source::new(client, selection)?;
    while let Some(page) = source.next().await? {
        if !page.is_empty() || !history(client).await?.is_blank {
            return Ok(true);
        }
        metrics.lag.set(page.cursor().moment());
        metrics.saved_lag.set(page.cursor().moment());
    }
    Ok(false)
}

/// Saves the progress now and then, and the `partitions` in use once the format allows, until the name is lost. The delivery does not wait for that.
pub(crate) async fn keep_saved(
    client: &Client,
    (own, partitions): (&mut NamedCursor, Option<Partitions>),
    progress: &Cell<Progress>,
    metrics: &Metrics,
) -> Result<Infallible, Error> {
    let mut saved_at = Instant::now();
    loop {
        metrics.saved_lag.set(own.saved.cursor.moment());
        tokio::time::sleep(SAVE_INTERVAL).await;
        let Progress { cursor, last_event } = progress.get();
        let saved = own.saved.cursor.moment();
        let is_due = last_event > saved || saved_at.elapsed() >= IDLE_SAVE_INTERVAL;
        let outcome = match is_due && cursor.moment() > saved {
            true => client.save_cursor(own, cursor).await.inspect(|_| saved_at = Instant::now()),
            false => client.check_cursor(own).await,
        };
        let outcome = match outcome {
            Ok(Ok(())) => extend(client, own, partitions).await,
            other => other,
        };
        match outcome {
            // A fence may be called off. If it is not, the feed ends, once it has given all that it has.
            Err(error) if error.is_passing() || matches!(error, Fenced(_)) => {
                tracing::warn!("the cursor is not saved: {error}");
            }
            outcome => outcome??,
        }
    }
}

impl From<Lost> for Error {
    fn from(lost: Lost) -> Self {
        match lost {
            Lost::TakenOver => Self::TakenOver,
            Lost::Removed => Self::Removed,
        }
    }
}
