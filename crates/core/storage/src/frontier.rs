//! A timestamp for every position: how far some work has got, which differs from span to span.

use serde::{Deserialize, Serialize};
use tally_types::{Position, Span, Timestamp};

/// A step function from positions to timestamps. It starts as zero everywhere, and only rises.
///
/// Each step lasts from its position up to the next, and no two neighbours have the same timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier(Vec<(Position, Timestamp)>);

impl Frontier {
    /// The timestamp for `key` at the moment `at`.
    pub fn at(&self, key: &[u8], at: Timestamp) -> Timestamp {
        let passed = self.0.partition_point(|(start, _)| start.cmp_to(key, at).is_le());
        self.0[..passed].last().map_or(Timestamp::ZERO, |(_, time)| *time)
    }

    /// The highest timestamp anywhere.
    pub fn highest(&self) -> Timestamp {
        self.0.iter().map(|(_, time)| *time).max().unwrap_or_default()
    }

    /// Cuts `span` into the longest pieces that each have one timestamp.
    pub fn pieces(&self, span: &Span) -> Vec<(Span, Timestamp)> {
        let steps = self.0.iter().map(|(start, _)| start);
        let cuts = steps.filter(|cut| span.start < **cut && **cut < span.end);
        let bounds: Vec<_> = [&span.start].into_iter().chain(cuts).chain([&span.end]).collect();
        let piece = |[start, end]: &[&Position; 2]| {
            (Span { start: (*start).clone(), end: (*end).clone() }, self.at(&start.key, start.at))
        };
        bounds.array_windows().filter(|[start, end]| start < end).map(piece).collect()
    }

    /// Raises all of `span` to at least `time`.
    pub fn raise(&mut self, span: &Span, time: Timestamp) {
        let beyond = (span.end.clone(), self.at(&span.end.key, span.end.at));
        let raised = self.pieces(span).into_iter().map(|(piece, old)| (piece.start, old.max(time)));
        let first = self.0.partition_point(|(start, _)| *start < span.start);
        let last = self.0.partition_point(|(start, _)| *start <= span.end);
        self.0.splice(first..last.max(first), raised.chain([beyond]));
        let mut before = Timestamp::ZERO;
        self.0.retain(|(_, time)| std::mem::replace(&mut before, *time) != *time);
    }

    /// Raises `span` to at least what `other` has there.
    pub fn raise_to(&mut self, other: &Self, span: &Span) {
        other.pieces(span).iter().for_each(|(piece, time)| self.raise(piece, *time));
    }

    /// No higher than `cap` within `span`, and zero elsewhere.
    pub fn capped_at(&self, cap: Timestamp, span: &Span) -> Self {
        let mut capped = Self::default();
        self.pieces(span).iter().for_each(|(piece, time)| capped.raise(piece, cap.min(*time)));
        capped
    }

    /// The same within `span`, and zero elsewhere.
    pub fn within(&self, span: &Span) -> Self {
        let mut clipped = Self::default();
        clipped.raise_to(self, span);
        clipped
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use tally_types::Key;

    use super::*;

    fn span(start: u8, end: u8) -> Span {
        let [start, end] = [start, end].map(|key| Position::of(Key::new(&[key])));
        Span { start, end }
    }

    proptest! {
        #[test]
        fn it_is_an_array_of_maxima(raises in vec((0..8u8, 1..5u8, 0..4u64), 0..12)) {
            let (mut frontier, mut array) = (Frontier::default(), [Timestamp::ZERO; 12]);
            for (start, length, time) in raises {
                frontier.raise(&span(start, start + length), Timestamp(time));
                let raised = &mut array[start.into()..(start + length).into()];
                raised.iter_mut().for_each(|old| *old = Timestamp(time).max(*old));
            }
            let clipped = frontier.within(&span(3, 7));
            for (key, time) in (0..).zip(array) {
                prop_assert_eq!(frontier.at(&[key], Timestamp::MAX), time);
                let inside = if (3..7).contains(&key) { time } else { Timestamp::ZERO };
                prop_assert_eq!(clipped.at(&[key], Timestamp::MAX), inside);
            }
            let stretches = array.chunk_by(|a, b| a == b).count();
            prop_assert_eq!(frontier.pieces(&span(0, 12)).len(), stretches);
        }
    }
}
