//! Some columns of a set of Parquet files, read as one table.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_schema::DataType;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use rayon::prelude::*;
use xxhash_rust::xxh3::Xxh3;

use super::files::{self, InputFile, Reader};
use super::{RUN_BYTES, columns};
use crate::source::Place;
use crate::{Error, Result};

/// A table whose chunks are its files' row groups, but for the empty ones.
pub(crate) struct Table {
    names: Vec<String>,
    files: Vec<TableFile>,
    chunks: Vec<Chunk>,
}

struct TableFile {
    file: Arc<InputFile>,
    footer: ArrowReaderMetadata,
    /// The places of the columns that are read.
    wanted: Vec<usize>,
}

struct Chunk {
    file: usize,
    row_group: usize,
    first_row: u64,
    rows: u64,
}

impl Table {
    /// Reads the footers of the files at `location`, which must all have the named columns.
    pub fn open(location: &str, names: [&str; 2]) -> Result<Self> {
        let files = files::find(location)?.into_par_iter();
        let files: Vec<_> = files.map(TableFile::open).collect();
        let files = files.into_iter().collect::<Result<Vec<_>>>()?;
        let mut chunks = Vec::new();
        for (file, TableFile { footer, .. }) in files.iter().enumerate() {
            let mut first_row = 0u64;
            for (row_group, group) in footer.metadata().row_groups().iter().enumerate() {
                let rows = u64::try_from(group.num_rows()).unwrap_or(0);
                chunks.extend((rows > 0).then_some(Chunk { file, row_group, first_row, rows }));
                first_row = first_row.saturating_add(rows);
            }
        }
        let mut table = Self { names: Vec::new(), files, chunks };
        names.into_iter().try_for_each(|name| table.require(name))?;
        Ok(table)
    }

    /// Reads one more column from now on, which every file must have.
    pub fn require(&mut self, name: &str) -> Result<()> {
        self.files.iter_mut().try_for_each(|file| file.require(name))?;
        self.names.push(name.to_owned());
        Ok(())
    }

    /// The type of a column in the first file that has it.
    pub fn type_of(&self, name: &str) -> Option<&DataType> {
        let field =
            self.files.iter().find_map(|file| file.footer.schema().field_with_name(name).ok());
        field.map(|field| field.data_type())
    }

    /// The first file's columns that are not being read.
    pub fn unread(&self) -> impl Iterator<Item = &str> {
        let fields = self.files.first().into_iter().flat_map(|file| file.footer.schema().fields());
        fields
            .map(|field| field.name())
            .filter(|name| !self.names.contains(name))
            .map(String::as_str)
    }

    pub fn empty() -> Self {
        Self { names: Vec::new(), files: Vec::new(), chunks: Vec::new() }
    }

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    /// The name of the file that holds a chunk, and the number of rows in the chunk.
    pub fn describe(&self, chunk: usize) -> (&str, u64) {
        let Chunk { file, rows, .. } = self.chunks[chunk];
        (&self.files[file].file.name, rows)
    }

    pub fn rows(&self) -> u64 {
        self.chunks.iter().fold(0, |sum, chunk| sum.saturating_add(chunk.rows))
    }

    /// Changes whenever a file does.
    pub fn identity(&self) -> u64 {
        let mut digest = Xxh3::new();
        self.files.iter().for_each(|file| digest.update(file.file.version.as_bytes()));
        digest.update(self.names.join(",").as_bytes());
        digest.digest()
    }

    pub fn first_row(&self) -> Result<Option<(Place<'_>, Vec<ArrayRef>)>> {
        let Some(chunk) = self.chunks.first() else { return Ok(None) };
        let mut runs = self.runs(chunk, 1)?;
        let place = runs.place;
        Ok(runs.next()?.map(|columns| (place, columns)))
    }

