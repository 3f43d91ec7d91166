//! Turns the string ids in a request into integers.

use itertools::Itertools;
use shoal_protocol::Error;
use shoal_protocol::Error::InvalidArgument;
use shoal_protocol::proto::{NodeIds, WriteRequest};
use shoal_types::names::candidate;
use shoal_types::{NodeType, Schema, TableId};

use crate::options::Deadline;
use crate::{Call, Client, Found, Names};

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
            false => self.table_of_names(deadline)?.likely_ids(&names, &deadline.rest())?,
        };
        let (mut found, mut seeds, mut guesses, mut count) =
            (&found[..], Vec::new(), Vec::new(), 0);
        for (list, of) in lists.iter().zip(types) {
            let own = found.split_off(..list.names.len()).unwrap_or_default();
            let ids = match own.iter().any(|it| it.1) && !may_be_missing {
                true => self.known_ids(of, &list.names, deadline)?,
                false => {
                    guesses.extend((count..).zip(own).filter(|it| it.1.1).map(|it| it.0));
                    own.iter().map(|it| it.0).chain(list.ids.iter().copied()).collect()
                }
            };
            count += ids.len();
            seeds.push((of.table, ids));
        }
        Ok((seeds, guesses))
    }

    /// Puts integers in place of a write's strings. Those of the nodes that it may create are given ids for good,
    /// unless they have been erased. It returns those, since the write may be a repeat that creates nothing.
    pub fn number_strings(
        &self,
        write: &mut WriteRequest,
        call: &Call,
    ) -> Result<Vec<String>, Error> {
        let (deadline, creates) = (self.deadline(call), write.create_missing);
        let schema = &self.schema_that(|it| write.has_types_of(it), deadline)?;
        // Each list's type, integers and strings, and whether it may create nodes.
        let mut lists = vec![
            ("", &mut write.ids, &mut write.names, true),
            ("", &mut write.src, &mut write.src_names, creates),
            ("", &mut write.dst, &mut write.dst_names, creates),
        ];
        lists.extend(
            write.nodes.iter_mut().map(|it| (&*it.r#type, &mut it.ids, &mut it.names, true)),
        );
        for it in &mut write.edges {
            lists.push((&it.src_type, &mut it.src, &mut it.src_names, creates));
            lists.push((&it.dst_type, &mut it.dst, &mut it.dst_names, creates));
        }
        lists.retain(|it| !it.1.is_empty() || !it.2.is_empty());
        let types: Vec<_> =
            lists.iter().map(|it| type_of(schema, it.0, it.1, it.2)).try_collect()?;
        let table = self.table_of_names(deadline)?;

        let creating = || lists.iter().zip(&types).filter(|(it, of)| it.3 && of.names.is_some());
        let numbered = Vec::from_iter(creating().flat_map(|(it, _)| it.1.iter().copied()));
        if !write.ids_have_names && !numbered.is_empty() {
            table.catch_up(&deadline.rest())?;
            let names = table.names_if_any(&numbered, &deadline.rest())?;
            if let Some((id, _)) = numbered.iter().zip(names).find(|it| it.1.is_none()) {
                return Err(InvalidArgument(format!(
                    "no string has the id {id}. This graph has string ids, so give a new node's id as a string"
                )));
            }
        }
        let new = Vec::from_iter(creating().flat_map(|(it, _)| it.2.iter().map(String::as_str)));
        let found = table.register_unless_erased(&new, &deadline.rest())?;
        let erased = new.iter().zip(&found).filter(|it| matches!(it.1, Found::Free(_)));
        let erased = Vec::from_iter(erased.map(|it| (*it.0).to_owned()));
        let mut registered = found.into_iter().map(|(Found::Id(id) | Found::Free(id))| id);
        for ((_, ids, names, may_create), of) in lists.into_iter().zip(types) {
            match may_create {
                _ if names.is_empty() => {}
                true => ids.extend(registered.by_ref().take(names.len())),
                false => *ids = self.known_ids(of, names, deadline)?,
            }
            *names = Vec::new();
        }
        for it in &mut write.remove {
            let ends = [
                (&it.src_type, &mut it.src, &mut it.src_names),
                (&it.dst_type, &mut it.dst, &mut it.dst_names),
            ];
            for (of, ids, names) in ends.into_iter().filter(|it| !it.2.is_empty()) {
                type_of(schema, of, ids, names)?;
                let strings = Vec::from_iter(names.iter().map(String::as_str));
                *ids = table.ids_to_be(&strings, &deadline.rest())?;
                *names = Vec::new();
            }
        }
        write.ids_have_names = true;
        Ok(erased)
    }

    /// Stores erased strings again, for a write that was refused because it creates their nodes.
    pub fn revive_strings(&self, erased: &[String], call: &Call) -> Result<(), Error> {
        let (deadline, names) =
            (self.deadline(call), Vec::from_iter(erased.iter().map(String::as_str)));
        self.table_of_names(deadline)?.register(&names, &deadline.rest()).map(drop)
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

    fn table_of_names(&self, deadline: Deadline) -> Result<&Names, Error> {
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
fn type_of<'a>(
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
