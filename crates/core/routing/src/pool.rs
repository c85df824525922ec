//! Routers that share their connections, and so one view of the nodes and one budget.

use std::{
    mem,
    ops::{Deref, DerefMut},
};

use tally_types::{Call, Failure, Map, NodeId, Response, Uptime};

use crate::{Relays, Router, peers::Peers};

#[derive(Debug)]
struct Member<T> {
    router: Router<T>,
    /// Whether it is in the pool's list of that name.
    is_busy: bool,
    is_touched: bool,
    /// It goes when its last request has finished.
    is_closed: bool,
}

/// Routers by their tags. Each has its own cache of routes, but a silent node is pinged and judged once for all.
///
/// After any of its methods, and after using a router, [flush](Self::flush) it.
#[derive(Debug)]
pub struct RouterPool<T> {
    seeds: Vec<NodeId>,
    home: Option<NodeId>,
    relays: Relays,
    peers: Box<Peers>,
    members: Map<u16, Member<T>>,
    /// The routers that may have something pending. Only they are ticked.
    busy: Vec<u16>,
    /// The routers that may have output.
    touched: Vec<u16>,
}

/// A router that has been lent its pool's view of the nodes.
#[derive(Debug)]
pub struct PooledRouter<'a, T> {
    router: &'a mut Router<T>,
    peers: &'a mut Box<Peers>,
}

impl<'a, T> PooledRouter<'a, T> {
    #[inline]
    fn new(router: &'a mut Router<T>, peers: &'a mut Box<Peers>) -> Self {
        mem::swap(&mut router.peers, peers);
        Self { router, peers }
    }
}

impl<T> Drop for PooledRouter<'_, T> {
    #[inline]
    fn drop(&mut self) {
        mem::swap(&mut self.router.peers, self.peers);
    }
}

impl<T> Deref for PooledRouter<'_, T> {
    type Target = Router<T>;

    #[inline]
    fn deref(&self) -> &Router<T> {
        self.router
    }
}

impl<T> DerefMut for PooledRouter<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Router<T> {
        self.router
    }
}

impl<T> RouterPool<T> {
    /// A pool with no routers. The arguments are those of [`Router::new`].
    pub fn new(seeds: Vec<NodeId>, home: Option<NodeId>) -> Self {
        let (relays, members, busy, touched) = Default::default();
        Self { seeds, home, relays, peers: Box::new(Peers::new(home)), members, busy, touched }
    }

    /// Adds a router, under a tag that is not in use.
    pub fn open(&mut self, tag: u16, seed: u64) {
        let mut router = Router::new(self.seeds.clone(), self.home, seed).tagged(tag);
        router.set_relays(self.relays.clone());
        let member = Member { router, is_busy: false, is_touched: false, is_closed: false };
        self.members.insert(tag, member);
    }

    /// Has a router go once its requests have finished.
    pub fn close(&mut self, tag: u16) {
        self.router(tag);
        self.members.entry(tag).and_modify(|member| member.is_closed = true);
    }

    /// Whether it has no routers.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Whether it needs ticks.
    pub fn is_busy(&self) -> bool {
        !self.busy.is_empty()
    }

    /// The router with this tag, unless it has gone.
    #[inline]
    pub fn router(&mut self, tag: u16) -> Option<PooledRouter<'_, T>> {
        let member = self.members.get_mut(&tag)?;
        if !mem::replace(&mut member.is_touched, true) {
            self.touched.push(tag);
        }
        if !mem::replace(&mut member.is_busy, true) {
            self.busy.push(tag);
        }
        Some(PooledRouter::new(&mut member.router, &mut self.peers))
    }

    /// As [`Router::disconnected`].
    pub fn disconnected(&mut self, now: Uptime, node: NodeId) {
        for node in self.peers.disconnected(node) {
            self.each_busy(|router| router.resend(now, node));
        }
    }

    /// As [`Router::set_seeds`].
    pub fn set_seeds(&mut self, seeds: Vec<NodeId>) {
        self.members.values_mut().for_each(|member| member.router.set_seeds(seeds.clone()));
        self.seeds = seeds;
    }

    /// As [`Router::set_relays`].
    pub fn set_relays(&mut self, relays: Relays) {
        self.members.values_mut().for_each(|member| member.router.set_relays(relays.clone()));
        self.relays = relays;
    }

    /// As [`Router::tick`].
    pub fn tick(&mut self, now: Uptime) {
        self.busy.retain(|tag| {
            let member = self.members.get_mut(tag).expect("it leaves the list as it goes");
            member.is_busy = !member.router.is_idle();
            member.is_busy
        });
        let Some(&any) = self.busy.first() else { return };
        let mut findings = self.peers.tick(now);
        self.each_busy(|router| router.act_on(now, &mut findings));
        for (node, ping) in findings.pings {
            let mut tags = self.busy.iter().copied();
            let knows = |tag: &u16| self.members[tag].router.can_send(node, ping);
            let tag = tags.find(knows).unwrap_or(any);
            self.router(tag).expect("it is busy").ping(now, node, ping);
        }
    }

    /// Gives out the calls to send and the requests that have finished. Returns the tags that have come free.
    pub fn flush(
        &mut self,
        mut send: impl FnMut(NodeId, Call),
        finished: &mut Vec<(T, Result<Response, Failure>)>,
    ) -> Vec<u16> {
        let mut freed = Vec::new();
        for tag in self.touched.drain(..) {
            let member = self.members.get_mut(&tag).expect("only this loop removes routers");
            member.is_touched = false;
            member.router.take_calls().for_each(|(node, call)| send(node, call));
            finished.extend(member.router.take_finished());
            if member.is_closed && member.router.pending() == 0 {
                PooledRouter::new(&mut member.router, &mut self.peers).withdraw_probes();
                self.members.remove(&tag);
                freed.push(tag);
            }
        }
        if !freed.is_empty() {
            self.busy.retain(|tag| self.members.contains_key(tag));
        }
        freed
    }

    fn each_busy(&mut self, mut visit: impl FnMut(&mut Router<T>)) {
        for index in 0..self.busy.len() {
            visit(&mut self.router(self.busy[index]).expect("it leaves the list as it goes"));
        }
    }
}
