//! The writes that keep a hold in force for its later lines, and then give it its [expiry](super::expiry).
//!
//! The import's own adjustments have ids that begin with `import-`. They pass frozen and closed accounts.

use std::fmt::Display;

use tally_client::{
    Client, Cluster, Error, FoundHold, HoldState, Invalid, Leg, Receipt, Timestamp, TransferId,
    TransferKey, Via, When,
};
use tally_ledger::{Adjustment, HoldTerms};
use tally_types::{DataRequest, Key, Response};

use super::{
    expiry::{Clock, Expiry, TOLERANCE},
    line::{Line, OfHold, Write},
    send::require_commit,
};

const OWN_PREFIX: &str = "import-";

/// What must be done about a line's hold before the line is sent.
pub enum Need {
    Nothing,
    /// An earlier import placed this hold, which will soon expire. See [`keep_in_force`].
    Life(TransferKey),
    /// The hold has expired, and nothing revives one.
    TooLate,
}

/// Looks up what a capture, an adjustment or a void needs.
pub async fn need(client: &Client, clock: Clock, line: &Line) -> Result<Need, Error> {
    let key @ TransferKey { payer, id } = &line.hold.as_ref().expect("it is about a hold").key;
    let found = client.find_hold_now(*payer, id).await?.map(|it| it.value);
    let Some(hold) = found.filter(|it| is_short_lived(it, clock)) else { return Ok(Need::Nothing) };
    let need = match hold.state {
        HoldState::Expired => Need::TooLate,
        _ if is_imported(&hold) => Need::Life(key.clone()),
        _ => return Ok(Need::Nothing),
    };
    let is_made = match &line.write {
        Write::Adjustment(id, _) => is_used(client, &hold, id).await?,
        Write::Capture(capture, ..) => {
            hold.captures.iter().any(|(made, _)| Some(made.id()) == capture.id())
        }
        _ => false,
    };
    Ok(if is_made { Need::Nothing } else { need })
}

/// What is wrong with a line whose hold has expired.
pub fn too_late() -> Invalid {
    let problem = "the hold has run out in these books, as it may after an earlier import, and no \
                   mending of the line brings it back. Import one whole export into an empty cluster";
    Invalid::new("hold_expired", problem)
}

/// Gives the hold of an earlier import a provisional life again, unless it has been captured or voided.
pub async fn keep_in_force(client: &Client, clock: Clock, key: &TransferKey) -> Result<(), Error> {
    let hold = find(client, key, When::Now).await?;
    if !is_short_lived(&hold, clock) {
        return Ok(());
    }
    let life = Expiry::Provisional.life(true_expiry(client, &hold).await?, clock);
    let (id, asked) = (own_id(changed_at(&hold))?, (None, Some(Expiry::PROVISIONAL_LIFE)));
    let adjusted = client.import_adjustment((key.payer, &key.id), &id, asked, life).await?;
    Ok(require_commit(adjusted.receipt.status)?)
}

/// Gives an imported hold its true expiry back, if the file does not say what that is.
pub async fn end_provisional_life(
    client: &Client,
    clock: Clock,
    key: &TransferKey,
) -> Result<(), Error> {
    let hold = find(client, key, When::Now).await?;
    if !is_imported(&hold) {
        return Ok(());
    }
    settle(client, clock, key, changed_at(&hold), true_expiry(client, &hold).await?).await
}

/// Makes an adjustment as it was sent, as far as that is known.
pub async fn adjust(
    client: &Client,
    clock: Clock,
    hold: &OfHold,
    id: &TransferId,
    legs: &[Leg],
) -> Result<Receipt, Error> {
    let key = (hold.key.payer, &hold.key.id);
    let send = |asked| client.import_adjustment(key, id, asked, hold.life(clock));
    let adjusted = match send((Some(legs).filter(|_| !hold.no_legs), hold.expires_in)).await {
        // An import of a plain feed did not know the request.
        Err(Error::IdConflict(_)) => send((Some(legs), None)).await?,
        adjusted => adjusted?,
    };
    Ok(adjusted.receipt)
}

