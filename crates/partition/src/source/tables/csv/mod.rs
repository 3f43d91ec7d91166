//! One CSV file with a header, which may be compressed.
//!
//! Opening it reads it once, to count its rows, to find where chunks can begin (a quoted field may
//! hold a line break) and to find each column's type. Guessing a type from the first rows would not
//! do: the ids `7` and `007` must stay apart even if the second comes on the last line.
//!
//! The scan ends at a line that cannot be parsed. That line counts as a last row, which fails when it is
//! read, so an ingest can write all the rows before it.

mod header;
mod records;

use std::fmt::Display;
use std::io::{self, BufReader, Read};
use std::sync::Arc;

use arrow_array::builder::BinaryBuilder;
use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, BinaryArray, Int64Array, NullArray, RecordBatch, StringArray};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaRef};
use parquet::file::reader::{ChunkReader, Length};
use serde::{Deserialize, Serialize};
use shoal_types::{TimeUnit, is_same_name};

use self::header::Header;
use self::records::{Failure, Position, Record, Records};
use super::files::{InputFile, Reader};
use super::format::{Batches, Format};
use super::ids::{plain_integer, whole_number};
use super::times::parse_timestamp;
use crate::source::{Lines, readings};
use crate::{Error, Result};

const CHUNK_BYTES: u64 = 4 << 20;
/// The header must end within this much of the file.
const HEADER_BYTES: u64 = 4 << 20;

/// How a CSV file is compressed. A compressed one can be read only from its start, so it is one chunk.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Compression {
    None,
    Gzip,
    Zstd,
}

impl Compression {
    /// The compression of a file of this name, if the name is that of a CSV file.
    pub fn of_csv(name: &str) -> Result<Option<Self>> {
        let lowercase = name.to_ascii_lowercase();
        // Parquet is often named after the compression of its pages, as in `edges.parquet.gzip`.
        let parts = lowercase.rsplit_once('.').filter(|(stem, _)| !stem.ends_with(".parquet"));
        Ok(match parts.map(|(_, extension)| extension) {
            Some("csv" | "tsv") => Some(Self::None),
            Some("gz") => Some(Self::Gzip),
            Some("zst") => Some(Self::Zstd),
            Some(other @ ("zip" | "bz2" | "xz" | "7z" | "xlsx")) => {
                let problem = format!("the file is compressed as {other}, which cannot be read");
                let remedy = "Save it as CSV, either plain or compressed with gzip or zstd";
                return Err(Error::input(name, problem, remedy));
            }
            _ => None,
        })
    }

    /// The file's text from the byte `start` on.
    fn text(self, file: &Reader, start: u64) -> io::Result<Box<dyn Read>> {
        let mut text: Box<dyn Read> = match self {
            Self::None => return Ok(Box::new(file.get_read(start)?)),
            Self::Gzip => Box::new(flate2::read::MultiGzDecoder::new(file.clone())),
            Self::Zstd => Box::new(zstd::Decoder::new(file.clone())?),
        };
        io::copy(&mut text.by_ref().take(start), &mut io::sink())?;
        Ok(text)
    }
}

/// The types that a column can have. It is of integers or of booleans if all of its values are, and otherwise of text.
/// One without any value has the first.
const KINDS: [DataType; 4] = [DataType::Null, DataType::Int64, DataType::Boolean, DataType::Utf8];

pub(super) struct Csv {
    schema: SchemaRef,
    scan: Scan,
}

/// What reading through a file has shown.
#[derive(Serialize, Deserialize)]
struct Scan {
    compression: Compression,
    header: Header,
    /// Each column's type, as its position in [`KINDS`].
    kinds: Vec<usize>,
    /// The columns of integers or booleans that a word has made text of, each with its type until then.
    spoiled: Vec<(usize, usize)>,
    /// Why the scan ended early, if it did. The last row then stands for the line at which it did.
    bad_line: Option<String>,
    ends_in_mid_line: bool,
    /// How many rows come before the first whose quotes or fields are wrong, if there is one.
    sound_rows: Option<u64>,
    /// Whether a quote follows a backslash within quotes.
    may_have_escapes: bool,
    lines: Lines,
    /// Where each chunk begins, and its number of rows.
    chunks: Vec<(Position, u64)>,
}

/// Reads the rows of a file, which are the records that have the header's shape.
struct Rows {
    records: Records<BufReader<Box<dyn Read>>>,
    header: Header,
    row: Record,
}

impl Rows {
    fn new(text: Box<dyn Read>, header: &Header, start: Position) -> Self {
        let records = Records::new(BufReader::new(text), header.dialect, start);
        Self { records, header: header.clone(), row: Record::default() }
    }

    fn next(&mut self) -> Result<Option<&Record>, Failure> {
        while self.records.read(&mut self.row)? {
            let (line, found, wanted) = (self.row.line, self.row.len(), self.header.names.len());
            if found != wanted {
                let cause = format!("line {line} has {found} fields, and the header {wanted}");
                return Err(Failure::Malformed(cause));
            }
            if !self.header.is_repeated_by(&self.row)? {
                return Ok(Some(&self.row));
            }
        }
        Ok(None)
    }

