//! Finds the rows without a time whose nodes have dated rows too.
//!
//! Such a node's rows are a history, as in an import, and the one without a time is its oldest. It must not
//! [come last](super::order::Group::rows_come_last), where it would replace the others.

use anyhow::Result;
use shoal_import::source::Tables;
use zerocopy::IntoBytes;

use super::input::{Table, read_piece};
use super::names::Registrar;
use super::order::Placed;
use super::record::Record;
use super::scratch::{Items, Scratch};
use super::target::Target;

/// Their places among all the rows of a group of files.
pub struct OldestRows(Items);

impl OldestRows {
    /// Returns `None` if there are none.
    pub fn find(
        source: &Tables,
        schema: &Target,
        placed: &Placed,
        registrar: Option<&Registrar>,
    ) -> Result<Option<Self>> {
        if !source.rows_have_times() {
            return Ok(None);
        }
        let (mut rows, mut place, mut named) = (Scratch::new(3 * size_of::<i64>())?, 0, Ok(()));
        for from in placed.sources.iter().filter(|it| it.is_of(Table::Nodes)) {
            read_piece(source, from, schema, |record| {
                let is_dated = record.known_at().is_some();
                let Record::Row { id, .. } = record else { return };
                match registrar.map_or(Ok(id), |it| it.likely_id(id)) {
                    Ok(node) => rows.add(&[[node, is_dated.into(), place].as_bytes()], is_dated),
                    Err(error) => named = Err(error),
                }
                place += 1;
            })?;
        }
        named?;
        let (rows, mut oldest) = (rows.finish()?, Scratch::new(size_of::<i64>())?);
        let (mut rows, mut dated, mut is_any) = (rows.cursor()?, None, false);
        while let [Some(node), Some(is_dated), Some(place)] = [0, 1, 2].map(|it| rows.integer(it)) {
            if is_dated == 1 {
                dated = Some(node);
            } else if dated == Some(node) {
                oldest.add(&[place.as_bytes()], false);
                is_any = true;
            }
            rows.advance()?;
        }
        is_any.then(|| oldest.finish().map(Self)).transpose()
    }

    /// Says for each of the group's rows whether it is one of these.
    pub fn marks(&self) -> Result<impl Iterator<Item = Result<bool>>> {
        let mut oldest = self.0.cursor()?;
        Ok((0..).map(move |place| match oldest.integer(0) == Some(place) {
            true => oldest.advance().map(|()| true),
            false => Ok(false),
        }))
    }
}
