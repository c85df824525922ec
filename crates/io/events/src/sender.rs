//! Gets events acknowledged, one batch after another, however long that takes.
//!
//! A batch that is refused or times out is halved, and batches then grow again as TCP's window does. That finds the size
//! that a sink takes, and also the one event that it does not.
//!
//! Any other failure may be about the size too, as when a receiver hangs up, or only about the time, as under a rate limit.
//! To tell which, a batch that keeps failing is followed at once by a *probe*, which is a smaller one. Batches stay small
//! only if the probe is taken.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use tally_ledger::named_cursor::Partitions;
use tokio::time::{sleep, timeout};

use crate::{
    Error, Event,
    backoff::Backoff,
    metrics::Metrics,
    sink::{Failure, Sink},
};

/// How long a sink has for one batch.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// An event that is refused by itself this often is taken never to be accepted.
const MAX_REFUSALS: u32 = 5;
/// After any other failure, the same batch is sent again this many times before there is any probe.
const MAX_WHOLE_RETRIES: u32 = 2;
/// Above the threshold, each full batch adds one part in this many to the limit.
const GROWTH: usize = 16;

/// What it says of the size of batches if a try succeeds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Try {
    /// The first of its size, which says nothing.
    First,
    /// This size has failed before, so the size was not the cause.
    Repeat,
    /// The size was the cause, unless the sink has had a pause since the larger batch failed.
    Probe { is_at_once: bool },
}

pub(crate) struct Sender<S> {
    sink: S,
    /// The ids of the events that an operator has given up.
    skipped: Vec<String>,
    metrics: Arc<Metrics>,
    max_bytes: usize,
    /// Up to this, each full batch doubles `max_bytes`.
    threshold: usize,
    /// The number of the next event.
    next: u64,
}

impl<S: Sink> Sender<S> {
    pub fn new(sink: S, skipped: Vec<String>, metrics: Arc<Metrics>) -> Self {
        Self { max_bytes: sink.max_batch().1, threshold: 0, sink, skipped, metrics, next: 0 }
    }

    /// [Opens](Sink::open) the sink, however long that takes.
    pub async fn open(&mut self) -> Result<Option<NonZeroU32>, Error> {
        let mut backoff = Backoff::default();
        loop {
            let problem = match timeout(SEND_TIMEOUT, self.sink.open()).await {
                Ok(Ok(count)) => return Ok(count),
                Ok(Err(Failure::Unfit(invalid))) => return Err(invalid.into()),
                Ok(Err(Failure::Refused(problem) | Failure::Unavailable(problem, _))) => problem,
                Err(_) => silence(),
            };
            self.metrics.sink_failures.inc();
            tracing::warn!("the sink has not taken a connection: {problem}; trying again");
            sleep(backoff.next_pause()).await;
        }
    }

    /// See [`Sink::use_partitions`].
    pub fn use_partitions(&mut self, partitions: Partitions) {
        self.sink.use_partitions(partitions);
    }

    /// Has some of the first of `events` acknowledged, and returns how many.
    pub async fn send_some(&mut self, events: &[Event]) -> Result<usize, Error> {
        let is_skipped = |event: &Event| self.skipped.iter().any(|id| id == event.id());
        let events = &events[..events.len().min(self.sink.max_batch().0)];
        let count = match events.iter().position(is_skipped).unwrap_or(events.len()) {
            0 => {
                tracing::warn!("skipped the event {}, as --skip asks", events[0].id());
                self.metrics.skipped.inc();
                1
            }
            wanted => self.until_acknowledged(&events[..wanted]).await?,
        };
        self.next += count as u64;
        Ok(count)
    }