    /// The text of some columns in the next `count` rows, with a null for each empty field.
    fn columns(&mut self, columns: &[usize], count: u64) -> Result<Vec<BinaryArray>, Failure> {
        let mut builders = Vec::from_iter(columns.iter().map(|_| BinaryBuilder::new()));
        for _ in 0..count {
            let Some(row) = self.next()? else { break };
            if let Some((_, flaw)) = row.flaws.iter().find(|(at, _)| columns.contains(at)) {
                return Err(Failure::Malformed(flaw.clone()));
            }
            for (builder, &at) in builders.iter_mut().zip(columns) {
                builder.append_option(Some(row.field(at)).filter(|field| !field.is_empty()));
            }
        }
        Ok(builders.iter_mut().map(BinaryBuilder::finish).collect())
    }
}

impl Csv {
    /// Opens a file whose header names the column `key`.
    pub fn open(file: &Arc<InputFile>, compression: Compression, key: &str) -> Result<Self> {
        let question = ("scan", &file.name, &file.version, key);
        let scan =
            readings::once(question, || Scan::of(&file.name, &file.open(), compression, key))?;
        let field = |(name, &kind): (_, &usize)| Field::new(name, KINDS[kind].clone(), true);
        let fields = Vec::from_iter(scan.header.titles().zip(&scan.kinds).map(field));
        Ok(Self { schema: Arc::new(Schema::new(fields)), scan })
    }
}

impl Scan {
    fn of(name: &str, reader: &Reader, compression: Compression, key: &str) -> Result<Self> {
        if key.parse::<f64>().is_ok_and(f64::is_finite) {
            let problem = format!("a first line that has {key} may be a row, and not a header");
            return Err(Error::input(name, problem, "Begin the file with a header of words"));
        }
        let scan = |has_escapes| {
            reader.decode(
                |cause| malformed(&name, cause),
                || Self::read(reader, compression, key, has_escapes),
            )
        };
        // A file that is valid as standard CSV is always read as that.
        let standard = scan(false)?;
        let Some(sound_rows) = standard.sound_rows.filter(|_| standard.may_have_escapes) else {
            return Ok(standard);
        };
        let escaped = scan(true)?;
        Ok(if escaped.sound_rows.is_none_or(|it| it > sound_rows) { escaped } else { standard })
    }

    fn read(
        reader: &Reader,
        compression: Compression,
        key: &str,
        has_escapes: bool,
    ) -> Result<Self, Failure> {
        let last = reader.len().checked_sub(1).filter(|_| compression == Compression::None);
        let last = last.map(|at| reader.get_bytes(at, 1)).transpose().map_err(io::Error::from)?;
        let ends_in_mid_line = last.is_some_and(|last| !matches!(last[0], b'\r' | b'\n'));
        let mut start = Vec::new();
        compression.text(reader, 0)?.take(HEADER_BYTES).read_to_end(&mut start)?;
        let header = Header::find(&start, key, has_escapes)?;

        let mut rows = Rows::new(compression.text(reader, header.end.byte)?, &header, header.end);
        let (mut kinds, mut spoiled) = (vec![DataType::Null; header.names.len()], Vec::new());
        let (mut chunks, mut chunk, mut lines) = (Vec::new(), (header.end, 0), Lines::default());
        let (mut count, mut sound_rows, mut total) = (0, None, None);
        let key_at = header.titles().position(|it| is_same_name(&it, key));
        let bad_line = loop {
            let position = rows.records.position();
            if compression == Compression::None && position.byte - chunk.0.byte >= CHUNK_BYTES {
                chunks.push(std::mem::replace(&mut chunk, (position, 0)));
            }
            let row = match rows.next() {
                Ok(Some(row)) => row,
                Ok(None) => break None,
                Err(Failure::Malformed(cause)) => break Some(cause),
                Err(failure) => return Err(failure),
            };
            sound_rows = sound_rows.or((!row.flaws.is_empty()).then_some(count));
            total = key_at.filter(|&at| count > 0 && is_total(row, at)).map(|_| row.line);
            (count, chunk.1) = (count + 1, chunk.1 + 1);
            lines.push(row.line);
            for (at, field) in row.fields().enumerate().filter(|(_, field)| !field.is_empty()) {
                spoiled.extend(widen(&mut kinds[at], field).map(|before| (at, before)));
            }
        };
        if let (Some(line), None) = (total, &bad_line) {
            return Err(Failure::Malformed(format!(
                "line {line} may be the total of the rows above: remove it, or move it up if it is a row"
            )));
        }
        let sound_rows = sound_rows.or(bad_line.as_ref().map(|_| count));
        let may_have_escapes = rows.records.has_met_escape();
        chunks.push((chunk.0, chunk.1 + u64::from(bad_line.is_some())));
        let position = |kind| KINDS.iter().position(|it| *it == kind).unwrap_or_default();
        Ok(Self {
            compression,
            header,
            kinds: kinds.into_iter().map(position).collect(),
            spoiled: spoiled.into_iter().map(|(at, kind)| (at, position(kind))).collect(),
            bad_line,
            ends_in_mid_line,
            sound_rows,
            may_have_escapes,
            lines,
            chunks,
        })
    }
}

