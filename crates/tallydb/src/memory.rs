//! Keeping page faults away from the threads that commits wait for.
//!
//! A virtual machine's memory may not exist until it is first touched, and that has been measured
//! at 20 ms for each huge page. A stall makes queues grow, which touches more. So the process keeps
//! what it frees, and a thread of its own touches what the allocator will hand out next. Only a process
//! that has outgrown its limit gives its free memory back.
//!
//! A small node has no room for that, and takes the page faults.

#![allow(unsafe_code, reason = "the allocator and madvise have no safe interface")]

use std::{collections::BTreeSet, ffi::c_long, fs, ptr, thread, time::Duration};

use rustix::mm::{Advice, madvise};

/// The allocator takes memory from the system in aligned chunks of this size.
const CHUNK: usize = 32 << 20;
const HUGE_PAGE: usize = 2 << 20;
/// A process that has never been this large is doing too little to need any of this.
const SMALL: usize = 192 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// About what a flood can allocate before the next look.
const BURST: usize = 128 << 20;

/// Keeps freed memory for reuse. Call it before there are other threads.
pub fn keep_freed() {
    // If purging were turned off, the allocator would not note what it could give back when asked.
    const CENTURY_MS: c_long = 100 * 365 * 24 * 3600 * 1000;
    set_purge_delay(CENTURY_MS);
}

/// Gives freed memory back at once, and does without huge pages. Call it before there are other
/// threads. Part-used huge pages add about 60 MiB to a busy process of any size, and what a flood
/// frees between two looks adds more. Either is more than a small node's fifth.
pub fn keep_nothing_spare() {
    set_purge_delay(0);
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

fn set_purge_delay(ms: c_long) {
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: setting an option is only unsafe once there are other threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, ms) }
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
