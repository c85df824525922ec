//! Limits on work under way that are sized by delay.
//!
//! By Little's law, the work under way is the rate at which it finishes times the delay of each
//! piece. So a fixed limit caps the rate of a fast node, and allows a long queue on a slow one. A
//! [`Window`] is instead as large as the work that lately finished within one [`Period`]. It grows
//! for as long as work takes less than that period, and no further. BBR sizes TCP's congestion
//! window from the rate of delivery in the same way.

use std::{mem, time::Duration};

use tally_types::Uptime;

/// A window loses this part of its size in each period in which less has finished. So it outlasts a
/// stall, after which it is needed most.
const DECAY: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Window {
    /// The weight that has finished in the present period.
    finished: u32,
    /// The most that finished in an earlier period, less its decay.
    peak: u32,
}

impl Window {
    pub fn note_finished(&mut self, weight: u32) {
        self.finished = self.finished.saturating_add(weight);
    }

    pub fn size(self) -> usize {
        self.finished.max(self.peak) as usize
    }

    /// The size by whole periods alone.
    pub fn settled_size(self) -> usize {
        self.peak as usize
    }

    /// Begins a new period. The last one has in fact taken this many `periods`.
    pub fn roll(&mut self, periods: f32) {
        let finished = (mem::take(&mut self.finished) as f32 / periods) as u32;
        let decay = (self.peak.div_ceil(DECAY) as f32 * periods) as u32;
        self.peak = finished.max(self.peak.saturating_sub(decay));
    }
}

/// Says when to [roll](Window::roll) some windows.
#[derive(Debug)]
pub(super) struct Period {
    /// The delay at which those windows stop growing.
    pub length: Duration,
    began: Uptime,
}

impl Period {
    pub fn new(length: Duration) -> Self {
        Self { length, began: Uptime::ZERO }
    }

    /// Ends the period if that is due, and returns how many times its length it has taken.
    pub fn end(&mut self, now: Uptime) -> Option<f32> {
        let elapsed = now - self.began;
        if elapsed < self.length {
            return None;
        }
        self.began = now;
        Some(elapsed.div_duration_f32(self.length))
    }
}
