//! The file in the runtime directory that holds an inspection's nonce.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
};

use anyhow::Context;

use crate::{Config, boot_token::prepare_runtime_dir, data_dir::DataDir};

/// The nonce of one copy of a store's files. A clone of the volume would find it too, if it were mounted
/// on the same machine, but only one of the two can use it up.
pub struct NonceFile(PathBuf);

impl NonceFile {
    pub fn of(config: &Config, dir: &DataDir) -> anyhow::Result<Self> {
        let runtime_dir = config.runtime_dir();
        prepare_runtime_dir(&runtime_dir).with_context(|| {
            format!("cannot use {}; give another --runtime-dir", runtime_dir.display())
        })?;
        let copy = crc32fast::hash(dir.store_fingerprint()?.as_bytes());
        Ok(Self(runtime_dir.join(format!("node{}-{copy:08x}.nonce", config.id))))
    }

    pub fn read(&self) -> io::Result<Option<u128>> {
        match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(bytes?.try_into().ok().map(u128::from_le_bytes)),
        }
    }

    /// A second inspection keeps the nonce, so that it spoils no plan that was made from the first.
    pub fn read_or_draw(&self) -> io::Result<u128> {
        if let Some(nonce) = self.read()? {
            return Ok(nonce);
        }
        let nonce: u128 = rand::random();
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&self.0)?;
        file.write_all(&nonce.to_le_bytes()).map(|()| nonce)
    }

    pub fn remove(self) -> io::Result<()> {
        fs::remove_file(self.0)
    }
}
