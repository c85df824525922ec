//! The action log: who changed an account, the cluster or its tokens, and when. It is what is often
//! called an audit trail. In this code an *audit* is a sum of the books.
//!
//! Each action is one row, written once. The row's timestamp is the action's.
//!
//! ```text
//! 05 | account, big-endian | 00 | id      a change to the account, written by that same transaction
//! 05 | account, big-endian | 00           its opening, with credit, written by that same transaction
//! 05 | account, big-endian | 01 | name    a request to open the account with `allow_negative`
//! 05 | payer, big-endian | 03 | id        a forced transfer or capture, written by that same transaction
//! 05 | account 0 | ff | id                the closing of a period, written by that same transaction
//! 00 | u | nonce | name                   a request about the cluster or its tokens
//! ```
//!
//! Actions on accounts belong to the books, and so are in backups. The others lie in the directory's
//! range. They describe one cluster, and anywhere else they would keep it from being restored into.
//!
//! Only a server writes these rows, since only it knows who is calling.

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, Contents, DIRECTORY_PREFIX, DataRequest, DirectoryRequest, Duty, Expect, Fence,
    FenceStage, Key, Limits, NodeId, Op, Order, Position, RangeRequest, Request, RestorePurpose,
    RestoreStage, Span, Timestamp, Value, Version, wire,
};

use crate::{
    AccountId, Change, Day, Error, PeriodClosing, Transfer, cursor_name::CursorName, keys,
    memo::TransferMemo, write::Write,
};

/// The first byte of the keys of actions on accounts.
pub(crate) const PREFIX: u8 = keys::ACTION_PREFIX;
const CLUSTER_PREFIX: [u8; 2] = [DIRECTORY_PREFIX, b'u'];

/// The rows of all actions on accounts.
pub(crate) fn span_of_accounts() -> Span {
    Span::of_prefix(PREFIX)
}

/// Whether this is the key of an action on an account.
pub(crate) fn is_on_account(key: &[u8]) -> bool {
    key.first() == Some(&PREFIX)
}

/// Who made a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    /// The name of its token. `None` in a cluster that has no tokens.
    pub name: Option<String>,
    /// The address and port that its connection came from.
    pub address: String,
}

/// Something that the log records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Operation {
    /// A change to an account, with its id. The text of new metadata is left out.
    Change { account: AccountId, id: String, change: Change },
    /// Opening an account that may go negative without limit.
    OpenUnlimited(AccountId),
    /// An order to the directory.
    Order(Order),
    /// Having a node give up its leases.
    Drain(NodeId),
    /// Making a token.
    CreateToken { name: String, role: String },
    /// Revoking a token.
    RevokeToken { name: String },
    /// Taking a backup.
    Backup,
    /// Restoring the backup that has this timestamp.
    Restore(Timestamp),
    /// Opening the ranges that a restore had shut.
    CallOffRestore,
    /// An [`Opening`](crate::Opening) that grants this much credit, or else credit without limit.
    Open { account: AccountId, credit_limit: Option<i64> },
    /// A forced transfer or capture.
    Force { payer: AccountId, id: String },
    /// Closing a period.
    ClosePeriod { id: String, through: Day },
    /// Rotating a token.
    RotateToken { name: String, overlap: std::time::Duration },
    /// Having ranges go on without these nodes after a blackout. It is logged once the directory serves.
    PresumeLost(Vec<NodeId>),
    /// Removing a [named cursor](crate::named_cursor).
    RemoveCursor { name: String },
    /// A step of a final backup's fence.
    Fence(Fence),
    /// Keeping the cluster current, as a standby.
    Standby,
}

