//! String ids: finding the integer id of a string (a *name*), and giving a new name an id.
//!
//! The names are kept in a *table*, which is a hidden graph whose rows hold them. A name's possible
//! ids, its *candidates*, are a sequence of hashes of it, and it gets the first that is free. See
//! [`shoal_types::names`]. An erasure may free an earlier candidate than a name's own, so a search then looks a little further.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use shoal_protocol::Error;
use shoal_types::names::{NameTable, candidate};
use shoal_types::{Epoch, PartitionId};

use crate::options::Deadline;
use crate::{At, Call, Client, Options, Source, Write};

/// The most rows, in bytes, that one call to the table reads or writes.
const PAGE_BYTES: usize = 2 << 20;
/// A search looks at this many candidates after a free one. Among three billion names, about one has its second candidate,
/// and the chance that any has its fourth is below one in 10^18.
const LOOK_AHEAD: u64 = 2;

/// A connection to the table of a graph's names.
///
/// It knows the name of every node in every epoch that the graph's client has seen.
pub struct Names {
    table: NameTable,
    /// The table is a graph of its own, with epochs of its own.
    client: Client,
    /// The client of the graph that the names belong to.
    named: Client,
    /// `client` has seen a new enough epoch of the table to find the name of every node in this epoch
    /// of the graph.
    covered: AtomicU64,
    /// The version of `named`'s map when `client` last asked for its own.
    followed: AtomicU64,
}

/// Where the search for a name ended.
#[derive(Clone, Copy)]
pub enum Found {
    /// The name has this id.
    Id(i64),
    /// The name has no id yet. A name has a sequence of possible ids, and this is the first that no
    /// other name has taken.
    Free(i64),
}

impl Found {
    /// The id that the name has or would get.
    pub fn id(&self) -> i64 {
        let (Self::Id(id) | Self::Free(id)) = *self;
        id
    }

    /// Whether the name has no id.
    pub fn is_free(&self) -> bool {
        matches!(self, Self::Free(_))
    }
}

/// Whether the catalog is asked before an id counts as free. That takes several more rounds.
#[derive(Clone, Copy, PartialEq)]
enum Sure {
    Yes,
    No,
}

impl Client {
    /// Connects to the table of this graph's names. It fails unless the graph has string ids.
    pub fn connect_to_names(&self, call: &Call) -> Result<Names, Error> {
        let table = self.schema().names().ok_or_else(|| {
            Error::InvalidArgument("this graph was imported with integer ids: give integers".into())
        })?;
        let deadline = self.deadline(call);
        self.cluster.confirm_name(deadline)?;
        let call = &Call { timeout: Some(deadline.left()), ..*call };
        let map = self.cluster.map.load_full();
        // If the user gave more addresses than the map has, the map may be of before the cluster grew.
        let (given, mut addresses) = (self.cluster.given_addresses(), self.addresses());
        if given.clone().count() > addresses.len() {
            addresses.extend(given.map(str::to_owned));
            addresses.sort_unstable();
            addresses.dedup();
        }
        let Options { timeout, token, tls_ca, uses_environment, priority, same_host, .. } =
            self.options().clone();
        let (companion_of, cache_bytes) = (Some(self.history()), Some(0));
        let options = Options {
            graph: self.options().graph.clone(),
            companion_of,
            timeout,
            token,
            tls_ca,
            uses_environment,
            priority,
            same_host,
            cache_bytes,
            vigil_places: self.options().vigil_places.clone(),
            ..Options::default()
        };
        let client = Self::connect_with(&addresses.join(","), options, call)?;
        if client.schema().names() != Some(table) {
            let problem =
                "this graph's string ids were replaced by another import's: import it again";
            return Err(Error::InvalidArgument(problem.into()));
        }
        let (covered, followed) = (AtomicU64::new(0), AtomicU64::new(map.version));
        Ok(Names { table, client, named: self.clone(), covered, followed })
    }
}

impl Names {
    /// The id of each name, or `None` if it has none.
    pub fn ids(&self, names: &[&str], call: &Call) -> Result<Vec<Option<i64>>, Error> {
        let id = |found| if let Found::Id(id) = found { Some(id) } else { None };
        Ok(self.find(names, call)?.into_iter().map(id).collect())
    }

