//! Reading a segment. Ids and memos stay packed, since implied changes want them so. Only a new tenure, a split
//! and a merge spell locks out.

use tally_storage::{
    IdCodec, KeptName, PackedKey,
    varint::{signed, take, take_varied},
};
use tally_types::{
    Action, Attempt, Key, Timestamp, Value, rank,
    wire::{self, Malformed},
};

use super::{
    ADDS, COUNT_SHIFT, CUT_PLACES, Context, DELAYED, IN_MEMO, Intent, LockChange, MARK,
    MAX_SHORT_ROW_BYTES, NEAR, NEW_SOURCE, OWN_ROW, OWNER_SHIFT, PREFIX_LIMIT, REMOVAL, ROW_FORMS,
    SAME_TRANSACTION, SLOT, SOURCE_SHIFT, STAGING_RECORD, StagingRecord, UNCUT, format9, unzigzag,
};

/// Gives `visit` each change of a segment, and how many bytes it takes.
pub fn decode(segment: &[u8], mut visit: impl FnMut(LockChange, usize)) -> Result<(), Malformed> {
    let mut decoder = Decoder::default();
    let Some(mut rest) = decoder.open(segment) else { return format9::decode(segment, visit) };
    let mut left = segment.len();
    while left > 0 {
        visit(decoder.spelled_change(&mut rest).ok_or(Malformed::Id)?, left - rest.len());
        left = rest.len();
    }
    Ok(())
}

/// A change, without the transaction that an addition belongs to. The [`Decoder`] has that.
#[derive(Clone, Copy)]
pub enum ParsedChange<'a> {
    /// An intent that only adds to a row with a short key.
    Addition(Addition),
    /// Any other intent. The decoder has that too.
    Intent,
    StagingRecord(Memo<'a>),
    Removal {
        age: u64,
    },
}

#[derive(Clone, Copy)]
pub struct Addition {
    /// The halves of the row's rank, which need less alignment than the whole.
    row: [u64; 2],
    row_length: u8,
    pub prepared: Timestamp,
    pub delta: i64,
}

impl Addition {
    /// The rank of the row's key, which has all of it.
    #[inline(always)]
    pub fn rank(&self) -> u128 {
        u128::from(self.row[0]) << 64 | u128::from(self.row[1])
    }

    /// The length of that key.
    #[inline(always)]
    pub fn length(&self) -> usize {
        self.row_length.into()
    }
}

/// A memo, from which its id's owner may have been cut out.
#[derive(Clone, Copy)]
pub struct Memo<'a> {
    pub bytes: &'a [u8],
    pub owner_place: Option<u8>,
}

impl Memo<'_> {
    fn spell(self, owner: u64) -> Value {
        let Some(place) = self.owner_place else { return Value::new(self.bytes) };
        let (before, after) = self.bytes.split_at(place.into());
        Value::concat(&[before, &wire::encode(&owner), after])
    }
}

/// Each method reads from the start of `rest`, and gives `None` if the segment is malformed. Those that are seldom
/// called return what is left instead, so that `rest` can stay in registers.
#[derive(Default)]
pub struct Decoder {
    context: Context,
    ids: IdCodec,
    /// The last row that was spelled, if that is long.
    long_row: Key,
    /// The row, the prepare timestamp and the action of the last [`ParsedChange::Intent`].
    intent: Option<(Key, Timestamp, Action)>,
}

