//! Deciding who answers a call: the tenure, the engine, another node, or nobody yet.

use std::time::Duration;

use tally_storage::Answer;
use tally_txn::{Caller, Question, Tenure, Turn};
use tally_types::{
    Failure, Key, Rejection, Request, Response, Restore, Timestamp, Uptime, probe::reached,
};

use super::Replica;
use crate::{
    Host, TenureId,
    leader::{Leader, Order},
    timing::{LOYALTY, PROBE_QUEUE, QUEUE, SUSPICION},
};

/// How many calls may wait at one replica for a leaseholder.
const MOST_QUEUED: usize = 50_000;

#[derive(Debug)]
pub(super) struct Queued {
    caller: Caller,
    request: Request,
    since: Uptime,
}

impl Replica {
    /// The replica's safe time, and the log index that the engine needs in order to read at it.
    pub fn safe_time(&self) -> (Timestamp, u64) {
        let safe = self.safe.reached();
        (safe.time, safe.index)
    }

    /// Takes a call that needs the lease, about a position in this range.
    pub fn serve(&mut self, caller: Caller, request: Request, host: &mut Host) {
        self.lead(host, Leader::check_lease);
        let range = self.state.descriptor.id;
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.tenure().is_some()) else {
            return self.serve_later(caller, request, host);
        };
        leader.traffic.note(&request, &self.state.descriptor.span);
        let contents = self.state.contents;
        match request {
            Request::Restore(ref step) if let Restore::Load(_, layer, items) = &**step => {
                if *layer != contents || !contents.is_shut() {
                    let reason = "restore: the range is not taking that layer".into();
                    host.out.reply(range, caller, Err(Rejection::Invalid(reason)));
                } else if leader.congested {
                    host.out.reply(range, caller, Err(Rejection::Overloaded));
                } else {
                    leader.act(host).expect("the lease was just checked").0.restore(caller, items);
                }
            }
            Request::Reshape { .. } | Request::Absorb { .. } | Request::Restore(_) => {
                let order = Order { caller, request, since: host.uptime };
                self.lead(host, |leader, seat| leader.take_order(order, seat));
            }
            Request::Commit(_)
            | Request::Write(_)
            | Request::Prepare { .. }
            | Request::Read { .. }
            | Request::History { .. }
            | Request::Scan { .. }
            | Request::Find(_)
                if leader.congested || contents.is_shut() =>
            {
                let why =
                    if contents.is_shut() { Rejection::Unavailable } else { Rejection::Overloaded };
                host.out.reply(range, caller, Err(why));
            }
            Request::Describe(_) => {
                let status = self.status().into_iter().collect();
                host.out.reply(range, caller, Ok(Response::Ranges(status)));
            }
            Request::Clock(_) => {
                let clock = host.clock.map(Response::Clock).ok_or(Rejection::ClockUncertain);
                host.out.reply(range, caller, clock);
            }
            _ => {
                let (tenure, mut turn) = leader.act(host).expect("the lease was just checked");
                tenure.serve(&mut turn, caller, request);
            }
        }
    }

    /// Takes a call that the replica cannot serve now. A short wait for an election, a split or a
    /// hand-over lets the caller be served, or be sent straight to the right node.
    pub fn serve_later(&mut self, caller: Caller, request: Request, host: &mut Host) {
        let is_probe = matches!(request, Request::Describe(_));
        let is_led = self.led_elsewhere(if is_probe { SUSPICION } else { LOYALTY }, host);
        let queue = if is_probe { &mut self.probes } else { &mut self.queue };
        let rejection = if is_led {
            Rejection::Redirect(Vec::new())
        } else if host.clock.is_none() {
            Rejection::ClockUncertain
        } else if queue.len() >= MOST_QUEUED {
            Rejection::Unavailable
        } else {
            return queue.push_back(Queued { caller, request, since: host.uptime });
        };
        host.out.reply(self.state.descriptor.id, caller, Err(rejection));
    }

    /// Whether another node leads, and has been heard from within this time.
    fn led_elsewhere(&self, within: Duration, host: &Host) -> bool {
        self.group.leader().is_some_and(|leader| leader != host.id)
            && self.leaderless_for(host) < within
    }

    /// Lets go of the calls that can now be served or redirected, or of all if it is `closing`.
    pub(super) fn retry_queue(&mut self, closing: bool, host: &mut Host) {
        if self.queue.is_empty() && self.probes.is_empty() {
            return;
        }
        let is_over = closing || self.tenure().is_some();
        let due = [LOYALTY, SUSPICION].map(|within| is_over || self.led_elsewhere(within, host));
        for (queue, _) in [&mut self.queue, &mut self.probes].into_iter().zip(due).filter(|it| it.1)
        {
            host.out.retries.extend(queue.drain(..).map(|queued| (queued.caller, queued.request)));
        }
    }

    pub(super) fn expire_queue(&mut self, host: &mut Host) {
        for (queue, longest) in [(&mut self.queue, QUEUE), (&mut self.probes, PROBE_QUEUE)] {
            while let Some(queued) = queue.pop_front_if(|next| host.uptime - next.since > longest) {
                reached("no leaseholder appeared");
                host.out.reply(
                    self.state.descriptor.id,
                    queued.caller,
                    Err(Rejection::Unavailable),
                );
            }
        }
    }

    /// Brings a tenure the result of a request that it made, if it still runs.
    pub fn hear(
        &mut self,
        id: TenureId,
        question: Question,
        result: Result<Response, Failure>,
        host: &mut Host,
    ) {
        if let Some((tenure, mut turn)) = self.act_as(id, host) {
            tenure.hear(&mut turn, question, result);
        }
    }

    /// Brings a tenure what it asked of the engine, if it still runs.
    pub fn loaded(&mut self, id: TenureId, key: &Key, answer: Answer, host: &mut Host) {
        if let Some((tenure, mut turn)) = self.act_as(id, host) {
            tenure.loaded(&mut turn, key, answer);
        }
    }

    fn act_as<'a>(
        &'a mut self,
        id: TenureId,
        host: &'a mut Host,
    ) -> Option<(&'a mut Tenure, Turn<'a>)> {
        self.tenure().filter(|(running, _)| *running == id)?;
        self.act(host)
    }

    pub(super) fn act<'a>(&'a mut self, host: &'a mut Host) -> Option<(&'a mut Tenure, Turn<'a>)> {
        self.lead(host, Leader::check_lease);
        self.leader.as_mut()?.act(host)
    }
}
