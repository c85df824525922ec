//! The places in which the cluster has saved backups, as rows of the directory's range. New in format 14.
//!
//! ```text
//! 00 | x | the hash of a place's name    true
//! ```

use std::time::{Duration, Instant};

use tally_backup::PlaceHash;
use tally_client::{Client, Via};
use tally_types::{DIRECTORY_PREFIX, Key, Overload};

use crate::{
    access::{Caller, SaveLimit, Stored, read_row, token_orders::replace},
    proto::Problem,
};

/// What a new place costs a token at one node, and how far it may run ahead. No auditor may fill the directory's range.
const INTERVAL: Duration = Duration::from_secs(60);
const BURST: Duration = Duration::from_secs(6 * 3600);

impl Stored for bool {}

pub struct Places(SaveLimit);

impl Places {
    pub fn new() -> Self {
        Self(SaveLimit::new(INTERVAL, BURST))
    }

    /// Whether the place has been noted. With a caller that has `saved` a backup there, it is noted first.
    pub async fn is_noted(
        &self,
        gateway: &Client,
        place: PlaceHash,
        saved: Option<&Caller>,
    ) -> Result<bool, Problem> {
        let key = Key::concat(&[&[DIRECTORY_PREFIX, b'x'], &place.0]);
        let is_noted: bool = read_row(gateway, key.clone()).await?;
        let Some(caller) = saved.filter(|_| !is_noted) else { return Ok(is_noted) };
        if gateway.format(Via::Route).await?.active < PlaceHash::FIRST_FORMAT {
            return Ok(false);
        }
        if caller.name.as_ref().is_some_and(|token| !self.0.allows(token, Instant::now())) {
            return Err(Problem::overloaded(Overload::WriteRate));
        }
        // Only the same note can be in its way.
        replace(gateway, key, &false, &true).await?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<bool>("backup-place");
    }
}
