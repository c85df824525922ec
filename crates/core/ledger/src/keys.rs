//! The ledger's key layout.
//!
//! ```text
//! 01 | account, big-endian | 00 | id            the record of a transfer, hold or named capture,
//!                                               or a pointer to one
//! 01 | account, big-endian | 00 | id | ff 00    that of the hold's capture that has no id
//! 01 | account, big-endian | 00 | id | ff 01    that of the hold's void
//! 01 | account, big-endian | 00 | id | ff 02    that of a change to the account
//! 01 | account, big-endian | 00 | id | ff 03    that of its opening, unless that was a lone write
//! 01 | account, big-endian | 00 | id | ff 04    that of an adjustment; this id is a digest of its own and its hold's
//! 01 | account 0 | 00 | id | ff 05              that of the closing of a period
//! 01 | account, big-endian | 01                 the account's row, and behind it its history
//! 02 | account, big-endian                      a row with its metadata
//! 03                                            a row that says how far the backfill of pointers has got
//! 03 | reference                                a row that names the transfer or hold that has it
//! 03 | reference | ff | namespace               the same, for a tenant's reference
//! 04 | payer, big-endian | 00 | id | ff | leg   an allowance: what is reversed of a transfer's leg
//! 04 | payer, big-endian | 01 | id | ff | leg   what is captured of a hold's credit
//! 04 | payer, big-endian | 02 | id              how many named captures a hold has had
//! 04 | payer, big-endian | 03 | id              a hold's terms, if it has been adjusted
//! 04 | payer, big-endian | 04 | id | ff | leg   what is reversed of the debits of an account that was credited too
//! 06 | name                                     a row with the number of the account that has the name
//! 06 | name | 00 | namespace                    the same, for a tenant's name
//! 07 | account, big-endian                      a row with its name, and its first credit limit
//! 08 | 00 or 01 | tag                           a row whose history lists the transfers, or the holds
//! 09                                            the last day that is closed
//! 0a | account, big-endian | day                a tally: the sum of the entries that are dated on that day
//! 0b | account, big-endian                      a mark that the account has any of the next kind
//! 0b | account, big-endian | day | commit       a dated entry of format 9
//! 0c                                            the spans of the tenants' namespaces
//! 0d                                            the census of namespaces of format 11, which nothing reads
//! 0d | 00                                       the census of namespaces and their spans
//! 0d | 01                                       whether the books came from an export, and which
//! 0d | 02 | account | age | hash                a capture of format 9 that took nothing from this account of its hold
//! 0d | 03                                       the calendar
//! 0d | 04                                       the id switch of events
//! 0d | 08                                       that what the last restore or recovery lost has been sent again
//! 0e | name                                     a named cursor
//! 0f | namespace, big-endian | name             the same, of a tenant
//! ```
//!
//! A payer's records lie beside its row, so the range that coordinates a transfer usually holds
//! the payer's leg as well. An id is text, and so never holds `ff`. A leg is named by its account.
//! The other rows lie apart, so that an audit meets no rows but accounts.

use std::ops::RangeInclusive;

use tally_types::{DIRECTORY_PREFIX, Key, Position, Span, is_note};

use crate::{AccountId, AccountName, Day, Reference, TransferId};

/// The first byte of the keys of accounts and records.
pub const PREFIX: u8 = 1;
/// The first byte of the keys of metadata.
pub const METADATA_PREFIX: u8 = 2;
/// The first byte of the keys of references.
pub const REFERENCE_PREFIX: u8 = 3;
/// The first byte of the keys of allowances.
pub const ALLOWANCE_PREFIX: u8 = 4;
/// The first byte of the keys of [actions](crate::actions) on accounts.
pub(crate) const ACTION_PREFIX: u8 = 5;
/// The first byte of the keys of names.
pub const NAME_PREFIX: u8 = 6;
/// The first byte of the keys of [`OpeningTerms`](crate::OpeningTerms).
pub const TERMS_PREFIX: u8 = 7;
/// The first byte of the keys of tags.
pub const TAG_PREFIX: u8 = 8;

