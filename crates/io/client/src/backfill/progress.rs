//! Reads how far the scan has got, as far as that can be believed.
//!
//! The row of progress is in one range, and what the scan wrote is in others. So progress that was stored in
//! a [gap](tally_types::Gap) may speak of pointers and corrections that a recovery has lost.

use std::time::Duration;

use tally_ledger::{Error, keys, pointer::backfill::Progress};
use tally_types::{Position, Response, When};

use super::Backfill;
use crate::{Cluster, Via};

struct Stored {
    progress: Option<Progress>,
    is_from_gap: bool,
}

impl Backfill {
    /// Has the scan begin again if its progress is from a gap.
    pub(super) async fn read_progress(&self) -> Result<Option<Progress>, Error> {
        // Any other progress stays true, so a stale read may let requests pass. That needs no majority of the row's range.
        let stale = self.read_stored(When::Within(Duration::MAX), Via::RouteBriefly).await;
        if let Ok(Stored { progress: Some(progress), is_from_gap: false }) = stale
            && progress.covers_all()
            && !self.0.done.initialized()
        {
            return Ok(Some(progress));
        }
        let Stored { progress, is_from_gap } = self.read_stored(When::Now, Via::Route).await?;
        if !is_from_gap {
            return Ok(progress);
        }
        // If this is refused, another node has done the same.
        let first = Progress::first();
        self.call(first.replacing(progress.as_ref())).await?;
        Ok(Some(first))
    }

    async fn read_stored(&self, when: When, via: Via) -> Result<Stored, Error> {
        let client = &self.0.client;
        let response = client.cluster.call(Progress::request(when), via).await?;
        let Response::Row { head, .. } = &response else { return Err(Error::Unintelligible) };
        let history = client.history_from(Position::of(keys::backfill()), via);
        let is_from_gap = head.row.is_some() && history.await?.gap_at(head.written).is_some();
        Ok(Stored { progress: Progress::from_response(response)?, is_from_gap })
    }
}
