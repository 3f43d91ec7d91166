//! What a table needs from each kind of file.

use std::fmt::Display;

use arrow_array::{ArrayRef, RecordBatch};
use arrow_schema::{ArrowError, DataType, Field, SchemaRef};

use super::files::Reader;
use crate::Error;
use crate::source::Lines;

pub(super) type Batches = Box<dyn Iterator<Item = Result<RecordBatch, ArrowError>>>;

/// A file that has been opened, and divided into chunks that can be read independently.
pub(super) trait Format: Send + Sync {
    fn schema(&self) -> &SchemaRef;
    /// A column as its writer declared it, if the file says. It may give the length of a list.
    fn declared(&self, _column: &str) -> Option<&Field> {
        None
    }
    /// How many rows each chunk has.
    fn chunk_rows(&self) -> Vec<u64>;
    /// The line of each row, if the file is text. Its columns' types are then inferred, not declared.
    fn lines(&self) -> Option<&Lines> {
        None
    }
    /// Whether the file's last row may be only the beginning of a row.
    fn may_be_cut_off(&self) -> bool {
        false
    }
    /// What is wrong with the file's last row, if opening the file got no further than that.
    fn bad_line(&self) -> Option<&str> {
        None
    }
    /// Some rows of the column number `at` as values of type `kind`, if that would be the column's type but
    /// for a word in a later row.
    fn unspoiled(&self, _at: usize, _kind: &DataType, _column: &ArrayRef) -> Option<ArrayRef> {
        None
    }
    /// Decodes some columns of a chunk, in batches of `rows` rows.
    fn batches(
        &self,
        reader: Reader,
        chunk: usize,
        columns: Vec<usize>,
        rows: usize,
    ) -> Result<Batches, String>;
    /// The error for a file that cannot be decoded.
    fn damaged(&self, place: &dyn Display, cause: &str) -> Error;
}
