//! The backups in a place, and the choice among them.
//!
//! **A backup is saved, or chosen by default, only if it [contains](Manifest::contains) every other in its place.** If
//! none does, the histories there have forked, and the operator chooses. Nothing here goes by which is newest.
//!
//! The one exception is a cluster that runs on beside a copy of itself. It [keeps its place](Catalog::admit), so that the fork shows.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use tally_types::{Contents, Timestamp};
use tokio::time::sleep;

use crate::{
    BucketError, Error, Progress, Repository, Result,
    chain::{Chain, Line},
    claim::Folder,
    damaged,
    lineage::Origin,
    manifest::Manifest,
    repository::PARALLEL_REQUESTS,
};

/// How long a reader waits for the layers that `backup --follow` may have under way, and how often it looks.
const UNDER_WAY_TIMEOUT: Duration = Duration::from_secs(10);
const UNDER_WAY_POLL: Duration = Duration::from_millis(100);

/// The backups that a repository had at one moment.
#[derive(Default)]
pub struct Catalog {
    saved: BTreeMap<Timestamp, Arc<Manifest>>,
    /// Those that a standby does not choose, though a later layer may rest on one.
    salvages: BTreeMap<Timestamp, Arc<Manifest>>,
    unreadable: BTreeMap<Timestamp, Error>,
    /// The folders that have no manifest.
    unfinished: BTreeSet<Timestamp>,
    /// No chain needs anything up to here.
    floor: Timestamp,
}

/// Whether to wait for a layer that may be under way, to see that it has not lost its manifest.
#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    Waits,
    None,
}

/// For a look whose notes nobody needs.
struct Silent;

impl Progress for Silent {
    fn begin(&self, _: &'static str, _: u64) {}
    fn advance(&self, _: u64, _: u64) {}
}

/// No backup up to this moment has anything that a standby needs, whose first range has these contents.
pub fn floor(first: Contents) -> Timestamp {
    first.stage().filter(|stage| stage.reload.is_none()).map_or(Timestamp::ZERO, |it| it.checked)
}

impl Catalog {
    pub async fn read(repository: &Repository) -> Result<Self> {
        Self::of(repository, repository.list().await?).await
    }

    /// Only the backups from `first` on.
    pub async fn since(repository: &Repository, first: Timestamp) -> Result<Self> {
        Self::of(repository, repository.list_from(first).await?).await
    }

