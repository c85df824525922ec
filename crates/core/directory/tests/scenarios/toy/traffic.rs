//! The toy's data, which is spread evenly over numbered keys, and the traffic on it.

use std::ops::Range;

use tally_types::{Key, Load, Position, Size, Span};

pub const KEYS: u64 = 60_000_000;

/// The position of a numbered key.
pub fn at(number: u64) -> Position {
    Position::of(Key::concat(&[&[1], &number.to_be_bytes()]))
}

/// The first numbered key at or after a position.
pub fn number(position: &Position) -> u64 {
    let mut bytes = [0; 8];
    match position.key.split_first() {
        Some((1, rest)) => bytes[..rest.len()].copy_from_slice(rest),
        Some((2.., _)) => return KEYS,
        _ => {}
    }
    u64::from_be_bytes(bytes).min(KEYS)
}

/// So many operations a second, spread evenly over these keys.
#[derive(Clone)]
pub struct Heat(pub Range<u64>, pub f64);

#[derive(Default)]
pub struct Traffic {
    pub heats: Vec<Heat>,
    pub bytes_per_key: u64,
    /// The history that the load has left: bytes for each operation a second.
    pub bytes_per_rate: f64,
    /// Some keys, and the bytes that each of them has besides.
    pub cold: Option<(Range<u64>, u64)>,
    /// Whether the hot keys are payers that coordinate their own transfers.
    pub has_hot_payers: bool,
    /// By what fraction of the load each measurement is off besides, as stalls and bursts make it.
    pub jitter: f64,
    noise: u64,
}

impl Traffic {
    pub fn size(&self, span: &Span) -> Size {
        let Range { start, end } = keys(span);
        let middle = (end - start > 1).then(|| at(start.midpoint(end)));
        let history = (self.rate(span) * self.bytes_per_rate) as u64;
        let cold =
            self.cold.as_ref().map_or(0, |(cold, bytes)| shared(&(start..end), cold) * bytes);
        Size { bytes: (end - start) * self.bytes_per_key + history + cold, middle }
    }

    pub fn rate(&self, span: &Span) -> f64 {
        self.rate_of(keys(span))
    }

    /// The load, as far off as a count of random arrivals would be, and 5% more.
    pub fn measure(&mut self, span: &Span) -> Load {
        let Range { start, end } = keys(span);
        let rate = self.rate(span);
        let error = (rate.sqrt() + (0.05 + self.jitter) * rate)
            * (0..3).map(|_| self.random()).sum::<f64>();
        let measured = (rate + error).max(0.0);
        if measured < 50.0 {
            return Load { rate: measured, ..Load::default() };
        }
        let (mut low, mut high) = (start, end - 1);
        while low < high {
            let middle = low.midpoint(high);
            if self.rate_of(start..middle + 1) < rate / 2.0 {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        // The only key whose share matters is one with half of the traffic, and that is the median.
        let share = self.rate_of(low..low + 1) / rate;
        let middle = (!self.has_hot_payers || share < 0.8).then(|| at(low).key);
        Load { rate: measured, middle, hottest: Some((at(low).key, share)) }
    }

    fn rate_of(&self, keys: Range<u64>) -> f64 {
        let rate = |Heat(hot, rate): &Heat| {
            rate * shared(&keys, hot) as f64 / (hot.end - hot.start) as f64
        };
        self.heats.iter().map(rate).sum()
    }

    /// From -1 to 1.
    fn random(&mut self) -> f64 {
        self.noise = self.noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        f64::from((self.noise >> 32) as i32) / f64::from(i32::MAX)
    }
}

fn shared(a: &Range<u64>, b: &Range<u64>) -> u64 {
    a.end.min(b.end).saturating_sub(a.start.max(b.start))
}

fn keys(span: &Span) -> Range<u64> {
    number(&span.start)..number(&span.end)
}