impl Format for Csv {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn chunk_rows(&self) -> Vec<u64> {
        self.scan.chunks.iter().map(|&(_, rows)| rows).collect()
    }

    fn lines(&self) -> Option<&Lines> {
        Some(&self.scan.lines)
    }

    fn may_be_cut_off(&self) -> bool {
        self.scan.ends_in_mid_line
    }

    fn bad_line(&self) -> Option<&str> {
        self.scan.bad_line.as_deref()
    }

    fn unspoiled(&self, at: usize, kind: &DataType, column: &ArrayRef) -> Option<ArrayRef> {
        self.scan.spoiled.iter().find(|it| it.0 == at && KINDS[it.1] == *kind)?;
        Some(typed(column.as_string_opt()?.clone(), kind))
    }

    fn batches(
        &self,
        reader: Reader,
        chunk: usize,
        columns: Vec<usize>,
        batch_rows: usize,
    ) -> Result<Batches, String> {
        let ((start, mut left), schema) = (self.scan.chunks[chunk], Arc::clone(&self.schema));
        let text =
            self.scan.compression.text(&reader, start.byte).map_err(|cause| cause.to_string())?;
        let mut rows = Rows::new(text, &self.scan.header, start);
        let mut read = move |count| {
            let texts = rows.columns(&columns, count);
            let texts = texts.map_err(|cause| ArrowError::CsvError(cause.to_string()))?;
            let named = texts.into_iter().zip(&columns).map(|(texts, &at)| {
                let (texts, field) = (StringArray::try_from_binary(texts)?, schema.field(at));
                Ok((field.name(), typed(texts, field.data_type())))
            });
            RecordBatch::try_from_iter(named.collect::<Result<Vec<_>, ArrowError>>()?)
        };
        Ok(Box::new(std::iter::from_fn(move || {
            let count = left.min(batch_rows as u64);
            left -= count;
            (count > 0).then(|| read(count))
        })))
    }

    fn damaged(&self, place: &dyn Display, cause: &str) -> Error {
        malformed(place, cause)
    }
}

/// Whether a row is like the one that a spreadsheet adds below a table, with a label in the column `key`.
fn is_total(row: &Record, key: usize) -> bool {
    const LABELS: [&[u8]; 4] = [b"total", b"totals", b"grand total", b"sum"];
    let label = row.field(key).strip_suffix(b":").unwrap_or(row.field(key));
    let is_sum = |field: &[u8]| !field.first().is_some_and(u8::is_ascii_alphabetic);
    LABELS.iter().any(|it| label.eq_ignore_ascii_case(it))
        && row.fields().enumerate().all(|(at, field)| at == key || is_sum(field))
}

/// Some values as a column of type `kind`, or as text if that would lose how any of them is written.
fn typed(texts: StringArray, kind: &DataType) -> ArrayRef {
    let integer = |text: Option<&str>| match text {
        Some(text) => plain_integer(text.as_bytes()).map(Some),
        None => Some(None),
    };
    let converted: Option<ArrayRef> = match kind {
        DataType::Null => Some(Arc::new(NullArray::new(texts.len()))),
        DataType::Int64 => {
            texts.iter().map(integer).collect::<Option<Int64Array>>().map(|it| Arc::new(it) as _)
        }
        DataType::Boolean if texts.iter().flatten().all(|it| fits(kind, it.as_bytes())) => {
            arrow_cast::cast(&texts, kind).ok()
        }
        _ => None,
    };
    converted.unwrap_or_else(|| Arc::new(texts))
}

/// Changes a column's type so that it can hold the field. If the field is a word that makes text of the
/// column, returns the type until then.
fn widen(kind: &mut DataType, field: &[u8]) -> Option<DataType> {
    if matches!(kind, DataType::Utf8) || fits(kind, field) {
        return None;
    }
    if kind.is_null() {
        let mut narrow = [DataType::Int64, DataType::Boolean].into_iter();
        *kind = narrow.find(|it| fits(it, field)).unwrap_or(DataType::Utf8);
        return None;
    }
    Some(std::mem::replace(kind, DataType::Utf8)).filter(|before| !is_other_notation(before, field))
}

/// Whether a column of integers or of booleans can hold the field.
fn fits(kind: &DataType, field: &[u8]) -> bool {
    match kind {
        DataType::Int64 => whole_number(field).is_some(),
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
        DataType::Int64 => parse_timestamp(&text, TimeUnit::Millis, true).is_ok(),
        _ => text.parse::<f64>().is_ok(),
    }
}

fn malformed(place: &dyn Display, cause: &str) -> Error {
    let remedy = "Write it whole and in UTF-8, with a header and as many fields in every line";
    Error::input(place, format!("the file is not valid CSV ({cause})"), remedy)
}
