//! A leader's lease, and what it knows of the followers that grant it.

use std::{cmp::Reverse, collections::BTreeMap};

use tally_types::{Descriptor, NodeId, Timestamp, Uptime};

use crate::{Renewal, message::Follower, quorum, timing::BEAT};

#[derive(Clone, Copy, Debug)]
struct Backer {
    renewal: Renewal,
    follower: Follower,
    heard: Uptime,
}

#[derive(Debug)]
pub(crate) struct Lease {
    /// The latest renewal that a quorum granted.
    granted: Renewal,
    /// When a quorum last granted one, or else when the term began.
    pub renewed: Uptime,
    /// The furthest that anyone was asked to promise.
    pub asked: Timestamp,
    /// The leader counts as its own backer.
    backers: BTreeMap<NodeId, Backer>,
}

impl Lease {
    pub fn new(now: Uptime) -> Self {
        let (granted, asked, backers) = Default::default();
        Self { granted, renewed: now, asked, backers }
    }

    pub fn end(&self) -> Timestamp {
        self.granted.until
    }

    /// A quorum followed this leader at some moment after this.
    pub fn proven(&self) -> Timestamp {
        self.granted.asked
    }

    pub fn back(
        &mut self,
        node: NodeId,
        renewal: Renewal,
        follower: Follower,
        descriptor: &Descriptor,
        now: Uptime,
    ) {
        self.asked = self.asked.max(renewal.until);
        // Renewals are ordered by when they were asked for: `until` falls when a clock improves.
        let order = |renewal: Renewal| (renewal.asked, renewal.until);
        if self.backers.get(&node).is_none_or(|backer| order(backer.renewal) <= order(renewal)) {
            self.backers.insert(node, Backer { renewal, follower, heard: now });
        }
        let agreed = |part: fn(Renewal) -> Timestamp| {
            let reached = |backer: &Backer| (part(backer.renewal), backer.follower.voice);
            quorum::agreed(descriptor, |node| self.backers.get(&node).map(reached))
        };
        let (Some(asked), Some(until)) = (agreed(|r| r.asked), agreed(|r| r.until)) else { return };
        if asked > self.granted.asked || until > self.granted.until {
            self.renewed = now;
        }
        self.granted.asked = self.granted.asked.max(asked);
        self.granted.until = self.granted.until.max(until);
    }

    /// Stops counting on a node that restarted or lost its replica. Its past promises still stand.
    pub fn forget(&mut self, node: NodeId) {
        self.backers.remove(&node);
    }

    /// No earlier leader's lease reaches beyond this, since some member of any quorum promised it.
    pub fn predecessors_end(&self, descriptor: &Descriptor) -> Option<Timestamp> {
        let promised =
            |Backer { follower, .. }: &Backer| (Reverse(follower.promised_before), follower.voice);
        quorum::agreed(descriptor, |node| self.backers.get(&node).map(promised))
            .map(|lowest| lowest.0)
    }

    /// A member's last account of itself, if that is fresh.
    pub fn follower(&self, node: NodeId, now: Uptime) -> Option<Follower> {
        let backer = self.backers.get(&node).filter(|backer| now - backer.heard < BEAT * 3);
        backer.map(|backer| backer.follower)
    }
}
