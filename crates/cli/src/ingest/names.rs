//! Turns an input's string ids into the integer ids that the graph uses internally.
//!
//! Strings get their ids while the input is read, ahead of the writes. If the cluster cannot record them
//! then, each gets a *stand-in*, which is a number below [`NO_HINT`], and reading goes on. The stand-ins are
//! replaced once every earlier record is in the graph. Only then is it known which time the graph is
//! waiting for, and the clock of a full graph with a window must be told that time to make room.
//!
//! New strings also get stand-ins while the records that are in the graph are passed over. They are those of
//! nodes that a renewal has shed, and must not be recorded again. So do erased strings, which only a record that
//! creates their node brings back.
//!
//! A string may be erased between its look-up and its record's write. That record is then written as any later one would be,
//! and creates the node anew. So the latest strings of standard input are kept, and files are read again.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use shoal_client::{Call, Client, Error, Found, Names};

use super::args::Args;
use super::record::{NO_HINT, Record};
use super::target::Target;
use crate::patience::{may_pass, patiently};

/// Standard input is read ahead by fewer strings than this.
const RECENT_STRINGS: usize = 1 << 20;

/// The error for a record whose string was erased, and is no longer known.
#[derive(Debug)]
pub struct Forgotten;

impl fmt::Display for Forgotten {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(
            "one of its string ids was erased after it had been read: run the command again",
        )
    }
}

impl std::error::Error for Forgotten {}

/// The strings that were last given ids, and their number. Each call's lie end to end, after their ids and ends.
#[derive(Default)]
struct Recent(VecDeque<(Vec<(i64, usize)>, String)>, usize);

impl Recent {
    fn add(&mut self, ids: &[i64], names: &[&str]) {
        let ends = names.iter().scan(0, |end, name| {
            *end += name.len();
            Some(*end)
        });
        self.0.push_back((ids.iter().copied().zip(ends).collect(), names.concat()));
        self.1 += ids.len();
        while self.1 - self.0[0].0.len() > RECENT_STRINGS {
            self.1 -= self.0.pop_front().map_or(0, |it| it.0.len());
        }
    }

    fn get(&self, id: i64) -> Option<String> {
        self.0.iter().rev().find_map(|(ids, text)| {
            let at = ids.iter().position(|it| it.0 == id)?;
            Some(text[at.checked_sub(1).map_or(0, |it| ids[it].1)..ids[at].1].to_owned())
        })
    }
}

/// Gives every string an integer id.
///
/// Giving a string an id does not create a node, so an edge to an unknown string is still refused when
/// it is written.
pub struct Registrar {
    client: Client,
    /// The ingest's bookmark.
    feed: String,
    names: Names,
    /// See [`Target::strings`].
    strings: [bool; 3],
    create_missing: bool,
    /// Whether the records remove edges, and so store no string.
    removes: bool,
    patience: Duration,
    stand_ins: Mutex<StandIns>,
    /// It is `None` for files.
    recent: Option<Mutex<Recent>>,
    is_writing: AtomicBool,
    /// Whether the table knows which strings were erased. Otherwise none is stored ahead of its record.
    knows_erased: bool,
    /// The strings of the last stand-ins to be replaced that have not been stored, by the ids that they would get.
    unstored: Mutex<HashMap<i64, String>>,
}

/// The strings of the stand-ins. Sorting reads whole files ahead, so they are kept in a scratch file, each
/// after its length. A stand-in says where its string is.
#[derive(Default)]
struct StandIns {
    file: Option<File>,
    bytes: u64,
    /// How many have not been replaced yet.
    left: u64,
}

impl StandIns {
    /// Gives a stand-in to each string that has no id.
    fn fill_in(&mut self, ids: Vec<Option<i64>>, names: &[&str]) -> io::Result<Vec<i64>> {
        let mut new = Vec::new();
        let mut stand_in = |name: &str| {
            let at = self.bytes + new.len() as u64;
            new.extend((name.len() as u32).to_le_bytes().iter().chain(name.as_bytes()));
            self.left += 1;
            NO_HINT - 1 - at as i64
        };
        let ids = ids
            .into_iter()
            .zip(names)
            .map(|(id, name)| id.unwrap_or_else(|| stand_in(name)))
            .collect();
        if !new.is_empty() {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            self.file.insert(file).write_all_at(&new, self.bytes)?;
            self.bytes += new.len() as u64;
        }
        Ok(ids)
    }