/// A byte that no text has.
pub(crate) const NOT_TEXT: u8 = 0xff;
/// The key of the row that says which days are closed.
pub const PERIOD_PREFIX: u8 = 9;
/// The first byte of the keys of [tallies](crate::dates).
pub const TALLY_PREFIX: u8 = 10;
/// The first byte of the keys of [corrections](crate::dates::Correction).
pub const CORRECTION_PREFIX: u8 = 11;
/// The key of the row of [`Namespaces`](crate::Namespaces).
pub const NAMESPACES_PREFIX: u8 = 12;
/// The first byte of the keys of what is known of where the books came from.
const PROVENANCE_PREFIX: u8 = 13;
/// The first byte of the keys of unconfined callers' [named cursors](crate::named_cursor).
pub(crate) const CURSOR_PREFIX: u8 = 14;
/// The same for tenants'.
pub(crate) const TENANT_CURSOR_PREFIX: u8 = 15;

const RECORD: u8 = 0;
const ROW: u8 = 1;
const STEP: u8 = 0xff;

/// What a record is of, if not of a transfer or the placing of a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Capture = 0,
    Void = 1,
    Change = 2,
    Open = 3,
    Adjustment = 4,
    Period = 5,
}

/// What an allowance bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Allowance {
    /// The reversals of a transfer, on its leg for this account.
    Reversed(AccountId),
    /// The captures of a hold, on its leg for this account.
    Captured(AccountId),
    /// The number of a hold's named captures. This row's history is also the list of them.
    Captures,
    /// No allowance, but the row beside them that has a hold's terms.
    Terms,
    /// As `Reversed`, for the debits of an account that the transfer also credited.
    ReversedDebits(AccountId),
}

impl Allowance {
    /// Its byte in a key, and the leg that it is for.
    fn parts(self) -> (u8, Option<AccountId>) {
        match self {
            Self::Reversed(account) => (0, Some(account)),
            Self::Captured(account) => (1, Some(account)),
            Self::Captures => (2, None),
            Self::Terms => (3, None),
            Self::ReversedDebits(account) => (4, Some(account)),
        }
    }
}

/// All accounts and records.
pub fn span() -> Span {
    Span::of_prefix(PREFIX)
}

#[inline]
fn stem(account: AccountId, kind: u8) -> [u8; 10] {
    let mut stem = [PREFIX, 0, 0, 0, 0, 0, 0, 0, 0, kind];
    stem[1..9].copy_from_slice(&account.0.to_be_bytes());
    stem
}

/// The key of an account's row.
#[inline]
pub fn account(account: AccountId) -> Key {
    Key::new(&stem(account, ROW))
}

/// The key of a transfer's record.
pub fn transfer(payer: AccountId, id: &TransferId) -> Key {
    Key::concat(&[&stem(payer, RECORD), id.as_bytes()])
}

pub(crate) fn step(account: AccountId, id: &TransferId, step: Step) -> Key {
    Key::concat(&[&stem(account, RECORD), id.as_bytes(), &[STEP, step as u8]])
}

/// The key of an account's metadata.
pub fn metadata(account: AccountId) -> Key {
    Key::concat(&[&[METADATA_PREFIX], &account.0.to_be_bytes()])
}

/// The key of an account's [`OpeningTerms`](crate::OpeningTerms).
pub fn terms(account: AccountId) -> Key {
    Key::concat(&[&[TERMS_PREFIX], &account.0.to_be_bytes()])
}

/// The rows that some accounts have under `key`, which is [`metadata`] or [`terms`].
pub fn rows_of(key: fn(AccountId) -> Key, accounts: RangeInclusive<AccountId>) -> Span {
    let end = Key::concat(&[&key(*accounts.end()), &[0]]);
    Span { start: Position::of(key(*accounts.start())), end: Position::of(end) }
}

