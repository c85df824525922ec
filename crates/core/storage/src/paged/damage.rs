//! Where the engine has met blocks that it cannot read.
//!
//! A bad block fails the reads that need it, and nothing else. The engine notes a position that such
//! a read was at, and compacts no partition that has one. Its owner repairs the damage by clearing a
//! span round that position, or by installing a snapshot over it. If the block reaches further, the
//! next read of it notes another position.
//!
//! None of this is stored. After a restart, the damage is found again when it is read again.

use std::{
    borrow::Cow,
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tally_types::{Position, Span, testhooks::reached};

use super::layout::Layout;
use crate::Error;

/// Only the newest positions are kept.
const MAX_POSITIONS: usize = 256;

#[derive(Default)]
pub struct Damage {
    positions: Mutex<VecDeque<Position>>,
    noted: AtomicU64,
}

impl Damage {
    /// Takes the error of a read that was at `position`.
    pub fn note(&self, error: &Error, position: &Position) {
        self.noted.fetch_add(error.is_damage().into(), Relaxed);
        let mut known = self.positions.lock();
        if error.is_damage() && !known.contains(position) {
            reached("damaged block read");
            known.truncate(MAX_POSITIONS - 1);
            known.push_front(position.clone());
        }
    }

    /// How many reads have met damage.
    pub fn noted(&self) -> u64 {
        self.noted.load(Relaxed)
    }

    /// Notes that `span` no longer has any of the blocks that it had.
    pub fn forget(&self, span: &Span) {
        self.positions.lock().retain(|position| !span.contains(position));
    }

    pub fn positions(&self) -> Vec<Position> {
        self.positions.lock().iter().cloned().collect()
    }

    /// `layout`, with no runs in the partitions that are damaged.
    pub fn leave_out<'a>(&self, layout: &'a Layout) -> Cow<'a, Layout> {
        let mut sound = Cow::Borrowed(layout);
        for position in self.positions() {
            let partitions = sound.to_mut().partitions_mut().iter_mut();
            partitions.filter(|it| it.span.contains(&position)).for_each(|it| it.runs.clear());
        }
        sound
    }
}
