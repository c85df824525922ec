//! Tenants: callers that are confined to a span of accounts.
//!
//! Confinement is judged on the core's requests, by the keys that they touch, and so is the same whichever way a
//! call comes. A key of a kind that is not listed here belongs to no tenant.
//!
//! | Keys | A tenant has |
//! |---|---|
//! | Accounts, and all that lies under an account | Those of its span, but no allowance, which may be for an outsider's leg |
//! | Names and references | A *namespace* of its own. It sees the entries that lead into its span |
//! | Tags | Any. It sees the postings that debit its accounts |
//! | Transfers and holds that have a leg outside | [Excerpts](crate::excerpt) of those that debit its accounts |
//! | Users' keys | Those that start with [its prefix](Tenant::key_prefix) |
//! | [Named cursors](crate::named_cursor) | Those of its namespace |
//! | The ids of commits of those | [Its own](CommitIds), which it shares with unconfined callers that write only its keys |
//! | The bounds of ranges | [Redacted](Tenant::redact) ones |

mod census;
mod commit_ids;
mod namespaces;
mod routes;

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, COLLECTED_PREFIX, DataRequest, DirectoryRequest, Key, Op, RangeRequest, Request,
    ScanKind, Span, Transaction,
};

pub use self::{
    census::Census,
    commit_ids::CommitIds,
    namespaces::{Clash, Given, Namespaces},
};
use crate::{
    AccountId, Calendar, Invalid, Opening,
    actions::{self, Operation},
    keys,
    memo::TransferMemo,
    user_keys::KeyRange,
    write::Write,
};

/// A span of accounts that a caller is confined to. As text it is like `1000-1999`, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    first: AccountId,
    last: AccountId,
}

/// What is to become of a tenant's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// It touches only what is the tenant's own.
    Direct,
    /// It touches what the tenant may share with others. A gateway must make it for the tenant, and filter the answer.
    Mediated,
    /// It is refused.
    Forbidden,
}

impl Access {
    /// Judges the request of a caller that is not confined, on a cluster that may have tenants. Its names and references
    /// must not clash with theirs, nor lie in their namespaces, and a commit of their keys [shares its id](CommitIds).
    #[inline]
    pub fn of_unconfined(request: &Request) -> Self {
        let it = match request {
            Request::Data(DataRequest::Commit(it)) => it,
            // It may remove a tenant's named cursor, but not save one.
            Request::Data(DataRequest::Write(op)) if op.action != Action::Delete => {
                return Self::direct_if(op.key.first() != Some(&keys::TENANT_CURSOR_PREFIX));
            }
            _ => return Self::Direct,
        };
        if CommitIds::of_transaction(it).is_some() {
            return Self::Mediated;
        }
        if !it.ops.iter().any(|op| keys::is_unique(&op.key)) {
            return Self::Direct;
        }
        match Opening::of(&it.id, &it.memo).and_then(|opening| opening.namespace) {
            None => Self::Mediated,
            Some(_) => Self::Forbidden,
        }
    }

    fn direct_if(is_own: bool) -> Self {
        if is_own { Self::Direct } else { Self::Forbidden }
    }
}

impl Tenant {
    /// A tenant that has no accounts.
    pub const NOBODY: Self = Self { first: AccountId(u64::MAX), last: AccountId(0) };

    /// Its accounts.
    pub fn accounts(self) -> RangeInclusive<AccountId> {
        self.first..=self.last
    }

    /// Whether `account` is one of its own.
    pub fn has(self, account: AccountId) -> bool {
        self.accounts().contains(&account)
    }

    /// The namespace of its names and references. It is the first account, so that a span can grow at its end.
    pub fn namespace(self) -> AccountId {
        self.first
    }

    /// The same tenant, with every account that its span could grow to.
    pub fn unbounded(self) -> Self {
        Self { last: AccountId(u64::MAX), ..self }
    }

    /// The widest of its own span and those `others` that are the same tenant's.
    pub fn widest_of(self, others: &[Self]) -> Self {
        let own = others.iter().filter(|it| it.first == self.first);
        Self { last: own.map(|it| it.last).fold(self.last, Ord::max), ..self }
    }

    /// What its users' keys start with, such as `tenant/1000/`.
    pub fn key_prefix(self) -> String {
        format!("tenant/{}/", self.first)
    }

    /// The tenant's own counterpart of the key of a reference, or of a general transaction's id.
    pub fn namespaced(self, key: &[u8]) -> Key {
        Key::concat(&[key, &[keys::NOT_TEXT], &self.first.0.to_be_bytes()])
    }

