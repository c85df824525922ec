//! Holds, and changes to accounts.

use std::borrow::Cow;

use futures::{
    TryFutureExt,
    future::{try_join, try_join3},
};
use tally_ledger::{
    AccountId, Amendment, AsOf, Capture, CaptureOptions, Change, Difference, Error, FoundHold,
    Hold, HoldEnding, HoldTerms, MAX_CAPTURES, Placed, Portion, Reason, Receipt, Reference, Status,
    Transfer, TransferId, TransferKey, keys, metadata_from_response, metadata_request,
};
use tally_types::{Key, Position, Response, ScanKind, Span, When};

use crate::{
    Client, Cluster, Via,
    doubt::{begin_call, is_conflict},
    moments::{CheckedWhen, Moment},
    payments::find_record,
    statements::row_of,
};

/// Captures and voids, with their outcomes.
type Endings = Vec<(HoldEnding, Receipt)>;

/// Reading more of a hold's captures than this is a [large read](Cluster::large_reads).
const FEW_CAPTURES: u64 = 4;
/// About how much of them is asked for at once. Only a hold that format 10 stored with padding has more.
const ROUND_BYTES: usize = 12 << 20;

impl<C: Cluster> Client<C> {
    /// Places or declines a hold. Idempotent: a retry returns the first outcome, whatever has
    /// become of the hold since.
    pub async fn hold(&self, hold: &Hold) -> Result<Placed, Error> {
        hold.placed(self.call(hold.request()).await?)
    }

    /// Moves some or all of what a hold set aside, and gives the rest back. Here and below, `account`
    /// is any that the hold debits.
    ///
    /// A hold has one such capture, which keeps its first outcome as a transfer does. If that is a
    /// decline, the hold stays in force. Only [`Reason::UnknownHold`] is not kept.
    pub async fn capture(
        &self,
        account: AccountId,
        id: &TransferId,
        portion: &Portion,
    ) -> Result<Receipt, Error> {
        self.capture_as(account, id, Capture::Unnamed, portion).await
    }

    /// As [`Self::capture`], but the capture may have an id of its own, and then need not be final.
    /// It is a transfer of the payer's, with that id.
    pub async fn capture_as(
        &self,
        account: AccountId,
        id: &TransferId,
        capture: Capture,
        portion: &Portion,
    ) -> Result<Receipt, Error> {
        self.capture_with(account, id, capture, portion, CaptureOptions::default()).await
    }

    /// As [`Self::capture_as`], but the capture may exceed the hold, be forced, or have its own date and metadata.
    pub async fn capture_with(
        &self,
        account: AccountId,
        id: &TransferId,
        capture: Capture,
        portion: &Portion,
        options: CaptureOptions,
    ) -> Result<Receipt, Error> {
        let placed = match self.held(account, id).await? {
            Ok(placed) => placed,
            Err(unknown_hold) => return Ok(unknown_hold),
        };
        let options = match options.date() {
            Some(_) => options.placed_in(&*self.settled_calendar().await?)?,
            None => options,
        };
        // Few holds are ever adjusted, so the terms are read only if the capture does not fit those that were placed.
        let ending = match placed.terms().capture(capture.clone(), portion, options.clone()) {
            Ok(ending) => ending,
            Err(_) => terms_now(self, &placed).await?.capture(capture, portion, options)?,
        };
        self.end_hold(&ending).await
    }

    /// Gives back all that is left of a hold. Like a capture, it keeps its first outcome.
    pub async fn void(&self, account: AccountId, id: &TransferId) -> Result<Receipt, Error> {
        match self.held(account, id).await? {
            Ok(placed) => self.end_hold(&placed.void()).await,
            Err(unknown_hold) => Ok(unknown_hold),
        }
    }

