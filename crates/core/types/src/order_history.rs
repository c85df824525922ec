//! Idempotency for the orders that have an opposite: making and revoking a token, and
//! decommissioning and recommissioning a node.
//!
//! Such an order names an end state, so a retry is harmless until the opposite order comes between.
//! Each *subject*, which is a token's name or a node, therefore has an [`OrderHistory`]. It must be
//! stored atomically with the subject's state. See `journal/bugs/bug-216-orders-have-no-id.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Failure, Timestamp};

/// For this long after an order with no id, an equal one may be its retry.
pub const RETRY_WINDOW: Duration = Duration::from_secs(600);
/// One subject's history holds this many orders that changed something, and as many that did not.
pub const MAX_PAST_ORDERS: usize = 256;

/// What tells an order from the other orders on its subject.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderId {
    /// The caller's own id, which each of its retries repeats.
    Given(String),
    /// The caller gave none, so this is when the order was sent. The copies that a router makes share
    /// that reading, but the caller's retry has another.
    SentAt(Timestamp),
}

/// Why an order is neither new nor a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderConflict {
    /// Another order has its id.
    #[error("is already that of another order")]
    IdInUse,
    /// It has no id, and may be the retry of an order that has since been undone.
    #[error(
        "is needed, because this order took effect in the last {} minutes and was then undone, so \
         this may be a retry; to give the order anew, send it with an id",
        RETRY_WINDOW.as_secs() / 60
    )]
    MayBeRetry,
}

impl From<OrderConflict> for Failure {
    fn from(conflict: OrderConflict) -> Self {
        Self::Invalid(format!("id: {conflict}"))
    }
}

/// What an [`OrderHistory`] makes of an order whose effect would be an `E`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty<E> {
    /// It is to be carried out.
    New,
    /// It must change nothing. This is the effect that it had the first time, if any.
    Repeat(Option<E>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PastOrder<O, E> {
    id: OrderId,
    order: O,
    effect: Option<E>,
}

/// The latest orders `O` on one subject, oldest first, each with the effect `E` that it had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderHistory<O, E>(Vec<PastOrder<O, E>>);

impl<O, E> Default for OrderHistory<O, E> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<O: PartialEq, E: Copy> OrderHistory<O, E> {
    /// Adds an order, if it is new. `effect` is what it would do now: `None` if it would change nothing.
    pub fn record(
        &mut self,
        id: &OrderId,
        order: O,
        effect: Option<E>,
    ) -> Result<Novelty<E>, OrderConflict> {
        match self.0.iter().find(|past| past.id == *id) {
            Some(past) if past.order == order => return Ok(Novelty::Repeat(past.effect)),
            Some(_) => return Err(OrderConflict::IdInUse),
            None => {}
        }
        if effect.is_some() && self.0.iter().any(|past| past.may_be_retried_by(id, &order)) {
            return Err(OrderConflict::MayBeRetry);
        }
        // A script that keeps asking for the present state must not push out the orders that led to it.
        let mut alike =
            (0..self.0.len()).filter(|&i| self.0[i].effect.is_some() == effect.is_some());
        if let Some(oldest) = alike.nth_back(MAX_PAST_ORDERS - 1) {
            self.0.remove(oldest);
        }
        self.0.push(PastOrder { id: id.clone(), order, effect });
        Ok(Novelty::New)
    }
}

impl<O: PartialEq, E> PastOrder<O, E> {
    fn may_be_retried_by(&self, id: &OrderId, order: &O) -> bool {
        let (OrderId::SentAt(first), OrderId::SentAt(again)) = (&self.id, id) else { return false };
        self.order == *order && self.effect.is_some() && *again < *first + RETRY_WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::{Novelty::*, OrderConflict::*, *};

    const ON: bool = true;
    const OFF: bool = false;

    fn given(id: impl ToString) -> OrderId {
        OrderId::Given(id.to_string())
    }

    fn at(second: u64) -> OrderId {
        OrderId::SentAt(Timestamp::ZERO + Duration::from_secs(second))
    }

    #[test]
    fn an_id_keeps_its_first_outcome() {
        let mut history = OrderHistory::default();
        assert_eq!(history.record(&given("idle"), OFF, None), Ok(New));
        assert_eq!(history.record(&given("on"), ON, Some(1)), Ok(New));
        assert_eq!(history.record(&given("idle"), OFF, Some(2)), Ok(Repeat(None)));
        assert_eq!(history.record(&given("off"), OFF, Some(3)), Ok(New));
        assert_eq!(history.record(&given("on"), ON, Some(4)), Ok(Repeat(Some(1))));
        assert_eq!(history.record(&given("off"), ON, Some(5)), Err(IdInUse));
    }

    #[test]
    fn an_order_with_no_id_is_refused_only_while_it_may_be_a_retry() {
        let mut history = OrderHistory::default();
        for (id, order) in [(given("on"), ON), (given("off"), OFF), (at(0), ON)] {
            assert_eq!(history.record(&id, order, Some(())), Ok(New));
        }
        assert_eq!(history.record(&at(1), ON, None), Ok(New));
        assert_eq!(history.record(&at(2), OFF, Some(())), Ok(New));
        assert_eq!(history.record(&at(0), ON, Some(())), Ok(Repeat(Some(()))));
        assert_eq!(history.record(&at(599), ON, Some(())), Err(MayBeRetry));
        assert_eq!(history.clone().record(&given("anew"), ON, Some(())), Ok(New));
        assert_eq!(history.record(&at(600), ON, Some(())), Ok(New));
    }

    #[test]
    fn orders_with_an_effect_and_orders_with_none_do_not_push_each_other_out() {
        for (rare, frequent) in [(Some(()), None), (None, Some(()))] {
            let mut history = OrderHistory::default();
            history.record(&given("rare"), ON, rare).unwrap();
            for id in 0..2 * MAX_PAST_ORDERS {
                history.record(&given(id), ON, frequent).unwrap();
            }
            assert_eq!(history.record(&given("rare"), ON, Some(())), Ok(Repeat(rare)));
            assert_eq!(history.0.len(), MAX_PAST_ORDERS + 1);
        }
    }
}
