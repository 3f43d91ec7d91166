//! Some columns of a set of files, read as one table.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, new_null_array};
use arrow_schema::{DataType, Field};
use parking_lot::Mutex;
use rayon::prelude::*;
use shoal_types::{ColumnMatch, is_same_name};
use xxhash_rust::xxh3::Xxh3;

use super::csv::{Compression, Csv};
use super::files::InputFile;
use super::format::Format;
use super::parquet::Parquet;
use super::{checksums, finding, ids};
use crate::source::Place;
use crate::{Error, Result};

/// About how much is decoded at a time.
pub(super) const RUN_BYTES: usize = 1 << 20;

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
    /// Whether `shoal export` wrote it.
    pub is_exported: bool,
    /// Whether that export says that it has no features.
    pub has_empty_rows: bool,
}

struct TableFile {
    file: Arc<InputFile>,
    format: Box<dyn Format>,
    /// Which of its columns has each of the table's `names`.
    columns: Vec<usize>,
    /// Whether it has passed [`checksums::check_copy`].
    is_checked: Mutex<bool>,
}

struct Chunk {
    file: usize,
    /// Which of the file's chunks it is.
    number: usize,
    first_row: u64,
    rows: u64,
}

impl Table {
    /// Opens the files at `location`, which must have the column `key`. No column is read until it is
    /// [required](Self::require).
    pub fn open(location: &str, key: &str) -> Result<Self> {
        Self::open_files(location, finding::find(location)?, key)
    }

    /// As [`open`](Self::open), for files that have been found already.
    pub(super) fn open_files(location: &str, files: Vec<InputFile>, key: &str) -> Result<Self> {
        let table = Self::open_despite_bad_lines(files, key)?;
        if !table.is_given() {
            return Err(finding::none_at(location));
        }
        for TableFile { file, format, .. } in &table.files {
            if let Some(cause) = format.bad_line() {
                return Err(format.damaged(&file.name, cause));
            }
        }
        Ok(table)
    }

    /// As [`open`](Self::open), but a line that cannot be parsed is an error only once it is read. Every
    /// row before an error is handed over first, so whatever takes the rows must not fail.
    pub(super) fn open_up_to_errors(
        _location: &str,
        files: Vec<InputFile>,
        key: &str,
    ) -> Result<Self> {
        let table = Self::open_despite_bad_lines(files, key)?;
        Ok(Self { keeps_rows_before_an_error: true, ..table })
    }