    /// A hold that was placed and not declined, or else the decline of whatever needed it.
    pub(crate) async fn held(
        &self,
        account: AccountId,
        id: &TransferId,
    ) -> Result<Result<Placed, Receipt>, Error> {
        let held = |placed: &Placed| placed.receipt.status == Status::Committed;
        if let Some(placed) = self.placed(account, id).await?.filter(held) {
            if placed.hold.transfer().is_excerpt() {
                return Err(crate::Denial::Forbidden.into());
            }
            return Ok(Ok(placed));
        }
        // A decline needs a timestamp at which it is true, and only a read can fix one.
        let timestamp = self.fix_past(account, CheckedWhen::NOW).await?.timestamp();
        let status = Status::Declined { account, reason: Reason::UnknownHold };
        Ok(self.placed(account, id).await?.filter(held).ok_or(Receipt {
            payer: account,
            timestamp,
            status,
            swept: None,
        }))
    }

    /// Sends the capture or the void of a hold that is at hand, which saves looking it up.
    pub async fn end_hold(&self, ending: &HoldEnding) -> Result<Receipt, Error> {
        let call = begin_call(self);
        call.conclude(send_ending(&call, ending).await)
    }

    /// If a capture or a void was declined because its hold was no longer in force, says why that was. Only what
    /// had committed by the decline counts, so the answer never changes.
    pub(crate) async fn explain(
        &self,
        hold: &TransferId,
        receipt: &mut Receipt,
    ) -> Result<(), Error> {
        let then = Moment::from(&*receipt);
        if let Status::Declined { reason: reason @ Reason::HoldExpired, .. } = &mut receipt.status {
            let endings = last_endings(self, receipt.payer, hold, then).await?;
            *reason = HoldEnding::explain(receipt.timestamp, &endings);
        }
        Ok(())
    }

    /// Looks up a hold, and what had become of it at one moment. `None` if there was none then.
    pub async fn find_hold(
        &self,
        account: AccountId,
        id: &TransferId,
        when: When,
    ) -> Result<AsOf<Option<FoundHold>>, Error> {
        let find = |when| async move {
            let (at, mut value) = hold_so_far(self, account, id, when).await?;
            let timestamp = at.timestamp();
            if value.is_none() {
                // A decline need not pass the account's row, so one could still be dated before the read.
                // A scan of the id, though it asks for nothing, waits until that is no longer so.
                let key = keys::transfer(account, id);
                let end = Position::of(Key::concat(&[&key, &[0]]));
                let span = Span { start: Position::of(key), end };
                self.scan(span, timestamp, ScanKind::Commits(timestamp), Via::Route).await?;
                (_, value) = hold_so_far(self, account, id, at.into()).await?;
            }
            Ok(AsOf { timestamp, value })
        };
        self.read_when(row_of(account), when, find).await
    }

    /// Looks up a hold as it is now. This is quicker than [`Self::find_hold`] to find none, since
    /// it names no moment at which there was none.
    pub async fn find_hold_now(
        &self,
        account: AccountId,
        id: &TransferId,
    ) -> Result<Option<AsOf<FoundHold>>, Error> {
        let (at, value) = hold_so_far(self, account, id, CheckedWhen::NOW).await?;
        Ok(AsOf { timestamp: at.timestamp(), value }.transpose())
    }

    /// Looks up the hold that was placed with this reference, as it is now.
    pub async fn find_hold_by_reference(
        &self,
        reference: &Reference,
    ) -> Result<Option<AsOf<FoundHold>>, Error> {
        let Some(owner) = self.owner_of(reference).await?.value else { return Ok(None) };
        indexed_hold(self, owner).await
    }

    pub(crate) async fn placed(
        &self,
        account: AccountId,
        id: &TransferId,
    ) -> Result<Option<Placed>, Error> {
        Placed::found(id, find_record(self, account, id).await?.1)
    }

