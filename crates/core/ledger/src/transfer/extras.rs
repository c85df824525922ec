//! What a transfer may have besides its legs and metadata: a reference, an original that it
//! reverses, and an effective date.
//!
//! The first two are *preconditions*: operations on rows of their own, in the same transaction as
//! the legs. A reference is a unique index, a row that must not exist yet. The reversals of a
//! transfer share an allowance for each of its legs, by escrow. A plain transfer has no [`Extras`],
//! and pays nothing for them.

use tally_types::{Action, Expect, Op, Timestamp, Value};

use super::Transfer;
use crate::{
    Day, Invalid, Leg, Reason, Reference, TransferId, TransferKey, keys,
    memo::{Extras, Options, Sweep},
    receipt::Blame,
    tag,
};

impl Transfer {
    /// Gives it a reference, which is part of its identity. It is declined if anything else has
    /// committed with that reference. If it is declined for any reason, the reference stays free.
    pub fn with_reference(mut self, reference: Reference) -> Self {
        self.extras.get_or_insert_default().reference = Some(reference);
        self
    }

    /// Gives it a business date, from 1971 to 2262. Like metadata, that is no part
    /// of its identity. A date in 1970 is refused when the transfer is sent, unless that is a retry.
    pub fn with_effective_at(mut self, date: Timestamp) -> Result<Self, Invalid> {
        check_date(date).or_else(|_| check_new_date(date))?;
        let extras = self.extras.get_or_insert_default();
        (extras.effective_at, extras.options.is_tallied) = (Some(date), true);
        (extras.is_plain_day, extras.options.local_day) = (false, None);
        Ok(self)
    }

    /// Has it pass its accounts' limits and freezes, which is part of its identity. Only a treasurer or an
    /// admin may send it, and it goes in the action log. A closed account still declines it.
    pub fn forced(mut self) -> Result<Self, Invalid> {
        if self.is_sweep() {
            return Err(Invalid::new("force", "cannot go with `up_to`"));
        }
        self.extras.get_or_insert_default().options.is_forced = true;
        Ok(self)
    }

