//! One run of `tallydb feed --to`, from taking its name to its last save.

use std::{cell::Cell, net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use tally_client::{Client, Cursor, Invalid, Start, Timestamp, until_answered};
use tally_ledger::named_cursor::{CursorName, Subscription};
use tokio::{
    select,
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use crate::{
    Error, Event, Selection, SinkArgs, Source,
    metrics::Metrics,
    ownership::{self, Progress, keep_saved},
    sender::Sender,
    sink::EitherSink,
};

/// How many pages are read and encoded ahead of the sink.
const PAGES_AHEAD: usize = 2;
/// A delivery that is cut short waits this long for its last save. Without it, a successor only repeats more.
const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(5);

/// A page that a thread is encoding, and the cursor at its end.
type Encoding = (JoinHandle<Vec<Event>>, Cursor);

/// A sink, and the name under which its cursor is kept.
pub struct Delivery {
    name: CursorName,
    sink_identity: (String, u128),
    sender: Sender<EitherSink>,
    metrics: Arc<Metrics>,
}

impl Delivery {
    /// Checks all that needs no cluster. The events whose ids are `skipped` will be left out.
    pub fn new(sink: &SinkArgs, name: &str, skipped: &[String]) -> Result<Self, Invalid> {
        if !skipped.iter().all(|id| Event::is_id(id)) {
            return Err(Invalid::new("--skip", "must be an `event_id`"));
        }
        let (sink, metrics) = (sink.open()?, Metrics::new(name));
        Ok(Self {
            name: CursorName::new(name, None)?,
            sink_identity: sink.identity(),
            sender: Sender::new(sink, skipped.into(), metrics.clone()),
            metrics,
        })
    }

    /// Serves its metrics from now on.
    pub async fn serve_metrics(&self, address: SocketAddr) -> Result<(), Invalid> {
        self.metrics.clone().serve(address).await
    }

    /// Delivers until the selection ends or `stop` is ready, and then saves the cursor. The selection's start
    /// counts only if the name is new.
    pub async fn run(
        self,
        client: &Client,
        selection: Selection,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let Self { mut name, sink_identity: (sink, sink_hash), mut sender, metrics } = self;
        let accounts = client.feed_accounts(selection.accounts.clone())?;
        name.namespace = client.namespace();
        let subscription =
            Subscription { sink, sink_hash, has_entries: selection.has_entries, accounts };
        let mut stop = pin!(stop);
        let taken = select! {
            taken = ownership::take(client, (&name, subscription), &selection, &metrics) => taken?,
            () = &mut stop => None,
        };
        let Some(mut own) = taken else { return Ok(()) };

        let cursor = own.saved.cursor;
        let source =
            Source::new(client, &Selection { start: Some(Start::Cursor(cursor)), ..selection })?;
        let progress = Cell::new(Progress { cursor, last_event: Timestamp::ZERO });
        metrics.lag.set(cursor.moment());
        let saved_partitions = own.saved.partitions();
        let count = select! {
            count = sender.open() => count?,
            Err(error) = keep_saved(client, (&mut own, saved_partitions), &progress, &metrics) => return Err(error),
            () = &mut stop => return Ok(()),
        };
        let mut partitions = None;
        if let Some(count) = count {
            let settled = select! {
                settled = ownership::settle_partitions(client, &mut own, count) => settled?,
                () = &mut stop => return Ok(()),
            };
            sender.use_partitions(*partitions.insert(settled));
        }
        let (ending, is_complete) = select! {
            ending = pump(source, &mut sender, &progress, &metrics) => {
                let is_complete = ending.is_ok();
                (ending, is_complete)
            }
            Err(error) = keep_saved(client, (&mut own, partitions), &progress, &metrics) => return Err(error),
            () = &mut stop => (Ok(()), false),
        };

        let saving =
            until_answered(async || client.save_cursor(&mut own, progress.get().cursor).await);
        if is_complete {
            return select! {
                saved = saving => Ok(saved??),
                () = stop => Ok(()),
            };
        }
        if !matches!(timeout(LAST_SAVE_TIMEOUT, saving).await, Ok(Ok(Ok(())))) {
            tracing::warn!("the cursor is not saved, so the last events may be delivered again");
        }
        ending
    }
}

async fn begin_encoding(source: &mut Source) -> Result<Option<Encoding>, Error> {
    let Some(page) = source.next().await? else { return Ok(None) };
    let (ids, cursor) = (source.tenant_ids(&page).await?, page.cursor());
    Ok(Some((spawn_blocking(move || page.encode(ids)), cursor)))
}

/// Reads, encodes and sends side by side. If the feed fails for good, what has been read is still delivered.
async fn pump(
    mut source: Source,
    sender: &mut Sender<EitherSink>,
    progress: &Cell<Progress>,
    metrics: &Metrics,
) -> Result<(), Error> {
    let (ahead, mut pages) = mpsc::channel::<Result<Encoding, Error>>(PAGES_AHEAD);
    let reading = async move {
        while let Ok(room) = ahead.reserve().await {
            match begin_encoding(&mut source).await {
                Ok(Some(encoding)) => room.send(Ok(encoding)),
                Ok(None) => break,
                Err(error) => {
                    room.send(Err(error));
                    break;
                }
            }
        }
        Ok(())
    };
    let sending = async {
        let advance = |cursor: Cursor, last_event| {
            progress.set(Progress { cursor, last_event });
            metrics.lag.set(cursor.moment());
        };
        while let Some(page) = pages.recv().await {
            let (encoding, cursor) = page?;
            let events = encoding.await.expect("encoding cannot fail");
            let mut rest = &events[..];
            while !rest.is_empty() {
                let sent;
                (sent, rest) = rest.split_at(sender.send_some(rest).await?);
                // A cursor cannot point between the events of one timestamp.
                let whole = rest.first().map_or(cursor.moment(), |next| next.timestamp.previous());
                advance(cursor.back_to(whole), sent[sent.len() - 1].timestamp);
            }
            advance(cursor, progress.get().last_event);
        }
        Ok::<_, Error>(())
    };
    tokio::try_join!(reading, sending).map(drop)
}
