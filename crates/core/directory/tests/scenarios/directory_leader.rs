//! Look-ups, reports and orders, and what one directory leader leaves to the next.

use std::time::Duration;

use tally_directory::{DirectoryLeader, Policy};
use tally_types::{
    DataRequest, DirectoryRequest, Duty, Health, Interval, NodeId, NodeStatus, Order, OrderId,
    Position, RangeId, RangeStatus, Rejection, Report, ReportResponse, Request, Reshape, Response,
    RollCall, Route, Timestamp, Uptime,
};

use crate::toy::{Toy, Writes, at, seconds};

const DATA: RangeId = RangeId::FIRST_DATA;

/// A cluster in which only orders change anything.
pub fn manual(nodes: u16) -> Toy {
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, nodes, 5);
    toy.run(seconds(3));
    toy
}

fn listed(toy: &mut Toy) -> Vec<Route> {
    let all = DirectoryRequest::Ranges { from: Position::first(), limit: u32::MAX };
    let Ok(Response::Ranges(ranges)) = toy.ask(all) else { panic!() };
    ranges.into_iter().map(|status| status.route).collect()
}

fn actual(toy: &Toy) -> Vec<Route> {
    toy.ranges.iter().map(|range| range.route.clone()).collect()
}

fn nodes(toy: &mut Toy) -> Vec<NodeStatus> {
    let Ok(Response::Nodes(nodes)) = toy.ask(DirectoryRequest::Nodes) else { panic!() };
    nodes
}

fn report(toy: &mut Toy, edit: impl FnOnce(&mut Report)) -> ReportResponse {
    let answer = try_report(toy, edit);
    let Ok(Response::ReportResponse(report_response)) = answer else { panic!("{answer:?}") };
    *report_response
}

fn try_report(toy: &mut Toy, edit: impl FnOnce(&mut Report)) -> Result<Response, Rejection> {
    let (member, health) = (toy.node(2).member.clone(), Health::default());
    let mut report = Report {
        member,
        health,
        leases: vec![],
        edition: 0,
        renewed: None,
        strays: vec![],
        nonce: 0,
        roll_call: None,
        recovering: None,
        members_digest: 0,
        highest_logged: Timestamp::ZERO,
        lane: None,
    };
    edit(&mut report);
    toy.tell(report)
}

#[test]
fn a_look_up_begins_with_the_range_that_holds_the_position() {
    let mut toy = manual(5);
    for key in [10, 20, 30] {
        toy.order(Order::Split(at(key))).unwrap();
    }
    let answer = toy.ask(DirectoryRequest::Lookup { from: at(15), limit: 2 });
    let expected = [10, 20].map(|key| toy.ranges.find(&at(key)).route.clone());
    assert_eq!(answer, Ok(Response::Routes(expected.into())));
}

#[test]
fn a_late_report_changes_nothing() {
    let mut toy = manual(5);
    let before_split = toy.range(DATA).route.clone();
    toy.order(Order::Split(at(10))).unwrap();
    let before_transfer = toy.range(DATA).route.clone();
    toy.order(Order::Lease { range: DATA, to: NodeId(3) }).unwrap();
    for route in [before_split, before_transfer] {
        let status = RangeStatus {
            route,
            lease_expires: Timestamp::ZERO,
            size: None,
            load: None,
            is_shut: false,
            fence: None,
        };
        report(&mut toy, |report| report.leases.push(status));
        assert_eq!(listed(&mut toy), actual(&toy));
    }
}

#[test]
fn a_report_response_has_the_members_when_they_are_news_and_the_route_for_a_stray() {
    let mut toy = manual(6);
    let first = report(&mut toy, |_| ());
    assert_eq!(first.members.unwrap().len(), 6);

    let stray = toy.range(DATA).route.descriptor.clone();
    toy.order(Order::Move { range: DATA, from: NodeId(2), to: NodeId(6) }).unwrap();
    let second = report(&mut toy, |report| {
        (report.members_digest, report.strays) = (first.members_digest, vec![stray]);
    });
    assert_eq!((second.members, second.routes), (None, vec![toy.range(DATA).route.clone()]));

    // A new directory leader has heard from one node, and must not call that the whole cluster.
    toy.replace_directory_leader();
    assert_eq!(report(&mut toy, |_| ()).members, None);
}