    async fn until_acknowledged(&mut self, events: &[Event]) -> Result<usize, Error> {
        let (mut backoff, mut refusals, mut outages) = (Backoff::default(), 0, 0);
        let (first_limit, mut probe_bytes, mut kind) = (self.max_bytes, usize::MAX, Try::First);
        loop {
            let is_probe = matches!(kind, Try::Probe { .. });
            let (batch, bytes) = batch(events, if is_probe { probe_bytes } else { self.max_bytes });
            let (first, count) = (&batch[0], batch.len());
            let sent = timeout(SEND_TIMEOUT, self.sink.send(self.next, batch)).await;
            let is_too_large = count > 1 && matches!(sent, Ok(Err(Failure::Refused(_))) | Err(_));
            if is_too_large {
                (self.max_bytes, self.threshold, kind) = (bytes / 2, first_limit / 2, Try::First);
            }
            let (problem, wait) = match sent {
                Ok(Ok(())) => {
                    if refusals + outages > 0 {
                        tracing::info!("the sink takes events again");
                    }
                    match kind {
                        Try::First => {}
                        Try::Repeat => self.threshold = self.threshold.max(2 * bytes),
                        Try::Probe { is_at_once: true } => {
                            (self.max_bytes, self.threshold) = (bytes, first_limit / 2);
                        }
                        Try::Probe { is_at_once: false } => {}
                    }
                    if count < events.len() {
                        self.grow();
                    }
                    self.metrics.delivered.inc_by(count as u64);
                    return Ok(count);
                }
                Ok(Err(Failure::Unfit(invalid))) => return Err(invalid.into()),
                Ok(Err(Failure::Refused(_))) if count > 1 => continue,
                Ok(Err(Failure::Refused(answer))) if refusals + 1 == MAX_REFUSALS => {
                    let (id, account) = (first.id().into(), first.account.0);
                    return Err(Error::Refused { id, account, bytes, answer });
                }
                Ok(Err(Failure::Refused(answer))) => {
                    refusals += 1;
                    (answer, None)
                }
                Ok(Err(Failure::Unavailable(problem, wait))) => {
                    outages += 1;
                    kind = Try::Repeat;
                    if !is_probe && count > 1 && outages > MAX_WHOLE_RETRIES {
                        probe_bytes = probe_bytes.min(bytes) / 2;
                        kind = Try::Probe { is_at_once: wait.is_none() };
                    }
                    (problem, wait)
                }
                Err(_) => (silence(), None),
            };
            self.metrics.sink_failures.inc();
            let (id, more) = (first.id(), count - 1);
            tracing::warn!("the sink has not taken {id} and {more} more: {problem}; trying again");
            if is_probe || kind != (Try::Probe { is_at_once: true }) {
                sleep(backoff.next_pause().max(wait.unwrap_or_default())).await;
            }
        }
    }

    fn grow(&mut self) {
        let doubled = self.threshold.min(2 * self.max_bytes);
        let grown = doubled.max(self.max_bytes + self.max_bytes.div_ceil(GROWTH));
        self.max_bytes = grown.min(self.sink.max_batch().1);
    }
}

fn silence() -> String {
    format!("it did not answer within {SEND_TIMEOUT:?}")
}

