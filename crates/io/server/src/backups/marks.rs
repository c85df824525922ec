//! The two high-water marks that the cluster keeps for backups, as rows of the directory's range.
//!
//! ```text
//! 00 | x    the moment of the newest complete backup
//! 00 | y    how many parts a restore has loaded
//! ```

use tally_client::{Client, Error};
use tally_types::{DIRECTORY_PREFIX, Key};

use crate::access::{self, read_row, token_orders::replace};

/// What a row holds: whose mark it is, and the mark.
type Stored = (u64, u64);

impl access::Stored for Stored {}

pub struct Mark {
    row: u8,
    owner: u64,
    /// A smaller rise is not stored. The row's versions are kept for good.
    min_step: u64,
}

impl Mark {
    /// It rises once a minute at most, so that no auditor can fill the directory's range.
    pub const NEWEST_BACKUP: Self = Self { row: b'x', owner: 0, min_step: 60_000_000_000 };

    pub fn loaded_parts(restore: u64) -> Self {
        Self { row: b'y', owner: restore, min_step: 1 }
    }

    /// Raises the mark to `value`, and returns where it then stands.
    pub async fn raise(&self, gateway: &Client, value: u64) -> Result<u64, Error> {
        let key = Key::new(&[DIRECTORY_PREFIX, self.row]);
        loop {
            let stored @ (owner, mark): Stored = read_row(gateway, key.clone()).await?;
            let mark = if owner == self.owner { mark } else { 0 };
            if value.saturating_sub(mark) < self.min_step {
                return Ok(mark);
            }
            if replace(gateway, key.clone(), &stored, &(self.owner, value)).await? {
                return Ok(value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Stored>("backup-mark");
    }
}
