//! Named cursors: the places of the feed's consumers, kept in the cluster as Kafka keeps a group's offsets.
//!
//! ```text
//! 0e | name                             an unconfined caller's
//! 0f | namespace, big-endian | name     a tenant's
//! ```
//!
//! Each is one row, and every write to it is a compare-and-swap of its whole value. The value names the process
//! that owns it, so a takeover fences the earlier owner: none of that one's writes can succeed any more. No value
//! ever comes back, since an owner is a random number and its cursor only advances.
//!
//! From format 14 on, a value ends with an [`Extension`]. A process adds that as soon as the cluster allows it.

mod partitions;

use std::{fmt, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Denial, Expect, Op, Rejection, Request, ScanKind, Span, Value, wire,
};

pub use self::partitions::Partitions;
pub use crate::cursor_name::CursorName;
use crate::{AccountId, Cursor, Error, Invalid, keys};

/// The longest [description of a sink](Subscription::sink), in bytes.
pub const MAX_SINK_BYTES: usize = 200;

/// What a name is for. It never changes, since the cursor would say nothing of what another sink has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// The sink's address, less what may be secret.
    pub sink: String,
    /// A hash of the whole address.
    pub sink_hash: u128,
    /// Whether the sink gets entries, and not changes.
    pub has_entries: bool,
    /// Whose.
    pub accounts: RangeInclusive<AccountId>,
}

/// The value of a name's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCursor {
    /// What the name is for.
    pub subscription: Subscription,
    /// A random number of the process that took the name last.
    pub owner: u64,
    /// The sink has acknowledged everything up to here.
    pub cursor: Cursor,
    /// If there is one, its bytes follow the rest.
    #[serde(skip)]
    pub extension: Option<Extension>,
}

/// What format 14 adds to a name's row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    /// The name of the token that first saved it. Only [a node](Saver::authorize) sets this.
    pub token: Option<String>,
    /// Those of a sink that has any.
    pub partitions: Option<Partitions>,
}

impl Extension {
    /// The first format that has it.
    pub const FORMAT: u8 = 14;
}

/// Who saves a name.
#[derive(Clone, Copy, Debug)]
pub struct Saver<'a> {
    /// Its token's name, if the cluster has tokens.
    pub token: Option<&'a str>,
    /// Whether it may write the books. One that only reads must not be able to keep events from another's sink.
    pub may_write: bool,
}

impl Saver<'_> {
    /// Refuses an admitted swap of a name that is not the saver's to move, and gives a name that has no token the saver's.
    /// The swap can lie about the row, but then fails.
    pub fn authorize(self, op: &mut Op, format_allows_extension: bool) -> Result<(), Rejection> {
        let (old, Some(mut new)) = swapped(op) else { return Ok(()) };
        let Some(extension) = &mut new.extension else { return Ok(()) };
        if !format_allows_extension && old.is_none_or(|old| old.extension.is_none()) {
            return Err(Rejection::Unavailable);
        }
        match extension.token.as_deref() {
            None => extension.token = self.token.map(Into::into),
            token if token == self.token || self.may_write => {}
            Some(_) => return Err(Rejection::Denied(Denial::Forbidden)),
        }
        op.action = new.put();
        Ok(())
    }
}

impl CursorName {
    /// The write that replaces `old` with `new`, where `None` is no row.
    pub fn swap(&self, old: Option<&SavedCursor>, new: Option<&SavedCursor>) -> Op {
        let expect = old.map_or(Expect::Absent, |old| Expect::Value(old.value()));
        let action = new.map_or(Action::Delete, SavedCursor::put);
        Op { key: self.key(), expect, action }
    }
}

impl fmt::Display for Subscription {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if self.has_entries { "entries" } else { "changes" })?;
        match self.accounts.clone().into_inner() {
            (AccountId(0), AccountId(u64::MAX)) => {}
            (first, last) => write!(f, " of accounts {first}-{last}")?,
        }
        write!(f, " to {}", self.sink)
    }
}

