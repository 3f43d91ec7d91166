//! Turns an input's string ids into the integer ids that the graph uses internally.
//!
//! Strings get their ids while the input is read, ahead of the writes. If the cluster cannot record them
//! then, each gets a *stand-in*, which is a number below [`NO_HINT`], and reading goes on. The stand-ins are
//! replaced once every earlier record is in the graph. Only then is it known which time the graph is
//! waiting for, and the clock of a full graph with a window must be told that time to make room.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_client::{Call, Client, Error, Names, Time};

use super::input::{NO_HINT, Record};
use crate::patience::{may_pass, patiently};

/// Gives every string an integer id.
///
/// Giving a string an id does not create a node, so an edge to an unknown string is still refused when
/// it is written.
pub struct Registrar {
    client: Client,
    names: Names,
    patience: Duration,
    stand_ins: Mutex<StandIns>,
}

#[derive(Default)]
struct StandIns {
    /// How many have been given out.
    count: i64,
    /// The string of each that has not been replaced yet.
    strings: HashMap<i64, String>,
}

impl Registrar {
    pub fn new(client: Client, names: Names, patience: Duration) -> Self {
        Self { client, names, patience, stand_ins: Mutex::default() }
    }

    /// The id of each string, or a stand-in for each if the cluster is unavailable.
    pub fn ids(&self, names: &[&str]) -> Result<Vec<i64>, Error> {
        match self.names.register(names, &Call::default()) {
            Err(error) if may_pass(&error) => {
                let mut stand_ins = self.stand_ins.lock();
                let stand_in = |&name: &&str| {
                    stand_ins.count += 1;
                    let id = NO_HINT - stand_ins.count;
                    stand_ins.strings.insert(id, name.to_owned());
                    id
                };
                Ok(names.iter().map(stand_in).collect())
            }
            ids => ids,
        }
    }

    pub fn has_stand_ins(&self, record: &mut Record) -> bool {
        record.nodes().any(|id| *id < NO_HINT)
    }

    /// Replaces the stand-ins in `records`, retrying while the cluster is unavailable. If there is no room
    /// for their strings, the servers are told that the next record to be written has the time `next`.
    pub fn replace_stand_ins<'a>(
        &self,
        records: impl Iterator<Item = &'a mut Record>,
        next: Option<Time>,
    ) -> Result<(), Error> {
        let places = Vec::from_iter(records.flat_map(Record::nodes).filter(|id| **id < NO_HINT));
        let take = |id: &&mut i64| self.stand_ins.lock().strings.remove(id);
        let strings = Option::<Vec<_>>::from_iter(places.iter().map(take));
        let strings = strings.expect("each stand-in is in one record");
        let names = Vec::from_iter(strings.iter().map(String::as_str));
        let ids = patiently(self.patience, || {
            let ids = self.names.register(&names, &Call::default());
            ids.inspect_err(|error| self.client.note_refusal(&error.to_string(), next.iter()))
        })?;
        places.into_iter().zip(ids).for_each(|(place, id)| *place = id);
        Ok(())
    }

    /// The same error, with strings in place of the ids that it names.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        match error {
            Error::UnknownNode { .. } | Error::InvalidArgument(_) => {
                anyhow::Error::msg(self.names.put_names_in(&error.to_string(), &Call::default()))
            }
            _ => error.into(),
        }
    }
}
