//! Holds audits to the cores that nothing else needs.
//!
//! An audit gives every node all its pieces at once. A low priority is not enough: a thread that commits wait for
//! then finds no idle core when it wakes, or shares a core's caches and units with an audit. So audits may fill the
//! machine only to half. On a busier machine they get a small share, and take longer. See journal/audits.md.

use std::{thread, time::Duration};

use parking_lot::Mutex;
use rustix::{
    thread::CpuSet,
    time::{ClockId, clock_gettime},
};

use crate::{
    idle_times::{IdleTimes, Niced},
    packing::allowed_cores,
};

/// Audits leave this share of the machine idle.
const KEPT_IDLE: f64 = 0.5;
/// However busy it is, they get this share of the node's cores, and at least this much of one core.
const MIN_SHARE: f64 = 1.0 / 16.0;
const MIN_CORES: f64 = 0.4;
/// The machine's load is measured over at least this long.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A thread with less than this much of a core takes no work.
const MIN_THREAD_SHARE: f64 = 0.1;

/// What the threads for audits share.
pub struct AuditPace {
    cores: f64,
    /// The last reading, and the machine's idle share up to it. A machine that does not tell counts as idle.
    idle: Mutex<(Option<IdleTimes>, f64)>,
}

impl AuditPace {
    pub fn new(cores: usize) -> Self {
        Self { cores: cores as f64, idle: Mutex::new((IdleTimes::read(Niced::Idle).ok(), 1.0)) }
    }

    /// Does some work as the thread with this number, from zero. It then rests for as long as its share demands, and
    /// for as long as it has none.
    pub fn run(&self, thread: usize, work: impl FnOnce()) {
        let start = cpu_time();
        work();
        let spent = cpu_time().saturating_sub(start);
        loop {
            match thread_share(self.cores, self.idle_share(), thread) {
                Some(share) => return thread::sleep(spent.mul_f64(share.recip() - 1.0)),
                None => thread::sleep(LOOK_INTERVAL),
            }
        }
    }

    fn idle_share(&self) -> f64 {
        let (times, share) = &mut *self.idle.lock();
        if let Some(times) = times.as_mut().filter(|it| it.read_at.elapsed() >= LOOK_INTERVAL)
            && let (Ok(mut shares), Ok(allowed)) = (times.take_shares(), allowed_cores())
        {
            shares.retain(|(core, _)| *core < CpuSet::MAX_CPU && allowed.is_set(*core));
            *share = shares.iter().map(|(_, idle)| idle).sum::<f64>() / shares.len().max(1) as f64;
        }
        *share
    }
}

/// How much of a core a thread may use. The first threads get a whole one each.
fn thread_share(cores: f64, idle_share: f64, thread: usize) -> Option<f64> {
    let all = (cores * MIN_SHARE.max(idle_share - KEPT_IDLE)).max(MIN_CORES);
    Some((all - thread as f64).min(1.0)).filter(|share| *share >= MIN_THREAD_SHARE)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(cores: f64, idle_share: f64) -> Vec<f64> {
        (0..8).filter_map(|thread| thread_share(cores, idle_share, thread)).collect()
    }

    #[test]
    fn audits_fill_a_machine_only_to_half() {
        assert_eq!(shares(8.0, 1.0), [1.0; 4]);
        assert_eq!(shares(8.0, 0.6875), [1.0, 0.5]);
    }

    #[test]
    fn one_thread_goes_on_however_busy_the_machine_is() {
        assert_eq!(shares(1.0, 0.0), [0.4]);
        assert_eq!(shares(8.0, 0.0), [0.5]);
        assert_eq!(shares(32.0, 0.0), [1.0, 1.0]);
    }
}
