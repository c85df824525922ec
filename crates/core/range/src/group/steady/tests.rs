//! raft-rs is the oracle: two groups of three run one random schedule, and only one of them takes the steady path.

use std::{sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_storage::{Log, LogPoint, MemoryLog, StoredLog};
use tally_types::{NodeId, Timestamp, limits::Sizes, versioned};

use crate::{
    Command, Host, Incarnation, RaftMessage, RangeState, ReplicaTrust, StoreId, group::Group,
    message::node_id,
};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// As much of a redo as a group looks at.
fn redo() -> Vec<u8> {
    let starts = (0..0x80u32).map(|variant| versioned::encode(&variant));
    starts.into_iter().find(|start| Command::is_redo(start)).unwrap()
}

struct Member {
    group: Group,
    host: Host,
    applied: Vec<(LogPoint, Vec<u8>)>,
}

struct Cluster {
    is_steady: bool,
    members: Vec<Member>,
    in_flight: Vec<(NodeId, NodeId, RaftMessage)>,
    steady_messages: usize,
}

impl Member {
    fn new(id: NodeId) -> Self {
        let incarnation = Incarnation {
            started: Timestamp::ZERO,
            store: StoreId::FOUNDING,
            was_ready: true,
            is_alone: false,
            retention: Duration::ZERO,
            sizes: Sizes::USUAL,
            lock_bytes: 0,
            has_archive: false,
        };
        let (log, rng) = (Arc::new(MemoryLog::default()), SmallRng::seed_from_u64(0));
        let mut host = Host::new(id, incarnation, Duration::ZERO, log, rng);
        let [_, state] = RangeState::founding(&NODES);
        let group =
            Group::open(&state, StoredLog::default(), ReplicaTrust::Confirmed, false, &mut host);
        Self { group, host, applied: Vec::new() }
    }

    fn sync(&mut self) {
        let batch = self.host.out.log.cut();
        Log::write(&*self.host.stores.log, &batch.writes, true).unwrap();
        self.host.logged(batch.number);
        self.group.follow_syncs(&mut self.host);
        let [(_, written)] = &self.host.stores.log.recover().unwrap()[..] else { unreachable!() };
        assert_eq!(written, self.group.log().stored());
    }

    /// All that the two paths must agree on.
    fn summary(&self) -> String {
        let raft = &self.group.node.raft;
        let progress = NODES.map(|node| {
            let it = raft.prs().get(node.0.into()).unwrap();
            (it.matched, it.next_idx, it.state, it.ins.count())
        });
        let log = (self.group.log().stored(), raft.raft_log.persisted, self.applied.last());
        format!("{:?}", (raft.state, raft.leader_id, progress, log))
    }
}

impl Cluster {
    fn new(is_steady: bool) -> Self {
        let members = NODES.map(Member::new).into();
        Self { is_steady, members, in_flight: Vec::new(), steady_messages: 0 }
    }

    fn step(&mut self, rng: &mut SmallRng) {
        let member = &mut self.members[rng.random_range(0..NODES.len())];
        let Member { group, host, .. } = member;
        match rng.random_range(0..200) {
            0 if !group.has_work() && group.unsynced.is_empty() => group.node.campaign().unwrap(),
            1..10 if group.is_leader() => {
                let follower = NODES[rng.random_range(0..NODES.len())];
                if follower != host.id {
                    group.heartbeat_answered(follower, u64::MAX / 2, Duration::ZERO, false, host);
                }
            }
            10..40 if group.is_leader() => {
                let start = if rng.random_bool(0.8) { redo() } else { Vec::new() };
                let data = [&start[..], &rng.random::<[u8; 4]>()].concat();
                match self.is_steady {
                    true => group.propose_entry(data),
                    false => group.node.propose(Vec::new(), data).unwrap(),
                }
            }
            40..80 => member.sync(),
            80.. if !self.in_flight.is_empty() => self.deliver(rng),
            _ => {}
        }
        self.advance();
    }

    /// Now and then a message is lost, repeated, or overtakes others.
    fn deliver(&mut self, rng: &mut SmallRng) {
        let fate = rng.random_range(0..50);
        let place = if fate == 0 { rng.random_range(0..self.in_flight.len()) } else { 0 };
        let (from, to, mut message) = self.in_flight.remove(place);
        match fate {
            1 => return,
            2 => self.in_flight.push((from, to, message.clone())),
            _ => {}
        }
        let Member { group, host, .. } = &mut self.members[usize::from(to.0) - 1];
        if self.is_steady && group.receive_steady(from, &mut message, host) {
            self.steady_messages += 1;
        } else {
            group.step(message.unpack(from, to), host);
        }
    }

    fn advance(&mut self) {
        for Member { group, host, applied } in &mut self.members {
            while group.has_work() {
                for entry in group.advance(host) {
                    let point = LogPoint { index: entry.index, term: entry.term };
                    applied.push((point, entry.data.to_vec()));
                }
            }
            // Acknowledgements wait apart from other messages, so only their order may differ.
            host.out.messages.sort_by_key(|(to, it)| {
                (
                    *to,
                    it.is_acknowledgement()
                        .then(|| (it.term, it.previous().index, it.is_rejection())),
                )
            });
            let from = node_id(group.node.raft.id);
            self.in_flight.extend(host.out.messages.drain(..).map(|(to, it)| (from, to, it)));
        }
    }

    fn summary(&self) -> Vec<String> {
        let messages = self.in_flight.iter().map(|(from, to, it)| {
            let commit = it.is_append().then_some(it.commit);
            format!("{:?}", (from, to, it.term, it.previous(), it.entry_bytes(), commit))
        });
        self.members.iter().map(Member::summary).chain(messages).collect()
    }
}

#[test]
fn the_steady_path_does_what_raft_rs_would() {
    let (mut steady_messages, mut applied, mut terms) = (0, 0, 0);
    for seed in 0..30 {
        let mut runs = [true, false].map(|it| (Cluster::new(it), SmallRng::seed_from_u64(seed)));
        for step in 0..3000 {
            runs.iter_mut().for_each(|(cluster, rng)| cluster.step(rng));
            assert_eq!(runs[0].0.summary(), runs[1].0.summary(), "step {step} of seed {seed}");
        }
        let [(steady, _), (general, _)] = runs;
        for (member, twin) in steady.members.iter().zip(&general.members) {
            assert_eq!(member.applied, twin.applied);
        }
        steady_messages += steady.steady_messages;
        applied += steady.members[0].applied.len();
        terms += steady.members[0].group.term();
    }
    assert!(
        steady_messages > 5000 && applied > 1000 && terms > 100,
        "{steady_messages} {applied} {terms}"
    );
}

/// A group in which the first node leads, and all have applied its first entry. Nothing is under way.
fn settled() -> Cluster {
    let mut cluster = Cluster::new(true);
    cluster.members[0].group.node.campaign().unwrap();
    for round in 0..12 {
        if round == 9 {
            cluster.members[0].group.announce_commit();
        }
        cluster.advance();
        cluster.members.iter_mut().for_each(Member::sync);
        cluster.advance();
        for (from, to, message) in std::mem::take(&mut cluster.in_flight) {
            let Member { group, host, .. } = &mut cluster.members[usize::from(to.0) - 1];
            group.step(message.unpack(from, to), host);
        }
    }
    assert!(cluster.members.iter().all(|member| member.applied.len() == 1));
    cluster
}

/// Has the first node propose, and gives the second its append, with no advance.
fn append(cluster: &mut Cluster, data: Vec<u8>) -> &mut Member {
    let [leader, follower, _] = &mut cluster.members[..] else { unreachable!() };
    leader.group.propose_entry(data);
    leader.group.advance(&mut leader.host);
    let (_, mut append) = leader.host.out.messages.drain(..).find(|it| it.0 == NODES[1]).unwrap();
    assert!(follower.group.receive_steady(NODES[0], &mut append, &mut follower.host));
    follower
}

#[test]
fn a_follower_needs_no_advance_for_a_little_redo_but_does_for_any_other_entry() {
    let mut cluster = settled();
    let waits = (0..20).take_while(|_| append(&mut cluster, redo()).group.can_wait());
    assert_eq!(waits.count(), 15);

    let mut cluster = settled();
    assert!(!append(&mut cluster, Command::Pin.encode()).group.can_wait());
    assert!(!append(&mut cluster, redo()).group.can_wait());
}

#[test]
fn an_acknowledgement_waits_for_its_own_sync_and_goes_with_its_replica() {
    let mut cluster = settled();
    let first = append(&mut cluster, redo()).host.out.log.cut().number;
    let Member { group, host, .. } = append(&mut cluster, redo());
    assert!(host.out.messages.is_empty() && host.out.log.sync);
    host.logged(first);
    let sent = Vec::from_iter(host.out.messages.drain(..).map(|it| (it.0, it.1.previous().index)));
    assert_eq!(sent, [(NODES[0], group.last_index() - 1)]);

    host.withdraw_acknowledgements(group.range);
    host.logged(first + 1);
    assert!(host.out.messages.is_empty());
}
