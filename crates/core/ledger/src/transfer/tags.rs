//! What [tags](crate::Tag) add to a transfer's transaction.

use tally_types::{Action, Expect, Op, Timestamp};

use super::Transfer;
use crate::{Invalid, Tag, Tagged, tag};

impl Transfer {
    /// Gives it up to [`MAX_TAGS`](crate::MAX_TAGS) distinct tags. Like metadata, they are no part of its identity. The
    /// captures of a hold have the hold's.
    pub fn with_tags(mut self, tags: Vec<Tag>) -> Result<Self, Invalid> {
        tag::check(&tags)?;
        if tags != self.tags() {
            self.extras.get_or_insert_default().options.tags = tags;
        }
        Ok(self)
    }

    /// Its tags, in the order that they were given.
    pub fn tags(&self) -> &[Tag] {
        self.extras.as_ref().map_or(&[], |extras| &extras.options.tags)
    }

    /// The operations that add it to a `list` of each of its tags. Only the `deadline` can refuse them.
    pub(crate) fn tagging(&self, list: Tagged, deadline: Timestamp) -> impl Iterator<Item = Op> {
        self.tags().iter().map(move |tag| Op {
            key: tag.key(list),
            expect: Expect::Anything,
            action: Action::AddBefore { delta: 1, deadline },
        })
    }
}
