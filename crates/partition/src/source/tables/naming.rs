//! Decides whether ids that are given as text are integers or strings.
//!
//! CSV has no types, so one odd value makes text of a column of integers. Taking all of them for strings
//! would then part `7` from `7.5` or `007` without a word, and make a node of `NULL`.

use arrow_array::cast::AsArray;

use super::ids::whole_number;
use super::table::{RUN_BYTES, Table};
use crate::{Error, Result};

/// Whether `ids`, the distinct values of the table's first columns, are strings. It is an error if they
/// are mostly numbers and not all integers, unless they are digits that are padded to one width.
pub(super) fn are_strings(ids: &[Box<str>], table: &Table, titles: &[&String]) -> Result<bool> {
    let is_odd = |id: &str| whole_number(id.as_bytes()).is_none();
    let is_padded = |id: &str| id.len() == ids[0].len() && id.bytes().all(|it| it.is_ascii_digit());
    if !ids.iter().any(|id| is_odd(id)) {
        return Ok(false);
    }
    let numbers = ids.iter().filter(|id| is_number(id)).count();
    if 2 * numbers < ids.len() || ids.iter().all(|id| is_padded(id)) {
        return Ok(true);
    }
    for chunk in 0..table.chunks() {
        table.read(chunk, RUN_BYTES / 64, |place, columns| {
            let odd = columns.iter().zip(titles).filter_map(|(column, title)| {
                let texts = column.as_string_opt::<i32>()?;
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
