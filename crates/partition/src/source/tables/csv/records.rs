//! Splits CSV into records, and checks its quotes.
//!
//! The `csv` crate accepts any quoting. If a field opens a quote by mistake, it takes everything up to the
//! next quote as that field's text, and the rows in between are lost without a word. Nor can it tell the
//! spaces around a field from those within its quotes.

use std::io::{self, BufRead};

/// A quote that is still open after this much is a mistake, and must not take a large file into memory.
const MAX_QUOTED_BYTES: usize = 64 << 20;
const ADVICE: &str = "put such a field in quotes, and double each quote within it";

/// Why no further record can be read.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("{0}")]
    Malformed(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The fields of one line, or of several if quotes enclose a line break. The spaces around a field are
/// not part of it.
#[derive(Clone, Default)]
pub(super) struct Record {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// The line on which it begins, counted from 1.
    pub line: u64,
    /// The fields that go on after their closing quotes, each with a message. That loses no row, so it
    /// matters only if the column is read.
    pub flaws: Vec<(usize, String)>,
}

impl Record {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn field(&self, at: usize) -> &[u8] {
        &self.bytes[at.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[at]]
    }

    pub fn fields(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|at| self.field(at))
    }

    pub fn has_fields_of(&self, other: &Self) -> bool {
        self.bytes == other.bytes && self.ends == other.ends
    }
}

/// Where a record begins.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub byte: u64,
    pub line: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    FieldStart,
    Plain,
    Quoted,
    /// After a quote in a quoted field. It either closes the field or is the first of a pair.
    AfterQuote,
    /// After a closing quote and some spaces.
    Closed,
}

pub(super) struct Records<R> {
    input: R,
    parser: Parser,
}

struct Parser {
    delimiter: u8,
    position: Position,
    state: State,
    previous: u8,
    /// The line on which the current field's quote was opened.
    opened_on: u64,
    /// How many delimiters the current line has so far, in quotes or not.
    line_delimiters: usize,
    /// The same for each earlier line of the current record that is not blank.
    earlier_lines: Vec<usize>,
}

impl<R: BufRead> Records<R> {
    /// Reads `input`, whose next byte is at `position` in its file.
    pub fn new(input: R, delimiter: u8, position: Position) -> Self {
        let parser = Parser {
            delimiter,
            position,
            state: State::FieldStart,
            previous: b'\n',
            opened_on: 0,
            line_delimiters: 0,
            earlier_lines: Vec::new(),
        };
        Self { input, parser }
    }

    pub fn position(&self) -> Position {
        self.parser.position
    }

    /// Reads the next record that has a value in any field. Returns false at the end of the input.
    pub fn read(&mut self, record: &mut Record) -> Result<bool, Failure> {
        loop {
            let has_line_end = self.read_any(record)?;
            if !record.bytes.is_empty() || !has_line_end {
                return Ok(!record.bytes.is_empty());
            }
        }
    }

    fn read_any(&mut self, record: &mut Record) -> Result<bool, Failure> {
        record.bytes.clear();
        record.ends.clear();
        record.flaws.clear();
        record.line = self.parser.position.line;
        let mut has_ended = false;
        while !has_ended {
            let (bytes, mut used) = (self.input.fill_buf()?, 0);
            if bytes.is_empty() {
                return self.parser.end_record(record).map(|()| false);
            }
            while !has_ended && used < bytes.len() {
                has_ended = self.parser.step(bytes[used], record)?;
                used += 1;
            }
            self.consume(used);
            if record.bytes.len() > MAX_QUOTED_BYTES && self.parser.state == State::Quoted {
                return Err(self.parser.unclosed_quote());
            }
        }
        if self.parser.previous == b'\r' && self.input.fill_buf()?.starts_with(b"\n") {
            self.parser.previous = b'\n';
            self.consume(1);
        }
        Ok(true)
    }

    fn consume(&mut self, bytes: usize) {
        self.input.consume(bytes);
        self.parser.position.byte += bytes as u64;
    }
}

impl Parser {
    /// Takes one byte, and returns whether it ends the record.
    #[inline]
    fn step(&mut self, byte: u8, record: &mut Record) -> Result<bool, Failure> {
        let (is_delimiter, is_line_end) = (byte == self.delimiter, matches!(byte, b'\r' | b'\n'));
        let previous = std::mem::replace(&mut self.previous, byte);
        self.line_delimiters += usize::from(is_delimiter);
        match (self.state, byte) {
            (State::Plain, _) if !is_delimiter && !is_line_end => record.bytes.push(byte),
            (State::Quoted, b'"') => self.state = State::AfterQuote,
            (State::Quoted, _) | (State::AfterQuote, b'"') => {
                self.state = State::Quoted;
                record.bytes.push(byte);
                self.position.line += u64::from(is_line_end && (previous, byte) != (b'\r', b'\n'));
                if is_line_end && !matches!(previous, b'\r' | b'\n') {
                    self.earlier_lines.push(std::mem::take(&mut self.line_delimiters));
                }
            }
            _ if is_delimiter => self.end_field(record),
            _ if is_line_end => {
                self.end_record(record)?;
                self.position.line += 1;
                return Ok(true);
            }
            (State::FieldStart, b' ' | b'\t') => {}
            (State::FieldStart, b'"') => {
                (self.state, self.opened_on) = (State::Quoted, self.position.line);
            }
            (State::AfterQuote | State::Closed, b' ' | b'\t') => self.state = State::Closed,
            (state, _) => {
                if state != State::FieldStart {
                    self.text_follows_quote(record)?;
                }
                self.state = State::Plain;
                record.bytes.push(byte);
            }
        }
        Ok(false)
    }

    fn text_follows_quote(&self, record: &mut Record) -> Result<(), Failure> {
        let line = self.opened_on;
        let flaw =
            format!("a field on line {line} goes on after the quote that closes it: {ADVICE}");
        if line != self.position.line {
            return Err(Failure::Malformed(flaw));
        }
        record.flaws.push((record.len(), flaw));
        Ok(())
    }

    fn end_field(&mut self, record: &mut Record) {
        // A plain field begins with something other than a space, so this stays within it.
        while self.state == State::Plain && matches!(record.bytes.last(), Some(b' ' | b'\t')) {
            record.bytes.pop();
        }
        record.ends.push(record.bytes.len());
        self.state = State::FieldStart;
    }

    fn end_record(&mut self, record: &mut Record) -> Result<(), Failure> {
        if self.state == State::Quoted {
            return Err(self.unclosed_quote());
        }
        self.end_field(record);
        // Many programs write TSV without quoting, so a quote in it may be only text. If a row of several
        // lines could as well be several rows, nothing says which was meant.
        let is_row = |delimiters: &usize| delimiters + 1 == record.len();
        let are_rows = is_row(&self.line_delimiters) && self.earlier_lines.iter().all(is_row);
        let (first, last) = (record.line, self.position.line);
        if self.delimiter == b'\t' && first != last && are_rows {
            return Err(Failure::Malformed(format!(
                "lines {first} to {last} are one row if their quotes enclose a field, and otherwise \
                 several: write the table as CSV or Parquet"
            )));
        }
        self.earlier_lines.clear();
        self.line_delimiters = 0;
        Ok(())
    }

    fn unclosed_quote(&self) -> Failure {
        Failure::Malformed(format!("a quote on line {} is never closed: {ADVICE}", self.opened_on))
    }
}