    /// Hands over a chunk's columns, `run_rows` rows at a time.
    pub fn read(
        &self,
        chunk: usize,
        run_rows: usize,
        mut each: impl FnMut(Place<'_>, Vec<ArrayRef>) -> Result<()>,
    ) -> Result<()> {
        let chunk = &self.chunks[chunk];
        let mut runs = self.runs(chunk, run_rows)?;
        let mut place = runs.place;
        while let Some(columns) = runs.next()? {
            each(place, columns)?;
            place = runs.place;
        }
        if place.row - chunk.first_row != chunk.rows {
            return Err(damaged(place, "its footer counts other rows than it holds"));
        }
        Ok(())
    }

    /// As [`Table::read`], for a table of two columns of integers.
    pub fn read_integers(
        &self,
        chunk: usize,
        mut each: impl FnMut(Place<'_>, &[i64], &[i64]) -> Result<()>,
    ) -> Result<()> {
        self.read(chunk, RUN_BYTES / 64, |place, both| {
            let left = columns::integers(&both[0], &self.names[0], place)?;
            each(place, &left, &columns::integers(&both[1], &self.names[1], place)?)
        })
    }

    fn runs(&self, chunk: &Chunk, run_rows: usize) -> Result<Runs<'_>> {
        let TableFile { file, footer, wanted } = &self.files[chunk.file];
        let (reader, place) = (file.open(), Place { file: &file.name, row: chunk.first_row });
        let batches = decode(&reader, place, || {
            ParquetRecordBatchReaderBuilder::new_with_metadata(reader.clone(), footer.clone())
                .with_projection(ProjectionMask::roots(footer.parquet_schema(), wanted.clone()))
                .with_row_groups(vec![chunk.row_group])
                .with_batch_size(run_rows)
                .build()
        })?;
        Ok(Runs { names: &self.names, reader, batches, place })
    }
}

impl TableFile {
    fn open(file: InputFile) -> Result<Self> {
        let file = Arc::new(file);
        let reader = file.open();
        // Parquet's own types are few; the Arrow schema that a writer may add makes many of each.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let footer = decode(&reader, &file.name, || ArrowReaderMetadata::load(&reader, options))?;
        Ok(Self { file, footer, wanted: Vec::new() })
    }

    fn require(&mut self, name: &str) -> Result<()> {
        let schema = self.footer.schema();
        let place = schema.index_of(name).map_err(|_| {
            let has: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
            let problem = format!("there is no column {name}, only {}", has.join(", "));
            let remedy = "Nodes need id and x, edges src and dst, an assignment id and partition";
            Error::input(&self.file.name, problem, remedy)
        })?;
        self.wanted.push(place);
        Ok(())
    }
}

/// The rest of a chunk.
struct Runs<'a> {
    names: &'a [String],
    reader: Reader,
    batches: ParquetRecordBatchReader,
    /// Of the next row.
    place: Place<'a>,
}

impl Runs<'_> {
    fn next(&mut self) -> Result<Option<Vec<ArrayRef>>> {
        let batch = decode(&self.reader, self.place, || self.batches.next().transpose())?;
        let Some(batch) = batch else { return Ok(None) };
        self.place = self.place.after(batch.num_rows());
        Ok(Some(self.names.iter().map(|name| Arc::clone(&batch[name])).collect()))
    }
}

/// Runs the decoder, which panics on some damaged files, and tells those from a failed fetch.
fn decode<T, E: ToString>(
    reader: &Reader,
    place: impl std::fmt::Display,
    decoder: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    let cause = match catch_unwind(AssertUnwindSafe(decoder)) {
        Ok(Ok(decoded)) => return Ok(decoded),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "it cannot be decoded".to_owned(),
    };
    Err(reader.failure().unwrap_or_else(|| damaged(place, &cause)))
}

fn damaged(place: impl std::fmt::Display, cause: &str) -> Error {
    let problem = format!("the file is cut off, damaged or not Parquet ({cause})");
    Error::input(place, problem, "Write or copy it again")
}