    /// Whether it is [forced](Self::forced), or is a forced capture.
    pub fn is_forced(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.options.is_forced)
    }

    /// Checks that it can share a transaction, as in an atomic batch or with users' keys.
    pub fn check_shares(&self) -> Result<(), Invalid> {
        let alone = [("force", self.is_forced()), ("up_to", self.is_sweep())];
        match alone.into_iter().find(|(_, is_set)| *is_set) {
            Some((field, _)) => {
                Err(Invalid::new(field, "is only for a transfer that commits by itself"))
            }
            None => Ok(()),
        }
    }

    /// Its identity.
    pub fn key(&self) -> TransferKey {
        TransferKey { payer: self.payer(), id: self.id().clone() }
    }

    /// Its reference, if it has one.
    pub fn reference(&self) -> Option<&Reference> {
        self.extras.as_ref()?.reference.as_ref()
    }

    /// Its business date, if it has one. A [plain day](Self::with_date) shows as its start in UTC, until it has been sent.
    pub fn effective_at(&self) -> Option<Timestamp> {
        self.extras.as_ref()?.effective_at
    }

    /// The id of the hold that it was captured from, if it is a capture. The payer is the same.
    pub fn hold(&self) -> Option<&TransferId> {
        Some(&self.extras.as_ref()?.hold.as_ref()?.0)
    }

    /// Its place in the atomic batch that gave it its outcome, if one did. The first is zero.
    pub fn place_in_batch(&self) -> Option<u32> {
        Some(self.extras.as_ref()?.batch.as_ref()?.place)
    }

    /// Checks what is asked of a new transfer, and not of one that is stored.
    pub(crate) fn check_new(&self) -> Result<(), Invalid> {
        self.check_whole()?;
        let Some(date) = self.effective_at() else { return Ok(()) };
        check_new_date(date)?;
        self.is_tallied()
            .then_some(())
            .ok_or_else(|| Invalid::new("effective_at", "is in the form of format 9"))
    }

    /// Checks that it is what a server makes of a request. It was read from the memo of a client that is not trusted,
    /// so each field is worked out again. The patterns name them all, so that a new one cannot be forgotten.
    pub(crate) fn check_sent(&self) -> Result<(), Invalid> {
        self.fitness()?;
        let Some(extras) = &self.extras else { return Ok(()) };
        // A memo has no `hold` and no plain day, and `fitness` refuses an excerpt.
        let Extras {
            reference,
            reversal,
            effective_at,
            batch,
            hold: _,
            excerpt_payer: _,
            excerpt_mark: _,
            is_plain_day: _,
            options,
        } = (**extras).clone();
        let Options { tags, is_forced, is_tallied: _, sweep, two_sided, local_day } = options;
        let mut honest = Self::new(self.id().clone(), self.asked_legs().iter().copied())?
            .with_metadata(self.metadata())?
            .with_tags(tags)?;
        if let Some(reference) = reference {
            honest = honest.with_reference(reference);
        }
        if let Some(date) = effective_at {
            honest = honest.with_effective_at(date)?;
        }
        if is_forced {
            honest = honest.forced()?;
        }
        // A `Premise` works out the local day and a reversal's two fields, and a batch each of its memberships.
        let own = honest.extras.get_or_insert_default();
        (own.batch, own.options.local_day) = (batch, local_day);
        if reversal.is_some() {
            (own.reversal, own.options.two_sided) = (reversal, two_sided);
        }
        honest = match (sweep, self.legs()[1]) {
            (None, _) => honest,
            (Some(Sweep { closes: false, .. }), _) => honest.up_to()?,
            (Some(_), to) => {
                Self::closing(self.id().clone(), self.payer(), to.account, to.currency)?
            }
        };
        if honest != *self {
            return Err(Invalid::new("memo", "has what no request can give"));
        }
        Ok(())
    }

    /// The operations that come before those of its legs.
    pub(crate) fn preconditions(&self) -> Vec<(Op, Blame)> {
        let Some(extras) = &self.extras else { return Vec::new() };
        let mut all = Vec::new();
        if let Some(reference) = &extras.reference {
            let value = Value::new(&keys::transfer(self.payer(), self.id()));
            let action = Action::Put { value, minimum: 0 };
            let op = Op { key: keys::reference(reference), expect: Expect::Absent, action };
            all.push((op, Blame { account: self.payer(), shortfall: Reason::ReferenceTaken }));
        }
        for (place, key, allowance) in self.allowances() {
            let Leg { account, amount, .. } = self.legs()[place];
            let action = Action::Spend {
                amount: amount.unsigned_abs(),
                allowance,
                deadline: Timestamp::MAX,
            };
            let blame = Blame { account, shortfall: Reason::ExceedsOriginal };
            all.push((Op { key, expect: Expect::Anything, action }, blame));
        }
        all
    }
}

impl Extras {
    /// Checks extras that were read from a memo, which may have been stored with a date in 1970. Whether
    /// a reversal quotes its original correctly is left to its [`Premise`](crate::Premise).
    pub fn check(&self) -> Result<(), Invalid> {
        tag::check(&self.options.tags)?;
        check_local_day(self.effective_at, self.options.local_day)?;
        self.effective_at.map_or(Ok(()), check_date)
    }
}

/// Checks that some calendar could have put this `date` on this `local_day`, if there is one.
pub(crate) fn check_local_day(
    date: Option<Timestamp>,
    local_day: Option<Day>,
) -> Result<(), Invalid> {
    if local_day.is_some_and(|day| !date.is_some_and(|date| day.is_beside(date))) {
        return Err(Invalid::new(
            "effective_day",
            "is not what a calendar makes of `effective_at`",
        ));
    }
    Ok(())
}

/// The bounds are those of a signed count of nanoseconds, which is how SQL shows a time.
fn check_date(date: Timestamp) -> Result<(), Invalid> {
    match i64::try_from(date.0) {
        Ok(1..) => Ok(()),
        _ => Err(Invalid::new("effective_at", "must be from 1971 to 2262-04-11")),
    }
}

/// Every count of seconds, milliseconds or microseconds, and every date that is written as digits, is a
/// moment in 1970 if it is read as nanoseconds. So that year is refused, however it was written.
pub fn check_new_date(date: Timestamp) -> Result<(), Invalid> {
    const START_OF_1971: Timestamp = Timestamp(365 * 24 * 3600 * 1_000_000_000);
    if date >= START_OF_1971 {
        return check_date(date);
    }
    let hint = wrong_unit(date).unwrap_or_default();
    let problem = format!("is before 1971{hint}; write a day such as 2027-01-04, or nanoseconds");
    Err(Invalid::new("effective_at", problem))
}

