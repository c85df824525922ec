//! History that a backup names in the cluster's archive, rather than copy it again.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tally_archive::{Bucket, list_history, locate, parse_name, read_history};
use tally_storage::Change;
use tally_types::{Item, Timestamp};

use crate::{
    Progress, Result, cluster,
    manifest::{Part, damaged},
};

/// Each file takes some hundred megabytes while it is decoded.
const PARALLEL_FILES: usize = 2;

/// Says that a part is a file in an archive, of which an interval of time counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archived {
    /// Where the archive was when the backup was taken.
    pub url: String,
    pub after: Timestamp,
    pub through: Timestamp,
}

impl Archived {
    /// The parts that hold this interval, and the checksum of their items. Reading each file once
    /// is what shows that it is whole. Only the files count that the cluster has `named`, since the
    /// folder may have others: from another history under the same name.
    pub async fn parts(
        &self,
        cluster: &str,
        named: &BTreeSet<u64>,
        progress: &dyn Progress,
    ) -> Result<(Vec<Part>, u64)> {
        let bucket = Bucket::open(&self.url)?;
        let mut names = list_history(&bucket, cluster, self.after).await?;
        names.retain(|name, is_published| {
            let Some((through, id)) = parse_name(name) else { return false };
            // A later file may be about to be named.
            if !named.contains(&id) && *is_published && through <= self.through {
                progress.found_stray(name.as_ref());
            }
            named.contains(&id)
        });
        progress.begin("checking the archive", names.len() as u64);
        let check = async |name: object_store::path::Path| {
            let bytes = bucket.get(&locate(&bucket, &name).await?).await?;
            let bytes = bytes.ok_or_else(|| damaged(&name, "is missing"))?;
            let items = self.items(name.as_ref(), bytes.clone())?;
            let mut part = Part::of(name.to_string(), &items, &bytes);
            part.archived = Some(self.clone());
            progress.advance(1, 0);
            Result::Ok((part, cluster::checksum_of(&items)))
        };
        let checked = stream::iter(names.into_keys()).map(check).buffered(PARALLEL_FILES);
        let (mut parts, sums): (Vec<_>, Vec<_>) = checked.try_collect().await?;
        parts.retain(|part| part.items > 0);
        Ok((parts, sums.into_iter().fold(0, u64::wrapping_add)))
    }

    /// The items of a file that count.
    pub fn items(&self, name: &str, file: bytes::Bytes) -> Result<Vec<Item>> {
        let counts = |time| self.after < time && time <= self.through;
        let item = |change| match change {
            Change::Version(key, it) if counts(it.head.written) => Some(Item::Version(key, it)),
            Change::Record(key, it) if counts(it.timestamp) => Some(Item::Record(key, it)),
            _ => None,
        };
        let changes = read_history(file).or(Err(damaged(name, "is unreadable")))?;
        Ok(changes.into_iter().filter_map(item).collect())
    }
}