#[test]
fn a_directory_leader_that_has_not_read_its_rows_leaves_no_stray_to_think_itself_current() {
    let mut toy = manual(6);
    let stray = toy.range(DATA).route.descriptor.clone();
    toy.order(Order::Move { range: DATA, from: NodeId(2), to: NodeId(6) }).unwrap();
    toy.replace_directory_leader();
    let answer = try_report(&mut toy, |report| report.strays.push(stray));
    assert_eq!(answer, Err(Rejection::Unavailable));
}

/// What this incarnation of an emptied node is told, once every range has answered `roll_call`.
fn response_after(toy: &mut Toy, incarnation: u64, roll_call: Option<RollCall>) -> ReportResponse {
    let status = |route| RangeStatus {
        route,
        lease_expires: Timestamp::MAX,
        size: None,
        load: None,
        is_shut: false,
        fence: None,
    };
    let leases = toy.ranges.iter().map(|range| status(range.route.clone())).collect();
    report(toy, |report| {
        (report.leases, report.roll_call, report.recovering) =
            (leases, roll_call, Some(incarnation));
    })
}

#[test]
fn an_emptied_node_is_told_its_ranges_only_after_a_roll_call_begun_for_its_incarnation() {
    let mut toy = manual(5);
    let first = response_after(&mut toy, 1, None);
    assert_eq!(first.expected, None);
    assert!(response_after(&mut toy, 1, Some(first.roll_call)).expected.is_some());

    // Neither a later incarnation nor a later directory leader can go by those answers.
    assert_eq!(response_after(&mut toy, 2, Some(first.roll_call)).expected, None);
    toy.replace_directory_leader();
    toy.run(seconds(5));
    let second = response_after(&mut toy, 2, Some(first.roll_call));
    assert_eq!((second.roll_call.number, second.expected), (first.roll_call.number, None));
    assert!(response_after(&mut toy, 2, Some(second.roll_call)).expected.is_some());
}

/// The node may have stamped in a range that it has since left.
#[test]
fn an_emptied_node_is_told_the_highest_timestamp_that_any_node_has_logged() {
    let (mut toy, highest) = (manual(5), Timestamp::ZERO + seconds(9000));
    let other = toy.node(3).member.clone();
    report(&mut toy, |report| (report.member, report.highest_logged) = (other, highest));
    let roll_call = response_after(&mut toy, 1, None).roll_call;
    let response = response_after(&mut toy, 1, Some(roll_call));
    assert_eq!((response.expected.is_some(), response.stamped), (true, highest));
}

#[test]
fn a_node_that_is_new_needs_no_roll_call() {
    let mut toy = manual(5);
    let join = |report: &mut Report| (report.member.id, report.recovering) = (NodeId(6), Some(1));
    report(&mut toy, join);
    toy.run(seconds(1));
    assert!(report(&mut toy, join).expected.is_some());
}

#[test]
fn a_directory_leader_with_a_slow_clock_reads_all_that_its_predecessors_wrote() {
    let (now, written) = (Uptime::ZERO, Timestamp::ZERO + seconds(100));
    let mut directory_leader =
        DirectoryLeader::<()>::new(Policy::default(), Default::default(), 1, written, now);
    let (task, _) = directory_leader.take_requests().remove(0);
    let slow = Interval::around(written - seconds(10), Duration::ZERO);
    directory_leader.finished(now, task, Ok(Response::Clock(slow)));
    let (_, scan) = directory_leader.take_requests().remove(0);
    assert!(matches!(scan, Request::Data(DataRequest::Scan { at, .. }) if at >= written));
}

#[test]
fn an_emptied_node_is_told_its_ranges_only_once_the_routes_are_stored() {
    let expected = |toy: &mut Toy| {
        let roll_call = response_after(toy, 1, None).roll_call;
        let expected = response_after(toy, 1, Some(roll_call)).expected;
        expected.map(|ranges| Vec::from_iter(ranges.into_iter().map(|(range, _)| range)))
    };
    let mut toy = manual(6);
    assert!(expected(&mut toy).unwrap().contains(&DATA));

    toy.writes = Writes::Delay;
    toy.send(DirectoryRequest::Order(
        Order::Move { range: DATA, from: NodeId(2), to: NodeId(6) },
        None,
    ));
    toy.run(seconds(5));
    assert!(toy.range(DATA).descriptor().voters.contains(&NodeId(6)));
    assert_eq!(expected(&mut toy), None);

    toy.writes = Writes::Work;
    toy.run(seconds(5));
    assert!(!expected(&mut toy).unwrap().contains(&DATA));
}

