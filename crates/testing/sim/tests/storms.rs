//! Clients that share a link of limited capacity must not add to its load because it is late. Times are simulated.

use std::{
    cell::{Cell, RefMut},
    rc::Rc,
    time::Duration,
};

use tally_client::AccountId;
use tally_sim::{ClientLink, Layout, RecordingClient, Scene, ms};
use tally_types::{NodeId, When};

const ACCOUNTS: u64 = 20;
const READS_PER_SECOND: u64 = 500;

/// Clients that read all the while, and share nothing but their link.
struct Crowd {
    scene: Scene,
    clients: Vec<RecordingClient>,
    sent: u64,
    failed: Rc<Cell<u64>>,
    /// How many the link was given in each second.
    calls: Vec<u64>,
    /// The bytes of a calm second, each way.
    steady: [u64; 2],
}

impl Crowd {
    fn new(clients: usize, relays: bool) -> Self {
        let accounts = Vec::from_iter((0..ACCOUNTS).map(|it| (10 + it, 1 + it as u16 % 5)));
        let mut scene = Scene::new(&Layout { relays, ..Layout::plain(5) }, &accounts);
        let clients = Vec::from_iter((0..clients).map(|_| scene.client(None)));
        let (failed, calls) = Default::default();
        let mut crowd = Self { scene, clients, sent: 0, failed, calls, steady: [0; 2] };
        crowd.run(3);
        let before = crowd.bytes();
        crowd.run(1);
        crowd.steady = [0, 1].map(|way| crowd.bytes()[way] - before[way]);
        crowd.calls.clear();
        crowd
    }

    fn link(&self) -> RefMut<'_, ClientLink> {
        self.scene.client.runtime().link()
    }

    fn bytes(&self) -> [u64; 2] {
        let link = self.link();
        [link.calls.bytes, link.replies.bytes]
    }

    /// Has the link carry this percentage of the steady traffic.
    fn limit(&mut self, percent: u64) {
        let [calls, replies] = self.steady.map(|bytes| Some((bytes * percent / 100) as u32));
        self.link().calls.bytes_per_second = calls;
        self.link().replies.bytes_per_second = replies;
    }

    fn hold(&mut self, time: Duration) {
        self.link().calls.free_at = self.scene.time() + time;
        self.link().replies.free_at = self.scene.time() + time;
    }

    /// Returns how many reads failed meanwhile.
    fn run(&mut self, seconds: u32) -> u64 {
        for _ in 0..seconds {
            let calls = self.link().calls.messages;
            for _ in 0..READS_PER_SECOND {
                let (turn, count) = (self.sent, self.clients.len() as u64);
                let client = self.clients[(turn % count) as usize].raw.clone();
                let account = AccountId(10 + (turn / count + turn % count) % ACCOUNTS);
                let failed = self.failed.clone();
                self.scene.client.runtime().detach(async move {
                    let is_failed = client.balance(account, When::Now).await.is_err();
                    failed.set(failed.get() + u64::from(is_failed));
                });
                self.sent += 1;
                self.scene.run_for(ms(1000 / READS_PER_SECOND));
            }
            let calls = self.link().calls.messages - calls;
            self.calls.push(calls);
        }
        self.failed.take()
    }

    /// The most calls for each read, beyond its own, in any five seconds. A read that waited has its own call later.
    fn worst_excess(&self) -> f64 {
        let (mut surplus, mut extra) = (0, vec![0]);
        for calls in &self.calls {
            surplus += *calls as i64 - READS_PER_SECOND as i64;
            extra.push(surplus.max(extra[extra.len() - 1]));
        }
        let most = extra.windows(6).map(|it| it[5] - it[0]).max().unwrap();
        let excess = most as f64 / (5 * READS_PER_SECOND) as f64;
        println!("calls in each second: {:?}; at most {excess:.3} extra for a read", self.calls);
        excess
    }
}

/// Bug 970.
#[test]
fn a_link_that_is_held_for_two_seconds_fails_no_read_and_gets_few_extra_calls() {
    for (clients, relays) in [(1, false), (25, false), (25, true)] {
        let mut crowd = Crowd::new(clients, relays);
        crowd.limit(300);
        crowd.hold(ms(2000));
        let failed = crowd.run(12);
        assert!(crowd.worst_excess() < 0.2, "with {clients} clients");
        assert_eq!(failed, 0, "with {clients} clients");
    }
}

/// Bug 972. The backlog grows to three seconds, and takes eleven to go.
#[test]
fn a_backlog_on_a_link_ends_once_the_link_has_room() {
    for clients in [1, 25] {
        let mut crowd = Crowd::new(clients, false);
        crowd.limit(50);
        crowd.run(3);
        crowd.limit(140);
        crowd.run(12);
        let failed = crowd.run(5);
        assert!(crowd.worst_excess() < 0.2, "with {clients} clients");
        assert_eq!(failed, 0, "with {clients} clients");
    }
}

#[test]
fn a_frozen_node_is_left_though_every_answer_is_late() {
    let mut crowd = Crowd::new(25, false);
    crowd.limit(200);
    crowd.hold(ms(1000));
    crowd.scene.pause(NodeId(2));
    assert_eq!(crowd.run(10), 0);
}