    /// The last `most` of a hold's named captures that had committed by then, oldest first.
    pub(crate) async fn named_captures(
        &self,
        payer: AccountId,
        id: &TransferId,
        when: CheckedWhen,
        most: u32,
    ) -> Result<Endings, Error> {
        let counted = self.call(HoldEnding::count_captures(payer, id, when.get())).await;
        let Response::Row { head, .. } = counted.map_err(Error::at_picked_timestamp)? else {
            return Err(Error::Unintelligible);
        };
        // With the count, a search for versions that are not there need not go through all history.
        let count = head.row.map_or(0, |row| row.total.unsigned_abs().min(most.into()));
        // A hold's captures can take megabytes. Their range has just answered, so a permit is soon back.
        let _permit = match self.cluster.large_reads().filter(|_| count > FEW_CAPTURES) {
            Some(permits) => permits.acquire().await.ok(),
            None => None,
        };
        let (mut ids, mut from) = (Vec::new(), Some(head.written));
        while let Some(at) = from.filter(|_| ids.len() < count as usize) {
            let limit = count as u32 - ids.len() as u32;
            let listed = self.call(HoldEnding::list_captures(payer, id, at, limit)).await;
            let Response::History { versions, next, .. } =
                listed.map_err(Error::at_picked_timestamp)?
            else {
                return Err(Error::Unintelligible);
            };
            for (_, cause) in versions.iter().flat_map(|version| version.writes()) {
                let key = cause.and_then(|cause| keys::parse_transfer(cause));
                ids.push(key.ok_or(Error::Unintelligible)?.1);
            }
            from = next;
        }
        ids.reverse();
        find_captures(self, payer, &ids).await
    }

    /// Changes an account, once for each `id`, which is separate from those of its transfers.
    /// `None` if there is no such account. To lift what a higher caller has set is forbidden, and leaves the `id` free.
    pub async fn change_account(
        &self,
        account: AccountId,
        id: &TransferId,
        change: Change,
    ) -> Result<Option<Receipt>, Error> {
        let Some(amendment) = self.amendment(account, id, change).await? else { return Ok(None) };
        match self.call(amendment.request()).await? {
            // That copy could yet find the guard lowered.
            Response::Stopped { has_lost_copy: true, .. } => Err(Error::OutcomeUnknown),
            response => amendment.receipt(response).map(Some),
        }
    }

    /// What [`Self::change_account`] would send.
    pub async fn amendment(
        &self,
        account: AccountId,
        id: &TransferId,
        change: Change,
    ) -> Result<Option<Amendment>, Error> {
        let Some(account) = self.balance(account, When::Now).await?.value else { return Ok(None) };
        // A change that is invalid must not settle the calendar.
        let amendment = Amendment::new(&account, id.clone(), change.clone())?;
        if !change.needs_calendar() {
            return Ok(Some(amendment));
        }
        let calendar = self.settled_calendar().await?;
        Ok(Some(Amendment::in_calendar(&account, id.clone(), change, &calendar)?))
    }

    /// Reads an account's metadata, which is empty until it is set. `None` if there was no such
    /// account.
    pub async fn metadata(
        &self,
        account: AccountId,
        when: When,
    ) -> Result<AsOf<Option<String>>, Error> {
        let AsOf { timestamp, value } = self.balance(account, when).await?;
        let response = self.call(metadata_request(account, When::At(timestamp))).await;
        let text = metadata_from_response(response.map_err(Error::at_picked_timestamp)?)?.value;
        Ok(AsOf { timestamp, value: value.map(|_| text) })
    }
}

pub(crate) async fn terms_now<C: Cluster>(
    client: &Client<C>,
    placed: &Placed,
) -> Result<HoldTerms, Error> {
    let TransferKey { payer, id } = placed.hold.transfer().key();
    placed.terms().as_read(client.call(HoldTerms::request(payer, &id, When::Now)).await?)
}

/// A hold's terms and its named captures at one moment, after a request that quoted the `old` terms has met a conflict.
pub(crate) async fn standing<C: Cluster>(
    client: &Client<C>,
    old: &HoldTerms,
) -> Result<(HoldTerms, Endings), Error> {
    let TransferKey { payer, id } = old.hold().transfer().key();
    let read = async {
        let then = CheckedWhen::from(client.fix_past(payer, CheckedWhen::NOW).await?);
        let terms = client.call(HoldTerms::request(payer, &id, then.get()));
        try_join(terms, client.named_captures(payer, &id, then, MAX_CAPTURES)).await
    };
    let (terms, captures) = read.await.map_err(Error::at_picked_timestamp)?;
    Ok((old.as_read(terms)?, captures))
}

