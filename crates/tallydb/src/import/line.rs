//! One change of the feed, as the write that makes it again.
//!
//! Each kind takes out of the line the fields that it keeps. Any field that is then left refuses the line.

use std::{borrow::Cow, collections::BTreeMap, mem, rc::Rc, time::Duration};

use serde::{Deserialize, de::IgnoredAny};
use tally_client::{
    AccountId, AccountSpec, BusinessDate, Calendar, Capture, CaptureOptions, Change, Day, Hold,
    Invalid, Leg, PeriodClosing, Portion, Timestamp, Transfer, TransferId, TransferKey, parse_date,
};
use tally_ledger::{
    check_limits, check_new_date,
    imported::{Decline, ImportedLife, closing_sweep},
    pointer::Pointer,
};
use tally_server::proto;
use tally_types::Standing;

use super::{
    expiry::{Clock, Expiry},
    holds::HoldAccounts,
    metadata,
};
use crate::export::lines::Sent;

pub struct Line {
    pub number: u64,
    pub write: Write,
    /// When it committed in the old books, or zero if it does not say.
    pub timestamp: Timestamp,
    /// Whether it has an `effective_at`. Otherwise its old timestamp stands in for that.
    pub is_dated: bool,
    /// Whether it says what a sweep moved.
    pub is_sweep: bool,
    /// The hold that it places, adjusts, captures or voids.
    pub hold: Option<Box<OfHold>>,
}

/// What a line has to do with its hold.
pub struct OfHold {
    pub key: TransferKey,
    /// The expiry that a hold or an adjustment left, and the one that its retries are told.
    pub expires_at: Option<Timestamp>,
    pub first_expiry: Option<Timestamp>,
    pub repeated: Repeated,
    /// Empty until [`Holds`](super::holds::Holds) has found the hold.
    pub accounts: Rc<HoldAccounts>,
    pub expiry: Expiry,
    /// Whether its request named no amounts, and the life that its request gave the hold, if those are known.
    pub no_legs: bool,
    pub expires_in: Option<Duration>,
}

impl OfHold {
    /// The life that the line of a hold or an adjustment gives, if it is sent now.
    pub fn life(&self, clock: Clock) -> ImportedLife {
        self.expiry.life(self.first_expiry.expect("such a line has an expiry"), clock)
    }
}

/// The fields that a capture or a void only repeats from its hold. Each may be left out.
#[derive(Default)]
pub struct Repeated {
    pub legs: Vec<Leg>,
    pub metadata: Option<String>,
    pub reference: Option<String>,
    pub reverses: Option<TransferKey>,
    pub tags: Vec<String>,
}

pub enum Write {
    Transfer(Transfer),
    Reversal(Transfer, TransferKey),
    Hold(Transfer, Option<TransferKey>),
    Adjustment(TransferId, Vec<Leg>),
    Capture(Capture, Portion, CaptureOptions),
    Void,
    Opening(AccountId, AccountSpec),
    /// An export's freeze or limits also have the standing that they leave.
    Change(AccountId, TransferId, Change, Option<Standing>),
    Period(PeriodClosing),
    /// A sweep as it was sent, its original, and what it moved.
    Sweep(Transfer, Option<TransferKey>, i64),
    /// The transfers and reversals of an atomic batch.
    Batch(Vec<Line>),
    Decline(Decline),
    /// The id of a decline of format 9, under another account that it would have debited.
    Pointer(Pointer),
    /// A sweep that found nothing, and whose request is not known.
    Nothing,
}

impl Write {
    /// The same write as it must be sent to books with this `calendar`. Its line may have given its date as a `plain_day`.
    fn placed_in(
        mut self,
        calendar: &Calendar,
        plain_day: Option<BusinessDate>,
    ) -> Result<Self, Invalid> {
        match &mut self {
            Self::Transfer(transfer) | Self::Reversal(transfer, _) | Self::Sweep(transfer, ..) => {
                if let Some(day) = plain_day {
                    *transfer = transfer.clone().with_date(day)?;
                }
                if let Cow::Owned(placed) = transfer.placed_in(calendar)? {
                    *transfer = placed;
                }
            }
            Self::Capture(.., options) => {
                let date = plain_day.or(options.date());
                *options = mem::take(options).with_date(date).placed_in(calendar)?;
            }
            Self::Hold(..)
            | Self::Adjustment(..)
            | Self::Void
            | Self::Opening(..)
            | Self::Change(..)
            | Self::Period(_)
            | Self::Batch(_)
            | Self::Decline(_)
            | Self::Pointer(_)
            | Self::Nothing => {}
        }
        Ok(self)
    }
}

