//! Chains of backups: a full one, and the layers on it.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tally_types::{Gap, NameHash, Timestamp};

use crate::{
    Error, Progress, Repository, Result, damaged,
    manifest::Manifest,
    part::{Part, sha256},
    repository::PARALLEL_REQUESTS,
};

/// A full backup and its layers, oldest first. Those that a standby has loaded may be [left out](Catalog::above).
pub struct Chain(pub Vec<Arc<Manifest>>);

impl Chain {
    pub fn top(&self) -> &Arc<Manifest> {
        self.0.last().expect("it has a full backup")
    }

    /// The layers that have the collected rows: the last to have them all, and those above it.
    pub fn with_rows(&self) -> &[Arc<Manifest>] {
        &self.0[self.0.iter().rposition(|layer| !layer.rows_continue).unwrap_or(0)..]
    }

    /// The parts that a restore of it reads.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        let history = self.0.iter().flat_map(|layer| &layer.history);
        history.chain(self.with_rows().iter().flat_map(|layer| &layer.rows))
    }

    /// Tells it from any other.
    pub fn id(&self) -> u64 {
        let hashes = String::from_iter(self.0.iter().map(|layer| layer.digest()));
        u64::from_str_radix(&sha256(hashes.as_bytes())[..16], 16).expect("it is hexadecimal")
    }
}

/// The backups that a repository had at one moment. Each manifest is read once, when it is first wanted.
pub struct Catalog<'a> {
    repository: &'a Repository,
    /// Finished or not, newest first.
    pub backups: Vec<Timestamp>,
    manifests: BTreeMap<Timestamp, Option<Arc<Manifest>>>,
    /// Nothing up to here is needed.
    floor: Timestamp,
}

impl<'a> Catalog<'a> {
    pub async fn read(repository: &'a Repository) -> Result<Self> {
        Ok(Self::of(repository, repository.list().await?, Timestamp::ZERO))
    }

    /// For a reader that has the books up to `floor`. Its chains begin with the first layer that goes beyond that.
    pub async fn above(repository: &'a Repository, floor: Timestamp) -> Result<Self> {
        Ok(Self::of(repository, repository.list_from(floor).await?, floor))
    }

    fn of(repository: &'a Repository, backups: Vec<Timestamp>, floor: Timestamp) -> Self {
        Self { repository, backups, manifests: BTreeMap::new(), floor }
    }

    /// A backup's manifest, unless the backup is unfinished or gone. `--follow` makes thousands of
    /// layers, so the further a search has gone, the more of the next older ones it reads ahead.
    pub async fn manifest(&mut self, backup: Timestamp) -> Result<Option<Arc<Manifest>>> {
        if !self.manifests.contains_key(&backup) {
            let older = &self.backups[self.backups.partition_point(|it| *it >= backup)..];
            let ahead = older.iter().copied().take(PARALLEL_REQUESTS.min(self.manifests.len() / 4));
            let mut wanted = Vec::from_iter(ahead.filter(|it| !self.manifests.contains_key(it)));
            wanted.push(backup);
            let read = join_all(wanted.iter().map(|it| self.repository.manifest(*it))).await;
            for (timestamp, manifest) in wanted.into_iter().zip(read) {
                if manifest.is_ok() || timestamp == backup {
                    self.manifests.insert(timestamp, manifest?.map(Arc::new));
                }
            }
        }
        Ok(self.manifests[&backup].clone())
    }

