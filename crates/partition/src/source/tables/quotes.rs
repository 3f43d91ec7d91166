//! Checks the quotes of a CSV file while it is read.
//!
//! The decoder accepts any quoting. If a field opens a quote by mistake, it takes everything up to the
//! next quote as that field's text, and the rows in between would be lost without a word.

use std::io::{self, Read};

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
const ADVICE: &str = "put such a field in quotes, and double each quote within it";

/// Passes on what `input` holds, and fails where a quote takes in lines that may be rows.
pub(super) struct QuoteCheck<R> {
    input: R,
    delimiter: u8,
    state: State,
    previous: u8,
    /// The current line, counted from 1, and the field's place in its row.
    line: u64,
    column: usize,
    /// The line on which the current field's quote was opened.
    opened_on: u64,
    /// How many delimiters the header has, once it has ended.
    header_delimiters: Option<usize>,
    /// How many delimiters the current line has so far, in quotes or not.
    line_delimiters: usize,
    /// Whether each line of the current row so far would be blank or a whole row if quotes meant nothing.
    lines_look_like_rows: bool,
    row_began_on: u64,
    /// How many bytes have been checked.
    offset: u64,
    /// The first flaw of each column, in the order of the file.
    pub flaws: Vec<Flaw>,
    /// Why the file cannot be read beyond what has been passed on.
    pub failure: Option<String>,
}

/// A field that goes on after its closing quote. That loses no row, so it matters only if its column is
/// read.
pub(super) struct Flaw {
    pub column: usize,
    /// Where it is in the file, in bytes.
    pub offset: u64,
    pub cause: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    FieldStart,
    Plain,
    Quoted,
    /// After a quote in a quoted field. It either closes the field or is the first of a pair.
    AfterQuote,
}

impl<R: Read> QuoteCheck<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            delimiter,
            state: State::FieldStart,
            previous: b'\n',
            line: 1,
            column: 0,
            opened_on: 1,
            header_delimiters: None,
            line_delimiters: 0,
            lines_look_like_rows: true,
            row_began_on: 1,
            offset: 0,
            flaws: Vec::new(),
            failure: None,
        }
    }

    fn step(&mut self, byte: u8) -> Result<(), String> {
        let (is_delimiter, is_line_end) = (byte == self.delimiter, matches!(byte, b'\r' | b'\n'));
        let previous = std::mem::replace(&mut self.previous, byte);
        if (previous, byte) == (b'\r', b'\n') {
            return Ok(()); // These two bytes are one line end.
        }
        self.line_delimiters += usize::from(is_delimiter);
        self.state = match (self.state, byte) {
            (State::Quoted, b'"') => State::AfterQuote,
            (State::Quoted, _) | (State::AfterQuote, b'"') => State::Quoted,
            (State::FieldStart, b'"') => {
                self.opened_on = self.line;
                State::Quoted
            }
            _ if is_delimiter => {
                self.column += 1;
                State::FieldStart
            }
            _ if is_line_end => {
                self.end_row()?;
                State::FieldStart
            }
            (State::AfterQuote, _) => {
                self.text_follows_quote()?;
                State::Plain
            }
            _ => State::Plain,
        };
        if is_line_end {
            if self.state == State::Quoted {
                let is_blank = matches!(previous, b'\r' | b'\n');
                self.lines_look_like_rows &=
                    is_blank || Some(self.line_delimiters) == self.header_delimiters;
            } else {
                self.row_began_on = self.line + 1;
            }
            (self.line, self.line_delimiters) = (self.line + 1, 0);
        }
        Ok(())
    }

    fn text_follows_quote(&mut self) -> Result<(), String> {
        let (line, column) = (self.opened_on, self.column);
        let is_header = self.header_delimiters.is_none();
        let flaw =
            || format!("a field on line {line} goes on after the quote that closes it: {ADVICE}");
        if line != self.line {
            return Err(flaw());
        }
        if !is_header && !self.flaws.iter().any(|it| it.column == column) {
            self.flaws.push(Flaw { column, offset: self.offset, cause: flaw() });
        }
        Ok(())
    }

    /// Many programs write TSV without quoting, so a quote in it may be only text. If a row of several
    /// lines could as well be several rows, nothing says which was meant.
    fn end_row(&mut self) -> Result<(), String> {
        let (first, last) = (self.row_began_on, self.line);
        let could_be_rows = self.lines_look_like_rows
            && Some(self.line_delimiters) == self.header_delimiters
            && first != last;
        if self.delimiter == b'\t' && could_be_rows {
            return Err(format!(
                "lines {first} to {last} are one row if their quotes enclose a field, and otherwise \
                 several: write the table as CSV or Parquet"
            ));
        }
        let is_blank = self.column == 0 && self.state == State::FieldStart;
        self.header_delimiters = self.header_delimiters.or((!is_blank).then_some(self.column));
        (self.column, self.row_began_on, self.lines_look_like_rows) = (0, last, true);
        Ok(())
    }

    fn end_file(&mut self) -> Result<(), String> {
        if self.state == State::Quoted {
            return Err(format!("a quote on line {} is never closed: {ADVICE}", self.opened_on));
        }
        self.end_row()
    }
}

impl<R: Read> Read for QuoteCheck<R> {
    /// Passes on all the bytes before a failure, so that the rows before it can be read.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start = self.offset;
        if self.failure.is_none() {
            let count = self.input.read(buffer)?;
            let mut bytes = &buffer[..count];
            if let (0, Some(rest)) = (start, bytes.strip_prefix(BYTE_ORDER_MARK)) {
                (bytes, self.offset) = (rest, BYTE_ORDER_MARK.len() as u64);
            }
            let checked = match count {
                0 => self.end_file(),
                _ => bytes.iter().try_for_each(|&byte| self.step(byte).map(|()| self.offset += 1)),
            };
            self.failure = checked.err();
        }
        match (self.offset - start, &self.failure) {
            (0, Some(failure)) => Err(io::Error::other(failure.clone())),
            (passed, _) => Ok(passed as usize),
        }
    }
}