/// As many of `events` as fit, but at least one, and their bytes.
fn batch(events: &[Event], max_bytes: usize) -> (&[Event], usize) {
    let (mut count, mut bytes) = (1, events[0].json.len());
    while let Some(next) = events.get(count).filter(|it| bytes + it.json.len() <= max_bytes) {
        (count, bytes) = (count + 1, bytes + next.json.len());
    }
    (&events[..count], bytes)
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::event::tests::payment;

    /// Answers as a function says, and keeps what it has acknowledged. With `None` it never answers.
    struct Scripted<F> {
        answer: F,
        taken: Vec<Event>,
        calls: usize,
    }

    impl<F: FnMut(&[Event]) -> Option<Result<(), Failure>>> Sink for Scripted<F> {
        fn max_batch(&self) -> (usize, usize) {
            (1000, 1 << 20)
        }

        async fn send(&mut self, _: u64, events: &[Event]) -> Result<(), Failure> {
            self.calls += 1;
            let Some(answer) = (self.answer)(events) else { return std::future::pending().await };
            answer.inspect(|()| self.taken.extend_from_slice(events))
        }
    }

    fn events() -> Vec<Event> {
        (0..5000).map(|number| payment(number, 1, "id")).collect()
    }

    /// What the sink has taken, in how many calls, and how it ended.
    async fn deliver(
        skipped: &[&str],
        answer: impl FnMut(&[Event]) -> Option<Result<(), Failure>>,
    ) -> (Vec<Event>, usize, Option<Error>) {
        let sink = Scripted { answer, taken: Vec::new(), calls: 0 };
        let skipped = skipped.iter().map(ToString::to_string).collect();
        let mut sender = Sender::new(sink, skipped, Metrics::new("test"));
        let (mut rest, mut error) = (&events()[..], None);
        while !rest.is_empty() && error.is_none() {
            error = sender.send_some(rest).await.map(|count| rest = &rest[count..]).err();
        }
        (sender.sink.taken, sender.sink.calls, error)
    }

    fn refusing_if(objects: bool) -> Option<Result<(), Failure>> {
        Some(if objects { Err(Failure::Refused("no".into())) } else { Ok(()) })
    }

    #[tokio::test(start_paused = true)]
    async fn batches_shrink_to_what_a_small_slow_or_rude_sink_takes() {
        let small = deliver(&[], |batch| refusing_if(batch.len() > 100)).await;
        let slow = deliver(&[], |batch| (batch.len() <= 100).then_some(Ok(()))).await;
        let hang_up = || Failure::Unavailable("it hung up".into(), None);
        let rude =
            deliver(&[], |batch| Some((batch.len() <= 100).then_some(()).ok_or_else(hang_up)))
                .await;
        for (taken, calls, error) in [small, slow, rude] {
            assert!(taken == events() && error.is_none());
            assert!(calls < 150, "{calls}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batches_grow_again_after_a_spell_of_refusals() {
        let mut refusals = 0..12;
        let (taken, calls, _) = deliver(&[], |_| refusing_if(refusals.next().is_some())).await;
        assert!(taken == events() && calls < 200, "{calls}");
    }

    #[tokio::test(start_paused = true)]
    async fn no_outage_is_taken_for_a_refusal_or_leaves_batches_small() {
        let mut failures = (0..1000).map(|_| Failure::Unavailable("down".into(), None));
        let (taken, calls, error) =
            deliver(&[], |_| Some(failures.next().map_or(Ok(()), Err))).await;
        assert!(taken == events() && error.is_none() && calls < 1020, "{calls}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_on_the_rate_of_requests_leaves_batches_large() {
        for (seconds, wait) in [(1, None), (20, None), (4, Some(Duration::from_secs(1)))] {
            let (mut open_at, mut requests) = (Instant::now(), 0);
            let (taken, ..) = deliver(&[], |_| {
                if Instant::now() < open_at {
                    return Some(Err(Failure::Unavailable("429".into(), wait)));
                }
                (open_at, requests) = (Instant::now() + Duration::from_secs(seconds), requests + 1);
                Some(Ok(()))
            })
            .await;
            assert!(taken == events() && requests <= 10, "{requests}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sink_that_puts_every_large_batch_off_still_gets_all() {
        let later = || Failure::Unavailable("429".into(), Some(Duration::from_secs(1)));
        let (taken, ..) =
            deliver(&[], |batch| Some((batch.len() <= 100).then_some(()).ok_or_else(later))).await;
        assert!(taken == events());
    }

    #[tokio::test(start_paused = true)]
    async fn an_event_that_is_never_taken_stops_the_delivery_until_it_is_skipped_by_its_id() {
        let mut all = events();
        let unwanted = all.remove(1234);
        let answer = |batch: &[Event]| refusing_if(batch.contains(&unwanted));
        let (taken, _, error) = deliver(&[], answer).await;
        assert!(taken == all[..1234]);
        assert!(matches!(error, Some(Error::Refused { id, .. }) if id == unwanted.id()));
        let (taken, _, error) = deliver(&[unwanted.id()], answer).await;
        assert!(taken == all && error.is_none());
    }
}
