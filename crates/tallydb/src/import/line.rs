//! One change of the feed, as the write that makes it again.

use std::time::{Duration, UNIX_EPOCH};

use tally_client::{
    AccountId, AccountSpec, Capture, CaptureOptions, Change, Client, Error, Hold, Invalid, Leg,
    PeriodClosing, Portion, Status, Timestamp, Transfer, TransferId, TransferKey,
};
use tally_ledger::MAX_HOLD_DURATION;
use tally_server::proto;

/// A hold that later lines need lasts this long, so that an import can be resumed.
const PROVISIONAL_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
/// The life of a hold that has expired already.
const SHORTEST_LIFE: Duration = Duration::from_millis(1);

pub struct Line {
    pub number: u64,
    pub write: Write,
    /// The hold that it places, adjusts, captures or voids.
    pub hold: Option<TransferKey>,
    pub ends_hold: bool,
    pub expires_at: Option<Timestamp>,
    /// The expiry that it must leave its hold with, if no later line is to set that.
    pub final_expiry: Option<Timestamp>,
}

pub enum Write {
    Transfer(Transfer),
    Reversal(Transfer, TransferKey),
    Hold(Transfer, Option<TransferKey>),
    Adjustment(TransferId, Vec<Leg>),
    Capture(Capture, Vec<Leg>, CaptureOptions),
    Void,
    Opening(AccountId, AccountSpec),
    Change(AccountId, TransferId, Change),
    Period(PeriodClosing),
    /// A sweep that found nothing.
    Nothing,
}

impl Line {
    pub fn parse(number: u64, text: &str) -> Result<Self, Invalid> {
        let change: proto::Change = text.parse()?;
        let hold = match &change.kind[..] {
            "hold" | "void" => Some(required(&change.id, "id")?),
            "hold_adjusted" => Some(required(&change.hold, "hold")?),
            _ => change.hold.as_ref(),
        };
        let key = |id: &String| key(*required(&change.payer, "payer")?, id);
        Ok(Self {
            number,
            hold: hold.map(key).transpose()?,
            ends_hold: change.kind == "void" || change.kind == "transfer" && is_final(&change),
            expires_at: change.expires_at.map(Timestamp),
            final_expiry: None,
            write: Write::of(&change)?,
        })
    }

    /// Whether it is the last line of a hold that has expired.
    pub fn has_expired(&self) -> bool {
        self.final_expiry.is_some_and(has_passed)
    }

    /// Makes the change, unless it has been made. A decline is an error.
    pub async fn send(&self, client: &Client) -> Result<(), Error> {
        let hold = || self.hold.as_ref().expect("it is about a hold");
        let life = self.final_expiry.map_or(PROVISIONAL_LIFE, time_until);
        let receipt = match &self.write {
            Write::Transfer(transfer) => client.transfer(transfer).await?,
            Write::Reversal(transfer, original) => {
                client.transfer(&client.reversal(transfer.clone(), original).await?).await?
            }
            Write::Hold(transfer, original) => {
                let transfer = match original {
                    Some(original) => client.reversal(transfer.clone(), original).await?,
                    None => transfer.clone(),
                };
                client.hold(&Hold::new(transfer, life)?).await?.receipt
            }
            Write::Adjustment(id, legs) => {
                client.adjust((hold().payer, &hold().id), id, Some(legs), None).await?.receipt
            }
            Write::Capture(capture, legs, options) => {
                // Only a capture of all that is left can move nothing.
                let portion =
                    if legs.is_empty() { Portion::Whole } else { Portion::Legs(legs.clone()) };
                let (capture, options) = (capture.clone(), options.clone());
                client.capture_with(hold().payer, &hold().id, capture, &portion, options).await?
            }
            Write::Void => client.void(hold().payer, &hold().id).await?,
            Write::Opening(_, spec) => return client.open(spec).await.map(drop),
            Write::Change(account, id, change) => {
                let receipt = client.change_account(*account, id, change.clone()).await?;
                receipt.ok_or_else(|| Invalid::new("account", "has not been opened"))?
            }
            Write::Period(closing) => client.close_period(closing).await?,
            Write::Nothing => return Ok(()),
        };
        receipt.status.require_commit()?;
        if self.final_expiry.is_some() && !matches!(self.write, Write::Hold(..)) {
            self.set_life(client, hold(), life).await?;
        }
        if life == SHORTEST_LIFE {
            tokio::time::sleep(life).await;
        }
        Ok(())
    }

    /// An earlier run may have done this already, when more of the life was left.
    async fn set_life(
        &self,
        client: &Client,
        hold: &TransferKey,
        life: Duration,
    ) -> Result<(), Error> {
        let id = TransferId::new(&format!("import-{}", self.final_expiry.unwrap_or_default()))?;
        match client.adjust((hold.payer, &hold.id), &id, None, Some(life)).await {
            Err(Error::IdConflict(_)) => Ok(()),
            // A frozen account declines an adjustment, but not a void.
            Ok(it) if it.receipt.status != Status::Committed && life == SHORTEST_LIFE => {
                client.void(hold.payer, &hold.id).await.map(drop)
            }
            adjusted => Ok(adjusted?.receipt.status.require_commit()?),
        }
    }
}

