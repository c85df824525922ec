//! The archived history that a recovered cluster takes over from its ancestors.
//!
//! Each cluster publishes files only under its own name, and no file ever moves. An ancestor may have
//! published more than its survivors' logs name, and may run on. So a recovery notes how far each
//! position was archived, and only the files up to there are inherited.

use serde::{Deserialize, Serialize};
use tally_types::{Span, Timestamp};

use crate::{Frontier, Slice};

/// A cluster that another descends from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    /// Its name.
    pub cluster: String,
    /// How far the history was archived when its heir was made.
    pub frontier: Frontier,
}

/// The ancestors that had archived any of some span, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance(Vec<Ancestor>);

impl Inheritance {
    /// Oldest first.
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.0
    }

    /// The newest moment that the files inherited from one ancestor may have.
    pub fn highest_from(&self, cluster: &str) -> Timestamp {
        let ancestor = self.0.iter().find(|ancestor| ancestor.cluster == cluster);
        ancestor.map_or(Timestamp::ZERO, |ancestor| ancestor.frontier.highest())
    }

    /// Notes how far `span` was archived under the name `parent`.
    pub fn add_parent(&mut self, parent: &str, frontier: &Frontier, span: &Span) {
        let frontier = frontier.within(span);
        if frontier != Frontier::default() {
            self.0.retain(|ancestor| ancestor.cluster != parent);
            self.0.push(Ancestor { cluster: parent.into(), frontier });
        }
    }

    /// Takes in what `other` says of `span`.
    pub fn absorb(&mut self, other: &Self, span: &Span) {
        // A span that one ancestor had archived is archived in every later one, so the lists end alike.
        for Ancestor { cluster, frontier } in other.0.iter().rev() {
            match self.0.iter_mut().find(|own| own.cluster == *cluster) {
                Some(own) => own.frontier.raise_to(frontier, span),
                None => self.0.insert(
                    0,
                    Ancestor { cluster: cluster.clone(), frontier: frontier.within(span) },
                ),
            }
        }
    }

    /// What it says of `span`.
    pub fn within(&self, span: &Span) -> Self {
        let mut clipped = Self::default();
        clipped.absorb(self, span);
        clipped
    }

    /// The pieces of a slice's span, each with whether a file of that slice is inherited there. The
    /// file was published by the ancestor at this place in the list.
    ///
    /// A file is inherited only in part if a range has split since, and just one half's survivors
    /// know of the file. The other half archives its part again.
    pub fn shares(&self, place: usize, slice: &Slice) -> Vec<(Span, bool)> {
        let none = Frontier::default();
        let earlier = self.0[..place].last().map_or(&none, |ancestor| &ancestor.frontier);
        let mut shares = Vec::new();
        for (piece, reached) in self.0[place].frontier.pieces(&slice.span) {
            for (share, began) in earlier.pieces(&piece) {
                shares.push((share, began < slice.through && slice.through <= reached));
            }
        }
        shares
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Key, Position};

    use super::*;

    fn span(start: u8, end: u8) -> Span {
        let [start, end] = [start, end].map(|key| Position::of(Key::new(&[key])));
        Span { start, end }
    }

    fn inheritance(span: &Span, parents: &[(&str, u64)]) -> Inheritance {
        let mut inheritance = Inheritance::default();
        for (parent, through) in parents {
            let mut frontier = Frontier::default();
            frontier.raise(span, Timestamp(*through));
            inheritance.add_parent(parent, &frontier, span);
        }
        inheritance
    }

    #[test]
    fn a_file_is_inherited_where_its_publisher_had_reached_it_and_no_earlier_ancestor_had() {
        let (left, right) = (span(1, 2), span(2, 3));
        let mut whole = inheritance(&left, &[("a", 0), ("b", 30)]);
        whole.absorb(&inheritance(&right, &[("a", 10), ("b", 20), ("b", 20)]), &right);
        assert!(whole.ancestors().iter().map(|it| &it.cluster).eq(["a", "b"]));
        let shares = |place, through| {
            let slice =
                Slice { span: span(1, 3), after: Timestamp::ZERO, through: Timestamp(through) };
            Vec::from_iter(
                whole.shares(place, &slice).into_iter().map(|(_, is_inherited)| is_inherited),
            )
        };
        assert_eq!([10, 20].map(|through| shares(0, through)), [[false, true], [false; 2]]);
        let of_b = [10, 20, 30, 40].map(|through| shares(1, through));
        assert_eq!(of_b, [[true, false], [true; 2], [true, false], [false; 2]]);
    }
}
