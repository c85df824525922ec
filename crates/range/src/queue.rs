//! Calls that wait at a replica until the range has a leaseholder, here or elsewhere.

use std::collections::VecDeque;

use tally_txn::Caller;
use tally_types::{RangeId, Rejection, Request, Uptime, probe::reached};

use crate::{Actions, Host, timing::QUEUE};

const MOST_QUEUED: usize = 50_000;

#[derive(Debug)]
enum Waiting {
    Call(Request),
    /// A tenure ended with the call under way. If the caller were told at once, it would be given
    /// the route that it already has, and come back only to be sent away again.
    Dismissed(Rejection),
}

#[derive(Debug, Default)]
pub(crate) struct Queue(VecDeque<(Uptime, Caller, Waiting)>);

impl Queue {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_QUEUED
    }

    pub fn push(&mut self, caller: Caller, request: Request, now: Uptime) {
        self.0.push_back((now, caller, Waiting::Call(request)));
    }

    pub fn dismiss(&mut self, caller: Caller, rejection: Rejection, now: Uptime) {
        self.0.push_back((now, caller, Waiting::Dismissed(rejection)));
    }

    /// Lets every call go on, now that there is somewhere for it to go.
    pub fn release(&mut self, range: RangeId, out: &mut Actions) {
        for (_, caller, waiting) in self.0.drain(..) {
            match waiting {
                Waiting::Call(request) => out.retries.push((caller, request)),
                Waiting::Dismissed(rejection) => out.reply(range, caller, Err(rejection)),
            }
        }
    }

    pub fn expire(&mut self, range: RangeId, host: &mut Host) {
        while let Some((_, caller, waiting)) =
            self.0.pop_front_if(|(since, ..)| host.uptime - *since > QUEUE)
        {
            reached("no leaseholder appeared");
            let rejection = match waiting {
                Waiting::Call(_) => Rejection::Unavailable,
                Waiting::Dismissed(rejection) => rejection,
            };
            host.out.reply(range, caller, Err(rejection));
        }
    }
}
