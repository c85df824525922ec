//! Ordered batches: transfers that end as if each were sent once the one before had its outcome.
//!
//! A long batch goes optimistically, as [`Sequence`]s. A sequence that would have a decline leaves nothing, and
//! says where. The transfers before that place then go as a shorter sequence, and the one at fault goes alone, so only
//! the ordinary path ever records a decline. See `journal/ordered-batches.md`.

use std::borrow::Cow;

use tally_ledger::{
    Error, ErrorClass, MAX_BATCH_TRANSFERS, Receipt, Sequence, Sequenced, Transfer,
};
use tally_types::Response;

use crate::{Client, Cluster, calendar::calendar_for, doubt::resume_call};

/// A batch of at most this many goes one by one, so that at most one outcome is ever unknown.
const SHORT_BATCH: usize = 8;
/// After a success, the next sequence may be this many times as long.
const GROWTH: usize = 4;

impl<C: Cluster> Client<C> {
    /// Sends transfers as if [one after another](in_order), so their timestamps rise. After a failure in a
    /// batch of more than eight, several outcomes may be unknown.
    pub async fn transfers_in_order(&self, transfers: &[Transfer]) -> Vec<Result<Receipt, Error>> {
        if transfers.len() > SHORT_BATCH {
            return self.transfers_in_sequences(transfers).await;
        }
        in_order((0..transfers.len()).map(|i| self.transfer(&transfers[i]))).await
    }

    /// As [`Self::transfers_in_order`], but even a short batch goes as a long one does.
    pub async fn transfers_in_sequences(
        &self,
        transfers: &[Transfer],
    ) -> Vec<Result<Receipt, Error>> {
        let (transfers, results) = match place_all(self, transfers).await {
            Ok(placed) => placed,
            Err(error) => return vec![Err(error); transfers.len()],
        };
        let mut batch = OrderedBatch::new(self, &transfers, results);
        for place in 0..transfers.len() {
            while batch.results[place].is_none() {
                batch.send_from(place).await;
            }
            if batch.results[place].as_ref().is_some_and(stops_an_ordered_batch) {
                batch.give_up_after(place);
                break;
            }
        }
        batch.results.into_iter().flatten().collect()
    }

    /// Commits transfers in order, up to the first that fails or is declined, and gives that one's place. If it can
    /// be part of a [`Sequence`], its decline is not recorded, and so its id stays free. After a passing error,
    /// any of the rest may have committed too.
    pub async fn commit_in_order(&self, transfers: &[Transfer]) -> Result<(), (usize, Error)> {
        let (transfers, results) = place_all(self, transfers).await.map_err(|error| (0, error))?;
        // Nothing may be sent that comes after one that is refused.
        let end =
            results.iter().position(Option::is_some).map_or(transfers.len(), |place| place + 1);
        let transfers = &transfers[..end];
        let mut batch =
            OrderedBatch { may_decline: false, ..OrderedBatch::new(self, transfers, results) };
        for place in 0..transfers.len() {
            let result = loop {
                match &batch.results[place] {
                    Some(result) => break result.clone(),
                    None => batch.send_from(place).await,
                }
            };
            result
                .and_then(|it| Ok(it.status.require_commit()?))
                .map_err(|error| (place, error))?;
        }
        Ok(())
    }
}

/// The transfers as they must be sent, and the result of each whose date the calendar refuses.
async fn place_all<'a, C: Cluster>(
    client: &Client<C>,
    transfers: &'a [Transfer],
) -> Result<(Cow<'a, [Transfer]>, Results), Error> {
    let (mut placed, mut results) = (Cow::Borrowed(transfers), vec![None; transfers.len()]);
    if let Some(calendar) = calendar_for(client, transfers).await? {
        for (place, transfer) in transfers.iter().enumerate() {
            match transfer.placed_in(&calendar) {
                Ok(Cow::Borrowed(_)) => {}
                Ok(Cow::Owned(other)) => placed.to_mut()[place] = other,
                Err(invalid) => results[place] = Some(Err(invalid.into())),
            }
        }
    }
    Ok((placed, results))
}

/// The result of each transfer of a batch, if it has one yet.
type Results = Vec<Option<Result<Receipt, Error>>>;

/// An ordered batch that is under way.
struct OrderedBatch<'a, C> {
    client: &'a Client<C>,
    transfers: &'a [Transfer],
    results: Results,
    /// How long the next sequence may be, and how long any may be.
    length: usize,
    max_length: usize,
    /// The place of the transfer that stopped the last sequence.
    suspect: Option<usize>,
    /// A lost copy of an earlier sequence may commit the transfers before this place.
    doubt_below: usize,
    /// Whether a transfer may go alone, and so be declined, although it could go as a sequence of one.
    may_decline: bool,
}

impl<'a, C: Cluster> OrderedBatch<'a, C> {
    fn new(client: &'a Client<C>, transfers: &'a [Transfer], results: Results) -> Self {
        Self {
            client,
            transfers,
            results,
            length: MAX_BATCH_TRANSFERS,
            max_length: MAX_BATCH_TRANSFERS,
            suspect: None,
            doubt_below: 0,
            may_decline: true,
        }
    }