impl Write {
    fn of(change: &proto::Change) -> Result<Self, Invalid> {
        let id = || TransferId::new(required(&change.id, "id")?);
        let account = || required(&change.account, "account").map(|it| AccountId(*it));
        let amend = |it| Ok(Self::Change(account()?, id()?, it));
        let original = change.reverses.as_ref().map(|it| key(it.payer, &it.id)).transpose()?;
        let metadata = || change.metadata.clone().unwrap_or_default();
        match &change.kind[..] {
            "transfer" if change.hold.is_some() => Self::capture(change, id()?),
            "transfer" if change.up_to() && change.legs.iter().all(|leg| leg.amount == 0) => {
                Ok(Self::Nothing)
            }
            "transfer" => {
                let transfer = transfer(change, business_date(change))?;
                Ok(match original {
                    Some(original) => Self::Reversal(transfer, original),
                    None => Self::Transfer(transfer),
                })
            }
            "hold" => {
                required(&change.expires_at, "expires_at")?;
                Ok(Self::Hold(transfer(change, None)?, original))
            }
            "hold_adjusted" => Ok(Self::Adjustment(id()?, transfer(change, None)?.legs().into())),
            "void" => Ok(Self::Void),
            "account_opened" => {
                let spec = AccountSpec {
                    id: Some(account()?),
                    name: change.name.as_deref().map(str::parse).transpose()?,
                    currency: change.currency.as_deref().unwrap_or("USD").parse()?,
                    allow_negative: change.allow_negative(),
                    credit_limit: change.credit_limit,
                    metadata: metadata(),
                };
                Ok(Self::Opening(account()?, spec))
            }
            "account_frozen" => amend(Change::Freeze),
            "account_unfrozen" => amend(Change::Unfreeze),
            "account_closed" => amend(Change::Close),
            "credit_limit_set" => {
                amend(Change::CreditLimit(*required(&change.credit_limit, "credit_limit")?))
            }
            "metadata_set" => amend(Change::Metadata(metadata())),
            "period_closed" => {
                let day = required(&change.through, "through")?.parse();
                let through = day.map_err(|problem| Invalid::new("through", problem))?;
                Ok(Self::Period(PeriodClosing { id: id()?, through }))
            }
            other => Err(Invalid::new("kind", format!("{other:?} is unknown"))),
        }
    }

    fn capture(change: &proto::Change, id: TransferId) -> Result<Self, Invalid> {
        let is_empty = change.legs.is_empty();
        let legs = if is_empty { Vec::new() } else { transfer(change, None)?.legs().to_vec() };
        let options = CaptureOptions {
            // The feed does not say whether it went over its hold.
            over: is_final(change) && !is_empty,
            force: change.force(),
            metadata: change.metadata.clone(),
            effective_at: business_date(change).map(Timestamp),
        };
        let own_id = (change.id != change.hold).then_some(id);
        Ok(Self::Capture(Capture::new(own_id, is_final(change))?, legs, options))
    }
}

fn required<'a, T>(value: &'a Option<T>, field: &str) -> Result<&'a T, Invalid> {
    value.as_ref().ok_or_else(|| Invalid::new(field, "is required"))
}

fn key(payer: u64, id: &str) -> Result<TransferKey, Invalid> {
    Ok(TransferKey { payer: AccountId(payer), id: TransferId::new(id)? })
}

fn is_final(capture: &proto::Change) -> bool {
    capture.r#final.unwrap_or(true)
}

/// The commit gets a new timestamp, so the old one becomes its business date, unless it has one.
fn business_date(change: &proto::Change) -> Option<u64> {
    change.effective_at.or(Some(change.timestamp).filter(|timestamp| *timestamp != 0))
}

/// A sweep becomes a plain transfer of what it moved.
fn transfer(change: &proto::Change, effective_at: Option<u64>) -> Result<Transfer, Invalid> {
    let transfer = Transfer::try_from(proto::Transfer {
        id: required(&change.id, "id")?.clone(),
        legs: change.legs.clone(),
        metadata: change.metadata.clone(),
        reference: change.reference.clone(),
        tags: change.tags.clone(),
        force: change.force,
        effective_at,
        ..Default::default()
    })?;
    transfer.fitness().map(|()| transfer)
}

/// Whether a hold with this expiry is sure to outlast the import, and so needs no provisional life.
pub fn is_distant(expiry: Timestamp) -> bool {
    time_until(expiry) > Duration::from_secs(24 * 3600)
}

pub fn has_passed(expiry: Timestamp) -> bool {
    time_until(expiry) == SHORTEST_LIFE
}

fn time_until(expiry: Timestamp) -> Duration {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let left = Duration::from_nanos(expiry.0).saturating_sub(now);
    Duration::from_millis(left.as_millis() as u64).clamp(SHORTEST_LIFE, MAX_HOLD_DURATION)
}
