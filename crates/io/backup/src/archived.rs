//! History that a backup names in the cluster's archive, rather than copy it again.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_archive::{list_history, parse_name, read_history};
use tally_types::{Item, Timestamp};

use crate::{
    Progress, Repository, Result, damaged,
    part::{Items, item_of},
};

/// Says that a part is a file in an archive, of which an interval of time counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    /// Where the archive was when the backup was taken.
    pub url: String,
    pub after: Timestamp,
    pub through: Timestamp,
}

impl Archived {
    /// The names of the files that may hold this interval. Only the files count that the cluster has
    /// `named`, since the folder may have others: from another history under the same name.
    pub async fn files(
        &self,
        repository: &Repository,
        cluster: &str,
        named: &BTreeSet<u64>,
        progress: &dyn Progress,
    ) -> Result<Vec<String>> {
        let mut names = list_history(&repository.archive_of(self)?, cluster, self.after).await?;
        names.retain(|name, is_published| {
            let Some((through, id)) = parse_name(name) else { return false };
            // A later file may be about to be named.
            if !named.contains(&id) && *is_published && through <= self.through {
                progress.note(&format!(
                    "warning: {name} is no file of this cluster's, but other programs will read it"
                ));
            }
            named.contains(&id)
        });
        Ok(names.into_keys().map(String::from).collect())
    }

    /// No item that counts in the file of this name is later than this.
    pub fn end_of(&self, name: &str) -> Timestamp {
        parse_name(&name.into()).map_or(self.through, |(end, _)| end.min(self.through))
    }

    /// The items of a file that count.
    pub fn items(&self, name: String, file: Bytes) -> Result<Items> {
        let Self { after, through, .. } = *self;
        let unreadable = move || damaged(&name, "is unreadable");
        let changes = read_history(file).map_err(|_| unreadable())?;
        let counts = move |item: &Item| after < item.timestamp() && item.timestamp() <= through;
        Ok(Box::new(changes.filter_map(move |change| match change {
            Ok(change) => item_of(change).filter(counts).map(Ok),
            Err(_) => Some(Err(unreadable())),
        })))
    }
}
