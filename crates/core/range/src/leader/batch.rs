//! Lending a tenure out, so that any thread can run its queued inputs.

use std::mem;

use tally_storage::RecordFilter;
use tally_txn::{LeaseGuard, Tenure, TenureInput, TimestampAllocator};
use tally_types::{Interval, RangeId, Timestamp, Uptime, testhooks::reached};

use super::{Leader, LeaderContext, Phase};
use crate::{Host, TenureId};

/// A tenure with its queued inputs, and the proof that its lease covers a reading of the clock that
/// was taken after they arrived.
///
/// The replica can do nothing without its tenure. So the node must run the batch and
/// [give it back](crate::Replica::finish_batch) before it calls that replica again.
pub struct Batch {
    id: TenureId,
    tenure: Box<Tenure>,
    uptime: Uptime,
    clock: Interval,
    lease_end: Timestamp,
    timestamps: TimestampAllocator,
}

impl Batch {
    /// The tenure's range.
    pub fn range(&self) -> RangeId {
        self.id.range
    }

    /// How many inputs there are to run.
    pub fn inputs(&self) -> usize {
        self.tenure.queued()
    }

    /// Runs them. `records` must be the filter of the node's engine.
    pub fn run(&mut self, records: &dyn RecordFilter) {
        let Self { tenure, uptime, clock, lease_end, timestamps, .. } = self;
        let (uptime, clock, lease_end) = (*uptime, *clock, *lease_end);
        tenure.run(&mut LeaseGuard { uptime, clock, lease_end, timestamps }, records);
    }
}

impl Leader {
    /// Queues an input for the tenure, which must be running.
    #[inline]
    pub fn enqueue(&mut self, input: TenureInput, host: &mut Host) {
        let Phase::Serving(id, tenure) = &mut self.phase else { panic!("no tenure is running") };
        if tenure.queued() == 0 {
            host.out.runnable.push(id.range);
        }
        tenure.enqueue(input);
    }

    /// Lends the tenure out, if it has inputs and may act. A suspended tenure keeps its answers, but
    /// its calls are sent to wait at the replica, like any other calls that find no leaseholder.
    pub fn begin_batch(&mut self, host: &mut Host) -> Option<Batch> {
        let Phase::Serving(_, tenure) = &mut self.phase else { return None };
        if tenure.queued() == 0 {
            return None;
        }
        let Some(guard) = Self::lease_guard(self.range, &self.lease, host) else {
            reached("inputs held for a suspended tenure");
            host.out.retries.extend(tenure.withdraw_calls());
            return None;
        };
        let LeaseGuard { uptime, clock, lease_end, timestamps } = guard;
        let Phase::Serving(id, tenure) = mem::replace(&mut self.phase, Phase::Lent) else {
            unreachable!("it was just seen serving")
        };
        Some(Batch { id, tenure, uptime, clock, lease_end, timestamps: timestamps.clone() })
    }

    /// Takes the tenure back, and passes its effects on.
    pub fn finish_batch(&mut self, Batch { id, mut tenure, .. }: Batch, ctx: &mut LeaderContext) {
        assert!(matches!(self.phase, Phase::Lent) && id.range == ctx.state.descriptor.id);
        ctx.host.out.retries.extend(tenure.withdraw_calls());
        let read = tenure.take_highest_read();
        self.phase = Phase::Serving(id, tenure);
        self.raise_ceiling(read, ctx);
        self.drain_effects(ctx);
    }
}