/// If `moment` is what comes of reading something else as nanoseconds, a clause that says what.
pub fn wrong_unit(moment: Timestamp) -> Option<String> {
    // In each unit, these are the years from 1973 to 5138.
    let meant = match moment.0.checked_ilog10()? {
        7 | 13 if matches!(moment.0 / 10u64.pow(moment.0.ilog10() - 1), 19..=22) => {
            "a date without its hyphens"
        }
        8..=10 => "seconds",
        11..=13 => "milliseconds",
        14..=16 => "microseconds",
        _ => return None,
    };
    Some(format!("; it looks like {meant}, but timestamps are nanoseconds"))
}

impl Transfer {
    /// Whether it has only a tenant's own legs, and so lacks some.
    pub fn is_excerpt(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.excerpt_payer.is_some())
    }

    /// Checks that it is no excerpt, whose legs nothing has checked.
    pub(crate) fn check_whole(&self) -> Result<(), Invalid> {
        if self.is_excerpt() {
            return Err(Invalid::new("legs", "are only a part of the transfer's"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{DataRequest, Request};

    use super::*;
    use crate::AccountId;

    #[test]
    fn a_stored_date_in_1970_is_read_but_a_new_one_is_refused() {
        let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)];
        let mut old = Transfer::new(TransferId::new("a").unwrap(), legs).unwrap();
        old.extras.get_or_insert_default().effective_at = Some(Timestamp(20_261_231));
        assert_eq!(Transfer::from_memo(old.id().clone(), &old.memo()).as_ref(), Ok(&old));
        let commit = DataRequest::Commit(old.transaction().into()).into();
        assert_eq!(crate::admit(&commit).unwrap_err().field, "effective_at");
    }

    #[test]
    fn a_memo_with_what_no_request_can_give_is_refused_in_every_kind_of_write() {
        use crate::{AtomicBatch, Hold, Sequence, user_keys};
        let plain = |id| {
            let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)];
            Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
        };
        let with = |options| {
            let mut forged = plain("a");
            forged.extras.get_or_insert_default().options = options;
            forged
        };
        for (forged, is_honest) in [
            (plain("a").with_reference(Reference::new("r").unwrap()), true),
            (with(Options { two_sided: vec![AccountId(1); 9], ..Options::default() }), false),
            (with(Options { is_tallied: true, ..Options::default() }), false),
            (plain("a").sweeping(true).unwrap(), false),
            (plain("a").with_metadata("{ is not JSON").unwrap(), false),
        ] {
            let pair = vec![forged.clone(), plain("b")];
            let mut all = vec![forged.transaction()];
            all.extend(Hold::new(forged, crate::MAX_HOLD_DURATION).map(|it| it.transaction()));
            all.extend(AtomicBatch::new(pair.clone()).map(|it| it.transaction().clone()));
            let all = all.into_iter().map(|it| DataRequest::Commit(it.into()).into());
            for request in all.chain(Sequence::longest(&pair).map(|it| it.request())) {
                assert_eq!(user_keys::admit(&request).is_ok(), is_honest, "{request:?}");
            }
        }
    }

    #[test]
    fn a_padded_memo_is_read_without_its_padding() {
        let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)];
        let plain = Transfer::new(TransferId::new("a").unwrap(), legs).unwrap();
        let mut padded = plain.clone();
        padded.extras.get_or_insert_default().options.two_sided = vec![AccountId(1); 9];
        assert_eq!(Transfer::from_memo(plain.id().clone(), &padded.memo()), Ok(plain));

        let mut builder = crate::user_keys::TransactionBuilder::default();
        builder.write(b"key", None).unwrap();
        builder.transfer = Some(padded);
        let request = builder.finish(b"").unwrap().unwrap().request();
        let Request::Data(DataRequest::Commit(general)) = request else { panic!("{request:?}") };
        let record = tally_types::Record {
            timestamp: Timestamp(1),
            attempt: tally_types::Attempt::OLDEST,
            outcome: tally_types::Outcome::Committed,
            memo: general.memo.clone(),
        };
        assert!(crate::user_keys::may_have_written(&general.id, &record));
    }
}
