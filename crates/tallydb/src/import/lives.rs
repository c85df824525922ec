//! The writes that keep a hold in force for its later lines, and then give it its [expiry](super::expiry).
//!
//! The import's own adjustments have ids that begin with `import-`. They pass frozen and closed accounts.

use std::fmt::Display;

use tally_client::{
    AsOf, Client, Cluster, Error, FoundHold, HoldState, Invalid, Leg, Receipt, Timestamp,
    TransferId, TransferKey, Via, When,
};
use tally_ledger::{Adjustment, HoldTerms};
use tally_types::{DataRequest, Key, Response};

use super::{
    expiry::{Clock, Expiry, TOLERANCE},
    line::{Line, OfHold, Write},
};

const OWN_PREFIX: &str = "import-";

/// What is wrong with a capture, an adjustment or a void that has yet to be made, if the books have its hold
/// from an earlier file, which left it no life for this line.
pub async fn check_life(client: &Client, line: &Line) -> Result<Option<Invalid>, Error> {
    let TransferKey { payer, id } = &line.hold.as_ref().expect("it is about a hold").key;
    let Some(AsOf { value: hold, .. }) = client.find_hold_now(*payer, id).await? else {
        return Ok(None);
    };
    let problem = match hold.state {
        HoldState::Expired => too_late(),
        HoldState::Held if hold.terms.expires() < changed_at(&hold) + Expiry::PROVISIONAL_LIFE => {
            let problem = "has its last expiry already, and could run out before this line. All of \
                           a hold's lines must be in one file";
            Invalid::new("hold", problem)
        }
        _ => return Ok(None),
    };
    let is_made = match &line.write {
        Write::Adjustment(id, _) => is_used(client, &hold, id).await?,
        Write::Capture(capture, ..) => {
            hold.captures.iter().any(|(made, _)| Some(made.id()) == capture.id())
        }
        _ => false,
    };
    Ok((!is_made).then_some(problem))
}

/// What is wrong with a line whose hold has expired.
pub fn too_late() -> Invalid {
    let problem = "the hold has run out in these books, and nothing brings it back. All of a hold's \
                   lines must be in one file, and be imported within 30 days";
    Invalid::new("hold_expired", problem)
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
    let asked = (Some(legs).filter(|_| !hold.no_legs), hold.expires_in);
    Ok(client.import_adjustment(key, id, asked, hold.life(clock)).await?.receipt)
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
