//! Range ids, reserved in blocks so that no two directory leaders ever hand out the same id.
//!
//! Blocks come from a stored counter, which holds whatever the clocks say. But the counter goes back
//! if the directory's range does, so a directory leader also starts no lower than the time in
//! microseconds. A block is about a millisecond long, and takes longer than that to reserve and to
//! use, so the counter never outruns the clock. Ids stay below 2⁵³, and so are exact in JSON.

use std::ops::Range;

use tally_types::{Failure, RangeId, Refusal, Request, Response, Timestamp, Value, wire};

use crate::store::{Slot, compare_and_set};

const BLOCK_SIZE: u64 = 1024;

/// This directory leader's unused ids, and its view of the stored counter that they come from.
#[derive(Debug, Default)]
pub struct Ids {
    block: Range<u64>,
    /// What the counter was last seen to hold: the first id that nobody has reserved.
    counter: Option<u64>,
    /// No block starts below this.
    floor: u64,
    /// The block that is being reserved.
    asking: Option<Range<u64>>,
}

impl Ids {
    /// An id that has never been handed out, unless a block must be reserved first. `highest` is
    /// the highest that any range is known to have.
    pub fn take(&mut self, highest: RangeId) -> Option<RangeId> {
        self.floor = self.floor.max(highest.0 + 1);
        self.block.start = self.block.start.max(self.floor);
        self.block.next().map(RangeId)
    }

    /// The write that reserves the next block, if one is needed and none is under way. `began`
    /// is a time after this directory leader began.
    pub fn poll(&mut self, began: Timestamp) -> Option<Request> {
        if self.asking.is_some() || !self.block.is_empty() {
            return None;
        }
        let first = self.counter.unwrap_or(RangeId::FIRST_DATA.0 + 1);
        let first = first.max(self.floor).max((began - Timestamp::ZERO).as_micros() as u64);
        let end = self.asking.insert(first..first + BLOCK_SIZE).end;
        let encode = |id: u64| Value::new(&wire::encode(&id));
        Some(compare_and_set(Slot::Counter, self.counter.map(encode), Some(encode(end))))
    }

    /// Takes the result of the write that `poll` returned.
    pub fn finished(&mut self, result: Result<Response, Failure>) {
        let Some(wanted) = self.asking.take() else { return };
        let Ok(Response::Written { refusal, .. }) = result else { return };
        match refusal {
            None => {
                self.block = wanted;
                self.counter = Some(self.block.end);
            }
            // Even if the counter holds just what we wrote, another directory leader may have put
            // it there, and not our own first try. So the block goes unused.
            Some(Refusal::Mismatch { value, .. }) => {
                self.counter = Some(wire::decode(&value).expect("the counter holds an id"));
            }
            Some(refusal) => panic!("the counter of range ids is gone: {refusal:?}"),
        }
    }
}