impl SavedCursor {
    /// Reads a row's value.
    pub fn from_value(mut value: &[u8]) -> Result<Self, Error> {
        let saved = wire::take(&mut value).or(Err(Error::Unintelligible))?;
        let extension = (!value.is_empty()).then(|| wire::decode(value)).transpose();
        Ok(Self { extension: extension.or(Err(Error::Unintelligible))?, ..saved })
    }

    /// See [`Extension::token`].
    pub fn token(&self) -> Option<&str> {
        self.extension.as_ref()?.token.as_deref()
    }

    /// See [`Extension::partitions`].
    pub fn partitions(&self) -> Option<Partitions> {
        self.extension.as_ref()?.partitions
    }

    fn value(&self) -> Value {
        let mut bytes = wire::encode(self);
        bytes.extend(self.extension.iter().flat_map(wire::encode));
        Value::new(&bytes)
    }

    fn put(&self) -> Action {
        Action::Put { value: self.value(), minimum: 0 }
    }
}

/// Where the unconfined callers' names lie, and the tenants'.
pub fn spans() -> [Span; 2] {
    [keys::CURSOR_PREFIX, keys::TENANT_CURSOR_PREFIX].map(Span::of_prefix)
}

/// Whether this is a key among those of names.
pub fn is_key(key: &[u8]) -> bool {
    matches!(key.first(), Some(&(keys::CURSOR_PREFIX | keys::TENANT_CURSOR_PREFIX)))
}

/// Whether this is the scan that lists names.
pub fn is_listing(span: &Span, kind: ScanKind) -> bool {
    let is_inside = |all: &Span| all.within(span).as_ref() == Some(span);
    matches!(kind, ScanKind::Rows(_)) && spans().iter().any(is_inside)
}

/// The operation of `request`, if that writes a name's row.
#[inline]
pub fn write_of(request: &mut Request) -> Option<&mut Op> {
    match request {
        Request::Data(DataRequest::Write(op)) if is_key(&op.key) => Some(op),
        _ => None,
    }
}

/// The value that `op` expects, and the one that it stores.
fn swapped(op: &Op) -> (Option<SavedCursor>, Option<SavedCursor>) {
    let saved = |value: &Value| SavedCursor::from_value(value).ok();
    let old = if let Expect::Value(value) = &op.expect { saved(value) } else { None };
    (old, if let Action::Put { value, .. } = &op.action { saved(value) } else { None })
}