/// The key of a name. A tenant's names are unique only within its *namespace*, which is the first
/// account of its span. All other names are in the namespace `None`.
pub fn name(name: &str, namespace: Option<AccountId>) -> Key {
    match namespace {
        None => Key::concat(&[&[NAME_PREFIX], name.as_bytes()]),
        Some(first) => {
            Key::concat(&[&[NAME_PREFIX], name.as_bytes(), &[0], &first.0.to_be_bytes()])
        }
    }
}

/// Whether this is the key of a name or a reference.
#[inline]
pub fn is_unique(key: &[u8]) -> bool {
    matches!(key.first(), Some(&(NAME_PREFIX | REFERENCE_PREFIX)))
}

/// The inverse of [`name`].
pub fn parse_name(key: &[u8]) -> Option<(AccountName, Option<AccountId>)> {
    let mut parts = key.strip_prefix(&[NAME_PREFIX])?.splitn(2, |byte| *byte == 0);
    let name = str::from_utf8(parts.next()?).ok()?.parse().ok()?;
    match parts.next() {
        None => Some((name, None)),
        Some(namespace) => Some((name, Some(parse_number(namespace)?))),
    }
}

/// The tenant's namespace that a name or a reference lies in, if any.
pub(crate) fn namespace_of(key: &[u8]) -> Option<AccountId> {
    match key.first()? {
        &REFERENCE_PREFIX => parse_number(key.get(as_in_memo(key).len() + 1..)?),
        _ => parse_name(key)?.1,
    }
}

/// The rows that tenants have for the text of this name or reference of unconfined callers.
pub(crate) fn in_tenants_namespaces(common: &[u8]) -> Span {
    let mark = if common.first() == Some(&REFERENCE_PREFIX) { NOT_TEXT } else { 0 };
    let [start, end] = [&[][..], &[u8::MAX; 9]].map(|it| Key::concat(&[common, &[mark], it]));
    Span { start: Position::of(start), end: Position::of(end) }
}

/// The key of the [`Census`](crate::Census).
pub fn census() -> Key {
    Key::new(&[PROVENANCE_PREFIX, 0])
}

/// The rows of all [`OldCapture`](crate::backfill::OldCapture)s.
pub fn old_captures() -> Span {
    let [start, end] = [2, 3].map(|kind| Position::of(Key::new(&[PROVENANCE_PREFIX, kind])));
    Span { start, end }
}

/// Whether clients' requests make this row or record of the books. The others are notes about the cluster, the books and their readers.
pub fn is_of_clients(key: &[u8]) -> bool {
    !matches!(key, [] | [DIRECTORY_PREFIX | CURSOR_PREFIX | TENANT_CURSOR_PREFIX, ..])
        && !is_note(key)
}

#[test]
fn a_sealed_range_knows_the_rows_that_a_read_of_the_past_needs() {
    let [action, namespaces] = [ACTION_PREFIX, NAMESPACES_PREFIX].map(|it| Key::new(&[it]));
    let notes = [backfill(), calendar(), census(), origin(), action, namespaces];
    assert!(notes.iter().all(|key| is_note(key)));
    let passes = |request| matches!(request, tally_types::Request::Data(it) if it.passes_seal(Default::default()));
    assert!(passes(crate::dates::Correction::barrier(AccountId(7))));
    assert!(!passes(crate::Account::request(AccountId(7), tally_types::When::Now)));
}

/// The key of the books' [`Source`](crate::imported::Source).
pub fn origin() -> Key {
    Key::new(&[PROVENANCE_PREFIX, 1])
}

/// The key of the [`Calendar`](crate::Calendar).
pub fn calendar() -> Key {
    Key::new(&[PROVENANCE_PREFIX, 3])
}

/// The key of [`SentAgain`](crate::SentAgain).
pub fn sent_again() -> Key {
    Key::new(&[PROVENANCE_PREFIX, 8])
}

/// The key of the [id switch](crate::id_switch).
pub fn id_switch() -> Key {
    Key::new(&[PROVENANCE_PREFIX, 4])
}

/// The names that start with `prefix`, in all namespaces.
pub fn names_starting(prefix: &str) -> Span {
    continuations(name(prefix, None), NOT_TEXT)
}

