//! What a bucket does for itself in a directory.
//!
//! The library leaves out of a listing whatever it cannot `stat`, and takes a link to a volume that is not
//! mounted for a missing file. Here only what is known not to exist is absent, and all else is an error.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use object_store::{ObjectMeta, PutPayload, path::Path as Name};

/// The names of all in a directory, since damage or a bad copy can turn a folder into a file. It looks into none of them.
pub fn folders(directory: &Path) -> io::Result<Vec<String>> {
    let entries = entries(directory)?;
    Ok(entries.iter().map(|entry| entry.file_name().to_string_lossy().into()).collect())
}

/// The files at any depth under those of a folder's entries whose names are `first` or later.
pub fn files(root: &Path, folder: &Name, first: &str) -> io::Result<Vec<ObjectMeta>> {
    let mut found = Vec::new();
    for entry in entries(&root.join(folder.as_ref()))? {
        let name = entry.file_name().to_string_lossy().into_owned();
        if *name < *first || is_partial(&name) {
            continue;
        }
        let Some(metadata) = metadata(&entry.path())? else { continue };
        let location = Name::parse(format!("{folder}/{name}")).map_err(io::Error::other)?;
        if metadata.is_dir() {
            found.extend(files(root, &location, "")?);
        } else {
            let (last_modified, size) = (metadata.modified()?.into(), metadata.len());
            found.push(ObjectMeta { location, last_modified, size, e_tag: None, version: None });
        }
    }
    Ok(found)
}

fn entries(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    match fs::read_dir(directory).and_then(Iterator::collect) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            refuse_broken_links(directory).map(|()| Vec::new())
        }
        entries => entries.map_err(|error| unreadable(directory, error)),
    }
}

fn metadata(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            refuse_broken_links(path).map(|()| None)
        }
        found => found.map(Some).map_err(|error| unreadable(path, error)),
    }
}

/// Fails if a file that the library did not find may exist all the same.
pub fn confirm_absent(file: &Path) -> io::Result<()> {
    match metadata(file)? {
        Some(found) if found.is_dir() => Err(unreadable(file, "it is a directory")),
        _ => Ok(()),
    }
}

/// Fails if a path was not found because a symbolic link on the way leads nowhere.
fn refuse_broken_links(path: &Path) -> io::Result<()> {
    for start in path.ancestors() {
        match fs::symlink_metadata(start) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(unreadable(start, error)),
            Ok(found) if found.is_symlink() && !fs::exists(start)? => {
                return Err(unreadable(start, "it is a link that leads nowhere"));
            }
            Ok(_) => break,
        }
    }
    Ok(())
}

fn unreadable(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("cannot read {}: {cause}", path.display()))
}

/// Whether [`write_whole`] has yet to give this file its name.
fn is_partial(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

/// Gives a file its name only once its bytes are on disk, so that a loss of power leaves all of it or
/// none. The library renames first.
pub fn write_whole(file: &Path, contents: &PutPayload) -> io::Result<()> {
    let folder = file.parent().unwrap_or(file);
    fs::create_dir_all(folder)?;
    let place = folder.canonicalize()?;
    let mut number = 0;
    let (partial, mut handle) = loop {
        number += 1;
        let mut partial = file.as_os_str().to_owned();
        partial.push(format!("#{number}"));
        match fs::File::create_new(&partial) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            created => break (partial, created?),
        }
    };
    let written = contents
        .iter()
        .try_for_each(|piece| handle.write_all(piece))
        .and_then(|()| handle.sync_all());
    // A sync takes long, and the caller may have checked where the path leads.
    let rename = |()| match folder.canonicalize()? == place {
        true => fs::rename(&partial, file),
        false => Err(io::Error::other(format!("{} was moved", folder.display()))),
    };
    written.and_then(rename).inspect_err(|_| {
        let _ = fs::remove_file(&partial);
    })
}

/// Gets rid of `..` in the part of a path that exists, since the library refuses it.
pub fn resolve(path: PathBuf) -> PathBuf {
    let mut real = path.ancestors().filter_map(|start| {
        Some(
            start
                .canonicalize()
                .ok()?
                .components()
                .chain(path.strip_prefix(start).ok()?.components())
                .collect(),
        )
    });
    real.next().unwrap_or_else(|| path.clone())
}
