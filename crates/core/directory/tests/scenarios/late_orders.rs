//! An order on a range takes effect once, however late its copies come.

use tally_types::{DirectoryRequest, NodeId, Order, OrderId, RangeId, Rejection, Timestamp};

use crate::{
    directory_leader::manual,
    toy::{Writes, at, seconds},
};

fn given(order: &Order, id: &str) -> DirectoryRequest {
    DirectoryRequest::Order(order.clone(), Some(OrderId::Given(id.into())))
}

#[test]
fn an_order_that_is_sent_again_after_its_opposite_changes_nothing_under_any_directory_leader() {
    let (mut toy, range) = (manual(6), RangeId::FIRST_DATA);
    let lease = |to| Order::Lease { range, to: NodeId(to) };
    let shift = |from, to| Order::Move { range, from: NodeId(from), to: NodeId(to) };
    // A client gives the same reading of the clock to all that it sends at once.
    let unnamed = |order| DirectoryRequest::Order(order, Some(OrderId::SentAt(Timestamp(7))));
    let mut orders = vec![
        given(&lease(2), "a"),
        unnamed(lease(3)),
        unnamed(lease(4)),
        given(&shift(1, 6), "b"),
        given(&shift(6, 1), "c"),
        given(&Order::Split(at(10)), "d"),
    ];
    orders.iter().for_each(|order| _ = toy.ask(order.clone()).unwrap());
    orders.push(given(&Order::Merge(toy.ranges.find(&at(10)).descriptor().id), "e"));
    toy.ask(orders[6].clone()).unwrap();
    assert_eq!(toy.asked.len(), orders.len());

    for _ in 0..2 {
        orders.iter().for_each(|order| _ = toy.ask(order.clone()).unwrap());
        assert!(matches!(toy.ask(given(&lease(5), "a")), Err(Rejection::Invalid(_))));
        assert_eq!(toy.asked.len(), orders.len(), "{:?}", toy.asked);
        toy.replace_directory_leader();
    }
}

#[test]
fn an_order_is_not_answered_until_its_id_is_stored() {
    let mut toy = manual(5);
    toy.writes = Writes::Delay;
    let caller = toy.send(given(&Order::Split(at(10)), "a"));
    toy.run(seconds(5));
    assert_eq!((toy.asked.len(), toy.replace_directory_leader()), (1, vec![caller]));
}
