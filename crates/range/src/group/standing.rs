//! How far a replica's memory of its own past can be trusted.

use tally_types::{
    Timestamp,
    probe::{Bug, planted, reached},
};

use crate::{Beat, Host, timing::DOUBT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It may have forgotten a newer term, so it must not help an old leader commit. It waits for
    /// a leader that the others still followed after this timestamp.
    Doubted(Timestamp),
    /// Its term is current, but it may have forgotten entries up to this index.
    Vouched(u64),
    /// It holds whatever it ever acknowledged that could still matter.
    Confirmed,
}

impl Standing {
    /// For a replica that has just come from a disk.
    pub fn on_opening(host: &Host) -> Self {
        if host.trust_disk || planted(Bug::OldDiskVotes) {
            return Self::Confirmed;
        }
        Self::Doubted(host.clock.map_or(Timestamp::MAX, |clock| clock.latest + DOUBT))
    }

    pub fn is_vouched(self) -> bool {
        !matches!(self, Self::Doubted(_))
    }

    pub fn hear(&mut self, beat: &Beat, host: &Host) {
        *self = match *self {
            // It opened without a clock, so the wait starts now.
            Self::Doubted(Timestamp::MAX) => Self::on_opening(host),
            Self::Doubted(until) if beat.proven > until => Self::Vouched(beat.last_index),
            // What a later leader lacks can never commit.
            Self::Vouched(index) => Self::Vouched(index.min(beat.last_index)),
            unchanged => unchanged,
        };
    }

    pub fn applied(&mut self, applied: u64) {
        if matches!(*self, Self::Vouched(index) if applied >= index) {
            reached("replica confirmed");
            *self = Self::Confirmed;
        }
    }
}
