//! A leaseholder's part in moving history to the archive. `crate::archive` has the protocol.

use tally_types::{Contents, RangeId, Timestamp};

use super::Replica;
use crate::{ArchiveStep, ArchiveTask, Host, TenureId};

impl Replica {
    /// What to do next about the history through `cutoff`, and the log index that the engine must
    /// have applied first. `None` unless the replica serves, and its last step has been applied.
    pub fn archive_task(
        &self,
        cutoff: Timestamp,
        is_surveyed: impl Fn(TenureId) -> bool,
    ) -> Option<(TenureId, ArchiveTask, u64)> {
        let (state, safe) = (&self.state, self.safe.reached());
        let (tenure, _) = self.tenure()?;
        let is_waiting = self.leader.as_ref()?.last_archive_step > state.applied.index;
        if is_waiting || state.descriptor.is_unverified() || tenure.range == RangeId::DIRECTORY {
            return None;
        }
        let last = self.last_archivable()?.min(cutoff);
        let (through, needs) = match state.contents.is_shut() {
            true => (last, state.applied.index),
            false => (last.min(safe.time), safe.index),
        };
        let (span, began) = (&state.descriptor.span, state.beginning());
        let task = state.archive.task(span, began, through, is_surveyed(tenure))?;
        Some((tenure, task, needs))
    }

    /// The last moment that the log lets go to the archive. As for an audit, the log must have recorded it, so that
    /// no clock is trusted. `None` if a restore may yet write anywhere in the range's past.
    fn last_archivable(&self) -> Option<Timestamp> {
        match self.state.contents {
            Contents::Blank | Contents::Loading { .. } => None,
            Contents::Staged(stage) => Some(stage.sealed).filter(|it| *it > Timestamp::ZERO),
            _ => Some(self.state.high),
        }
    }

    /// The moment after which the replica leads history that is not published, if it leads any.
    pub fn unarchived_after(&self) -> Option<Timestamp> {
        let (state, (tenure, _)) = (&self.state, self.tenure()?);
        let pieces = state.archive.frontier.pieces(&state.descriptor.span);
        let after = pieces.into_iter().map(|(_, time)| time).min()?.max(state.beginning());
        (tenure.range != RangeId::DIRECTORY && after < self.last_archivable()?).then_some(after)
    }

    /// Logs the outcome of a task, if the tenure that gave it out still runs. The range has then
    /// kept its bounds, and so the engine has had all of its data meanwhile.
    pub fn log_archive_step(&mut self, id: TenureId, step: ArchiveStep, host: &mut Host) {
        if self.tenure().is_some_and(|(running, _)| running == id) {
            self.lead(host, |leader, ctx| leader.log_archive_step(step, ctx));
        }
    }
}