/// The `effective_at` of a line, which has been read as `date`, if it was written as a plain day.
fn plain_day(line: &str, date: Timestamp) -> Option<BusinessDate> {
    #[derive(Deserialize)]
    struct Dated {
        effective_at: String,
    }
    if Day::of(date).start() != date {
        return None;
    }
    let date = parse_date(&serde_json::from_str::<Dated>(line).ok()?.effective_at).ok()?;
    matches!(date, BusinessDate::Day(_)).then_some(date)
}

impl Line {
    pub fn parse(
        number: u64,
        text: &str,
        sent: Sent,
        calendar: &Calendar,
    ) -> Result<Self, Invalid> {
        let mut fields = Fields(text.parse()?, sent);
        fields.0.metadata = fields.0.metadata.take().map(metadata::as_sent);
        if let Some(text) = fields.1.text.take() {
            if !metadata::is_same(&text, fields.0.metadata()) {
                return Err(Invalid::new("metadata", "is not that of the request above"));
            }
            fields.0.metadata = Some(text);
        }
        tally_ledger::metadata::check(fields.0.metadata())?;
        if fields.0.timestamp != 0 {
            moment(fields.0.timestamp, "timestamp")?;
        }
        let timestamp = Timestamp(fields.0.timestamp);
        let is_dated = fields.0.effective_at.is_some();
        let is_sweep = fields.0.up_to == Some(true);
        let hold = fields.hold()?;
        let plain_day = fields.0.effective_at.and_then(|date| plain_day(text, Timestamp(date)));
        let write = fields.write(hold.as_deref())?.placed_in(calendar, plain_day)?;
        fields.refuse_the_rest()?;
        Ok(Self { number, write, timestamp, is_dated, is_sweep, hold })
    }

    /// Whether it sets the limits of an exported account. Those come last, since all of history commits here in a day.
    pub fn comes_last(&self) -> bool {
        matches!(self.write, Write::Change(_, _, Change::Limits(_), Some(_)))
    }

    /// Whether nothing is left of its hold afterwards.
    pub fn ends_hold(&self) -> bool {
        matches!(self.write, Write::Void | Write::Capture(Capture::Unnamed | Capture::Final(_), ..))
    }
}

/// The fields of a line, and of its request, that have yet to be taken.
struct Fields(proto::Change, Sent);

impl Fields {
    fn hold(&mut self) -> Result<Option<Box<OfHold>>, Invalid> {
        let (id, is_ending) = match &self.0.kind[..] {
            "hold" => (required(self.0.id.clone(), "id")?, false),
            "hold_adjusted" => (required(self.0.hold.take(), "hold")?, false),
            "void" => (required(self.0.id.clone(), "id")?, true),
            "transfer" if self.0.hold.is_some() => (required(self.0.hold.take(), "hold")?, true),
            _ => return Ok(None),
        };
        let key = key(required(self.0.payer.take(), "payer")?, &id)?;
        let (expires_at, repeated) = if is_ending {
            (None, self.repeated(&key.id)?)
        } else {
            let expires_at = required(self.0.expires_at.take(), "expires_at")?;
            (Some(moment(expires_at, "expires_at")?), Repeated::default())
        };
        let first_expiry = match self.1.first_expiry.take_if(|_| !is_ending) {
            Some(text) => Some(moment(number(&text, "first_expiry")?, "first_expiry")?),
            None => expires_at,
        };
        let expiry = Expiry::Provisional;
        let no_legs = mem::take(&mut self.1.no_legs);
        let expires_in = self.1.expires_in.take_if(|_| self.0.kind == "hold_adjusted");
        Ok(Some(Box::new(OfHold {
            key,
            expires_at,
            first_expiry,
            repeated,
            accounts: Rc::default(),
            expiry,
            no_legs,
            expires_in,
        })))
    }

    fn repeated(&mut self, id: &TransferId) -> Result<Repeated, Invalid> {
        let is_void = self.0.kind == "void";
        Ok(Repeated {
            legs: if is_void && !self.0.legs.is_empty() { self.legs(id)? } else { Vec::new() },
            metadata: self.0.metadata.take_if(|_| is_void),
            reference: self.0.reference.take(),
            reverses: self.original()?,
            tags: mem::take(&mut self.0.tags),
        })
    }

