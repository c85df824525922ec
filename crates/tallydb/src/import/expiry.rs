//! Giving each hold its expiry, if the file does not end that hold.
//!
//! That waits for the hold's last line, so that it cannot expire before its captures are in. But it takes an
//! adjustment, which a frozen or closed account declines. Such a hold, like one that will outlast the import, is
//! placed with its expiry. An earlier import may have placed it with another, so the line that gave it this
//! one makes sure.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use tally_client::{
    AccountId, Change, Client, Cluster, Error, FoundHold, HoldState, Invalid, Leg, Receipt,
    Timestamp, TransferId, TransferKey, Via, When, with_retries,
};
use tally_ledger::{Adjustment, HoldTerms, MAX_HOLD_DURATION, imported::Decline, keys};
use tally_types::{DataRequest, Key, Map, Response};

use super::{
    holds::HoldAccounts,
    line::{Line, OfHold, Write},
};

/// The life of a hold that has expired already.
const SHORTEST_LIFE: Duration = Duration::from_millis(1);
/// An adjustment is given no shorter life than this while later lines need its hold.
const SAFE_LIFE: Duration = Duration::from_secs(60);
/// A hold with this much left is sure to outlast the import.
const DISTANT: Duration = Duration::from_secs(24 * 3600);
/// A life is counted from its commit, so an expiry may be early by the clocks' error, and late by a request's time.
const TOLERANCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// What a line does about its hold's expiry.
#[derive(Clone, Copy)]
pub enum Expiry {
    /// A later line sets it, or ends the hold.
    Provisional,
    /// It places the hold with this expiry, and a later line makes sure of that.
    Early(Timestamp),
    /// It must leave the hold with this expiry.
    Final(Timestamp),
}

impl Expiry {
    /// A hold that later lines need lasts this long, so that an import can be resumed.
    pub const PROVISIONAL_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);

    /// How long a hold that is placed now is to last.
    pub fn life(self, clock: Clock) -> Duration {
        match self {
            Self::Provisional => Self::PROVISIONAL_LIFE,
            Self::Early(at) | Self::Final(at) => {
                Duration::from_nanos(at.0.saturating_sub(clock.now().0))
                    .clamp(SHORTEST_LIFE, MAX_HOLD_DURATION)
            }
        }
    }
}

/// The cluster's clock, which is read once. It is never ahead.
#[derive(Clone, Copy)]
pub struct Clock(Timestamp, Instant);

impl Clock {
    pub async fn read(client: &Client) -> Result<Self, Error> {
        Ok(Self(with_retries(|| client.clock()).await?.earliest, Instant::now()))
    }

    pub fn now(self) -> Timestamp {
        self.0 + self.1.elapsed()
    }
}

/// Works out which line does what, in the first pass.
#[derive(Default)]
pub struct Planner {
    holds: Map<TransferKey, OpenHold>,
    /// The last line that freezes or closes each account.
    shut_at: Map<AccountId, u64>,
}

#[derive(Default)]
struct OpenHold {
    /// The numbers of its first line and its last.
    first: u64,
    last: u64,
    accounts: Rc<HoldAccounts>,
    /// Its latest expiry, and the number of the line that gave it that.
    expiry: Option<(Timestamp, u64)>,
}

impl Planner {
    pub fn add(&mut self, line: &Line) {
        match (line.hold.as_deref(), &line.write) {
            (Some(hold), _) if line.ends_hold() => drop(self.holds.remove(&hold.key)),
            (Some(OfHold { key, expires_at, accounts, .. }), _) => {
                let new = OpenHold { first: line.number, ..OpenHold::default() };
                let hold = self.holds.entry(key.clone()).or_insert(new);
                (hold.last, hold.accounts) = (line.number, accounts.clone());
                if let Some(at) = expires_at.filter(|at| hold.expiry.is_none_or(|it| it.0 != *at)) {
                    hold.expiry = Some((at, line.number));
                }
            }
            (None, Write::Change(account, _, Change::Freeze | Change::Close)) => {
                self.shut_at.insert(*account, line.number);
            }
            (None, _) => {}
        }
    }

    /// The lines whose expiries no hold could be given.
    pub fn too_distant(&self, clock: Clock) -> impl Iterator<Item = (u64, Invalid)> {
        let latest = clock.now() + MAX_HOLD_DURATION + TOLERANCE.0;
        let days = MAX_HOLD_DURATION.as_secs() / (24 * 3600);
        let expiries = self.holds.values().filter_map(|hold| hold.expiry);
        expiries.filter(move |(at, _)| *at > latest).map(move |(_, number)| {
            (number, Invalid::new("expires_at", format!("must be at most {days} days from now")))
        })
    }

    /// By the numbers of lines, each expiry that is not provisional.
    pub fn finish(&self, clock: Clock) -> Map<u64, Expiry> {
        let (mut plan, now) = (Map::default(), clock.now());
        for OpenHold { first, last, accounts, expiry } in self.holds.values() {
            let Some((at, given_by)) = *expiry else { continue };
            let is_shut = accounts.all.iter().any(|it| self.shut_at.get(it) > Some(first));
            if at > now + DISTANT || is_shut && at > now {
                plan.extend([(*first, Expiry::Early(at)), (given_by, Expiry::Final(at))]);
            } else {
                plan.insert(*last, Expiry::Final(at));
            }
        }
        plan
    }
}

