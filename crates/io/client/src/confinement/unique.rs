//! Keeps a name or a reference unique across the namespaces that one tenant sees.
//!
//! A commit makes a row in its sender's namespace, and the same text in another namespace is a *rival* of that row.
//! A condition that the rival be absent would not do, since most rivals belong to strangers, and must neither stop
//! the commit nor show in its refusal. So the commit bets that the rival has never been written (optimistic
//! concurrency control). A lost bet is a conflict, which leaves no record. The rival is then read, and judged once,
//! since such a row never changes.

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Failure, Head, Key, Op, Response, Timestamp, Transaction, When,
    testhooks::reached,
};

use crate::{
    Cluster, Via,
    doubt::{OneCall, is_conflict},
};

/// A row that may stand in the way of the operation at `place`.
pub(super) struct Rival {
    pub place: usize,
    pub key: Key,
}

impl Rival {
    /// The operation that ends in a conflict if the rival exists.
    fn guard(&self) -> Op {
        Op {
            key: self.key.clone(),
            expect: Expect::Unchanged(Timestamp::ZERO),
            action: Action::Check,
        }
    }
}

/// Commits a transaction, or has it refused by a rival that `clashes` with it. It passes over any other rival
/// only on the `proviso`, if there is one.
pub(super) async fn commit<F: Future<Output = Result<bool, Failure>>>(
    (cluster, via): (&impl Cluster, Via),
    mut transaction: Transaction,
    (mut rivals, mut proviso): (Vec<Rival>, Option<Op>),
    clashes: impl Fn(Key, Head) -> F,
) -> Result<Response, Failure> {
    let cluster = OneCall::new(cluster);
    let fail = |failure| cluster.failure(failure);
    let mut provided = Vec::new();
    loop {
        let guards = rivals.iter().map(Rival::guard).chain(provided.iter().cloned());
        let bet = DataRequest::Commit(Arc::new(guarded(&transaction, guards)));
        let response = cluster.call(bet.into(), via).await.map_err(fail)?;
        // A sequence is stopped for reasons of its own too, which its sender finds out.
        let is_stopped = transaction.first_lead().is_some() && response != Response::Conflict;
        if !is_conflict(&response) || is_stopped {
            return Ok(response);
        }
        let count = rivals.len();
        let read = |i: usize| DataRequest::Read { key: rivals[i].key.clone(), when: When::Now };
        let reads = cluster.call_all((0..count).map(|i| read(i).into())).await;
        for (rival, read) in std::mem::take(&mut rivals).into_iter().zip(reads) {
            let Response::Row { head, .. } = read.map_err(fail)? else {
                return Err(fail(Failure::Unavailable));
            };
            if head.row.is_none() {
                rivals.push(rival);
            } else if clashes(rival.key.clone(), head).await.map_err(fail)? {
                reached("a name or a reference was taken in another namespace");
                transaction.ops[rival.place].key = rival.key;
            } else {
                provided.extend(proviso.take());
            }
        }
        if rivals.len() == count {
            return own_conflict(&guarded(&transaction, provided)).map_err(fail);
        }
    }
}

/// The answer after a conflict that no check of the gateway's explains. It is about the transaction's own reads,
/// or else a clock has hidden a row.
pub(super) fn own_conflict(transaction: &Transaction) -> Result<Response, Failure> {
    transaction.snapshot().map(|_| Response::Conflict).ok_or(Failure::ClockUncertain)
}

/// The same transaction, with these further checks.
pub(super) fn guarded(
    transaction: &Transaction,
    guards: impl IntoIterator<Item = Op>,
) -> Transaction {
    // A stored decline names an operation by its number, and claims come last. A sequence stores no
    // decline, and must not end with a check.
    let place = match transaction.first_lead() {
        None => transaction.ops.partition_point(|op| !op.action.is_claim()),
        Some(_) => 0,
    };
    let mut guarded = transaction.clone();
    guarded.ops.splice(place..place, guards);
    guarded
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::executor::block_on;
    use tally_ledger::{AccountId, Leg, Transfer, TransferId};
    use tally_types::{Request, Row, Value};

    use super::*;

    /// Gives these answers, one after another.
    struct Script(RefCell<Vec<Result<Response, Failure>>>);

    impl Cluster for Script {
        async fn call(&self, _: Request, _: Via) -> Result<Response, Failure> {
            self.0.borrow_mut().remove(0)
        }
    }

    #[test]
    fn a_bet_that_is_lost_behind_a_lost_copy_is_made_again_and_stays_in_doubt() {
        let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
        let request = Transfer::new(TransferId::new("a").unwrap(), legs).unwrap().request();
        let Request::Data(DataRequest::Commit(sent)) = request else { panic!("{request:?}") };
        for (last, wanted) in [
            (Ok(Response::Done), Ok(Response::Done)),
            (Err(Failure::Unavailable), Err(Failure::OutcomeUnknown)),
        ] {
            let head = Head { written: Timestamp(1), row: Some(Row::new(Value::default(), 0, 0)) };
            let lost = Response::Stopped { at: None, has_lost_copy: true };
            let script =
                Script(vec![Ok(lost), Ok(Response::Row { at: Timestamp(2), head }), last].into());
            let rivals = vec![Rival { place: 0, key: Key::concat(&[b"rival"]) }];
            let made = commit(
                (&script, Via::Route),
                Transaction::clone(&sent),
                (rivals, None),
                |_, _| async { Ok(false) },
            );
            assert_eq!(block_on(made), wanted);
        }
    }
}