    fn write(&mut self, hold: Option<&OfHold>) -> Result<Write, Invalid> {
        match (&self.0.kind.clone()[..], hold) {
            ("transfer", Some(hold)) => self.capture(&hold.key.id),
            ("transfer", None) => self.payment(),
            ("hold", Some(hold)) => {
                Ok(Write::Hold(self.transfer(Some(hold.key.payer.0), true)?, self.original()?))
            }
            ("hold_adjusted", _) => {
                let id = self.id()?;
                self.legs(&id).map(|legs| Write::Adjustment(id, legs))
            }
            ("void", _) => self.id().map(|_| Write::Void),
            ("account_opened", _) => self.opening(),
            ("account_frozen", _) => self.amendment(Change::Freeze),
            ("account_unfrozen", _) => self.amendment(Change::Unfreeze),
            ("account_closed", _) => match self.1.sweep_to.take() {
                Some(to) => self.amendment(Change::CloseInto(AccountId(number(&to, "sweep_to")?))),
                None => self.amendment(Change::Close),
            },
            ("credit_limit_set", _) => {
                let limit = required(self.0.credit_limit.take(), "credit_limit")?;
                self.amendment(Change::CreditLimit(limit))
            }
            ("limits_set", _) => {
                let limits = self.0.take_limits();
                check_limits(&limits)?;
                self.amendment(Change::Limits(limits))
            }
            ("metadata_set", _) => {
                let text = self.0.metadata.take().unwrap_or_default();
                self.amendment(Change::Metadata(text))
            }
            ("period_closed", _) => {
                let day = required(self.0.through.take(), "through")?.parse();
                let through = day.map_err(|problem| Invalid::new("through", problem))?;
                Ok(Write::Period(PeriodClosing { id: self.id()?, through }))
            }
            (other, _) => Err(Invalid::new("kind", format!("{other:?} is unknown"))),
        }
    }

    /// A sweep becomes a plain transfer of what it moved, unless its request is known.
    fn payment(&mut self) -> Result<Write, Invalid> {
        let payer = self.0.payer.take();
        let is_sweep = self.0.up_to.take() == Some(true);
        let asked = self.1.up_to.take_if(|_| is_sweep);
        let moved = asked.map(|asked| self.ask_for(number(&asked, "up_to")?)).transpose()?;
        let is_nothing = is_sweep && self.0.legs.iter().all(|leg| leg.amount == 0);
        let mut transfer = self.transfer(payer.filter(|_| !is_nothing), false)?;
        if self.0.force.take() == Some(true) {
            transfer = transfer.forced()?;
        }
        if let Some(date) = self.business_date()? {
            transfer = transfer.with_effective_at(date)?;
        }
        if let Some(moved) = moved {
            let closes = mem::take(&mut self.1.closes);
            let sweep = if closes { closing_sweep(transfer)? } else { transfer.up_to()? };
            return Ok(Write::Sweep(sweep, self.original()?, moved));
        }
        Ok(match self.original()? {
            _ if is_nothing => Write::Nothing,
            Some(original) => Write::Reversal(transfer, original),
            None => Write::Transfer(transfer),
        })
    }

    /// Gives a sweep's legs the amount that was asked for, and returns what they had.
    fn ask_for(&mut self, asked: i64) -> Result<i64, Invalid> {
        match &mut self.0.legs[..] {
            [from, to] if (0..=asked).contains(&to.amount) && from.amount == -to.amount => {
                from.amount = -asked;
                Ok(mem::replace(&mut to.amount, asked))
            }
            _ => Err(Invalid::new("legs", "do not fit the sweep of the request above")),
        }
    }

    /// What a transfer and a hold have in common. A hold's legs are netted.
    fn transfer(&mut self, payer: Option<u64>, is_held: bool) -> Result<Transfer, Invalid> {
        let mut transfer = Transfer::try_from(proto::Transfer {
            id: self.id()?.into(),
            legs: mem::take(&mut self.0.legs),
            metadata: self.0.metadata.take(),
            reference: self.0.reference.take(),
            tags: mem::take(&mut self.0.tags),
            ..Default::default()
        })?;
        transfer.fitness()?;
        if is_held {
            let netted = Hold::new(transfer.clone(), Expiry::PROVISIONAL_LIFE)?.transfer().clone();
            if self.0.reverses.is_some() && netted.legs() != transfer.legs() {
                let problem = "must name each account once, in a hold that reverses";
                return Err(Invalid::new("legs", problem));
            }
            transfer = netted;
        }
        if payer.is_some_and(|payer| payer != transfer.payer().0) {
            let problem = format!("must be {}, the lowest debited account", transfer.payer());
            return Err(Invalid::new("payer", problem));
        }
        Ok(transfer)
    }