/// Makes an adjustment as it was sent, as far as that is known. If that leaves little time for the hold's
/// later lines, a second one gives it a provisional life again.
pub async fn adjust(
    client: &Client,
    hold: &OfHold,
    id: &TransferId,
    legs: &[Leg],
) -> Result<Receipt, Error> {
    let key @ (payer, hold_id) = (hold.key.payer, &hold.key.id);
    let is_needed = !matches!(hold.expiry, Expiry::Final(_));
    let is_below = |limit| is_needed && hold.expires_in.is_some_and(|life| life < limit);
    let sent_legs = Some(legs).filter(|_| !hold.no_legs);
    if is_below(SAFE_LIFE) {
        supersede(client, &hold.key, id, sent_legs, hold.expires_in).await?;
    }
    let forms = [(sent_legs, hold.expires_in), (Some(legs), None)];
    let [first, second] = forms.map(|(legs, life)| client.adjust(key, id, legs, life));
    let receipt = match first.await {
        // An import of an earlier file may have chosen the other.
        Err(Error::IdConflict(_)) => second.await?.receipt,
        adjusted => adjusted?.receipt,
    };
    if is_below(DISTANT)
        && let Some(found) = client.find_hold_now(payer, hold_id).await?
        && found.value.state == HoldState::Held
        && found.value.terms.adjusted_at() == Some(receipt.timestamp)
    {
        let own_id = TransferId::new(&format!("import-{}", receipt.timestamp))?;
        client.adjust(key, &own_id, None, Some(Expiry::PROVISIONAL_LIFE)).await?;
    }
    Ok(receipt)
}

/// Takes the id of an adjustment, unless that is in use, without giving the hold its life. Any legs are
/// set under another id.
async fn supersede(
    client: &Client,
    TransferKey { payer, id: hold }: &TransferKey,
    id: &TransferId,
    legs: Option<&[Leg]>,
    life: Option<Duration>,
) -> Result<(), Error> {
    let found = client.find_hold_now(*payer, hold).await?.ok_or(Error::Unintelligible)?;
    let sent = found.value.terms.adjust(id.clone(), legs, life)?;
    if client.cluster().call(sent.find_request(), Via::Route).await? != Response::Record(None) {
        return Ok(());
    }
    if legs.is_some() {
        // Its own id may be too long to add to, but its record's key has a digest.
        let record = sent.find_request();
        let (_, digest, _) = keys::split_record(record.target().0).ok_or(Error::Unintelligible)?;
        let own_id = TransferId::new(&format!("import-legs-{digest}"))?;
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
    key @ TransferKey { payer, id }: &TransferKey,
    written: Timestamp,
    wanted: Timestamp,
) -> Result<(), Error> {
    let find =
        async |when| client.find_hold(*payer, id, when).await?.value.ok_or(Error::Unintelligible);
    let mut own_id = TransferId::new(&format!("import-{wanted}-{written}"))?;
    let hold = find(When::Now).await?;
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
    let own = hold.terms.adjust(own_id.clone(), None, Some(life))?.find_request();
    let was_set = client.cluster().call(own, Via::Route).await? != Response::Record(None);
    let adjusted_at = hold.terms.adjusted_at().unwrap_or(written);
    if adjusted_at > written
        && !is_near(&hold, wanted)
        && !has_only_own_expiries(client, key, written).await?
    {
        if was_set || is_near(&find(When::At(written)).await?, wanted) {
            return Ok(());
        }
        let problem = "is not the expiry of the hold, which has been adjusted since this line";
        return Err(Invalid::new("expires_at", problem).into());
    }
    // The file was mended, and then mended back.
    if was_set {
        own_id = TransferId::new(&format!("{own_id}-{adjusted_at}"))?;
    }
    match client.adjust((*payer, id), &own_id, None, Some(life)).await {
        // An earlier try was made when more of the life was left.
        Err(Error::IdConflict(_)) => {}
        adjusted => drop(adjusted?),
    }
    if has_passed {
        tokio::time::sleep(life).await;
    }
    let hold = find(When::Now).await?;
    match hold.state {
        // A frozen account declines an adjustment, but not a void.
        HoldState::Held if has_passed => client.void(*payer, id).await.map(drop),
        _ if has_passed || hold.terms.adjusted_at() > Some(adjusted_at) => Ok(()),
        _ => {
            let problem = "cannot be set: the hold has ended, or an account is frozen or closed";
            Err(Invalid::new("expires_at", problem).into())
        }
    }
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
            if adjustment.has_legs() || !adjustment.id().to_string().starts_with("import-") {
                return Ok(false);
            }
        }
        match next.filter(|next| *next > after) {
            Some(next) => when = When::At(next),
            None => return Ok(true),
        }
    }
}

fn is_near(hold: &FoundHold, wanted: Timestamp) -> bool {
    (wanted - TOLERANCE.0..=wanted + TOLERANCE.1).contains(&hold.terms.expires())
}
