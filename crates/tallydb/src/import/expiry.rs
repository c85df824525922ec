//! Planning each hold's expiry, if the file does not end that hold.
//!
//! A hold gets its expiry at its last line, so that it cannot expire before its captures are in. Until then it has
//! a provisional life, unless its own is sure to outlast the import. [`lives`](super::lives) makes the writes.

use std::time::{Duration, Instant};

use tally_client::{Client, Error, Invalid, Timestamp, TransferKey, with_retries};
use tally_ledger::MAX_HOLD_DURATION;
use tally_types::Map;

use super::line::Line;

/// The life of a hold that has expired already.
const SHORTEST_LIFE: Duration = Duration::from_millis(1);
/// A hold that later lines need is given its own expiry, for a moment, only if this much of it is left.
const SHORTEST_EARLY_LIFE: Duration = Duration::from_secs(24 * 3600);
/// A life is counted from its commit, so an expiry may be early by the clocks' error, and late by a request's time.
pub const TOLERANCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// What a line does about its hold's expiry.
#[derive(Clone, Copy)]
pub enum Expiry {
    /// A later line ends the hold.
    Provisional,
    /// A later line gives the hold this expiry. This one's retries should tell of it too.
    Early(Timestamp),
    /// It must leave the hold with this expiry.
    Final(Timestamp),
}

impl Expiry {
    /// A hold that later lines need lasts this long, so that an import can be resumed.
    pub const PROVISIONAL_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);

    /// How long a hold that is placed now is to last.
    pub fn life(self, clock: Clock) -> Duration {
        let expiry = match self {
            Self::Final(at) => Some(at),
            _ => self.safe_early(clock),
        };
        expiry.map_or(Self::PROVISIONAL_LIFE, |at| {
            Duration::from_nanos(at.0.saturating_sub(clock.now().0))
                .clamp(SHORTEST_LIFE, MAX_HOLD_DURATION)
        })
    }

    /// The hold's own expiry, if it may have that while a write is still to come.
    pub fn safe_early(self, clock: Clock) -> Option<Timestamp> {
        match self {
            Self::Provisional => None,
            Self::Early(at) | Self::Final(at) => {
                (at > clock.now() + SHORTEST_EARLY_LIFE).then_some(at)
            }
        }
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
}

/// Works out which line does what, in the first pass.
#[derive(Default)]
pub struct Planner {
    holds: Map<TransferKey, OpenHold>,
}

#[derive(Default)]
struct OpenHold {
    /// The numbers of its lines.
    lines: Vec<u64>,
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
        hold.lines.push(line.number);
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
        let mut plan = Map::default();
        for OpenHold { lines, expiry } in self.holds.values() {
            let (Some((at, _)), Some((last, earlier))) = (*expiry, lines.split_last()) else {
                continue;
            };
            plan.extend(earlier.iter().map(|number| (*number, Expiry::Early(at))));
            plan.insert(*last, Expiry::Final(at));
        }
        plan
    }
}
