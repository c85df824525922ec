//! Where the other nodes are.

use std::{
    sync::{Arc, Weak},
    time::Instant,
};

use rand::seq::IteratorRandom;
use tally_node::DenylistKeeper;
use tally_types::{Denylist, Map, Member, NodeId, Uptime};

use super::{claim::Claim, codec::Refusal};
use crate::Seed;

/// Addresses come from the seeds, then the directory, then nodes' own hellos. A seed is asked about
/// any node that is still unknown, since that node may be the way to the directory. The addresses that
/// an earlier process recorded come last, since they may be stale.
pub struct AddressBook {
    seeds: Vec<Seed>,
    /// As an earlier process recorded them. The directory's list replaces them.
    recalled: Vec<Seed>,
    /// As the directory last listed them, or a seed knew them.
    listed: Map<NodeId, Member>,
    /// As they last described themselves. A node that moved says so before the directory knows.
    heard: Map<NodeId, Member>,
    claims: Map<NodeId, Weak<Claim>>,
    denylist: DenylistKeeper,
    opened: Instant,
}

impl AddressBook {
    pub fn new(seeds: &[Seed]) -> Self {
        let (recalled, listed, heard, claims, denylist) = Default::default();
        Self {
            seeds: seeds.to_vec(),
            recalled,
            listed,
            heard,
            claims,
            denylist,
            opened: Instant::now(),
        }
    }

    /// Takes what [`Self::record`] gave an earlier process. If `me` was elsewhere then, the disk may
    /// be a clone, whose original's peers must be left alone.
    pub fn recall(&mut self, me: &Member, record: Vec<Seed>) {
        if record.iter().any(|it| it.id == me.id && it.address == me.peer) {
            self.recalled = record.into_iter().filter(|it| it.id != me.id).collect();
        }
    }

    /// The best address of each node, for the next process.
    pub fn record(&self, me: &Member) -> Vec<Seed> {
        let known = self.members(me).into_iter().map(|it| Seed { id: it.id, address: it.peer });
        let mut record: Vec<_> = known.chain(self.recalled.iter().cloned()).collect();
        record.sort_by_key(|it| it.id);
        record.dedup_by_key(|it| it.id);
        record
    }

    /// Every node that it has an address for, some more than once.
    pub fn ids(&self) -> Vec<NodeId> {
        let stored = self.seeds.iter().chain(&self.recalled).map(|it| it.id);
        stored.chain(self.listed.keys().chain(self.heard.keys()).copied()).collect()
    }

    pub fn recalled_address(&self, node: NodeId) -> Option<String> {
        self.recalled.iter().find(|it| it.id == node).map(|it| it.address.clone())
    }

    pub fn any_recalled(&self) -> Option<Seed> {
        self.recalled.iter().choose(&mut rand::rng()).cloned()
    }

    /// Takes the directory's list.
    pub fn list(&mut self, members: Vec<Member>) {
        self.listed = members.into_iter().map(|member| (member.id, member)).collect();
        self.recalled.clear();
    }

    /// Takes the directory's denylist. Its nodes are heard no more, and others are heard again.
    pub fn refuse(&mut self, list: Denylist) {
        self.denylist.confirm(list, self.uptime());
        self.end_refused_claims();
    }

    /// Takes the denylist in a peer's hello.
    pub fn hear_denylist(&mut self, peer: NodeId, list: Denylist) {
        self.denylist.hear(peer, list, self.uptime());
        self.end_refused_claims();
    }

    pub fn denylist(&self) -> &Denylist {
        self.denylist.list()
    }

    fn end_refused_claims(&self) {
        for claim in self.denylist.refused().iter().filter_map(|node| self.claim(*node)) {
            claim.end("it is decommissioned");
        }
    }

    fn uptime(&self) -> Uptime {
        Uptime::ZERO + self.opened.elapsed()
    }

    /// Takes from a seed's list those that the directory has not listed.
    pub fn fill_in(&mut self, members: Vec<Member>) {
        for member in members {
            self.listed.entry(member.id).or_insert(member);
        }
    }

    /// Records what a process said of itself in its hello, and returns its claim to its node id.
    pub fn hear(&mut self, process: u64, member: Member) -> Result<Arc<Claim>, Refusal> {
        if self.denylist.refuses(member.id) {
            return Err(Refusal::Decommissioned(member.id));
        }
        let now = Instant::now();
        match self.claim(member.id) {
            Some(claim) if claim.process == process && claim.renew(now).is_ok() => {
                return Ok(claim);
            }
            Some(claim) if !claim.yield_to(&member, now) => {
                return Err(Refusal::IdTaken { node: member.id, owner: claim.member.peer.clone() });
            }
            _ => {}
        }
        let claim = Arc::new(Claim::new(process, member.clone(), now));
        self.claims.insert(member.id, Arc::downgrade(&claim));
        self.heard.insert(member.id, member);
        Ok(claim)
    }

    fn claim(&self, node: NodeId) -> Option<Arc<Claim>> {
        self.claims.get(&node)?.upgrade()
    }

    /// Whether any other node has a connection with this one.
    pub fn hears_anyone(&self) -> bool {
        self.claims.values().any(|claim| claim.strong_count() > 0)
    }

    /// The likeliest first.
    pub fn addresses(&self, node: NodeId) -> Vec<String> {
        let known = [&self.heard, &self.listed].map(|map| map.get(&node).map(|it| &it.peer));
        let seed = self.seeds.iter().find(|seed| seed.id == node).map(|seed| &seed.address);
        let mut addresses: Vec<_> = known.into_iter().chain([seed]).flatten().cloned().collect();
        addresses.dedup();
        addresses
    }

    pub fn any_seed_but(&self, me: NodeId) -> Option<Seed> {
        self.seeds.iter().filter(|seed| seed.id != me).choose(&mut rand::rng()).cloned()
    }

    /// `me` and all the others, in order of id. A node's own word beats the directory's only while
    /// the node is connected.
    pub fn members(&self, me: &Member) -> Vec<Member> {
        let connected = self.heard.values().filter(|member| self.claim(member.id).is_some());
        let all = [me].into_iter().chain(connected);
        let all = all.chain(self.listed.values()).chain(self.heard.values());
        let mut members: Vec<_> = all.cloned().collect();
        members.sort_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        members
    }
}