    /// Sends one request, which begins with the first transfer that has no result.
    async fn send_from(&mut self, first: usize) {
        let transfers = self.transfers;
        let end = self.suspect.filter(|it| *it >= first).unwrap_or(transfers.len());
        let unanswered = (first..end.max(first + 1)).filter(|place| self.results[*place].is_none());
        let mut places: Vec<_> = unanswered.take(self.length.max(1)).collect();
        let sequence = Sequence::longest(places.iter().map(|it| &transfers[*it]));
        let Some(sequence) = sequence.filter(|it| it.transfers().len() > 1 || !self.may_decline)
        else {
            return self.send_alone(first).await;
        };
        places.truncate(sequence.transfers().len());
        let answer = self.client.call(sequence.request()).await;
        if Sequence::is_in_doubt(&answer) {
            self.doubt_below = self.doubt_below.max(places[places.len() - 1] + 1);
        }
        match answer.and_then(|response| sequence.outcome(&response)) {
            Ok(Sequenced::Committed(receipts)) => {
                for (place, receipt) in places.into_iter().zip(receipts) {
                    self.results[place] = Some(Ok(receipt));
                }
                // Every sequence that was in doubt needs the id at `first`, which this one has taken.
                self.doubt_below = 0;
                self.grow();
            }
            // No decline is recorded, so nothing bars a lost copy.
            Ok(Sequenced::StoppedAt(..)) if places.len() == 1 && first < self.doubt_below => {
                self.results[first] = Some(Err(Error::OutcomeUnknown));
            }
            Ok(Sequenced::StoppedAt(_, decline)) if places.len() == 1 => {
                let error = decline.and_then(|it| it.require_commit().err());
                self.results[first] = Some(Err(error.map_or(Error::Unintelligible, Error::from)));
            }
            Ok(Sequenced::StoppedAt(at, _)) => {
                (self.suspect, self.length) = (Some(places[at]), at.max(1));
            }
            Ok(Sequenced::IdInUse) if places.len() == 1 => self.send_alone(first).await,
            Ok(Sequenced::IdInUse) => {
                if !self.look_up(&places).await {
                    self.length = places.len() / 2;
                }
            }
            Err(error) if places.len() == 1 => {
                self.results[first] =
                    Some(resume_call(self.client, first < self.doubt_below).conclude(Err(error)));
            }
            Err(error) => match error.class() {
                ErrorClass::InDoubt | ErrorClass::Unintelligible => {
                    self.results[first] = Some(Err(error));
                }
                // The sequence may be too wide to find all its accounts free, or need a range that is down.
                ErrorClass::Transient => (self.length, self.max_length) = (1, 1),
                // The transfers before the one at fault may still go.
                ErrorClass::Permanent | ErrorClass::Blocked => self.length = places.len() / 2,
            },
        }
    }

    async fn send_alone(&mut self, place: usize) {
        let call = resume_call(self.client, place < self.doubt_below);
        let result = call.conclude(call.transfer(&self.transfers[place]).await);
        if self.suspect != Some(place) && result.is_ok() {
            self.grow();
        }
        self.results[place] = Some(result);
    }

    fn grow(&mut self) {
        self.length = self.max_length.min(GROWTH * self.length);
    }

    /// Gives their results to the transfers whose ids have records. Returns whether there were any.
    async fn look_up(&mut self, places: &[usize]) -> bool {
        let transfers = self.transfers;
        let find = |it: &Transfer| Transfer::find_request(it.payer(), it.id());
        let requests = (0..places.len()).map(|i| find(&transfers[places[i]]));
        for (&place, found) in places.iter().zip(self.client.cluster.call_all(requests).await) {
            if let Ok(record @ Response::Record(Some(_))) = found {
                self.results[place] = Some(transfers[place].receipt(record));
            }
        }
        places.iter().any(|place| self.results[*place].is_some())
    }

    fn give_up_after(&mut self, last: usize) {
        for (place, result) in self.results.iter_mut().enumerate().skip(last + 1) {
            let is_in_doubt = place < self.doubt_below;
            *result =
                Some(Err(if is_in_doubt { Error::OutcomeUnknown } else { Error::Unavailable }));
        }
    }
}

/// Runs writes one after another, each once the one before has its answer. A decline is an answer, and
/// so is a [permanent](ErrorClass::Permanent) error. After any other error the rest are not run, and are
/// [`Error::Unavailable`], so that sending all of them again keeps the order.
pub async fn in_order<T>(
    writes: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
) -> Vec<Result<T, Error>> {
    let (mut results, mut is_stopped) = (Vec::new(), false);
    for write in writes {
        let result = if is_stopped { Err(Error::Unavailable) } else { write.await };
        is_stopped = stops_an_ordered_batch(&result);
        results.push(result);
    }
    results
}

/// Whether another copy of a write with this result may commit, so that no later write may be sent before then.
pub fn stops_an_ordered_batch<T>(result: &Result<T, Error>) -> bool {
    result.as_ref().is_err_and(|error| error.class() != ErrorClass::Permanent)
}