async fn send_ending<C: Cluster>(
    client: &Client<C>,
    ending: &HoldEnding,
) -> Result<Receipt, Error> {
    let (mut ending, mut response) = (Cow::Borrowed(ending), client.call(ending.request()).await?);
    // Each conflict means that another capture or an adjustment has committed.
    for _ in 0..=MAX_CAPTURES {
        if !is_conflict(&response) {
            let mut receipt = receipt_of(client, &ending, response).await?;
            let hold = ending.hold().transfer().id();
            client.explain(hold, &mut receipt).await.map_err(Error::after_decline)?;
            return Ok(receipt);
        }
        let (terms, earlier) = standing(client, ending.terms()).await?;
        ending = Cow::Owned(ending.after(terms, &earlier));
        response = client.call(ending.request()).await?;
    }
    Err(Error::OutcomeUnknown)
}

/// A capture of the rest names the whole hold at first. It is the retry of a declined capture
/// of those amounts only if they were still the rest at that decline. A hold that was over had none.
async fn receipt_of<C: Cluster>(
    client: &Client<C>,
    ending: &HoldEnding,
    response: Response,
) -> Result<Receipt, Error> {
    let receipt = ending.receipt(response.clone())?;
    let Status::Declined { reason, .. } = receipt.status else { return Ok(receipt) };
    let (first, _) =
        HoldEnding::found(ending.id(), response.clone())?.ok_or(Error::Unintelligible)?;
    // That the hold was over is true of any amounts.
    if reason == Reason::HoldExpired || !ending.is_rest() || first.is_rest() {
        return Ok(receipt);
    }
    let (hold, then) = (ending.hold().transfer().id(), Moment::from(&receipt));
    let earlier = client.named_captures(receipt.payer, hold, then.into(), MAX_CAPTURES);
    let (earlier, last) = try_join(earlier, last_endings(client, receipt.payer, hold, then))
        .await
        .map_err(Error::after_decline)?;
    let had_ended = HoldEnding::explain(receipt.timestamp, &last) != Reason::HoldExpired;
    if had_ended || ending.after(first.terms().clone(), &earlier).taken() != first.taken() {
        return Err(Error::IdConflict(Difference::Capture));
    }
    Ok(receipt)
}

/// As [`Client::find_hold`], but a hold that is not found may yet be declined before that moment.
async fn hold_so_far<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    id: &TransferId,
    when: CheckedWhen,
) -> Result<(Moment, Option<FoundHold>), Error> {
    // Once the account is read, no hold that debits it can come at or below the read's timestamp.
    let at = client.fix_past(account, when).await?;
    let Some(placed) = none_by_then(client.placed(account, id).await)? else {
        return Ok((at, None));
    };
    Ok((at, hold_as_of(client, placed, account, at).await?))
}

/// What had become of a hold by `at`, at which the account `read` has been read.
pub(crate) async fn hold_as_of<C: Cluster>(
    client: &Client<C>,
    placed: Placed,
    read: AccountId,
    at: Moment,
) -> Result<Option<FoundHold>, Error> {
    let TransferKey { payer, id } = placed.hold.transfer().key();
    // Every step of a hold that commits writes the payer's row. Once that is read, none can
    // come at or below the read's timestamp, and those that did have their records.
    // A tenant cannot read an outsider's row. It need not, since a step that passes `read` by has
    // an id, and so is in the count of captures.
    if read != payer && client.reaches(payer) {
        client.fix_past(payer, at).await.map_err(Error::at_picked_timestamp)?;
    }
    let named = client.named_captures(payer, &id, at.into(), MAX_CAPTURES);
    let terms = client
        .call(HoldTerms::request(payer, &id, When::At(at.timestamp())))
        .map_err(Error::at_picked_timestamp);
    let (mut endings, unnamed, terms) =
        try_join3(named, unnamed_endings(client, payer, &id), terms).await?;
    endings.extend(unnamed);
    let terms = placed.terms().as_read(terms)?;
    Ok(placed.as_of(at.timestamp(), terms, &endings))
}

