//! The log, and a line in it for each change in the node's condition.
//!
//! The protocol code cannot log, since it does no I/O. Its status is watched from here instead.

use std::{
    io::{self, IsTerminal},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_node::Status;
use tally_system::stderr;
use tally_types::{Fullness, OverloadCounts};
use tracing_subscriber::EnvFilter;

use crate::{advice, inbox::Inbox, overloads, peer::Peers};

/// How log lines are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One object on each line.
    Json,
}

impl LogFormat {
    /// Logs to standard error from now on, at `level` unless `TALLYDB_LOG` gives another filter.
    pub fn start(self, level: &str) {
        // Debug logs gain detail: `tally_server::driver=debug` names each step over 4 ms. They are
        // off to keep the log short; neither gain nor cost was measured. Turn them on to chase a
        // stall. See journal/the-tail.md.
        let filter = EnvFilter::try_from_env("TALLYDB_LOG").unwrap_or_else(|_| level.into());
        let logger =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| stderr::Queued);
        // It would report its own failures straight to standard error.
        let logger = logger.log_internal_errors(false);
        match self {
            Self::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
            Self::Json => logger.json().flatten_event(true).init(),
        }
    }
}

/// Logs each second's changes together, so that no failure can flood the log.
pub(crate) async fn log_status_changes(inbox: Arc<Inbox>, peers: Arc<Peers>) {
    let (mut before, mut refused_before) = (Status::default(), OverloadCounts::ZERO);
    let mut dropped_before = 0;
    for second in 1u64.. {
        tokio::time::sleep(Duration::from_secs(1)).await;
        // This line is itself dropped, and so tried again, until standard error is read.
        let dropped = stderr::dropped_lines();
        if dropped > dropped_before {
            tracing::warn!(dropped, "lines of the log were dropped, since nothing read them");
            dropped_before = dropped;
        }
        let refused = overloads::totals();
        log_overloads(&refused_before, &refused);
        refused_before = refused;
        if let Some(now) = inbox.status().await {
            // A node that joins a running cluster has found it well before the first of these.
            if now.seeks_cluster && second % 60 == 5 {
                tracing::warn!("{}", advice::on_no_cluster(&peers));
            }
            if !now.awaited_voters.is_empty() && second % 60 == 5 {
                tracing::warn!("{}", advice::on_awaited_voters(&now.awaited_voters));
            }
            if !now.silent_voters.is_empty() && second % 60 == 5 {
                tracing::warn!("{}", advice::on_silent_voters(&now.silent_voters));
            } else if now.unadmitted > 0 && second % 60 == 5 {
                tracing::warn!("{}", advice::UNADMITTED);
            }
            log_changes(&before, &now);
            before = now;
        }
    }
}

fn log_overloads(before: &OverloadCounts, now: &OverloadCounts) {
    for ((reason, old), (_, new)) in before.iter().zip(now.iter()) {
        if new > old {
            tracing::warn!(refused = new - old, reason, "overloaded");
        }
    }
}

fn log_changes(before: &Status, now: &Status) {
    let (old, new) = (before.counters, now.counters);
    let Status { fit, leases, replicas, leaderless, .. } = *now;
    if fit != before.fit {
        tracing::info!(fit, "fitness for leases changed");
    }
    if now.fullness != before.fullness {
        let left_mib = now.room.map(|room| room.free >> 20);
        match now.fullness {
            Fullness::Roomy => tracing::info!(left_mib, "the disk has room again"),
            Fullness::Full => tracing::error!(left_mib, "the disk is full, but for the reserve"),
            Fullness::Scarce => tracing::error!(left_mib, "the disk's reserve is nearly gone"),
        }
    }
    if now.suitability != before.suitability {
        tracing::info!(
            verdict = now.suitability.name(),
            "the directory's verdict on this node changed"
        );
    }
    if new.leases_lost > old.leases_lost {
        tracing::warn!(lost = new.leases_lost - old.leases_lost, leases, "leases lost");
    }
    if leaderless > before.leaderless {
        tracing::warn!(leaderless, replicas, "replicas hear from no leader");
    }
    let (splits, merges) = (new.splits - old.splits, new.merges - old.merges);
    let (arrived, opened) = (new.snapshots - old.snapshots, new.leases_opened - old.leases_opened);
    if splits + merges + arrived + opened > 0 {
        tracing::info!(splits, merges, arrived, opened, replicas, leases, "ranges changed");
    }
}