    /// If `key` is that of a name or a reference, its key in the tenant's namespace, and in that of unconfined callers.
    pub fn own_and_common(self, key: &Key) -> Option<[Key; 2]> {
        if key.first() == Some(&keys::REFERENCE_PREFIX) {
            return Some([self.namespaced(key), key.clone()]);
        }
        let (name, _) = keys::parse_name(key)?;
        Some([Some(self.namespace()), None].map(|it| keys::name(name.as_str(), it)))
    }

    /// The part of `span` that it may scan, if there is any. Only keys of one kind are considered.
    pub fn clip(self, span: &Span) -> Option<Span> {
        let own = match *span.start.key.first()? {
            keys::NAME_PREFIX | keys::REFERENCE_PREFIX => Span::of_prefix(span.start.key[0]),
            COLLECTED_PREFIX => KeyRange::prefix(self.key_prefix()).span().ok()??,
            prefix if is_by_account(prefix) => keys::under(prefix, self.accounts()),
            _ => return None,
        };
        own.within(span)
    }

    /// The same for a range of users' keys. A scan shows nothing of the rest, so no commit depends on that.
    pub fn clip_keys(self, range: &KeyRange) -> Result<KeyRange, Invalid> {
        let own = range.span()?.and_then(|span| KeyRange::from_span(&self.clip(&span)?));
        Ok(own.unwrap_or_else(|| KeyRange::between("", "")))
    }

    /// Whether the record with this key is an outsider's, and could debit one of its accounts too. A payer is the
    /// lowest of the debited accounts.
    pub fn may_share(self, record: &[u8]) -> bool {
        keys::split_record(record)
            .is_some_and(|(payer, ..)| payer < self.first && self.first <= self.last)
    }

    /// Judges a request by its keys. That is enough only if the request is also [valid](crate::user_keys::admit()).
    pub fn access(self, request: &Request) -> Access {
        use RangeRequest::{Beginning, Clock, Describe};
        match request {
            Request::Data(request) => self.access_to_data(request),
            // A client needs these to route for itself.
            Request::Range(Describe(_) | Clock(_) | Beginning(_)) => Access::Direct,
            Request::Directory(it) => {
                Access::direct_if(!matches!(**it, DirectoryRequest::Order(..)))
            }
            Request::Follow(it) if self.covers(&it.span) && !it.is_salvage => Access::Mediated,
            Request::Ping | Request::Name => Access::Direct,
            _ => Access::Forbidden,
        }
    }

    fn access_to_data(self, request: &DataRequest) -> Access {
        match request {
            DataRequest::Commit(transaction) => self.access_to_commit(transaction),
            // Its first dated write may be the books' first too.
            DataRequest::Write(op) if op.key == keys::calendar() => {
                Access::direct_if(Calendar::adopted_by(op).is_some_and(|it| it.is_default()))
            }
            DataRequest::Read { key, .. } if *key == keys::calendar() => Access::Direct,
            DataRequest::Write(op) => Access::direct_if(self.owns(&op.key)),
            DataRequest::Read { key, .. } if *key == keys::id_switch() => Access::Direct,
            DataRequest::Read { key, .. } if **key == [keys::PERIOD_PREFIX] => Access::Direct,
            DataRequest::Read { key, .. } if *key == keys::sent_again() => Access::Direct,
            DataRequest::Read { key, .. } if keys::is_unique(key) => Access::Mediated,
            DataRequest::History { key, .. } if key.first() == Some(&keys::TAG_PREFIX) => {
                Access::Mediated
            }
            DataRequest::Find(key) if self.may_share(key) => Access::Mediated,
            DataRequest::Read { key, .. } | DataRequest::History { key, .. }
                if keys::hold_of_row(key)
                    .is_some_and(|hold| self.may_share(&hold) || self.owns(&hold)) =>
            {
                Access::Mediated
            }
            DataRequest::Find(key)
            | DataRequest::Read { key, .. }
            | DataRequest::History { key, .. }
            | DataRequest::HistoryAfter { key, .. } => {
                Access::direct_if(self.owns(key) && !is_allowance(key))
            }
            DataRequest::Scan { span, .. }
                if !self.covers(span) || is_allowance(&span.start.key) =>
            {
                Access::Forbidden
            }
            DataRequest::Scan { span, kind, .. } => {
                match (kind, keys::is_unique(&span.start.key)) {
                    (ScanKind::Rows(_), true) => Access::Mediated,
                    _ if span.overlaps(&actions::periods_span()) => Access::Mediated,
                    (ScanKind::Records(_) | ScanKind::Commits(_), false) => Access::Mediated,
                    (
                        ScanKind::Sum
                        | ScanKind::Subtotals(_)
                        | ScanKind::Rows(_)
                        | ScanKind::Versions(_),
                        false,
                    ) => Access::Direct,
                    _ => Access::Forbidden,
                }
            }
        }
    }