/// Looks up a hold that an index names, under an account that the caller may read.
pub(crate) async fn indexed_hold<C: Cluster>(
    client: &Client<C>,
    key: TransferKey,
) -> Result<Option<AsOf<FoundHold>>, Error> {
    let TransferKey { payer, id } = key;
    if client.reaches(payer) {
        return client.find_hold_now(payer, &id).await;
    }
    let Some(placed) = client.placed(payer, &id).await? else { return Ok(None) };
    // Release 0.1.0 let another write have the same id under this account, so it is not looked up there.
    let account = placed.hold.transfer().legs()[0].account;
    let at = client.fix_past(account, CheckedWhen::NOW).await?;
    let value = hold_as_of(client, placed, account, at).await?;
    Ok(AsOf { timestamp: at.timestamp(), value }.transpose())
}

/// Whatever may have ended a hold by `through`. Of its named captures, only the last can.
async fn last_endings<C: Cluster>(
    client: &Client<C>,
    payer: AccountId,
    id: &TransferId,
    through: Moment,
) -> Result<Endings, Error> {
    // Every ending writes the payer's row. Once that is read, not even a slow clock can date
    // one before `through`.
    client.fix_past(payer, through).await.map_err(Error::at_picked_timestamp)?;
    let named = client.named_captures(payer, id, through.into(), 1);
    let (named, unnamed) = try_join(named, unnamed_endings(client, payer, id)).await?;
    Ok([named, unnamed].concat())
}

async fn unnamed_endings<C: Cluster>(
    client: &Client<C>,
    payer: AccountId,
    id: &TransferId,
) -> Result<Endings, Error> {
    let requests = [HoldEnding::find_capture(payer, id), HoldEnding::find_void(payer, id)];
    let mut endings = Vec::new();
    for result in client.cluster.call_all(requests.into_iter()).await {
        endings.extend(none_by_then(
            result.map_err(Error::from).and_then(|it| HoldEnding::found(id, it)),
        )?);
    }
    Ok(endings)
}

/// For a look-up that follows a read at some moment. A sealed cluster refuses only those that find nothing, and so
/// had nothing by then.
fn none_by_then<T>(found: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    match found {
        Err(Error::Fenced(tally_types::Fenced { sealed_at: Some(_) })) => Ok(None),
        found => found,
    }
}

/// Each capture's record quotes its hold, so the first few tell how many to ask for at once.
async fn find_captures<C: Cluster>(
    client: &Client<C>,
    payer: AccountId,
    ids: &[TransferId],
) -> Result<Endings, Error> {
    let (mut captures, mut at_once, mut largest) = (Vec::new(), FEW_CAPTURES as usize, 1);
    while let Some(ids) = ids[captures.len()..].chunks(at_once).next() {
        let requests = (0..ids.len()).map(|i| Transfer::find_request(payer, &ids[i]));
        for (id, found) in ids.iter().zip(client.cluster.call_all(requests).await) {
            let found = found?;
            largest = largest.max(found.bytes_read());
            captures.push(HoldEnding::found(id, found)?.ok_or(Error::Unintelligible)?);
        }
        at_once = ROUND_BYTES.div_ceil(largest);
    }
    Ok(captures)
}

/// The transfer that a hold became, if it had a capture with no id.
pub(crate) async fn find_capture<C: Cluster>(
    client: &Client<C>,
    payer: AccountId,
    id: &TransferId,
) -> Result<Option<(Transfer, Receipt)>, Error> {
    Transfer::found(id, client.call(HoldEnding::find_capture(payer, id)).await?)
}
