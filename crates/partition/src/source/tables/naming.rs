//! Finds the ids of a type of node, and turns them into the graph's integers.
//!
//! CSV has no types, so one odd value makes text of a column of integers. Taking all of them for strings
//! would then part `7` from `7.5` or `007` without a word, and make a node of `NULL`.

use std::borrow::Cow;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType;
use foldhash::HashSet;
use foldhash::quality::FixedState;
use parking_lot::Mutex;

use super::ids::{self, whole_number};
use super::table::{RUN_BYTES, Table};
use crate::source::{Names, Place};
use crate::{Error, Result, threads};

/// Looks up string ids in a graph that a cluster already holds. It returns the integer id of each, or
/// an error message.
pub(super) type LookUp = dyn Fn(&[&str]) -> Result<Vec<i64>, String> + Send + Sync;

/// How the input's ids of one type of node become the graph's.
#[derive(Clone, Default)]
pub(super) enum Naming {
    #[default]
    Integers,
    Imported(Arc<Names>),
    LookedUp(Arc<LookUp>),
}

impl Naming {
    /// Converts a column of the input's ids, which may be strings, to the graph's integer ids.
    pub fn ids<'a>(
        &self,
        column: &'a ArrayRef,
        title: &str,
        place: Place<'_>,
    ) -> Result<Cow<'a, [i64]>> {
        match self {
            Self::Integers => ids::integers(column, title, place),
            Self::Imported(names) => {
                let id_at = |(at, name): (usize, &str)| {
                    names.id_of(name).ok_or_else(|| {
                        let problem = format!("{title} is {name:?}, which is not among the nodes");
                        let remedy = "Give that node a row, or drop the edge";
                        Error::input(place.after(at), problem, remedy)
                    })
                };
                let names = ids::strings(column, title, place)?;
                names.iter().flatten().enumerate().map(id_at).collect()
            }
            Self::LookedUp(look_up) => {
                let names = ids::strings(column, title, place)?;
                let found = look_up(&Vec::from_iter(names.iter().flatten()));
                found
                    .map(Cow::Owned)
                    .map_err(|cause| Error::input(place, cause, "Then run the command again"))
            }
        }
    }

    /// Reads placement hints from the next of `columns`, with -1 where a row has none. `title` is the
    /// column's name. If it is `None`, the input has no hints and no column is consumed.
    pub fn hints(
        &self,
        title: Option<&String>,
        columns: &mut std::slice::Iter<ArrayRef>,
        place: Place<'_>,
    ) -> Result<Vec<i64>> {
        let Some((title, column)) = title.into_iter().zip(columns).next() else {
            return Ok(Vec::new());
        };
        if matches!(self, Self::Integers) {
            return ids::integers_or_none(column, title, place);
        }
        let names = ids::strings_or_nulls(column, title, place)?;
        let given: ArrayRef = Arc::new(StringArray::from_iter_values(names.iter().flatten()));
        let mut ids = self.ids(&given, title, place)?.into_owned().into_iter();
        Ok(names.iter().map(|name| name.and_then(|_| ids.next()).unwrap_or(-1)).collect())
    }
}

/// A column that holds ids of nodes.
#[derive(Clone, Copy)]
pub(super) struct IdColumn<'a> {
    pub table: &'a Table,
    /// Its position among the columns that are read.
    pub at: usize,
    pub title: &'a str,
}