#[test]
fn many_splits_at_once_take_a_few_rounds_and_are_listed_once_answered() {
    let mut toy = manual(5);
    let start = toy.now;
    let split = |key: u64| DirectoryRequest::Order(Order::Split(at(key % 127 + 1)), None);
    let callers: Vec<_> = (0..254).map(|key| toy.send(split(key))).collect();
    for caller in callers {
        toy.wait(caller).unwrap();
    }
    // One after another, they would take five seconds of the toy's time.
    assert!(toy.now - start < Duration::from_millis(400), "{:?}", toy.now - start);
    assert_eq!(toy.asked.len(), 127);
    assert_eq!(listed(&mut toy), actual(&toy));
    assert!(toy.ranges.iter().skip(2).all(|range| range.descriptor().pinned));
}

#[test]
fn an_ordered_merge_undoes_an_ordered_split() {
    let mut toy = manual(5);
    toy.order(Order::Split(at(10))).unwrap();
    toy.order(Order::Merge(toy.ranges.iter().last().unwrap().descriptor().id)).unwrap();
    assert_eq!(toy.ranges.iter().count(), 2);
    assert_eq!(listed(&mut toy), actual(&toy));
}

#[test]
fn an_order_given_again_is_answered_again() {
    let mut toy = manual(6);
    for order in [
        Order::Split(at(10)),
        Order::Move { range: DATA, from: NodeId(1), to: NodeId(6) },
        Order::Lease { range: DATA, to: NodeId(6) },
        Order::Assign(NodeId(1), Duty::Decommission),
    ] {
        toy.order(order.clone()).unwrap();
        let descriptors = |toy: &Toy| {
            let shape = |range: &crate::toy::Range| {
                (range.descriptor().span.clone(), range.descriptor().voters.clone(), range.leader())
            };
            toy.ranges.iter().map(shape).collect::<Vec<_>>()
        };
        let after = descriptors(&toy);
        assert_eq!(listed(&mut toy), actual(&toy));
        toy.replace_directory_leader();
        toy.order(order).unwrap();
        assert_eq!(descriptors(&toy), after);
    }
}

#[test]
fn an_order_that_makes_no_sense_says_why() {
    let mut toy = manual(7);
    toy.order(Order::Assign(NodeId(7), Duty::Decommission)).unwrap();
    let shift = |from, to| Order::Move { range: DATA, from: NodeId(from), to: NodeId(to) };
    let outside = "a range can start only among the keys that hold data";
    for (order, reason) in [
        (Order::Split(Position::first()), outside),
        (Order::Split(Position::last()), outside),
        (shift(1, 9), "to: there is no node 9"),
        (shift(1, 1), "to: node 1 is both source and target"),
        (shift(1, 2), "to: node 2 already holds range 2"),
        (shift(7, 6), "from: node 7 does not hold range 2"),
        (shift(1, 7), "to: node 7 is being decommissioned"),
        (Order::Lease { range: RangeId(99), to: NodeId(1) }, "range: there is no range 99"),
        (Order::Lease { range: DATA, to: NodeId(6) }, "to: node 6 is not a voter of range 2"),
        (Order::Merge(RangeId::DIRECTORY), "range: no range of data comes before range 1"),
        (Order::Merge(DATA), "range: no range of data comes before range 2"),
        (Order::Assign(NodeId(9), Duty::Serve), "node: there is no node 9"),
    ] {
        assert_eq!(toy.order(order), Err(Rejection::Invalid(reason.into())));
    }
    assert_eq!(toy.asked, []);
}

#[test]
fn an_order_that_cannot_be_done_is_not_said_to_be() {
    let mut toy = manual(5);
    toy.node(3).fit = false;
    let order = Order::Lease { range: DATA, to: NodeId(3) };
    assert_eq!(toy.order(order.clone()), Err(Rejection::Interrupted(Vec::new())));

    let caller = toy.send(DirectoryRequest::Order(order, None));
    toy.run(seconds(1));
    assert_eq!(toy.replace_directory_leader(), [caller]);
}

#[test]
fn a_new_directory_leader_knows_of_silent_nodes_and_their_ranges() {
    let mut toy = manual(6);
    // More rows than one page, and more ids than one block.
    let split = |key| DirectoryRequest::Order(Order::Split(at(key)), None);
    (1..1500).for_each(|key| _ = toy.send(split(key)));
    toy.run(seconds(1));
    toy.writes = Writes::Repeat;
    toy.order(Order::Split(at(1500))).unwrap();
    toy.order(Order::Assign(NodeId(6), Duty::Decommission)).unwrap();
    toy.run(seconds(5));

    (1..=6).for_each(|id| toy.node(id).up = false);
    toy.replace_directory_leader();
    toy.run(seconds(2));
    let descriptors = |routes: Vec<Route>| routes.into_iter().map(|route| route.descriptor);
    assert!(descriptors(listed(&mut toy)).eq(descriptors(actual(&toy))));
    let nodes = nodes(&mut toy);
    assert!(nodes.iter().all(|node| node.health.is_none()));
    assert_eq!((nodes[0].replicas, nodes[5].duty), (1502, Duty::Decommission));
}

