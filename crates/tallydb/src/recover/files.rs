//! The files that an operator carries between the steps of a recovery.
//!
//! Each is JSON. What the next step reads is one field, in the encoding of messages and under a
//! checksum, so that a file which was cut short or edited is refused. The others are for people.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_server::recover::{BoundPlan, Inspected};
use tally_types::wire;

/// The path that stands for standard input or output.
pub const STANDARD: &str = "-";

/// The contents of one kind of file.
pub trait Contents: Serialize + DeserializeOwned {
    /// The command that writes it.
    const COMMAND: &str;

    fn cluster(&self) -> &str;
}

impl Contents for Inspected {
    const COMMAND: &str = "recover inspect";

    fn cluster(&self) -> &str {
        &self.inspection.cluster
    }
}

impl Contents for BoundPlan {
    const COMMAND: &str = "recover plan";

    fn cluster(&self) -> &str {
        &self.plan.cluster
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    written_by: String,
    release: String,
    cluster: String,
    crc32: u32,
    #[serde(with = "hex")]
    contents: Vec<u8>,
}

/// Replaces a file all at once. Only its owner can read it, since it has unfinished transactions.
pub fn write<T: Contents>(path: &Path, contents: &T) -> anyhow::Result<()> {
    let bytes = wire::encode(contents);
    let envelope = Envelope {
        written_by: T::COMMAND.into(),
        release: crate::release().into(),
        cluster: contents.cluster().into(),
        crc32: crc32fast::hash(&bytes),
        contents: bytes,
    };
    let text = serde_json::to_string_pretty(&envelope)?;
    let write = || {
        if path == STANDARD {
            return writeln!(io::stdout(), "{text}");
        }
        let temporary = path.with_added_extension("new");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&temporary)?;
        writeln!(file, "{text}")?;
        file.sync_all()?;
        fs::rename(temporary, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn read<T: Contents>(path: &Path) -> anyhow::Result<T> {
    let read = || {
        let damaged = format!("it is not a whole file from `tallydb {}`", T::COMMAND);
        let text = if path == STANDARD {
            io::read_to_string(io::stdin())?
        } else {
            fs::read_to_string(path)?
        };
        let Envelope { written_by, release, cluster, crc32, contents } =
            serde_json::from_str(&text).context(damaged.clone())?;
        ensure!(written_by == T::COMMAND, "it is from `{written_by}`, and not `{}`", T::COMMAND);
        ensure!(
            release == crate::release(),
            "it is from release {release}; use one for every step"
        );
        ensure!(crc32fast::hash(&contents) == crc32, damaged);
        let contents = wire::decode::<T>(&contents).ok();
        contents.filter(|it| it.cluster() == cluster).context(damaged)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
