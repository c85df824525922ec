//! Telling a place that has lost its backups from a new one. A share that is not mounted looks like either.

use super::{Kind, Series};
use crate::{Error, Result, catalog::Catalog, task::PlaceHash};

impl Series<'_> {
    /// Fails if the `catalog` ends before the last backup that this command saved, or is empty though an earlier command has
    /// saved backups at this URL.
    pub(super) async fn refuse_emptied(&self, catalog: &Catalog) -> Result<()> {
        let newest = catalog.newest();
        if let Kind::Following { last_saved: Some(last) } = self.kind {
            return if newest < Some(last) { Err(Error::PlaceIsAway(last)) } else { Ok(()) };
        }
        // A recovered cluster has no notes.
        if newest.is_some() || self.repository.may_be_empty || self.cut.is_some() {
            return Ok(());
        }
        if self.nodes.format(&self.client).await? < PlaceHash::FIRST_FORMAT {
            return Ok(());
        }
        for &name in &self.repository.names {
            match self.nodes.is_place_noted(name).await {
                Ok(false) => {}
                Ok(true) => return Err(Error::PlaceEmptied),
                Err(error) if error.is_passing() => return Err(Error::PlaceUnknown),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Fails unless a folder that has just been claimed lies beside the backups that the series began with. From then on the
    /// claim shows that the place is the same.
    pub(super) async fn refuse_vanished(&self) -> Result<()> {
        let Some(seen) = self.newest_seen else { return Ok(()) };
        let is_there = self.repository.list_from(seen).await?.contains(&seen);
        if is_there { Ok(()) } else { Err(Error::PlaceIsAway(seen)) }
    }

    /// Has the cluster note the place, in which a backup of this format has been saved.
    pub(super) async fn note_place(&mut self, format: u8) {
        if self.is_place_noted || format < PlaceHash::FIRST_FORMAT || self.cut.is_some() {
            return;
        }
        self.is_place_noted = true;
        for &name in &self.repository.names {
            match self.nodes.note_place(name).await {
                Ok(is_noted) => self.is_place_noted &= is_noted,
                Err(error) => {
                    self.is_place_noted = false;
                    let risk = "so a later backup would not notice if it became empty";
                    let warning = format!("warning: the place was not noted, {risk}: {error}");
                    return self.progress.note(&warning);
                }
            }
        }
    }
}
