//! Standard error, behind a bounded queue and a thread of its own.
//!
//! A write to a full pipe or a stopped terminal blocks. Here only that thread does. Lines that find
//! the queue full are dropped and counted.

use std::{
    io::{self, Write},
    mem,
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};

/// The queue takes no further line once it holds this much.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static STDERR: LazyLock<Arc<Queue>> = LazyLock::new(|| Queue::start(io::stderr()));

/// Writes to standard error without waiting. Each write is kept or dropped whole, so give it whole lines.
#[derive(Clone, Copy, Debug)]
pub struct Queued;

impl Write for Queued {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        STDERR.push(lines, MAX_QUEUED_BYTES);
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a process's last words, even if the queue is full, and waits a moment for them.
pub fn write_last(lines: &str) {
    STDERR.push(lines.as_bytes(), 2 * MAX_QUEUED_BYTES);
    flush();
}

/// Waits a moment for the queue to be written. Call it before the process ends.
pub fn flush() {
    STDERR.flush(FLUSH_TIMEOUT);
}

/// How many lines have been dropped since the process began.
pub fn dropped_lines() -> u64 {
    STDERR.state.lock().dropped
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: Vec<u8>,
    is_writing: bool,
    dropped: u64,
}

impl Queue {
    fn start(sink: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let drained = queue.clone();
        let thread = thread::Builder::new().name("tally-stderr".into());
        thread.spawn(move || drained.drain_into(sink)).expect("cannot start a thread");
        queue
    }

    fn push(&self, lines: &[u8], limit: usize) {
        let mut state = self.state.lock();
        if state.waiting.len() >= limit {
            state.dropped += 1;
            return;
        }
        state.waiting.extend_from_slice(lines);
        self.changed.notify_all();
    }

    fn flush(&self, timeout: Duration) {
        let is_busy = |state: &mut State| state.is_writing || !state.waiting.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_busy, timeout);
    }

    fn drain_into(&self, mut sink: impl Write) {
        loop {
            let mut state = self.state.lock();
            state.is_writing = false;
            self.changed.notify_all();
            self.changed.wait_while(&mut state, |state| state.waiting.is_empty());
            state.is_writing = true;
            let lines = mem::take(&mut state.waiting);
            drop(state);
            // A line at a time, since the SQL process shares the pipe and only short writes stay whole.
            for line in lines.split_inclusive(|&byte| byte == b'\n') {
                // There is nowhere to report a failure.
                _ = sink.write_all(line);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_reader_that_stops_holds_up_no_writer_and_later_gets_whole_lines_in_order() {
        const LINES: u64 = 4_000;
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        for number in 0..LINES {
            queue.push(format!("{number:01023}\n").as_bytes(), MAX_QUEUED_BYTES);
        }
        queue.flush(Duration::from_millis(10));
        queue.push(b"end\n", usize::MAX);
        let dropped = queue.state.lock().dropped;
        assert!(dropped > 0);

        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        let numbers: Vec<u64> =
            lines.take_while(|line| line != "end").map(|line| line.parse().unwrap()).collect();
        assert!(numbers.is_sorted());
        assert_eq!(numbers.len() as u64 + dropped, LINES);
    }
}
