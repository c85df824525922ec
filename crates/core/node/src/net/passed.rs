//! The calls that a relay has passed on, and that have yet to be answered.

use std::time::Duration;

use tally_types::{CallId, Map, NodeId, Uptime};

use crate::net::parcel::{OpenParcel, Parcel, Sender};

/// By then the caller has sent the call again.
const RELAYED_CALL_TIMEOUT: Duration = Duration::from_millis(2500);
/// A scan's caller takes a late answer, and the next copy may be no quicker.
const RELAYED_SCAN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct SentParcel {
    to: NodeId,
    expires: Uptime,
    /// By place. Each is taken as its call is answered.
    senders: Vec<Option<Sender>>,
    unanswered: usize,
}

#[derive(Debug)]
pub(crate) struct PassedCalls {
    next_number: u64,
    /// By number.
    parcels: Map<u64, SentParcel>,
    /// The unanswered calls, by the id of the peer that has them.
    owed: Vec<usize>,
}

impl PassedCalls {
    /// Numbers start at one that is drawn from `seed`, so that a reply to an earlier incarnation never
    /// matches.
    pub fn new(seed: u64) -> Self {
        Self { next_number: CallId::first_parcel(seed), parcels: Map::default(), owed: Vec::new() }
    }

    /// How many calls a peer has yet to answer.
    pub fn owed_by(&self, peer: NodeId) -> usize {
        self.owed.get(usize::from(peer.0)).copied().unwrap_or(0)
    }

    /// Numbers a parcel, and remembers whose its calls are.
    pub fn add(&mut self, now: Uptime, open: OpenParcel) -> Parcel {
        let OpenParcel { to, mut parcel, senders, has_scan } = open;
        parcel.number = self.next_number;
        self.next_number += 1;
        let unanswered = senders.iter().flatten().count();
        if unanswered > 0 {
            let index = usize::from(to.0);
            self.owed.resize(self.owed.len().max(index + 1), 0);
            self.owed[index] += unanswered;
            let expires = now + if has_scan { RELAYED_SCAN_TIMEOUT } else { RELAYED_CALL_TIMEOUT };
            self.parcels.insert(parcel.number, SentParcel { to, expires, senders, unanswered });
        }
        parcel
    }

    /// The sender of the call that a peer has answered, unless that call was settled before.
    #[inline]
    pub fn settle(&mut self, from: NodeId, id: CallId) -> Option<Sender> {
        let (number, place) = id.in_parcel()?;
        let parcel = self.parcels.get_mut(&number).filter(|parcel| parcel.to == from)?;
        let sender = parcel.senders.get_mut(usize::from(place))?.take()?;
        self.owed[usize::from(from.0)] -= 1;
        parcel.unanswered -= 1;
        if parcel.unanswered == 0 {
            self.parcels.remove(&number);
        }
        Some(sender)
    }

    /// Settles all the calls that a peer has, and returns their senders.
    pub fn settle_all(&mut self, peer: NodeId) -> Vec<Sender> {
        self.remove_if(|parcel| parcel.to == peer)
    }

    /// Forgets the calls whose senders have given up on them.
    pub fn expire(&mut self, now: Uptime) {
        self.remove_if(|parcel| now > parcel.expires);
        self.parcels.shrink_to(4 * self.parcels.len() + 256);
    }

    fn remove_if(&mut self, test: impl Fn(&SentParcel) -> bool) -> Vec<Sender> {
        let mut senders = Vec::new();
        for (_, parcel) in self.parcels.extract_if(|_, parcel| test(parcel)) {
            self.owed[usize::from(parcel.to.0)] -= parcel.unanswered;
            senders.extend(parcel.senders.into_iter().flatten());
        }
        senders
    }
}

#[cfg(test)]
mod tests {
    use tally_txn::Origin;
    use tally_types::{Call, Request};

    use super::*;
    use crate::net::parcel::Packer;

    const PEER: NodeId = NodeId(2);

    /// Passes three calls on, and returns the ids that the peer knows them by.
    fn pass(passed: &mut PassedCalls) -> Vec<CallId> {
        let mut packer = Packer::default();
        for id in [10, 11, 12].map(CallId) {
            let sender = Sender { origin: Origin::Client(1), id, guess: None };
            packer.add(PEER, sender, &Call::new(id, Request::Ping));
        }
        let parcel = passed.add(Uptime::ZERO, packer.take().next().unwrap());
        parcel.calls().iter().map(|call| call.id).collect()
    }

    #[test]
    fn a_call_is_settled_once_and_only_by_its_own_peer_and_incarnation() {
        let mut passed = PassedCalls::new(u64::MAX);
        let (ids, earlier) = (pass(&mut passed), pass(&mut PassedCalls::new(0)));
        let mut settle = |from, id| passed.settle(from, id).map(|sender| sender.id.0);
        assert_eq!([settle(NodeId(3), ids[1]), settle(PEER, earlier[1])], [None, None]);
        assert_eq!([settle(PEER, ids[1]), settle(PEER, ids[1])], [Some(11), None]);
        assert_eq!(passed.owed_by(PEER), 2);
        assert!(passed.settle_all(PEER).iter().map(|sender| sender.id.0).eq([10, 12]));
        assert_eq!((passed.owed_by(PEER), passed.parcels.len()), (0, 0));
    }

    #[test]
    fn calls_that_are_never_answered_stop_counting() {
        let mut passed = PassedCalls::new(0);
        pass(&mut passed);
        passed.expire(Uptime::ZERO + RELAYED_CALL_TIMEOUT);
        assert_eq!(passed.owed_by(PEER), 3);
        passed.expire(Uptime::ZERO + 2 * RELAYED_CALL_TIMEOUT);
        assert_eq!((passed.owed_by(PEER), passed.parcels.len()), (0, 0));
    }
}
