//! Ordered batches at the gateway.

use std::time::Instant;

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream,
};
use tally_client::{
    self as client, Client, Cluster, Error, ErrorClass, Via, stops_an_ordered_batch,
};
use tally_types::{Failure, Request, Response};

use super::{Api, Result};
use crate::{access::Caller, proto::*, request_context::RequestContext};

/// A retry of so few transfers that go one by one is quick as it is.
const FEW_ALONE: usize = 8;
/// How many of a batch's transfers are looked up at once.
const LOOK_UP_WINDOW: usize = 64;

/// An item's result. The inner error is that of an item which could not be read.
type Item<T> = std::result::Result<Result<T>, Error>;

impl Api {
    /// A reversal must look up its original, which may be earlier in the batch. So each begins a new stretch.
    pub(super) async fn create_in_order(
        &self,
        caller: &Caller,
        transfers: impl Iterator<Item = Result<Transfer>>,
    ) -> Vec<Result<Receipt>> {
        let transfers = Vec::from_iter(transfers);
        let mut results = self.earlier_results(caller, &transfers).await;
        let mut stretches = Vec::<Vec<_>>::new();
        for transfer in transfers.iter().skip(results.len()).cloned() {
            match stretches.last_mut() {
                Some(last) if !transfer.as_ref().is_ok_and(|it| it.reverses.is_some()) => {
                    last.push(transfer);
                }
                _ => stretches.push(vec![transfer]),
            }
        }
        for stretch in stretches {
            let end = results.len() + stretch.len();
            if !results.last().is_some_and(stops_an_ordered_batch) {
                results.extend(self.send_stretch(caller, stretch).await);
            }
            results.resize(end, Err(Error::Unavailable));
        }
        let is_blocked = |error: &Error| error.class() == ErrorClass::Blocked;
        let blocked = results.iter().position(|it| it.as_ref().is_err_and(is_blocked));
        results.truncate(blocked.map_or(results.len(), |blocked| blocked + 1));
        let results = results.into_iter().map(|result| Ok(Receipt::new("committed", result??)));
        let mut results = Vec::from_iter(results);
        if let Some(blocked) = blocked {
            let known = self.known_receipts(caller, &transfers[blocked + 1..]).await;
            results.extend(known.into_iter().map(|receipt| {
                receipt.map(|it| Receipt::new("committed", it)).ok_or_else(|| held_up_by(blocked))
            }));
            results.resize_with(transfers.len(), || Err(held_up_by(blocked)));
        }
        results
    }

    /// The receipts that these transfers have already, up to the first that cannot be looked up now. Earlier releases
    /// went on after an unknown name or a fence, and a client may have sent the rest by themselves.
    async fn known_receipts(
        &self,
        caller: &Caller,
        transfers: &[Result<Transfer>],
    ) -> Vec<Option<client::Receipt>> {
        let look_up = |place: usize| async move {
            let Ok(transfer) = &transfers[place] else { return Ok(None) };
            self.outcome_of(caller, transfer.clone()).await
        };
        let look_ups = stream::iter(0..transfers.len()).map(look_up).buffered(LOOK_UP_WINDOW);
        let answered = look_ups.take_while(|it| ready(!it.as_ref().is_err_and(Error::is_passing)));
        answered.map(|it| it.ok().flatten()).collect().await
    }

    async fn outcome_of(
        &self,
        caller: &Caller,
        transfer: Transfer,
    ) -> std::result::Result<Option<client::Receipt>, Error> {
        self.may_go_on(caller)?;
        let client = self.client();
        client.outcome_of(&transfer.resolve(&client).await?).await
    }

    /// The outcomes that the first of these transfers have already. Reversals, sweeps and forced transfers go one
    /// by one, so without this a retry of many would take most of its time to get back to where the last try was.
    async fn earlier_results(
        &self,
        caller: &Caller,
        transfers: &[Result<Transfer>],
    ) -> Vec<Item<client::Receipt>> {
        let goes_alone = |it: &&Transfer| it.reverses.is_some() || it.up_to() || it.force();
        let mut results = Vec::new();
        if transfers.iter().flatten().filter(goes_alone).count() <= FEW_ALONE {
            return results;
        }
        let look_up = |place: usize| async move {
            let transfer = match &transfers[place] {
                Ok(transfer) => transfer.clone(),
                Err(malformed) => return Some(Ok(Err(malformed.clone()))),
            };
            let found = self.outcome_of(caller, transfer).await.transpose()?.map(Ok);
            Some(found).filter(|it| !stops_an_ordered_batch(it))
        };
        let mut look_ups = stream::iter(0..transfers.len()).map(look_up).buffered(LOOK_UP_WINDOW);
        while let Some(Some(result)) = look_ups.next().await {
            results.push(result);
        }
        results
    }

    /// The results may end early, with one that stops the batch. After one such, all are such.
    async fn send_stretch(
        &self,
        caller: &Caller,
        stretch: Vec<Result<Transfer>>,
    ) -> Vec<Item<client::Receipt>> {
        let (client, start) = (&self.client(), Instant::now());
        let resolving = stretch.into_iter().map(|transfer| async move {
            match transfer {
                Ok(transfer) => transfer.resolve(client).await.map(Ok),
                Err(malformed) => Ok(Err(malformed)),
            }
        });
        let mut resolved = join_all(resolving).await;
        if let Some(last) = resolved.iter().position(stops_an_ordered_batch) {
            resolved.truncate(last + 1);
        }
        let valid: Vec<_> = resolved.iter().flatten().flatten().cloned().collect();
        let receipts =
            Client::over(Stepwise { api: self, caller }).transfers_in_order(&valid).await;
        if let Some((first, receipt)) = valid.first().zip(receipts.first()) {
            self.slow.note(first, receipt.as_ref(), start, RequestContext::current);
        }
        let (mut receipts, mut results) = (receipts.into_iter(), Vec::new());
        for item in resolved {
            results.push(match item {
                Ok(Ok(_)) => receipts.next().expect("each has a result").map(Ok),
                _ if results.last().is_some_and(stops_an_ordered_batch) => Err(Error::Unavailable),
                Ok(Err(malformed)) => Ok(Err(malformed)),
                Err(error) => Err(error),
            });
        }
        results
    }
}

/// The problem of a transfer that follows a [blocked](ErrorClass::Blocked) one. Its `field` tells a client that a retry alone will not help.
fn held_up_by(place: usize) -> Problem {
    let field = format!("transfers[{place}]");
    let detail = format!("it was not sent, since it must follow {field}, which has no outcome yet");
    Problem { field: Some(field), ..Problem::because(Error::Unavailable, &detail) }
}

/// The gateway, for a batch in which each request has a timeout of its own.
struct Stepwise<'a> {
    api: &'a Api,
    caller: &'a Caller,
}

impl Cluster for Stepwise<'_> {
    async fn call(&self, request: Request, via: Via) -> std::result::Result<Response, Failure> {
        self.api.may_go_on(self.caller).map_err(Error::of_earlier_step)?;
        self.caller.acting_through(self.api.client()).cluster().call(request, via).await
    }
}
