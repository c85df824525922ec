//! Measures placement in a very large cluster: how soon it acts, and how long it holds up the node's thread.
//!
//! ```text
//! cargo run --release -p tally-directory --example large_cluster -- [NODES] [RANGES]
//! ```
//!
//! This is the real directory leader in its tests' toy cluster, which copies a replica in 60 ms whatever
//! its size. The times until each goal are the toy's. Stalls and rounds are in real time.

#[path = "../tests/scenarios"]
#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
mod scenarios {
    pub mod toy;
}

use std::time::{Duration, Instant};

use scenarios::toy::{Heat, Toy, at, number, seconds};
use tally_directory::Policy;
use tally_types::{DirectoryRequest, Duty, NodeId, Order, Position};

const HOT_KEY: u64 = 12_345_678;
const GIVE_UP_AFTER: Duration = Duration::from_secs(900);
/// Checking a goal reads every range, so it is done only once in this many steps of 10 ms.
const STEPS_PER_CHECK: usize = 20;

/// Runs until `is_done`. Prints the time that took, and the most that one step cost each thread.
fn await_goal(toy: &mut Toy, goal: &str, is_done: impl Fn(&Toy) -> bool) {
    let (began, asked) = (toy.now, toy.asked.len());
    let (mut stall, mut round) = (Duration::ZERO, Duration::ZERO);
    while !is_done(toy) {
        assert!(toy.now - began < GIVE_UP_AFTER, "not reached: {goal}");
        for _ in 0..STEPS_PER_CHECK {
            toy.step();
            stall = stall.max(toy.spent.in_directory_leader);
            round = round.max(toy.spent.in_round);
        }
    }
    let (took, changes) = (toy.now - began, toy.asked.len() - asked);
    println!("{goal}: {took:.1?}, {changes} changes; longest stall {stall:.1?}, round {round:.0?}");
}

fn main() {
    let argument = |place| std::env::args().nth(place).map(|it| it.parse().expect("a number"));
    let (nodes, ranges): (u64, u64) = (argument(1).unwrap_or(400), argument(2).unwrap_or(60_000));
    let policy = Policy::default();
    let toy = &mut Toy::laid_out(policy.clone(), nodes as u16, ranges);
    println!("{nodes} nodes, {ranges} ranges");
    toy.run(seconds(10));

    toy.replace_directory_leader();
    let warm = toy.now + seconds(10);
    await_goal(toy, "a new directory leader's first seconds", |toy| toy.now >= warm);

    let page = DirectoryRequest::Ranges { from: Position::first(), limit: 4096 };
    for (name, query) in [("a page of ranges", page), ("the nodes", DirectoryRequest::Nodes)] {
        let began = Instant::now();
        toy.send(query);
        println!("listing {name}: stall {:.1?}", began.elapsed());
    }

    toy.traffic.heats.push(Heat(HOT_KEY..HOT_KEY + 1, 45_000.0));
    await_goal(toy, "a hot key has its own range", |toy| {
        let span = &toy.ranges.find(&at(HOT_KEY)).descriptor().span;
        number(&span.end) - number(&span.start) == 1
    });
    toy.traffic.heats.pop();
    toy.run(seconds(10));

    toy.node(8).up = false;
    toy.run(policy.repair_after - seconds(1));
    await_goal(toy, "a dead node is rebuilt, once it is given up", |toy| {
        toy.voters_on(|node| node == NodeId(8)) == 0
    });
    toy.node(8).up = true;
    let share = (5 * ranges / nodes) as usize;
    await_goal(toy, "it is back, and has 90% of its share", |toy| {
        10 * toy.voters_on(|node| node == NodeId(8)) >= 9 * share
    });

    (1..=5).for_each(|zone| toy.join(zone));
    let share = (25 * ranges / (nodes + 5)) as usize;
    await_goal(toy, "five new nodes have 80% of their share", |toy| {
        10 * toy.voters_on(|node| u64::from(node.0) > nodes) >= 8 * share
    });

    toy.order(Order::Assign(NodeId(14), Duty::Decommission)).expect("there is such a node");
    await_goal(toy, "a node has left", |toy| toy.voters_on(|node| node == NodeId(14)) == 0);
}
