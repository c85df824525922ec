//! The last line of an export, by which an import knows that it has all the others, unchanged.

use std::io::{self, IsTerminal, Write};

use sha2::{Digest, Sha256};

use super::lines::Added;
use crate::output::escaped_lines;

/// The count and the hash of the lines so far.
#[derive(Default)]
pub struct Seal {
    lines: u64,
    hash: Sha256,
}

impl Seal {
    /// Takes a line without its ending, which an editor or a terminal may change.
    pub fn add(&mut self, line: &str) {
        self.lines += 1;
        self.hash.update(line);
        self.hash.update("\n");
    }

    pub fn into_line(self) -> Added {
        Added::End { lines: self.lines, sha256: hex::encode(self.hash.finalize()) }
    }
}

/// Standard output, with the seal of what has been printed there.
#[derive(Default)]
pub struct SealedOutput(Seal);

impl SealedOutput {
    /// Prints whole lines.
    pub fn print(&mut self, lines: &[u8]) -> io::Result<()> {
        let mut text = String::from_utf8_lossy(lines);
        if io::stdout().is_terminal() {
            text = escaped_lines(&text).into();
        }
        text.lines().for_each(|line| self.0.add(line));
        io::stdout().write_all(text.as_bytes())
    }

    pub fn finish(self) -> io::Result<()> {
        let mut line = Vec::new();
        self.0.into_line().write_line(&mut line);
        io::stdout().write_all(&line)?;
        io::stdout().flush()
    }
}
