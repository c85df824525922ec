//! Tables for people, and JSON for scripts.

use std::{
    fmt::Display,
    io::{self, Write},
    time::{Duration, SystemTime},
};

use comfy_table::{Table, TableComponent, presets};
use serde::Serialize;
use tally_types::Timestamp;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Output {
    /// Print one line of JSON, with ids, amounts and timestamps as decimal strings
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    /// Prints whichever was asked for. A reader that has stopped reading is no error.
    pub fn print(self, text: impl Display, json: impl Serialize) -> anyhow::Result<()> {
        let shown = match self.json {
            // Metadata is kept as it was sent, which may be with line breaks between its values.
            true => serde_json::to_string(&json)?.replace(['\n', '\r'], " "),
            false => text.to_string(),
        };
        match writeln!(io::stdout(), "{shown}") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }
}

pub fn table<const N: usize>(headings: [&str; N]) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_style(TableComponent::HeaderLines, '─');
    table.set_header(headings);
    table
}

pub fn millis(span: Duration) -> String {
    format!("{:.2} ms", span.as_secs_f64() * 1e3)
}

/// In RFC 3339 form, to the nanosecond, so that `--at` takes it back exactly.
pub fn time(timestamp: Timestamp) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(timestamp.0);
    humantime::format_rfc3339_nanos(time).to_string()
}

pub fn bytes(count: u64) -> String {
    indicatif::HumanBytes(count).to_string()
}
