//! The backups of a cluster whose fence is sealed.

use std::sync::Arc;

use tally_types::Timestamp;

use super::{Kind, Series};
use crate::{Error, Result, chain::Catalog, manifest::Manifest};

impl Series<'_> {
    /// Notes that every range's fence is sealed at this moment. Only a scan that salvages gets past that.
    pub fn note_seal(&mut self, at: Timestamp) {
        (self.sealed_at, self.client) = (Some(at), self.client.salvaging());
    }

    /// The final backup that a sealed cluster has left there already. A restore takes
    /// the newest backup, so such a cluster must add none once its successor may be using the place.
    pub(super) async fn saved_final(&self) -> Result<Option<Arc<Manifest>>> {
        let Some(sealed_at) = self.sealed_at else { return Ok(None) };
        let (mut catalog, mut saved) = (Catalog::read(self.repository).await?, None);
        for backup in catalog.backups.clone().into_iter().take_while(|it| *it > sealed_at) {
            match catalog.manifest_unless_unfinished(backup).await? {
                Some(it) if !it.is_of(&self.books) => return Err(Error::Superseded(backup)),
                found => saved = saved.or(found),
            }
        }
        let Some(saved) = saved.filter(|it| it.is_final) else { return Ok(None) };
        // Whoever is told of a new full backup may delete the older ones, on which this one rests.
        if self.kind == Kind::Full {
            return Err(Error::FinalIsThere(saved.timestamp));
        }
        self.check_files(&saved).await.map(|_| Some(saved))
    }
}
