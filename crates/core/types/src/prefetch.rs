//! Software prefetching: asking the processor for memory that will soon be used.
//!
//! The node's thread mostly waits for memory. A cache miss that is waited for costs over ten times
//! as much as one that overlaps with others, and unlike a load, a prefetch is never waited for.

use crate::{DataRequest, ProtocolRequest, Request};

const CACHE_LINE: usize = 64;
/// Operations are prefetched for this many transactions at once, and only so many for each.
const MAX_TRANSACTIONS: usize = 32;
const MAX_OPS: usize = 4;

/// Starts bringing all of `value` into the processor's cache, and does nothing else.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let bytes = size_of_val(value);
    for line in 0..bytes.div_ceil(CACHE_LINE) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE));
    }
    if align_of_val(value) < CACHE_LINE {
        prefetch_line(start.wrapping_add(bytes.saturating_sub(1)));
    }
}

/// Prefetches the room that the next pushes to `list` will fill. A store that misses the cache
/// holds up all later stores, and soon the whole processor.
#[inline]
pub fn prefetch_spare<T>(list: &mut Vec<T>) {
    let spare = list.spare_capacity_mut();
    let next = &spare[..spare.len().min((4 * CACHE_LINE).div_ceil(size_of::<T>()))];
    prefetch_for_writing(next.as_ptr().addr(), size_of_val(next));
}

/// The same for a ring, given its `last` item. It is a wasted guess if the ring is about to wrap round.
#[inline]
pub fn prefetch_after<T>(last: Option<&T>) {
    if let Some(last) = last {
        let end = std::ptr::from_ref(last).wrapping_add(1).addr();
        prefetch_for_writing(end, 2 * size_of::<T>());
    }
}

/// Prefetches the transactions and the operations that a group of requests point to.
pub fn prefetch_requests<'a>(requests: impl Iterator<Item = &'a Request>) {
    let mut transactions = [None; MAX_TRANSACTIONS];
    let mut places = transactions.iter_mut();
    for request in requests {
        match request {
            Request::Data(DataRequest::Commit(transaction)) => {
                prefetch(&**transaction);
                places.next().into_iter().for_each(|place| *place = Some(transaction));
            }
            Request::Protocol(ProtocolRequest::Prepare { ranked, .. }) => prefetch(&**ranked),
            _ => {}
        }
    }
    for transaction in transactions.into_iter().map_while(|it| it) {
        transaction.ops.iter().take(MAX_OPS).for_each(prefetch);
    }
}

/// Prefetches `bytes` at `address`, and also takes them from other cores' caches, as a write would have to.
#[inline]
pub fn prefetch_for_writing(address: usize, bytes: usize) {
    let lines = address / CACHE_LINE..address.wrapping_add(bytes).div_ceil(CACHE_LINE);
    lines.for_each(|line| own_line(line.wrapping_mul(CACHE_LINE)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "stable Rust has no safe prefetch; see journal/memory-layout.md")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, which is only a hint and cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "likewise, and its intrinsic needs a target feature")]
#[inline]
fn own_line(address: usize) {
    // SAFETY: it is only a hint, and cannot fault. Intel's processors from 2006 to 2014 ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nomem, nostack, preserves_flags))
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn own_line(_: usize) {}
