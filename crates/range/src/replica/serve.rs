//! Deciding who answers a call: the tenure, the engine, another node, or nobody yet.

use std::time::Duration;

use tally_storage::Answer;
use tally_txn::{Caller, Question, Referral, Tenure, Turn};
use tally_types::{
    Contents, Failure, Key, Position, Rejection, Request, Response, Restore, Uptime, probe::reached,
};

use super::Replica;
use crate::{
    Host, TenureId,
    leader::{Goal, Leader, Order},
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
    /// Takes a call that needs the lease, about a position in this range. This is where a request
    /// is taken apart, so that the tenure and the leader are handed only what is theirs.
    pub fn serve(&mut self, caller: Caller, request: Request, host: &mut Host) {
        self.lead(host, Leader::check_lease);
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.tenure().is_some()) else {
            return self.serve_later(caller, request, host);
        };
        leader.traffic.note(&request, &self.state.descriptor.span);
        let contents = self.state.contents;
        if let Some(rejection) = refusal(&request, contents, leader.congested) {
            return self.reply(caller, Err(rejection), host);
        }
        let (tenure, turn) = &mut leader.act(host).expect("the lease was just checked");
        match request {
            Request::Commit(transaction) => tenure.commit(turn, caller, transaction),
            Request::Find(id) => tenure.find(turn, caller, &id),
            Request::Write(op) => tenure.write(turn, caller, &op),
            Request::Read { key, when } => tenure.read(turn, caller, &key, when, None),
            Request::History { key, when, limit } => {
                tenure.read(turn, caller, &key, when, Some(limit))
            }
            Request::Scan { span, at, kind } => tenure.scan(turn, caller, *span, at, kind),

            Request::Prepare { id, attempt, op } => tenure.prepare(turn, caller, id, attempt, &op),
            Request::Probe { key, attempt } => tenure.probe(caller, &key, attempt),
            Request::Resolve { key, attempt, verdict } => {
                tenure.resolve(turn, &key, attempt, verdict)
            }
            Request::Inquire { id, attempt } => tenure.inquire(turn, caller, &id, attempt),

            Request::Reshape { position, change } => {
                self.order(caller, position, Goal::Shape(*change), host)
            }
            Request::Absorb { position, remains } => {
                self.order(caller, position, Goal::Absorb(remains), host)
            }
            Request::Restore(step) => match &*step {
                Restore::Load(.., items) => tenure.restore(caller, items),
                Restore::Advance(position, next) => {
                    self.order(caller, position.clone(), Goal::Contents(*next), host)
                }
            },

            Request::Clock(_) => {
                let clock = turn.clock;
                self.reply(caller, Ok(Response::Clock(clock)), host)
            }
            Request::Describe(_) => {
                self.reply(caller, Ok(Response::Ranges(self.status().into_iter().collect())), host)
            }
            Request::Directory(_) | Request::Ping => unreachable!("these are for no range's lease"),
        }
    }

    fn order(&mut self, caller: Caller, position: Position, goal: Goal, host: &mut Host) {
        let order = Order { caller, position, goal, since: host.uptime };
        self.lead(host, |leader, seat| leader.take_order(order, seat));
    }

    fn reply(&self, caller: Caller, result: Result<Response, Rejection>, host: &mut Host) {
        host.out.reply(self.state.descriptor.id, caller, result);
    }

    /// Takes a call that the replica cannot serve now. A short wait for an election, a split or a
    /// hand-over lets the caller be served, or be sent straight to the right node.
    pub fn serve_later(&mut self, caller: Caller, request: Request, host: &mut Host) {
        let is_probe = matches!(request, Request::Describe(_));
        let is_led = self.led_elsewhere(if is_probe { SUSPICION } else { LOYALTY }, host);
        let queue = if is_probe { &mut self.probes } else { &mut self.queue };
        let rejection = if is_led {
            return host.out.refer(self.state.descriptor.id, caller, Referral::Redirect);
        } else if host.clock.is_none() {
            Rejection::ClockUncertain
        } else if queue.len() >= MOST_QUEUED {
            Rejection::Unavailable
        } else {
            return queue.push_back(Queued { caller, request, since: host.uptime });
        };
        self.reply(caller, Err(rejection), host);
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

/// Why a leaseholder will not take a request. It refuses only new work, and never what finishes old.
fn refusal(request: &Request, contents: Contents, congested: bool) -> Option<Rejection> {
    use Request::{Commit, Find, History, Prepare, Read, Scan, Write};
    match request {
        Commit(_)
        | Find(_)
        | Write(_)
        | Read { .. }
        | History { .. }
        | Scan { .. }
        | Prepare { .. } => {
            if contents.is_shut() {
                return Some(Rejection::Unavailable);
            }
        }
        Request::Restore(step) if let Restore::Load(_, layer, _) = **step => {
            if layer != contents || !contents.is_shut() {
                return Some(Rejection::Invalid(
                    "restore: the range is not taking that layer".into(),
                ));
            }
        }
        _ => return None,
    }
    congested.then_some(Rejection::Overloaded)
}