/// One name, in all namespaces.
pub fn namesakes(text: &AccountName) -> Span {
    continuations(name(text.as_str(), None), 1)
}

/// `key`, and the keys that go on from it with a byte below `limit`.
fn continuations(key: Key, limit: u8) -> Span {
    Span { end: Position::of(Key::concat(&[&key, &[limit]])), start: Position::of(key) }
}

/// No reference is empty, so this is the key of none.
#[inline]
pub fn backfill() -> Key {
    Key::new(&[REFERENCE_PREFIX])
}

pub(crate) fn reference(reference: &Reference) -> Key {
    Key::concat(&[&[REFERENCE_PREFIX], reference.as_str().as_bytes()])
}

/// The rows of a reference: that of unconfined callers, and those of tenants.
pub fn reference_rows(text: &Reference) -> [Span; 2] {
    let key = reference(text);
    let [start, end] =
        [1, 10].map(|count| Position::of(Key::concat(&[&key, &[NOT_TEXT; 10][..count]])));
    [continuations(key, 0), Span { start, end }]
}

/// The key that a transfer's memo stands for. A memo does not say in which namespace its reference lies.
pub fn as_in_memo(key: &[u8]) -> &[u8] {
    match key.split_last_chunk::<9>() {
        Some((common @ [REFERENCE_PREFIX, ..], [NOT_TEXT, ..])) => common,
        _ => key,
    }
}

pub(crate) fn allowance(payer: AccountId, id: &TransferId, allowance: Allowance) -> Key {
    let (kind, leg) = allowance.parts();
    let leg = leg.map(|account| [&[STEP][..], &account.0.to_be_bytes()].concat());
    let stem = stem(payer, kind);
    Key::concat(&[&[ALLOWANCE_PREFIX], &stem[1..], id.as_bytes(), &leg.unwrap_or_default()])
}

/// If `key` is that of a hold's terms, or of the count of its captures, the key of the hold's record.
pub fn hold_of_row(key: &[u8]) -> Option<Key> {
    let (payer, rest) = key.strip_prefix(&[ALLOWANCE_PREFIX])?.split_first_chunk()?;
    let (kind, id) = rest.split_first()?;
    let is_of_hold = [Allowance::Captures, Allowance::Terms].iter().any(|it| it.parts().0 == *kind);
    is_of_hold.then(|| join_record(AccountId(u64::from_be_bytes(*payer)), id, None))
}

/// The account, if `key` is that of its metadata.
pub fn parse_metadata(key: &[u8]) -> Option<AccountId> {
    parse_number(key.strip_prefix(&[METADATA_PREFIX])?)
}

/// The account, if `key` is that of its [`terms`].
pub fn parse_terms(key: &[u8]) -> Option<AccountId> {
    parse_number(key.strip_prefix(&[TERMS_PREFIX])?)
}

fn parse_number(bytes: &[u8]) -> Option<AccountId> {
    Some(AccountId(u64::from_be_bytes(bytes.try_into().ok()?)))
}

/// Whether a version of an account's row that has this `cause` is the account's first.
pub fn is_opening(cause: Option<&Key>) -> bool {
    cause.is_none_or(|cause| cause.ends_with(&[STEP, Step::Open as u8]))
}

/// Whether this is the key of the last day that is closed, or of an account's [barrier](crate::dates::Correction::barrier).
pub(crate) fn is_of_all_dates(key: &[u8]) -> bool {
    key == [PERIOD_PREFIX] || key.len() == 9 && key[0] == CORRECTION_PREFIX
}

/// Whether this is the key of the record of a period's closing.
pub fn is_period_closing(key: &[u8]) -> bool {
    split_record(key).is_some_and(|(.., step)| step == Some(Step::Period as u8))
}

/// Where to split so that a range starts with everything of this account's.
pub fn start_of(account: AccountId) -> Position {
    Position::of(Key::new(&stem(account, ROW)[..9]))
}

/// All that belongs to the accounts from `first` to `last`.
pub fn span_of(first: AccountId, last: AccountId) -> Span {
    under(PREFIX, first..=last)
}