impl Operation {
    /// The operation that `request` belongs to, if the log records it. A backup asks every range in
    /// turn, and begins with the first. Any step of a restore can change a range, so each one counts.
    #[inline]
    pub fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Data(DataRequest::Commit(transaction)) => {
                Self::of_record(&transaction.id, &transaction.memo)
            }
            Request::Data(DataRequest::Write(op)) => {
                if let Some(name) = CursorName::removed_by(op) {
                    return Some(Self::RemoveCursor { name: name.to_string() });
                }
                let Action::Put { minimum: ..0, .. } = op.action else { return None };
                keys::parse_account(&op.key).map(Self::OpenUnlimited)
            }
            Request::Directory(request) => match &**request {
                // It takes effect only within a restore, which has its entry.
                DirectoryRequest::Order(Order::Presplit(_), _) => None,
                DirectoryRequest::Order(order, _) => Some(Self::Order(order.clone())),
                _ => None,
            },
            Request::Range(request) => Self::of_range(request),
            _ => None,
        }
    }

    /// The operation that a transaction with this id and this memo belongs to, if the log records it.
    #[inline]
    pub(crate) fn of_record(key: &[u8], memo: &[u8]) -> Option<Self> {
        let is_plain = TransferMemo::of(memo).is_some_and(|memo| !memo.has_options());
        if is_plain { None } else { Self::of_other_record(key, memo) }
    }

    fn of_other_record(key: &[u8], memo: &[u8]) -> Option<Self> {
        match Write::of(key, memo).ok()? {
            Write::Transfer(transfer) => Self::of_transfer(&transfer),
            Write::Ending(ending) => Self::of_transfer(&ending.transfer()?),
            Write::Amendment(amendment) => {
                let mut change = amendment.change().clone();
                if let Change::Metadata(text) = &mut change {
                    text.clear();
                }
                Some(Self::Change {
                    account: amendment.account(),
                    id: amendment.id().to_string(),
                    change,
                })
            }
            // An opening is logged only if it lets the account go below zero.
            Write::Opening { opening, .. } => {
                let credit_limit = (!opening.allow_negative).then_some(opening.credit_limit);
                (credit_limit != Some(0))
                    .then_some(Self::Open { account: opening.id, credit_limit })
            }
            Write::Period(PeriodClosing { id, through }) => {
                Some(Self::ClosePeriod { id: id.into(), through })
            }
            Write::Hold(_) | Write::Adjustment(_) | Write::Pointer(_) | Write::Claimed => None,
        }
    }

    fn of_transfer(transfer: &Transfer) -> Option<Self> {
        let (payer, id) = (transfer.payer(), transfer.id().to_string());
        match transfer.closing_change() {
            Some(change) => Some(Self::Change { account: payer, id, change }),
            None => transfer.is_forced().then_some(Self::Force { payer, id }),
        }
    }

    fn of_range(request: &RangeRequest) -> Option<Self> {
        match request {
            RangeRequest::Backup(position) => {
                (*position == Span::of_schemas().start).then_some(Self::Backup)
            }
            RangeRequest::Restore(step) => match step.contents() {
                Contents::Blank => None,
                Contents::Staged(RestoreStage { purpose: RestorePurpose::Following, .. }) => {
                    Some(Self::Standby)
                }
                Contents::Loading { backup, .. }
                | Contents::Staged(RestoreStage { backup, .. })
                | Contents::Restored { backup, .. } => Some(Self::Restore(backup)),
                Contents::Written => Some(Self::CallOffRestore),
                Contents::Fenced { .. } => None,
            },
            RangeRequest::Fence(_, next) => next.map(Self::Fence),
            _ => None,
        }
    }

    /// Whether it needs a treasurer. It does if it lets an account go below zero, which is how money is created,
    /// or closes a period for good.
    pub fn needs_treasurer(&self) -> bool {
        matches!(
            self,
            Self::OpenUnlimited(_)
                | Self::Open { .. }
                | Self::Force { .. }
                | Self::ClosePeriod { .. }
                | Self::Change { change: Change::CreditLimit(1..), .. }
        )
    }

    /// Whether it is logged by the transaction that does it, and so is in the log if and only if it
    /// was done. Any other operation is logged first, and may then fail.
    pub fn is_atomic(&self) -> bool {
        matches!(
            self,
            Self::ClosePeriod { .. } | Self::Force { .. } | Self::Change { .. } | Self::Open { .. }
        )
    }

    /// What the interfaces say of an operation that is in the log.
    pub fn status(&self) -> &'static str {
        if self.is_atomic() { "done" } else { "requested" }
    }

    /// The account that it is on, if any.
    pub fn account(&self) -> Option<AccountId> {
        match self {
            Self::Force { payer: account, .. }
            | Self::Change { account, .. }
            | Self::Open { account, .. }
            | Self::OpenUnlimited(account) => Some(*account),
            _ => None,
        }
    }

    /// The name that the interfaces give it, and its arguments in words.
    pub fn describe(&self) -> (&'static str, String) {
        match self {
            Self::Change { id, change, .. } => match change {
                Change::Freeze => ("freeze", format!("id {id}")),
                Change::Unfreeze => ("unfreeze", format!("id {id}")),
                Change::Close => ("close", format!("id {id}")),
                Change::CloseInto(to) => ("close", format!("sweeping to {to}, id {id}")),
                Change::CreditLimit(limit) => ("set_credit_limit", format!("to {limit}, id {id}")),
                Change::Limits(limits) => {
                    ("set_limits", format!("{}, id {id}", describe_limits(limits)))
                }
                Change::Metadata(_) => ("set_metadata", format!("id {id}")),
            },
            Self::OpenUnlimited(_) | Self::Open { credit_limit: None, .. } => {
                ("open_account", "with allow_negative".into())
            }
            Self::Open { credit_limit: Some(limit), .. } => {
                ("open_account", format!("with a credit limit of {limit}"))
            }
            Self::ClosePeriod { id, through } => {
                ("close_period", format!("through {through}, id {id}"))
            }
            Self::Force { id, .. } => ("force", format!("id {id}")),
            Self::Order(order) => describe_order(order),
            Self::Drain(node) => ("drain", format!("node {node}")),
            Self::PresumeLost(nodes) => {
                let nodes = Vec::from_iter(nodes.iter().map(|node| format!("node {node}")));
                ("presume_lost", nodes.join(", "))
            }
            Self::CreateToken { name, role } => ("create_token", format!("{name}, as {role}")),
            Self::RotateToken { name, overlap } => {
                ("rotate_token", format!("{name}, with an overlap of {overlap:?}"))
            }
            Self::RevokeToken { name } => ("revoke_token", name.clone()),
            Self::RemoveCursor { name } => ("remove_cursor", name.clone()),
            Self::Backup => ("backup", String::new()),
            Self::Restore(backup) => ("restore", format!("backup {backup}")),
            Self::Standby => ("standby", String::new()),
            Self::CallOffRestore => ("call_off_restore", String::new()),
            Self::Fence(fence) => match fence.stage {
                FenceStage::Raised => ("raise_fence", String::new()),
                FenceStage::CalledOff => ("call_off_fence", String::new()),
                FenceStage::Sealed(at) => ("seal_fence", format!("at {at}")),
            },
        }
    }

    /// The key of its row. Only those about the cluster use the `nonce`.
    fn key(&self, actor: &Actor, nonce: u64) -> Key {
        let on_account = |account: &AccountId, kind: u8, rest: &str| {
            Key::concat(&[&[PREFIX], &account.0.to_be_bytes(), &[kind], rest.as_bytes()])
        };
        let name = actor.name.as_deref().unwrap_or_default();
        match self {
            Self::Change { account, id, .. } => on_account(account, 0, id),
            Self::Open { account, .. } => on_account(account, 0, ""),
            // Applications open their accounts again at every start.
            Self::OpenUnlimited(account) => on_account(account, 1, name),
            Self::ClosePeriod { id, .. } => on_account(&PeriodClosing::ACCOUNT, u8::MAX, id),
            Self::Force { payer, id } => on_account(payer, 3, id),
            _ => Key::concat(&[&CLUSTER_PREFIX, &nonce.to_be_bytes(), name.as_bytes()]),
        }
    }

    /// The write that logs it, unless its row exists.
    pub fn logging(&self, actor: &Actor, nonce: u64) -> Op {
        let value = Value::new(&wire::encode(&(actor, self)));
        let action = Action::Put { value, minimum: 0 };
        Op { key: self.key(actor, nonce), expect: Expect::Absent, action }
    }
}

