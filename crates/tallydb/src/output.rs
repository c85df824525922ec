//! Tables for people, and JSON for scripts. Stored text is whatever a client sent, so nothing is
//! printed that a terminal would take for a command.

use std::{
    fmt::{self, Display},
    io::{self, Write},
    time::{Duration, SystemTime},
};

use comfy_table::{TableComponent, presets};
use serde::Serialize;
use tally_types::Timestamp;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Output {
    /// Print one line of JSON, with ids, amounts and timestamps as decimal strings
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    /// Prints whichever was asked for.
    pub fn print(self, text: impl Display, json: impl Serialize) -> anyhow::Result<()> {
        let shown = match self.json {
            // Metadata is kept as it was sent, which may be with line breaks between its values.
            true => escaped(serde_json::to_string(&json)?.replace(['\n', '\r', '\t'], " ")),
            false => escaped_lines(text),
        };
        print_verbatim(&shown)
    }
}

/// Prints text that is safe as it is. A reader that has stopped reading is no error.
pub fn print_verbatim(text: &str) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Text on one line, with JSON's escapes for the characters that move the cursor or reorder a line.
pub fn escaped(text: impl Display) -> String {
    let mut shown = String::new();
    for character in text.to_string().chars() {
        let reorders = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || reorders {
            shown += &format!("\\u{:04x}", u32::from(character));
        } else {
            shown.push(character);
        }
    }
    shown
}

/// As [`escaped`], for text whose line breaks are our own.
pub fn escaped_lines(text: impl Display) -> String {
    Vec::from_iter(text.to_string().split('\n').map(escaped)).join("\n")
}

/// A table whose cells are [`escaped`], so that none can pass for a row.
pub struct Table(comfy_table::Table);

impl Table {
    pub fn add_row(&mut self, cells: impl IntoIterator<Item: Display>) {
        self.0.add_row(cells.into_iter().map(escaped));
    }

    pub fn add_rows(&mut self, rows: impl IntoIterator<Item: IntoIterator<Item: Display>>) {
        rows.into_iter().for_each(|row| self.add_row(row));
    }
}

impl Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

pub fn table<const N: usize>(headings: [&str; N]) -> Table {
    let mut table = comfy_table::Table::new();
    table.load_preset(presets::NOTHING).set_style(TableComponent::HeaderLines, '─');
    table.set_header(headings);
    Table(table)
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