    fn open_despite_bad_lines(files: Vec<InputFile>, key: &str) -> Result<Self> {
        let files: Vec<_> = files.into_par_iter().map(|file| TableFile::open(file, key)).collect();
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
        self.files.iter_mut().try_for_each(|file| file.require(name, remedy))?;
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

    /// Whether it has any file. A table that the user has left out has none.
    pub fn is_given(&self) -> bool {
        !self.files.is_empty()
    }

    /// Whether any file has this column.
    pub fn has(&self, name: &str) -> bool {
        self.types_of(name).next().is_some()
    }

    /// The type of a column in each file that has it.
    pub fn types_of(&self, name: &str) -> impl Iterator<Item = &DataType> {
        self.files.iter().filter_map(move |file| file.type_of(name))
    }

    /// The types that files declare for a column, which a CSV file cannot. One without rows counts only if all are so.
    pub fn declared_types_of(&self, name: &str) -> impl Iterator<Item = &DataType> {
        self.deciding_files()
            .filter(|it| it.format.lines().is_none())
            .filter_map(move |it| it.type_of(name))
    }

    /// Whether a column was in seconds until Python wrote it as Parquet, which has no such unit.
    pub fn was_in_seconds(&self, name: &str) -> bool {
        let unit =
            self.files.first().and_then(|it| it.declared(name)?.metadata().get("shoal.unit"));
        unit.is_some_and(|it| it == "s")
    }

    fn deciding_files(&self) -> impl Iterator<Item = &TableFile> {
        let has_rows = |it: &TableFile| it.format.chunk_rows().iter().any(|&rows| rows > 0);
        self.files.iter().filter(move |it| self.chunks.is_empty() || has_rows(it))
    }

    /// The type of a column in each file in which it has a value, with that file's name. If there is no
    /// such file, it is the type that the first file declares.
    pub fn value_types_of(&self, name: &str) -> Vec<(&str, &DataType)> {
        let typed = self.files.iter().filter_map(|it @ TableFile { file, format, .. }| {
            let kind = it.type_of(name)?;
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

    /// Whether a file lies below `location` in a folder such as `column=5`.
    pub fn has_folder_of(&self, location: &str, column: &str) -> bool {
        let mut names = self.files.iter().map(|it| it.file.name.as_str());
        names.any(|name| is_in_folder_of(name.strip_prefix(location).unwrap_or(name), column))
    }

    /// The columns of any of the files that are not being read, each once. Those of the first file
    /// that has rows come first.
    pub fn unread(&self) -> impl Iterator<Item = &str> {
        let files =
            self.chunks.first().map(|it| &self.files[it.file]).into_iter().chain(&self.files);
        let (mut unread, mut met) = (Vec::new(), HashSet::new());
        for TableFile { format, columns, .. } in files {
            let names = format.schema().fields().iter().map(|field| field.name().as_str());
            let is_new = |&(at, name): &(_, &str)| {
                !met.contains(&name.trim().to_lowercase()) && !columns.contains(&at)
            };
            unread.extend(names.clone().enumerate().filter(is_new).map(|(_, name)| name));
            met.extend(names.map(|name| name.trim().to_lowercase()));
        }
        unread.into_iter()
    }

    /// Forgets every row, and keeps the columns.
    pub fn clear(&mut self) {
        self.chunks.clear();
    }

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    /// A row of the file that holds a chunk.
    pub fn place(&self, chunk: usize, row: u64) -> Place<'_> {
        let TableFile { file, format, .. } = &self.files[self.chunks[chunk].file];
        Place { lines: format.lines(), ..Place::new(&file.name, row) }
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
            let declared = |name: &String| self.files.first()?.declared(name);
            let row = self.names.iter().map(|name| nulls(declared(name)?.data_type().clone()));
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
            let TableFile { file, format, .. } = &self.files[chunk.file];
            return Err(format.damaged(
                &file.name,
                "its number of rows differs from the number that was counted",
            ));
        }
        Ok(())
    }

    /// Hands over one column of a chunk, which need not be among those that are read, until `each` breaks off with
    /// a value. The column ends at a row that cannot be decoded, since reading the table reports that row.
    pub fn find_in_column<'a, T>(
        &'a self,
        chunk: usize,
        name: &str,
        mut each: impl FnMut(Place<'a>, &ArrayRef) -> Option<T>,
    ) -> Result<Option<T>> {
        let Chunk { file, number, first_row, .. } = self.chunks[chunk];
        let own @ TableFile { file, format, .. } = &self.files[file];
        let Some(at) = own.find(name).first() else { return Ok(None) };
        let (reader, mut place) = (file.open(), self.place(chunk, first_row));
        let damaged = |cause: &str| format.damaged(&file.name, cause);
        let mut search = || {
            let open = || format.batches(reader.clone(), number, vec![at], RUN_BYTES / 1024);
            let mut batches = reader.decode(damaged, open)?;
            while let Some(batch) = reader.decode(damaged, || batches.next().transpose())? {
                if let Some(found) = each(place, batch.column(0)) {
                    return Ok(Some(found));
                }
                place = place.after(batch.num_rows());
            }
            Ok(None)
        };
        search().or_else(|error| match error {
            Error::Unreadable { .. } => Err(error),
            _ => Ok(None),
        })
    }

    /// Reads a chunk of a table that has two columns of integers, and perhaps a third of text. `each` gets some
    /// rows at a time, which have the same text.
    pub fn read_integers(
        &self,
        chunk: usize,
        mut each: impl FnMut(Place<'_>, [&[i64]; 2], &str) -> Result<()>,
    ) -> Result<()> {
        self.read(chunk, RUN_BYTES / 64, |place, columns| {
            let [left, right] =
                [0, 1].map(|at| ids::integers(&columns[at], &self.names[at], place));
            let (left, right, mut first) = (left?, right?, 0);
            let Some(texts) = columns.get(2) else { return each(place, [&left, &right], "") };
            let texts = ids::strings(texts, &self.names[2], place)?;
            for alike in Vec::from_iter(texts.iter().flatten()).chunk_by(|a, b| a == b) {
                each(
                    place.after(first),
                    [&left, &right].map(|it| &it[first..][..alike.len()]),
                    alike[0],
                )?;
                first += alike.len();
            }
            Ok(())
        })
    }

    fn runs(
        &self,
        chunk: &Chunk,
        run_rows: usize,
    ) -> Result<impl Iterator<Item = Result<(Place<'_>, Vec<ArrayRef>)>>> {
        let TableFile { file, format, columns, is_checked } = &self.files[chunk.file];
        if let is_checked @ false = &mut *is_checked.lock() {
            checksums::check_copy(file)?;
            *is_checked = true;
        }
        let mut place = Place { lines: format.lines(), ..Place::new(&file.name, chunk.first_row) };
        let (reader, wanted) = (file.open(), Vec::from_iter(BTreeSet::from_iter(columns.clone())));
        let mut batches = reader.decode(
            |cause| format.damaged(&place, cause),
            || format.batches(reader.clone(), chunk.number, wanted.clone(), run_rows),
        )?;
        Ok(std::iter::from_fn(move || {
            let first = place;
            let batch =
                reader.decode(|cause| format.damaged(&first, cause), || batches.next().transpose());
            Some(batch.transpose()?.map(|batch| {
                place = first.after(batch.num_rows());
                let column = |(name, &at): (&String, &usize)| {
                    let read = batch.column(wanted.partition_point(|&other| other < at));
                    let kind = self.expected.get(name);
                    let unspoiled = kind.and_then(|kind| format.unspoiled(at, kind, read));
                    unspoiled.unwrap_or_else(|| Arc::clone(read))
                };
                (first, self.names.iter().zip(columns).map(column).collect())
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

/// What a column holds, if Parquet stores that as bare integers whose unit may differ from file to file.
fn counted_in_a_unit(column: &Field) -> Option<&'static str> {
    match column.data_type() {
        _ if column.extension_type_name() == Some("pandas.period") => Some("periods"),
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _) => counted_in_a_unit(item),
        DataType::Dictionary(_, values) => {
            counted_in_a_unit(&Field::new("", *values.clone(), true))
        }
        kind => matches!(kind, DataType::Duration(_)).then_some("durations"),
    }
}

/// If `location` is a part of a table that is divided by a column, as `accounts/day=5` is, that column's value.
pub fn folder_value<'a>(location: &'a str, column: &str) -> Option<&'a str> {
    let mut names = location.trim_end_matches('/').rsplit('/').peekable();
    names.next_if(|file| !file.contains('='));
    names
        .map_while(|it| it.split_once('='))
        .find(|(key, _)| is_same_name(key, column))
        .map(|it| it.1)
}

/// Whether a file lies in a folder such as `column=5`.
fn is_in_folder_of(file: &str, column: &str) -> bool {
    let mut keys = file.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    keys.any(|(key, _)| is_same_name(key, column))
}

impl TableFile {
    fn open(file: InputFile, key: &str) -> Result<Self> {
        let file = Arc::new(file);
        let format: Box<dyn Format> = match Compression::of_csv(&file.name)? {
            Some(compression) => Box::new(Csv::open(&file, compression, key)?),
            None => Box::new(Parquet::open(&file.name, &file.open())?),
        };
        Ok(Self { file, format, columns: Vec::new(), is_checked: Mutex::default() })
    }

    fn find(&self, name: &str) -> ColumnMatch {
        ColumnMatch::of(name, self.format.schema().fields().iter().map(|it| it.name().as_str()))
    }

    fn type_of(&self, name: &str) -> Option<&DataType> {
        Some(self.format.schema().field(self.find(name).first()?).data_type())
    }

    fn declared(&self, name: &str) -> Option<&Field> {
        self.format.declared(self.format.schema().field(self.find(name).first()?).name())
    }

    fn require(&mut self, name: &str, remedy: &'static str) -> Result<()> {
        let (problem, remedy) =
            match (self.find(name), self.declared(name).and_then(counted_in_a_unit)) {
                (ColumnMatch::One(_), Some(what)) => (
                    format!("the column {name} holds {what}, which would lose their unit"),
                    "Write it as timestamps, or as numbers in one unit throughout",
                ),
                (ColumnMatch::One(at), None) => {
                    self.columns.push(at);
                    return Ok(());
                }
                // Spark, pandas and pyarrow leave out the column that they partition a table by.
                (ColumnMatch::Missing, _) if is_in_folder_of(&self.file.name, name) => (
                    format!("{name} is only in the name of its folder, which is not read"),
                    "Write it as a column of the files",
                ),
                (ColumnMatch::Missing, _) => {
                    let fields = self.format.schema().fields().iter();
                    let has = Vec::from_iter(fields.map(|it| it.name().escape_debug().to_string()));
                    let text =
                        self.format.lines().map(|_| " (its first line must be a header, in UTF-8)");
                    let (has, text) = (has.join(", "), text.unwrap_or_default());
                    match has.is_empty() {
                        true => ("the file is empty".into(), "Write it again, or remove it"),
                        false => (format!("there is no column {name}, only {has}{text}"), remedy),
                    }
                }
                (ColumnMatch::Several(_), _) => {
                    (format!("several columns are called {name}"), "Rename one of them")
                }
            };
        Err(Error::input(&self.file.name, problem, remedy))
    }
}
