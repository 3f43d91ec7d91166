//! Tells whether the ids of a type of node are strings, and turns them into the graph's integers.
//!
//! CSV has no types, so one odd value makes text of a column of integers. Taking all of them for strings
//! would then part `7` from `7.5` or `007` without a word, and make a node of `NULL`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType;
use xxhash_rust::xxh3::xxh3_64;

use super::ids::{self, whole_number};
use super::table::{RUN_BYTES, Table};
use crate::sample::Distinct;
use crate::source::readings;
use crate::source::{Names, Place};
use crate::{Error, Result, threads};

/// Looks up string ids in a graph that a cluster already holds. It returns the integer id of each, or
/// an error message. It is told whether the file declares them as integers, which may have lost their leading zeros.
pub(super) type LookUp = dyn Fn(&[&str], bool) -> Result<Vec<i64>, String> + Send + Sync;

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
            Self::Imported(names) => Ok(ids::strings(column, title, place)?
                .iter()
                .flatten()
                .map(|it| names.id_of(it))
                .collect()),
            Self::LookedUp(look_up) => {
                let names = ids::strings(column, title, place)?;
                let names = Vec::from_iter(names.iter().flatten());
                if let Some(at) = names.iter().position(|it| it.is_empty()) {
                    let problem = format!("{title} is an empty string");
                    return Err(Error::input(
                        place.after(at),
                        problem,
                        "Fill it in, or drop the row",
                    ));
                }
                let are_numbers = place.lines.is_none() && ids::holds_integers(column.data_type());
                let found = look_up(&names, are_numbers);
                found
                    .map(Cow::Owned)
                    .map_err(|cause| Error::input(place, cause, "Then run the command again"))
            }
        }
    }

    /// The column as strings, if it holds the names of an import.
    pub fn strings(
        &self,
        column: &ArrayRef,
        title: &str,
        place: Place<'_>,
    ) -> Result<Option<StringArray>> {
        matches!(self, Self::Imported(_)).then(|| ids::strings(column, title, place)).transpose()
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
        let names = Vec::from_iter(names.iter().map(|it| it.filter(|it| !it.is_empty())));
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

/// Whether the ids in these columns are strings. The columns are read only if that is the only way to tell.
pub(super) fn hold_strings(columns: &[IdColumn<'_>], are_declared: bool) -> Result<bool> {
    let has_text = |it: &IdColumn<'_>| it.table.types_of(it.title).any(|it| *it == DataType::Utf8);
    if !are_declared && !columns.iter().any(has_text) {
        return Ok(false);
    }
    let declared = || columns.iter().flat_map(|it| it.table.declared_types_of(it.title));
    let are_declared = are_declared
        || (declared().any(|it| *it == DataType::Utf8) && !declared().any(ids::holds_integers));
    let question =
        ("strings", Vec::from_iter(columns.iter().map(|it| (it.table.identity(), it.at))));
    Ok(are_declared || readings::once(question, || are_strings(&Looks::of(columns)?, columns))?)
}

/// What the values of some columns of text look like.
#[derive(Default)]
struct Looks {
    sample: Distinct<Box<str>, 4096>,
    has_odd: bool,
    /// Whether one is not all digits, and the lengths of the others, up to two.
    has_letters: bool,
    lengths: BTreeSet<usize>,
}

impl Looks {
    fn of(columns: &[IdColumn<'_>]) -> Result<Self> {
        let mut all = Self::default();
        for (table, columns) in by_table(columns) {
            let read_chunk = |looks: &mut Self, chunk| {
                table.read(chunk, RUN_BYTES / 64, |place, read| {
                    columns.iter().try_for_each(|it| {
                        ids::strings(&read[it.at], it.title, place)
                            .map(|ids| ids.iter().flatten().for_each(|id| looks.add(id)))
                    })
                })
            };
            for own in threads::run(
                rayon::current_num_threads(),
                table.chunks(),
                Self::default,
                read_chunk,
            )? {
                all.sample.merge(own.sample);
                all.has_odd |= own.has_odd;
                all.has_letters |= own.has_letters;
                all.lengths.extend(own.lengths);
            }
        }
        Ok(all)
    }

    fn add(&mut self, id: &str) {
        self.sample.add(xxh3_64(id.as_bytes()), || id.into());
        self.has_odd = self.has_odd || is_odd(id);
        self.has_letters = self.has_letters || !id.bytes().all(|it| it.is_ascii_digit());
        if !self.has_letters && self.lengths.len() < 2 {
            self.lengths.insert(id.len());
        }
    }
}

fn is_odd(id: &str) -> bool {
    whole_number(id.as_bytes()).is_none()
}

fn by_table<'a>(
    columns: &'a [IdColumn<'a>],
) -> impl Iterator<Item = (&'a Table, &'a [IdColumn<'a>])> {
    columns.chunk_by(|a, b| std::ptr::eq(a.table, b.table)).map(|same| (same[0].table, same))
}

/// Whether the values of some columns are strings. It is an error if the distinct ones are mostly numbers and not
/// all integers, unless they are digits that are padded to one width.
fn are_strings(looks: &Looks, columns: &[IdColumn<'_>]) -> Result<bool> {
    if !looks.has_odd {
        return Ok(false);
    }
    let numbers = looks.sample.values().filter(|id| is_number(id)).count();
    if 2 * numbers < looks.sample.values().len() || (!looks.has_letters && looks.lengths.len() == 1)
    {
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
