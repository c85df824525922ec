//! Histories: telling the books of one cluster from those of the cluster that it came from.
//!
//! A timestamp names one state of the books only within one history. A restore or a recovery begins
//! a new history, like a timeline in PostgreSQL, which keeps its parent's timestamps:
//!
//! ```text
//!                          intact_through      resumed
//! the parent  ───────────────────┬───────────────┊─────────▶  if it runs on
//!              both agree here   ╰╌╌╌ the gap ╌╌╌┴─────────▶  this history
//! ```
//!
//! The parent gave out timestamps in the gap, for a state that this history may lack. So a read there
//! must name the history that it means. A consumer of the change feed keeps nothing but its cursor,
//! so a cursor names its history by itself, with a [`CursorMark`] or, on a full page, a [`DenseMark`].

use std::iter;

use serde::{Deserialize, Serialize};

use crate::{Timestamp, TimestampLane, stable_hash};

/// The time between the last moment that a history shares with its parent, and its own opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// The two histories agree up to and including this moment.
    pub intact_through: Timestamp,
    /// The new history gave out no timestamp below this. It is the last timestamp until it opens.
    pub resumed: Timestamp,
    /// The mark of the parent's cluster.
    pub parent: CursorMark,
}

impl Gap {
    /// Whether `moment` lies in it.
    pub fn contains(&self, moment: Timestamp) -> bool {
        self.intact_through < moment && moment < self.resumed
    }

    /// The gaps of a history that has this one, and whose parent had `earlier`. It shares nothing
    /// with any ancestor that it does not share with its parent.
    pub fn after(self, earlier: &[Self]) -> Vec<Self> {
        let cut = |gap: &Self| Self {
            intact_through: gap.intact_through.min(self.intact_through),
            resumed: gap.resumed.min(self.resumed),
            parent: gap.parent,
        };
        earlier.iter().map(cut).chain([self]).collect()
    }
}

/// The last six digits of the cursors that one cluster's change feed gives out.
///
/// A cursor may be any timestamp between two changes, so those digits are free to choose. No mark is
/// a whole number of microseconds, so a time that a person writes down has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CursorMark(u32);

impl CursorMark {
    /// Timestamps with one mark are this many nanoseconds apart.
    const PERIOD: u64 = 1_000_000;

    /// The mark of the cluster with this name.
    pub fn of(cluster: &str) -> Self {
        // Consumers store marks, so this can never change.
        let hash = stable_hash(cluster);
        Self((hash % 1000 * 1000 + 1 + hash / 1000 % 999) as u32)
    }

    /// Whether `moment` has this mark.
    pub fn is_on(self, moment: Timestamp) -> bool {
        moment.0 % Self::PERIOD == u64::from(self.0)
    }

    /// The first timestamp with this mark that is not below `moment`.
    pub fn round_up(self, moment: Timestamp) -> Timestamp {
        let short = (Self::PERIOD + u64::from(self.0) - moment.0 % Self::PERIOD) % Self::PERIOD;
        Timestamp(moment.0.saturating_add(short))
    }

    /// The last timestamp with this mark that is not above `moment`.
    pub fn round_down(self, moment: Timestamp) -> Timestamp {
        self.round_up(Timestamp(moment.0.saturating_sub(Self::PERIOD - 1)))
    }
}

/// The ten low bits of the cursors of one cluster's full pages.
///
/// A full page must end between two given changes, where a [`CursorMark`] seldom fits. This mark is a
/// [lane](TimestampLane), so it fits between any two timestamps of one node. It has too few bits to be
/// drawn by chance, and counts the cluster's ancestors instead. One timestamp in 1,024 has it, so it
/// never vouches for a cursor in a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DenseMark(u64);

impl DenseMark {
    /// Every mark lies halfway between two multiples of this many nanoseconds. Whole microseconds and
    /// the readings of a node's clock are such multiples, so they have no mark.
    pub const CLOCK_STEP: u64 = 8;
    const PERIOD: u64 = TimestampLane::COUNT as u64;
    /// That of a cluster with no ancestor. Stores are granted the highest lanes last.
    const FIRST: Self = Self(Self::PERIOD - Self::CLOCK_STEP / 2);

    /// The mark of a cluster whose history has these gaps.
    pub fn of(gaps: &[Gap]) -> Self {
        Self::of_ancestors(gaps).last().map_or(Self::FIRST, |(mark, _)| mark.of_child())
    }

    /// The first timestamp with this mark that is not below `moment`.
    pub fn round_up(self, moment: Timestamp) -> Timestamp {
        Timestamp(moment.0.saturating_add(self.0.wrapping_sub(moment.0) % Self::PERIOD))
    }

    fn is_on(self, moment: Timestamp) -> bool {
        moment.0 % Self::PERIOD == self.0
    }

    fn of_child(self) -> Self {
        // Consumers store marks, so this can never change.
        Self(self.0.wrapping_sub(Self::CLOCK_STEP) % Self::PERIOD)
    }