/// The keys that start with `prefix`, and go on with one of these accounts.
pub fn under(prefix: u8, accounts: RangeInclusive<AccountId>) -> Span {
    let start = |account: u64| Position::of(Key::concat(&[&[prefix], &account.to_be_bytes()]));
    let end = accounts.end().0.checked_add(1).map_or(Span::of_prefix(prefix).end, start);
    Span { start: start(accounts.start().0), end }
}

/// For a position among keys that go on with an account after their first byte: all that lower accounts have there lies before it.
pub fn account_at(position: &Position) -> AccountId {
    let mut id = [0; 8];
    id.iter_mut().zip(position.key.iter().skip(1)).for_each(|(to, from)| *to = *from);
    AccountId(u64::from_be_bytes(id))
}

/// The account that a key of the ledger belongs to, and the rest of the key.
#[inline]
pub(crate) fn owner(key: &[u8]) -> Option<(AccountId, &[u8])> {
    let (id, rest) = key.strip_prefix(&[PREFIX])?.split_first_chunk()?;
    Some((AccountId(u64::from_be_bytes(*id)), rest))
}

/// The account, if `key` is that of a row.
#[inline]
pub fn parse_account(key: &[u8]) -> Option<AccountId> {
    owner(key).and_then(|(account, rest)| (rest == [ROW]).then_some(account))
}

/// The payer and the id, if `key` is that of the record of a transfer or hold.
pub fn parse_transfer(key: &[u8]) -> Option<(AccountId, TransferId)> {
    let (payer, rest) = owner(key)?;
    let id = str::from_utf8(rest.strip_prefix(&[RECORD])?).ok()?;
    Some((payer, TransferId::new(id).ok()?))
}

/// The account, the id and the step, if `key` is that of any record.
pub(crate) fn parse_record(key: &[u8]) -> Option<(AccountId, TransferId, Option<Step>)> {
    let (key, step) = match key.split_last_chunk() {
        Some((rest, [STEP, step])) if rest.len() > 10 => {
            let steps = [
                Step::Capture,
                Step::Void,
                Step::Change,
                Step::Open,
                Step::Adjustment,
                Step::Period,
            ];
            (rest, Some(steps.into_iter().find(|it| *it as u8 == *step)?))
        }
        _ => (key, None),
    };
    parse_transfer(key).map(|(account, id)| (account, id, step))
}

/// The parts of any record's key, whatever its step: the payer, the id, and the step's number.
pub fn split_record(key: &[u8]) -> Option<(AccountId, &str, Option<u8>)> {
    let (payer, rest) = owner(key)?;
    let (id, step) = match rest.strip_prefix(&[RECORD])? {
        [id @ .., STEP, step] => (id, Some(*step)),
        id => (id, None),
    };
    Some((payer, str::from_utf8(id).ok()?, step))
}

/// The inverse of [`split_record`].
pub fn join_record(payer: AccountId, id: &[u8], step: Option<u8>) -> Key {
    let step = step.map(|step| [STEP, step]);
    Key::concat(&[&stem(payer, RECORD), id, step.as_slice().as_flattened()])
}

/// The lowest account whose balance lies at or after `position`; `None` past the last account.
///
/// This is how the bounds of a range are shown: it holds the balances from that of its start up
/// to that of its end. The two are equal for a range that holds only records or old history.
pub fn first_account_from(position: &Position) -> Option<AccountId> {
    let AccountId(id) = match position.key.first() {
        Some(&PREFIX) => account_at(position),
        Some(&first) if first > PREFIX => return None,
        _ => AccountId(0),
    };
    if *position <= Position::of(account(AccountId(id))) {
        Some(AccountId(id))
    } else {
        id.checked_add(1).map(AccountId)
    }
}

/// The key of an account's tally for a day, or the start of those of its corrections.
pub(crate) fn of_day(prefix: u8, account: AccountId, day: Day) -> Key {
    Key::concat(&[&[prefix], &account.0.to_be_bytes(), &day.to_bytes()])
}
