//! The row that says that applications have sent again what a restore or a recovery lost.
//!
//! Until they have, an id that is free may be that of a lost account. If a tenant's new name were given it, the payments
//! that are sent again would reach that name's account. So no id is picked for a tenant meanwhile.
//!
//! The row names the end of a [gap](tally_types::Gap), and counts only while that is the last. So each new gap
//! stops the picking by itself, whether the row was kept or lost, and whatever becomes of the command that made the gap.

use tally_types::{
    Action, DataRequest, Expect, History, Op, Request, Response, Timestamp, Value, When,
};

use crate::{Error, keys};

/// All is back that was lost in the gaps which end by this moment. With no gaps that is [`Timestamp::ZERO`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SentAgain(Timestamp);

impl SentAgain {
    /// The first format that has the row.
    pub const FORMAT: u8 = 14;

    /// For all the gaps of `history`.
    pub fn for_all_of(history: &History) -> Self {
        Self(history.gaps.iter().map(|gap| gap.resumed).max().unwrap_or_default())
    }

    /// For the gaps that had ended before its last. One that never opened ends with the next.
    pub fn for_parent_of(history: &History) -> Self {
        let (ends, last) = (history.gaps.iter().map(|gap| gap.resumed), Self::for_all_of(history));
        Self(ends.filter(|end| *end < last.0).max().unwrap_or_default())
    }

    /// The request that reads it.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: keys::sent_again(), when }.into()
    }

    /// Reads the answer to [`Self::request`].
    pub fn from_response(response: Response) -> Result<Self, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        let Some(row) = head.row else { return Ok(Self::default()) };
        Self::from_value(&row.value).ok_or(Error::Unintelligible)
    }

    /// The write that stores it.
    pub fn storing(self) -> Request {
        DataRequest::Write(Box::new(self.op())).into()
    }

    /// Whether this is the operation of [`Self::storing`].
    pub(crate) fn admits(op: &Op) -> bool {
        let Action::Put { value, .. } = &op.action else { return false };
        Self::from_value(value).is_some_and(|it| it.op() == *op)
    }

    fn op(self) -> Op {
        let action = Action::Put { value: Value::new(&self.0.0.to_be_bytes()), minimum: 0 };
        Op { key: keys::sent_again(), expect: Expect::Anything, action }
    }

    fn from_value(value: &[u8]) -> Option<Self> {
        Some(Self(Timestamp(u64::from_be_bytes(value.try_into().ok()?))))
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Gap, NameHash};

    use super::*;
    use crate::{Access, Tenant, admit};

    fn ending_at(ends: &[u64]) -> History {
        let (intact_through, parent) = (Timestamp(1), NameHash::of("old"));
        let gap = |end: &u64| Gap { intact_through, resumed: Timestamp(*end), parent };
        let gaps = ends.iter().map(gap).collect();
        History { cluster: "new".into(), began: Timestamp(1), gaps, is_blank: false }
    }

    #[test]
    fn gaps_that_ended_together_count_as_one() {
        let [none, first] = [&[][..], &[5]].map(|ends| SentAgain::for_all_of(&ending_at(ends)));
        assert_eq!(none, SentAgain::default());
        assert_eq!(SentAgain::for_parent_of(&ending_at(&[9, 9])), none);
        assert_eq!(SentAgain::for_parent_of(&ending_at(&[5, 9, 9])), first);
    }

    #[test]
    fn a_tenant_may_only_read_the_row_and_nobody_may_spoil_it() {
        let (tenant, row) = ("10-19".parse::<Tenant>().unwrap(), SentAgain(Timestamp(5)));
        let requests = [SentAgain::request(When::Now), row.storing()];
        assert_eq!(requests.each_ref().map(admit), [Ok(()), Ok(())]);
        assert_eq!(requests.map(|it| tenant.access(&it)), [Access::Direct, Access::Forbidden]);
        for action in [Action::Delete, Action::Put { value: Value::new(b"short"), minimum: 0 }] {
            assert!(admit(&DataRequest::Write(Op { action, ..row.op() }.into()).into()).is_err());
        }
    }
}
