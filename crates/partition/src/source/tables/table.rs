//! Some columns of a set of files, read as one table.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, new_null_array};
use arrow_schema::DataType;
use rayon::prelude::*;
use xxhash_rust::xxh3::Xxh3;

use super::csv::Csv;
use super::files::{self, InputFile};
use super::format::Format;
use super::parquet::Parquet;
use super::{RUN_BYTES, ids};
use crate::source::Place;
use crate::{Error, Result};

/// A table made of the non-empty chunks of its files.
#[derive(Default)]
pub(crate) struct Table {
    /// The columns that are read.
    names: Vec<String>,
    /// See [`expect`](Self::expect).
    expected: HashMap<String, DataType>,
    files: Vec<TableFile>,
    chunks: Vec<Chunk>,
    /// Whether a read that fails at some row must first hand over all the rows before it.
    keeps_rows_before_an_error: bool,
}

struct TableFile {
    file: Arc<InputFile>,
    format: Box<dyn Format>,
}

struct Chunk {
    file: usize,
    /// Which of the file's chunks it is.
    number: usize,
    first_row: u64,
    rows: u64,
}

impl Table {
    /// Opens the files at `location`. No column is read until it is [required](Self::require).
    pub fn open(location: &str) -> Result<Self> {
        Self::open_files(files::find(location)?)
    }

    /// As [`open`](Self::open), for files that have been found already.
    pub(super) fn open_files(files: Vec<InputFile>) -> Result<Self> {
        let table = Self::open_despite_bad_lines(files)?;
        for TableFile { file, format } in &table.files {
            if let Some(cause) = format.bad_line() {
                return Err(format.damaged(&file.name, cause));
            }
        }
        Ok(table)
    }

    /// As [`open`](Self::open), but a line that cannot be parsed is an error only once it is read. Every
    /// row before an error is handed over first, so whatever takes the rows must not fail.
    pub(super) fn open_up_to_errors(files: Vec<InputFile>) -> Result<Self> {
        Ok(Self { keeps_rows_before_an_error: true, ..Self::open_despite_bad_lines(files)? })
    }

    fn open_despite_bad_lines(files: Vec<InputFile>) -> Result<Self> {
        let files: Vec<_> = files.into_par_iter().map(TableFile::open).collect();
        let files = files.into_iter().collect::<Result<Vec<_>>>()?;
        let mut chunks = Vec::new();
        for (file, TableFile { format, .. }) in files.iter().enumerate() {
            let mut first_row = 0u64;
            for (number, rows) in format.chunk_rows().into_iter().enumerate() {
                chunks.extend((rows > 0).then_some(Chunk { file, number, first_row, rows }));
                first_row = first_row.saturating_add(rows);
            }
        }
        Ok(Self { files, chunks, ..Self::default() })
    }

    /// Reads one more column from now on. If a file lacks it, the error ends with `remedy`.
    pub fn require(&mut self, name: &str, remedy: &'static str) -> Result<()> {
        for TableFile { file, format } in &self.files {
            // Parquet stores a duration as a bare integer, whose unit may differ from file to file.
            if format.declared_type(name).is_some_and(|kind| holds_durations(&kind)) {
                let problem =
                    format!("the column {name} holds durations, which would lose their unit");
                return Err(Error::input(
                    &file.name,
                    problem,
                    "Write it as numbers, in one unit throughout",
                ));
            }
            let has: Vec<_> =
                format.schema().fields().iter().map(|it| it.name().as_str()).collect();
            let problem = match has.iter().filter(|&&other| other == name).count() {
                0 => format!("there is no column {name}, only {}", has.join(", ")),
                1 => continue,
                _ => format!("several columns are called {name}"),
            };
            return Err(Error::input(&file.name, problem, remedy));
        }
        self.names.push(name.to_owned());
        Ok(())
    }

    /// Says that the values of a column make sense as `kind`, and not as the text of that. If a word has
    /// made text of such a column, the rows before the word are still handed over as `kind`.
    pub fn expect(&mut self, name: &str, kind: DataType) {
        if self.keeps_rows_before_an_error {
            self.expected.insert(name.to_owned(), kind);
        }
    }

