//! Splits CSV into records, and checks its quotes.
//!
//! The `csv` crate accepts any quoting. If a field opens a quote by mistake, it takes everything up to the
//! next quote as that field's text, and the rows in between are lost without a word. Nor can it tell the
//! spaces around a field from those within its quotes.

use std::io::{self, BufRead};

use serde::{Deserialize, Serialize};

/// A quote that is still open after this much is a mistake, and must not take a large file into memory.
const MAX_QUOTED_BYTES: usize = 64 << 20;
/// Snowflake, Hive and MySQL write this for a null. Without quotes, it is read as an empty field.
const WAREHOUSE_NULL: &[u8] = br"\N";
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
#[derive(Clone, Default, Serialize, Deserialize)]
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

    /// Whether nearly each of its lines would be a row like it, if its quotes were only text. Many programs
    /// write without quoting, so nothing then says which was meant.
    fn may_be_several_rows(&self, delimiter: u8) -> bool {
        let is_number =
            |field: &[u8]| str::from_utf8(field).is_ok_and(|it| it.trim().parse::<f64>().is_ok());
        let numbers = Vec::from_iter((0..self.len()).filter(|&at| is_number(self.field(at))));
        let is_row = |line: &&[u8]| {
            let fields = Vec::from_iter(line.split(|&byte| byte == delimiter));
            // A quote that is left was doubled, which only a program that quotes would do.
            fields.len() == self.len()
                && !line.contains(&b'"')
                && (numbers.is_empty() || numbers.iter().any(|&at| is_number(fields[at])))
        };
        let text = Vec::from_iter(self.fields()).join(&delimiter);
        let lines = text.split(|byte| matches!(byte, b'\r' | b'\n')).filter(|it| !it.is_empty());
        let count = lines.clone().count();
        count > 1 && 4 * lines.filter(is_row).count() > 3 * count
    }
}

/// How a file sets its fields apart.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Dialect {
    pub delimiter: u8,
    /// Whether a quote within quotes follows a backslash, as Spark writes it. The standard is to double it.
    pub has_escapes: bool,
}

/// Where a record begins.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Position {
    pub byte: u64,
    pub line: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    FieldStart,
    Plain,
    Quoted,
    /// After a backslash in a quoted field, in a dialect that has escapes.
    Escaped,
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
    dialect: Dialect,
    position: Position,
    state: State,
    previous: u8,
    /// The line on which the current field's quote was opened.
    opened_on: u64,
    has_met_escape: bool,
}

impl<R: BufRead> Records<R> {
    /// Reads `input`, whose next byte is at `position` in its file.
    pub fn new(input: R, dialect: Dialect, position: Position) -> Self {
        let parser = Parser {
            dialect,
            position,
            state: State::FieldStart,
            previous: b'\n',
            opened_on: 0,
            has_met_escape: false,
        };
        Self { input, parser }
    }

    pub fn position(&self) -> Position {
        self.parser.position
    }

    /// Whether a quote has followed a backslash within quotes.
    pub fn has_met_escape(&self) -> bool {
        self.parser.has_met_escape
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
        let (is_delimiter, is_line_end) =
            (byte == self.dialect.delimiter, matches!(byte, b'\r' | b'\n'));
        let previous = std::mem::replace(&mut self.previous, byte);
        match (self.state, byte) {
            (State::Plain, _) if !is_delimiter && !is_line_end => record.bytes.push(byte),
            (State::Quoted, b'"') => {
                self.has_met_escape |= previous == b'\\';
                self.state = State::AfterQuote;
            }
            (State::Quoted, b'\\') if self.dialect.has_escapes => self.state = State::Escaped,
            (State::Quoted | State::Escaped, _) | (State::AfterQuote, b'"') => {
                if self.state == State::Escaped && !matches!(byte, b'"' | b'\\') {
                    record.bytes.push(b'\\');
                }
                self.state = State::Quoted;
                record.bytes.push(byte);
                self.position.line += u64::from(is_line_end && (previous, byte) != (b'\r', b'\n'));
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
        let start = record.ends.last().copied().unwrap_or(0);
        if self.state == State::Plain && record.bytes[start..] == *WAREHOUSE_NULL {
            record.bytes.truncate(start);
        }
        record.ends.push(record.bytes.len());
        self.state = State::FieldStart;
    }

    fn end_record(&mut self, record: &mut Record) -> Result<(), Failure> {
        if matches!(self.state, State::Quoted | State::Escaped) {
            return Err(self.unclosed_quote());
        }
        self.end_field(record);
        let (first, last) = (record.line, self.position.line);
        if first != last && record.may_be_several_rows(self.dialect.delimiter) {
            return Err(Failure::Malformed(format!(
                "lines {first} to {last} are one row if their quotes enclose a field, and otherwise \
                 several: remove the stray quotes, or write the table as Parquet"
            )));
        }
        Ok(())
    }

    fn unclosed_quote(&self) -> Failure {
        Failure::Malformed(format!("a quote on line {} is never closed: {ADVICE}", self.opened_on))
    }
}
