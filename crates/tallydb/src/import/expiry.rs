//! Planning each hold's expiry, if the file does not end that hold.
//!
//! A hold gets its expiry at its last line, so that it cannot expire before its captures are in. Until then it has
//! a provisional life, which no retry is told of. [`lives`](super::lives) makes the writes.

use std::time::{Duration, Instant};

use tally_client::{Client, Error, Invalid, Timestamp, TransferKey, with_retries};
use tally_ledger::{MAX_HOLD_DURATION, imported::ImportedLife};
use tally_types::Map;

use super::line::Line;

/// The life of a hold that has expired already.
const SHORTEST_LIFE: Duration = Duration::from_millis(1);
/// A life is counted from its commit, so an expiry may be early by the clocks' error, and late by a request's time.
pub const TOLERANCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// What a line does about its hold's expiry.
#[derive(Clone, Copy)]
pub enum Expiry {
    /// A later line needs the hold.
    Provisional,
    /// It must leave the hold with this expiry.
    Final(Timestamp),
}

impl Expiry {
    /// A hold that later lines need lasts at least this long, so that an import can be resumed.
    pub const PROVISIONAL_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);

    /// The life that a write gives its hold, if it is sent now, and left this expiry in the old books.
    pub fn life(self, first_expiry: Timestamp, clock: Clock) -> ImportedLife {
        let (expiry, shortest) = match self {
            Self::Final(at) => (at, SHORTEST_LIFE),
            Self::Provisional => (first_expiry, Self::PROVISIONAL_LIFE),
        };
        let left = Duration::from_nanos(expiry.0.saturating_sub(clock.now().0));
        ImportedLife { lasts: left.clamp(shortest, MAX_HOLD_DURATION), first_expiry }
    }
}

/// The cluster's clock, which is read once. It is never ahead.
#[derive(Clone, Copy)]
pub struct Clock(Timestamp, Instant);

impl Clock {
    pub async fn read(client: &Client) -> Result<Self, Error> {
        Ok(Self(with_retries(|| client.clock()).await?.earliest, Instant::now()))
    }

    pub fn now(self) -> Timestamp {
        self.0 + self.1.elapsed()
    }

    /// Waits until it has passed a `moment` by which some holds will have expired.
    pub async fn pass(self, moment: Timestamp) {
        let left = Duration::from_nanos(moment.0.saturating_sub(self.now().0));
        // A moment far ahead is of a wrong clock, and no wait would help.
        tokio::time::sleep(left.min(TOLERANCE.1)).await;
    }
}

/// Works out which line does what, in the first pass.
#[derive(Default)]
pub struct Planner {
    holds: Map<TransferKey, OpenHold>,
}

#[derive(Default)]
struct OpenHold {
    /// The number of its last line.
    last: u64,
    /// Its latest expiry, and the number of the line that gave it that.
    expiry: Option<(Timestamp, u64)>,
}

impl Planner {
    pub fn add(&mut self, line: &Line) {
        let Some(of_hold) = &line.hold else { return };
        if line.ends_hold() {
            self.holds.remove(&of_hold.key);
            return;
        }
        let hold = self.holds.entry(of_hold.key.clone()).or_default();
        hold.last = line.number;
        if let Some(at) = of_hold.expires_at.filter(|at| hold.expiry.is_none_or(|it| it.0 != *at)) {
            hold.expiry = Some((at, line.number));
        }
    }

    /// The lines whose expiries no hold could be given.
    pub fn too_distant(&self, clock: Clock) -> impl Iterator<Item = (u64, Invalid)> {
        let latest = clock.now() + MAX_HOLD_DURATION + TOLERANCE.0;
        let days = MAX_HOLD_DURATION.as_secs() / (24 * 3600);
        let expiries = self.holds.values().filter_map(|hold| hold.expiry);
        expiries.filter(move |(at, _)| *at > latest).map(move |(_, number)| {
            (number, Invalid::new("expires_at", format!("must be at most {days} days from now")))
        })
    }

    /// By the numbers of lines, each expiry that is not provisional.
    pub fn finish(&self) -> Map<u64, Expiry> {
        let of = |hold: &OpenHold| Some((hold.last, Expiry::Final(hold.expiry?.0)));
        self.holds.values().filter_map(of).collect()
    }
}