    /// A restore takes the newest backup, so one of other books would hide those that are there. Backups
    /// that are empty have nothing to hide. One whose manifest makes no sense is of other books if it is older than
    /// these. Otherwise it must not stop the backup that is to replace it.
    pub async fn refuse_other_books(&mut self, began: Timestamp) -> Result<()> {
        for timestamp in self.backups.clone() {
            match self.manifest(timestamp).await {
                Ok(Some(it)) if it.began == began && !it.is_empty() => break,
                Ok(Some(it)) if !it.is_empty() => return Err(Error::OtherBooks(timestamp)),
                Err(Error::Damaged { .. } | Error::Format(_)) if timestamp < began => {
                    return Err(Error::OtherBooks(timestamp));
                }
                Ok(_) | Err(Error::Damaged { .. } | Error::Format(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The newest full backup, and the newest layers on it. A layer that was taken while that backup was
    /// under way is newer, but rests on older backups, which the operator may now delete.
    pub async fn newest_chain(&mut self) -> Result<Chain> {
        let mut newer = Vec::new();
        for timestamp in self.backups.clone() {
            match self.manifest(timestamp).await? {
                Some(full) if full.base.is_none() => {
                    let mut on_it = vec![timestamp];
                    for (layer, base) in newer.into_iter().rev() {
                        if on_it.binary_search(&base).is_ok() {
                            on_it.push(layer);
                        }
                    }
                    return self.chain(on_it[on_it.len() - 1]).await;
                }
                Some(layer) => newer.extend(layer.base.map(|base| (timestamp, base))),
                None => {}
            }
        }
        // Layers with no full backup below them say what is missing.
        self.chain(newer.first().ok_or(Error::NoBackup)?.0).await
    }

    /// The chain of the oldest complete backup that reaches `at`. That of a shut cluster may lack transactions
    /// after its cut, so any backup that has them goes first.
    pub async fn covering(&mut self, at: Timestamp) -> Result<Chain> {
        let (backups, mut salvaged) = (self.backups.clone(), None);
        let (later, earlier) = backups.split_at(backups.partition_point(|backup| *backup >= at));
        for &backup in later.iter().rev() {
            let Some(top) = self.manifest_of_the_books(backup).await? else { continue };
            match top.gaps.iter().find(|gap| gap.contains(at)) {
                Some(gap) if gap.resumed == Timestamp::MAX => salvaged = salvaged.or(Some(top)),
                Some(_) if salvaged.is_some() => {}
                _ => return self.chain_under(top).await,
            }
        }
        if let Some(top) = salvaged {
            return self.chain_under(top).await;
        }
        for &backup in earlier {
            if !matches!(self.manifest_of_the_books(backup).await, Ok(None)) {
                return Err(Error::BeyondBackups(backup));
            }
        }
        Err(Error::NoBackup)
    }

    /// A backup's manifest, unless the backup is unfinished, or is an empty one that other books have
    /// [joined](Self::refuse_other_books).
    async fn manifest_of_the_books(&mut self, backup: Timestamp) -> Result<Option<Arc<Manifest>>> {
        let found = self.manifest(backup).await?;
        let Some(empty) = found.as_ref().filter(|it| it.is_empty()) else { return Ok(found) };
        for other in self.backups.clone() {
            if let Some(books) = self.manifest(other).await?.filter(|it| !it.is_empty()) {
                return Ok((books.began == empty.began).then(|| empty.clone()));
            }
        }
        Ok(found)
    }

    /// The chain of the newest backup that may ever have been reported as saved.
    pub async fn last_saved(&mut self, progress: &dyn Progress) -> Result<Chain> {
        for backup in self.backups.clone() {
            if self.manifest(backup).await?.is_none() {
                if self.repository.is_known_unfinished(backup).await? {
                    progress.note(&format!("passing over backup {backup}, which was not finished"));
                    continue;
                }
                // It may have been finished just now.
                self.manifests.remove(&backup);
                self.manifest(backup).await?.ok_or(Error::Unfinished(backup))?;
            }
            if let Some(top) = self.manifest_of_the_books(backup).await? {
                self.refuse_hidden_successor(&top).await?;
                return self.chain_under(top).await;
            }
        }
        Err(Error::NoBackup)
    }

    /// The chain of the newest backup that was finished. It passes over any that is under way, or was when its job died.
    pub async fn last_complete(&mut self) -> Result<Chain> {
        for backup in self.backups.clone() {
            if self.manifest_unless_unfinished(backup).await?.is_some()
                && let Some(top) = self.manifest_of_the_books(backup).await?
            {
                self.refuse_hidden_successor(&top).await?;
                return self.chain_under(top).await;
            }
        }
        Err(Error::NoBackup)
    }

    /// As [`Self::manifest`], but fails if the backup was saved and has lost its manifest since.
    pub async fn manifest_unless_unfinished(
        &mut self,
        backup: Timestamp,
    ) -> Result<Option<Arc<Manifest>>> {
        let found = self.manifest(backup).await?;
        if found.is_some() || !self.repository.looks_saved(backup).await? {
            return Ok(found);
        }
        // It may have been finished just now.
        self.manifests.remove(&backup);
        self.manifest(backup)
            .await?
            .map(Some)
            .ok_or_else(|| damaged(Manifest::name(backup), "is missing"))
    }

    /// A fenced cluster cannot tell whose an unfinished backup is. So its final one can be newer than a backup of
    /// the cluster that took over, and yet have less.
    async fn refuse_hidden_successor(&mut self, top: &Manifest) -> Result<()> {
        let Some(cluster) = top.cluster.as_ref().filter(|_| top.is_final) else { return Ok(()) };
        let leads_on = |gap: &Gap| gap.parent == NameHash::of(cluster) && !top.gaps.contains(gap);
        for backup in self.backups.clone().into_iter().filter(|it| *it < top.timestamp) {
            match self.manifest(backup).await {
                Ok(Some(it)) if it.gaps.iter().any(leads_on) && it.cluster != top.cluster => {
                    return Err(Error::HiddenSuccessor {
                        newest: top.timestamp,
                        successor: backup,
                    });
                }
                Ok(Some(it)) if !it.is_final => break,
                Ok(_) | Err(Error::Damaged { .. } | Error::Format(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub async fn chain(&mut self, top: Timestamp) -> Result<Chain> {
        let top = self.manifest(top).await?.ok_or(Error::Unfinished(top))?;
        self.chain_under(top).await
    }

    /// A backup, which need not be in the repository yet, and those that it is a layer on.
    pub async fn chain_under(&mut self, top: Arc<Manifest>) -> Result<Chain> {
        let mut layers = vec![top];
        while let Manifest { base: Some(base), timestamp, .. } = *layers[layers.len() - 1]
            && base > self.floor
        {
            let below = match self.manifest(base).await? {
                Some(below) => Some(below),
                None => self.full_between(base, timestamp).await?,
            };
            layers.push(below.ok_or_else(|| damaged(Manifest::name(base), "is missing"))?);
        }
        layers.reverse();
        Ok(Chain(layers))
    }

    /// A full backup that was under way when a layer chose its base. Once older backups have been
    /// deleted it stands in for that base, since the two together still have all of the history.
    async fn full_between(
        &mut self,
        base: Timestamp,
        layer: Timestamp,
    ) -> Result<Option<Arc<Manifest>>> {
        for timestamp in self.backups.clone().into_iter().filter(|it| base < *it && *it < layer) {
            if let Some(full) = self.manifest(timestamp).await?.filter(|it| it.base.is_none()) {
                return Ok(Some(full));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Silent;

    impl Progress for Silent {
        fn begin(&self, _: &'static str, _: u64) {}
        fn advance(&self, _: u64, _: u64) {}
    }

    /// A full backup, which is empty if its `checksum` is zero.
    fn backup(timestamp: u64, began: u64, checksum: u64) -> Manifest {
        let (timestamp, began) = (Timestamp(timestamp), Timestamp(began));
        let (cluster, gaps, base, last_write, history, rows, rows_since, rows_continue) =
            Default::default();
        Manifest {
            format: tally_types::FORMATS.newest,
            timestamp,
            cluster,
            began,
            gaps,
            base,
            checksum,
            last_write,
            history,
            rows,
            rows_since,
            rows_continue,
            is_final: false,
            tokens: None,
        }
    }

    /// The backup that a restore takes.
    async fn chosen(backups: &[Manifest], at: Option<u64>) -> Result<u64> {
        let place = tempfile::tempdir().unwrap();
        let repository = Repository::open(place.path().to_str().unwrap())?;
        for backup in backups {
            repository.write(&Manifest::name(backup.timestamp), backup.encode()).await?;
        }
        let mut catalog = Catalog::read(&repository).await?;
        let chain = match at {
            Some(at) => catalog.covering(Timestamp(at)).await?,
            None => catalog.last_saved(&Silent).await?,
        };
        Ok(chain.top().timestamp.0)
    }

    #[tokio::test]
    async fn no_empty_backup_of_another_cluster_hides_the_books() {
        let place = [backup(20, 10, 0), backup(30, 1, 7), backup(40, 10, 0)];
        for at in [None, Some(5), Some(15)] {
            assert_eq!(chosen(&place, at).await.unwrap(), 30, "{at:?}");
        }
        assert!(matches!(chosen(&place, Some(35)).await, Err(Error::BeyondBackups(Timestamp(30)))));
        assert_eq!(chosen(&place[..1], None).await.unwrap(), 20);
        assert_eq!(chosen(&[backup(20, 1, 0), backup(30, 1, 7)], Some(15)).await.unwrap(), 20);
    }

    #[tokio::test]
    async fn a_folder_that_has_become_a_file_is_not_passed_over() {
        let (place, older) = (tempfile::tempdir().unwrap(), backup(20, 1, 7));
        let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
        repository.write(&Manifest::name(older.timestamp), older.encode()).await.unwrap();
        for (file, is_refused) in [("notes.txt", false), ("1", false), ("30", true)] {
            std::fs::write(place.path().join(file), "").unwrap();
            let newest = Catalog::read(&repository).await.unwrap().last_saved(&Silent).await;
            assert_eq!(newest.is_err(), is_refused, "{file}");
        }
    }

    #[tokio::test]
    async fn a_shut_clusters_backup_is_the_last_choice_after_its_cut() {
        let gap = Gap {
            intact_through: Timestamp(10),
            resumed: Timestamp::MAX,
            parent: NameHash::of("old"),
        };
        let place = [Manifest { gaps: vec![gap], ..backup(20, 1, 7) }, backup(30, 1, 8)];
        assert_eq!(chosen(&place, Some(15)).await.unwrap(), 30);
        assert_eq!(chosen(&place, Some(10)).await.unwrap(), 20);
        assert_eq!(chosen(&place[..1], Some(15)).await.unwrap(), 20);
    }
}
