//! What a table says of its times, besides their values. No time is to be left out in silence.

use std::ops::{Range, RangeInclusive};

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_schema::DataType;
use shoal_types::Time;
use shoal_types::dating::read_known_at;

use super::columns::{Columns, KNOWN_AT};
use super::table::Table;
use super::times::{is_zoned_timestamp, optional_times, unit_for};
use crate::source::Place;
use crate::{Error, Result};

/// The numbers by which a spreadsheet stores the days from 2000 to 2050.
const SERIAL_DATES: RangeInclusive<i64> = 36_526..=55_153;

impl Table {
    /// `None` unless a column holds timestamps, and then whether they have a zone. Text counts if any of its first values is one.
    pub(super) fn zone_of(&self, name: &str) -> Result<Option<bool>> {
        let (mut zone, mut has_text) = (None, false);
        for (_, kind) in self.value_types_of(name) {
            match kind {
                DataType::Utf8 => has_text = true,
                DataType::Timestamp(_, own) => zone = zone.max(Some(own.is_some())),
                kind => zone = zone.max(unit_for(kind).map(|_| false)),
            }
        }
        for chunk in (0..self.chunks()).take_while(|_| has_text) {
            let first = self.find_in_column(chunk, name, |_, column| {
                let texts = column.as_string_opt::<i32>()?.iter().flatten();
                let mut texts = texts.filter(|it| !it.trim().is_empty()).peekable();
                texts.peek()?;
                Some(texts.find_map(is_zoned_timestamp))
            })?;
            if let Some(of_text) = first {
                return Ok(zone.max(of_text));
            }
        }
        Ok(zone)
    }

    /// Whether a column holds numbers or timestamps. Text counts if any of its first values has a digit.
    pub(super) fn holds_ids_or_times(&self, name: &str) -> Result<bool> {
        if self
            .types_of(name)
            .any(|it| it.is_numeric() || (unit_for(it).is_some() && *it != DataType::Utf8))
        {
            return Ok(true);
        }
        for chunk in 0..self.chunks() {
            let first = self.find_in_column(chunk, name, |_, column| {
                let texts = column.as_string_opt::<i32>().into_iter().flatten().flatten();
                Some(texts.into_iter().any(reads_as_id_or_time))
            })?;
            if first == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the table begins with a CSV file in which this column has what a spreadsheet makes of dates.
    pub(super) fn holds_serial_dates(&self, name: &str) -> Result<bool> {
        if self.chunks() == 0 || self.place(0, 0).lines.is_none() {
            return Ok(false);
        }
        let other = self.find_in_column(0, name, |_, column| {
            let days = column.as_primitive_opt::<Int64Type>();
            let are_serial =
                days.is_some_and(|it| it.iter().flatten().all(|it| SERIAL_DATES.contains(&it)));
            (!are_serial).then_some(())
        })?;
        Ok(other.is_none() && self.has(name))
    }

    /// Fails if a column that is not being read holds timestamps. A table without times would leak them.
    pub(super) fn refuse_unused_timestamps(&self) -> Result<()> {
        for name in self.unread() {
            if self.zone_of(name)?.is_some() {
                return Err(Error::input(
                    format!("the column {name}"),
                    "it holds timestamps, but its table has been given no times, so reads of the past would see all of it",
                    "Name the column with --time, or the table with --timeless",
                ));
            }
        }
        Ok(())
    }

    /// Fails if only some records of the file with these `chunks` have a [`KNOWN_AT`].
    pub(super) fn require_known_at_throughout(&self, chunks: Range<usize>) -> Result<()> {
        let mut first_is_null = None;
        for chunk in chunks {
            let odd = self.find_in_column(chunk, KNOWN_AT, |place, column| {
                let nulls = column.logical_nulls();
                let mut are_null =
                    (0..column.len()).map(|at| nulls.iter().any(|it| it.is_null(at)));
                let at = are_null.position(|it| it != *first_is_null.get_or_insert(it))?;
                Some(place.after(at))
            })?;
            if let Some(place) = odd {
                let problem = format!(
                    "{KNOWN_AT} is empty for some of the file's records, and not for others"
                );
                return Err(Error::input(place, problem, "Give it for every record, or for none"));
            }
        }
        Ok(())
    }
}

/// When each record became known, given its [`KNOWN_AT`] in `column`, and its own time if the table has `times` in a
/// column of some type. One with a null became known at its own time, or has always been.
pub(super) fn known_times(
    column: &arrow_array::ArrayRef,
    times: Option<(&[Time], &DataType)>,
    columns: &Columns,
    place: Place<'_>,
) -> Result<Vec<Time>> {
    let mut known =
        optional_times(column, KNOWN_AT, columns.time_unit, columns.casts.round, place)?;
    let Some((times, kind)) = times else { return Ok(known) };
    let is_bare_number = unit_for(kind).is_some() && unit_for(column.data_type()).is_none();
    for (at, (known, &time)) in known.iter_mut().zip(times).enumerate() {
        *known = read_known_at(time, *known, is_bare_number)
            .map_err(|it| Error::input(place.after(at), it.problem, it.remedy))?;
    }
    Ok(known)
}

/// Whether some text may be an edge's id or a time.
pub fn reads_as_id_or_time(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_digit())
}
