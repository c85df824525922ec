//! Keeping page faults away from the threads that commits wait for.
//!
//! A virtual machine's memory may not exist until it is first touched, and that has been measured
//! at 20 ms for each huge page. A stall makes queues grow, which touches more. So the process never
//! gives memory back, and a thread of its own touches what the allocator will hand out next.

#![allow(unsafe_code, reason = "the allocator and madvise have no safe interface")]

use std::{collections::BTreeSet, ptr, thread, time::Duration};

use rustix::mm::{Advice, madvise};

/// The allocator takes memory from the system in aligned chunks of this size.
const CHUNK: usize = 32 << 20;
const HUGE_PAGE: usize = 2 << 20;
/// A process that has never been this large is doing too little to need any of this.
const SMALL: usize = 192 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Keeps freed memory for reuse. Call it before there are other threads.
pub fn keep_freed() {
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: setting an option is only unsafe once there are other threads.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) }
}

/// From now on, keeps about `bytes` of free memory touched.
pub fn keep_ready(bytes: usize) {
    let work = move || {
        let mut touched = BTreeSet::new();
        loop {
            thread::sleep(LOOK_EVERY);
            if peak_resident() >= SMALL {
                let next = next_chunks(bytes / CHUNK);
                next.into_iter().filter(|chunk| touched.insert(*chunk)).for_each(touch);
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(work).expect("cannot start a thread");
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
