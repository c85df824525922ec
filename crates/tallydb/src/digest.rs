//! `tallydb digest`, which needs no cluster.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tally_client::Digest;

use crate::{exit::No, output::Output};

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

pub fn run(Args { files, expect, output }: Args) -> anyhow::Result<()> {
    let (mut digest, mut changes) = (Digest::default(), 0u64);
    for path in files {
        let cannot_read = || format!("cannot read {}", path.display());
        for line in BufReader::new(File::open(&path).with_context(cannot_read)?).lines() {
            let line = line.with_context(cannot_read)?;
            let line = line.trim_start_matches('\u{feff}').trim();
            if !line.is_empty() {
                digest.insert(line.as_bytes());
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