    /// The id that each name has, or else the one that it would get.
    pub fn find(&self, names: &[&str], call: &Call) -> Result<Vec<Found>, Error> {
        let deadline = self.client.deadline(call);
        let is_incomplete = |all: &Vec<_>| all.iter().any(|it| matches!(it, Found::Free(_)));
        self.look_up(
            || self.search(names, Sure::Yes, deadline, call),
            is_incomplete,
            deadline,
            call,
        )
    }

    /// The id that each name has or would get, for a read in which a node may be missing. It does not need the catalog,
    /// and so may not know a recent name.
    ///
    /// If a node turns out to have an id that was free, that may be another name's: see [`Names::find_surely`].
    pub fn guess(&self, names: &[&str], call: &Call) -> Result<Vec<Found>, Error> {
        self.search(names, Sure::No, self.client.deadline(call), call)
    }

    /// As [`Names::find`], with every name that has an id by now.
    pub fn find_surely(&self, names: &[&str], call: &Call) -> Result<Vec<Found>, Error> {
        let deadline = self.client.deadline(call);
        let mut found = self.search(names, Sure::No, deadline, call)?;
        let free = Vec::from_iter((0..names.len()).filter(|&at| found[at].is_free()));
        if !free.is_empty() {
            self.catch_up(&rest(deadline, call))?;
            let again = Vec::from_iter(free.iter().map(|&at| names[at]));
            let again = self.search(&again, Sure::No, deadline, call)?;
            free.into_iter().zip(again).for_each(|(at, it)| found[at] = it);
        }
        Ok(found)
    }

    /// The ids that [`Names::find_surely`] gives.
    pub fn ids_to_be(&self, names: &[&str], call: &Call) -> Result<Vec<i64>, Error> {
        Ok(self.find_surely(names, call)?.iter().map(Found::id).collect())
    }

    /// Asks the catalog, so that later look-ups find every name that has an id by now.
    pub fn catch_up(&self, call: &Call) -> Result<(), Error> {
        self.client.catch_up(call)
    }

    /// Every name that did not get its first candidate, with its id. This reads the whole table.
    pub fn displaced(&self, call: &Call) -> Result<Vec<(i64, String)>, Error> {
        let (table, mut displaced) = (self.client.snapshot(At::Newest, call)?, Vec::new());
        for partition in (0..self.client.schema().partitions).map(PartitionId) {
            for page in table.nodes(partition) {
                let page = page?;
                for (&id, row) in page.ids.iter().zip(page.x.chunks(self.table.width as usize)) {
                    let name = String::from_utf8_lossy(NameTable::name_in(row));
                    if id != candidate(&name, 0) {
                        displaced.push((id, name.into_owned()));
                    }
                }
            }
        }
        Ok(displaced)
    }

    /// Fails if a name is too long to be given an id.
    pub fn check(&self, names: &[&str]) -> Result<(), Error> {
        let width = self.table.width as usize;
        names.iter().find(|name| name.len() > width).map_or(Ok(()), |name| {
            Err(Error::InvalidArgument(format!(
                "the id {name:?} is longer than the {width} bytes that this graph was imported with: shorten it"
            )))
        })
    }

    /// The id of each name. A name that has no id is given one until it is erased, but that creates no node.
    pub fn register(&self, names: &[&str], call: &Call) -> Result<Vec<i64>, Error> {
        Ok(self
            .store(names, true, call)?
            .into_iter()
            .map(|(Found::Id(id) | Found::Free(id))| id)
            .collect())
    }

    /// As [`Names::register`], for a write that may never create its nodes. A name that has been erased stays without an id.
    /// A write that does create its node fails with [`Error::unnamed`].
    pub fn register_unless_erased(&self, names: &[&str], call: &Call) -> Result<Vec<Found>, Error> {
        self.store(names, false, call)
    }

    fn store(&self, names: &[&str], revives: bool, call: &Call) -> Result<Vec<Found>, Error> {
        let mut erased = HashSet::new();
        let (deadline, width) = (self.client.deadline(call), self.table.width as usize);
        self.check(names)?;
        let (mut ids, mut open) =
            (vec![Found::Free(0); names.len()], Vec::from_iter(0..names.len()));
        // Another writer may take a free id first. So after claiming an id, search again to see who got
        // it.
        while !open.is_empty() {
            let sought = Vec::from_iter(open.iter().map(|&at| names[at]));
            let mut claims = HashMap::default();
            for (at, found) in std::mem::take(&mut open).into_iter().zip(self.search(
                &sought,
                Sure::No,
                deadline,
                call,
            )?) {
                match found {
                    Found::Id(_) => ids[at] = found,
                    Found::Free(id) if erased.contains(&id) => ids[at] = found,
                    // It is how a missing value is written, and would link all that have one.
                    Found::Free(_) if names[at].is_empty() => {
                        let problem = "an id is an empty string: fill it in, or drop that record";
                        return Err(Error::InvalidArgument(problem.into()));
                    }
                    Found::Free(id) => {
                        claims.entry(id).or_insert(names[at]);
                        open.push(at);
                    }
                }
            }
            for claims in Vec::from_iter(claims).chunks(PAGE_BYTES / width) {
                match self.claim(claims, revives, &rest(deadline, call)) {
                    Err(Error::Erased { ids }) => erased.extend(ids),
                    claimed => claimed?,
                }
            }
        }
        Ok(ids)
    }

