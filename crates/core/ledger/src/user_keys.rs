//! Users' own keys, and general transactions on them, as a schema on the key-value core.
//!
//! The technique is optimistic concurrency control (Kung and Robinson, [On Optimistic Methods for
//! Concurrency Control][occ], 1981), on multi-versioned rows (MVCC). A transaction reads at one
//! timestamp, its *snapshot*, and takes no locks. A [`TransactionBuilder`] gathers the read set,
//! the write set and at most one transfer. [`TransactionBuilder::finish`] turns those into a
//! [`Commit`]: one idempotent request, which takes effect only if nothing in the read set has
//! changed since the snapshot. Scanned ranges are part of the read set, which rules out phantoms.
//!
//! The paper validates a transaction against the write sets of other transactions. Here each row
//! validates itself when it is prepared, and scanned ranges are read again at the commit timestamp.
//! No node keeps anything for a transaction that has yet to commit, so a client that goes away
//! blocks nobody.
//!
//! [`keys`] has the layout. A server validates what clients have built with [`admit()`].
//!
//! Left out: reading balances as part of a transaction, holds within a transaction, and reverse
//! scans.
//!
//! [occ]: https://doi.org/10.1145/319566.319567

mod admit;
mod builder;
mod commit;
pub mod keys;

pub use admit::admit;
pub use builder::TransactionBuilder;
pub(crate) use commit::keys_written;
pub use commit::{Commit, Ending, may_have_written};
pub use keys::KeyRange;

/// The longest key, in bytes.
pub const MAX_KEY_BYTES: usize = 256;
/// The longest value, in bytes.
pub const MAX_VALUE_BYTES: usize = 64 << 10;
/// The most keys that one transaction can get or write. Those that it only scans do not count.
pub const MAX_KEYS: usize = 4096;
/// The most bytes that a transaction's keys and their new values can take together.
pub const MAX_TRANSACTION_BYTES: usize = 1 << 20;
/// The most separate ranges that one transaction can scan.
pub const MAX_SCANS: usize = 64;
