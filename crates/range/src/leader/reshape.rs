//! Carrying out orders, and the changes that a leader makes unasked.

use std::time::Duration;

use tally_types::{Rejection, Reshape, Response};

use super::{
    Goal, Leader, Order, Phase, Seat,
    orders::{Outlook, Step},
};
use crate::{group::MemberChange, timing::IDLE_LEARNER};

/// An order that takes longer is sent back. Whoever still wants it asks again, and nothing is lost.
const LONGEST_ORDER: Duration = Duration::from_millis(1500);
const MOST_ORDERS: usize = 1024;

impl Leader {
    pub fn take_order(&mut self, order: Order, seat: &mut Seat) {
        if self.orders.len() < MOST_ORDERS {
            self.orders.push(order);
        } else {
            seat.host.out.reply(seat.state.descriptor.id, order.caller, Err(Rejection::Overloaded));
        }
    }

    /// Takes the next step of each order, for as long as the range stays open and steady.
    pub fn carry_out_orders(&mut self, seat: &mut Seat) {
        let (range, now) = (seat.state.descriptor.id, seat.host.uptime);
        for order in std::mem::take(&mut self.orders) {
            if matches!(order.goal, Goal::Shape(Reshape::Move { .. })) {
                self.learners_wanted = now;
            }
            let steady = self.is_steady(seat) && seat.state.descriptor.outgoing.is_empty();
            let step = if steady { self.outlook(seat).next_step(&order) } else { Step::Wait };
            let result = match step {
                Step::Done => Ok(Response::Routes(Vec::new())),
                Step::Answer(response) => Ok(*response),
                Step::Reject(rejection) => Err(rejection),
                Step::Wait if now - order.since > LONGEST_ORDER => {
                    Err(Rejection::Interrupted(Vec::new()))
                }
                Step::Elsewhere => {
                    seat.host.out.retries.push(order.into_call());
                    continue;
                }
                step => {
                    self.take_step(step, seat);
                    self.orders.push(order);
                    continue;
                }
            };
            seat.host.out.reply(range, order.caller, result);
        }
    }

    /// Leaves joint consensus, drops abandoned learners, and sheds the lease of an unfit node.
    pub fn tidy(&mut self, seat: &mut Seat) {
        let descriptor = &seat.state.descriptor;
        let must_leave = !seat.host.fit || !descriptor.voters.contains(&seat.host.id);
        let successor = || self.outlook(seat).successor();
        let abandoned = seat.host.uptime - self.learners_wanted > IDLE_LEARNER;
        let step = if matches!(self.phase, Phase::HandingOver(_)) {
            Step::Wait
        } else if let Some(successor) = must_leave.then(successor).flatten() {
            Step::HandOver(successor)
        } else if !self.is_steady(seat) {
            Step::Wait
        } else if !descriptor.outgoing.is_empty() && descriptor.voters.contains(&seat.host.id) {
            Step::Change(MemberChange::LeaveJoint)
        } else if let Some(learner) = descriptor.learners.first().filter(|_| abandoned) {
            Step::Change(MemberChange::RemoveLearner(*learner))
        } else {
            Step::Wait
        };
        self.take_step(step, seat);
    }

    /// Whether the applied descriptor is the true one, and will stay so until the next step.
    fn is_steady(&self, seat: &mut Seat) -> bool {
        let leased = Self::turn(&self.lease, seat.host).is_some();
        leased && self.tenure().is_some() && !seat.group.is_changing_members()
    }

    fn outlook<'a>(&'a self, Seat { state, group, host, .. }: &'a Seat) -> Outlook<'a> {
        Outlook { state, group, lease: &self.lease, size: self.size.as_ref(), host }
    }

    fn take_step(&mut self, step: Step, seat: &mut Seat) {
        match step {
            Step::Log(command) => {
                self.close(seat);
                seat.group.propose(&command);
            }
            Step::Change(change) => {
                self.propose_redo(seat.group);
                seat.group.change_members(change, self.lease.asked);
                if let Phase::Serving(_, tenure) = &mut self.phase {
                    tenure.skip_to(seat.group.last_index() + 1);
                }
            }
            Step::HandOver(successor) => self.hand_over(successor, seat),
            Step::Wait | Step::Done | Step::Answer(_) | Step::Reject(_) | Step::Elsewhere => {}
        }
    }
}
