//! The way of prepares, votes and decisions through the node, as [`Steps`] that it only sorts.
//!
//! A step that meets anything unusual is decoded, and goes the way of every other call or reply.

use tally_range::TenureId;
use tally_txn::{Caller, Origin, RequestTag};
use tally_types::{NodeId, Step, StepKind, Steps, Timestamp, testhooks::reached};

use super::{
    Node,
    effects::{RequestPurpose, TENURE_REQUEST_TIMEOUT},
};

impl Node {
    /// Deals a tenure's steps out to the nodes that they are for.
    pub(super) fn send_steps(&mut self, tenure: TenureId, steps: &Steps) {
        let now = self.host.uptime;
        steps.prefetch();
        for step in steps.iter() {
            let way = if step.kind == StepKind::Vote {
                Some((step.coordinator, step.id))
            } else {
                let purpose = (step.kind == StepKind::Prepare)
                    .then(|| RequestPurpose::Tenure(tenure, RequestTag::from_id(step.id)));
                self.router.submit_step(now, step, now + TENURE_REQUEST_TIMEOUT, purpose)
            };
            match way {
                Some((to, id)) if to == self.host.id => self.take_step(to, step.with_id(id)),
                Some((to, id)) => self.outbox.step(to, step.with_id(id)),
                None => self.take_router_calls(),
            }
        }
    }

    /// Takes a step from a node's own router or tenure. That may be this node.
    #[inline]
    pub(super) fn take_step(&mut self, from: NodeId, step: Step) {
        if step.kind == StepKind::Vote {
            match self.router.receive_vote(self.host.uptime, from, step) {
                Some(RequestPurpose::Tenure(id, tag)) => {
                    if let Some(replica) = self.replicas.touch(id.range) {
                        replica.hear_vote(id, tag, step, &mut self.host);
                    }
                }
                Some(other) => unreachable!("only tenures send steps, and not {other:?}"),
                None => {}
            }
            return;
        }
        let is_taken = (step.kind == StepKind::Resolve || !self.is_saturated())
            && (self.replicas.layout().find(step.key(), Timestamp::MAX))
                .and_then(|range| self.replicas.touch(range))
                .is_some_and(|replica| replica.try_step(from, step, &mut self.host));
        // One that does not decode counts as lost.
        if !is_taken && let Ok(call) = step.to_call() {
            reached("step decoded by its node");
            self.serve(Caller::of(Origin::Node(from), &call), call.request);
        }
    }
}