    fn access_to_commit(self, transaction: &Transaction) -> Access {
        let Transaction { id, ops, scanned, .. } = transaction;
        let mut spans = scanned.iter().flat_map(|scanned| &scanned.spans);
        let of_id = match CommitIds::of_transaction(transaction) {
            _ if !spans.all(|span| self.covers(span)) => Access::Forbidden,
            _ if self.changes_foreign_hold(transaction) => Access::Forbidden,
            Some(_) => Access::Mediated,
            None => Access::direct_if(self.owns(id)),
        };
        // The void of its own hold gives back what that had reserved of an original, whose payer may be an outsider.
        let is_void = || matches!(keys::parse_record(id), Some((.., Some(keys::Step::Void))));
        let is_release = |op: &Op| {
            let takes_nothing = matches!(op.action, Action::Release { taking: 0, .. });
            takes_nothing && is_allowance(&op.key) && is_void()
        };
        let judged = ops.iter().filter(|op| !is_release(op));
        judged.map(|op| self.access_to_op(op)).fold(of_id, Access::max)
    }

    fn access_to_op(self, Op { key, action, .. }: &Op) -> Access {
        match key.first() {
            Some(&keys::REFERENCE_PREFIX) => Access::Mediated,
            Some(&keys::TAG_PREFIX) => Access::Direct,
            // A period is closed for everybody.
            Some(&keys::PERIOD_PREFIX) => Access::direct_if(!action.is_exclusive()),
            Some(&keys::NAME_PREFIX) => match keys::parse_name(key) {
                Some((_, Some(namespace))) if namespace == self.first => Access::Mediated,
                _ => Access::Forbidden,
            },
            _ => Access::direct_if(self.owns(key)),
        }
    }

    /// A void touches no payee, but a hold in favour of an outsider is not the tenant's to give up, or to lower.
    fn changes_foreign_hold(self, transaction: &Transaction) -> bool {
        let Transaction { id, memo, .. } = transaction;
        if TransferMemo::of(memo).is_some() {
            return false;
        }
        let Ok(write) = Write::of(id, memo) else { return true };
        let held = write.quoted_terms().map_or(&[][..], |terms| terms.hold().transfer().legs());
        held.iter().any(|leg| !self.has(leg.account))
    }

    fn covers(self, span: &Span) -> bool {
        self.clip(span).as_ref() == Some(span)
    }

    fn owns(self, key: &[u8]) -> bool {
        match key.split_first() {
            _ if keys::is_period_closing(key) => false,
            Some((&COLLECTED_PREFIX, rest)) => rest.starts_with(self.key_prefix().as_bytes()),
            Some((&prefix, rest)) if is_by_account(prefix) => {
                rest.first_chunk().is_some_and(|it| self.has(AccountId(u64::from_be_bytes(*it))))
            }
            _ => false,
        }
    }
}

fn is_allowance(key: &[u8]) -> bool {
    key.first() == Some(&keys::ALLOWANCE_PREFIX)
}

/// Whether the keys with this first byte go on with the account that they belong to.
fn is_by_account(prefix: u8) -> bool {
    use keys::{
        ALLOWANCE_PREFIX, CORRECTION_PREFIX, METADATA_PREFIX, PREFIX, TALLY_PREFIX, TERMS_PREFIX,
    };
    matches!(
        prefix,
        PREFIX
            | METADATA_PREFIX
            | ALLOWANCE_PREFIX
            | actions::PREFIX
            | TERMS_PREFIX
            | TALLY_PREFIX
            | CORRECTION_PREFIX
            | keys::TENANT_CURSOR_PREFIX
    )
}

impl FromStr for Tenant {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let ends = text.split_once('-').map(|(first, last)| (first.parse(), last.parse()));
        match ends {
            Some((Ok(first), Ok(last))) if first <= last => {
                Ok(Self { first: AccountId(first), last: AccountId(last) })
            }
            _ => Err(Invalid::new("accounts", "must be a first and a last id, such as 1000-1999")),
        }
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}

/// Stands between a token's role and its span.
const OF_ACCOUNTS: &str = " of accounts ";

impl Operation {
    /// The making of a token with this `role`, which may be confined to a `tenant`.
    pub fn create_token(name: String, role: &str, tenant: Option<Tenant>) -> Self {
        let scope = tenant.map(|tenant| format!("{OF_ACCOUNTS}{tenant}")).unwrap_or_default();
        Self::CreateToken { name, role: format!("{role}{scope}") }
    }

    /// The tenant of the token that it makes, if any.
    pub(crate) fn tenant(&self) -> Option<Tenant> {
        let Self::CreateToken { role, .. } = self else { return None };
        role.split_once(OF_ACCOUNTS)?.1.parse().ok()
    }
}
