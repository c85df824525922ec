//! The writes that keep a hold in force for its later lines, and then give it its [expiry](super::expiry).
//!
//! The import's own adjustments have ids that begin with `import-`. They pass frozen and closed accounts.

use std::{fmt::Display, time::Duration};

use tally_client::{
    Client, Cluster, Error, FoundHold, HoldState, Invalid, Leg, Receipt, Timestamp, TransferId,
    TransferKey, Via, When,
};
use tally_ledger::{Adjustment, HoldTerms, imported::Decline, keys};
use tally_types::{DataRequest, Key, Response};

use super::{
    expiry::{Clock, Expiry, TOLERANCE},
    line::{Line, OfHold, Write},
};

const OWN_PREFIX: &str = "import-";
/// An adjustment is given no shorter life than this while later lines need its hold.
const SAFE_LIFE: Duration = Duration::from_secs(60);
/// A hold with this much left would gain next to nothing from a provisional life.
const DISTANT: Duration = Duration::from_secs(29 * 24 * 3600);

/// Makes an adjustment as it was sent, as far as that is known.
pub async fn adjust(
    client: &Client,
    clock: Clock,
    hold: &OfHold,
    id: &TransferId,
    legs: &[Leg],
) -> Result<Receipt, Error> {
    let key = (hold.key.payer, &hold.key.id);
    let sent_legs = Some(legs).filter(|_| !hold.no_legs);
    match (hold.expires_in, hold.expiry.safe_early(clock)) {
        (Some(life), _) if life < SAFE_LIFE && !matches!(hold.expiry, Expiry::Final(_)) => {
            supersede(client, &hold.key, id, sent_legs, Some(life)).await?;
        }
        (None, Some(wanted)) => set_early(client, clock, &hold.key, id, wanted).await?,
        _ => {}
    }
    let as_sent = match (sent_legs, hold.expires_in) {
        // The old books were imported too.
        (None, Some(life)) if is_own(id) => client.set_imported_life(key, id, life).await,
        (legs, life) => client.adjust(key, id, legs, life).await,
    };
    let adjusted = match as_sent {
        // An import of a plain feed did not know the request.
        Err(Error::IdConflict(_)) => client.adjust(key, id, Some(legs), None).await?,
        adjusted => adjusted?,
    };
    if let Some(terms) = &adjusted.terms {
        keep_in_force(client, clock, hold, terms).await?;
    }
    Ok(adjusted.receipt)
}

/// Gives a hold its `wanted` expiry ahead of the adjustment `id`, whose answer repeats the expiry that it finds.
async fn set_early(
    client: &Client,
    clock: Clock,
    hold: &TransferKey,
    id: &TransferId,
    wanted: Timestamp,
) -> Result<(), Error> {
    let found = find(client, hold, When::Now).await?;
    if !is_near(&found, wanted) && !is_used(client, &found, id).await? {
        let own_id = own_id(format_args!("early-{}", changed_at(&found)))?;
        set_life(client, hold, &own_id, Expiry::Final(wanted).life(clock)).await?;
    }
    Ok(())
}

/// Gives a hold a provisional life, if a line has left it with these `terms`, and little time for its later lines.
pub async fn keep_in_force(
    client: &Client,
    clock: Clock,
    hold: &OfHold,
    terms: &HoldTerms,
) -> Result<(), Error> {
    if matches!(hold.expiry, Expiry::Final(_)) || terms.expires() > clock.now() + DISTANT {
        return Ok(());
    }
    let found = find(client, &hold.key, When::Now).await?;
    if found.state == HoldState::Held && found.terms.adjusted_at() == terms.adjusted_at() {
        set_life(client, &hold.key, &own_id(changed_at(&found))?, Expiry::PROVISIONAL_LIFE).await?;
    }
    Ok(())
}

