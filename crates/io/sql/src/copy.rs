//! `COPY ... TO STDOUT`, in the three formats of "COPY" in PostgreSQL's manual.

use bytes::{Buf, BufMut, BytesMut};
use datafusion::sql::sqlparser::ast::{CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use pgwire::{api::results::FieldInfo, messages::data::DataRow};

use crate::{
    dialect::folded,
    error::{Error, Result},
};

/// The signature, no flags, and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: i16 = -1;

#[derive(Clone, Debug)]
pub enum CopyFormat {
    Binary,
    Lines(Lines),
}

/// The text format, or CSV: a line for each row.
#[derive(Clone, Debug)]
pub struct Lines {
    delimiter: u8,
    null: String,
    has_header: bool,
    csv: Option<Quoting>,
}

#[derive(Clone, Copy, Debug)]
struct Quoting {
    quote: u8,
    escape: u8,
}

impl CopyFormat {
    pub fn new(options: &[CopyOption], legacy: &[CopyLegacyOption]) -> Result<Self> {
        let (mut format, mut has_header) = ("text".to_owned(), false);
        let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
        for option in options.iter().cloned().chain(modernize(legacy)?) {
            match option {
                CopyOption::Format(name) => format = folded(&name),
                CopyOption::Header(it) => has_header = it,
                CopyOption::Delimiter(it) => delimiter = Some(separator(it)?),
                CopyOption::Null(it) => null = Some(it),
                CopyOption::Quote(it) => quote = Some(separator(it)?),
                CopyOption::Escape(it) => escape = Some(separator(it)?),
                CopyOption::Encoding(it) if it.to_lowercase().replace('-', "") == "utf8" => {}
                other => return Err(refused(other)),
            }
        }
        let lines = match (format.as_str(), quote.or(escape)) {
            ("binary", None) if !has_header && delimiter.is_none() && null.is_none() => {
                return Ok(Self::Binary);
            }
            ("text", None) => Lines {
                delimiter: delimiter.unwrap_or(b'\t'),
                null: null.unwrap_or(r"\N".into()),
                has_header,
                csv: None,
            },
            ("csv", _) => {
                let quote = quote.unwrap_or(b'"');
                Lines {
                    delimiter: delimiter.unwrap_or(b','),
                    null: null.unwrap_or_default(),
                    has_header,
                    csv: Some(Quoting { quote, escape: escape.unwrap_or(quote) }),
                }
            }
            _ => return Err(refused(format!("the format {format} and these options"))),
        };
        if lines.is_ambiguous() {
            return Err(refused("a delimiter or a NULL that could not be read back"));
        }
        Ok(Self::Lines(lines))
    }

    /// What comes before the rows.
    pub fn header(&self, fields: &[FieldInfo]) -> BytesMut {
        let mut header = BytesMut::new();
        match self {
            Self::Binary => header.put_slice(BINARY_HEADER),
            Self::Lines(lines) if lines.has_header => {
                lines.write(fields.iter().map(|it| Some(it.name().as_bytes())), &mut header);
            }
            Self::Lines(_) => {}
        }
        header
    }

    /// A row's values are in text or in binary already, each after its length.
    pub fn write(&self, row: &DataRow, out: &mut BytesMut) {
        let Self::Lines(lines) = self else {
            out.put_i16(row.field_count);
            return out.put_slice(&row.data);
        };
        let mut rest = &row.data[..];
        let values = (0..row.field_count).map(|_| {
            let length = usize::try_from(rest.get_i32()).ok()?;
            rest.split_off(..length)
        });
        lines.write(values, out);
    }

    pub fn write_trailer(&self, out: &mut BytesMut) {
        if let Self::Binary = self {
            out.put_i16(BINARY_TRAILER);
        }
    }
}

impl Lines {
    fn is_ambiguous(&self) -> bool {
        let is_special = |byte: u8| match self.csv {
            Some(csv) => byte == csv.quote,
            None => false,
        };
        let begins_escape = matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        is_special(self.delimiter)
            || (self.csv.is_none() && begins_escape)
            || self.null.bytes().any(|it| is_special(it) || self.ends_value(it))
    }

    fn ends_value(&self, byte: u8) -> bool {
        [self.delimiter, b'\n', b'\r'].contains(&byte)
    }

    fn write<'a>(
        &self,
        values: impl ExactSizeIterator<Item = Option<&'a [u8]>>,
        out: &mut BytesMut,
    ) {
        let is_alone = values.len() == 1;
        for (column, value) in values.enumerate() {
            if column > 0 {
                out.put_u8(self.delimiter);
            }
            match (value, self.csv) {
                (None, _) => out.put_slice(self.null.as_bytes()),
                (Some(value), None) => self.write_escaped(value, out),
                (Some(value), Some(csv)) => self.write_csv(value, csv, is_alone, out),
            }
        }
        out.put_u8(b'\n');
    }

    fn write_escaped(&self, value: &[u8], out: &mut BytesMut) {
        for &byte in value {
            match byte {
                8..=13 => out.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                _ if byte == b'\\' || byte == self.delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            }
        }
    }

    fn write_csv(&self, value: &[u8], csv: Quoting, is_alone: bool, out: &mut BytesMut) {
        // A line of only `\.` would be taken for the end of the data.
        let needs_quotes = value == self.null.as_bytes()
            || (is_alone && value == br"\.")
            || value.iter().any(|&it| it == csv.quote || self.ends_value(it));
        if !needs_quotes {
            return out.put_slice(value);
        }
        out.put_u8(csv.quote);
        for &byte in value {
            if byte == csv.quote || byte == csv.escape {
                out.put_u8(csv.escape);
            }
            out.put_u8(byte);
        }
        out.put_u8(csv.quote);
    }
}

fn refused(what: impl std::fmt::Display) -> Error {
    Error::Unsupported(format!("COPY with {what}"))
}

fn separator(letter: char) -> Result<u8> {
    let byte = u8::try_from(letter).ok().filter(|it| it.is_ascii() && !b"\r\n".contains(it));
    byte.ok_or_else(|| refused(format!("the character {letter:?}")))
}

/// Turns options without parentheses, as in `CSV HEADER`, into those with.
fn modernize(legacy: &[CopyLegacyOption]) -> Result<Vec<CopyOption>> {
    let mut options = Vec::new();
    for option in legacy {
        options.push(match option {
            CopyLegacyOption::Binary => CopyOption::Format("binary".into()),
            CopyLegacyOption::Csv(_) => CopyOption::Format("csv".into()),
            CopyLegacyOption::Header => CopyOption::Header(true),
            CopyLegacyOption::Delimiter(it) => CopyOption::Delimiter(*it),
            CopyLegacyOption::Null(it) => CopyOption::Null(it.clone()),
            other => return Err(refused(other)),
        });
        let CopyLegacyOption::Csv(csv_options) = option else { continue };
        for option in csv_options {
            options.push(match option {
                CopyLegacyCsvOption::Header => CopyOption::Header(true),
                CopyLegacyCsvOption::Quote(it) => CopyOption::Quote(*it),
                CopyLegacyCsvOption::Escape(it) => CopyOption::Escape(*it),
                other => return Err(refused(other)),
            });
        }
    }
    Ok(options)
}
