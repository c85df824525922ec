//! A tenure's span, in the form that is quickest to test. A transfer tests it about ten times.

use std::ops::Deref;

use tally_types::{Key, Span};

#[derive(Debug)]
pub(crate) struct Bounds {
    span: Span,
    /// The ranks of its ends' keys.
    start: u128,
    end: u128,
}

impl Bounds {
    pub fn new(span: Span) -> Self {
        Self { start: span.start.key.rank(), end: span.end.key.rank(), span }
    }

    /// See [`Span::contains_key`].
    #[inline]
    pub fn contains_key(&self, key: &Key) -> bool {
        let rank = key.rank();
        if rank == self.start || rank == self.end {
            return self.span.contains_key(key);
        }
        self.start < rank && rank < self.end
    }
}

impl Deref for Bounds {
    type Target = Span;

    fn deref(&self) -> &Span {
        &self.span
    }
}
