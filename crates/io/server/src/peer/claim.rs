//! One process for each node id.
//!
//! A cloned machine runs a second process under a live node's id. Each process names itself in its
//! hellos with a random number, and the first to connect *claims* the id. The claim lasts while one
//! of its connections is open and not silent. Other processes are refused meanwhile, and once one
//! has taken the claim over, the first is heard no more.

use std::{
    io,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_types::Member;
use tokio::sync::Notify;

use super::codec::invalid;

/// A claim lapses after this much silence. Even an idle node reports to the directory each second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same, against a process that gives the same address. That is most likely a restart, whose
/// predecessor's connections have yet to be read to their end.
const RESTART_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A process that is refused for longer than any dead claim can last is a duplicate.
const REFUSAL_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_add(Duration::from_secs(1));
/// An older process gives up only if no node accepts it, so that a duplicate cannot make the
/// original stop.
const PROBATION: Duration = Duration::from_secs(60);

/// Another process's claim to a node id. Its connections share it.
pub struct Claim {
    pub process: u64,
    pub member: Member,
    /// When the process was last heard, or else why the claim has ended.
    heard: Mutex<Result<Instant, &'static str>>,
}

impl Claim {
    pub fn new(process: u64, member: Member, now: Instant) -> Self {
        Self { process, member, heard: Mutex::new(Ok(now)) }
    }

    /// Notes a message from the process. Fails if the claim has ended.
    pub fn renew(&self, now: Instant) -> io::Result<()> {
        let mut heard = self.heard.lock();
        let heard = heard.as_mut().map_err(|reason| invalid(*reason))?;
        *heard = now;
        Ok(())
    }

    /// Fails if the claim has ended.
    pub fn check(&self) -> io::Result<()> {
        self.heard.lock().map(drop).map_err(invalid)
    }

    pub fn end(&self, reason: &'static str) {
        *self.heard.lock() = Err(reason);
    }

    /// Ends the claim in favour of `rival`, if it has lapsed. Returns whether it had.
    pub fn yield_to(&self, rival: &Member, now: Instant) -> bool {
        let is_restart = rival.peer == self.member.peer;
        let timeout = if is_restart { RESTART_SILENCE_TIMEOUT } else { SILENCE_TIMEOUT };
        let mut heard = self.heard.lock();
        if heard.is_ok_and(|at| now.saturating_duration_since(at) > timeout) {
            *heard = Err("another process has taken its id");
        }
        heard.is_err()
    }
}

/// The refusals that this process has met.
pub struct Refusals {
    started: Instant,
    /// The first and the last of the latest unbroken run of refusals because another has its id.
    run: Mutex<Option<(Instant, Instant)>>,
    is_duplicate: Notify,
    /// When a peer last said that this node is decommissioned.
    decommissioned: Mutex<Option<Instant>>,
}

impl Refusals {
    pub fn new(now: Instant) -> Self {
        let (run, is_duplicate, decommissioned) = Default::default();
        Self { started: now, run, is_duplicate, decommissioned }
    }

    /// `is_accepted` says that some other node does have a connection with this process.
    pub fn note(&self, now: Instant, is_accepted: bool) {
        let mut run = self.run.lock();
        let unbroken = run.filter(|(_, last)| now - *last < SILENCE_TIMEOUT);
        let first = unbroken.map_or(now, |(first, _)| first);
        *run = Some((first, now));
        if now - first > REFUSAL_TIMEOUT && (now - self.started < PROBATION || !is_accepted) {
            self.is_duplicate.notify_one();
        }
    }

    pub fn note_decommissioned(&self, now: Instant) {
        *self.decommissioned.lock() = Some(now);
    }

    /// A node that is refused keeps dialling, so the refusals cease once it is recommissioned.
    pub fn is_decommissioned(&self, now: Instant) -> bool {
        self.decommissioned.lock().is_some_and(|at| now - at < SILENCE_TIMEOUT)
    }

    /// Waits until this process is known to be a duplicate.
    pub async fn prove_duplicate(&self) {
        self.is_duplicate.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::Config;

    #[test]
    fn a_silent_process_loses_its_claim_and_is_heard_no_more() {
        let (member, now) = (Config::default().member(), Instant::now());
        let rival = Member { peer: "elsewhere:1".into(), ..member.clone() };
        let claim = Claim::new(1, member, now);
        claim.renew(now + SILENCE_TIMEOUT).unwrap();
        assert!(!claim.yield_to(&rival, now + SILENCE_TIMEOUT * 2));
        assert!(claim.yield_to(&rival, now + SILENCE_TIMEOUT * 3));
        assert!(claim.renew(now + SILENCE_TIMEOUT * 3).is_err());
    }

    #[test]
    fn only_a_young_process_that_is_refused_for_long_gives_up() {
        let gives_up = |from: Duration, seconds| {
            let started = Instant::now();
            let refusals = Refusals::new(started);
            (0..=seconds)
                .for_each(|it| refusals.note(started + from + Duration::from_secs(it), true));
            refusals.prove_duplicate().now_or_never().is_some()
        };
        assert!(gives_up(Duration::ZERO, 5));
        assert!(!gives_up(Duration::ZERO, 3));
        assert!(!gives_up(PROBATION, 60));
    }

    #[test]
    fn a_process_of_any_age_gives_up_once_every_node_refuses_it() {
        let started = Instant::now();
        let refusals = Refusals::new(started);
        (0..=5).for_each(|it| refusals.note(started + PROBATION + Duration::from_secs(it), false));
        assert!(refusals.prove_duplicate().now_or_never().is_some());
    }
}
