//! The files that a recovered cluster [inherits](Inheritance). It only ever reads its ancestors' folders.
//!
//! Its own folder has two lists, each written once. Nodes know their files' names and digests, and need
//! only the ancestors' folders to look in. Other programs and backups need the list of files.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, path::Path};
use tally_storage::Inheritance;
use tally_types::{Span, Timestamp};

use crate::{
    Bucket, Error, Result, SENSELESS,
    file::{clip, read_slice},
    names::{self, HISTORY, STRAYS, folder, moved_to, parse_name},
};

/// Lists the ancestors' folders, newest first.
const ANCESTORS: &str = "ancestors.txt";
/// Lists the inherited files, each by its path in the bucket.
const INHERITED: &str = "inherited.txt";
/// The folder with copies of the inherited parts of files that are not inherited whole.
const PARTS: &str = "parts";
const PARALLEL_FILES: usize = 4;

fn list_name(folder: &Path, list: &str) -> Path {
    Path::from(format!("{folder}/{list}"))
}

async fn read_list(bucket: &Bucket, folder: &Path, list: &str) -> Result<Option<Vec<Path>>> {
    let name = list_name(folder, list);
    let Some(bytes) = bucket.get(&name).await? else { return Ok(None) };
    let damaged = || Error::Inherited(name, Box::new(SENSELESS));
    parse_list(&bytes, list).map(Some).ok_or_else(damaged)
}

/// The paths in a list, unless [`write_list`] cannot have written it.
fn parse_list(bytes: &[u8], list: &str) -> Option<Vec<Path>> {
    let text = str::from_utf8(bytes).ok().filter(|it| it.is_empty() || it.ends_with('\n'))?;
    let paths: Vec<_> = text.lines().map(|line| Path::parse(line).ok()).collect::<Option<_>>()?;
    let is_sound = match list {
        ANCESTORS => !paths.is_empty() && paths.iter().all(|path| path.parts().count() == 1),
        _ => paths.iter().all(|path| parse_name(path).is_some()),
    };
    is_sound.then_some(paths)
}

async fn write_list(bucket: &Bucket, folder: &Path, list: &str, paths: &[Path]) -> Result<()> {
    let text = String::from_iter(paths.iter().map(|path| format!("{path}\n")));
    bucket.put(&list_name(folder, list), text.into()).await
}

/// The folders of a cluster's ancestors, if its own folder names any.
pub(crate) async fn ancestors(bucket: &Bucket, folder: &Path) -> Result<Option<Vec<Path>>> {
    read_list(bucket, folder, ANCESTORS).await
}