#[test]
fn a_duty_is_not_confirmed_until_it_is_stored_and_no_late_write_undoes_it() {
    let mut toy = manual(6);
    toy.order(Order::Assign(NodeId(6), Duty::Serve)).unwrap();
    toy.writes = Writes::Delay;
    let unconfirmed = toy.order(Order::Assign(NodeId(6), Duty::Decommission));
    assert_eq!(unconfirmed, Err(Rejection::Interrupted(Vec::new())));

    // The next directory leader finds the duty as it was, and is told to keep it so.
    toy.replace_directory_leader();
    toy.run(seconds(1));
    toy.writes = Writes::Work;
    toy.order(Order::Assign(NodeId(6), Duty::Serve)).unwrap();
    toy.delayed.iter().for_each(|write| _ = toy.rows.execute(write));
    toy.replace_directory_leader();
    assert_eq!(nodes(&mut toy)[5].duty, Duty::Serve);
}

#[test]
fn a_duty_that_is_sent_again_after_its_opposite_changes_nothing_under_any_directory_leader() {
    let mut toy = manual(6);
    let assign = |toy: &mut Toy, duty, id| {
        toy.ask(DirectoryRequest::Order(Order::Assign(NodeId(6), duty), Some(id)))
    };
    let (given, at) = (|id: &str| OrderId::Given(id.into()), |at| OrderId::SentAt(Timestamp(at)));
    for (leave, stay) in [(given("leave"), given("stay")), (at(1), at(2))] {
        assign(&mut toy, Duty::Decommission, leave.clone()).unwrap();
        // The node holds nothing, so its row is rewritten to say that it has left.
        toy.run(seconds(2));
        toy.replace_directory_leader();
        assign(&mut toy, Duty::Serve, stay).unwrap();
        for _ in 0..2 {
            assign(&mut toy, Duty::Decommission, leave.clone()).unwrap();
            assert_eq!(nodes(&mut toy)[5].duty, Duty::Serve);
            toy.replace_directory_leader();
        }
    }
    for id in [at(3), given("stay")] {
        let refused = assign(&mut toy, Duty::Decommission, id);
        assert!(matches!(refused, Err(Rejection::Invalid(why)) if why.starts_with("id: ")));
        assert_eq!(nodes(&mut toy)[5].duty, Duty::Serve);
    }
}

#[test]
fn a_leaving_node_is_not_called_empty_while_a_range_is_missing_from_the_list() {
    let mut toy = manual(6);
    let shift = |range| Order::Move { range, from: NodeId(1), to: NodeId(6) };
    toy.order(shift(RangeId::DIRECTORY)).unwrap();

    // A directory leader falls before it has stored a split, and the next never hears of the right
    // half.
    toy.writes = Writes::Delay;
    toy.order(Order::Split(at(10))).unwrap();
    let right = toy.ranges.find(&at(10)).descriptor().id;
    toy.order(Order::Lease { range: right, to: NodeId(5) }).unwrap();
    toy.node(5).unheard = true;
    toy.replace_directory_leader();
    toy.writes = Writes::Work;

    toy.order(Order::Assign(NodeId(1), Duty::Decommission)).unwrap();
    toy.order(shift(DATA)).unwrap();
    assert!(toy.range(right).descriptor().voters.contains(&NodeId(1)));
    assert_ne!(nodes(&mut toy)[0].replicas, 0);

    toy.node(5).unheard = false;
    toy.run(seconds(2));
    toy.order(shift(right)).unwrap();
    toy.run(seconds(1));
    assert_eq!(nodes(&mut toy)[0].replicas, 0);
}

#[test]
fn a_leaving_node_is_not_called_empty_while_a_range_may_have_moved_to_it_unheard() {
    let mut toy = manual(6);
    toy.order(Order::Lease { range: DATA, to: NodeId(5) }).unwrap();
    toy.run(seconds(1));
    toy.writes = Writes::Delay;
    toy.order(Order::Move { range: DATA, from: NodeId(2), to: NodeId(6) }).unwrap();
    toy.node(5).unheard = true;
    toy.replace_directory_leader();
    toy.writes = Writes::Work;

    toy.order(Order::Assign(NodeId(6), Duty::Decommission)).unwrap();
    assert_ne!(nodes(&mut toy)[5].replicas, 0);
}

