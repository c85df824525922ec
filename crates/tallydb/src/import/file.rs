//! Reading a file of changes, line by line.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek},
};

use super::line::Line;

/// About three times the longest line that the feed can print.
const MAX_LINE_BYTES: usize = 1 << 20;

pub struct ChangeFile {
    reader: BufReader<File>,
    text: Vec<u8>,
    /// The lines and the bytes that have been read.
    number: u64,
    offset: u64,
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
        Ok(Self { reader: BufReader::new(file), text: Vec::new(), number: 0, offset: 0 })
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

    /// The next line that is not blank, or what is wrong with it.
    pub fn next_line(&mut self) -> io::Result<Option<Result<Line, String>>> {
        loop {
            self.text.clear();
            let mut bounded = self.reader.by_ref().take(MAX_LINE_BYTES as u64);
            let length = bounded.read_until(b'\n', &mut self.text)?;
            (self.number, self.offset) = (self.number + 1, self.offset + length as u64);
            let text =
                str::from_utf8(&self.text).map(|it| it.trim_start_matches('\u{feff}').trim());
            let line = match text {
                _ if length == 0 => return Ok(None),
                _ if length == MAX_LINE_BYTES && !self.text.ends_with(b"\n") => {
                    self.reader.skip_until(b'\n')?;
                    Err("is longer than 1 MiB".into())
                }
                Err(_) => Err("is not UTF-8; save the file in that encoding".into()),
                Ok("") => continue,
                Ok(text) if text.contains("}\r{") => {
                    Err("has CR between its lines, and needs LF or CRLF".into())
                }
                Ok(text) if !text.starts_with('{') || !text.ends_with('}') => {
                    Err("must be one whole JSON object".into())
                }
                Ok(text) => Line::parse(self.number, text).map_err(|it| match &it.field[..] {
                    "body" => it.problem,
                    _ => it.to_string(),
                }),
            };
            // The parser was given only this line.
            return Ok(Some(line.map_err(|it: String| it.replace(" line 1 col", " col"))));
        }
    }
}
