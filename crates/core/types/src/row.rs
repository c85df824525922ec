//! Rows and their MVCC versions.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeTuple};

use crate::{Key, Reservations, Restraints, SmallBytes, Timestamp};

/// Bytes that mean something only to the schema that wrote them.
pub type Value = SmallBytes<22>;

/// A value and a bounded counter. Adding to the counter commutes; replacing the value does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// What conditions test, and what sums are grouped by.
    pub value: Value,
    /// The counter.
    pub total: i64,
    /// No subtraction may take the counter, less what is reserved, below this.
    pub minimum: i64,
    /// The parts of the counter that are set aside. It has the row's [restraints](Self::restraints) too.
    pub reserved: Reservations,
}

impl Row {
    /// A row with nothing reserved.
    #[inline]
    pub fn new(value: Value, total: i64, minimum: i64) -> Self {
        Self { value, total, minimum, reserved: Reservations::default() }
    }

    /// Its limits, and who may lift them or its freeze, if it has any of that.
    #[inline]
    pub fn restraints(&self) -> Option<&Restraints> {
        self.reserved.restraints().map(Arc::as_ref)
    }

    /// Replaces its restraints.
    pub fn restrain(&mut self, restraints: Restraints) {
        self.reserved.restrain((restraints != Restraints::default()).then(|| restraints.into()));
    }

    /// About how much room its value and its reservations take, by which pages are bounded.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.value.len() + self.reserved.bytes()
    }

    /// The counter, less what is reserved at `at`. The row must not have changed by then. `None` if that
    /// [needs an index](Head::needs_index).
    #[inline]
    pub fn unreserved(&self, at: Timestamp) -> Option<i128> {
        let reserved = self.reserved.at(at, None);
        reserved.is_exact.then(|| i128::from(self.total) - reserved.sum)
    }
}

/// Added to an encoded minimum to say that reservations follow. Few rows have reservations. The
/// other rows, which every transfer stores and sends many times, then spend no byte on saying that
/// they have none.
const HAS_RESERVATIONS: i128 = 1 << 64;

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_tuple(4)?;
        fields.serialize_element(&self.value)?;
        fields.serialize_element(&self.total)?;
        if self.reserved.is_empty() {
            fields.serialize_element(&self.minimum)?;
        } else {
            fields.serialize_element(&(i128::from(self.minimum) + HAS_RESERVATIONS))?;
            fields.serialize_element(&self.reserved)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Row;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a row")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Row, A::Error> {
                let malformed = || de::Error::custom("not a row");
                let value = fields.next_element()?.ok_or_else(malformed)?;
                let total = fields.next_element()?.ok_or_else(malformed)?;
                let marked: i128 = fields.next_element()?.ok_or_else(malformed)?;
                if let Ok(minimum) = marked.try_into() {
                    return Ok(Row::new(value, total, minimum));
                }
                let minimum = marked.saturating_sub(HAS_RESERVATIONS).try_into();
                let minimum = minimum.map_err(|_| malformed())?;
                let reserved = fields.next_element()?.ok_or_else(malformed)?;
                Ok(Row { value, total, minimum, reserved })
            }
        }

        deserializer.deserialize_tuple(4, Visitor)
    }
}

/// A row as of some timestamp. "The row's head" is the newest of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// When the row last changed; zero if it never existed.
    pub written: Timestamp,
    /// `None` if the row never existed, or was deleted. In the second case this is a tombstone.
    pub row: Option<Row>,
}

impl Head {
    /// Whether only a [`ReservationIndex`](crate::ReservationIndex) can tell what the row has reserved at `at`.
    #[inline]
    pub fn needs_index(&self, at: Timestamp) -> bool {
        let row = self.row.as_ref().filter(|row| row.reserved.is_summarized());
        row.is_some_and(|row| row.unreserved(at).is_none())
    }

    /// The most reservations that were in force when the row was written.
    pub fn max_reservations(&self) -> usize {
        self.row.as_ref().map_or(0, |row| row.reserved.at(self.written, None).count)
    }

    /// A moment up to `at` since which the row has not changed, whether by a write or because a
    /// reservation lapsed or a day ended. A read at `at` reveals that this moment has passed.
    #[inline]
    pub fn changed_by(&self, at: Timestamp) -> Timestamp {
        match &self.row {
            Some(row) if !row.reserved.is_empty() => {
                let reset = row.restraints().and_then(|it| it.reset_by(at)).unwrap_or_default();
                self.written.max(row.reserved.last_lapsed(at)).max(reset)
            }
            _ => self.written,
        }
    }
}

/// A row at one timestamp, and the writes that made it so. No two versions of a row share a
/// timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The row after the writes.
    pub head: Head,
    /// What the last write added to the counter.
    pub delta: i64,
    /// The id of the transaction that made the last write; `None` for a lone write.
    pub cause: Option<Key>,
    /// The `delta` and `cause` of each earlier write with the same timestamp, in the order applied.
    /// They come from an [`AddEach`](crate::Action::AddEach), or from a node that gave out a timestamp
    /// again, after an undetected rollback of its disk and its clock.
    pub tied: Vec<(i64, Option<Key>)>,
}

impl Version {
    /// The version that one write made.
    pub fn new(head: Head, delta: i64, cause: Option<Key>) -> Self {
        Self { head, delta, cause, tied: Vec::new() }
    }

    /// Combines this version with the `next` that the row got at the same timestamp.
    pub fn tied_with(mut self, mut next: Self) -> Self {
        assert!(self.head.written == next.head.written);
        self.tied.push((self.delta, self.cause));
        self.tied.append(&mut next.tied);
        Self { tied: self.tied, ..next }
    }

    /// About how much room its row and its tied writes take, by which pages are bounded.
    pub fn bytes(&self) -> usize {
        let tied =
            self.tied.iter().map(|it| size_of_val(it) + it.1.as_ref().map_or(0, |it| it.len()));
        self.head.row.as_ref().map_or(0, Row::bytes) + tied.sum::<usize>()
    }

    /// The `delta` and `cause` of each write, the last first.
    pub fn writes(&self) -> impl Iterator<Item = (i64, Option<&Key>)> {
        let tied = self.tied.iter().rev().map(|(delta, cause)| (*delta, cause.as_ref()));
        std::iter::once((self.delta, self.cause.as_ref())).chain(tied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Reservation, wire};

    #[test]
    fn only_a_row_with_reservations_spends_bytes_on_them() {
        for minimum in [i64::MIN, -1, 0, i64::MAX] {
            let mut row = Row::new(Value::new(b"v"), 7, minimum);
            assert_eq!(wire::encode(&row), wire::encode(&(&row.value, row.total, minimum)));
            assert_eq!(wire::decode::<Row>(&wire::encode(&row)).unwrap(), row);
            let reservation =
                Reservation { owner: 1, since: Timestamp(1), until: Timestamp(2), amount: 3 };
            row.reserved = Reservations::listing(vec![(reservation, 0)]);
            assert_eq!(wire::decode::<Row>(&wire::encode(&row)).unwrap(), row);
        }
    }
}
