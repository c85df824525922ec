//! `tallydb digest`, which needs no cluster.

use std::{
    hash::{BuildHasher, RandomState},
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tally_client::Digest;

use crate::{
    exit::{No, open_input},
    output::Output,
};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Lines that `tallydb feed` printed, in any order
    #[arg(default_value = "/dev/stdin")]
    files: Vec<PathBuf>,
    /// Fail unless the digest is this one
    #[arg(long, value_name = "DIGEST")]
    expect: Option<String>,
    #[command(flatten)]
    output: Output,
}

/// A count-min sketch of one row. The digest's lanes have 16 bits, so 65,536 copies of a line add up to nothing.
/// No feed has a line twice, and it takes about a trillion distinct lines to fill one of these counters.
struct Copies {
    hasher: RandomState,
    counts: Vec<u16>,
}

impl Copies {
    fn new() -> Self {
        Self { hasher: RandomState::new(), counts: vec![0; 1 << 24] }
    }

    fn count(&mut self, line: &[u8]) -> Result<(), No> {
        let place = self.hasher.hash_one(line) as usize % self.counts.len();
        let too_many = || No("a line comes many times, and no feed has any line twice".into());
        self.counts[place] = self.counts[place].checked_add(1).ok_or_else(too_many)?;
        Ok(())
    }
}

pub fn run(Args { files, expect, output }: Args) -> anyhow::Result<()> {
    let (mut digest, mut copies, mut changes) = (Digest::default(), Copies::new(), 0u64);
    for path in files {
        let cannot_read = || format!("cannot read {}", path.display());
        for line in BufReader::new(open_input(&path)?).split(b'\n') {
            let line = line.with_context(cannot_read)?;
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
            if !line.is_empty() {
                copies.count(line)?;
                digest.insert(line);
                changes += 1;
            }
        }
    }
    let digest = digest.to_string();
    output.print(&digest, json!({"digest": digest, "changes": changes}))?;
    let is_expected = expect.is_none_or(|it| it.eq_ignore_ascii_case(&digest));
    ensure!(is_expected, No(format!("these {changes} changes do not have the expected digest")));
    Ok(())
}
