//! One-shot transactions, their outcomes, and the messages that commit them.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Action, Key, Lead, Span, Timestamp, Value};

/// Operations that take effect together at one timestamp, or not at all. A transaction is
/// idempotent: however often it is sent, its id gets one outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Where its [`Record`] goes. The range that holds this key coordinates the commit.
    pub id: Key,
    /// Kept in the record, so that a schema can tell a retry from a reused id.
    pub memo: Value,
    /// At least one operation, on distinct keys.
    #[serde(deserialize_with = "crate::wire::bounded_list")]
    pub ops: Vec<Op>,
    /// The spans that its author scanned, if any.
    pub scanned: Option<Box<ScannedSpans>>,
}

impl Transaction {
    /// Whether it begins with an [`Action::Sweep`].
    pub fn is_sweep(&self) -> bool {
        self.ops[0].action.is_sweep()
    }

    /// What a sweep becomes once its first row has [measured](Vote::Measured) the `amount`. Each of its
    /// `Add`s, `Tally`s and `SpendEach`es moves that much, and the last eight bytes of the memo say so.
    pub fn measured(&self, amount: i64, deadline: Timestamp) -> Self {
        let mut measured = self.clone();
        measured.ops.iter_mut().for_each(|op| op.action.measure(amount, deadline));
        let (kept, _) =
            self.memo.split_last_chunk::<8>().expect("a sweep's memo ends with its amount");
        Self { memo: Value::concat(&[kept, &amount.to_le_bytes()]), ..measured }
    }

    /// The outcome that it is to have, if it begins with an [`Expect::Never`].
    #[inline]
    pub fn given_refusal(&self) -> Option<Outcome> {
        let Expect::Never(given) = &self.ops.first()?.expect else { return None };
        Some(Outcome::Refused { op: given.0, why: given.1.clone() })
    }

    /// Whether it gives its outcome to other ids too.
    pub fn has_claims(&self) -> bool {
        self.ops.last().is_some_and(|op| op.action.is_claim())
    }

    /// If it is a [sequence](crate::Turn), the lead of its first member, which its last operation begins with.
    pub fn first_lead(&self) -> Option<Lead> {
        Some(self.ops.last()?.action.turns().first()?.lead)
    }

    /// The deadline that its coordinator must keep. Each row keeps its own operation's, but an operation
    /// that has none, such as a claim, may be prepared at any timestamp.
    pub fn coordinators_deadline(&self) -> Option<Timestamp> {
        let first = self.ops.iter().filter_map(|op| op.action.deadline()).min();
        let first = first.filter(|deadline| *deadline < Timestamp::MAX)?;
        self.ops.iter().any(|op| op.action.deadline() != Some(first)).then_some(first)
    }

    /// The timestamp of the reads that the transaction depends on, if there are any.
    pub fn snapshot(&self) -> Option<Timestamp> {
        let rows = self.ops.iter().filter_map(|op| match op.expect {
            Expect::Unchanged(read) => Some(read),
            _ => None,
        });
        rows.chain(self.scanned.as_ref().map(|scanned| scanned.at)).max()
    }
}

/// [`Expect::Unchanged`] for whole spans, and so also for rows that do not exist yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedSpans {
    /// When the spans were read.
    pub at: Timestamp,
    /// At least one.
    #[serde(deserialize_with = "crate::wire::bounded_list")]
    pub spans: Vec<Span>,
}

/// A condition on one row, and what to do if it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// The row.
    pub key: Key,
    /// The condition.
    pub expect: Expect,
    /// The change.
    pub action: Action,
}

/// A condition on a row's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    /// Always holds.
    Anything,
    /// The row does not exist.
    Absent,
    /// The row exists and has this value.
    Value(Value),
    /// The row exists and has any value but this.
    OtherThan(Value),
    /// The row has not been written since it was read at this timestamp.
    Unchanged(Timestamp),
    /// The row exists and has one of these values. Such an operation also passes the row's [limits](crate::Limits).
    Either(Box<[Value; 2]>),
    /// The row does not exist, or its value sorts before this one.
    Below(Value),
    /// Never holds. As a transaction's first operation, it has this number of an operation and this refusal
    /// recorded in place of its own.
    Never(Box<(u32, Refusal)>),
    /// The condition of each step, for an operation that several ids share, and whose action does not name them.
    Steps(Box<[StepCondition]>),
}