    /// The type of a column in each file that has it.
    pub fn types_of(&self, name: &str) -> impl Iterator<Item = &DataType> {
        let fields = self
            .files
            .iter()
            .filter_map(move |file| file.format.schema().field_with_name(name).ok());
        fields.map(|field| field.data_type())
    }

    /// The type of a column in each file in which it has a value, with that file's name. If there is no
    /// such file, it is the type that the first file declares.
    pub fn value_types_of(&self, name: &str) -> Vec<(&str, &DataType)> {
        let typed = self.files.iter().filter_map(|TableFile { file, format }| {
            let kind = format.schema().field_with_name(name).ok()?.data_type();
            let has_rows = format.chunk_rows().iter().any(|&rows| rows > 0);
            (!kind.is_null()).then_some((has_rows, (file.name.as_str(), kind)))
        });
        let (with_rows, empty): (Vec<_>, Vec<_>) = typed.partition(|&(has_rows, _)| has_rows);
        let declared = empty.into_iter().take(with_rows.is_empty().into());
        with_rows.into_iter().chain(declared).map(|(_, typed)| typed).collect()
    }

    /// The name of a file whose last row may be only the beginning of a row.
    pub fn file_that_may_be_cut_off(&self) -> Option<&str> {
        self.files.iter().find(|it| it.format.may_be_cut_off()).map(|it| it.file.name.as_str())
    }

    /// The name of a file that lies below `location` in a folder such as `column=5`.
    pub fn file_in_folder_of(&self, location: &str, column: &str) -> Option<&str> {
        let is_in_one = |name: &&str| {
            let mut folders = name.strip_prefix(location).unwrap_or(name).rsplit('/').skip(1);
            folders.any(|folder| folder.split_once('=').is_some_and(|(key, _)| key == column))
        };
        self.files.iter().map(|it| it.file.name.as_str()).find(is_in_one)
    }

    /// The columns of any of the files that are not being read, each once. Those of the first file
    /// that has rows come first.
    pub fn unread(&self) -> impl Iterator<Item = &str> {
        let mut met: HashSet<_> = self.names.iter().map(String::as_str).collect();
        let files =
            self.chunks.first().map(|it| &self.files[it.file]).into_iter().chain(&self.files);
        let fields = files.flat_map(|file| file.format.schema().fields());
        fields.map(|field| field.name().as_str()).filter(move |name| met.insert(name))
    }

    /// The columns of the file that holds a chunk, in their order there.
    pub fn columns_of(&self, chunk: usize) -> impl Iterator<Item = &str> {
        let fields = self.files[self.chunks[chunk].file].format.schema().fields();
        fields.iter().map(|field| field.name().as_str())
    }

