//! Where in the input a row is, as an error names it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A row of the input.
#[derive(Clone, Copy, Debug)]
pub struct Place<'a> {
    /// The file's name.
    pub file: &'a str,
    /// Counted from zero, as pandas and pyarrow do.
    pub row: u64,
    pub(crate) lines: Option<&'a Lines>,
}

impl<'a> Place<'a> {
    /// A row of a file that has no lines.
    pub fn new(file: &'a str, row: u64) -> Self {
        Self { file, row, lines: None }
    }

    /// The place this many rows further on.
    #[must_use]
    pub(crate) fn after(self, rows: usize) -> Self {
        Self { row: self.row + rows as u64, ..self }
    }
}

impl fmt::Display for Place<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lines.and_then(|lines| lines.of(self.row)) {
            Some(line) => write!(f, "{}, line {line}, row {}", self.file, self.row),
            None => write!(f, "{}, row {}", self.file, self.row),
        }
    }
}

/// The line on which each row of a text file begins.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lines {
    /// Each row that does not begin one line after the row before it, and its line.
    jumps: Vec<(u64, u64)>,
    /// How many rows' lines are known.
    rows: u64,
}

impl Lines {
    /// Memory must not grow with the input, so rows after this many jumps are named without their lines.
    const MAX_JUMPS: usize = 1 << 14;

    /// Notes the line of the next row.
    pub fn push(&mut self, line: u64) {
        if self.jumps.len() < Self::MAX_JUMPS {
            if self.jumps.last().is_none_or(|&(row, first)| first + (self.rows - row) != line) {
                self.jumps.push((self.rows, line));
            }
            self.rows += 1;
        }
    }

    fn of(&self, row: u64) -> Option<u64> {
        let &(from, line) = self.jumps.iter().rfind(|&&(from, _)| from <= row)?;
        (row < self.rows).then_some(line + (row - from))
    }
}
