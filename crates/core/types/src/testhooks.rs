//! Hooks for the simulator. *Planted bugs* (mutation testing) show that its checks can fail, and
//! coverage counters show which rare paths it took.
//!
//! Without the `testhooks` feature the hooks compile to nothing. With the feature, their state is
//! per thread, and no bug is on until a test plants it.

#[cfg(feature = "testhooks")]
mod variants;

/// A mistake that the protocol code can be told to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Commits are acknowledged before their timestamp has passed.
    NoCommitWait,
    /// Reads are answered before the timestamps of the versions that they saw have passed.
    ReadSkipsCommitWait,
    /// A leader serves after its lease has ended, and waits for no quorum before it answers a read.
    ServePastLease,
    /// A replica counts entries as durable before the log has synced them.
    AckBeforeSync,
    /// A range takes keys that lie beyond its end, and does not check its bounds at apply.
    NoBoundsCheck,
    /// Recovery aborts an attempt because one of its rows does not answer.
    SilenceAborts,
    /// Recovery aborts on a missing prepare, and a late copy of that prepare can still be admitted.
    UnbarredRecovery,
    /// A coordinator says that an attempt aborted on the strength of its lease alone.
    UnfencedAbort,
    /// A scan is answered before the range's log has reached its timestamp.
    UnfencedScan,
    /// A new leader serves without waiting for its predecessor's lease to end.
    EarlyTakeover,
    /// A new leaseholder forgets the timestamps that the last one served.
    ForgottenFloor,
    /// A debit spends credits that have not committed.
    DebitCountsPendingCredits,
    /// A start takes any disk for one that its boot token proves, however old it is.
    OldDiskVotes,
    /// A scan at the leaseholder lets later writes be stamped below it.
    ScanLeavesNoFloor,
    /// A commit does not check the spans that were scanned.
    UncheckedScans,
    /// A row judges an operation that was worked out from a stale read of it.
    StaleReadsPass,
    /// A row is judged by its value before its reservation.
    FreezeHidesEnding,
    /// Rows are read at timestamps whose versions may have been collected.
    ReadBelowHorizon,
    /// The engine leaves records out of a run's filter, and so says that it has never seen their ids.
    FilterMissesIds,
    /// An allowance is judged as if nothing had been spent from it.
    AllowanceForgetsUses,
    /// A daily limit is judged as if no other debit were under way.
    DailyLimitForgetsIntents,
    /// A look-up finds nothing under an id whose claim has yet to leave its record.
    LookupSkipsClaim,
    /// The safe time passes transactions whose records are still to be written.
    SafeTimePassesOpenCommits,
    /// The change feed drops the newest commits of a full window, and still claims their time.
    FeedSkipsOverflow,
    /// A file is logged as archived without having been read back.
    UnverifiedUpload,
    /// An eviction drops records and keeps no fingerprints of them.
    EvictionForgetsIds,
    /// An engine evicts history whose file it has found damaged.
    UnverifiedEviction,
    /// A file is logged as published on the leaseholder's word.
    PublishWithoutQuorum,
    /// A lane of timestamps is granted again with no bound on what its last holder committed.
    LaneFreedWithNoBound,
}

impl Bug {
    /// Every bug.
    pub const ALL: [Self; 29] = [
        Self::NoCommitWait,
        Self::ReadSkipsCommitWait,
        Self::ServePastLease,
        Self::AckBeforeSync,
        Self::NoBoundsCheck,
        Self::SilenceAborts,
        Self::UnbarredRecovery,
        Self::UnfencedAbort,
        Self::UnfencedScan,
        Self::EarlyTakeover,
        Self::ForgottenFloor,
        Self::DebitCountsPendingCredits,
        Self::OldDiskVotes,
        Self::ScanLeavesNoFloor,
        Self::UncheckedScans,
        Self::StaleReadsPass,
        Self::FreezeHidesEnding,
        Self::ReadBelowHorizon,
        Self::FilterMissesIds,
        Self::AllowanceForgetsUses,
        Self::DailyLimitForgetsIntents,
        Self::LookupSkipsClaim,
        Self::SafeTimePassesOpenCommits,
        Self::FeedSkipsOverflow,
        Self::UnverifiedUpload,
        Self::EvictionForgetsIds,
        Self::UnverifiedEviction,
        Self::PublishWithoutQuorum,
        Self::LaneFreedWithNoBound,
    ];
}

/// A limit that a test can change, so that a small load reaches it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// How many reservations a row can have.
    Reservations,
    /// How many of them a version lists.
    ListedReservations,
    /// How many of them a rolling checkpoint repeats at once.
    RepeatedReservations,
    /// How many of a range's voters count as its cell, whose prepares get firm votes.
    CellVoters,
    /// How many intents a read must wait among for its row to be watched.
    WatchedIntents,
    /// The longest that a read waits for a revocable vote, in milliseconds.
    RevocationMillis,
    /// How many intents can pile up in a range, however little memory its node has.
    PiledUpIntents,
    /// The fewest rows that a tenure preloads at once.
    PreloadedRows,
    /// How many accounts an audit by prefix reads one by one, sooner than scan all.
    AuditLookups,
}

#[cfg(feature = "testhooks")]
mod hooks {
    use std::{
        cell::{Cell, RefCell},
        collections::BTreeMap,
    };

    pub(crate) use super::variants::check_variants;
    pub use super::variants::{Variants, allow_only};
    use super::{Bug, Limit};

    thread_local! {
        static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
        static LIMITS: Cell<&'static [(Limit, usize)]> = const { Cell::new(&[]) };
        static REACHED: RefCell<BTreeMap<&'static str, u64>> = RefCell::default();
    }

    /// Switches one bug on for this thread, or all of them off.
    pub fn plant(bug: Option<Bug>) {
        PLANTED.set(bug);
    }

    /// Whether the code should make this mistake.
    pub fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }

    /// Gives these limits other values on this thread, and all others their real ones.
    pub fn set_limits(limits: &'static [(Limit, usize)]) {
        LIMITS.set(limits);
    }

    /// The value of a limit, which is `real` unless a test has changed it.
    pub fn limit(limit: Limit, real: usize) -> usize {
        LIMITS.get().iter().find(|(each, _)| *each == limit).map_or(real, |(_, value)| *value)
    }

    /// Notes that a rare path was taken.
    pub fn reached(path: &'static str) {
        REACHED.with_borrow_mut(|counts| *counts.entry(path).or_default() += 1);
    }

    /// Whether this thread has taken a rare path since the counts were last taken.
    pub fn was_reached(path: &str) -> bool {
        REACHED.with_borrow(|counts| counts.contains_key(path))
    }

    /// How often this thread took each rare path since the last call.
    pub fn take_reached() -> BTreeMap<&'static str, u64> {
        REACHED.take()
    }
}

#[cfg(not(feature = "testhooks"))]
mod hooks {
    /// Whether the code should make this mistake: never, in this build.
    #[inline(always)]
    pub fn planted(_: super::Bug) -> bool {
        false
    }

    /// The value of a limit: its real one, in this build.
    #[inline(always)]
    pub fn limit(_: super::Limit, real: usize) -> usize {
        real
    }

    /// Notes that a rare path was taken, in builds that count.
    #[inline(always)]
    pub fn reached(_: &'static str) {}

    #[inline(always)]
    pub(crate) fn check_variants<T: ?Sized>(_: &T) {}
}

pub use hooks::*;
