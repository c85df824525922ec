//! Keeping page faults away from the threads that commits wait for.
//!
//! A virtual machine's memory may not exist until it is first touched, and that has been measured
//! at 20 ms for each huge page. A stall makes queues grow, which touches more. So the process keeps
//! what it frees, and a thread of its own touches what the allocator will hand out next. Only a process
//! that has outgrown its limit gives its free memory back.
//!
//! A small node has no room for that, and takes the page faults. Here a node with an archive counts as small too, unless
//! it is very large, since it has so many threads.

#![allow(unsafe_code, reason = "the allocator and madvise have no safe interface")]

mod magazines;

use std::{
    alloc::{GlobalAlloc, Layout},
    collections::BTreeSet,
    ffi::c_long,
    fs, ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use libmimalloc_sys::mi_option_t;
use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

use self::magazines::SizeClass;

/// The allocator takes memory from the system in aligned chunks of this size.
const CHUNK: usize = 32 << 20;
const HUGE_PAGE: usize = 2 << 20;
/// A process that has never been this large is doing too little to need any of this.
const SMALL: usize = 192 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// About what a flood can allocate before the next look.
const BURST: usize = 128 << 20;

/// On a small node, a block of this size or more is given back to the system as soon as it is freed.
/// Mimalloc would put it in its largest pages. One value is smaller, which matters: page faults for
/// each would make reading many of them three times as slow.
const MIN_UNSHARED_BYTES: usize = (80 << 10) + 1;
/// Mimalloc gives a block of this size or more a page to itself.
const OWN_PAGE_BYTES: usize = (512 << 10) + 1;

/// Every block of mimalloc's is aligned to a word. Asking for that would take its slow path for any size
/// that is not a power of two, and get a larger block.
const LEAST_ALIGNMENT: usize = size_of::<usize>();

// Places in `mi_option_e`, in mimalloc.h.
const PURGE_DELAY: mi_option_t = 15;
const GENERIC_COLLECT: mi_option_t = 34;
const PAGE_FULL_RETAIN: mi_option_t = 36;

static KEEPS_NOTHING_SPARE: AtomicBool = AtomicBool::new(false);

/// Mimalloc, with [`magazines`] of small blocks. A small node keeps none, and its large blocks share no pages.
///
/// Mimalloc's pages have up to 4 MiB, and each thread has its own for each size of block. It gives a
/// page back only when that is wholly free, and a flood of large values leaves many part used. So a
/// small node asks for enough to get a page for each block, and never touches the excess, which
/// therefore takes addresses but no memory.
pub struct Allocator;

#[inline]
fn is_unshared(size: usize) -> bool {
    size >= MIN_UNSHARED_BYTES && KEEPS_NOTHING_SPARE.load(Relaxed)
}

#[inline]
fn class_of(size: usize, layout: Layout) -> Option<SizeClass> {
    SizeClass::of(size).filter(|_| layout.align() <= LEAST_ALIGNMENT)
}

// SAFETY: every block comes from mimalloc, with at least the size and the alignment that were asked
// for. Mimalloc frees and resizes a block by its address, whatever size it is told that it had. A block whose
// layout has a class always comes from that class.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, mut layout: Layout) -> *mut u8 {
        if let Some(class) = class_of(layout.size(), layout) {
            return class.allocate();
        }
        if is_unshared(layout.size()) {
            let padded = Layout::from_size_align(layout.size().max(OWN_PAGE_BYTES), layout.align());
            layout = padded.unwrap_or(layout);
        }
        // SAFETY: the size is not zero, as the caller has promised.
        unsafe {
            if layout.align() <= LEAST_ALIGNMENT {
                libmimalloc_sys::mi_malloc(layout.size()).cast()
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block is mimalloc's, and of its layout's class.
        unsafe {
            match class_of(layout.size(), layout) {
                Some(class) if !KEEPS_NOTHING_SPARE.load(Relaxed) => class.free(block),
                _ => MiMalloc.dealloc(block, layout),
            }
        }
    }

    /// Mimalloc would write zeros to the excess too. Few blocks are asked for in this way, so they
    /// share pages.
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout.size(), layout) else {
            // SAFETY: the caller has promised the same.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        };
        let block = class.allocate();
        if !block.is_null() {
            // SAFETY: the block has room for that much.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let classes = [layout.size(), size].map(|size| class_of(size, layout));
        // SAFETY: the caller has promised that the block has `layout`, and that `size` is valid for
        // its alignment. The new block is another, and both have room for what is copied.
        unsafe {
            match classes {
                [Some(old), Some(new)] if old == new => return block,
                [Some(_), _] | [_, Some(_)] => {}
                // Mimalloc would copy the excess too.
                _ if is_unshared(size) => {
                    if size > layout.size() && size <= libmimalloc_sys::mi_usable_size(block.cast())
                    {
                        return block;
                    }
                }
                _ if layout.align() <= LEAST_ALIGNMENT => {
                    return libmimalloc_sys::mi_realloc(block.cast(), size).cast();
                }
                _ => return MiMalloc.realloc(block, layout, size),
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                ptr::copy_nonoverlapping(block, new, layout.size().min(size));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

/// Keeps freed memory for reuse. Call it before there are other threads.
pub fn keep_freed() {
    // If purging were turned off, the allocator would not note what it could give back when asked.
    const CENTURY_MS: c_long = 100 * 365 * 24 * 3600 * 1000;
    set_option(PURGE_DELAY, CENTURY_MS);
}

/// Gives freed memory back at once, and does without huge pages. Call it before there are other
/// threads. Part-used huge pages add about 60 MiB to a busy process of any size, and what a flood
/// frees between two looks adds more. Either is more than a small node's fifth.
pub fn keep_nothing_spare() {
    set_option(PURGE_DELAY, 0);
    // Each thread soon gives up the pages that it has emptied, or filled.
    set_option(GENERIC_COLLECT, 100);
    set_option(PAGE_FULL_RETAIN, 0);
    KEEPS_NOTHING_SPARE.store(true, Relaxed);
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

fn set_option(option: mi_option_t, value: c_long) {
    // SAFETY: setting an option is only unsafe once there are other threads.
    unsafe { libmimalloc_sys::mi_option_set(option, value) }
}

/// The size beyond which a node that aims for `bytes` gives its free memory back. A node has a fifth
/// more than it aims for, and this leaves room within that for a burst.
pub fn limit_for(bytes: usize) -> usize {
    (bytes + bytes / 5).saturating_sub(BURST).clamp(bytes / 8 * 7, bytes / 8 * 9)
}

/// From now on, keeps about `bytes` of free memory touched, as far as the process stays within
/// `limit` bytes. Beyond that it gives free memory back.
pub fn keep_ready(bytes: usize, limit: usize) {
    let work = move || {
        let mut touched = BTreeSet::new();
        loop {
            thread::sleep(LOOK_EVERY);
            let resident = anonymous_resident();
            if resident > limit {
                give_back();
                touched.clear();
            } else if peak_resident() >= SMALL && resident + bytes <= limit {
                let next = next_chunks(bytes / CHUNK);
                next.into_iter().filter(|chunk| touched.insert(*chunk)).for_each(touch);
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(work).expect("cannot start a thread");
}

/// The bytes that the process has in memory, other than those of files. Zero if they cannot be read.
fn anonymous_resident() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    line.and_then(|line| line.trim_end_matches("kB").trim().parse::<usize>().ok()).unwrap_or(0)
        << 10
}

fn give_back() {
    // SAFETY: it releases only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

fn peak_resident() -> usize {
    let (mut peak, no) = (0, ptr::null_mut());
    // SAFETY: it writes only through the pointers that are not null.
    unsafe { libmimalloc_sys::mi_process_info(no, no, no, no, &raw mut peak, no, no, no) };
    peak
}

/// The addresses of the first free chunks, found by taking them and giving them straight back.
fn next_chunks(count: usize) -> Vec<usize> {
    let blocks: Vec<Vec<u8>> = (0..count).map(|_| Vec::with_capacity(CHUNK - HUGE_PAGE)).collect();
    blocks.iter().map(|block| block.as_ptr().addr() / CHUNK * CHUNK).collect()
}

fn touch(chunk: usize) {
    // In small steps, since each holds up any thread that maps memory.
    for page in (chunk..chunk + CHUNK).step_by(HUGE_PAGE) {
        let page = ptr::without_provenance_mut(page);
        // SAFETY: this advice changes no contents, whoever owns the memory by now, and fails
        // harmlessly if nobody does.
        let _ = unsafe { madvise(page, HUGE_PAGE, Advice::LinuxPopulateWrite) };
    }
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use super::*;

    /// The settings are for a whole process, so the test runs itself again with this set.
    const IS_ALONE: &str = "MEMORY_TEST_IS_ALONE";

    #[test]
    fn a_small_node_gives_back_a_large_block_though_its_neighbours_are_in_use() {
        if env::var_os(IS_ALONE).is_none() {
            let mut again = Command::new(env::current_exe().unwrap());
            again.args([thread::current().name().unwrap(), "--exact"]).env(IS_ALONE, "1");
            let output = again.output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        keep_nothing_spare();
        let before = anonymous_resident();
        let grown = |_| {
            let mut block = Vec::new();
            (0..100).for_each(|byte| block.extend([byte; 1000]));
            block
        };
        let blocks: Vec<Vec<u8>> = (0..1000).map(grown).collect();
        let kept: Vec<_> = blocks.into_iter().step_by(10).collect();
        let held = anonymous_resident().saturating_sub(before);
        assert!(held < 30_000_000, "blocks of 10 MB together hold {held} bytes");
        assert!(kept.iter().all(|block| *block == grown(0)));
    }
}
