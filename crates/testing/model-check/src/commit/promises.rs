//! What must hold in every state, and the rare states that the search must reach.

use stateright::Property;

use super::{
    Attempt, Clocks, Commit, Data, Message, PAYEE, PAYER, READ_AT, Record, Row, State, Tenure,
    Time, Vote,
};

/// A row changes only if the record says so, or is bound to and the row keeps its intent. Then every row has changed or is bound to.
pub const ATOMIC: &str = "all rows change at one timestamp, or none does";
/// Whatever the client was told is, and remains, what the durable state amounts to.
pub const ACKNOWLEDGED: &str = "what the client was told stays true";
/// No repeated prepare and no retry applies the transfer again.
pub const EXACTLY_ONCE: &str = "no row changes twice";
/// Once no intent is left, the payee has gained what the payer has lost.
pub const BALANCED: &str = "the books sum to zero";
/// Scarce money goes to the transfer or to its rival, and not to both.
pub const COVERED: &str = "the payer is never overdrawn";
/// A row may spend a credit on the word of an implicit commit, and asserts that no other decision
/// follows one.
pub const CERTAIN: &str = "an implicit commit stays true";
/// The transfer never commits at or below a timestamp at which it was found absent. Of all the
/// promises, only this one needs honest clocks.
pub const READS_HOLD: &str = "what was read stays true";

pub(super) fn all(model: &Commit) -> Vec<Property<Commit>> {
    let mut all = vec![
        Property::always(ATOMIC, |model, state: &State| is_atomic(model, state.durable())),
        Property::always(ACKNOWLEDGED, |_, state: &State| keeps_its_word(state)),
        Property::always(EXACTLY_ONCE, |_, state: &State| {
            state.durable().rows.iter().all(|row| row.versions <= 1)
        }),
        Property::always(BALANCED, |_, state: &State| {
            let rows = state.durable().rows;
            rows.iter().any(Row::has_intents) || rows[PAYER].versions == rows[PAYEE].versions
        }),
        Property::sometimes("an acknowledged commit needs recovery", |_, state: &State| {
            let mut rounds = state.tenures.iter().filter_map(|tenure| tenure.round());
            rounds.any(|round| round.is_recovery())
                && state.network.iter().any(|message| matches!(message, Message::Outcome(_)))
        }),
    ];
    if model.scarce {
        all.push(Property::always(COVERED, |_, state: &State| state.durable().debits() <= 1));
        all.push(Property::always(CERTAIN, |_, state: &State| implicit_commits_hold(state)));
        all.push(Property::sometimes("a spent credit needs recovery", |_, state: &State| {
            let mut rounds = state.tenures.iter().filter_map(|tenure| tenure.round());
            rounds.any(|round| round.is_recovery()) && state.durable().spent_above.is_some()
        }));
        all.push(Property::sometimes("the rival gets the money", |_, state: &State| {
            !state.attempts.is_empty() && state.durable().is_withdrawn
        }));
    } else {
        all.push(Property::sometimes("a late copy of a prepare lands", |_, state: &State| {
            let data = state.durable();
            let is_late = |row: &Row, at| row.versions == 1 && prepared(*row, at).is_some();
            data.record
                .is_some_and(|record| data.rows.iter().any(|row| is_late(row, record.attempt)))
        }));
    }
    if model.settles_early {
        all.push(Property::sometimes("a settled credit needs recovery", |_, state: &State| {
            let (data, mut rounds) =
                (state.durable(), state.tenures.iter().filter_map(Tenure::round));
            let row = data.rows[PAYEE];
            rounds.any(|round| round.is_recovery())
                && data.record.is_none()
                && row.versions == 1
                && row.other_credit > row.written
        }));
    }
    if model.clocks == Clocks::Honest {
        all.push(Property::always(READS_HOLD, |_, state: &State| reads_hold(state)));
    } else {
        all.extend(overlaps(model));
    }
    if model.attempts > 1 && model.payee_apart {
        all.push(Property::sometimes(
            "a row is prepared ahead of any staging record",
            |_, state: &State| {
                state.tenures[0].is_leading() && state.durable().rows[PAYEE].intents[1].is_some()
            },
        ));
    }
    if model.attempts > 1 {
        all.push(Property::sometimes("a retry commits", |_, state: &State| {
            let data = state.durable();
            data.record.is_some_and(|record| record.attempt.name > 1)
                && data.rows.iter().all(|row| row.versions == 1)
        }));
    }
    all
}

/// The states that show that leases do overlap, and what that costs.
fn overlaps(model: &Commit) -> Vec<Property<Commit>> {
    let mut all = vec![
        Property::sometimes("two tenures count votes for one attempt", |_, state: &State| {
            let rounds: Vec<_> = state.tenures.iter().filter_map(|tenure| tenure.round()).collect();
            rounds.windows(2).any(|pair| pair[0].attempt == pair[1].attempt)
        }),
        Property::sometimes("a deposed coordinator is barred", |_, state: &State| {
            state.network.iter().any(|message| {
                let Message::Vote(round, _, Vote::Barred(_)) = *message else { return false };
                state
                    .tenures
                    .iter()
                    .any(|tenure| tenure.is_deposed && tenure.round() == Some(round))
            })
        }),
    ];
    if model.reads {
        all.push(Property::sometimes("a read is stale", |_, state: &State| !reads_hold(state)));
    }
    all
}

fn reads_hold(state: &State) -> bool {
    let committed = outcome(state.durable()).and_then(|record| record.committed);
    !state.was_read || committed.is_none_or(|at| at > READ_AT)
}

fn prepared(mut row: Row, attempt: Attempt) -> Option<Time> {
    *row.intent(attempt)
}

/// The record, or the one that a recovery would write now.
fn outcome(data: Data) -> Option<Record> {
    data.record.or_else(|| {
        let attempt = data.staging_record?;
        let [payer, payee] = data.rows.map(|row| prepared(row, attempt));
        Some(Record { attempt, committed: Some(payer?.max(payee?).max(attempt.timestamp)) })
    })
}

fn is_atomic(model: &Commit, data: Data) -> bool {
    let has_settled_early =
        model.settles_early && data.rows[PAYEE].versions > 0 && data.rows[PAYER].versions == 0;
    let record = if has_settled_early { outcome(data) } else { data.record };
    let commit = record.and_then(|record| Some((record.attempt, record.committed?)));
    data.rows.into_iter().all(|row| match commit {
        None => row.versions == 0,
        Some((_, at)) if row.versions > 0 => row.written == at,
        Some((attempt, at)) => prepared(row, attempt).is_some_and(|prepared| prepared <= at),
    })
}

fn implicit_commits_hold(state: &State) -> bool {
    let data = state.durable();
    let committed = outcome(data).and_then(|record| record.committed);
    let is_contradicted = |attempt, at| {
        let is_other = |message: &Message| match *message {
            Message::Decision(about, decision) => about == attempt && decision != Some(at),
            _ => false,
        };
        state.network.iter().any(is_other)
    };
    data.spent_above.is_none_or(|at| committed == Some(at))
        && !state.network.iter().any(|message| match *message {
            Message::ImplicitCommit(attempt, at) => is_contradicted(attempt, at),
            _ => false,
        })
}

fn keeps_its_word(state: &State) -> bool {
    let data = state.durable();
    state.network.iter().all(|message| match *message {
        Message::Outcome(told) => outcome(data) == Some(told),
        Message::Unavailable(attempt) => {
            data.staging_record != Some(attempt)
                && data.record.is_none_or(|found| found.attempt != attempt)
        }
        _ => true,
    })
}
