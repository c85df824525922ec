//! A cache of small blocks for each thread, in front of mimalloc: the *magazines* of Bonwick and Adams,
//! "Magazines and Vmem" (2001).
//!
//! A node is a pipeline, so most blocks are freed by another thread than the one that allocated them.
//! Mimalloc sends such a block back to its owner in a linked list. The owner then follows the links one by
//! one, and each is in another core's cache.
//!
//! Here a thread keeps what it frees, in an array of addresses, and uses that first. A thread with too many
//! puts a *magazine* of them in a shared *depot*, where a thread with none finds it. Neither touches the blocks.
//! Nobody waits for the depot: if it is locked, full or empty, mimalloc serves instead.

use std::{cell::Cell, ptr, sync::Mutex};

use libmimalloc_sys::{mi_free, mi_malloc};
use tally_types::prefetch_for_writing;

/// Larger blocks are too few to matter.
const MAX_BYTES: usize = 8 << 10;
const STEP_BYTES: usize = 16;
/// These are mimalloc's sizes too, so rounding up to one wastes no more than it would.
const SIZES: [usize; 32] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024,
    1280, 1536, 1792, 2048, 2560, 3072, 3584, 4096, 5120, 6144, 7168, MAX_BYTES,
];
/// A magazine has this many blocks, or fewer if they are large. A thread keeps up to two magazines of
/// each size, which is under 1 MiB in all.
const MAGAZINE_BLOCKS: usize = 32;
const MAGAZINE_BYTES: usize = 16 << 10;
/// What the depot keeps of each size, which is under 32 MiB in all.
const DEPOT_BLOCKS: usize = 8192;
const DEPOT_BYTES: usize = 1 << 20;
/// A block is prefetched this many allocations before it is used, and only this much of it.
const PREFETCH_AHEAD: usize = 2;
const PREFETCH_BYTES: usize = 256;

/// A block's address, with its provenance exposed.
type Address = usize;

/// One of [`SIZES`]. Every block of a class is mimalloc's, and has at least that size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SizeClass(u8);

/// The free blocks of one class that one thread has.
struct Stack {
    len: Cell<usize>,
    /// After the depot had nothing, this many blocks come from mimalloc before it is tried again.
    until_next_try: Cell<usize>,
    blocks: [Cell<Address>; 2 * MAGAZINE_BLOCKS],
}

struct ThreadCache([Stack; SIZES.len()]);

#[repr(align(64))]
struct Depot {
    len: usize,
    blocks: [Address; DEPOT_BLOCKS],
}

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { Stack::new() }; _]) };
}

static DEPOTS: [Mutex<Depot>; SIZES.len()] =
    [const { Mutex::new(Depot { len: 0, blocks: [0; _] }) }; _];

impl SizeClass {
    /// The smallest that has room for `bytes`, if any has.
    #[inline]
    pub fn of(bytes: usize) -> Option<Self> {
        const BY_STEPS: [SizeClass; MAX_BYTES / STEP_BYTES + 1] = {
            let (mut classes, mut steps, mut class) = ([SizeClass(0); _], 0, 0);
            while steps * STEP_BYTES <= MAX_BYTES {
                class += (SIZES[class] < steps * STEP_BYTES) as usize;
                classes[steps] = SizeClass(class as u8);
                steps += 1;
            }
            classes
        };
        BY_STEPS.get(bytes.div_ceil(STEP_BYTES)).copied()
    }

    #[inline]
    pub fn bytes(self) -> usize {
        SIZES[self.index()]
    }

    /// The blocks in one of its magazines.
    #[inline]
    fn magazine(self) -> usize {
        const BLOCKS: [usize; SIZES.len()] = {
            let (mut blocks, mut class) = ([MAGAZINE_BLOCKS; _], SIZES.len() - 1);
            while SIZES[class] * MAGAZINE_BLOCKS > MAGAZINE_BYTES {
                blocks[class] = MAGAZINE_BYTES / SIZES[class];
                class -= 1;
            }
            blocks
        };
        BLOCKS[self.index()]
    }

    #[inline]
    fn index(self) -> usize {
        self.0.into()
    }

    /// A block of this class, or null if there is no memory.
    #[inline]
    pub fn allocate(self) -> *mut u8 {
        match CACHE.try_with(|cache| cache.0[self.index()].pop(self)) {
            Ok(Some(block)) => ptr::with_exposed_provenance_mut(block),
            // SAFETY: any size may be asked for.
            _ => unsafe { mi_malloc(self.bytes()).cast() },
        }
    }

    /// # Safety
    ///
    /// The block must be of this class, and must not be used again.
    #[inline]
    pub unsafe fn free(self, block: *mut u8) {
        let block = block.expose_provenance();
        if CACHE.try_with(|cache| cache.0[self.index()].push(block, self)).is_err() {
            release(block);
        }
    }
}

