//! The cache of filters, page indexes and rows' heads.
//!
//! Commits probe filters all the time, so a reader takes no lock: each filter sits in a [`Slot`] of its run, and
//! stays there for the run's life. To evict it, a [`sweep`](super::sweep) publishes a copy of the run without it,
//! as in read-copy-update. The memory is free once the last reader has dropped the old run.
//!
//! The filters of [indexes of ids](super::id_index) come first, up to three quarters of the memory. They are
//! *elastic*: with more ids in use, each id gets fewer bits. So a look-up grows dearer by degrees. A false
//! positive costs one read in any index, so the small indexes get more bits, as in Dayan, Athanassoulis and
//! Idreos, *Monkey* (2017).
//!
//! [Heads](super::heads) come last. They are made only while much of the rest is free, and are evicted before a
//! filter that was used as lately. So when they do not fit, they are not made again and again.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

use super::filter::Ribbon;

/// The sizes that a filter of ids can have. It lets through about 25% of new ids with 3 bits for each id,
/// and half as many with each further bit.
const MIN_BITS_PER_ID: usize = 3;
const MAX_BITS_PER_ID: usize = 12;
/// A slot is in use until nobody has wanted it for this many flushes.
const IN_USE_FOR: u8 = 8;

/// A count of bytes in memory.
#[derive(Clone, Debug, Default)]
pub struct Account(Arc<AtomicUsize>);

impl Account {
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge { account: self.clone(), bytes }
    }
}

/// Counts in an [`Account`] for as long as it lives.
#[derive(Debug)]
pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.0.fetch_sub(self.bytes, Relaxed);
    }
}

/// A place for a filter, a page index or a section's heads.
#[derive(Debug)]
pub struct Slot<T> {
    kept: OnceLock<(T, Option<Arc<Charge>>)>,
    /// How many flushes there have been since it was last wanted.
    age: AtomicU8,
}

impl<T> Default for Slot<T> {
    fn default() -> Self {
        Self { kept: OnceLock::new(), age: AtomicU8::new(u8::MAX) }
    }
}

/// What a sweep knows of a [`Slot`].
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// Zero if it is empty.
    pub bytes: usize,
    pub age: u8,
}

impl Usage {
    pub fn is_in_use(self) -> bool {
        self.age < IN_USE_FOR
    }

    /// The usage of something that is to be evicted before other things of its age.
    pub fn lesser(self) -> Self {
        Self { age: self.age.saturating_add(2), ..self }
    }
}

impl<T: Clone> Slot<T> {
    /// Its value, if it has one. Either way, it counts as wanted.
    #[inline]
    pub fn get(&self) -> Option<&T> {
        // Readers share the cache line, so they write to it only once.
        if self.age.load(Relaxed) != 0 {
            self.age.store(0, Relaxed);
        }
        self.peek()
    }

    /// The same, but it does not count as wanted.
    #[inline]
    pub fn peek(&self) -> Option<&T> {
        self.kept.get().map(|(value, _)| value)
    }

    /// Fills it, unless another thread has.
    pub fn keep(&self, value: T, charge: Option<Charge>) -> &T {
        &self.kept.get_or_init(|| (value, charge.map(Arc::new))).0
    }

    pub fn usage(&self) -> Usage {
        let charge = self.kept.get().and_then(|(_, charge)| charge.as_ref());
        Usage { bytes: charge.map_or(0, |it| it.bytes), age: self.age.load(Relaxed) }
    }

    pub fn grow_older(&self) {
        self.age.store(self.age.load(Relaxed).saturating_add(1), Relaxed);
    }

    /// A copy, which is empty if it has a value that `evicts` picks.
    pub fn copy_unless(&self, evicts: impl FnOnce(Usage) -> bool) -> Self {
        let usage = self.usage();
        let kept =
            if usage.bytes > 0 && evicts(usage) { OnceLock::new() } else { self.kept.clone() };
        Self { kept, age: AtomicU8::new(usage.age) }
    }
}

/// How large the filters of ids are to be.
#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    /// The size of the largest index's pages, and the bits for each id in that index's filters.
    largest: u64,
    bits_per_id: usize,
}

impl Sizing {
    /// The size of a filter for so many `ids`, in an index whose pages take `index_bytes`.
    pub fn filter_bytes(self, index_bytes: u64, ids: usize) -> usize {
        let halvings = (self.largest / index_bytes.max(1)).max(1).ilog2() as usize;
        Ribbon::bytes_for(ids, (self.bits_per_id + halvings).min(MAX_BITS_PER_ID))
    }
}

/// One engine's memory for filters, page indexes and heads.
pub struct Memory {
    max_bytes: usize,
    /// The filters of indexes of ids.
    pub id_filters: Account,
    /// Runs' filters and heads, and all page indexes.
    pub others: Account,
    /// Held while a filter of ids is made, which takes milliseconds.
    pub making_filter: Mutex<()>,
    /// Whether there has been a flush since the last sweep.
    pub has_flushed: AtomicBool,
    /// For the sections that the last sweep found in use: their filters' sizes, and the sum of those.
    sizing: Mutex<Sizing>,
    wanted_bytes: AtomicUsize,
}

impl Memory {
    pub fn new(max_bytes: usize) -> Self {
        let (id_filters, others, making_filter, has_flushed, wanted_bytes) = Default::default();
        let sizing = Mutex::new(Sizing { largest: 0, bits_per_id: MAX_BITS_PER_ID });
        Self { max_bytes, id_filters, others, making_filter, has_flushed, sizing, wanted_bytes }
    }

    /// Picks the largest filters that fit. It takes the size of each index's pages, and its ids in use.
    pub fn resize_for(&self, indexes: &[(u64, usize)]) {
        let largest = indexes.iter().map(|(bytes, _)| *bytes).max().unwrap_or(0);
        let total = |sizing: Sizing| {
            indexes.iter().map(|it| sizing.filter_bytes(it.0, it.1)).sum::<usize>()
        };
        let mut sizing = Sizing { largest, bits_per_id: MAX_BITS_PER_ID };
        while sizing.bits_per_id > MIN_BITS_PER_ID && total(sizing) > self.max_id_filter_bytes() {
            sizing.bits_per_id -= 1;
        }
        *self.sizing.lock() = sizing;
        self.wanted_bytes.store(total(sizing), Relaxed);
    }

    pub fn sizing(&self) -> Sizing {
        *self.sizing.lock()
    }

    pub fn max_id_filter_bytes(&self) -> usize {
        self.max_bytes / 4 * 3
    }

    /// What the filters of ids leave, once all that are in use have been made.
    pub fn max_other_bytes(&self) -> usize {
        let wanted = self.wanted_bytes.load(Relaxed);
        let reserved = wanted.min(self.max_id_filter_bytes()).max(self.id_filters.bytes());
        self.max_bytes.saturating_sub(reserved)
    }

    pub fn has_room_for_id_filter(&self) -> bool {
        let bytes = self.id_filters.bytes();
        bytes < self.max_id_filter_bytes() && bytes + self.others.bytes() < self.max_bytes
    }

    pub fn has_room_for_other(&self) -> bool {
        self.others.bytes() < self.max_other_bytes()
    }

    /// For heads that loads of rows have asked for.
    pub fn has_room_for_heads(&self, bytes: usize) -> bool {
        self.others.bytes() + bytes < self.max_other_bytes() / 4 * 3
    }

    /// For the heads that a flush makes, most of which no load will need.
    pub fn has_room_for_new_heads(&self, bytes: usize) -> bool {
        self.others.bytes() + bytes < self.max_other_bytes() / 2
    }
}