/// One of [`Expect::Steps`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepCondition {
    /// Whose step it is: zero for the transaction's own id, one for that of its first claim, and so on.
    pub place: u32,
    /// As for [`Expect::Below`]. With none, the condition always holds.
    pub below: Option<Value>,
}

impl Expect {
    /// The value of a `Below`. The lowest of several implies the others.
    pub fn bound(&self) -> Option<&[u8]> {
        if let Self::Below(value) = self { Some(value) } else { None }
    }
}

/// Why an operation could not be done. A refusal is true of the row at the timestamp that comes
/// with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The row does not exist.
    Absent,
    /// The row has this value, which is not the one expected.
    Mismatch {
        /// The value found.
        value: Value,
        /// The minimum found.
        minimum: i64,
    },
    /// The counter would fall below its minimum, or more would be taken than is left of a
    /// reservation or an allowance.
    BelowMinimum,
    /// The counter would not fit in 64 bits.
    Overflow,
    /// The action's deadline has come.
    TooLate,
    /// The row does not have the reservation to release.
    NotReserved,
    /// The row has as many reservations as it can.
    TooManyReservations,
    /// The counter is not zero, or some of it is reserved.
    NotEmpty,
    /// The row has changed since it was read, or may have, or a claimed id has a record, or a restraint's
    /// guard outranks the caller. This refusal is a conflict, and is never recorded.
    Changed,
    /// The steps of an [`Action::AddEach`], `SpendEach`, `InTurn` or [`Expect::Steps`] could be done up to this one,
    /// which could not, for this reason.
    AtStep(u32, #[serde(deserialize_with = "crate::wire::nested")] Box<Refusal>),
    /// It would break one of the row's [limits](crate::Limits).
    OverLimit,
}

impl Refusal {
    /// The step that was refused, and why. What is wrong with the row itself stops the first.
    pub fn step(&self) -> (u32, &Self) {
        match self {
            Self::AtStep(step, why) => (*step, why),
            why => (0, why),
        }
    }
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Every operation took effect.
    Committed,
    /// No operation took effect.
    Refused {
        /// The index of an operation that could not be done.
        op: u32,
        /// Why not.
        why: Refusal,
    },
}

/// The transaction record: the first and only outcome of a transaction id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// When it committed, or when its refusal was true.
    pub timestamp: Timestamp,
    /// The attempt that reached this outcome. Every other attempt at the same id is aborted.
    pub attempt: Attempt,
    /// The outcome.
    pub outcome: Outcome,
    /// The memo of the transaction that got there first.
    pub memo: Value,
}

/// One try at committing a transaction. Attempts are ordered by age, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The timestamp that the coordinator gave the attempt, which is the lowest that it can commit
    /// at.
    pub began: Timestamp,
    /// A random number that names the incarnation of the coordinator's process. One incarnation
    /// never gives out a timestamp twice, but a node that restarts with a slow clock can.
    pub incarnation: u32,
}

impl Attempt {
    /// Older than every real attempt.
    pub const OLDEST: Self = Self { began: Timestamp::ZERO, incarnation: 0 };
}

/// An operation as it is sent to its row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankedOp {
    /// The operation.
    pub op: Op,
    /// How it ranks against others that want the row.
    pub priority: Priority,
    /// The row must judge it above this timestamp. Zero, unless a refusal is being confirmed.
    pub above: Timestamp,
    /// Whether its coordinator's node has no replica of the row. The receiver works that out.
    #[serde(skip)]
    pub is_distant: bool,
}