    /// Forgets every row, and keeps the columns.
    pub fn clear(&mut self) {
        self.chunks.clear();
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

    /// A fingerprint that changes whenever a file or the choice of columns does.
    pub fn identity(&self) -> u64 {
        let mut digest = Xxh3::new();
        self.files.iter().for_each(|file| digest.update(file.file.version.as_bytes()));
        digest.update(&self.rows().to_le_bytes());
        digest.update(self.names.join(",").as_bytes());
        digest.digest()
    }

    /// The columns of the first row. If the table has no rows, this makes up a row of nulls, whose
    /// lists have the lengths that the first file's schema declares.
    pub fn first_row(&self) -> Result<Vec<ArrayRef>> {
        let Some(chunk) = self.chunks.first() else {
            let declared = |name: &String| self.files.first()?.format.declared_type(name);
            let row = self.names.iter().map(|name| nulls(declared(name)?));
            return Ok(row.collect::<Option<_>>().unwrap_or_default());
        };
        Ok(self.runs(chunk, 1)?.next().transpose()?.map_or_else(Vec::new, |(_, columns)| columns))
    }

    /// Hands over a chunk's columns, in the order that they were required, `run_rows` rows at a time.
    pub fn read(
        &self,
        chunk: usize,
        mut run_rows: usize,
        mut each: impl FnMut(Place<'_>, Vec<ArrayRef>) -> Result<()>,
    ) -> Result<()> {
        let (chunk, mut rows) = (&self.chunks[chunk], 0);
        let mut read_the_rest = |run_rows| {
            for run in self.runs(chunk, run_rows)? {
                let (place, columns) = run?;
                let done = (chunk.first_row + rows - place.row) as usize;
                if let Some(left @ 1..) = columns[0].len().checked_sub(done) {
                    each(
                        place.after(done),
                        columns.iter().map(|it| it.slice(done, left)).collect(),
                    )?;
                    rows += left as u64;
                }
            }
            Ok(())
        };
        // An error spoils its whole run, so shorter and shorter runs close in on the row.
        while let Err(error) = read_the_rest(run_rows) {
            if !self.keeps_rows_before_an_error || run_rows == 1 {
                return Err(error);
            }
            run_rows = run_rows.div_ceil(32);
        }
        if rows != chunk.rows {
            let TableFile { file, format } = &self.files[chunk.file];
            return Err(format.damaged(
                &file.name,
                "its number of rows differs from the number that was counted",
            ));
        }
        Ok(())
    }

    /// Reads a chunk of a table that has two columns of integers, and passes them to `each` some rows
    /// at a time.
    pub fn read_integers(
        &self,
        chunk: usize,
        mut each: impl FnMut(Place<'_>, &[i64], &[i64]) -> Result<()>,
    ) -> Result<()> {
        self.read(chunk, RUN_BYTES / 64, |place, both| {
            let left = ids::integers(&both[0], &self.names[0], place)?;
            each(place, &left, &ids::integers(&both[1], &self.names[1], place)?)
        })
    }

    fn runs(
        &self,
        chunk: &Chunk,
        run_rows: usize,
    ) -> Result<impl Iterator<Item = Result<(Place<'_>, Vec<ArrayRef>)>>> {
        let TableFile { file, format } = &self.files[chunk.file];
        let (reader, mut place) = (file.open(), Place { file: &file.name, row: chunk.first_row });
        let fields = format.schema().fields().iter().enumerate();
        let wanted =
            fields.filter(|(_, field)| self.names.contains(field.name())).map(|(at, _)| at);
        let mut batches = reader.decode(
            |cause| format.damaged(&place, cause),
            || format.batches(reader.clone(), chunk.number, wanted.collect(), run_rows),
        )?;
        Ok(std::iter::from_fn(move || {
            let first = place;
            let batch =
                reader.decode(|cause| format.damaged(&first, cause), || batches.next().transpose());
            Some(batch.transpose()?.map(|batch| {
                place = first.after(batch.num_rows());
                let column = |name: &String| {
                    let (read, kind) = (&batch[name.as_str()], self.expected.get(name));
                    let unspoiled = kind.and_then(|kind| format.unspoiled(name, kind, read));
                    unspoiled.unwrap_or_else(|| Arc::clone(read))
                };
                (first, self.names.iter().map(column).collect())
            }))
        }))
    }
}

/// Makes a column with one row of nulls, of the type that a column declared as `kind` would be decoded
/// as.
fn nulls(kind: DataType) -> Option<ArrayRef> {
    let DataType::FixedSizeList(item, length) = kind else {
        return Some(new_null_array(if kind.is_nested() { &DataType::Null } else { &kind }, 1));
    };
    let values = new_null_array(item.data_type(), length.try_into().ok()?);
    let item = Arc::new((*item).clone().with_nullable(true));
    let list =
        FixedSizeListArray::try_new_with_length(item.clone(), length, values, None, 1).ok()?;
    arrow_cast::cast(&list, &DataType::List(item)).ok()
}

fn holds_durations(kind: &DataType) -> bool {
    match kind {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _) => holds_durations(item.data_type()),
        DataType::Dictionary(_, values) => holds_durations(values),
        kind => matches!(kind, DataType::Duration(_)),
    }
}

impl TableFile {
    fn open(file: InputFile) -> Result<Self> {
        let file = Arc::new(file);
        let format: Box<dyn Format> = match Csv::delimiter(&file.name) {
            Some(delimiter) => Box::new(Csv::open(&file.name, &file.open(), delimiter)?),
            None => Box::new(Parquet::open(&file.name, &file.open())?),
        };
        Ok(Self { file, format })
    }
}
