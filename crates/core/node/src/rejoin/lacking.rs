//! The ranges that count on a node, and that its store has yet to catch up in.

use tally_types::{RangeId, Span};

/// `None`, the default, until the directory has listed the node's ranges after a
/// [roll call](tally_types::RollCall).
#[derive(Debug, Default)]
pub(crate) struct LackingRanges(Option<Vec<(RangeId, Span)>>);

impl LackingRanges {
    /// For a store that is known to lack none.
    pub const NONE: Self = Self(Some(Vec::new()));

    /// Whether there may be any. A range with no leader sends no heartbeats, so only the directory can
    /// say that there are none.
    pub fn any(&self) -> bool {
        self.0.as_ref().is_none_or(|lacking| !lacking.is_empty())
    }

    /// Whether the directory has yet to list the node's ranges.
    pub fn is_unlisted(&self) -> bool {
        self.0.is_none()
    }

    /// Takes the directory's list of the node's ranges. Keys that an earlier list left out are new to
    /// the node, and are not waited for, or a stream of moves could keep the node waiting.
    /// A range that has split off is waited for, since it may have left before the store's admission.
    pub fn expect(&mut self, mut ranges: Vec<(RangeId, Span)>) {
        if let Some(lacking) = &self.0 {
            ranges.retain(|(_, span)| lacking.iter().any(|(_, earlier)| earlier.overlaps(span)));
        }
        self.0 = Some(ranges);
    }

    /// Stops waiting for the ranges that the node has caught up in, unless they have lost keys since
    /// they were listed. `caught_up` gives the span of such a range.
    pub fn review<'a>(&mut self, caught_up: impl Fn(RangeId) -> Option<&'a Span>) {
        if let Some(lacking) = &mut self.0 {
            lacking.retain(|(range, span)| caught_up(*range).is_none_or(|now| now.end < span.end));
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Key, Position};

    use super::*;

    fn listed(range: u8, end: u8) -> (RangeId, Span) {
        let [start, end] = [range, end].map(|byte| Position::of(Key::new(&[byte])));
        (RangeId(range.into()), Span { start, end })
    }

    fn catch_up(lacking: &mut LackingRanges, (range, span): &(RangeId, Span)) {
        lacking.review(|asked| (asked == *range).then_some(span));
    }

    #[test]
    fn a_lost_disk_waits_for_the_ranges_that_are_on_every_list() {
        let [kept, confirmed, left, new] = [1, 2, 3, 4].map(|range| listed(range, range + 1));
        let mut lacking = LackingRanges::default();
        assert!(lacking.any());
        lacking.expect(vec![kept.clone(), confirmed.clone(), left]);
        catch_up(&mut lacking, &confirmed);
        lacking.expect(vec![kept.clone(), confirmed, new]);
        assert!(lacking.any());
        catch_up(&mut lacking, &kept);
        assert!(!lacking.any());
    }

    #[test]
    fn a_lost_disk_waits_for_both_halves_of_a_range_that_splits_meanwhile() {
        let (whole, left, right) = (listed(1, 3), listed(1, 2), listed(2, 3));
        let mut lacking = LackingRanges::default();
        lacking.expect(vec![whole]);
        catch_up(&mut lacking, &left);
        assert!(lacking.any());
        lacking.expect(vec![left.clone(), right.clone()]);
        catch_up(&mut lacking, &left);
        assert!(lacking.any());
        catch_up(&mut lacking, &right);
        assert!(!lacking.any());
    }
}