    /// Each ancestor's mark, and the last cursor that is shared with it, oldest first.
    fn of_ancestors(gaps: &[Gap]) -> impl Iterator<Item = (Self, Timestamp)> {
        // Release 0.1.0 marked nothing, and not every range need know of its gaps.
        let unnamed = CursorMark::of("");
        let ancestors = gaps.chunk_by(|a, b| a.parent == b.parent).map(|gaps| &gaps[0]);
        let named = ancestors.filter(move |gap| gap.parent != unnamed);
        iter::successors(Some(Self::FIRST), |mark| Some(mark.of_child()))
            .zip(named.map(|gap| gap.intact_through))
    }
}

/// One history of the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The name of its cluster.
    pub cluster: String,
    /// When the books began: when the cluster first served, or if it was restored from a backup,
    /// when the books in that backup began. Nothing is stamped below it.
    pub began: Timestamp,
    /// One for each restore or recovery that it has come through, oldest first. A restore's may follow an
    /// empty one, which says that the parent's next cursor is shared too.
    pub gaps: Vec<Gap>,
    /// Whether the cluster may be empty still. A restore would then give it another history.
    pub is_blank: bool,
}

impl History {
    /// What replies and requests call it. It is fit for a header, whatever the cluster's name.
    pub fn id(&self) -> String {
        format!("{}{}", Self::start_of_id(&self.cluster), self.began)
    }

