//! Bug 415. Clients keep sweeping and paying along the edges of a graph of accounts. Nothing fails and money is
//! plenty, so no request may starve.

use std::time::Duration;

use futures::future::join_all;
use tally_client::{AccountId, Leg, NewAccount, Status, Transfer};
use tally_sim::{BANK, Layout, RecordingClient, Rng, Scene, ms};
use tally_types::Timestamp;

use crate::cards::{id, sending, transfer};

/// Payees that nobody sweeps, in the first range.
const EMPLOYEES: [u64; 8] = [2, 3, 4, 5, 6, 7, 8, 9];

#[derive(Clone, Copy, Debug)]
enum Kind {
    Sweep,
    DatedSweep,
    Payment,
    Payroll,
}

/// What one client keeps sending, and from which account to which.
type Edge = (Kind, u64, u64);

#[derive(Debug)]
struct Graph {
    latency: Duration,
    /// Each account with its leaseholder, or with `None` if it is in the range of the account before.
    accounts: Vec<(u64, Option<u16>)>,
    edges: Vec<Edge>,
}

impl Graph {
    fn apart(edges: Vec<Edge>) -> Self {
        let accounts = vec![(10, Some(1)), (20, Some(2)), (30, Some(3)), (40, Some(1))];
        Self { latency: ms(10), accounts, edges }
    }

    fn draw(rng: &mut Rng) -> Self {
        let numbers = Vec::from_iter((1..=rng.between(2..=6)).map(|it| 10 * it));
        let places = [None, Some(1), Some(2), Some(3)];
        let accounts = numbers.iter().map(|it| (*it, rng.pick(&places))).collect();
        let kinds = [vec![Kind::Sweep; 5], vec![Kind::DatedSweep, Kind::Payment, Kind::Payroll]];
        let edges = Vec::from_iter((0..rng.between(3..=12)).map(|_| {
            let ends = rng.shuffled(numbers.iter().copied());
            (rng.pick(&kinds.concat()), ends[0], ends[1])
        }));
        Self { latency: ms(rng.pick(&[1, 3, 10])), accounts, edges }
    }

    fn scene(&self) -> Scene {
        let firsts = Vec::from_iter(self.accounts.iter().filter_map(|it| Some((it.0, it.1?))));
        let mut scene = Scene::new(&Layout { latency: self.latency, ..Layout::plain(3) }, &firsts);
        let others = self.accounts.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        for account in others.chain(EMPLOYEES) {
            scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
            scene.pay(BANK.0, account, Scene::FUNDS).result.unwrap();
        }
        scene
    }

    /// How long a request may take: twice what all clients would need if they took turns, at four round
    /// trips and a commit wait each.
    fn longest_fair_wait(&self) -> Duration {
        (8 * self.latency + ms(10)) * self.edges.len() as u32 * 2
    }

    fn assert_progress(&self) {
        let (mut scene, fair) = (self.scene(), self.longest_fair_wait());
        let end = scene.time() + 3 * fair;
        let clients = self.edges.iter().enumerate();
        let clients = clients.map(|(it, edge)| keep_sending(scene.client.clone(), it, *edge, end));
        let clients = join_all(clients);
        let waits = scene.finish(clients);
        assert!(
            waits.iter().all(|it| *it < fair),
            "some wait is over {fair:?}: {waits:?} in {self:?}"
        );
        scene.verify();
    }
}

fn request(name: &str, (kind, from, to): Edge, date: Timestamp) -> Transfer {
    let plain = transfer(name, from, to, 1);
    match kind {
        Kind::Sweep => plain.up_to().unwrap(),
        Kind::DatedSweep => plain.with_effective_at(date).unwrap().up_to().unwrap(),
        Kind::Payment => plain,
        Kind::Payroll => {
            let credits = EMPLOYEES.into_iter().chain([to]).map(|it| Leg::new(AccountId(it), 1));
            Transfer::new(id(name), credits.chain([Leg::new(AccountId(from), -9)])).unwrap()
        }
    }
}

/// Returns the longest that one request took.
async fn keep_sending(
    client: RecordingClient,
    name: usize,
    edge: Edge,
    end: Timestamp,
) -> Duration {
    let mut longest = Duration::ZERO;
    while client.runtime().time() < end {
        let began = client.runtime().time();
        let op = sending(request(&format!("{name}/{}", began.0), edge, began));
        assert_eq!(client.run_account_op(&op).await.unwrap().unwrap().status, Status::Committed);
        longest = longest.max(client.runtime().time() - began);
    }
    longest
}

fn sweeps(hops: &[(u64, u64)], clients: usize) -> Vec<Edge> {
    Vec::from_iter(hops.iter().map(|&(from, to)| (Kind::Sweep, from, to))).repeat(clients)
}

#[test]
fn no_sweep_of_a_chain_starves() {
    for clients in [2, 4] {
        Graph::apart(sweeps(&[(10, 20), (20, 30), (30, 40)], clients)).assert_progress();
    }
}

#[test]
fn no_sweep_of_a_ring_starves() {
    Graph::apart(sweeps(&[(10, 20), (20, 10)], 4)).assert_progress();
    Graph::apart(sweeps(&[(10, 20), (20, 30), (30, 10)], 3)).assert_progress();
}

#[test]
fn a_payment_between_two_accounts_that_are_always_being_swept_does_not_starve() {
    let payment = vec![(Kind::Payment, 20, 30)];
    Graph::apart([sweeps(&[(20, 10), (30, 40)], 2), payment].concat()).assert_progress();
}

#[test]
fn no_request_starves_on_a_random_graph() {
    let mut rng = Rng::for_scenario();
    (0..24).for_each(|_| Graph::draw(&mut rng).assert_progress());
}
