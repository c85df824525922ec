//! What new books begin with.

use tally_types::{Key, Value};

use crate::{Calendar, backfill::Progress, keys};

/// The rows that `init` gives to books with this calendar, in order of key. Books in UTC get none, and so can be restored into.
pub fn founding_rows(calendar: &Calendar) -> Vec<(Key, Value)> {
    if calendar.is_default() {
        return Vec::new();
    }
    // Blank books would say at their first write that they need no backfill. These are never blank.
    vec![(keys::backfill(), Progress::Unneeded.to_value()), (keys::calendar(), calendar.to_value())]
}