/// Passes only a [swap](CursorName::swap) that keeps the name's subscription and token, and does not move its cursor back.
pub(crate) fn admit(op: &Op) -> Result<(), Invalid> {
    let refusal = |problem| Invalid::new("op", problem);
    let name = CursorName::of_key(&op.key).ok_or_else(|| refusal("does not name a cursor"))?;
    let (old, new) = swapped(op);
    let fits = |it: &SavedCursor| it.subscription.sink.len() <= MAX_SINK_BYTES;
    if name.swap(old.as_ref(), new.as_ref()) != *op || !new.iter().all(fits) {
        return Err(refusal("is no swap of a cursor"));
    }
    match (old, new) {
        (None, None) => Err(refusal("removes nothing")),
        (old, Some(new)) if old.as_ref().and_then(SavedCursor::token) != new.token() => {
            Err(refusal("changes whose name it is"))
        }
        (Some(old), Some(new)) if old.subscription != new.subscription => {
            Err(refusal("changes what the name is for"))
        }
        (Some(old), Some(new)) if new.cursor.is_behind(&old.cursor) => {
            Err(refusal("moves the cursor back"))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{History, Timestamp, When};

    use super::*;
    use crate::{Access, Listing, Tenant};

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<SavedCursor>("named-cursor");
        tally_specimens::newly_stored::<Extension>("named-cursor-extension");
    }

    fn saved(at: u64) -> SavedCursor {
        let history =
            History { cluster: "c".into(), began: Timestamp(1), gaps: vec![], is_blank: false };
        let accounts = AccountId(0)..=AccountId(9);
        let subscription =
            Subscription { sink: "s".into(), sink_hash: 1, has_entries: false, accounts };
        let cursor = Cursor::new(Listing::Changes, &history, Timestamp(at));
        SavedCursor { subscription, owner: 7, cursor, extension: None }
    }

    fn write(op: Op) -> Request {
        DataRequest::Write(op.into()).into()
    }

    #[test]
    fn no_client_can_move_a_cursor_back_or_give_its_name_another_use() {
        let name = CursorName::new("receipts", None).unwrap();
        let is_admitted = |op| crate::user_keys::admit(&write(op)).is_ok();
        let from_five = |new: SavedCursor| is_admitted(name.swap(Some(&saved(5)), Some(&new)));
        assert!(is_admitted(name.swap(None, Some(&saved(5)))));
        assert!(is_admitted(name.swap(Some(&saved(5)), None)));
        assert!(from_five(saved(6)) && from_five(SavedCursor { owner: 8, ..saved(5) }));
        assert!(!from_five(saved(4)));

        let mut other = saved(6);
        other.subscription.has_entries = true;
        assert!(!from_five(other.clone()));
        assert!(!is_admitted(Op { expect: Expect::Anything, ..name.swap(None, Some(&other)) }));
        other.subscription.sink = "s".repeat(MAX_SINK_BYTES + 1);
        assert!(!is_admitted(name.swap(None, Some(&other))));
    }

    #[test]
    fn a_token_that_only_reads_moves_no_name_but_its_own() {
        let name = CursorName::new("receipts", None).unwrap();
        let save = |(token, may_write), old: Option<&SavedCursor>, new: &SavedCursor| {
            let mut op = name.swap(old, Some(new));
            admit(&op).ok()?;
            Saver { token: Some(token), may_write }.authorize(&mut op, true).ok()?;
            swapped(&op).1
        };
        let of = |token: Option<&str>, at| {
            let extension = Extension { token: token.map(Into::into), partitions: None };
            SavedCursor { extension: Some(extension), ..saved(at) }
        };
        let (own, later) = (of(Some("own"), 5), of(Some("own"), 6));
        for old in [None, Some(&saved(4)), Some(&of(None, 4))] {
            assert_eq!(save(("own", false), old, &of(None, 5)).as_ref(), Some(&own));
            assert_eq!(save(("other", false), old, &own), None);
        }
        for saver in [("own", false), ("app", true)] {
            assert_eq!(save(saver, Some(&own), &later).as_ref(), Some(&later));
        }
        for new in [&later, &saved(6), &of(None, 6), &of(Some("other"), 6)] {
            assert_eq!(save(("other", false), Some(&own), new), None);
        }

        let saver = Saver { token: None, may_write: true };
        let too_early = saver.authorize(&mut name.swap(None, Some(&of(None, 5))), false);
        assert_eq!(too_early, Err(Rejection::Unavailable));
    }

    #[test]
    fn a_tenant_and_an_unconfined_caller_each_save_only_their_own_names() {
        let tenant: Tenant = "10-19".parse().unwrap();
        for namespace in [None, Some(9), Some(10), Some(20)] {
            let name = CursorName::new("a", namespace.map(AccountId)).unwrap();
            assert_eq!(CursorName::of_key(&name.key()).as_ref(), Some(&name));
            let save = write(name.swap(None, Some(&saved(5))));
            let read = DataRequest::Read { key: name.key(), when: When::Now }.into();
            for request in [&save, &read] {
                assert_eq!(tenant.access(request) == Access::Direct, namespace == Some(10));
            }
            assert_eq!(Access::of_unconfined(&save) == Access::Direct, namespace.is_none());
            let removal = write(name.swap(Some(&saved(5)), None));
            assert_eq!(Access::of_unconfined(&removal), Access::Direct);
        }
    }
}
