//! What a table says of its times, besides their values. No time is to be left out in silence.

use std::ops::Range;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use shoal_types::Time;
use shoal_types::dating::known_at;

use super::columns::{Columns, KNOWN_AT};
use super::table::Table;
use super::times::{is_zoned_timestamp, optional_times, unit_for};
use crate::source::Place;
use crate::{Error, Result};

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
    let is_early = |(&known, &time): (&Time, &Time)| Time::MIN < known && known < time;
    if let Some(at) = known.iter().zip(times).position(is_early)
        && unit_for(kind).is_some()
        && unit_for(column.data_type()).is_none()
    {
        let problem = format!("{KNOWN_AT} is a number, and is before the record's timestamp");
        return Err(Error::input(place.after(at), problem, "Write both in the same way"));
    }
    known.iter_mut().zip(times).for_each(|(known, &time)| *known = known_at(time, *known));
    Ok(known)
}