    fn get(&self, stand_in: i64) -> io::Result<String> {
        let file = self.file.as_ref().expect("each stand-in is in one record");
        let (at, mut length) = (stand_in.abs_diff(NO_HINT - 1), [0; 4]);
        file.read_exact_at(&mut length, at)?;
        let mut string = vec![0; u32::from_le_bytes(length) as usize];
        file.read_exact_at(&mut string, at + length.len() as u64)?;
        String::from_utf8(string).map_err(io::Error::other)
    }

    fn take(&mut self, stand_in: i64) -> io::Result<String> {
        let string = self.get(stand_in)?;
        self.left -= 1;
        if self.left == 0 {
            *self = Self::default();
        }
        Ok(string)
    }
}

impl Registrar {
    /// Connects to the graph's string ids, if the input has any `strings`.
    pub fn connect(
        (client, feed): (&Client, &str),
        target @ &Target { strings, .. }: &Target,
        args: &Args,
    ) -> Result<Option<Self>, Error> {
        let (create_missing, patience) = (args.create_missing, args.patience.into());
        let named = client.schema().node_types.iter().find(|it| it.names.is_some());
        let Some(named) = named.filter(|_| strings.contains(&true)) else { return Ok(None) };
        let of_type = client.table(named.table)?;
        let names = patiently(patience, || of_type.connect_to_names(&Call::default()))?;
        let (stand_ins, is_writing) = Default::default();
        let recent = (args.tables() == [None; 2]).then(Mutex::default);
        Ok(Some(Self {
            client: client.clone(),
            feed: feed.into(),
            names,
            strings,
            create_missing,
            removes: target.removes(),
            patience,
            stand_ins,
            recent,
            is_writing,
            knows_erased: named.names.is_some_and(|it| !it.lacks_erased),
            unstored: Mutex::default(),
        }))
    }

    /// The id of each string, or a stand-in for it.
    pub fn ids(&self, names: &[&str]) -> anyhow::Result<Vec<i64>> {
        self.names.check(names)?;
        let (call, _feeding) = (Call::default(), self.client.feeding(Some(&self.feed)));
        if self.removes {
            return Ok(patiently(self.patience, || self.names.ids_to_be(names, &call))?);
        }
        let ids = match self.is_writing.load(Relaxed) && self.knows_erased {
            true => {
                let id = |found| if let Found::Id(id) = found { Some(id) } else { None };
                self.names
                    .register_unless_erased(names, &call)
                    .map(|ids| ids.into_iter().map(id).collect())
            }
            false => self.names.ids(names, &call),
        };
        let ids = match ids {
            Err(error) if may_pass(&error) => vec![None; names.len()],
            ids => ids?,
        };
        let ids = self.stand_ins.lock().fill_in(ids, names)?;
        self.remember(&ids, names);
        Ok(ids)
    }

    /// The id of each string that a file gives as an integer. As in a write, the graph must have that string already,
    /// since 7 may stand for "007".
    pub fn ids_of_numbers(&self, digits: &[&str]) -> anyhow::Result<Vec<i64>> {
        let (call, _feeding) = (Call::default(), self.client.feeding(Some(&self.feed)));
        let mut ids = patiently(self.patience, || self.names.ids(digits, &call))?;
        if ids.contains(&None) {
            ids = patiently(self.patience, || {
                self.names.catch_up(&call).and_then(|()| self.names.ids(digits, &call))
            })?;
        }
        let unknown = |it| {
            anyhow::anyhow!(
                "the id {it} is an integer, and the graph has no such string. Write the ids as strings"
            )
        };
        ids.into_iter().zip(digits).map(|(id, it)| id.ok_or_else(|| unknown(it))).collect()
    }

    fn remember(&self, ids: &[i64], names: &[&str]) {
        self.recent.iter().filter(|_| !ids.is_empty()).for_each(|it| it.lock().add(ids, names));
    }

    /// Stores again the strings of the nodes that a record may create.
    pub fn revive(&self, record: &mut Record) -> anyhow::Result<()> {
        let creations = record.creations(self.strings, self.create_missing);
        let created = creations.zip(record.strings(self.strings)).filter(|it| it.0);
        let ids = Vec::from_iter(created.map(|it| *it.1));
        let strings =
            Option::<Vec<_>>::from_iter(ids.iter().map(|&it| self.recent.as_ref()?.lock().get(it)));
        self.store_again(&ids, &strings.ok_or(Forgotten)?)
    }

