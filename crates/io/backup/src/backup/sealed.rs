//! The backups of a cluster that is fenced.

use std::sync::Arc;

use tally_types::Timestamp;

use super::{Kind, Series};
use crate::{Error, Result, catalog::Catalog, manifest::Manifest};

impl Series<'_> {
    /// Notes that every range's fence is sealed at this moment. Only a scan that salvages gets past that.
    pub fn note_seal(&mut self, at: Timestamp) {
        (self.sealed_at, self.client) = (Some(at), self.client.salvaging());
    }

    /// Fails if the last layer shows that a recovery left the cluster behind its fence: nothing has been written since.
    pub fn refuse_unmended_loss(&self) -> Result<()> {
        let top = self.base.as_ref().map(|base| &base.top).filter(|_| self.is_recovered);
        match top.zip(self.books.gaps.last()) {
            Some((top, gap)) if top.written_through() < gap.resumed => {
                Err(Error::RaisedWithLoss(gap.intact_through))
            }
            _ => Ok(()),
        }
    }

    /// The final backup that a sealed cluster has left there already. It adds no other, since it cannot tell whether
    /// an unfinished one is its successor's.
    pub(super) async fn saved_final(&self) -> Result<Option<Arc<Manifest>>> {
        let Some(sealed_at) = self.sealed_at else { return Ok(None) };
        let catalog = Catalog::since(self.repository, sealed_at.next()).await?;
        catalog.refuse_unreadable(sealed_at)?;
        let line = catalog.line_to(&Manifest::of_next(&self.books));
        let Some(saved) = line.0.last().filter(|it| it.is_final && it.is_of(&self.books)) else {
            return Ok(None);
        };
        // Whoever is told of a new full backup may delete the older ones, on which this one rests.
        if self.kind == Kind::Full {
            return Err(Error::FinalIsThere(saved.timestamp));
        }
        self.check_place(saved).await.map(|_| Some(saved.clone()))
    }
}