#[test]
fn a_leaving_node_is_not_called_empty_while_a_replica_is_on_its_way_to_it() {
    let mut toy = manual(6);
    toy.send(DirectoryRequest::Order(
        Order::Move { range: DATA, from: NodeId(2), to: NodeId(6) },
        None,
    ));
    toy.send(DirectoryRequest::Order(Order::Assign(NodeId(6), Duty::Decommission), None));
    toy.step();
    let node = nodes(&mut toy).remove(5);
    toy.run(seconds(1));
    assert!(toy.range(DATA).descriptor().voters.contains(&NodeId(6)));
    assert_eq!((node.duty, node.replicas), (Duty::Decommission, 1));
}

#[test]
fn a_node_stays_decommissioned_though_the_next_directory_leader_misses_a_range() {
    let mut last = (0, 0);
    let mut refused = |toy: &mut Toy| {
        let list = report(toy, |_| ()).denylist.unwrap();
        assert!(std::mem::replace(&mut last, list.version) < list.version);
        list.nodes
    };
    let mut toy = manual(6);
    toy.order(Order::Lease { range: DATA, to: NodeId(5) }).unwrap();
    for node in [1, 6] {
        toy.order(Order::Assign(NodeId(node), Duty::Decommission)).unwrap();
    }
    toy.run(seconds(2));
    assert_eq!(refused(&mut toy), [NodeId(6)], "node 1 still has replicas");

    toy.node(5).unheard = true;
    toy.replace_directory_leader();
    toy.order(Order::Assign(NodeId(6), Duty::Decommission)).unwrap();
    assert_eq!((refused(&mut toy), nodes(&mut toy)[5].replicas), (vec![NodeId(6)], 0));

    toy.order(Order::Assign(NodeId(6), Duty::Serve)).unwrap();
    assert_eq!(refused(&mut toy), []);
    toy.replace_directory_leader();
    toy.run(seconds(2));
    assert_eq!(refused(&mut toy), []);
}

#[test]
fn a_block_of_ids_that_another_directory_leader_may_have_reserved_is_not_used() {
    // Two directory leaders ask for the first block, with the very same write. The other one gets
    // it.
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, 5, 5);
    toy.writes = Writes::Repeat;
    let caller = toy.send(DirectoryRequest::Order(Order::Split(at(10)), None));
    toy.run(seconds(3));
    assert_eq!(toy.asked, []);
    toy.writes = Writes::Work;
    toy.wait(caller).unwrap();

    // The toy itself checks that no id comes twice.
    for key in 11..20 {
        toy.replace_directory_leader();
        toy.order(Order::Split(at(key))).unwrap();
    }
    let is_fresh = |change: &Reshape| matches!(change, Reshape::Split { id, .. } if id.0 > 1024);
    assert!(toy.asked.iter().all(is_fresh));
}

#[test]
fn a_directory_that_has_forgotten_its_rows_uses_no_id_twice() {
    // The toy itself checks that no id comes twice.
    let mut toy = manual(5);
    toy.order(Order::Split(at(10))).unwrap();

    // The clock has stood still, but a report names the id.
    toy.rows.0.clear();
    toy.replace_directory_leader();
    toy.run(seconds(3));
    toy.order(Order::Split(at(20))).unwrap();

    // No report names the id any longer, but time has passed.
    toy.order(Order::Merge(toy.ranges.find(&at(20)).descriptor().id)).unwrap();
    toy.rows.0.clear();
    let policy = Policy { automatic: false, ..Policy::default() };
    toy.directory_leader =
        DirectoryLeader::new(policy, Default::default(), 1, Timestamp(toy.now.0), toy.now);
    toy.run(seconds(3));
    toy.order(Order::Split(at(30))).unwrap();
}

#[test]
fn a_new_directory_leader_writes_no_row_that_is_right_already() {
    let mut toy = manual(15);
    toy.replace_directory_leader();
    // Reports come in while it is still reading.
    report(&mut toy, |_| {});
    toy.writes = Writes::Delay;
    toy.run(seconds(3));
    assert!(toy.delayed.iter().all(|write| write.target().0[1] != b'm'), "{:?}", toy.delayed);
}