    /// The name of each id. It fails with [`Error::UnknownNode`] if one has none.
    pub fn names(&self, ids: &[i64], call: &Call) -> Result<Vec<String>, Error> {
        let names = self.names_if_any(ids, call)?;
        let unknown =
            Vec::from_iter(ids.iter().zip(&names).filter(|it| it.1.is_none()).map(|it| *it.0));
        if !unknown.is_empty() {
            return Err(Error::unknown(unknown));
        }
        Ok(names.into_iter().flatten().collect())
    }

    /// The name of each id, or `None` if it has none.
    pub fn names_if_any(&self, ids: &[i64], call: &Call) -> Result<Vec<Option<String>>, Error> {
        let deadline = self.client.deadline(call);
        let is_incomplete = |held: &HashMap<_, _>| ids.iter().any(|id| !held.contains_key(id));
        let held = self.look_up(
            || self.read(ids, Sure::Yes, deadline, call),
            is_incomplete,
            deadline,
            call,
        )?;
        Ok(ids.iter().map(|id| Some(String::from_utf8_lossy(held.get(id)?).into_owned())).collect())
    }

    /// Replaces each id in an error's message by its name, in quotes. An id is a hash of 63 bits, so no
    /// other number is mistaken for one. If the table cannot be read, the message is returned as it is.
    pub fn put_names_in(&self, message: &str, call: &Call) -> String {
        /// Fewer than one id in a billion has fewer digits, and is left as a number.
        const LEAST_DIGITS: usize = 10;
        let numbers = message.split(|it: char| !it.is_ascii_digit());
        let ids = numbers.filter(|it| it.len() >= LEAST_DIGITS).filter_map(|it| it.parse().ok());
        let (ids, deadline) = (Vec::from_iter(ids), self.client.deadline(call));
        let is_incomplete = |held: &HashMap<_, _>| ids.iter().any(|id| !held.contains_key(id));
        let held = self.look_up(
            || self.read(&ids, Sure::Yes, deadline, call),
            is_incomplete,
            deadline,
            call,
        );
        held.unwrap_or_default().iter().fold(message.to_owned(), |message, (id, name)| {
            message.replace(&id.to_string(), &format!("{:?}", String::from_utf8_lossy(name)))
        })
    }

    /// Reads the table, and reads it again if something is missing that may only be too recent.
    ///
    /// A name never changes, so a name that is found in any epoch of the table is right. A name is
    /// committed before its node, so the catalog's newest epoch of the table has all that the graph
    /// needs.
    fn look_up<T>(
        &self,
        read: impl Fn() -> Result<T, Error>,
        is_incomplete: impl Fn(&T) -> bool,
        deadline: Deadline,
        call: &Call,
    ) -> Result<T, Error> {
        let (needed, covered) = (self.named.seen().0, self.covered.load(Ordering::SeqCst));
        let found = read()?;
        if covered >= needed || !is_incomplete(&found) {
            return Ok(found);
        }
        self.client.catch_up(&rest(deadline, call))?;
        self.covered.fetch_max(needed, Ordering::SeqCst);
        read()
    }