    fn capture(&mut self, hold: &TransferId) -> Result<Write, Invalid> {
        let (id, is_final) = (self.id()?, self.0.r#final.take().unwrap_or(true));
        // Only a capture of all that is left can move nothing.
        let portion =
            if self.0.legs.is_empty() { Portion::Whole } else { Portion::Legs(self.legs(&id)?) };
        let options = CaptureOptions {
            // The change alone does not say whether it went over its hold.
            over: self.1.over.take().unwrap_or(is_final && portion != Portion::Whole),
            force: self.0.force.take() == Some(true),
            metadata: self.0.metadata.take(),
            effective_at: self.business_date()?,
            effective_day: None,
        };
        let own_id = (id != *hold).then_some(id);
        Ok(Write::Capture(Capture::new(own_id, is_final)?, portion, options))
    }

    fn opening(&mut self) -> Result<Write, Invalid> {
        let account = self.account()?;
        let spec = AccountSpec {
            id: Some(account),
            name: self.0.name.take().as_deref().map(str::parse).transpose()?,
            currency: self.0.currency.take().as_deref().unwrap_or("USD").parse()?,
            allow_negative: self.0.allow_negative.take() == Some(true),
            credit_limit: self.0.credit_limit.take(),
            metadata: self.0.metadata.take().unwrap_or_default(),
        };
        spec.check().map(|()| Write::Opening(account, spec))
    }

    fn amendment(&mut self, change: Change) -> Result<Write, Invalid> {
        let account = self.account()?;
        // An account can be given only what it could have been opened with.
        let mut spec = AccountSpec { id: Some(account), ..AccountSpec::default() };
        match &change {
            Change::CreditLimit(limit) => spec.credit_limit = Some(*limit),
            Change::Metadata(text) => spec.metadata.clone_from(text),
            _ => {}
        }
        spec.check()?;
        // Only an export's lines have timestamps.
        let restrains =
            self.0.timestamp != 0 && matches!(change, Change::Freeze | Change::Limits(_));
        let standing = restrains.then(|| self.1.standing.take().unwrap_or_default());
        Ok(Write::Change(account, self.id()?, change, standing))
    }

    fn id(&mut self) -> Result<TransferId, Invalid> {
        TransferId::new(&required(self.0.id.take(), "id")?)
    }

    fn account(&mut self) -> Result<AccountId, Invalid> {
        required(self.0.account.take(), "account").map(AccountId)
    }

    fn legs(&mut self, id: &TransferId) -> Result<Vec<Leg>, Invalid> {
        let (id, legs) = (id.to_string(), mem::take(&mut self.0.legs));
        Ok(Transfer::try_from(proto::Transfer { id, legs, ..Default::default() })?.legs().into())
    }

    fn original(&mut self) -> Result<Option<TransferKey>, Invalid> {
        self.0.reverses.take().map(|it| key(it.payer, &it.id)).transpose()
    }

    /// The commit gets a new timestamp, so the old one becomes its business date, unless it has one.
    fn business_date(&mut self) -> Result<Option<Timestamp>, Invalid> {
        let date = self.0.effective_at.take().or(Some(self.0.timestamp).filter(|it| *it != 0));
        date.map(|date| moment(date, "effective_at")).transpose()
    }

    fn refuse_the_rest(self) -> Result<(), Invalid> {
        if self.1 != Sent::default() {
            return Err(Invalid::new("kind", "does not fit the request above"));
        }
        let mut rest = proto::Change { timestamp: 0, ..self.0 };
        let kind = mem::take(&mut rest.kind);
        // A flag that is off says no more than one that is absent.
        for flag in
            [&mut rest.force, &mut rest.up_to, &mut rest.allow_negative, &mut rest.block_debits]
        {
            flag.take_if(|is_on| !*is_on);
        }
        if rest == proto::Change::default() {
            return Ok(());
        }
        let json = serde_json::to_vec(&rest).expect("a change is always JSON");
        let names: BTreeMap<&str, IgnoredAny> = serde_json::from_slice(&json).expect("an object");
        let name = names.into_keys().find(|name| !["kind", "timestamp"].contains(name));
        Err(Invalid::new(name.unwrap_or("body"), format!("has no place in this `{kind}` line")))
    }
}

fn required<T>(value: Option<T>, field: &str) -> Result<T, Invalid> {
    value.ok_or_else(|| Invalid::new(field, "is required"))
}

fn number<T: std::str::FromStr>(text: &str, field: &str) -> Result<T, Invalid> {
    text.parse().map_err(|_| Invalid::new(field, "must be a whole number, in the request above"))
}

fn key(payer: u64, id: &str) -> Result<TransferKey, Invalid> {
    Ok(TransferKey { payer: AccountId(payer), id: TransferId::new(id)? })
}

/// Refuses a time in the wrong unit.
fn moment(nanos: u64, field: &str) -> Result<Timestamp, Invalid> {
    check_new_date(Timestamp(nanos)).map_err(|wrong| Invalid::new(field, wrong.problem))?;
    Ok(Timestamp(nanos))
}