impl Stack {
    const fn new() -> Self {
        Self {
            len: Cell::new(0),
            until_next_try: Cell::new(0),
            blocks: [const { Cell::new(0) }; _],
        }
    }

    #[inline]
    fn pop(&self, class: SizeClass) -> Option<Address> {
        if self.len.get() == 0 {
            self.take_magazine(class);
        }
        let top = self.len.get().checked_sub(1)?;
        self.len.set(top);
        self.prefetch(top.saturating_sub(PREFETCH_AHEAD), class);
        Some(self.blocks[top].get())
    }

    #[inline]
    fn push(&self, block: Address, class: SizeClass) {
        if self.len.get() == 2 * class.magazine() {
            self.give_magazine(class);
        }
        self.blocks[self.len.replace(self.len.get() + 1)].set(block);
    }

    #[inline]
    fn prefetch(&self, place: usize, class: SizeClass) {
        prefetch_for_writing(self.blocks[place].get(), class.bytes().min(PREFETCH_BYTES));
    }

    /// Fills an empty stack from the depot, if it can.
    #[inline(never)]
    fn take_magazine(&self, class: SizeClass) {
        if let Some(left) = self.until_next_try.get().checked_sub(1) {
            return self.until_next_try.set(left);
        }
        let Some(mut depot) = DEPOTS[class.index()].try_lock().ok().filter(|it| it.len > 0) else {
            return self.until_next_try.set(class.magazine());
        };
        depot.len -= class.magazine();
        let magazine = &depot.blocks[depot.len..][..class.magazine()];
        self.blocks.iter().zip(magazine).for_each(|(to, block)| to.set(*block));
        drop(depot);
        self.len.set(class.magazine());
        (0..class.magazine())
            .rev()
            .take(PREFETCH_AHEAD)
            .for_each(|place| self.prefetch(place, class));
    }

    /// Gives up the older half of a full stack.
    #[inline(never)]
    fn give_magazine(&self, class: SizeClass) {
        let (older, newer) = self.blocks.split_at(class.magazine());
        let magazine = older.iter().zip(newer).map(|(older, newer)| older.replace(newer.get()));
        self.len.set(class.magazine());
        let has_room = |depot: &Depot| {
            depot.len + class.magazine() <= DEPOT_BLOCKS && depot.len * class.bytes() < DEPOT_BYTES
        };
        match DEPOTS[class.index()].try_lock().ok().filter(|it| has_room(it)).as_deref_mut() {
            Some(Depot { len, blocks }) => {
                magazine.zip(&mut blocks[*len..]).for_each(|(block, to)| *to = block);
                *len += class.magazine();
            }
            None => magazine.for_each(release),
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for stack in &self.0 {
            stack.blocks[..stack.len.take()].iter().map(Cell::get).for_each(release);
        }
    }
}

/// Gives mimalloc a block that [`SizeClass::free`] was given, and that nothing else lists.
fn release(block: Address) {
    // SAFETY: the caller of `free` has promised that the block is mimalloc's, and unused.
    unsafe { mi_free(ptr::with_exposed_provenance_mut(block)) }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_with_room_for_it() {
        for bytes in 0..2 * MAX_BYTES {
            let smallest = SIZES.into_iter().find(|size| *size >= bytes);
            assert_eq!(SizeClass::of(bytes).map(SizeClass::bytes), smallest);
        }
    }

    /// The test program has the allocator too. A block that was given out twice, or in too large a class,
    /// would have another's bytes.
    #[test]
    fn blocks_keep_their_bytes_as_they_change_size_and_pass_between_threads() {
        let (sender, blocks) = mpsc::sync_channel::<Vec<u8>>(3 * DEPOT_BLOCKS);
        for (first, sender) in vec![sender; 4].into_iter().enumerate() {
            thread::spawn(move || {
                for number in (first..100_000).step_by(4) {
                    let mut block = vec![0; 1 + number * 7 % 1200];
                    assert!(block.iter().all(|byte| *byte == 0));
                    block.fill(number as u8 | 1);
                    sender.send(block).unwrap();
                }
            });
        }
        let is_whole = |block: &[u8]| block.iter().all(|byte| *byte == block[0] && byte % 2 == 1);
        let resized = blocks.iter().enumerate().map(|(number, mut block)| {
            assert!(is_whole(&block));
            block.resize(1 + number * 13 % (MAX_BYTES + 1000), block[0]);
            block.into_boxed_slice()
        });
        assert_eq!(resized.filter(|block| is_whole(block)).count(), 100_000);
    }
}
