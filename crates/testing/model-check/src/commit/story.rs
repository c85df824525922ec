//! Steps in words, for counterexamples.

use std::fmt::{self, Display, Formatter};

use super::{Attempt, Message, Step, StepKind, Vote};

const ROW_NAMES: [&str; 2] = ["payer", "payee"];

impl Display for Step {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let deposed = if self.is_deposed { "deposed " } else { "" };
        let role = if self.holds_id { "coordinator" } else { "participant" };
        write!(f, "{deposed}{role} ")?;
        match self.kind {
            StepKind::Submit { refuse: false, .. } => write!(f, "takes the transfer"),
            StepKind::Submit { refuse: true, .. } => write!(f, "declines the transfer"),
            StepKind::Lead { row, .. } => write!(f, "asks the {} first", ROW_NAMES[row]),
            StepKind::GoOn => write!(f, "goes on without its first vote"),
            StepKind::Receive { message, row, refuse } => {
                describe(message, ROW_NAMES[row], f)?;
                f.write_str(if refuse { " and refuses" } else { "" })
            }
            StepKind::QueryDecision(attempt) => write!(f, "is asked about {attempt}"),
            StepKind::TimeOut => write!(f, "gives up"),
            StepKind::Read => write!(f, "reads the payee"),
            StepKind::Withdraw => write!(f, "lets the rival withdraw"),
            StepKind::Revoke(attempt) => write!(f, "revokes its vote on {attempt}"),
            StepKind::SettleEarly(attempt) => write!(f, "settles {attempt} early"),
            StepKind::OtherCredit(at) => write!(f, "settles another credit at {at}"),
            StepKind::ReadPayer => write!(f, "reads the payer"),
            StepKind::Replicate => write!(f, "commits an entry"),
            StepKind::Fail => write!(f, "is replaced"),
            StepKind::Split(row) => write!(f, "splits at the {}", ROW_NAMES[row]),
        }
    }
}

fn describe(message: Message, row: &str, f: &mut Formatter) -> fmt::Result {
    match message {
        Message::Prepare(round, _) => write!(f, "gets the {row}'s prepare of {}", round.attempt),
        Message::QueryIntent(round, _) => {
            write!(f, "gets the {row}'s intent query of {}", round.attempt)
        }
        Message::Vote(_, _, Vote::Prepared(at)) => write!(f, "hears the {row} prepared at {at}"),
        Message::Vote(_, _, Vote::Revocable(at)) => {
            write!(f, "hears the {row} revocably prepared at {at}")
        }
        Message::Confirm(round, at) => write!(f, "is asked to confirm {} at {at}", round.attempt),
        Message::Vote(_, _, Vote::Refused) => write!(f, "hears the {row} refused"),
        Message::Vote(_, _, Vote::Unprepared) => write!(f, "hears the {row} is unprepared"),
        Message::Vote(_, _, Vote::Barred(at)) => write!(f, "hears the {row} is barred up to {at}"),
        Message::Decision(attempt, Some(at)) => write!(f, "commits {attempt} on the {row} at {at}"),
        Message::Decision(attempt, None) => write!(f, "aborts {attempt} on the {row}"),
        Message::ImplicitCommit(attempt, at) => {
            write!(f, "lets the {row} spend what {attempt} credits at {at}")
        }
        Message::Outcome(_) | Message::Unavailable(_) => unreachable!("it goes to the client"),
    }
}

impl Display for Attempt {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "attempt {}", self.name)
    }
}