    fn store_again(&self, ids: &[i64], strings: &[String]) -> anyhow::Result<()> {
        let (names, call) = (Vec::from_iter(strings.iter().map(String::as_str)), Call::default());
        let _feeding = self.client.feeding(Some(&self.feed));
        let given = patiently(self.patience, || {
            self.names.catch_up(&call).and_then(|_| self.names.register(&names, &call))
        })?;
        Ok((given == ids).then_some(()).ok_or(Forgotten)?)
    }

    /// Stores the erased strings of the nodes that some records may create, as far as those were known to be erased when their
    /// stand-ins were replaced. Returns whether there were any.
    pub fn revive_known<'a>(
        &self,
        records: impl Iterator<Item = &'a mut Record>,
    ) -> anyhow::Result<bool> {
        let mentions = records.flat_map(|it| {
            it.creations(self.strings, self.create_missing).zip(it.strings(self.strings))
        });
        let known =
            mentions.filter(|it| it.0).filter_map(|it| self.unstored.lock().remove_entry(it.1));
        let (ids, strings): (Vec<_>, Vec<_>) = known.unzip();
        if !ids.is_empty() {
            self.store_again(&ids, &strings)?;
        }
        Ok(!ids.is_empty())
    }

    /// Says that the records which are in the graph have been passed over.
    pub fn begin_writing(&self) {
        self.is_writing.store(true, Relaxed);
    }

    /// The same number for every mention of a node. Each mention of a new string has a stand-in of its own.
    pub fn likely_id(&self, id: i64) -> io::Result<i64> {
        if id >= NO_HINT {
            return Ok(id);
        }
        Ok(shoal_types::names::candidate(&self.stand_ins.lock().get(id)?, 0))
    }

    pub fn has_stand_ins(&self, record: &mut Record) -> bool {
        record.strings(self.strings).any(|id| *id < NO_HINT)
    }

    /// Replaces the stand-ins in `records`, retrying while the cluster is unavailable.
    ///
    /// If the records `are_written`, their strings get the ids that they had, and are not recorded. Otherwise
    /// the first is the next to be written, and the servers are told its time if there is no room.
    pub fn replace_stand_ins<'a>(
        &self,
        records: impl Iterator<Item = &'a mut Record>,
        are_written: bool,
    ) -> anyhow::Result<()> {
        let mut records = records.peekable();
        let next = records.peek().and_then(|record| record.known_at());
        let mentions = records.flat_map(|it| {
            it.creations(self.strings, self.create_missing).zip(it.strings(self.strings))
        });
        let (creations, places): (Vec<_>, Vec<_>) = mentions.filter(|it| *it.1 < NO_HINT).unzip();
        let strings = places.iter().map(|id| self.stand_ins.lock().take(**id));
        let strings = strings.collect::<io::Result<Vec<_>>>()?;
        let names = Vec::from_iter(strings.iter().map(String::as_str));
        let _feeding = self.client.feeding(Some(&self.feed));
        let found = patiently(self.patience, || {
            if are_written {
                return self.names.find(&names, &Call::default());
            }
            let created =
                Vec::from_iter(names.iter().zip(&creations).filter(|it| *it.1).map(|it| *it.0));
            let stored = self.names.register_unless_erased(&created, &Call::default());
            if stored.as_ref().is_err_and(|error| error.full().is_some()) {
                self.client.note_refusal(Some(&self.feed), next.iter());
            }
            stored.and_then(|_| self.names.find_surely(&names, &Call::default()))
        })?;
        let unstored = found.iter().zip(&names).filter(|it| it.0.is_free());
        *self.unstored.lock() = unstored.map(|(it, name)| (it.id(), (*name).to_owned())).collect();
        let ids = Vec::from_iter(found.iter().map(Found::id));
        self.remember(&ids, &names);
        places.into_iter().zip(ids).for_each(|(place, id)| *place = id);
        Ok(())
    }

    /// The same error, with strings in place of the ids that it names.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        match error {
            Error::UnknownNode { .. } | Error::InvalidArgument(_) => {
                let message = self.names.put_names_in(&error.to_string(), &Call::default());
                let put = |text: String, (id, name): (&i64, _)| {
                    text.replace(&id.to_string(), &format!("{name:?}"))
                };
                anyhow::Error::msg(self.unstored.lock().iter().fold(message, put))
            }
            _ => error.into(),
        }
    }
}
