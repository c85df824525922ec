//! The *ceiling*: a bound in the range's log on the timestamps at which rows have been read. It is
//! to reads what a timestamp oracle's high-water mark is to the timestamps that it gives out.
//!
//! A read is not logged, so only the voters' promises keep a successor from stamping a commit below
//! it. A voter that restarts has forgotten those, and its clock, from which it assumes them, may be
//! wrong. So no read is answered until the log has a ceiling above it. The ceiling is logged well
//! ahead, and raised before reads reach it. A range that nobody reads logs one only now and then,
//! so that the survivors of a lost majority can show how far their log had got.
//!
//! A successor needs the ceiling only in place of promises that were forgotten. So a failover among
//! voters that remember waits for the lease alone. And since the ceiling reaches no further than a
//! restarted voter assumes anyway, a blackout takes no longer for it.

use tally_txn::{Effect, HistoricalRead};
use tally_types::{
    Response, Timestamp,
    testhooks::{Bug, planted, reached},
};

use super::{Leader, LeaderContext};
use crate::{
    Command,
    timing::{CEILING_AHEAD, idle_ceiling_interval},
};

/// The last ceiling that the running tenure has proposed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ceiling {
    time: Timestamp,
    index: u64,
}

impl Ceiling {
    /// The index that must commit before `effect` may be seen, as far as the ceiling is concerned.
    /// The applied log covers reads up to `covered`.
    pub fn awaited_by(self, effect: &Effect, covered: Timestamp) -> u64 {
        let at = match effect {
            Effect::Reply(_, Ok(Response::Row { at, .. }), _) => *at,
            Effect::ReadHistorical(_, HistoricalRead::Row(row)) => row.at,
            _ => return 0,
        };
        self.awaited_by_read(at, covered)
    }

    /// The same for the answer to a read at `at`.
    pub fn awaited_by_read(self, at: Timestamp, covered: Timestamp) -> u64 {
        if at <= covered || planted(Bug::ServePastLease) {
            return 0;
        }
        assert!(at <= self.time, "a read was served above the ceiling");
        self.index
    }

    /// For a leader that can log no more. If a read at `at` needed a higher ceiling, the answers that
    /// the log does not cover wait for an entry that never commits, and so are interrupted.
    pub fn forgo(&mut self, at: Timestamp) {
        if at > self.time {
            *self = Self { time: at, index: u64::MAX };
        }
    }
}

impl Leader {
    /// Proposes a ceiling if the log has had no timestamp for a long while. Otherwise a range that was idle
    /// would look like one whose survivors were behind. A tenure must be running, within its lease.
    pub fn log_ceiling_if_idle(&mut self, ctx: &mut LeaderContext) {
        let due = ctx.state.covered().max(self.ceiling.time)
            + idle_ceiling_interval(ctx.host.incarnation.retention);
        if let Some(clock) = ctx.host.clock.filter(|clock| clock.earliest > due) {
            reached("idle range logged a ceiling");
            self.raise_ceiling(clock.earliest, ctx);
        }
    }

    /// Has the log cover all that was resolved on the voters' node ceilings. Call it before the range
    /// counts on another disk, which lacks those.
    pub(super) fn log_node_ceilings(&mut self, ctx: &mut LeaderContext) {
        if self.lease.highest_node_ceiling <= ctx.state.covered() {
            return;
        }
        self.take_back(ctx);
        if let Some((floor, _)) = self.tenure().map(|(_, tenure)| tenure.served()) {
            reached("node ceilings logged");
            self.raise_ceiling(floor, ctx);
        }
    }

    /// Proposes a higher ceiling if a read at `at` needs one, or if reads soon will. A tenure must
    /// be running. One that is lent gets its ceiling when it is back.
    pub(super) fn raise_ceiling(&mut self, at: Timestamp, ctx: &mut LeaderContext) {
        if at <= ctx.state.high || self.tenure().is_some_and(|(_, it)| it.is_lent()) {
            return;
        }
        let time = ctx.host.clock.map_or(at, |clock| at.max(clock.earliest + CEILING_AHEAD));
        if at > self.ceiling.time || time - self.ceiling.time > CEILING_AHEAD / 2 {
            let command = Command::Ceiling(time);
            let index = self.log_within_tenure(ctx, |group| _ = group.propose(&command));
            self.ceiling = Ceiling { time, index };
        }
    }
}
