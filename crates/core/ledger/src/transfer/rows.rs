//! Joins the operations that one or more transfers have on a row, since a transaction has one for each row.

use std::collections::BTreeMap;

use tally_types::{Action, Expect, Key, Op, StepCondition, Value};

use super::Transfer;
use crate::{Invalid, Leg, keys};

/// One of a transfer's own operations.
pub(crate) struct Part {
    op: Op,
    /// The transfer's place in the batch, and the operation's in the transfer.
    pub place: (usize, u32),
}

/// The transfers' operations, gathered by row. The rows are in the order in which they come up.
pub(crate) fn by_row(transfers: &[Transfer]) -> Vec<Vec<Part>> {
    let (mut rows, mut numbers) = (Vec::<Vec<Part>>::new(), BTreeMap::new());
    for (place, transfer) in transfers.iter().enumerate() {
        for (op, own) in transfer.ops(Leg::op).into_iter().zip(0..) {
            let number = *numbers.entry(op.key.clone()).or_insert(rows.len());
            if number == rows.len() {
                rows.push(Vec::new());
            }
            rows[number].push(Part { op, place: (place, own) });
        }
    }
    // A transfer's credits to an account come before its debits.
    for row in &mut rows {
        row.sort_by_key(|part| (part.place.0, part.op.action.delta() < 0));
    }
    rows
}

/// One operation for each row of a single transfer, with the number of one of its own operations there.
pub(super) fn join_own(transfer: &Transfer) -> impl Iterator<Item = (Op, usize)> {
    let ids = [keys::transfer(transfer.payer(), transfer.id())];
    let rows = by_row(std::slice::from_ref(transfer)).into_iter();
    rows.map(move |parts| {
        (join(&parts, &ids).expect("its legs were checked"), parts[0].place.1 as usize)
    })
}

/// Makes one operation of all those on a row, in which each is a step.
pub(crate) fn join(parts: &[Part], ids: &[Key]) -> Result<Op, Invalid> {
    use Action::*;
    let last = parts.last().expect("a row comes up through a part");
    let invalid =
        |field, problem| Invalid::new(format!("transfers[{}].{field}", last.place.0), problem);
    let deltas = parts.iter().map(|part| i128::from(part.op.action.delta()));
    let additions = parts.iter().map(|it| (it.op.action.delta(), ids[it.place.0].clone()));
    let moves_too_much = i64::try_from(deltas.sum::<i128>()).is_err();
    #[rustfmt::skip]
    let action = match last.op.action {
        Add(_) if parts.iter().any(|part| part.op.expect != last.op.expect) => {
            return Err(invalid("legs", "have an account that the batch gives two currencies"));
        }
        Add(_) | Tally { .. } if moves_too_much => {
            let problem = "have an account that the batch moves by more than 64 bits";
            return Err(invalid("legs", problem));
        }
        Add(_) => AddEach(additions.collect()),
        Tally { ref value, .. } => Tally { value: value.clone(), additions: additions.collect() },
        CheckBefore(deadline) => CheckBefore(deadline),
        Spend { allowance, .. } => {
            let amounts = parts.iter().map(|part| part.op.action.delta().unsigned_abs()).collect();
            SpendEach { amounts, allowance }
        }
        Put { .. } if parts.len() > 1 => return Err(invalid("reference", "is in the batch twice")),
        Put { .. } => last.op.action.clone(),
        Check | AddBefore { .. } | AddEach(_) | Force(_) | InTurn(_) | Sweep { .. }
        | SpendEach { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_) | Release { .. }
        | Take { .. } | Overrun { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_)
        | ClaimId(_) => {
            unreachable!("a transfer has no such operation of its own")
        }
    };
    // These actions name no causes, and a decline must be able to tell the earliest transfer at fault.
    let expect = if ids.len() > 1 && matches!(action, CheckBefore(_) | SpendEach { .. }) {
        let condition = |part: &Part| StepCondition {
            place: part.place.0 as u32,
            below: part.op.expect.bound().map(Value::new),
        };
        Expect::Steps(parts.iter().map(condition).collect())
    } else {
        last.op.expect.clone()
    };
    Ok(Op { key: last.op.key.clone(), expect, action })
}
