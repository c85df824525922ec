//! The rules for one operation on one row: whether it may go ahead, and what it leaves.

use tally_types::{
    Action, Expect, Head, Key, Op, Refusal, Row, Timestamp, Version,
    probe::{Bug, planted},
};

use crate::timeline::Escrow;

/// Whether an operation stamped above the row's floor may go ahead.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Judgement {
    /// Yes, however the row's intents end.
    Admit,
    /// No, however they end.
    Refuse(Refusal),
    /// It depends on how they end.
    Wait,
}

pub(crate) fn judge(op: &Op, row: Option<&Row>, escrow: Escrow) -> Judgement {
    if escrow.exclusive {
        return Judgement::Wait;
    }
    let holds = match &op.expect {
        Expect::Anything => true,
        Expect::Absent => row.is_none(),
        Expect::Value(value) => row.is_some_and(|row| row.value == *value),
    };
    match (&op.action, row) {
        (_, Some(row)) if !holds => {
            Judgement::Refuse(Refusal::Mismatch { value: row.value.clone(), minimum: row.minimum })
        }
        (Action::Add(_), None) => Judgement::Refuse(Refusal::Absent),
        _ if !holds => Judgement::Refuse(Refusal::Absent),
        (Action::Add(delta), Some(row)) => judge_addition(*delta, row, escrow),
        (action, _) if action.is_exclusive() && escrow.holders > 0 => Judgement::Wait,
        _ => Judgement::Admit,
    }
}

fn judge_addition(delta: i64, row: &Row, escrow: Escrow) -> Judgement {
    let after = i128::from(row.total) + i128::from(delta);
    let (lowest, highest) = (after + escrow.worst, after + escrow.best);
    let (always_fits, may_fit, why) = if delta < 0 {
        let minimum = i128::from(row.minimum);
        let lowest = if planted(Bug::DebitCountsPendingCredits) { highest } else { lowest };
        let why = if row.minimum == i64::MIN { Refusal::Overflow } else { Refusal::BelowMinimum };
        (lowest >= minimum, highest >= minimum, why)
    } else {
        let maximum = i128::from(i64::MAX);
        (highest <= maximum, lowest <= maximum, Refusal::Overflow)
    };
    match (always_fits, may_fit) {
        (true, _) => Judgement::Admit,
        (_, true) => Judgement::Wait,
        _ => Judgement::Refuse(why),
    }
}

/// Does an admitted action to `head`, and returns the version that it makes, if any.
pub(crate) fn perform(
    head: &mut Head,
    action: Action,
    at: Timestamp,
    cause: Option<Key>,
) -> Option<Version> {
    let mut delta = 0;
    match action {
        Action::Check => return None,
        Action::Add(amount) => {
            let row = head.row.as_mut().expect("an addition keeps its row from being deleted");
            row.total = row.total.checked_add(amount).expect("escrow keeps the counter in bounds");
            assert!(
                amount >= 0 || row.total >= row.minimum || planted(Bug::DebitCountsPendingCredits),
                "escrow let a counter fall below its minimum"
            );
            delta = amount;
        }
        Action::Put { value, minimum } => {
            let total = head.row.as_ref().map_or(0, |row| row.total);
            head.row = Some(Row { value, total, minimum });
        }
        Action::Delete => head.row = None,
    }
    assert!(at > head.written, "versions must settle in timestamp order");
    head.written = at;
    Some(Version { head: head.clone(), delta, cause })
}

#[cfg(test)]
mod tests {
    use tally_types::Value;

    use super::*;

    fn add(delta: i64, total: i64, worst: i128, best: i128) -> Judgement {
        let op = Op { key: Key::default(), expect: Expect::Anything, action: Action::Add(delta) };
        let row = Row { value: Value::default(), total, minimum: 0 };
        judge(&op, Some(&row), Escrow { worst, best, holders: 1, exclusive: false })
    }

    #[test]
    fn a_subtraction_waits_only_while_the_intents_matter() {
        assert_eq!(add(-70, 100, -30, 50), Judgement::Admit);
        assert_eq!(add(-71, 100, -30, 50), Judgement::Wait);
        assert_eq!(add(-150, 100, -30, 50), Judgement::Wait);
        assert_eq!(add(-151, 100, -30, 50), Judgement::Refuse(Refusal::BelowMinimum));
    }

    #[test]
    fn a_row_with_no_minimum_overflows_downwards() {
        let row = Row { value: Value::default(), total: -1, minimum: i64::MIN };
        let escrow = Escrow { worst: 0, best: 0, holders: 0, exclusive: false };
        assert_eq!(judge_addition(i64::MIN, &row, escrow), Judgement::Refuse(Refusal::Overflow));
    }

    #[test]
    fn an_addition_waits_only_near_overflow() {
        assert_eq!(add(5, i64::MAX - 10, -3, 5), Judgement::Admit);
        assert_eq!(add(13, i64::MAX - 10, -3, 5), Judgement::Wait);
        assert_eq!(add(14, i64::MAX - 10, -3, 5), Judgement::Refuse(Refusal::Overflow));
    }
}
