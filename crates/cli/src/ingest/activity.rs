//! Keeps each node of an export alive for as long as it would have been in the exported graph.
//!
//! What last made a node active may have left no record, as when a row was superseded. The ingest then sends the
//! node's last row once more at that time, with a `row_time` that has it superseded. Such a *reminder* is no record
//! of the input, and sending it twice changes nothing.

use anyhow::Result;
use shoal_client::Time;
use shoal_import::source::Tables;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::input::{NO_HINT, Record, read_piece};
use super::names::Registrar;
use super::order::Placed;
use super::scratch::{Items, Scratch};
use super::target::Target;

/// A row in a scratch file. Its values follow.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head {
    /// What the file is sorted by.
    key: i64,
    id: i64,
    row_time: Time,
    known_at: Time,
    /// Orders two rows of one time: 0 for the node's first, and otherwise 1.
    tie: i64,
    last_active: Time,
}

/// The reminders, in order of time.
pub struct Reminders(Items);

impl Reminders {
    /// Finds those of an export that are due from `clock` on. None is later than `latest`.
    pub fn of(
        source: &Tables,
        schema: &Target,
        export: &Placed,
        registrar: Option<&Registrar>,
        [clock, latest]: [Time; 2],
    ) -> Result<Self> {
        let width = size_of::<Head>() + schema.row_bytes();
        let (mut rows, mut ends) = (Scratch::new(width)?, Scratch::new(2 * size_of::<i64>())?);
        let mut named = Ok(());
        let mut node_of = |id| {
            let node = registrar.map_or(Ok(id), |it| it.likely_id(id));
            node.map_err(|error| named = Err(error)).unwrap_or(id)
        };
        for from in &export.sources {
            read_piece(source, from, schema, |record| {
                let [row_time, known_at] =
                    [record.time(), record.known_at()].map(|it| it.unwrap_or(Time::MIN));
                match record {
                    Record::Row { id, x, is_first, last_active, .. } => {
                        let (key, tie) = (node_of(id), (!is_first).into());
                        let last_active = last_active.unwrap_or(known_at).min(latest);
                        let head = Head { key, id, row_time, known_at, tie, last_active };
                        rows.add(&[head.as_bytes(), &x], false);
                    }
                    Record::Edge { src, dst, .. } => {
                        for id in [src, dst] {
                            ends.add(&[[node_of(id), known_at].as_bytes()], false);
                        }
                    }
                }
            })?;
        }
        named?;
        let (rows, ends, mut due) = (rows.finish()?, ends.finish()?, Scratch::new(width)?);
        let (mut rows, mut ends) = (rows.cursor()?, ends.cursor()?);
        while let Some((mut last, mut x)) = split(rows.item()).map(|(head, x)| (head, x.to_vec())) {
            while let Some((head, own)) = split(rows.item()).filter(|it| it.0.key == last.key) {
                if (head.known_at, head.tie) >= (last.known_at, last.tie) {
                    (last, x) = (head, own.to_vec());
                }
                rows.advance()?;
            }
            let mut recorded = last.known_at;
            while let Some((node, time)) =
                ends.integer(0).zip(ends.integer(1)).filter(|it| it.0 <= last.key)
            {
                recorded = if node == last.key { recorded.max(time) } else { recorded };
                ends.advance()?;
            }
            if last.last_active > recorded && last.last_active >= clock {
                due.add(&[Head { key: last.last_active, ..last }.as_bytes(), &x], false);
            }
        }
        due.finish().map(Self)
    }

    /// Passes on the records that `read` gives, which are in order of time, with the reminders among them.
    pub fn merge(
        &self,
        read: impl FnOnce(&mut dyn FnMut(Record)) -> Result<()>,
        mut each: impl FnMut(Record),
    ) -> Result<()> {
        let (mut due, mut outcome) = (self.0.cursor()?, Ok(()));
        let mut pass_on = |record: Option<Record>| {
            let until = record.as_ref().map_or(Some(Time::MAX), Record::known_at);
            while let Some((head, x)) =
                split(due.item()).filter(|it| outcome.is_ok() && Some(it.0.key) <= until)
            {
                each(Record::Row {
                    id: head.id,
                    x: x.into(),
                    time: head.row_time.checked_sub(1),
                    known_at: Some(head.last_active),
                    near: NO_HINT,
                    is_first: false,
                    only_creates: false,
                    last_active: None,
                    is_reminder: true,
                    brought_at: None,
                    target: None,
                });
                outcome = due.advance();
            }
            record.into_iter().filter(|_| outcome.is_ok()).for_each(&mut each);
        };
        read(&mut |record| pass_on(Some(record)))?;
        pass_on(None);
        outcome
    }
}

fn split(item: Option<&[u8]>) -> Option<(Head, &[u8])> {
    Head::read_from_prefix(item?).ok()
}
