//! Where a cluster's files are in the bucket.

use chrono::{DateTime, NaiveDate};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use tally_types::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Bucket, Result};

/// The folder that other programs read.
pub const HISTORY: &str = "history";
/// Where a published file is still found, and other programs do not look. Release 0.1.0 moved the
/// files here that a rollback had forgotten, and an operator may.
pub const STRAYS: &str = "strays";

/// A cluster's folder. A name that has to be made plain gets a hash too, so that no two names share one.
pub fn folder(cluster: &str) -> Path {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
    if cluster.chars().all(is_plain) {
        return Path::from(cluster);
    }
    let plain = cluster.replace(|it| !is_plain(it), "_");
    Path::from(format!("{plain}.{:016x}", xxh3_64(cluster.as_bytes())))
}

/// The name of a file in one place of a cluster's folder.
pub fn name(folder: &Path, place: &str, (through, id): (Timestamp, u64)) -> Path {
    let date = date(through);
    Path::from(format!("{folder}/{place}/date={date}/{through}-{id:016x}.parquet"))
}

/// The end of a published file's slice, and the file's id.
pub fn parse_name(name: &Path) -> Option<(Timestamp, u64)> {
    let (through, id) = name.filename()?.strip_suffix(".parquet")?.split_once('-')?;
    Some((Timestamp(through.parse().ok()?), u64::from_str_radix(id, 16).ok()?))
}

fn date(time: Timestamp) -> NaiveDate {
    DateTime::from_timestamp_nanos(time.0 as i64).date_naive()
}

/// The files in one place of a cluster's folder that may have history after a timestamp.
pub async fn list(
    bucket: &Bucket,
    folder: &Path,
    place: &str,
    after: Timestamp,
) -> Result<Vec<ObjectMeta>> {
    let prefix = Path::from(format!("{folder}/{place}"));
    let mut files = bucket.files(&prefix, Some(&format!("date={}", date(after)))).await?;
    files.retain(|file| {
        parse_name(&file.location)
            .is_some_and(|it| it.0 > after && name(folder, place, it) == file.location)
    });
    Ok(files)
}

/// The same file's name in another place of its cluster's folder.
pub fn moved_to(place: &str, name: &Path) -> Path {
    let parts = name.parts().enumerate();
    parts.map(|(depth, part)| if depth == 1 { place.into() } else { part }).collect()
}

/// Where the file of this name is, if it is under that name or among the strays.
pub async fn find(bucket: &Bucket, name: &Path) -> Result<Option<Path>> {
    for place in [name.clone(), moved_to(STRAYS, name)] {
        if bucket.unless_absent(&place, bucket.store.head(&place).await).await?.is_some() {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

/// Where a published file is: under its name, unless it is among the strays.
pub async fn locate(bucket: &Bucket, name: &Path) -> Result<Path> {
    Ok(find(bucket, name).await?.unwrap_or_else(|| name.clone()))
}
