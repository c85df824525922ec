//! Splitting an empty cluster, and spreading its ranges over the nodes, before a restore loads them.
//!
//! A move costs far more than a split, even for an empty range. So it cuts one range for each cell, and
//! moves those. It then cuts each into one for each of the cell's nodes, and moves only their leases.
//! All other cuts are made in place.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tally_client::{Client, Error};
use tally_types::{Duty, NodeId, Position, Span};

/// How many splits are asked for at once, in the whole cluster.
const PARALLEL_SPLITS: usize = 256;
/// An order that takes longer than this is not worth waiting for.
const ORDER_TIMEOUT: Duration = Duration::from_secs(20);

/// A node and its zone.
type Host = (NodeId, u16);

/// Has ranges start at the `cuts`, which are in order. If a cell cannot be reached, its share stays in
/// one range, which placement splits and moves as it fills.
pub async fn scatter(client: &Client, cuts: Vec<Position>) -> Result<(), Error> {
    let client = &client.with_timeout(ORDER_TIMEOUT);
    let (nodes, starts) = (client.nodes().await?, [vec![Span::of_schemas().start], cuts].concat());
    let hosts = Vec::from_iter(nodes.iter().map(|node| (node.member.id, node.member.zone)));
    let serving = nodes.iter().filter(|node| node.duty == Duty::Serve && node.health.is_some());
    let serving = serving.map(|node| (node.member.id, node.member.zone)).collect();
    let first = client.presplit(starts[0].clone()).await?;
    let cells = cells(among(&hosts, &first.descriptor.voters), serving);

    let shares = Vec::from_iter(shares(&starts, cells.len()));
    split(client, shares.iter().map(|share| &share[0]), PARALLEL_SPLITS).await?;
    let at_once = PARALLEL_SPLITS.div_ceil(cells.len());
    let settle = async |(starts, cell): (&&[Position], &Vec<Host>)| {
        move_range(client, &starts[0], cell, &hosts).await?;
        spread_leases(client, starts, cell).await?;
        split(client, starts.iter(), at_once).await
    };
    join_all(shares.iter().zip(&cells).map(settle)).await.into_iter().collect()
}

fn among(hosts: &[Host], nodes: &[NodeId]) -> Vec<Host> {
    hosts.iter().copied().filter(|(node, _)| nodes.contains(node)).collect()
}

/// The `first` cell, and as many more in the same zones as the other `serving` nodes make.
fn cells(first: Vec<Host>, mut serving: Vec<Host>) -> Vec<Vec<Host>> {
    serving.retain(|host| !first.contains(host));
    let mut take_like = |(_, zone): &Host| {
        let index = serving.iter().position(|other| other.1 == *zone)?;
        Some(serving.remove(index))
    };
    let mut cells = vec![first];
    while let Some(cell) = cells[0].iter().map(&mut take_like).collect::<Option<Vec<_>>>()
        && !cell.is_empty()
    {
        cells.push(cell);
    }
    cells
}

/// Cuts a list into at most so many stretches, of nearly one length and none empty.
fn shares<T>(all: &[T], count: usize) -> impl Iterator<Item = &[T]> {
    let count = count.min(all.len());
    (0..count).map(move |share| &all[share * all.len() / count..(share + 1) * all.len() / count])
}

async fn split(
    client: &Client,
    starts: impl Iterator<Item = &Position>,
    at_once: usize,
) -> Result<(), Error> {
    let split = async |start: &Position| client.presplit(start.clone()).await.map(drop);
    stream::iter(starts).map(Ok).try_for_each_concurrent(at_once, split).await
}

async fn move_range(
    client: &Client,
    start: &Position,
    cell: &[Host],
    hosts: &[Host],
) -> Result<(), Error> {
    let route = client.presplit(start.clone()).await?;
    let mut sources = among(hosts, &route.descriptor.voters);
    let mut targets = Vec::from_iter(cell.iter().filter(|host| !sources.contains(host)));
    sources.retain(|host| !cell.contains(host));
    // The leader goes last, so that the lease changes hands only once.
    sources.sort_by_key(|(node, _)| Some(*node) == route.leader);
    for (from, zone) in sources {
        let Some(index) = targets.iter().position(|target| target.1 == zone) else { continue };
        client.move_replica(route.descriptor.id, from, targets.remove(index).0).await?;
    }
    Ok(())
}

async fn spread_leases(client: &Client, starts: &[Position], cell: &[Host]) -> Result<(), Error> {
    let firsts = || shares(starts, cell.len()).map(|share| &share[0]);
    split(client, firsts(), cell.len()).await?;
    let hand = async |(start, &(node, _)): (&Position, &Host)| {
        let route = client.presplit(start.clone()).await?;
        if route.leader == Some(node) {
            return Ok(());
        }
        client.move_lease(route.descriptor.id, node).await
    };
    join_all(firsts().zip(cell).map(hand)).await.into_iter().collect()
}

#[test]
fn cells_are_disjoint_and_have_the_zones_of_the_first() {
    let hosts = |count| Vec::from_iter((1..=count).map(|id| (NodeId(id), (id - 1) % 3)));
    let first = among(&hosts(11), &[4, 2, 3].map(NodeId));
    let ids = |cell: &Vec<Host>| Vec::from_iter(cell.iter().map(|(node, _)| node.0));
    let found = Vec::from_iter(cells(first, hosts(11)).iter().map(ids));
    assert_eq!(found, [[2, 3, 4], [5, 6, 1], [8, 9, 7]]);
    assert_eq!(cells(Vec::new(), hosts(3)).len(), 1);
}
