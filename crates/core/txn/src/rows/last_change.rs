//! Which log entries a row's head rests on.
//!
//! A version is logged some time after it has become certain. Once an intent and the decision to commit it are both
//! durable, any successor will settle it into the same version. It starts above every read that this tenure has served,
//! whatever the clocks say, so it can put no other version below that one. A reader may therefore be shown the version a
//! round of replication before the log has it.

/// The entry that logs a row's last change, and the one that makes all its changes certain. They share a word, since a
/// row has no room for two.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LastChange(u64);

/// The low bits say how many entries earlier the changes are certain, or else a smaller number.
const LEAD_BITS: u32 = 12;
const MAX_LEAD: u64 = (1 << LEAD_BITS) - 1;

impl LastChange {
    /// A change that is certain only once the entry which logs it has committed.
    #[inline]
    pub fn at(entry: u64) -> Self {
        Self(entry.checked_mul(1 << LEAD_BITS).expect("no log is that long"))
    }

    /// A further change, which is `logged_in` one entry and `certain_in` that or an earlier one.
    #[inline]
    pub fn then(self, logged_in: u64, certain_in: u64) -> Self {
        let lead = logged_in - certain_in.max(self.certain_in());
        Self(Self::at(logged_in).0 | lead.min(MAX_LEAD))
    }

    /// The engine has the row's head once it has this entry.
    #[inline]
    pub fn logged_in(self) -> u64 {
        self.0 >> LEAD_BITS
    }

    /// The head may be shown once this entry has committed.
    #[inline]
    pub fn certain_in(self) -> u64 {
        self.logged_in() - (self.0 & MAX_LEAD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_is_never_certain_sooner_than_any_of_its_changes() {
        let entries = |it: LastChange| (it.logged_in(), it.certain_in());
        assert_eq!(entries(LastChange::at(5).then(9, 7)), (9, 7));
        assert_eq!(entries(LastChange::at(8).then(9, 7)), (9, 8));
        assert_eq!(entries(LastChange::at(5).then(9, 7).then(10, 2)), (10, 7));
        assert_eq!(entries(LastChange::at(5).then(1 << 40, 7)), (1 << 40, (1 << 40) - MAX_LEAD));
    }
}
