//! Keeps what has been read ahead of a consumer, and cuts it into pages.

use std::{cmp::Ordering, collections::BinaryHeap, mem, time::Duration};

use tally_types::{Committed, Timestamp};

use super::{Event, Window};
use crate::Error;

/// The most changes that a page can be asked to have.
pub const MAX_CHANGES: u32 = 10_000;
/// A page ends once its changes take this much. gRPC libraries accept twice as much by default.
const MAX_PAGE_BYTES: usize = 2 << 20;
/// A page that ends early for want of memory still has this many changes.
const MIN_EARLY_PAGE: usize = 16;
/// The length of the first window.
const FIRST_STRIDE: Duration = Duration::from_millis(500);
/// A window is at most this many times as long as the one before.
const MAX_GROWTH: f64 = 16.0;
/// A window is planned to fill this share of its memory.
const PLANNED_FILL: f64 = 0.8;

/// All the changes above one timestamp, and up to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T = Event> {
    /// Oldest first.
    pub events: Vec<T>,
    /// Nothing at or below this is still to come. The next page begins above it.
    pub through: Timestamp,
}

/// What a page lists.
pub trait Item: Sized {
    /// Reads what a window has kept of it.
    fn decode(committed: &Committed) -> Result<Self, Error>;

    /// How much room it takes on a page.
    fn bytes(&self) -> usize;

    /// Its timestamp, and what orders it among the items that share that.
    fn place(&self) -> (Timestamp, impl Ord + use<Self>);
}

impl Item for Event {
    fn decode(committed: &Committed) -> Result<Self, Error> {
        Self::decode(committed)
    }

    fn bytes(&self) -> usize {
        self.bytes()
    }

    /// The transfers of an atomic batch share a timestamp, and go in the batch's order.
    fn place(&self) -> (Timestamp, impl Ord + use<>) {
        (self.timestamp, self.place_in_batch())
    }
}

/// Takes complete [`Window`]s, and gives out [`Page`]s.
#[derive(Debug)]
pub struct Pager {
    after: Timestamp,
    resolved: Timestamp,
    /// Every commit above `after`, and up to `resolved`. A heap spreads the cost of sorting over
    /// the pages, so that no thread stops for long.
    ahead: BinaryHeap<OldestFirst>,
    ahead_bytes: usize,
    /// The length of the next window, unless the present comes first.
    stride: Duration,
    /// Whether a window has been given out, and has not come back.
    is_scanning: bool,
}

impl Pager {
    /// For a consumer that has everything at or below `after`.
    pub fn new(after: Timestamp) -> Self {
        let ahead = BinaryHeap::new();
        Self {
            after,
            resolved: after,
            ahead,
            ahead_bytes: 0,
            stride: FIRST_STRIDE,
            is_scanning: false,
        }
    }

    /// Where the next page begins.
    pub fn after(&self) -> Timestamp {
        self.after
    }

    /// How far the pages could reach with no more scans.
    pub fn resolved(&self) -> Timestamp {
        self.resolved
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.ahead_bytes
    }

