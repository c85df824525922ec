//! When frames and replies leave.
//!
//! A node sends at most once in a period, so that each packet carries more. A relayed transfer takes
//! a dozen hops, and would wait half a period at each. So in a large cluster all nodes keep to one
//! timetable, by their clocks: frames for other zones leave at the start of a period, and those for
//! the node's own zone, with clients' replies, leave once the first have arrived. Hops are of the
//! two kinds by turns, so most then find a departure just ahead. The timetable affects only speed.

use std::{collections::BTreeSet, time::Duration};

use tally_types::{Member, NodeId, Reply, Uptime};

use super::Node;
use crate::{ClientId, Frame};

/// The period in a large cluster, unless another is set.
const PERIOD: Duration = Duration::from_millis(3);

type Mail = (Vec<(NodeId, Frame)>, Vec<(ClientId, Vec<Reply>)>);

#[derive(Debug, Default)]
pub(super) struct Sending {
    /// When the node may next send to other zones, or in a small cluster to anyone.
    pub across: Uptime,
    /// The same for its own zone and for clients, in a large cluster.
    within: Option<Uptime>,
    zone: BTreeSet<NodeId>,
}

impl Node {
    pub(super) fn plan_sending(&mut self, members: &[Member]) {
        let is_large = members.len() > self.config.relay_above;
        let near = members.iter().filter(|it| is_large && it.zone == self.config.member.zone);
        self.sending.zone = near.map(|member| member.id).collect();
        self.sending.within = is_large.then_some(self.host.uptime);
    }

    /// When there is next something to send.
    pub(super) fn sending_due(&self) -> Option<Uptime> {
        let Sending { across, within, .. } = self.sending;
        let across = self.has_mail(false).then_some(across);
        across.into_iter().chain(within.filter(|_| self.has_mail(true))).min()
    }

    pub(super) fn take_mail(&mut self) -> Mail {
        let (now, mut mail) = (self.host.uptime, Mail::default());
        if now >= self.sending.across && self.has_mail(false) {
            self.sending.across = self.next_departure(false);
            self.collect(false, &mut mail);
        }
        if self.sending.within.is_some_and(|due| now >= due) && self.has_mail(true) {
            self.sending.within = Some(self.next_departure(true));
            self.collect(true, &mut mail);
        }
        mail
    }

    fn has_mail(&self, within: bool) -> bool {
        (self.sending.within.is_some() == within && self.calls.has_replies())
            || self.post.peers().any(|peer| self.sending.zone.contains(&peer) == within)
    }

    fn collect(&mut self, within: bool, (frames, replies): &mut Mail) {
        frames.extend(self.post.take(|peer| self.sending.zone.contains(&peer) == within));
        if self.sending.within.is_some() == within {
            *replies = self.calls.take_replies();
        }
    }

    fn next_departure(&self, within: bool) -> Uptime {
        let period = self.config.send_every;
        if self.sending.within.is_none() {
            return self.host.uptime + period;
        }
        let period = if period.is_zero() { PERIOD } else { period };
        self.next_common(period, if within { period * 2 / 3 } else { Duration::ZERO })
    }

    /// The next moment at which every node's clock is about `offset` past a multiple of `period`.
    pub(super) fn next_common(&self, period: Duration, offset: Duration) -> Uptime {
        let middle = self.reading.map_or(0, |clock| clock.earliest.0.midpoint(clock.latest.0));
        let past = (u128::from(middle) + (period - offset).as_nanos()) % period.as_nanos();
        let left = period - Duration::from_nanos(past as u64);
        // The node may have woken a little early for this one.
        self.host.uptime + if left < period / 10 { left + period } else { left }
    }
}
