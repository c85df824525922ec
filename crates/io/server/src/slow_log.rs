//! The lines of the log that say why one transfer was slow.
//!
//! The gateway knows the request's name and its whole time, and the leaseholder knows the stages of the
//! commit. Each writes a line, and the two share the payer and the id. See `journal/slow-transfers.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tally_client::{Error, Receipt, Status, Transfer};

use crate::request_context::RequestContext;

/// When everything is slow, more lines would say no more.
const MAX_LINES_PER_SECOND: u32 = 16;

/// One gateway's lines.
pub struct SlowRequests {
    limit: Duration,
    /// When the latest second with any lines began, and how many it has.
    second: Mutex<(Instant, u32)>,
}

impl SlowRequests {
    pub fn over(limit: Duration) -> Self {
        Self { limit, second: Mutex::new((Instant::now(), 0)) }
    }

    /// Takes a transfer that has just ended. Its request's `context` is asked for only if it was slow.
    pub fn note(
        &self,
        transfer: &Transfer,
        result: Result<&Receipt, &Error>,
        start: Instant,
        context: impl FnOnce() -> Option<RequestContext>,
    ) {
        let took = start.elapsed();
        if took <= self.limit || !self.take_line() {
            return;
        }
        let outcome = match result {
            Ok(Receipt { status: Status::Committed, .. }) => "committed",
            Ok(_) => "declined",
            Err(error) => error.code(),
        };
        let context = context();
        tracing::warn!(
            request_id = context.as_ref().and_then(|it| it.id.to_str().ok()),
            traceparent = context.as_ref().and_then(|it| it.traceparent.as_deref()),
            payer = transfer.payer().0,
            id = transfer.id().as_str(),
            outcome,
            total_ms = milliseconds(took),
            "slow request"
        );
    }

    fn take_line(&self) -> bool {
        let (began, lines) = &mut *self.second.lock();
        if began.elapsed() >= Duration::from_secs(1) {
            (*began, *lines) = (Instant::now(), 0);
        }
        *lines += 1;
        *lines <= MAX_LINES_PER_SECOND
    }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
