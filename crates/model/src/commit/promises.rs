//! What must hold in every state, and the rare states that the search must reach.

use stateright::Property;

use super::{Attempt, Commit, Data, Message, READ_AT, Record, Row, State, Time};

/// A row changes only if the record says so, and then every row has changed or is bound to.
pub const ATOMIC: &str = "all rows change at one timestamp, or none does";
/// Whatever the client was told is, and remains, what the durable state amounts to.
pub const ACKNOWLEDGED: &str = "what the client was told stays true";
/// No repeated prepare and no retry applies the transfer again.
pub const EXACTLY_ONCE: &str = "no row changes twice";
/// The transfer never commits at or below a timestamp at which it was found absent.
pub const READS_HOLD: &str = "what was read stays true";

pub(super) fn all(model: &Commit) -> Vec<Property<Commit>> {
    let mut all = vec![
        Property::always(ATOMIC, |_, state: &State| is_atomic(state.durable())),
        Property::always(ACKNOWLEDGED, |_, state: &State| keeps_its_word(state)),
        Property::always(EXACTLY_ONCE, |_, state: &State| {
            state.durable().rows.iter().all(|row| row.versions <= 1)
        }),
        Property::always(READS_HOLD, |_, state: &State| {
            let committed = outcome(state.durable()).and_then(|record| record.committed);
            !state.was_read || committed.is_none_or(|at| at > READ_AT)
        }),
        Property::sometimes("a late copy of a prepare lands", |_, state: &State| {
            let data = state.durable();
            let is_late = |row: &Row, at| row.versions == 1 && prepared(*row, at).is_some();
            data.record
                .is_some_and(|record| data.rows.iter().any(|row| is_late(row, record.attempt)))
        }),
        Property::sometimes("an acknowledged commit needs recovery", |_, state: &State| {
            let mut rounds = state.tenures.iter().filter_map(|tenure| tenure.round());
            rounds.any(|round| round.recovery > 0)
                && state.network.iter().any(|message| matches!(message, Message::Outcome(_)))
        }),
    ];
    if model.attempts > 1 && model.payee_apart {
        all.push(Property::sometimes(
            "a row is prepared ahead of any claim",
            |_, state: &State| {
                state.tenures[0].is_leading() && prepared(state.durable().rows[1], 2).is_some()
            },
        ));
    }
    if model.attempts > 1 {
        all.push(Property::sometimes("a retry commits", |_, state: &State| {
            let data = state.durable();
            data.record.is_some_and(|record| record.attempt > 1)
                && data.rows.iter().all(|row| row.versions == 1)
        }));
    }
    all
}

fn prepared(mut row: Row, attempt: Attempt) -> Option<Time> {
    *row.intent(attempt)
}

/// The record, or the one that a recovery would write now.
fn outcome(data: Data) -> Option<Record> {
    data.record.or_else(|| {
        let attempt = data.claim?;
        let [payer, payee] = data.rows.map(|row| prepared(row, attempt));
        Some(Record { attempt, committed: Some(payer?.max(payee?).max(attempt)) })
    })
}

fn is_atomic(data: Data) -> bool {
    let commit = data.record.and_then(|record| Some((record.attempt, record.committed?)));
    data.rows.into_iter().all(|row| match commit {
        None => row.versions == 0,
        Some((_, at)) if row.versions > 0 => row.written == at,
        Some((attempt, at)) => prepared(row, attempt).is_some_and(|prepared| prepared <= at),
    })
}

fn keeps_its_word(state: &State) -> bool {
    let data = state.durable();
    state.network.iter().all(|message| match *message {
        Message::Outcome(told) => outcome(data) == Some(told),
        Message::Unavailable(attempt) => {
            data.claim != Some(attempt) && data.record.is_none_or(|found| found.attempt != attempt)
        }
        _ => true,
    })
}
