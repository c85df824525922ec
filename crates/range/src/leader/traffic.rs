//! How busy a range is, and where.

use std::time::Duration;

use tally_types::{DataRequest, Key, Load, Span, Uptime};

const SHORTEST_WINDOW: Duration = Duration::from_secs(1);
const MOST_SAMPLES: usize = 256;
/// A write costs about this many reads.
const WRITE: u64 = 4;

/// An even sample of the keys used in the present window.
#[derive(Debug)]
pub(crate) struct Traffic {
    since: Uptime,
    units: u64,
    /// Units between samples. It doubles whenever there are too many.
    stride: u64,
    next_sample: u64,
    samples: Vec<Key>,
    /// The last whole window.
    pub load: Option<Load>,
}

impl Traffic {
    pub fn new(now: Uptime) -> Self {
        Self { since: now, units: 0, stride: 1, next_sample: 0, samples: Vec::new(), load: None }
    }

    pub fn note(&mut self, request: &DataRequest, span: &Span) {
        match request {
            DataRequest::Read { key, .. } | DataRequest::History { key, .. } => self.count(key, 1),
            DataRequest::Scan { span, .. } => self.note_write(&span.start.key),
            DataRequest::Write(op) => self.note_write(&op.key),
            DataRequest::Commit(transaction) => {
                let before = self.units;
                let local = transaction.ops.iter().filter(|op| span.contains_key(&op.key));
                local.for_each(|op| self.note_write(&op.key));
                // Coordinating is work too, even if all the rows are elsewhere.
                if self.units == before {
                    self.note_write(&transaction.id);
                }
            }
            DataRequest::Find(_) => {}
        }
    }

    pub fn note_write(&mut self, key: &Key) {
        self.count(key, WRITE);
    }

    fn count(&mut self, key: &Key, units: u64) {
        self.units += units;
        while self.next_sample < self.units {
            self.samples.push(key.clone());
            if self.samples.len() == MOST_SAMPLES {
                self.samples = self.samples.drain(..).step_by(2).collect();
                // Odd, so that it does not fall in step with a regular workload.
                self.stride = self.stride * 2 + 1;
            }
            self.next_sample += self.stride;
        }
    }

    /// Ends the window if it is long enough.
    pub fn roll(&mut self, now: Uptime) {
        if now - self.since < SHORTEST_WINDOW {
            return;
        }
        let Self { since, units, mut samples, .. } = std::mem::replace(self, Self::new(now));
        samples.sort_unstable();
        let longest_run = samples.chunk_by(Key::eq).max_by_key(|run| run.len());
        self.load = Some(Load {
            rate: units as f64 / WRITE as f64 / (now - since).as_secs_f64(),
            middle: samples.get(samples.len() / 2).cloned(),
            hottest: longest_run
                .map(|run| (run[0].clone(), run.len() as f64 / samples.len() as f64)),
        });
    }
}
