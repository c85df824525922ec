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
        // A restore writes into the past of the other kinds of range.
        let is_final =
            matches!(state.contents.unfenced(), Contents::Written | Contents::Restored { .. });
        let is_waiting = self.leader.as_ref()?.last_archive_step > state.applied.index;
        if !is_final
            || is_waiting
            || state.descriptor.is_unverified()
            || tenure.range == RangeId::DIRECTORY
        {
            return None;
        }
        // As for an audit, the log must have recorded the timestamp, so that no clock is trusted.
        let through = cutoff.min(safe.time).min(state.high);
        let (span, began) = (&state.descriptor.span, state.beginning());
        let task = state.archive.task(span, began, through, is_surveyed(tenure))?;
        Some((tenure, task, safe.index))
    }

    /// The moment after which the replica leads history that is not published, if it leads any.
    pub fn unarchived_after(&self) -> Option<Timestamp> {
        let (state, (tenure, _)) = (&self.state, self.tenure()?);
        let pieces = state.archive.frontier.pieces(&state.descriptor.span);
        let after = pieces.into_iter().map(|(_, time)| time).min()?.max(state.beginning());
        let has_history =
            matches!(state.contents.unfenced(), Contents::Written | Contents::Restored { .. });
        (has_history && tenure.range != RangeId::DIRECTORY && after < state.high).then_some(after)
    }

    /// Logs the outcome of a task, if the tenure that gave it out still runs. The range has then
    /// kept its bounds, and so the engine has had all of its data meanwhile.
    pub fn log_archive_step(&mut self, id: TenureId, step: ArchiveStep, host: &mut Host) {
        if self.tenure().is_some_and(|(running, _)| running == id) {
            self.lead(host, |leader, ctx| leader.log_archive_step(step, ctx));
        }
    }
}
