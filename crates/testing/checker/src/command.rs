//! `tallydb check`.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};

use crate::{Promise, check_file, read_file};

/// Checks a recorded history against every promise
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A history, as `tallydb bench --history` writes
    history: PathBuf,
    /// A directory with room for twice the history [default: the system's temporary directory]
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// Check nothing, and print each event as a line of JSON, in no set order
    #[arg(long, conflicts_with_all = ["json", "scratch"])]
    print: bool,
}

/// Prints the verdict, and fails unless the history passed.
pub fn run(args: Args) -> anyhow::Result<()> {
    if args.print {
        return print(&args.history)
            .with_context(|| format!("cannot print {}", args.history.display()));
    }
    let scratch = args.scratch.unwrap_or_else(std::env::temp_dir);
    let report = File::open(&args.history)
        .and_then(|file| check_file(&file, &scratch))
        .with_context(|| format!("cannot check {}", args.history.display()))?;
    if args.json {
        let broken = Promise::ALL.into_iter().filter(|promise| report.broken(*promise) > 0);
        let verdict = serde_json::json!({
            "passed": report.passed(),
            "counts": report.counts,
            "broken": broken.collect::<Vec<_>>(),
            "violations": report.violations.iter().map(ToString::to_string).collect::<Vec<_>>(),
        });
        println!("{verdict}");
    } else {
        println!("{report}");
    }
    ensure!(report.passed(), "the history did not pass");
    Ok(())
}

fn print(history: &Path) -> io::Result<()> {
    let (mut out, mut written) = (BufWriter::new(io::stdout().lock()), Ok(()));
    read_file(&File::open(history)?, |event| {
        if written.is_ok() {
            written = writeln!(out, "{}", serde_json::json!(event));
        }
    })?;
    written.and_then(|()| out.flush())
}
