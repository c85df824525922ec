//! Takes operators' orders, and answers them. An order on a range is answered only once its id is stored.

use tally_types::{Order, OrderId, Overload, Rejection, Response, Uptime};

use super::DirectoryLeader;
use crate::store::{Fact, Slot};

/// How many callers may wait for the rows to be read, or written.
const MAX_AWAITING_ROWS: usize = 16_384;

/// Who waits for an order, and what to remember once it is done.
#[derive(Debug)]
pub(super) struct Operator<C> {
    pub caller: C,
    named: Option<(OrderId, Order)>,
}

impl<C: Copy> DirectoryLeader<C> {
    pub(super) fn take_order(
        &mut self,
        now: Uptime,
        caller: C,
        order: Order,
        mut id: Option<OrderId>,
    ) {
        let overloaded = Err(Rejection::Overloaded(Overload::RangeChanges));
        if self.early_orders.len() + self.unsaved_answers.len() >= MAX_AWAITING_ROWS {
            return self.replies.push((caller, overloaded));
        }
        if !self.loader.is_done() {
            return self.early_orders.push((caller, order, id));
        }
        // A format never falls, so this needs no id.
        if let Order::Finalize(format) = order {
            return match self.finalize(now, format) {
                Ok(()) => {
                    self.unsaved_answers.push((Slot::Format, caller, Response::Routes(Vec::new())))
                }
                Err(rejection) => self.replies.push((caller, Err(rejection))),
            };
        }
        let named =
            id.take_if(|_| !matches!(order, Order::Assign(..))).map(|id| (id, order.clone()));
        match named.as_ref().map_or(Ok(None), |(id, order)| self.done_orders.find(id, order)) {
            Ok(Some(slot)) => {
                self.unsaved_answers.push((slot, caller, Response::Routes(Vec::new())))
            }
            // Orders wait for the tick, so that those which arrive together are seen together.
            Ok(None) => {
                if self.orders.give(now, Operator { caller, named }, order, id).is_err() {
                    self.replies.push((caller, overloaded));
                }
            }
            Err(conflict) => {
                self.replies.push((caller, Err(Rejection::Invalid(format!("id: {conflict}")))))
            }
        }
    }

    pub(super) fn answer_order(
        &mut self,
        operator: Operator<C>,
        result: Result<Response, Rejection>,
    ) {
        match (operator.named, result) {
            (Some((id, order)), Ok(response)) => {
                let slot = self.done_orders.find(&id, &order).ok().flatten().unwrap_or_else(|| {
                    let done = self.done_orders.add(id, order);
                    let slot = done.slot();
                    self.store.put(Fact::DoneOrder(done));
                    slot
                });
                self.unsaved_answers.push((slot, operator.caller, response));
            }
            (_, result) => self.replies.push((operator.caller, result)),
        }
    }

    pub(super) fn release_saved_answers(&mut self) {
        let saved = self.unsaved_answers.extract_if(.., |(slot, ..)| self.store.is_saved(*slot));
        self.replies.extend(saved.map(|(_, caller, response)| (caller, Ok(response))));
    }
}