/// Writes a recovered cluster's two lists, unless they are there and make sense. Any number of nodes may
/// do that at once, since an ancestor adds no file below its frontier, and so all write the same.
pub async fn record_inheritance(
    bucket: &Bucket,
    cluster: &str,
    inheritance: &Inheritance,
) -> Result<()> {
    let own = folder(cluster);
    let folders = Vec::from_iter(inheritance.ancestors().iter().map(|it| folder(&it.cluster)));
    let is_sound = async |list| {
        let bytes = bucket.get(&list_name(&own, list)).await?;
        Result::Ok(bytes.is_some_and(|bytes| parse_list(&bytes, list).is_some()))
    };
    let (has_ancestors, has_files) = (is_sound(ANCESTORS).await?, is_sound(INHERITED).await?);
    // Writing would make the folder in a directory that is not mounted, or at a wrong URL.
    if !(has_ancestors && has_files || has_any_file(bucket, &folders).await?) {
        return Err(Error::NoAncestor);
    }
    if !has_ancestors {
        let newest_first = Vec::from_iter(folders.iter().rev().cloned());
        write_list(bucket, &own, ANCESTORS, &newest_first).await?;
    }
    if has_files {
        return Ok(());
    }
    let mut inherited = Vec::new();
    for (place, folder) in folders.iter().enumerate() {
        let bequest = Bequest::new(bucket, &own, inheritance, place);
        let files = stream::iter(names::list(bucket, folder, HISTORY, Timestamp::ZERO).await?);
        let taken = files.map(|file| bequest.take(file)).buffer_unordered(PARALLEL_FILES);
        inherited.extend(taken.try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    inherited.sort();
    write_list(bucket, &own, INHERITED, &inherited).await
}

async fn has_any_file(bucket: &Bucket, folders: &[Path]) -> Result<bool> {
    for folder in folders {
        if !bucket.files(folder, None).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What one ancestor leaves.
struct Bequest<'a> {
    bucket: &'a Bucket,
    heir: &'a Path,
    inheritance: &'a Inheritance,
    /// The ancestor's place in `inheritance`.
    place: usize,
    /// A file that ends above the first of these and by the second is inherited whole, whatever its span.
    /// One that ends above the third is not inherited.
    bounds: [Timestamp; 3],
}

impl<'a> Bequest<'a> {
    fn new(bucket: &'a Bucket, heir: &'a Path, inheritance: &'a Inheritance, place: usize) -> Self {
        let (earlier, frontier) =
            (inheritance.ancestors()[..place].last(), &inheritance.ancestors()[place].frontier);
        let began = earlier.map_or(Timestamp::ZERO, |ancestor| ancestor.frontier.highest());
        let lowest = frontier.pieces(&Span::of_schemas()).into_iter().map(|(_, time)| time).min();
        let bounds = [began, lowest.unwrap_or_default(), frontier.highest()];
        Self { bucket, heir, inheritance, place, bounds }
    }

    /// The file that has the inherited history of one of the ancestor's, if any of that is inherited.
    async fn take(&self, file: ObjectMeta) -> Result<Option<Path>> {
        let name @ (through, _) = parse_name(&file.location).expect("it was listed by its name");
        let [began, lowest, highest] = self.bounds;
        if through > highest {
            return Ok(None);
        }
        if began < through && through <= lowest {
            return Ok(Some(file.location));
        }
        let unreadable = |error| Error::Inherited(file.location.clone(), Box::new(error));
        let slice = read_slice(self.bucket, &file).await.map_err(unreadable)?;
        let mut shares = self.inheritance.shares(self.place, &slice);
        if shares.iter().all(|(_, is_inherited)| *is_inherited) {
            return Ok(Some(file.location));
        }
        shares.retain(|(_, is_inherited)| *is_inherited);
        if shares.is_empty() {
            return Ok(None);
        }
        let whole = self.bucket.get(&file.location).await?.ok_or(Error::Damaged("it has gone"));
        let spans = Vec::from_iter(shares.into_iter().map(|(span, _)| span));
        let Some(part) = whole.and_then(|it| clip(&it, &spans)).map_err(unreadable)? else {
            return Ok(None);
        };
        let copy = names::name(self.heir, PARTS, name);
        self.bucket.put(&copy, part).await?;
        Ok(Some(copy))
    }
}

/// The names of the files that may have a cluster's history after a timestamp, each with whether it is
/// in the cluster's own `history/`. [`locate`](crate::locate) finds those that are among the strays.
pub async fn list_history(
    bucket: &Bucket,
    cluster: &str,
    after: Timestamp,
) -> Result<BTreeMap<Path, bool>> {
    let own = folder(cluster);
    let published = names::list(bucket, &own, HISTORY, after).await?;
    let mut files = BTreeMap::from_iter(published.into_iter().map(|file| (file.location, true)));
    let mut folders = vec![own.clone()];
    if let Some(ancestors) = ancestors(bucket, &own).await? {
        let inherited = read_list(bucket, &own, INHERITED).await?.ok_or(Error::Unlisted)?;
        let is_later = |name: &Path| parse_name(name).is_some_and(|(through, _)| through > after);
        files.extend(inherited.into_iter().filter(is_later).map(|name| (name, false)));
        folders.extend(ancestors);
    }
    let mut found = BTreeSet::from_iter(files.keys().map(parse_name));
    for folder in folders {
        for stray in names::list(bucket, &folder, STRAYS, after).await? {
            if found.insert(parse_name(&stray.location)) {
                files.insert(moved_to(HISTORY, &stray.location), false);
            }
        }
    }
    Ok(files)
}
