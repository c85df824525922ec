//! Reading a segment. Ids and memos stay packed, since implied changes want them so. Only a new tenure, a split
//! and a merge spell locks out.

use tally_storage::{IdCodec, PackedKey, varint};
use tally_types::{
    Action, Attempt, Key, Timestamp, Value,
    wire::{self, Malformed},
};

use super::{
    ADDS, COUNT_SHIFT, CUT_PLACES, Context, DELAYED, IN_MEMO, Intent, LockChange, MARK,
    MAX_SHORT_ROW_BYTES, NEAR, NEW_SOURCE, OWN_ROW, OWNER_SHIFT, PREFIX_LIMIT, REMOVAL, ROW_FORMS,
    SAME_TRANSACTION, SLOT, SOURCE_SHIFT, STAGING_RECORD, StagingRecord, UNCUT, format9, unzigzag,
};

/// Gives `take` each change of a segment, and how many bytes it takes.
pub fn decode(segment: &[u8], mut take: impl FnMut(LockChange, usize)) -> Result<(), Malformed> {
    let mut decoder = Decoder::default();
    if decoder.open(segment).is_none() {
        return format9::decode(segment, take);
    }
    let mut left = segment.len();
    while left > 0 {
        take(decoder.spelled_change().ok_or(Malformed::Id)?, left - decoder.rest.len());
        left = decoder.rest.len();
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
    row: [u8; MAX_SHORT_ROW_BYTES],
    row_length: u8,
    pub prepared: Timestamp,
    pub delta: i64,
}

impl Addition {
    #[inline]
    pub fn row(&self) -> &[u8] {
        &self.row[..self.row_length.into()]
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

/// Each method gives `None` if the segment is malformed.
#[derive(Default)]
pub struct Decoder<'a> {
    rest: &'a [u8],
    context: Context,
    ids: IdCodec,
    /// The last row that was spelled, which is the last row of all if that is long.
    spelled_row: Key,
    /// The row, the prepare timestamp and the action of the last [`ParsedChange::Intent`].
    intent: Option<(Key, Timestamp, Action)>,
}

impl<'a> Decoder<'a> {
    /// Goes to the start of a segment, unless that is of format 9.
    pub fn open(&mut self, segment: &'a [u8]) -> Option<()> {
        (self.rest, self.context) = (segment.strip_prefix(&[MARK])?, Context::default());
        self.ids.reset();
        Some(())
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        self.rest.is_empty()
    }

    /// The id of the last addition.
    #[inline]
    pub fn id(&self) -> PackedKey<&[u8]> {
        self.ids.last(self.context.owner)
    }

    /// The attempt of the last addition.
    #[inline]
    pub fn attempt(&self) -> Attempt {
        self.context.attempt.expect("an addition has been read")
    }

    /// The next change. A staging record's rows go to `rows`, or are passed over.
    #[inline(always)]
    pub fn change(&mut self, rows: Option<&mut Vec<Key>>) -> Option<ParsedChange<'a>> {
        let (&flags, rest) = self.rest.split_first()?;
        if flags & REMOVAL != 0 {
            let age = self.context.removed_age.wrapping_add(unzigzag(self.number()? >> 1));
            self.context.removed_age = age;
            return Some(ParsedChange::Removal { age });
        }
        self.rest = rest;
        self.context.removed_age = self.context.removed_age.wrapping_add(1);
        let attempt = self.transaction(flags >> SOURCE_SHIFT & 0b111)?;
        if flags & STAGING_RECORD != 0 {
            return self.staging_record(flags, rows).map(ParsedChange::StagingRecord);
        }
        let row = match flags & OWN_ROW {
            0 => self.number().and_then(|number| self.row(number, &[]))?,
            _ => self.last_row_with(self.context.owner)?,
        };
        self.context.near = (row >> OWNER_SHIFT) as u64;
        let delay = if flags & DELAYED != 0 { self.number()? } else { 0 };
        let prepared = Timestamp(attempt.began.0.wrapping_add(delay));
        if flags & ADDS == 0 || self.context.row_length > MAX_SHORT_ROW_BYTES {
            return self.other_intent(flags, row, prepared).map(|()| ParsedChange::Intent);
        }
        let (row, row_length) = (row.to_be_bytes(), self.context.row_length as u8);
        Some(ParsedChange::Addition(Addition { row, row_length, prepared, delta: self.delta()? }))
    }

    #[cold]
    fn other_intent(&mut self, flags: u8, row: u128, prepared: Timestamp) -> Option<()> {
        let action = match flags & ADDS {
            0 => wire::take(&mut self.rest).ok()?,
            _ => Action::Add(self.delta()?),
        };
        self.intent = Some((self.spell_row(row), prepared, action));
        Some(())
    }

    fn spelled_change(&mut self) -> Option<LockChange> {
        let mut rows = Vec::new();
        let (row, prepared, action) = match self.change(Some(&mut rows))? {
            ParsedChange::Removal { age } => return Some(LockChange::Remove { age }),
            ParsedChange::StagingRecord(memo) => {
                let (attempt, memo) = (self.attempt(), memo.spell(self.context.owner));
                let id = self.ids.spell_last(self.context.owner);
                return Some(LockChange::Stage(id, StagingRecord { attempt, memo, rows }));
            }
            ParsedChange::Addition(it) => (Key::new(it.row()), it.prepared, Action::Add(it.delta)),
            ParsedChange::Intent => self.intent.take()?,
        };
        let intent = Intent { id: self.ids.spell_last(self.context.owner), prepared, action };
        Some(LockChange::AddIntent(self.attempt(), row, intent))
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        match self.rest.split_first()? {
            (&small @ ..0x80, rest) => {
                self.rest = rest;
                Some(small.into())
            }
            _ => varint::take(&mut self.rest),
        }
    }

    #[inline(always)]
    fn delta(&mut self) -> Option<i64> {
        varint::take_signed(&mut self.rest)
    }

    #[inline(always)]
    fn transaction(&mut self, source: u8) -> Option<Attempt> {
        if source == SAME_TRANSACTION {
            return self.context.attempt;
        }
        let owner = self.ids.read(&mut self.rest)?;
        let (source, change) =
            ((source != NEW_SOURCE).then_some(source.into()), unzigzag(self.number()?));
        let (began, incarnation) = match source {
            Some(source) => {
                let last: Option<Attempt> = self.context.sources[source];
                let Attempt { began, incarnation } = last?;
                (began.0.wrapping_add(change.wrapping_mul(SLOT.cast_unsigned())), incarnation)
            }
            None => {
                let incarnation = u32::from_le_bytes(self.rest.split_off(..4)?.try_into().ok()?);
                (self.context.last_began().wrapping_add(change), incarnation)
            }
        };
        let attempt = Attempt { began: Timestamp(began), incarnation };
        let rank = || self.ids.spell_last(owner).rank();
        self.context.note_transaction((owner, rank), attempt, source);
        Some(attempt)
    }

    #[inline(always)]
    fn staging_record(&mut self, flags: u8, mut rows: Option<&mut Vec<Key>>) -> Option<Memo<'a>> {
        let memo = self.memo()?;
        let mut count = match flags >> COUNT_SHIFT {
            0 => self.number()?,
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
            let number = self.number()?;
            match rows.as_mut().zip(spelled.as_ref()) {
                Some((rows, memo)) => {
                    let row = self.row(number, memo)?;
                    rows.push(self.spell_row(row));
                }
                // The short forms change nothing that a later row depends on.
                None if matches!(number % ROW_FORMS, NEAR | IN_MEMO) => {}
                None => _ = self.read_spelled_row(number / ROW_FORMS)?,
            }
        }
        Some(memo)
    }

    /// The rank of the row that begins with this number. The context has its length.
    #[inline(always)]
    fn row(&mut self, number: u64, memo: &[u8]) -> Option<u128> {
        match (number % ROW_FORMS, number / ROW_FORMS) {
            (NEAR, change) => self.last_row_with(self.context.near.wrapping_add(unzigzag(change))),
            (IN_MEMO, place) => self.last_row_with(varint::take(&mut memo.get(place as usize..)?)?),
            (_, lengths) => self.read_spelled_row(lengths),
        }
    }

    #[cold]
    fn read_spelled_row(&mut self, lengths: u64) -> Option<u128> {
        let row = spelled_key(self.context.row_rank, lengths as usize, &mut self.rest).ok()?;
        self.context.note_row(&row);
        self.spelled_row = row;
        Some(self.context.row_rank)
    }

    #[inline(always)]
    fn last_row_with(&self, owner: u64) -> Option<u128> {
        (self.context.row_length <= MAX_SHORT_ROW_BYTES).then(|| self.context.rank_with(owner))
    }

    /// The key of the row that was just read, given its rank.
    fn spell_row(&self, rank: u128) -> Key {
        let bytes = rank.to_be_bytes();
        bytes.get(..self.context.row_length).map_or_else(|| self.spelled_row.clone(), Key::new)
    }

    #[inline]
    fn memo(&mut self) -> Option<Memo<'a>> {
        let number = self.number()? as usize;
        let (bytes, place) = (self.rest.split_off(..number / CUT_PLACES)?, number % CUT_PLACES);
        let owner_place = (place != UNCUT).then_some(place as u8);
        (place == UNCUT || place <= bytes.len()).then_some(Memo { bytes, owner_place })
    }
}

/// Reads the rest of a key that begins as the one of this rank does.
pub(super) fn spelled_key(rank: u128, lengths: usize, bytes: &mut &[u8]) -> Result<Key, Malformed> {
    let shared = &rank.to_be_bytes()[..lengths % PREFIX_LIMIT];
    Ok(Key::concat(&[shared, wire::take_bytes(bytes, lengths / PREFIX_LIMIT)?]))
}