    /// Follows each name's candidates, until one holds that name or is free.
    fn search(
        &self,
        names: &[&str],
        sure: Sure,
        deadline: Deadline,
        call: &Call,
    ) -> Result<Vec<Found>, Error> {
        let (mut found, mut open) =
            (vec![Found::Free(0); names.len()], Vec::from_iter(0..names.len()));
        let mut free = Vec::new();
        for attempt in 0.. {
            if open.is_empty() {
                break;
            }
            let candidates = Vec::from_iter(open.iter().map(|&at| candidate(names[at], attempt)));
            let held = self.read(&candidates, sure, deadline, call)?;
            for (at, id) in std::mem::take(&mut open).into_iter().zip(candidates) {
                match held.get(&id) {
                    None => {
                        found[at] = Found::Free(id);
                        free.push((at, attempt));
                    }
                    Some(name) if **name == *names[at].as_bytes() => found[at] = Found::Id(id),
                    Some(_) => open.push(at),
                }
            }
        }
        if self.table.lacks_erased || self.client.last_erasure() > Epoch(0) {
            let later = |&(at, attempt): &(usize, u64)| {
                (1..=LOOK_AHEAD).map(move |more| (at, candidate(names[at], attempt + more)))
            };
            let later = Vec::from_iter(free.iter().flat_map(later));
            let held =
                self.read(&Vec::from_iter(later.iter().map(|it| it.1)), sure, deadline, call)?;
            let is_own = |&(at, id): &(usize, i64)| {
                held.get(&id).is_some_and(|it| **it == *names[at].as_bytes())
            };
            later.into_iter().filter(is_own).for_each(|(at, id)| found[at] = Found::Id(id));
        }
        Ok(found)
    }

    /// The names of those of `ids` that have one.
    fn read(
        &self,
        ids: &[i64],
        sure: Sure,
        deadline: Deadline,
        call: &Call,
    ) -> Result<HashMap<i64, Box<[u8]>>, Error> {
        if ids.is_empty() {
            return Ok(HashMap::default());
        }
        self.follow_servers(deadline);
        let (width, mut held) = (self.table.width as usize, HashMap::default());
        let mut distinct = ids.to_vec();
        distinct.sort_unstable();
        distinct.dedup();
        for page in distinct.chunks(PAGE_BYTES / width) {
            if sure == Sure::No {
                let (table, schema) = (Source::Live(self.client.clone()), self.client.schema());
                let (nodes, groups) =
                    (schema.node_type().table, vec![self.client.focus.group(schema)?]);
                let found =
                    table.groups((nodes, page), groups, (None, true), &rest(deadline, call))?;
                let rows = page.iter().zip(found.rows[0].1.chunks(width)).enumerate();
                let named = rows.filter(|it| found.missing.get(it.0) != Some(&true));
                held.extend(named.map(|(_, (&id, row))| (id, NameTable::name_in(row).into())));
                continue;
            }
            let mut page = page.to_vec();
            while !page.is_empty() {
                match self.client.features(&page, &rest(deadline, call)) {
                    Ok(rows) => {
                        let names = rows.x.chunks(width).map(|row| NameTable::name_in(row).into());
                        held.extend(page.drain(..).zip(names));
                    }
                    Err(Error::UnknownNode { ids: free, .. }) => {
                        let free: HashSet<_> = free.into_iter().collect();
                        page.retain(|id| !free.contains(id));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(held)
    }

    /// Asks for the table's map if the graph's has changed. The table may be read so rarely that all the
    /// servers which its own client knows have gone.
    fn follow_servers(&self, deadline: Deadline) {
        let map = self.named.cluster.map.load_full();
        if self.followed.load(Ordering::Relaxed) != map.version {
            let addresses = Vec::from_iter(map.servers.values().map(String::as_str));
            if self.client.cluster.ask_for_map(&addresses, deadline) {
                self.followed.store(map.version, Ordering::Relaxed);
            }
        }
    }

    /// Gives each id its name, unless it has one by then.
    fn claim(&self, claims: &[(i64, &str)], revives: bool, call: &Call) -> Result<(), Error> {
        let (mut ids, mut x) = (Vec::new(), Vec::new());
        for &(id, name) in claims {
            ids.push(id);
            self.table.push_row(name, &mut x);
        }
        match self.client.write(
            &Write {
                ids: &ids,
                x: &x,
                keep_rows: true,
                refuse_erased: !revives,
                ids_have_names: true,
                ..Write::default()
            },
            call,
        ) {
            // A registered name that is never used does no harm, and the caller's own write has not
            // been sent. So nothing is in doubt for the caller.
            Err(Error::WriteInDoubt { cause, .. }) => Err(Error::unavailable(format!(
                "nothing was written, since new string ids could not be recorded ({cause}): try again"
            ))),
            written => written.map(drop),
        }
    }
}

/// A call that ends at the deadline.
fn rest<'a>(deadline: Deadline, call: &Call<'a>) -> Call<'a> {
    Call { timeout: Some(deadline.left()), ..*call }
}