fn describe_limits(limits: &Limits) -> String {
    let Limits { min_balance, max_balance, block_debits, daily_debits } = *limits;
    let amounts = [
        ("min_balance", min_balance),
        ("max_balance", max_balance),
        ("daily_debits", daily_debits),
    ];
    let amounts = amounts.into_iter().filter_map(|(name, it)| Some(format!("{name} {}", it?)));
    let all = Vec::from_iter(amounts.chain(block_debits.then(|| "block_debits".into())));
    if all.is_empty() { "none".into() } else { all.join(", ") }
}

fn describe_order(order: &Order) -> (&'static str, String) {
    match order {
        Order::Split(position) | Order::Presplit(position) => match keys::owner(&position.key) {
            Some((account, _)) => ("split", format!("at account {account}")),
            None => ("split", format!("at key {}", position.key.escape_ascii())),
        },
        Order::Move { range, from, to } => {
            ("move", format!("range {range} from node {from} to node {to}"))
        }
        Order::Lease { range, to } => ("lease", format!("range {range} to node {to}")),
        Order::Assign(node, Duty::Decommission) => ("decommission", format!("node {node}")),
        Order::Assign(node, Duty::Serve) => ("recommission", format!("node {node}")),
        Order::Finalize(format) => ("finalize_upgrade", format!("format {format}")),
        Order::Merge(range) => ("merge", format!("range {range}")),
    }
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedAction {
    /// When it was logged. For a change to an account, that is the change's own timestamp.
    pub timestamp: Timestamp,
    /// Who asked for it.
    pub actor: Actor,
    /// What was asked for.
    pub operation: Operation,
}

impl LoggedAction {
    /// Reads the value of a row that was written at `timestamp`.
    pub fn from_row(timestamp: Timestamp, value: &[u8]) -> Result<Self, Error> {
        let (actor, operation) = wire::decode(value).or(Err(Error::Unintelligible))?;
        Ok(Self { timestamp, actor, operation })
    }

    /// Reads a version that a scan of [`spans`] found.
    pub fn from_version(Version { head, .. }: &Version) -> Result<Self, Error> {
        Self::from_row(head.written, &head.row.as_ref().ok_or(Error::Unintelligible)?.value)
    }
}

/// Where the actions on one account lie, or else all actions.
pub fn spans(account: Option<AccountId>) -> Vec<Span> {
    let Some(account) = account else { return vec![cluster_span(), Span::of_prefix(PREFIX)] };
    let position =
        |kind| Position::of(Key::concat(&[&[PREFIX], &account.0.to_be_bytes(), &[kind]]));
    vec![Span { start: position(0), end: position(u8::MAX) }]
}

/// The closings of periods. They lie under an account, but are about the whole ledger.
pub fn periods_span() -> Span {
    let account = PeriodClosing::ACCOUNT;
    let start = Position::of(Key::concat(&[&[PREFIX], &account.0.to_be_bytes(), &[u8::MAX]]));
    Span { start, ..keys::under(PREFIX, account..=account) }
}

/// The actions that lie in the directory's range.
pub fn cluster_span() -> Span {
    let [prefix, kind] = CLUSTER_PREFIX;
    let [start, end] = [kind, kind + 1].map(|kind| Position::of(Key::new(&[prefix, kind])));
    Span { start, end }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<(Actor, Operation)>("action");
    }
}
