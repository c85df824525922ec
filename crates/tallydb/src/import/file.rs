//! Reading a file of changes, line by line.

use std::{
    borrow::Cow,
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek},
    sync::Arc,
    time::SystemTime,
};

use serde::{Deserialize, de::IgnoredAny};
use tally_client::{AtomicBatch, Calendar, Invalid, Timestamp};
use tally_ledger::{MAX_LEGS, imported::Decline, pointer::Pointer};
use tally_types::{Key, Outcome, Value, wire};

use super::line::{Line, Write};
use crate::export::lines::{Added, Sent};

/// About three times the longest line that the feed can print.
const MAX_LINE_BYTES: usize = 1 << 20;
/// A transaction has at most one record for each leg.
const MAX_TOGETHER: usize = MAX_LEGS;
/// An outcome can nest, so a longer one could exhaust the stack.
const MAX_OUTCOME_BYTES: usize = 512;

pub struct ChangeFile {
    /// The calendar in which its dates are placed.
    pub calendar: Arc<Calendar>,
    reader: BufReader<File>,
    text: Vec<u8>,
    /// The lines and the bytes that have been read.
    number: u64,
    offset: u64,
    /// Whether a line has been read that only a cluster prints.
    is_of_other_books: bool,
    /// Its length and its time of change, when it was opened.
    version: (u64, SystemTime),
}

impl ChangeFile {
    /// A pipe can be read only once, so it is copied to a temporary file.
    pub fn new(mut file: File) -> io::Result<Self> {
        if !file.metadata()?.is_file() {
            let mut copy = tempfile::tempfile()?;
            io::copy(&mut file, &mut copy)?;
            copy.rewind()?;
            file = copy;
        }
        Ok(Self {
            calendar: Arc::default(),
            version: version(&file)?,
            reader: BufReader::new(file),
            text: Vec::new(),
            number: 0,
            offset: 0,
            is_of_other_books: false,
        })
    }

    pub fn rewind(&mut self) -> io::Result<()> {
        (self.number, self.offset) = (0, 0);
        self.reader.rewind()
    }

    /// The number of the line that was last read.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Whether the lines so far are of a feed or an export, and were not written by hand.
    pub fn is_of_other_books(&self) -> bool {
        self.is_of_other_books
    }

    /// Whether it has been written to since it was opened.
    pub fn has_changed(&self) -> io::Result<bool> {
        Ok(version(self.reader.get_ref())? != self.version)
    }

    /// The next change, batch or decline, or what is wrong with the line that was last read.
    pub fn next_line(&mut self) -> io::Result<Option<Result<Line, String>>> {
        let (mut parts, mut count, mut sent) = (Parts::default(), None, None);
        while parts.len() < count.unwrap_or(1) {
            let is_begun = count.is_some() || sent.is_some();
            let text = match self.next_text()? {
                None if is_begun => return Ok(Some(Err("is missing: the file ends early".into()))),
                None => return Ok(None),
                Some(Err(problem)) => return Ok(Some(Err(problem.into()))),
                Some(Ok(text)) => text,
            };
            let head = serde_json::from_str::<Head>(&text).unwrap_or_default();
            self.is_of_other_books |=
                head.timestamp.is_some() || matches!(&*head.kind, "export" | "record" | "end");
            let read = added(&head.kind, &text).and_then(|added| match added {
                None => parts.add_change(
                    self.number,
                    &text,
                    sent.take().unwrap_or_default(),
                    &self.calendar,
                ),
                Some(_) if sent.is_some() => Err("must be the change of the request above".into()),
                Some(Added::Request(request)) => {
                    sent = Some(request);
                    Ok(())
                }
                Some(Added::Together { count: given @ 2..=MAX_TOGETHER }) if !is_begun => {
                    count = Some(given);
                    Ok(())
                }
                Some(Added::Together { .. }) => Err("count: cannot be so here".into()),
                Some(Added::Export { .. } | Added::End { .. }) => Ok(()),
                Some(Added::Record { key, outcome, memo }) => {
                    parts.add_record(&key, &outcome, &memo)
                }
            });
            if let Err(problem) = read {
                // The parser was given only this line.
                return Ok(Some(Err(problem.replace(" line 1 col", " col"))));
            }
        }
        Ok(Some(parts.join(self.number).map_err(|it| it.to_string())))
    }

