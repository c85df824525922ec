//! The marker that says what a directory holds.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{self, Path},
};

use tally_storage::{Error, Result};

use crate::io_error;

const MARKER: &str = "FORMAT";
const DRAFT: &str = "FORMAT.new";
/// A directory with only these is empty. Deleting its files leaves the folders of second copies.
const LEFTOVERS: [&str; 3] = [DRAFT, "mirror", "spare"];

/// Checks that `dir` is in `format`, and marks it so if it is missing or empty.
pub fn check_or_mark(dir: &Path, format: &str) -> Result<()> {
    let found = match fs::read(dir.join(MARKER)) {
        Ok(marker) if marker.trim_ascii_end() == format.as_bytes() => return Ok(()),
        Ok(marker) => format!("is marked \"{}\"", marker.trim_ascii_end().escape_ascii()),
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(io_error(error)),
        Err(_) if holds(dir, |name| !LEFTOVERS.contains(&name))? => {
            "holds files but no marker".into()
        }
        Err(_) => return mark(dir, format).map_err(io_error),
    };
    Err(Error::UnknownFormat(format!("{} {found}; expected \"{format}\"", dir.display())))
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
    let mut draft = File::create(dir.join(DRAFT))?;
    writeln!(draft, "{format}")?;
    draft.sync_all()?;
    fs::rename(dir.join(DRAFT), dir.join(MARKER))?;
    // A new directory is durable only once its parent is synced.
    dir.ancestors().take(missing.max(1) + 1).try_for_each(|dir| File::open(dir)?.sync_all())
}