/// The distinct ids of these columns, if they are strings. If they are not `wanted`, the columns are read
/// only if that is the only way to tell.
pub(super) fn strings_of(
    columns: &[IdColumn<'_>],
    are_declared: bool,
    wanted: bool,
) -> Result<Option<Vec<Box<str>>>> {
    let has_text = |it: &IdColumn<'_>| it.table.types_of(it.title).any(|it| *it == DataType::Utf8);
    if !are_declared && !columns.iter().any(has_text) {
        return Ok(None);
    }
    let declared = || columns.iter().flat_map(|it| it.table.declared_types_of(it.title));
    let are_declared = are_declared
        || (declared().any(|it| *it == DataType::Utf8) && !declared().any(ids::holds_integers));
    if are_declared && !wanted {
        return Ok(Some(Vec::new()));
    }
    let texts = distinct(columns, |column, title, place| {
        Ok(ids::strings(column, title, place)?.iter().flatten().map(Box::from).collect())
    })?;
    let are_strings = are_declared || are_strings(&texts, columns)?;
    Ok(are_strings.then(|| if wanted { texts } else { Vec::new() }))
}

/// The distinct values of some columns, in no order. `values` reads them from one column.
pub(super) fn distinct<T: Hash + Eq + Send>(
    columns: &[IdColumn<'_>],
    values: impl Fn(&ArrayRef, &str, Place<'_>) -> Result<Vec<T>> + Sync,
) -> Result<Vec<T>> {
    const SHARDS: usize = 1024;
    let shards: Vec<Mutex<HashSet<T>>> = (0..SHARDS).map(|_| Mutex::default()).collect();
    for (table, columns) in by_table(columns) {
        let read_chunk = |(): &mut (), chunk| {
            table.read(chunk, RUN_BYTES / 64, |place, read| {
                for column in columns {
                    for value in values(&read[column.at], column.title, place)? {
                        let shard = FixedState::default().hash_one(&value) as usize % SHARDS;
                        shards[shard].lock().insert(value);
                    }
                }
                Ok(())
            })
        };
        threads::run(rayon::current_num_threads(), table.chunks(), || (), read_chunk)?;
    }
    Ok(shards.into_iter().flat_map(Mutex::into_inner).collect())
}

fn by_table<'a>(
    columns: &'a [IdColumn<'a>],
) -> impl Iterator<Item = (&'a Table, &'a [IdColumn<'a>])> {
    columns.chunk_by(|a, b| std::ptr::eq(a.table, b.table)).map(|same| (same[0].table, same))
}

/// Whether `ids`, the distinct values of some columns, are strings. It is an error if they
/// are mostly numbers and not all integers, unless they are digits that are padded to one width.
fn are_strings(ids: &[Box<str>], columns: &[IdColumn<'_>]) -> Result<bool> {
    let is_odd = |id: &str| whole_number(id.as_bytes()).is_none();
    let is_padded = |id: &str| id.len() == ids[0].len() && id.bytes().all(|it| it.is_ascii_digit());
    if !ids.iter().any(|id| is_odd(id)) {
        return Ok(false);
    }
    let numbers = ids.iter().filter(|id| is_number(id)).count();
    if 2 * numbers < ids.len() || ids.iter().all(|id| is_padded(id)) {
        return Ok(true);
    }
    let chunks = by_table(columns).flat_map(|it| (0..it.0.chunks()).map(move |chunk| (it, chunk)));
    for ((table, columns), chunk) in chunks {
        table.read(chunk, RUN_BYTES / 64, |place, read| {
            let odd = columns.iter().filter_map(|&IdColumn { at, title, .. }| {
                let texts = read[at].as_string_opt::<i32>()?;
                let at = texts.iter().position(|text| text.is_some_and(is_odd))?;
                Some((at, title, texts.value(at)))
            });
            odd.min_by_key(|it| it.0).map_or(Ok(()), |(at, title, text)| {
                Err(Error::input(
                    place.after(at),
                    format!("{title} is {text:?}, which is not a plain int64, though most ids are numbers"),
                    "Correct it, or take every id as a string with --string-ids",
                ))
            })
        })?;
    }
    Err(Error::input("the ids", "some do not fit int64", "Take them as strings with --string-ids"))
}

/// Whether a spreadsheet may have written this for a number, as it does `1,234` and `1.2E+17`.
fn is_number(id: &str) -> bool {
    id.starts_with(|it: char| it.is_ascii_digit())
        && id.replace(|it: char| it == ',' || it.is_whitespace(), "").parse::<f64>().is_ok()
}