    /// The next line that is not blank, or what is wrong with it.
    pub fn next_text(&mut self) -> io::Result<Option<Result<String, &'static str>>> {
        loop {
            self.text.clear();
            let mut bounded = self.reader.by_ref().take(MAX_LINE_BYTES as u64);
            let length = bounded.read_until(b'\n', &mut self.text)?;
            (self.number, self.offset) = (self.number + 1, self.offset + length as u64);
            let text =
                str::from_utf8(&self.text).map(|it| it.trim_start_matches('\u{feff}').trim());
            return Ok(Some(match text {
                _ if length == 0 => return Ok(None),
                _ if length == MAX_LINE_BYTES && !self.text.ends_with(b"\n") => {
                    self.reader.skip_until(b'\n')?;
                    Err("is longer than 1 MiB")
                }
                Err(_) => Err("is not UTF-8; save the file in that encoding"),
                Ok("") => continue,
                Ok(text) if text.contains("}\r{") => {
                    Err("has CR between its lines, and needs LF or CRLF")
                }
                Ok(text) if !text.starts_with('{') || !text.ends_with('}') => {
                    Err("must be one whole JSON object")
                }
                Ok(text) => Ok(text.into()),
            }));
        }
    }
}

fn version(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

#[derive(Default, Deserialize)]
struct Head<'a> {
    #[serde(borrow)]
    kind: Cow<'a, str>,
    timestamp: Option<IgnoredAny>,
}

/// Reads a line, if it is of a kind that an export adds.
fn added(kind: &str, text: &str) -> Result<Option<Added>, String> {
    match kind {
        "export" | "request" | "together" | "record" | "end" => {
            serde_json::from_str(text).map(Some).map_err(|error| error.to_string())
        }
        _ => Ok(None),
    }
}

/// The lines of one transaction.
#[derive(Default)]
struct Parts {
    changes: Vec<Line>,
    records: Vec<(Key, Value)>,
    outcome: Option<Outcome>,
}

impl Parts {
    fn len(&self) -> usize {
        self.changes.len() + self.records.len()
    }

    fn add_change(
        &mut self,
        number: u64,
        text: &str,
        sent: Sent,
        calendar: &Calendar,
    ) -> Result<(), String> {
        self.changes.push(Line::parse(number, text, sent, calendar).map_err(
            |it| match &it.field[..] {
                "body" => it.problem,
                _ => it.to_string(),
            },
        )?);
        Ok(())
    }

    fn add_record(&mut self, key: &[u8], outcome: &[u8], memo: &[u8]) -> Result<(), String> {
        let outcome = Some(outcome).filter(|it| it.len() <= MAX_OUTCOME_BYTES);
        let outcome: Outcome =
            outcome.and_then(|it| wire::decode(it).ok()).ok_or("outcome: is malformed")?;
        if *self.outcome.get_or_insert_with(|| outcome.clone()) != outcome {
            return Err("outcome: must be that of the line above".into());
        }
        self.records.push((Key::new(key), Value::new(memo)));
        Ok(())
    }

    fn join(mut self, number: u64) -> Result<Line, Invalid> {
        let timestamp = self.changes.first().map_or(Timestamp::ZERO, |line| line.timestamp);
        let write = match (self.outcome, self.changes.len()) {
            (None, 1) => return Ok(self.changes.remove(0)),
            (None, _) => {
                let transfers = self.changes.iter().map(|line| match &line.write {
                    Write::Transfer(it) | Write::Reversal(it, _) => Ok(it.clone()),
                    _ => Err(Invalid::new("kind", "must be a transfer's, in a batch")),
                });
                AtomicBatch::new(transfers.collect::<Result<_, _>>()?)?;
                Write::Batch(self.changes)
            }
            (Some(outcome), 0) => {
                let pointer = match (&outcome, &self.records[..]) {
                    (Outcome::Committed, [(key, memo)]) => Pointer::of(key, memo),
                    _ => None,
                };
                match pointer {
                    Some(pointer) => Write::Pointer(pointer),
                    None => Write::Decline(Decline::new(outcome, self.records)?),
                }
            }
            (Some(_), _) => return Err(Invalid::new("kind", "must be that of the lines above")),
        };
        Ok(Line { number, write, timestamp, is_dated: false, is_sweep: false, hold: None })
    }
}
