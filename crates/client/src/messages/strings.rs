//! Turns the string ids in a read into integers.

use itertools::Itertools;
use shoal_protocol::Error;
use shoal_protocol::Error::InvalidArgument;
use shoal_protocol::proto::NodeIds;
use shoal_types::names::candidate;
use shoal_types::{NodeType, Schema, TableId};

use crate::options::Deadline;
use crate::{Client, Found, Names};

/// An error shows this many of the strings that are unknown.
const SHOWN: usize = 5;

impl Client {
    /// The integers of some lists of nodes. If they may be `missing`, a string without an id has the one that it
    /// would get, and the places of those among all come too.
    #[expect(clippy::type_complexity, reason = "the lists, and the places")]
    pub(super) fn seeds_of(
        &self,
        lists: &[&NodeIds],
        may_be_missing: bool,
        deadline: Deadline,
    ) -> Result<(Vec<(TableId, Vec<i64>)>, Vec<usize>), Error> {
        let schema = &self.known_schema();
        let types = lists.iter().map(|it| type_of(schema, &it.r#type, &it.ids, &it.names));
        let types: Vec<_> = types.try_collect()?;
        let names = Vec::from_iter(lists.iter().flat_map(|it| &it.names).map(String::as_str));
        let found = match names.is_empty() {
            true => Vec::new(),
            false => self.table_of_names(deadline)?.guess(&names, &deadline.rest())?,
        };
        let (mut found, mut seeds, mut guesses, mut count) =
            (&found[..], Vec::new(), Vec::new(), 0);
        for (list, of) in lists.iter().zip(types) {
            let own = found.split_off(..list.names.len()).unwrap_or_default();
            let ids = match own.iter().any(Found::is_free) && !may_be_missing {
                true => self.known_ids(of, &list.names, deadline)?,
                false => {
                    guesses.extend((count..).zip(own).filter(|it| it.1.is_free()).map(|it| it.0));
                    own.iter().map(Found::id).chain(list.ids.iter().copied()).collect()
                }
            };
            count += ids.len();
            seeds.push((of.table, ids));
        }
        Ok((seeds, guesses))
    }

    /// Looks up again those strings at some `places` among all the seeds whose ids were guessed, and turned out to have nodes. Each
    /// may be another string's. It corrects the seeds, and returns whether they were right.
    pub(super) fn confirm_seeds(
        &self,
        lists: &[&NodeIds],
        (seeds, places): (&mut [(TableId, Vec<i64>)], &[usize]),
        deadline: Deadline,
    ) -> Result<bool, Error> {
        let all = lists.iter().zip(seeds).flat_map(|(list, (_, ids))| {
            ids.iter_mut().enumerate().map(|(at, id)| (list.names.get(at), id))
        });
        let doubtful = all.enumerate().filter(|it| places.binary_search(&it.0).is_ok());
        let (names, guessed): (Vec<_>, Vec<_>) =
            doubtful.filter_map(|(_, (name, id))| Some((name?.as_str(), id))).unzip();
        let ids = self.table_of_names(deadline)?.ids_to_be(&names, &deadline.rest())?;
        let wrong = guessed.into_iter().zip(ids).map(|(old, id)| std::mem::replace(old, id) != id);
        Ok(wrong.filter(|&it| it).count() == 0)
    }

    /// Makes an error name nodes by their strings, if the caller did.
    pub(super) fn with_strings(
        &self,
        error: Error,
        lists: &[&NodeIds],
        deadline: Deadline,
    ) -> Error {
        match (&error, self.names.get()) {
            (InvalidArgument(message), Some(table))
                if error != Error::too_large() && lists.iter().any(|it| !it.names.is_empty()) =>
            {
                InvalidArgument(table.put_names_in(message, &deadline.rest()))
            }
            _ => error,
        }
    }

    /// The ids of strings that must have one. Callers take an unknown node as final, so the catalog has the last word.
    fn known_ids(
        &self,
        of: &NodeType,
        names: &[String],
        deadline: Deadline,
    ) -> Result<Vec<i64>, Error> {
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let ids = self.table_of_names(deadline)?.ids(&names, &deadline.rest())?;
        let unknown = names.iter().zip(&ids).filter(|it| it.1.is_none());
        let mut strings = unknown.clone().map(|it| (*it.0).to_owned());
        match Vec::from_iter(unknown.map(|it| candidate(it.0, 0))) {
            unknown if unknown.is_empty() => Ok(ids.iter().flatten().copied().collect()),
            unknown => Err(Error::unknown(unknown)
                .of_type(&self.known_schema(), of.table)
                .with_names(|_| strings.next())),
        }
    }

    pub(super) fn table_of_names(&self, deadline: Deadline) -> Result<&Names, Error> {
        if let Some(names) = self.names.get() {
            return Ok(names);
        }
        let types = self.known_schema().node_types;
        let nodes = types.iter().find(|it| it.names.is_some()).unwrap_or(&types[0]).table;
        // The table keeps a client, which must not keep the table.
        let mut client = self.table(nodes)?.with_memory(usize::MAX);
        client.names = Default::default();
        let names = client.connect_to_names(&deadline.rest())?;
        Ok(self.names.get_or_init(|| names))
    }
}

/// The type of a list of nodes, if they are given as it allows.
pub(super) fn type_of<'a>(
    schema: &'a Schema,
    name: &str,
    ids: &[i64],
    names: &[String],
) -> Result<&'a NodeType, Error> {
    let of = schema.type_named(name).map_err(InvalidArgument)?;
    match (ids.is_empty(), names.first()) {
        (_, Some(_)) if of.names.is_none() => {
            let (of, shown) = (of.description(), names.iter().take(SHOWN).format(", "));
            Err(InvalidArgument(format!(
                "{of} has integer ids, and was given the strings {shown:?}"
            )))
        }
        (false, Some(_)) => {
            Err(InvalidArgument("give either integers or strings in each list".into()))
        }
        _ => Ok(of),
    }
}