    /// How the id of every history of this cluster begins.
    pub fn start_of_id(cluster: &str) -> String {
        let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-_.".contains(&byte) {
            true => char::from(byte).to_string(),
            false => format!("%{byte:02X}"),
        };
        cluster.bytes().map(escape).chain(["@".into()]).collect()
    }

    /// Whether its cluster will never describe its history in any other way.
    pub fn is_final(&self) -> bool {
        !self.is_blank && self.gaps.iter().all(|gap| gap.resumed < Timestamp::MAX)
    }

    /// The gap that `moment` lies in, if any.
    pub fn gap_at(&self, moment: Timestamp) -> Option<&Gap> {
        self.gaps.iter().find(|gap| gap.contains(moment))
    }

    /// The mark of its cursors.
    pub fn mark(&self) -> CursorMark {
        if self.is_blank { self.blank_mark() } else { CursorMark::of(&self.cluster) }
    }

    fn blank_mark(&self) -> CursorMark {
        CursorMark::of(&format!("{} while blank", self.cluster))
    }

    /// If a consumer at this cursor may have been given other changes than this history has, the last
    /// moment up to which they are the same, supposing that the cursor is an ancestor's.
    pub fn doubt_of_cursor(&self, cursor: Timestamp) -> Option<Timestamp> {
        if self.mark().is_on(cursor) {
            return None;
        }
        if let Some(gap) = self.gaps.iter().find(|gap| gap.parent.is_on(cursor)) {
            return Some(gap.intact_through).filter(|shared| cursor > *shared);
        }
        // The consumer read the blank cluster, and found nothing where a restore has put changes since.
        let is_restored_since = self.gaps.last().is_some_and(|gap| cursor < gap.resumed);
        if is_restored_since && self.blank_mark().is_on(cursor) {
            return Some(self.began.previous());
        }
        let in_gap = self.gap_at(cursor).map(|gap| gap.intact_through);
        match DenseMark::of_ancestors(&self.gaps).find(|(mark, _)| mark.is_on(cursor)) {
            Some((_, shared)) if cursor == shared => None,
            Some((_, shared)) if cursor > shared => Some(shared.min(in_gap.unwrap_or(shared))),
            _ => in_gap,
        }
    }

    /// Whether a cursor has the mark of an ancestor, or of this cluster while it was blank. Any other that
    /// is doubted may be a sibling's, which can share less than the parent does.
    pub fn knows_origin_of(&self, cursor: Timestamp) -> bool {
        // Siblings have one dense mark, so only that of the very first cluster tells.
        let first_has_mark = self.gaps.first().is_some_and(|gap| gap.parent != CursorMark::of(""));
        self.blank_mark().is_on(cursor)
            || self.gaps.iter().any(|gap| gap.parent.is_on(cursor))
            || (first_has_mark && DenseMark::FIRST.is_on(cursor))
    }

    /// The marked cursor of a full page whose last change is at `first`. It has the mark of the oldest
    /// ancestor that shares it, so a page ends alike in every history that has the page.
    pub fn cursor_from(&self, first: Timestamp) -> Timestamp {
        let dense = DenseMark::of_ancestors(&self.gaps)
            .find(|(mark, shared)| mark.round_up(first) <= *shared)
            .map_or_else(|| DenseMark::of(&self.gaps), |(mark, _)| mark)
            .round_up(first);
        if self.doubt_of_cursor(dense).is_none() {
            return dense;
        }
        let shared =
            |gap: &Gap| Some(gap.parent.round_up(first)).filter(|it| *it <= gap.intact_through);
        self.gaps.iter().find_map(shared).unwrap_or_else(|| self.mark().round_up(first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(milliseconds: u64) -> Timestamp {
        Timestamp(milliseconds * 1_000_000)
    }

    fn gap(parent: &str, intact_through: u64, resumed: u64) -> Gap {
        Gap {
            intact_through: ms(intact_through),
            resumed: ms(resumed),
            parent: CursorMark::of(parent),
        }
    }

    fn history(cluster: &str, gaps: Vec<Gap>) -> History {
        History { cluster: cluster.into(), began: ms(1), gaps, is_blank: false }
    }

    #[test]
    fn a_mark_is_the_same_in_every_release() {
        assert_eq!(CursorMark::of("payments"), CursorMark(182693));
    }

    #[test]
    fn rounding_finds_the_nearest_timestamps_with_a_mark() {
        let mark = CursorMark(500_001);
        for (moment, down, up) in [
            (7_500_000, 6_500_001, 7_500_001),
            (7_500_001, 7_500_001, 7_500_001),
            (7_500_002, 7_500_001, 8_500_001),
        ] {
            let moment = Timestamp(moment);
            assert_eq!((mark.round_down(moment).0, mark.round_up(moment).0), (down, up));
        }
    }

    #[test]
    fn a_cursor_is_doubted_if_it_is_an_ancestors_beyond_what_they_share_or_nobodys_in_a_gap() {
        let third = history("c", gap("b", 50, 60).after(&[gap("a", 10, 20)]));
        let of = |cluster, at| third.doubt_of_cursor(CursorMark::of(cluster).round_up(ms(at)));
        let moments = [5, 15, 30, 55, 70];
        let (first, second) = (Some(ms(10)), Some(ms(50)));
        assert_eq!(moments.map(|at| of("a", at)), [None, first, first, first, first]);
        assert_eq!(moments.map(|at| of("b", at)), [None, None, None, second, second]);
        assert_eq!(moments.map(|at| of("c", at)), [None; 5]);
        let unmarked = moments.map(|at| third.doubt_of_cursor(ms(at)));
        assert_eq!(unmarked, [None, first, None, second, None]);
        assert_eq!([10, 20].map(|at| third.doubt_of_cursor(ms(at))), [None; 2]);
    }

    #[test]
    fn a_full_pages_cursor_is_doubted_by_each_descendant_that_lacks_it() {
        let first = history("a", vec![]);
        let second = history("b", vec![gap("a", 10, 20)]);
        let third = history("c", gap("b", 50, 60).after(&second.gaps));
        let all = [&first, &second, &third];
        assert_eq!(all.map(|it| it.cursor_from(ms(70)).0 % 1024), [1020, 1012, 1004]);
        let doubts = |at| all.map(|it| third.doubt_of_cursor(it.cursor_from(ms(at))));
        assert_eq!(doubts(5), [None; 3]);
        assert_eq!([15, 30].map(doubts), [[Some(ms(10)), None, None]; 2]);
        assert_eq!([55, 70].map(doubts), [[Some(ms(10)), Some(ms(50)), None]; 2]);
    }

    #[test]
    fn a_full_pages_cursor_of_the_parents_sibling_does_not_pass_for_the_parents() {
        let first = history("a", vec![]);
        let sibling = history("b", vec![gap("a", 10, 20)]);
        let niece = history("d", gap("c", 50, 60).after(&[gap("a", 30, 40)]));
        let cursors = [first, sibling].map(|it| it.cursor_from(ms(70)));
        assert_eq!(cursors.map(|it| niece.knows_origin_of(it)), [true, false]);
    }

    #[test]
    fn outside_a_gap_no_whole_microsecond_is_doubted() {
        let third = history("c", gap("b", 50, 60).after(&[gap("a", 10, 20)]));
        let mut moments = (ms(60).0..ms(80).0).step_by(1000);
        assert!(moments.all(|at| third.doubt_of_cursor(Timestamp(at)).is_none()));
    }

    #[test]
    #[should_panic(expected = "plain times are refused")]
    fn known_issue_394_outside_a_gap_no_plain_nanosecond_is_doubted() {
        let second = history("b", vec![gap("a", 10, 20)]);
        let moments = (ms(30).0..ms(31).0).map(Timestamp);
        let doubted = moments.filter_map(|at| second.doubt_of_cursor(at)).count();
        // One has the parent's six digits.
        assert!(doubted <= 1, "{doubted} of a million plain times are refused");
    }

    #[test]
    fn going_back_before_an_earlier_gap_leaves_less_in_common_with_every_ancestor() {
        let unopened = Gap { resumed: Timestamp::MAX, ..gap("a", 10, 0) };
        assert_eq!(gap("b", 5, 60).after(&[unopened]), [gap("a", 5, 60), gap("b", 5, 60)]);
    }

    #[test]
    fn a_blank_clusters_cursor_is_good_until_a_restore() {
        let cursor = History { is_blank: true, ..history("b", vec![]) }.mark().round_up(ms(5));
        assert_eq!(history("b", vec![]).doubt_of_cursor(cursor), None);
        let restored = history("b", vec![gap("a", 10, 20)]);
        assert_eq!(restored.doubt_of_cursor(cursor), Some(ms(1).previous()));
    }
}
