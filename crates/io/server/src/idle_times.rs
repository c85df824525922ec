//! How idle the machine's cores are.

use std::{fs, mem, time::Instant};

use anyhow::Result;

// The columns of `/proc/stat`, after a core's name.
const NICE: usize = 1;
const IDLE: usize = 3;
const WAITING_FOR_DISK: usize = 4;

/// What a core counts as while it runs a thread of low priority.
#[derive(Clone, Copy, PartialEq)]
pub enum Niced {
    Busy,
    Idle,
}

/// Each core's number and idle time, in hundredths of a second, at some moment.
pub struct IdleTimes {
    pub read_at: Instant,
    pub cores: Vec<(usize, u64)>,
    niced: Niced,
}

impl IdleTimes {
    pub fn read(niced: Niced) -> Result<Self> {
        let is_idle =
            |it| it == IDLE || it == WAITING_FOR_DISK || it == NICE && niced == Niced::Idle;
        let parse = |line: &str| {
            let mut fields = line.strip_prefix("cpu")?.split(' ');
            let core = fields.next()?.parse().ok()?;
            let idle = fields.enumerate().filter(|(column, _)| is_idle(*column));
            Some((core, idle.flat_map(|(_, time)| time.parse::<u64>()).sum()))
        };
        let cores = fs::read_to_string("/proc/stat")?.lines().filter_map(parse).collect();
        Ok(Self { read_at: Instant::now(), cores, niced })
    }

    /// Each core's idle share since the last reading.
    pub fn take_shares(&mut self) -> Result<Vec<(usize, f64)>> {
        let before = mem::replace(self, Self::read(self.niced)?);
        let passed = (self.read_at - before.read_at).as_secs_f64() * 100.0;
        let both = self.cores.iter().zip(before.cores).filter(|(now, before)| now.0 == before.0);
        Ok(both
            .map(|(now, before)| (now.0, now.1.saturating_sub(before.1) as f64 / passed))
            .collect())
    }
}