    /// Whether the next page would have a change.
    pub fn has_changes(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// Whether enough has been read ahead for a page of `limit` changes, or as much as a consumer
    /// with `max_bytes` of memory should read ahead.
    pub fn has_page(&self, limit: u32, max_bytes: usize) -> bool {
        let (changes, bytes) = (self.ahead.len(), self.ahead_bytes);
        let is_out_of_memory = bytes >= max_bytes && changes >= MIN_EARLY_PAGE;
        changes >= limit as usize || bytes >= MAX_PAGE_BYTES || is_out_of_memory
    }

    /// The next window to scan, which may take `max_bytes`. It ends at `until` or before, and is
    /// empty if `until` is resolved already. If the last window was given up, perhaps because it took
    /// too long, this one is shorter.
    pub fn window(&mut self, until: Timestamp, max_bytes: usize) -> Window {
        if mem::replace(&mut self.is_scanning, true) {
            self.shorten_stride();
        }
        let (after, through) = (self.resolved, until.min(self.resolved + self.stride));
        Window {
            after,
            through: through.max(after),
            commits: Vec::new(),
            bytes: 0,
            max_bytes,
            passed: (Duration::ZERO, 0),
        }
    }

    /// Cuts a window whose scans have failed to the length that a new one would have. Unlike a new
    /// one, it keeps what has been scanned.
    pub fn shorten(&mut self, window: &mut Window) {
        self.shorten_stride();
        window.end_by(window.after + self.stride);
    }

    /// Takes the beginning of a window, which every range has been read for up to `through`.
    pub fn resolve_part(&mut self, window: &mut Window, through: Timestamp) {
        assert_eq!(window.after, self.resolved, "the feed's windows must leave no gap");
        if through <= window.after {
            return;
        }
        let commits = Vec::from_iter(window.commits.extract_if(.., |it| it.timestamp <= through));
        let bytes: usize = commits.iter().map(Committed::bytes).sum();
        self.ahead.append(&mut commits.into_iter().map(OldestFirst).collect());
        (self.resolved, self.ahead_bytes) = (through, self.ahead_bytes + bytes);
        window.passed = (window.passed.0 + (through - window.after), window.passed.1 + bytes);
        (window.after, window.bytes) = (through, window.bytes - bytes);
        window.commits.shrink_to(2 * window.commits.len());
    }

    /// Takes a window for which every range has been read.
    pub fn resolve(&mut self, mut window: Window) {
        let through = window.through;
        self.resolve_part(&mut window, through);
        self.is_scanning = false;
        let (length, bytes) = window.passed;
        let growth = (PLANNED_FILL * window.max_bytes as f64 / bytes as f64).min(MAX_GROWTH);
        let stride = Duration::from_nanos((length.as_nanos() as f64 * growth) as u64);
        // A window that was cut short says little, unless it was full even so.
        if growth < 1.0 || stride > self.stride {
            self.stride = stride.max(Duration::from_micros(1));
        }
    }

    /// Goes on to `after` without a page, if that much is resolved and not given out yet.
    #[must_use]
    pub fn seek(&mut self, after: Timestamp) -> bool {
        if !(self.after..=self.resolved).contains(&after) {
            return false;
        }
        while self.oldest().is_some_and(|oldest| oldest <= after) {
            self.pop();
        }
        self.after = after;
        true
    }

    /// Gives out up to `limit` changes, or more if that keeps those with one timestamp together,
    /// since `through` cannot point between them.
    pub fn page(&mut self, limit: u32) -> Result<Page, Error> {
        self.page_of(limit)
    }

    /// The same, for any kind of item.
    pub fn page_of<T: Item>(&mut self, limit: u32) -> Result<Page<T>, Error> {
        let limit = limit as usize;
        let mut events = Vec::with_capacity(self.ahead.len().min(limit));
        let (mut last, mut bytes) = (self.after, 0);
        let through = loop {
            // A full page ends with its last change, however far its node has read. So a restore to
            // that change takes the page's pager.
            let is_full = events.len() >= limit || bytes >= MAX_PAGE_BYTES;
            if is_full && self.oldest() != Some(last) {
                break last;
            }
            let Some(commit) = self.pop() else { break self.resolved };
            // Start afresh, so that asking again cannot pass over what was taken for this page.
            let event = T::decode(&commit).inspect_err(|_| *self = Self::new(self.after))?;
            (last, bytes) = (commit.timestamp, bytes + event.bytes());
            events.push(event);
        };
        if self.ahead.is_empty() {
            self.ahead = BinaryHeap::new();
        }
        events.sort_by_key(T::place);
        self.after = through;
        Ok(Page { events, through })
    }

    fn shorten_stride(&mut self) {
        self.stride = self.stride.min(FIRST_STRIDE.max(self.stride / 4));
    }

    fn oldest(&self) -> Option<Timestamp> {
        self.ahead.peek().map(|OldestFirst(commit)| commit.timestamp)
    }

    fn pop(&mut self) -> Option<Committed> {
        let OldestFirst(commit) = self.ahead.pop()?;
        self.ahead_bytes -= commit.bytes();
        Some(commit)
    }
}

/// The feed's order, reversed for a max-heap. Of commits with one timestamp, openings come first,
/// and then each goes by its key. So every consumer gets the same order.
#[derive(Debug, PartialEq, Eq)]
struct OldestFirst(Committed);

impl Ord for OldestFirst {
    fn cmp(&self, other: &Self) -> Ordering {
        let (this, other) = (&self.0, &other.0);
        other
            .timestamp
            .cmp(&this.timestamp)
            .then_with(|| (other.id(), &other.key).cmp(&(this.id(), &this.key)))
    }
}

impl PartialOrd for OldestFirst {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
