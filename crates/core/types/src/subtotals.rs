//! A scan's sums for each of many numbered things, such as accounts, packed for a caller that joins them with others.
//!
//! A key's *number* is the eight bytes after its first, big-endian. Rows that share a number lie together, so a scan
//! adds them up as it passes, and sends a few bytes for each number however many rows it has.

use serde::{Deserialize, Serialize};

use crate::{
    Row, Value,
    wire::{self, Malformed},
};

/// A page is full once it has this many subtotals, or takes this much.
const MAX_SUBTOTALS: u32 = 8192;
const MAX_BYTES: usize = 256 << 10;

/// The rows that share a number. The next page of a scan may have more of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subtotal {
    /// The number.
    pub number: u64,
    /// The value of the first of them.
    pub value: Value,
    /// The sum of their counters.
    pub total: i128,
}

/// A page of subtotals, in order of key. Each is stored as its number's distance from the one before, its total, and
/// its value unless that is the same as before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtotals(Value);

impl Subtotals {
    /// How much room it takes.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Gives each subtotal to `take`, in order.
    pub fn unpack(&self, mut take: impl FnMut(Subtotal)) -> Result<(), Malformed> {
        let (mut rest, mut number, mut value) = (&self.0[..], 0u64, Value::default());
        while !rest.is_empty() {
            let (distance, total, other): (u64, i128, Option<Value>) = wire::take(&mut rest)?;
            (number, value) = (number.wrapping_add(distance), other.unwrap_or(value));
            take(Subtotal { number, value: value.clone(), total });
        }
        Ok(())
    }
}

/// Makes a page of [`Subtotals`] of the rows that a scan passes.
#[derive(Debug)]
pub struct SubtotalWriter {
    through: u32,
    packed: Vec<u8>,
    count: u32,
    /// The number and the value of the last that was packed.
    last: (u64, Value),
    open: Option<Subtotal>,
}

impl SubtotalWriter {
    /// It leaves out a row if its key goes on, after its number, with four bytes that are above `through`.
    pub fn new(through: u32) -> Self {
        Self { through, packed: Vec::new(), count: 0, last: Default::default(), open: None }
    }

    /// Takes in a row. One whose key is too short to have a number is left out.
    #[inline]
    pub fn add(&mut self, key: &[u8], row: &Row) {
        let Some(([_, number @ ..], rest)) = key.split_first_chunk::<9>() else { return };
        if rest.first_chunk().is_some_and(|next| u32::from_be_bytes(*next) > self.through) {
            return;
        }
        let (number, total) = (u64::from_be_bytes(*number), i128::from(row.total));
        match &mut self.open {
            Some(open) if open.number == number => open.total += total,
            _ => {
                self.pack_open();
                self.open = Some(Subtotal { number, value: row.value.clone(), total });
            }
        }
    }

    fn pack_open(&mut self) {
        let Some(Subtotal { number, value, total }) = self.open.take() else { return };
        let other = (value != self.last.1).then_some(&value);
        wire::append(&(number.wrapping_sub(self.last.0), total, other), &mut self.packed);
        (self.last, self.count) = ((number, value), self.count + 1);
    }

    /// Whether the scan must stop.
    pub fn is_full(&self) -> bool {
        self.count >= MAX_SUBTOTALS || self.packed.len() >= MAX_BYTES
    }

    /// The page.
    pub fn finish(mut self) -> Subtotals {
        self.pack_open();
        Subtotals(Value::new(&self.packed))
    }
}

#[test]
fn rows_are_summed_for_each_number_up_to_the_bound() {
    let mut writer = SubtotalWriter::new(5);
    let mut add = |number: u64, rest: &[u8], value: &[u8], total| {
        let key = [&[10], &number.to_be_bytes()[..], rest].concat();
        writer.add(&key, &Row::new(Value::new(value), total, 0));
    };
    add(0, &[], b"", -1);
    add(7, &[0, 0, 0, 4], b"a", i64::MAX);
    add(7, &[0, 0, 0, 5], b"b", i64::MAX);
    add(7, &[0, 0, 0, 6], b"c", 1);
    add(8, &[0, 0, 1, 0], b"a", 1);
    add(u64::MAX, &[9], b"a", 0);
    writer.add(&[11, 0], &Row::new(Value::default(), 1, 0));
    let mut all = Vec::new();
    writer.finish().unpack(|it| all.push((it.number, it.value.to_vec(), it.total))).unwrap();
    let twice = 2 * i128::from(i64::MAX);
    assert_eq!(all, [(0, vec![], -1), (7, b"a".into(), twice), (u64::MAX, b"a".into(), 0)]);
}
