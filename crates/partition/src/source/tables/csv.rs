//! One CSV file with a header.
//!
//! Opening it reads it once, to count its rows, to find where chunks can begin (a quoted field may
//! hold a line break) and to find each column's type. Guessing a type from the first rows would not
//! do: the ids `7` and `007` must stay apart even if the second comes on the last line.
//!
//! The scan ends at a line that cannot be parsed. That line counts as a last row, which fails when it is
//! read, so an ingest can write all the rows before it.

use std::fmt::Display;
use std::io::{Cursor, Read};
use std::ops::Range;
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use parquet::file::reader::{ChunkReader, Length};
use shoal_types::TimeUnit;

use super::files::Reader;
use super::format::{Batches, Format};
use super::quotes::{Flaw, QuoteCheck};
use super::times::parse_timestamp;
use crate::{Error, Result};

const CHUNK_BYTES: u64 = 4 << 20;

pub(super) struct Csv {
    delimiter: u8,
    /// A column is of integers or of booleans if all of its values are, and otherwise of text. One
    /// without any value has the type `Null`.
    schema: SchemaRef,
    /// The columns of integers or booleans that a word has made text of, each with its type until then.
    spoiled: Vec<(String, DataType)>,
    /// A column cannot be read from its flaw on. The row with a flaw begins a chunk.
    flaws: Vec<Flaw>,
    /// Why the scan ended early, if it did. The last chunk then stands for the line at which it did.
    bad_line: Option<String>,
    ends_in_mid_line: bool,
    /// Each chunk's bytes, and its number of rows.
    chunks: Vec<(Range<u64>, u64)>,
}

