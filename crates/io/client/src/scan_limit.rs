//! How many scans an audit, a feed or a comparison of replicas keeps under way.

use tally_ledger::Error;

/// A limit that halves whenever the cluster has no room for that many.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ScanLimit(pub usize);

impl ScanLimit {
    /// Takes the result of a scan that was one of `at_once`, and says whether to send it again. It may only
    /// have waited too long behind the others.
    pub fn backs_off<T>(&mut self, at_once: usize, result: &Result<T, Error>) -> bool {
        let backs_off = at_once > 1 && matches!(result, Err(Error::Overloaded));
        if backs_off {
            self.0 = self.0.min(at_once / 2);
        }
        backs_off
    }
}
