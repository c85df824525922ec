//! The marker that says what a directory holds.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{self, Path},
};

use tally_storage::{Error, Result};

use crate::io_error;

const MARKER: &str = "FORMAT";
/// The same, in case that is damaged. It overrules a marker that names a format only if the two are of
/// one length, as damage leaves them. Whoever changes a directory's format must change this first.
const COPY: &str = "FORMAT.copy";
const DRAFT: &str = "FORMAT.new";
/// Deleting a directory's files leaves these folders of second copies.
const LEFTOVERS: [&str; 2] = ["mirror", "spare"];

/// Checks that `dir` is in `format`, and marks it so if it is missing or empty.
pub fn check_or_mark(dir: &Path, format: &str) -> Result<()> {
    refuse_another(dir, format)?;
    let is_right = |marker: &io::Result<Vec<u8>>| marker.as_ref().is_ok_and(|it| names(it, format));
    let [marker, copy] = [MARKER, COPY].map(|name| fs::read(dir.join(name)));
    let lost = || Error::Corrupt(format!("{} has lost what its marker said", dir.display()));
    let is_content = |name: &str| name != DRAFT && !LEFTOVERS.contains(&name);
    let is_second_copy = |name: &str| name == COPY || LEFTOVERS.contains(&name);
    let found = match marker {
        _ if is_right(&marker) && is_right(&copy) => return Ok(()),
        _ if is_right(&marker) || is_right(&copy) => {
            return mark(dir, format).map_err(io_error);
        }
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(io_error(error)),
        _ if copy.as_deref().is_ok_and(is_format) => describe(&copy.unwrap_or_default()),
        Ok(_) => return Err(lost()),
        // Only a store has these beside its own files.
        Err(_) if holds(dir, is_content)? && holds(dir, is_second_copy)? => return Err(lost()),
        Err(_) if holds(dir, is_content)? => "holds files but no marker".into(),
        Err(_) => return clear(dir).and_then(|()| mark(dir, format)).map_err(io_error),
    };
    Err(mismatch(dir, &found, format))
}

/// Fails if `dir` is marked with another format. It changes nothing.
pub fn refuse_another(dir: &Path, format: &str) -> Result<()> {
    let [marker, copy] = [MARKER, COPY].map(|name| fs::read(dir.join(name)).unwrap_or_default());
    let is_damaged = names(&copy, format) && marker.len() == copy.len();
    if is_format(&marker) && !names(&marker, format) && !is_damaged {
        return Err(mismatch(dir, &describe(&marker), format));
    }
    Ok(())
}

/// Whether the marker or its copy names `format`.
pub fn is_marked(dir: &Path, format: &str) -> bool {
    [MARKER, COPY].iter().any(|name| fs::read(dir.join(name)).is_ok_and(|it| names(&it, format)))
}

fn names(marker: &[u8], format: &str) -> bool {
    marker.trim_ascii_end() == format.as_bytes()
}

fn describe(marker: &[u8]) -> String {
    format!("is marked \"{}\"", marker.trim_ascii_end().escape_ascii())
}

pub fn mismatch(dir: &Path, found: &str, format: &str) -> Error {
    Error::UnknownFormat(format!("{} {found}; expected \"{format}\"", dir.display()))
}

/// Whether some release could have written this marker. A flipped bit in its number passes too.
fn is_format(marker: &[u8]) -> bool {
    let words: Vec<_> = str::from_utf8(marker).unwrap_or_default().split_whitespace().collect();
    matches!(words[..], ["tallydb", "log" | "engine", number] if number.parse::<u64>().is_ok())
}

/// Nothing is brought back into a directory that has been emptied.
fn clear(dir: &Path) -> io::Result<()> {
    for folder in LEFTOVERS.map(|name| dir.join(name)) {
        if folder.try_exists()? {
            fs::remove_dir_all(folder)?;
        }
    }
    Ok(())
}

/// Whether `dir` has a file with such a name.
pub fn holds(dir: &Path, wanted: impl Fn(&str) -> bool) -> Result<bool> {
    match fs::read_dir(dir) {
        Ok(files) => {
            let files = files.collect::<io::Result<Vec<_>>>().map_err(io_error)?;
            Ok(files.iter().any(|file| wanted(&file.file_name().to_string_lossy())))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(io_error(error)),
    }
}

fn mark(dir: &Path, format: &str) -> io::Result<()> {
    let dir = path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|dir| !dir.exists()).count();
    fs::create_dir_all(&dir)?;
    for name in [MARKER, COPY] {
        let mut draft = File::create(dir.join(DRAFT))?;
        writeln!(draft, "{format}")?;
        draft.sync_all()?;
        fs::rename(dir.join(DRAFT), dir.join(name))?;
    }
    // A new directory is durable only once its parent is synced.
    dir.ancestors().take(missing.max(1) + 1).try_for_each(|dir| File::open(dir)?.sync_all())
}