    async fn of(repository: &Repository, backups: Vec<Timestamp>) -> Result<Self> {
        let read = stream::iter(backups).map(async |it| (it, repository.manifest(it).await));
        let (mut read, mut catalog) = (read.buffer_unordered(PARALLEL_REQUESTS), Self::default());
        while let Some((backup, found)) = read.next().await {
            match found {
                Ok(Some(manifest)) => _ = catalog.saved.insert(backup, manifest.into()),
                Ok(None) => _ = catalog.unfinished.insert(backup),
                Err(error) if is_of_one_file(repository, &error) => {
                    catalog.unreadable.insert(backup, error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(catalog)
    }

    /// For a standby whose first range has these contents. It chooses no salvage, and its chains begin with the
    /// first layer that it lacks.
    pub fn for_standby(self, first: Contents) -> Self {
        let (salvages, saved) = self.saved.into_iter().partition(|(_, it)| it.is_salvage());
        Self { saved, salvages, floor: floor(first), ..self }
    }

    /// A backup's manifest, unless the backup is unfinished or gone.
    pub fn manifest(&self, backup: Timestamp) -> Result<Option<&Arc<Manifest>>> {
        match self.unreadable.get(&backup) {
            Some(error) => Err(unreadable(backup, error)),
            None => Ok(self.saved.get(&backup).or(self.salvages.get(&backup))),
        }
    }

    /// The newest backup that has a manifest, whether or not that can be read.
    pub fn newest(&self) -> Option<Timestamp> {
        self.saved.keys().next_back().max(self.unreadable.keys().next_back()).copied()
    }

    /// The newest backup of this cluster.
    pub fn newest_of(&self, cluster: &str) -> Option<&Arc<Manifest>> {
        self.saved.values().rfind(|it| it.cluster.as_deref().unwrap_or_default() == cluster)
    }

    /// The unfinished backups that no full one has made obsolete, newest first.
    pub fn unfinished_since_full(&self) -> impl Iterator<Item = Timestamp> {
        let full = self.saved.values().rfind(|it| it.base.is_none()).map(|it| it.timestamp);
        self.unfinished.iter().rev().copied().take_while(move |it| Some(*it) > full)
    }

    /// Fails if a later manifest than this moment cannot be read.
    pub fn refuse_unreadable(&self, after: Timestamp) -> Result<()> {
        let newest = self.unreadable.last_key_value().filter(|(backup, _)| **backup > after);
        newest.map_or(Ok(()), |(backup, error)| Err(unreadable(*backup, error)))
    }

    /// The backup that contains all others, or else the oldest that has all of their writes up to `at`. A backup's own
    /// moment chooses that backup.
    pub fn choose(&self, at: Option<Timestamp>) -> Result<&Arc<Manifest>> {
        if let Some(named) = at.and_then(|at| self.saved.get(&at)) {
            return Ok(named);
        }
        // A cluster that is still empty may have backed up to the place of the books that it is about to restore.
        let filled = self.saved.values().filter(|it| !it.is_empty());
        let books = BTreeSet::from_iter(filled.map(|it| it.began));
        let all = self.saved.values().filter(|it| books.is_empty() || books.contains(&it.began));
        let candidates = match at {
            Some(at) => Vec::from_iter(all.clone().filter(|it| it.timestamp >= at)),
            None => Vec::from_iter(all.clone().rev()),
        };
        let (mut tried, mut fork) = (BTreeSet::new(), None);
        for top in candidates.into_iter().filter(|it| tried.insert((&it.cluster, it.began))) {
            match self.lacked_by(top, at).first() {
                Some(other) => _ = fork.get_or_insert((top.timestamp, other.timestamp)),
                None => return Ok(top),
            }
        }
        if let Some((one, other)) = fork {
            return Err(Error::Forked(one, other));
        }
        self.refuse_unreadable(at.map_or(Timestamp::ZERO, Timestamp::previous))?;
        Err(all.map(|it| it.timestamp).max().map_or(Error::NoBackup, Error::BeyondBackups))
    }

    /// Fails unless a cluster's `next` backup will contain all that are there.
    ///
    /// A cluster that has backups there need not contain a descendant's, if it is unfenced and has `written` since that left it.
    /// Nothing tells a successor from a rehearsal, and a refusal would leave the rehearsal to be chosen. Returns the newest such backup.
    pub fn admit(&self, next: &Manifest, written: Option<Timestamp>) -> Result<Option<Timestamp>> {
        let written = written.filter(|_| self.saved.values().any(|it| it.has_history_of(next)));
        let lacked = self.lacked_by(next, None);
        match lacked.iter().find(|it| !written.is_some_and(|at| it.left_before(next, at))) {
            Some(other) if other.began == next.began => {
                return Err(Error::WouldHide(other.timestamp));
            }
            Some(other) => return Err(Error::OtherBooks(other.timestamp)),
            None => {}
        }
        // A manifest that makes no sense is of other books if it is older than these. Otherwise it must not stop the
        // backup that is to replace it.
        let filled = self.saved.values().rfind(|it| !it.is_empty()).map(|it| it.timestamp);
        for (&backup, error) in self.unreadable.iter().filter(|it| Some(*it.0) > filled) {
            match unreadable(backup, error) {
                error @ Error::Unreadable(..) => return Err(error),
                _ if backup < next.began => return Err(Error::OtherBooks(backup)),
                _ => {}
            }
        }
        Ok(lacked.first().map(|it| it.timestamp))
    }

    /// The backups that may have a write which `top` lacks, newest first. With `at`, only the writes up to that moment count, and
    /// only the backups that reach it or that have gone on from `top`.
    fn lacked_by(&self, top: &Manifest, at: Option<Timestamp>) -> Vec<&Arc<Manifest>> {
        let all = self.saved.values().rev();
        // A layer on a backup of another history was saved only because their checksums agreed. That proves more than
        // a recovery's gap does, which may begin before the last write that it kept.
        let mut contained = vec![top];
        for layer in iter::once(top).chain(all.clone().map(|it| &**it)) {
            if let Some(base) = layer.base.and_then(|base| self.saved.get(&base))
                && !layer.has_history_of(base)
                && contained.iter().any(|it| it.contains(layer, Timestamp::MAX))
            {
                contained.push(base);
            }
        }
        let counts = |other: &&Arc<Manifest>| {
            at.is_none_or(|at| other.timestamp >= at || other.contains(top, Timestamp::MAX))
        };
        let at = at.unwrap_or(Timestamp::MAX);
        all.filter(counts)
            .filter(|other| !contained.iter().any(|it| it.contains(other, at)))
            .collect()
    }

    /// Why the backup `top`, which contains all that can be read, may yet lack something that was saved there.
    pub async fn doubts(
        &self,
        repository: &Repository,
        top: &Manifest,
        patience: Patience,
        progress: &dyn Progress,
    ) -> Result<Vec<String>> {
        let moments = (top.timestamp, top.successors_come_after());
        let doubts = self.doubts_after(repository, moments, patience, progress).await?;
        Ok(doubts.into_iter().map(|(_, why)| why).collect())
    }

    /// The same for the backup `top`, whose successors come `after` a moment, with the folder of each doubt.
    async fn doubts_after(
        &self,
        repository: &Repository,
        (top, after): (Timestamp, Timestamp),
        patience: Patience,
        progress: &dyn Progress,
    ) -> Result<Vec<(Timestamp, String)>> {
        let mut doubts = Vec::new();
        for (&backup, error) in &self.unreadable {
            let error = unreadable(backup, error);
            if backup > after {
                doubts.push((backup, error.to_string()));
            } else {
                progress.note(&format!("warning: an older backup cannot be compared: {error}"));
            }
        }
        for &backup in self.salvages.keys().filter(|it| **it > top) {
            let why =
                format!("backup {backup} is of a shut cluster, so only a plain restore takes it");
            doubts.push((backup, why));
        }
        let began = Instant::now();
        for &backup in self.unfinished.iter().filter(|it| **it > after) {
            let is_later = backup > top;
            let may_wait = is_later && patience == Patience::Waits;
            let mut folder = repository.look_into(backup).await?;
            while may_wait
                && folder == (Folder::Claimed { is_follower: true })
                && began.elapsed() < UNDER_WAY_TIMEOUT
            {
                sleep(UNDER_WAY_POLL).await;
                folder = repository.look_into(backup).await?;
            }
            match folder {
                Folder::NotSaved => {
                    progress.note(&format!("passing over backup {backup}, which was not finished"));
                }
                // Any try at a final backup that was killed leaves such a folder.
                Folder::Claimed { .. } if !is_later => {}
                Folder::Claimed { .. } | Folder::Unclaimed => {
                    doubts.push((backup, Error::Unfinished(backup).to_string()));
                }
            }
        }
        Ok(doubts)
    }

    /// What is left of the `origin` of books as of a moment, beside all else that is in the place. They are not final if
    /// another cluster has gone on from them, or may have.
    pub async fn confirm(
        &self,
        repository: &Repository,
        at: Timestamp,
        mut origin: Origin,
    ) -> Result<Origin> {
        let mut last_shared = self.successor_opened(&origin).map(Timestamp::previous);
        if origin.is_final {
            let after = self.saved.get(&at).map_or(at, |it| it.successors_come_after());
            let doubts = self.doubts_after(repository, (at, after), Patience::None, &Silent);
            // A standby knows the backup that it has loaded, whatever has become of its manifest.
            if doubts.await?.iter().any(|(backup, _)| *backup != at) {
                last_shared = last_shared.into_iter().chain([after]).min();
            }
        }
        origin.is_final &= last_shared.is_none();
        let earlier = last_shared.filter(|it| *it < at);
        origin.unmended_from = origin.unmended_from.into_iter().chain(earlier).min();
        Ok(origin)
    }

    /// When the first cluster opened that has gone on from the one of this `origin`, and has a backup here.
    fn successor_opened(&self, origin: &Origin) -> Option<Timestamp> {
        self.saved.values().chain(self.salvages.values()).filter_map(|it| origin.left_by(it)).min()
    }

    /// Whether other tokens than those of a cluster's `newest` backup were saved since: by a successor, or in a manifest
    /// that is now missing or cannot be read.
    pub async fn outdates(&self, repository: &Repository, newest: &Manifest) -> Result<bool> {
        let (at, after) = (newest.timestamp, newest.successors_come_after());
        for &backup in self.unfinished.iter().filter(|it| **it > after) {
            let is_lost = match repository.look_into(backup).await? {
                Folder::NotSaved => false,
                // Most disasters leave one. Where claims are deleted, its backup was never complete.
                Folder::Claimed { .. } => backup > at && repository.keeps_claim(at).await?,
                Folder::Unclaimed => true,
            };
            if is_lost {
                return Ok(true);
            }
        }
        let has_successor = self.successor_opened(&newest.origin(at)).is_some();
        Ok(has_successor || self.refuse_unreadable(after).is_err())
    }

    /// The backups on the way to `top`, which need not be in the repository yet.
    pub fn line_to(&self, top: &Manifest) -> Line {
        Line(self.saved.values().filter(|it| top.follows(it)).cloned().collect())
    }

    /// A backup, which need not be in the repository yet, and those that it is a layer on.
    pub fn chain_under(&self, top: &Arc<Manifest>) -> Result<Chain> {
        let mut layers = vec![top.clone()];
        while let Some(layer) = layers.last()
            && let Some(base) = layer.base.filter(|base| *base > self.floor)
        {
            let below = self.manifest(base)?.or_else(|| self.full_between(base, layer));
            layers.push(below.ok_or_else(|| damaged(Manifest::name(base), "is missing"))?.clone());
        }
        layers.reverse();
        Ok(Chain(layers))
    }

    /// A full backup that was under way when a layer chose its base. Once older backups have been
    /// deleted it stands in for that base, since the two together still have all of the history.
    fn full_between(&self, base: Timestamp, layer: &Manifest) -> Option<&Arc<Manifest>> {
        let mut between = self.saved.range(base..layer.timestamp).map(|(_, it)| it);
        between.rfind(|it| it.base.is_none() && layer.follows(it))
    }
}

/// Whether a failure to read a manifest says nothing of the rest of the store, so that a backup which does not need
/// it may still be used. A bucket's other failures have been retried for minutes.
fn is_of_one_file(repository: &Repository, error: &Error) -> bool {
    repository.bucket.directory.is_some()
        || matches!(
            error,
            Error::Damaged { .. }
                | Error::Format(_)
                | Error::Bucket(BucketError::Store(object_store::Error::PermissionDenied { .. }))
        )
}

/// The error of a manifest that could not be read, once more.
fn unreadable(backup: Timestamp, error: &Error) -> Error {
    match error {
        Error::Damaged { file, problem } => damaged(file, problem),
        Error::Format(format) => Error::Format(*format),
        other => Error::Unreadable(backup, other.to_string()),
    }
}