impl Csv {
    /// The delimiter of a file of this name, if the name is that of a CSV file.
    pub fn delimiter(name: &str) -> Option<u8> {
        match name.rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
            "csv" => Some(b','),
            "tsv" => Some(b'\t'),
            _ => None,
        }
    }

    pub fn open(name: &str, reader: &Reader, delimiter: u8) -> Result<Self> {
        reader.decode(|cause| malformed(&name, cause), || Self::scan(reader.clone(), delimiter))
    }

    fn scan(reader: Reader, delimiter: u8) -> csv::Result<Self> {
        let last_byte = reader.len().checked_sub(1).map(|at| reader.get_bytes(at, 1));
        let last_byte = last_byte.transpose().map_err(std::io::Error::other)?;
        let ends_in_mid_line = last_byte.is_some_and(|last| !matches!(last[0], b'\r' | b'\n'));
        let reader = QuoteCheck::new(reader, delimiter);
        let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(reader);
        let names = reader.headers()?.clone();
        let (mut kinds, mut spoiled) = (vec![DataType::Null; names.len()], Vec::new());
        let (mut chunks, mut record) = (Vec::new(), csv::ByteRecord::new());
        let (mut start, mut rows) = (reader.position().byte(), 0);
        let bad_line = loop {
            let row_start = reader.position().byte();
            let read = reader.read_byte_record(&mut record);
            let (end, quotes) = (reader.position().byte(), reader.get_ref());
            let has_flaw = quotes.flaws.iter().any(|it| (row_start..end).contains(&it.offset));
            if !matches!(read, Ok(true)) || has_flaw || row_start - start >= CHUNK_BYTES {
                chunks.push((start..row_start, rows));
                (start, rows) = (row_start, 0);
            }
            match read {
                Ok(true) => rows += 1,
                Ok(false) => break None,
                Err(error) if error.is_io_error() && quotes.failure.is_none() => return Err(error),
                Err(error) => break Some(error.to_string()),
            }
            for (at, field) in record.iter().enumerate().filter(|(_, field)| !field.is_empty()) {
                match &mut kinds[at] {
                    DataType::Utf8 => {}
                    kind if fits(kind, field) => {}
                    kind @ DataType::Null => {
                        let mut narrow = [DataType::Int64, DataType::Boolean].into_iter();
                        *kind = narrow.find(|it| fits(it, field)).unwrap_or(DataType::Utf8);
                    }
                    kind => {
                        let before = std::mem::replace(kind, DataType::Utf8);
                        if !is_other_notation(&before, field) {
                            spoiled.push((names[at].to_owned(), before));
                        }
                    }
                }
            }
        };
        chunks.extend(bad_line.is_some().then_some((start..start, 1)));
        let fields = names.iter().zip(kinds).map(|(name, kind)| Field::new(name, kind, true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let flaws = reader.into_inner().flaws;
        Ok(Self { delimiter, schema, spoiled, flaws, bad_line, ends_in_mid_line, chunks })
    }
}

impl Format for Csv {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn chunk_rows(&self) -> Vec<u64> {
        self.chunks.iter().map(|&(_, rows)| rows).collect()
    }

    fn may_be_cut_off(&self) -> bool {
        self.ends_in_mid_line
    }

    fn bad_line(&self) -> Option<&str> {
        self.bad_line.as_deref()
    }

    fn unspoiled(&self, name: &str, kind: &DataType, column: &ArrayRef) -> Option<ArrayRef> {
        self.spoiled.iter().find(|it| it.0 == name && it.1 == *kind)?;
        let mut texts = column.as_string_opt::<i32>()?.iter().flatten();
        texts.all(|it| fits(kind, it.as_bytes())).then(|| arrow_cast::cast(column, kind).ok())?
    }

    fn batches(
        &self,
        reader: Reader,
        chunk: usize,
        columns: Vec<usize>,
        rows: usize,
    ) -> Result<Batches, String> {
        let Range { start, end } = self.chunks[chunk].0;
        let flaw = self.flaws.iter().find(|it| it.offset < end && columns.contains(&it.column));
        let bad_line = self.bad_line.as_ref().filter(|_| chunk + 1 == self.chunks.len());
        if let Some(cause) = flaw.map(|flaw| &flaw.cause).or(bad_line) {
            return Err(cause.clone());
        }
        let bytes =
            reader.get_bytes(start, (end - start) as usize).map_err(|cause| cause.to_string())?;
        // The decoder allocates space for every field of a batch, even in columns that are not read. So
        // a file with many columns is read in smaller batches.
        let rows = rows.min(CHUNK_BYTES as usize / 16 / self.schema.fields().len().max(1)).max(1);
        // The decoder drops a byte order mark at its start, where here it would be part of a value. So it
        // is first given a blank line, which it skips.
        let batches = arrow_csv::ReaderBuilder::new(Arc::clone(&self.schema))
            .with_delimiter(self.delimiter)
            .with_projection(columns)
            .with_batch_size(rows)
            .build_buffered(b"\n".chain(Cursor::new(bytes)));
        Ok(Box::new(batches.map_err(|cause| cause.to_string())?))
    }

    fn damaged(&self, place: &dyn Display, cause: &str) -> Error {
        malformed(place, cause)
    }
}

/// Whether the field is an int64 in its canonical form, with no plus sign, spaces or leading zeros.
pub(super) fn is_plain_integer(field: &[u8]) -> bool {
    let digits = field.strip_prefix(b"-").unwrap_or(field);
    let is_plain = field == b"0" || matches!(digits.first(), Some(b'1'..=b'9'));
    is_plain && str::from_utf8(field).is_ok_and(|text| text.parse::<i64>().is_ok())
}

/// Whether a column of integers or of booleans can hold the field.
fn fits(kind: &DataType, field: &[u8]) -> bool {
    match kind {
        DataType::Int64 => is_plain_integer(field),
        DataType::Boolean => {
            field.eq_ignore_ascii_case(b"true") || field.eq_ignore_ascii_case(b"false")
        }
        _ => false,
    }
}

/// Whether the field is a timestamp after integers, or a number after booleans. The mistake may then as
/// well be in the values before it.
fn is_other_notation(kind: &DataType, field: &[u8]) -> bool {
    let text = String::from_utf8_lossy(field);
    match kind {
        DataType::Int64 => parse_timestamp(&text, TimeUnit::Millis).is_ok(),
        _ => text.trim().parse::<f64>().is_ok(),
    }
}

fn malformed(place: &dyn Display, cause: &str) -> Error {
    let remedy = "Write it in UTF-8, with a header and as many fields in every line";
    Error::input(place, format!("the file is not valid CSV ({cause})"), remedy)
}