impl From<Op> for Arc<RankedOp> {
    fn from(op: Op) -> Self {
        Self::new(RankedOp {
            op,
            priority: Priority::default(),
            above: Timestamp::ZERO,
            is_distant: false,
        })
    }
}

/// What a row needs to know of an attempt if it cannot admit the attempt's operation at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Priority {
    /// Whom the operation may wait for. Rather than wait for anyone else, the attempt aborts.
    pub patience: Patience,
    /// The attempt counts as this much older than it is, because it is a retry.
    pub backdated_millis: u16,
}

impl Priority {
    /// The place of `attempt` in the order of ages.
    pub fn age(self, attempt: Attempt) -> Attempt {
        let backdated = Duration::from_millis(self.backdated_millis.into());
        Attempt { began: attempt.began - backdated, ..attempt }
    }
}

/// Whom an operation may wait for at its row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Patience {
    /// Its attempt may have intents on other rows, and must not keep those rows waiting.
    #[default]
    Nobody,
    /// Its attempt may have intents on other rows. Waiting only for older attempts cannot deadlock.
    Older,
    /// Its attempt has no intents, and prepares no other row until this one has answered.
    Anyone,
    /// Its attempt may have intents on other rows, and has been *promoted* lest it starve. It waits for any attempt
    /// but an older one that is promoted too. No other attempt with intents waits for it.
    Promoted,
    /// As `Anyone`, at the first row of a promoted attempt.
    PromotedAlone,
}

impl Patience {
    /// Whether the attempt has no intent on any other row.
    pub fn is_alone(self) -> bool {
        matches!(self, Self::Anyone | Self::PromotedAlone)
    }

    /// Whether the attempt is [promoted](Self::Promoted).
    pub fn is_promoted(self) -> bool {
        matches!(self, Self::Promoted | Self::PromotedAlone)
    }
}

/// A participant row's answer to a prepare, as in two-phase commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// The row has a durable intent for the operation, which can commit at this timestamp or any
    /// later one.
    Prepared(Timestamp),
    /// The operation cannot be done at this timestamp.
    Refused(Timestamp, Refusal),
    /// The row has no intent for the operation, though it has not refused it. Abort, and try again.
    Unprepared,
    /// The row's range prepares no attempt that began at or below this timestamp, because a
    /// recovery may have aborted the attempt. Abort, and try again above the timestamp.
    Barred(Timestamp),
    /// As `Prepared`, and others wait for the row. It wants to hear of an
    /// [implicit commit](Decision::ImplicitCommit).
    Contended(Timestamp),
    /// The answer to an attempt that has no other intents ([`Patience::Anyone`]): its wait is over,
    /// and the row has an intent that is not yet durable. Go on, and ask the row again for its vote.
    Admitted,
    /// As `Prepared`, but the row may drop the intent until it is [pinned](crate::ProtocolRequest::Pin) or
    /// [confirmed](crate::ProtocolRequest::Confirm). The attempt must not commit before then.
    Revocable(Timestamp),
    /// As `Prepared`, for a sweep.
    Measured {
        /// The prepare timestamp.
        at: Timestamp,
        /// What the intent subtracts.
        amount: i64,
        /// The attempt must commit before this timestamp, at which a reservation may lapse.
        deadline: Timestamp,
    },
    /// As `Unprepared`, because another attempt has the row to itself, or is [promoted](Patience::Promoted).
    Excluded,
    /// As `Unprepared`, because the row served others for as long as the operation may wait. The client tries again.
    Crowded,
}

/// How an attempt ended. Rows hear of a decision only once no failure can change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// The attempt committed at this timestamp.
    Commit(Timestamp),
    /// The attempt will never commit.
    Abort,
    /// The attempt was refused at this timestamp. The rows that it checked must not change at or
    /// below the timestamp.
    Refuse(Timestamp),
    /// The attempt has committed at this timestamp, since its staging record and all its intents
    /// are durable. The row may count on that, but must keep its intent for a recovery to find, until
    /// `Commit` follows.
    ImplicitCommit(Timestamp),
}