/// Takes the id of an adjustment, unless that is in use, without giving the hold its life. Any legs are
/// set under another id.
async fn supersede(
    client: &Client,
    key @ TransferKey { payer, id: hold }: &TransferKey,
    id: &TransferId,
    legs: Option<&[Leg]>,
    life: Option<Duration>,
) -> Result<(), Error> {
    let found = find(client, key, When::Now).await?;
    if is_used(client, &found, id).await? {
        return Ok(());
    }
    let sent = found.terms.adjust(id.clone(), legs, life)?;
    if legs.is_some() {
        // Its own id may be too long to add to, but its record's key has a digest.
        let record = sent.find_request();
        let (_, digest, _) = keys::split_record(record.target().0).ok_or(Error::Unintelligible)?;
        let own_id = own_id(format_args!("legs-{digest}"))?;
        client
            .adjust((*payer, hold), &own_id, legs, None)
            .await?
            .receipt
            .status
            .require_commit()?;
    }
    client.cluster().call(Decline::superseded(&sent).request(), Via::Route).await?;
    Ok(())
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
    let life = Expiry::Final(wanted).life(clock);
    let mut id = own_id(format_args!("{wanted}-{written}"))?;
    let was_set = is_used(client, &hold, &id).await?;
    let adjusted_at = changed_at(&hold);
    if adjusted_at > written
        && !is_near(&hold, wanted)
        && !has_only_own_expiries(client, key, written).await?
    {
        if was_set || is_near(&find(client, key, When::At(written)).await?, wanted) {
            return Ok(());
        }
        let problem = "is not the expiry of the hold, which has been adjusted since this line";
        return Err(Invalid::new("expires_at", problem).into());
    }
    // The file was mended, and then mended back.
    if was_set {
        id = own_id(format_args!("{wanted}-{written}-{adjusted_at}"))?;
    }
    set_life(client, key, &id, life).await?;
    if has_passed {
        tokio::time::sleep(life).await;
    } else if changed_at(&find(client, key, When::Now).await?) == adjusted_at {
        return Err(Invalid::new("expires_at", "cannot be set: the hold has ended").into());
    }
    Ok(())
}

/// Whether each adjustment of a hold after this moment is one by which an import set its expiry.
async fn has_only_own_expiries(
    client: &Client,
    hold: &TransferKey,
    after: Timestamp,
) -> Result<bool, Error> {
    let call = |request: DataRequest| client.cluster().call(request.into(), Via::Route);
    let mut when = When::Now;
    let key = Key::new(HoldTerms::request(hold.payer, &hold.id, when).target().0);
    loop {
        let read = call(DataRequest::History { key: key.clone(), when, limit: 1 }).await?;
        let Response::History { versions, next, .. } = read else {
            return Err(Error::Unintelligible);
        };
        for version in versions.iter().filter(|it| it.head.written > after) {
            let cause =
                version.writes().find_map(|(_, cause)| cause).ok_or(Error::Unintelligible)?;
            let Response::Record(Some(record)) = call(DataRequest::Find(cause.clone())).await?
            else {
                return Err(Error::Unintelligible);
            };
            let (adjustment, _) = Adjustment::from_record(&record)?.ok_or(Error::Unintelligible)?;
            if adjustment.has_legs() || !is_own(adjustment.id()) {
                return Ok(false);
            }
        }
        match next.filter(|next| *next > after) {
            Some(next) => when = When::At(next),
            None => return Ok(true),
        }
    }
}

/// Whether a line has yet to be made, and needs a hold that has expired in these books.
pub async fn is_too_late(client: &Client, line: &Line) -> Result<bool, Error> {
    let Some(TransferKey { payer, id }) = line.hold.as_ref().map(|it| &it.key) else {
        return Ok(false);
    };
    let found = client.find_hold_now(*payer, id).await?.map(|it| it.value);
    let Some(hold) = found.filter(|it| it.state == HoldState::Expired) else { return Ok(false) };
    Ok(match &line.write {
        Write::Adjustment(id, _) => !is_used(client, &hold, id).await?,
        Write::Capture(capture, ..) => {
            hold.captures.iter().all(|(made, _)| Some(made.id()) != capture.id())
        }
        write => matches!(write, Write::Void),
    })
}

/// What is wrong with such a line.
pub fn too_late() -> Invalid {
    let problem = "the hold has run out in these books, as it may after an earlier import, and no \
                   mending of the line brings it back. Import one whole export into an empty cluster";
    Invalid::new("hold_expired", problem)
}

async fn set_life(
    client: &Client,
    hold: &TransferKey,
    id: &TransferId,
    life: Duration,
) -> Result<(), Error> {
    match client.set_imported_life((hold.payer, &hold.id), id, life).await {
        // An earlier try was made when more of the life was left.
        Err(Error::IdConflict(_)) => Ok(()),
        adjusted => adjusted.map(drop),
    }
}

async fn find(client: &Client, hold: &TransferKey, when: When) -> Result<FoundHold, Error> {
    client.find_hold(hold.payer, &hold.id, when).await?.value.ok_or(Error::Unintelligible)
}

/// Whether an adjustment of the hold has this id.
async fn is_used(client: &Client, hold: &FoundHold, id: &TransferId) -> Result<bool, Error> {
    let any = hold.terms.adjust(id.clone(), None, Some(SAFE_LIFE))?;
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