/// Sees that the line which committed at `written` has left its hold with the `wanted` expiry. It undoes
/// what imports have done to the expiry since, but no other adjustment.
pub async fn settle(
    client: &Client,
    clock: Clock,
    key: &TransferKey,
    written: Timestamp,
    wanted: Timestamp,
) -> Result<(), Error> {
    let hold = find(client, key, When::Now).await?;
    let has_passed = wanted <= clock.now();
    let is_right = match hold.state {
        HoldState::Held => !has_passed && is_near(&hold, wanted),
        HoldState::Expired => has_passed || is_near(&hold, wanted),
        _ => true,
    };
    if is_right {
        return Ok(());
    }
    let life = Expiry::Final(wanted).life(wanted, clock);
    let mut id = own_id(format_args!("{wanted}-{written}"))?;
    let was_set = is_used(client, &hold, &id).await?;
    let adjusted_at = changed_at(&hold);
    if adjusted_at > written
        && !is_near(&hold, wanted)
        && !has_only_own_expiries(client, &hold, written).await?
    {
        let then = find(client, key, When::At(written)).await?;
        if was_set || is_near(&then, wanted) || true_expiry(client, &then).await? == wanted {
            return Ok(());
        }
        let problem = "is not the expiry of the hold, which has been adjusted since this line";
        return Err(Invalid::new("expires_at", problem).into());
    }
    // The file was mended, and then mended back.
    if was_set {
        id = own_id(format_args!("{wanted}-{written}-{adjusted_at}"))?;
    }
    match client.import_adjustment((key.payer, &key.id), &id, (None, Some(life.lasts)), life).await
    {
        // An earlier try was made when more of the life was left.
        Ok(_) | Err(Error::IdConflict(_)) => {}
        Err(error) => return Err(error),
    }
    if has_passed {
        tokio::time::sleep(life.lasts).await;
    } else if changed_at(&find(client, key, When::Now).await?) == adjusted_at {
        return Err(Invalid::new("expires_at", "cannot be set: the hold has ended").into());
    }
    Ok(())
}

/// Whether each adjustment of a hold after this moment is one by which an import set its expiry.
async fn has_only_own_expiries(
    client: &Client,
    hold: &FoundHold,
    after: Timestamp,
) -> Result<bool, Error> {
    let mut adjusted_at = hold.terms.adjusted_at();
    while let Some(at) = adjusted_at.filter(|at| *at > after) {
        let adjustment = adjustment_at(client, hold, at).await?;
        if adjustment.has_legs() || !is_own(adjustment.id()) {
            return Ok(false);
        }
        adjusted_at = adjustment.before().adjusted_at();
    }
    Ok(true)
}

/// The expiry that the write which gave a hold these terms answers with. That is no provisional one.
async fn true_expiry(client: &Client, hold: &FoundHold) -> Result<Timestamp, Error> {
    Ok(match hold.terms.adjusted_at() {
        Some(at) => adjustment_at(client, hold, at).await?.answer_at(at).expires(),
        None => hold.placed.expires(),
    })
}

/// The adjustment of a hold that committed at this timestamp.
async fn adjustment_at(
    client: &Client,
    hold: &FoundHold,
    at: Timestamp,
) -> Result<Adjustment, Error> {
    let call = |request: DataRequest| client.cluster().call(request.into(), Via::Route);
    let (held, when) = (hold.placed.hold.transfer(), When::At(at));
    let key = Key::new(HoldTerms::request(held.payer(), held.id(), when).target().0);
    let read = call(DataRequest::History { key, when, limit: 1 }).await?;
    let Response::History { versions, .. } = read else { return Err(Error::Unintelligible) };
    let cause = versions.iter().flat_map(|it| it.writes()).find_map(|(_, cause)| cause);
    let found = call(DataRequest::Find(cause.ok_or(Error::Unintelligible)?.clone())).await?;
    let Response::Record(Some(record)) = found else { return Err(Error::Unintelligible) };
    Ok(Adjustment::from_record(&record)?.ok_or(Error::Unintelligible)?.0)
}

async fn find(client: &Client, hold: &TransferKey, when: When) -> Result<FoundHold, Error> {
    client.find_hold(hold.payer, &hold.id, when).await?.value.ok_or(Error::Unintelligible)
}

/// Whether an adjustment of the hold has this id.
async fn is_used(client: &Client, hold: &FoundHold, id: &TransferId) -> Result<bool, Error> {
    let any = hold.terms.adjust(id.clone(), None, Some(Expiry::PROVISIONAL_LIFE))?;
    Ok(client.cluster().call(any.find_request(), Via::Route).await? != Response::Record(None))
}

fn is_imported(hold: &FoundHold) -> bool {
    hold.placed.hold.first_expiry().is_some()
}

fn is_short_lived(hold: &FoundHold, clock: Clock) -> bool {
    hold.state == HoldState::Expired
        || hold.state == HoldState::Held
            && hold.terms.expires() < clock.now() + Expiry::PROVISIONAL_LIFE
}

fn own_id(rest: impl Display) -> Result<TransferId, Invalid> {
    TransferId::new(&format!("{OWN_PREFIX}{rest}"))
}

fn is_own(id: &TransferId) -> bool {
    id.to_string().starts_with(OWN_PREFIX)
}

/// When a hold got its terms.
fn changed_at(hold: &FoundHold) -> Timestamp {
    hold.terms.adjusted_at().unwrap_or(hold.placed.receipt.timestamp)
}

fn is_near(hold: &FoundHold, wanted: Timestamp) -> bool {
    (wanted - TOLERANCE.0..=wanted + TOLERANCE.1).contains(&hold.terms.expires())
}
