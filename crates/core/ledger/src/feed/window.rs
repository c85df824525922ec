//! The commits of one span of time, gathered from all ranges in bounded memory.

use std::time::Duration;

use tally_types::{
    Committed, ScanKind, Timestamp,
    testhooks::{Bug, planted, reached},
};

use super::Event;

/// The commits above one timestamp and up to another, as far as pushes and scans have brought them.
///
/// They come node by node, so nobody knows beforehand how much a window holds. One that
/// outgrows its memory gives up its newest commits, and ends before them. What was scanned up to
/// the old end includes all that lies up to the new one.
#[derive(Debug)]
pub struct Window {
    pub(super) after: Timestamp,
    pub(super) through: Timestamp,
    pub(super) commits: Vec<Committed>,
    pub(super) bytes: usize,
    pub(super) max_bytes: usize,
    /// The length and the bytes of its beginning, which has been resolved already.
    pub(super) passed: (Duration, usize),
}

impl Window {
    /// The timestamp above which it begins.
    pub fn after(&self) -> Timestamp {
        self.after
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The timestamp and the kind of the next scan.
    pub fn scan(&self) -> (Timestamp, ScanKind) {
        (self.through, ScanKind::Commits(self.after))
    }

    /// Takes what a scan found, which may have been asked for before the window was shortened.
    pub fn add(&mut self, mut commits: Vec<Committed>) {
        commits.retain(|commit| self.after < commit.timestamp && commit.timestamp <= self.through);
        commits.retain(Event::comes_of);
        self.bytes += commits.iter().map(Committed::bytes).sum::<usize>();
        self.commits.append(&mut commits);
        while self.bytes > self.max_bytes && self.shorten() {}
    }

    /// Ends no later than `through`.
    pub fn end_by(&mut self, through: Timestamp) {
        self.through = through.clamp(self.after, self.through);
        self.commits.retain(|commit| commit.timestamp <= self.through);
        self.bytes = self.commits.iter().map(Committed::bytes).sum();
    }

    /// Gives up about a third of the commits. Returns false if all have one timestamp, since those
    /// cannot be parted.
    fn shorten(&mut self) -> bool {
        let mut timestamps: Vec<_> = self.commits.iter().map(|commit| commit.timestamp).collect();
        let oldest = *timestamps.iter().min().expect("it is full");
        let (_, first_dropped, _) = timestamps.select_nth_unstable(self.commits.len() * 2 / 3);
        let through = first_dropped.previous().max(oldest);
        if self.commits.iter().all(|commit| commit.timestamp <= through) {
            return false;
        }
        reached("feed window shortened");
        self.commits.retain(|commit| commit.timestamp <= through);
        self.bytes = self.commits.iter().map(Committed::bytes).sum();
        if !planted(Bug::FeedSkipsOverflow) {
            self.through = through;
        }
        true
    }
}