impl Decoder {
    /// Goes to the start of a segment and returns its changes, unless it is of format 9.
    #[inline]
    pub fn open<'a>(&mut self, segment: &'a [u8]) -> Option<&'a [u8]> {
        self.context = Context::default();
        self.ids.reset();
        segment.strip_prefix(&[MARK])
    }

    /// The id of the last addition, as [`IdCodec::keep_last`] gives it.
    #[inline(always)]
    pub fn id(&self, long_names: &mut Vec<u8>) -> PackedKey<KeptName> {
        self.ids.keep_last(self.context.owner, long_names)
    }

    /// The attempt of the last addition.
    #[inline(always)]
    pub fn attempt(&self) -> Attempt {
        self.context.attempt.expect("an addition has been read")
    }

    /// The next change. A staging record's rows go to `rows`, or are passed over.
    #[inline(always)]
    pub fn change<'a>(
        &mut self,
        rest: &mut &'a [u8],
        rows: Option<&mut Vec<Key>>,
    ) -> Option<ParsedChange<'a>> {
        let (&flags, after) = rest.split_first()?;
        if flags & REMOVAL != 0 {
            let age = self.context.removed_age.wrapping_add(unzigzag(take(rest)? >> 1));
            self.context.removed_age = age;
            return Some(ParsedChange::Removal { age });
        }
        *rest = after;
        self.context.removed_age = self.context.removed_age.wrapping_add(1);
        let attempt = self.transaction(rest, flags >> SOURCE_SHIFT & 0b111)?;
        if flags & STAGING_RECORD != 0 {
            return self.staging_record(rest, flags, rows).map(ParsedChange::StagingRecord);
        }
        let row = match flags & OWN_ROW {
            0 => take_varied(rest).and_then(|number| self.row(rest, number, &[]))?,
            _ => self.last_row_with(self.context.owner)?,
        };
        self.context.near = (row >> OWNER_SHIFT) as u64;
        let delay = if flags & DELAYED != 0 { take_varied(rest)? } else { 0 };
        let prepared = Timestamp(attempt.began.0.wrapping_add(delay));
        if flags & ADDS == 0 || self.context.row_length > MAX_SHORT_ROW_BYTES {
            *rest = self.other_intent(rest, flags, row, prepared)?;
            return Some(ParsedChange::Intent);
        }
        let (row, row_length) = ([(row >> 64) as u64, row as u64], self.context.row_length as u8);
        let delta = signed(take_varied(rest)?);
        Some(ParsedChange::Addition(Addition { row, row_length, prepared, delta }))
    }

    #[cold]
    fn other_intent<'a>(
        &mut self,
        mut rest: &'a [u8],
        flags: u8,
        row: u128,
        prepared: Timestamp,
    ) -> Option<&'a [u8]> {
        let action = match flags & ADDS {
            0 => wire::take(&mut rest).ok()?,
            _ => Action::Add(signed(take(&mut rest)?)),
        };
        self.intent = Some((self.spell_row(row), prepared, action));
        Some(rest)
    }

    fn spelled_change(&mut self, rest: &mut &[u8]) -> Option<LockChange> {
        let mut rows = Vec::new();
        let (row, prepared, action) = match self.change(rest, Some(&mut rows))? {
            ParsedChange::Removal { age } => return Some(LockChange::Remove { age }),
            ParsedChange::StagingRecord(memo) => {
                let (attempt, memo) = (self.attempt(), memo.spell(self.context.owner));
                let id = self.ids.spell_last(self.context.owner);
                return Some(LockChange::Stage(id, StagingRecord { attempt, memo, rows }));
            }
            ParsedChange::Addition(it) => {
                (self.spell_row(it.rank()), it.prepared, Action::Add(it.delta))
            }
            ParsedChange::Intent => self.intent.take()?,
        };
        let intent = Intent { id: self.ids.spell_last(self.context.owner), prepared, action };
        Some(LockChange::AddIntent(self.attempt(), row, intent))
    }

    #[inline(always)]
    fn transaction(&mut self, rest: &mut &[u8], source: u8) -> Option<Attempt> {
        if source == SAME_TRANSACTION {
            return self.context.attempt;
        }
        let owner = self.ids.read(rest)?;
        let (source, change) =
            ((source != NEW_SOURCE).then_some(source.into()), unzigzag(take_varied(rest)?));
        let (began, incarnation) = match source {
            Some(source) => {
                let last: Option<Attempt> = self.context.sources[source];
                let Attempt { began, incarnation } = last?;
                (began.0.wrapping_add(change.wrapping_mul(SLOT.cast_unsigned())), incarnation)
            }
            None => {
                let incarnation = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
                (self.context.last_began().wrapping_add(change), incarnation)
            }
        };
        let attempt = Attempt { began: Timestamp(began), incarnation };
        let rank = || self.ids.last(owner).rank();
        self.context.note_transaction((owner, rank), attempt, source);
        Some(attempt)
    }

    #[inline(always)]
    fn staging_record<'a>(
        &mut self,
        rest: &mut &'a [u8],
        flags: u8,
        mut rows: Option<&mut Vec<Key>>,
    ) -> Option<Memo<'a>> {
        let memo = take_memo(rest)?;
        let mut count = match flags >> COUNT_SHIFT {
            0 => take(rest)?,
            count => count.into(),
        };
        if flags & OWN_ROW != 0 {
            count = count.checked_sub(1)?;
            if let Some(rows) = &mut rows {
                rows.push(self.spell_row(self.last_row_with(self.context.owner)?));
            }
        }
        let spelled = rows.is_some().then(|| memo.spell(self.context.owner));
        for _ in 0..count {
            let number = take(rest)?;
            match rows.as_mut().zip(spelled.as_ref()) {
                Some((rows, memo)) => {
                    let row = self.row(rest, number, memo)?;
                    rows.push(self.spell_row(row));
                }
                // The short forms change nothing that a later row depends on.
                None if matches!(number % ROW_FORMS, NEAR | IN_MEMO) => {}
                None => *rest = self.read_spelled_row(rest, number / ROW_FORMS)?,
            }
        }
        Some(memo)
    }

    /// The rank of the row that begins with this number. The context has its length.
    #[inline(always)]
    fn row(&mut self, rest: &mut &[u8], number: u64, memo: &[u8]) -> Option<u128> {
        match (number % ROW_FORMS, number / ROW_FORMS) {
            (NEAR, change) => self.last_row_with(self.context.near.wrapping_add(unzigzag(change))),
            (IN_MEMO, place) => self.last_row_with(take(&mut memo.get(place as usize..)?)?),
            (_, lengths) => {
                *rest = self.read_spelled_row(rest, lengths)?;
                Some(self.context.row_rank)
            }
        }
    }

    /// A segment's first row is spelled, and a small segment has few others.
    #[inline(never)]
    fn read_spelled_row<'a>(&mut self, mut rest: &'a [u8], lengths: u64) -> Option<&'a [u8]> {
        let (lengths, Context { row_rank, row_length, .. }) = (lengths as usize, &mut self.context);
        let (shared, added) = (lengths % PREFIX_LIMIT, lengths / PREFIX_LIMIT);
        *row_length = shared + added;
        if *row_length > MAX_SHORT_ROW_BYTES {
            self.long_row = spelled_key(*row_rank, lengths, &mut rest).ok()?;
            *row_rank = self.long_row.rank();
        } else {
            let added = rank(rest.split_off(..added)?) >> (8 * shared);
            *row_rank = *row_rank & !(u128::MAX >> (8 * shared)) | added;
        }
        Some(rest)
    }

    #[inline(always)]
    fn last_row_with(&self, owner: u64) -> Option<u128> {
        (self.context.row_length <= MAX_SHORT_ROW_BYTES).then(|| self.context.rank_with(owner))
    }

    /// The key of the row that was just read, given its rank.
    fn spell_row(&self, rank: u128) -> Key {
        let bytes = rank.to_be_bytes();
        bytes.get(..self.context.row_length).map_or_else(|| self.long_row.clone(), Key::new)
    }
}

#[inline(always)]
fn take_memo<'a>(rest: &mut &'a [u8]) -> Option<Memo<'a>> {
    let number = take(rest)? as usize;
    let (bytes, place) = (rest.split_off(..number / CUT_PLACES)?, number % CUT_PLACES);
    let owner_place = (place != UNCUT).then_some(place as u8);
    (place == UNCUT || place <= bytes.len()).then_some(Memo { bytes, owner_place })
}

/// Reads the rest of a key that begins as the one of this rank does.
pub(super) fn spelled_key(rank: u128, lengths: usize, bytes: &mut &[u8]) -> Result<Key, Malformed> {
    let shared = &rank.to_be_bytes()[..lengths % PREFIX_LIMIT];
    Ok(Key::concat(&[shared, wire::take_bytes(bytes, lengths / PREFIX_LIMIT)?]))
}
