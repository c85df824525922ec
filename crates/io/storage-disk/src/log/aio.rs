//! Writing to several files at once from one thread, with Linux's asynchronous I/O (`io_submit(2)`).
//!
//! The thread sleeps once for all of them. Unlike io_uring, these calls are allowed in containers by
//! default. Where they are not, the files are written one after the other.

#![allow(unsafe_code, reason = "the calls have no safe interface")]

use std::{
    fs::File,
    io::{Error, ErrorKind},
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr,
};

use libc::{SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_long, c_ulong, syscall};
use parking_lot::Mutex;

const MAX_FILES: usize = 2;
const IOCB_CMD_PWRITE: u16 = 1;

/// The kernel's `struct iocb`. The two fields that trade places on a big-endian machine are both zero.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Request {
    data: u64,
    key_and_flags: u64,
    operation: u16,
    priority: i16,
    file: u32,
    buffer: u64,
    bytes: u64,
    offset: u64,
    unused: [u64; 2],
}

/// The kernel's `struct io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    unused: i64,
}

/// The contexts with nothing under way. They are never destroyed, which takes tens of milliseconds.
static IDLE: Mutex<Vec<c_ulong>> = Mutex::new(Vec::new());

fn new_context() -> Option<c_ulong> {
    let mut context: c_ulong = 0;
    // SAFETY: the kernel writes one word, to `context`.
    (unsafe { syscall(SYS_io_setup, MAX_FILES as c_long, &raw mut context) } == 0)
        .then_some(context)
}

/// Writes `bytes` to each file. A failure comes with the position of its file.
pub fn write_all<'a>(
    files: impl Iterator<Item = &'a File> + Clone,
    bytes: &[u8],
    offset: u64,
) -> Result<(), (usize, Error)> {
    let (mut written, idle) = ([0; MAX_FILES], IDLE.lock().pop());
    if let Some(context) = idle.or_else(new_context) {
        let submitted = submit(context, files.clone(), bytes, offset);
        IDLE.lock().push(context);
        written = submitted?;
    }
    for (which, file) in files.enumerate() {
        let (rest, offset) = (&bytes[written[which]..], offset + written[which] as u64);
        file.write_all_at(rest, offset).map_err(|error| (which, error))?;
    }
    Ok(())
}

/// Returns how much each file has taken. Nothing is under way by then, even after a failure.
fn submit<'a>(
    context: c_ulong,
    files: impl Iterator<Item = &'a File>,
    bytes: &[u8],
    offset: u64,
) -> Result<[usize; MAX_FILES], (usize, Error)> {
    let (mut requests, mut count) = ([Request::default(); MAX_FILES], 0);
    for file in files {
        requests[count] = Request {
            data: count as u64,
            operation: IOCB_CMD_PWRITE,
            file: file.as_raw_fd() as u32,
            buffer: bytes.as_ptr().expose_provenance() as u64,
            bytes: bytes.len() as u64,
            offset,
            ..Request::default()
        };
        count += 1;
    }
    let mut pointers = requests.each_mut().map(ptr::from_mut);
    // SAFETY: the first `count` requests are valid. The kernel only reads `bytes`, and this function
    // neither returns nor unwinds until it has done so.
    let submitted = unsafe { syscall(SYS_io_submit, context, count, pointers.as_mut_ptr()) };
    let submitted = match usize::try_from(submitted).map_err(|_| Error::last_os_error()) {
        Err(error) if error.kind() != ErrorKind::WouldBlock => return Err((0, error)),
        submitted => submitted.unwrap_or(0),
    };
    let (mut events, mut ended) = ([Event::default(); MAX_FILES], 0);
    while ended < submitted {
        let (left, forever) = (&mut events[ended..submitted], ptr::null::<libc::timespec>());
        let (count, room) = (left.len(), left.as_mut_ptr());
        // SAFETY: `room` has `count` events.
        let reaped = unsafe { syscall(SYS_io_getevents, context, count, count, room, forever) };
        match usize::try_from(reaped) {
            Ok(reaped) => ended += reaped,
            Err(_) if Error::last_os_error().kind() == ErrorKind::Interrupted => {}
            Err(_) => std::process::abort(),
        }
    }
    let mut written = [0; MAX_FILES];
    for Event { data, result, .. } in &events[..submitted] {
        let failure = |_| (*data as usize, Error::from_raw_os_error(-*result as i32));
        written[*data as usize] = usize::try_from(*result).map_err(failure)?;
    }
    Ok(written)
}
