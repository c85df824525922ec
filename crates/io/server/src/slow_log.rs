//! The lines of the log that say why one transfer was slow.
//!
//! The gateway knows the request's name and its whole time, and the leaseholder knows the stages of the
//! commit. Each writes a line, and the two share the payer and the id. See `journal/slow-transfers.md`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_client::{Error, Receipt, Status, Transfer};
use tally_ledger::keys;
use tally_types::{TimedCommit, Uptime};

use crate::{inbox::Inbox, request_context::RequestContext};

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

/// Keeps logging the commits that took longer than `limit` at this node, of those that its status names.
pub async fn log_commits(inbox: Arc<Inbox>, limit: Duration) {
    let mut logged_through = Uptime::ZERO;
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let Some(status) = inbox.status().await else { continue };
        for (end, commits) in &status.timings.slowest {
            if *end > logged_through {
                logged_through = *end;
                commits.iter().filter(|commit| commit.total() > limit).for_each(log_commit);
            }
        }
    }
}

fn log_commit(commit: &TimedCommit) {
    let (payer, id) = match keys::parse_transfer(&commit.id) {
        Some((payer, id)) => (Some(payer.0), id.as_str().into()),
        None => (None, commit.id.escape_ascii().to_string()),
    };
    tracing::warn!(
        payer,
        id,
        total_ms = milliseconds(commit.total()),
        lookup_ms = milliseconds(commit.lookup),
        locks_ms = milliseconds(commit.locks),
        replication_ms = milliseconds(commit.replication),
        commit_wait_ms = milliseconds(commit.commit_wait),
        "slow commit"
    );
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
