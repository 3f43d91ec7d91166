//! The one way of a write that has string ids, whether it comes from Python or through gRPC.
//!
//! 1. The strings are looked up, and the new ones of nodes that it may create are stored. Erased ones are not.
//! 2. If that is slow or fails, the catalog is asked for the write's key first. A repeat gets its acknowledgement, whatever has
//!    become of its strings. Nearly every string has its first [candidate], so that needs no look-up.
//! 3. The write is sent with integers.
//! 4. If it would be committed but for some erased strings, it is sent again with those stored.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use shoal_protocol::Error;
use shoal_protocol::Error::InvalidArgument;
use shoal_protocol::proto::WriteRequest;
use shoal_types::names::candidate;

use super::strings::type_of;
use crate::{Call, Client, Found};

/// The key is asked for once the look-up has taken this long, or half of the write's time.
const SLOW: Duration = Duration::from_secs(1);
/// A write is sent this often for strings that are erased again each time.
const TRIES: usize = 4;

/// How a write with string ids reaches the cluster.
#[expect(async_fn_in_trait, reason = "each caller knows whether its own futures can be sent")]
pub trait Carrier {
    /// An acknowledgement.
    type Ack;

    /// The time that the write has left.
    fn left(&self) -> Duration;

    /// Whether the write's key may have been committed, and the cluster can say so without committing it.
    fn may_repeat(&self) -> bool;

    /// Does blocking `work` within a time.
    async fn look_up<T: Send + 'static>(
        &self,
        within: Duration,
        work: impl Fn(&Client, &Call) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<T, Error>;

    /// Sends a write that has only integers.
    async fn send(&self, write: WriteRequest) -> Result<Self::Ack, Error>;
}

/// What a write does with the nodes of one list.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    MayCreate,
    Needs,
    /// A slower feed may yet create such a node, and its string is not stored.
    Removes,
}

/// One list of a write's nodes, which has either integers or strings.
struct List {
    node_type: String,
    ids: Vec<i64>,
    names: Vec<String>,
    used: Use,
}

/// What a look-up has found.
struct Numbers {
    /// For each list, the ids that its strings have or would get.
    ids: Vec<Vec<i64>>,
    /// Why the write must be refused, unless it is a repeat.
    refusal: Option<Error>,
}

/// Sends a write whose nodes may be given as strings. Integers must be those of strings, unless it says `ids_have_names`.
pub async fn write_with_strings<C: Carrier>(
    carrier: &C,
    mut write: WriteRequest,
) -> Result<C::Ack, Error> {
    let are_checked = std::mem::replace(&mut write.ids_have_names, true);
    let take = |(node_type, ids, names, used): (&str, &mut Vec<i64>, &mut Vec<String>, Use)| List {
        node_type: node_type.into(),
        ids: if are_checked && names.is_empty() { Vec::new() } else { ids.clone() },
        names: std::mem::take(names),
        used,
    };
    let lists = Arc::new(Vec::from_iter(lists_of(&mut write).into_iter().map(take)));
    let look_up = |within, revives| {
        let lists = lists.clone();
        carrier.look_up(within, move |client, call| client.number(&lists, revives, call))
    };
    let with = |ids: Vec<Vec<i64>>, only_if_repeat| {
        let mut write = write.clone();
        write.only_if_repeat |= only_if_repeat;
        lists_of(&mut write).into_iter().zip(ids).for_each(|(list, ids)| list.1.extend(ids));
        write
    };

    let may_repeat = carrier.may_repeat();
    let within = if may_repeat { SLOW.min(carrier.left() / 2) } else { carrier.left() };
    let mut found = look_up(within, false).await;
    if may_repeat && matches!(found, Err(Error::Unavailable { .. })) {
        let guess = |it: &List| it.names.iter().map(|name| candidate(name, 0)).collect();
        // Any other answer may be due to a string that has a later candidate.
        if let Ok(ack) = carrier.send(with(lists.iter().map(guess).collect(), true)).await {
            return Ok(ack);
        }
        found = look_up(carrier.left(), false).await;
    }
    for _ in 0..TRIES {
        let Numbers { ids, refusal } = found?;
        if let Some(refusal) = refusal {
            let repeat =
                if may_repeat { carrier.send(with(ids, true)).await } else { Err(refusal.clone()) };
            return repeat.map_err(|it| if it == Error::not_a_repeat() { refusal } else { it });
        }
        match carrier.send(with(ids, false)).await {
            Err(error) if error == Error::unnamed() => found = look_up(carrier.left(), true).await,
            answer => return answer,
        }
    }
    Err(Error::unavailable(
        "nothing was written: a string id was erased meanwhile: send the write again",
    ))
}

/// Each list's type, integers and strings.
fn lists_of(write: &mut WriteRequest) -> Vec<(&str, &mut Vec<i64>, &mut Vec<String>, Use)> {
    let of_ends = if write.create_missing { Use::MayCreate } else { Use::Needs };
    let mut lists = vec![
        ("", &mut write.ids, &mut write.names, Use::MayCreate),
        ("", &mut write.src, &mut write.src_names, of_ends),
        ("", &mut write.dst, &mut write.dst_names, of_ends),
    ];
    for it in &mut write.nodes {
        lists.push((&it.r#type, &mut it.ids, &mut it.names, Use::MayCreate));
    }
    for it in &mut write.edges {
        lists.push((&it.src_type, &mut it.src, &mut it.src_names, of_ends));
        lists.push((&it.dst_type, &mut it.dst, &mut it.dst_names, of_ends));
    }
    for it in &mut write.remove {
        lists.push((&it.src_type, &mut it.src, &mut it.src_names, Use::Removes));
        lists.push((&it.dst_type, &mut it.dst, &mut it.dst_names, Use::Removes));
    }
    lists
}

impl Client {
    /// Looks up the strings of a write. It stores erased ones only if it `revives`.
    fn number(&self, lists: &[List], revives: bool, call: &Call) -> Result<Numbers, Error> {
        let deadline = self.deadline(call);
        let used = || lists.iter().filter(|it| !(it.ids.is_empty() && it.names.is_empty()));
        let has_types =
            |it: &shoal_types::Schema| used().all(|list| it.type_named(&list.node_type).is_ok());
        let schema = &self.schema_that(has_types, deadline)?;
        let of = |it: &List| type_of(schema, &it.node_type, &it.ids, &it.names);
        let types: Vec<_> = used().map(of).try_collect()?;
        let named = Vec::from_iter(used().zip(types).filter(|it| it.1.names.is_some()));
        if named.iter().all(|it| it.0.used == Use::Needs && it.0.names.is_empty()) {
            return Ok(Numbers { ids: Vec::new(), refusal: None });
        }
        let (table, mut refusal) = (self.table_of_names(deadline)?, None);

        // A read may lag, but a write is refused only for what the catalog lacks too.
        for (list, of) in named.iter().filter(|it| it.0.used != Use::Needs && !it.0.ids.is_empty())
        {
            let mut names = table.names_if_any(&list.ids, &deadline.rest())?;
            if names.contains(&None) {
                table.catch_up(&deadline.rest())?;
                names = table.names_if_any(&list.ids, &deadline.rest())?;
            }
            let unnamed = list.ids.iter().zip(names).find(|it| it.1.is_none());
            refusal = refusal.or(unnamed.map(|(id, _)| {
                let noun = if of.name.is_empty() { "node" } else { &of.name };
                let what = if list.used == Use::Removes { "an edge's ends as strings" } else { "a new node's id as a string" };
                InvalidArgument(format!(
                    "no string has the id {id}, so it is no {noun}'s id. This graph has string ids, so give {what}"
                ))
            }));
        }
        let strings = |is_creating| {
            let own = lists.iter().filter(|it| (it.used == Use::MayCreate) == is_creating);
            Vec::from_iter(own.flat_map(|it| &it.names).map(String::as_str))
        };
        let created = match (&refusal, revives) {
            (Some(_), _) => table.find_surely(&strings(true), &deadline.rest())?,
            (None, false) => table.register_unless_erased(&strings(true), &deadline.rest())?,
            (None, true) => {
                table.catch_up(&deadline.rest())?;
                table
                    .register(&strings(true), &deadline.rest())?
                    .into_iter()
                    .map(Found::Id)
                    .collect()
            }
        };
        let others = table.find_surely(&strings(false), &deadline.rest())?;

        // An erased string that one list may create can be another's end.
        let unstored =
            foldhash::HashSet::from_iter(created.iter().filter(|it| it.is_free()).map(Found::id));
        let (mut found, mut ids) = ([&others[..], &created[..]], Vec::new());
        for list in lists {
            let all = &mut found[usize::from(list.used == Use::MayCreate)];
            let own = all.split_off(..list.names.len()).unwrap_or_default();
            let unknown =
                own.iter().zip(&list.names).filter(|it| it.0.is_free()).map(|it| (it.0.id(), it.1));
            let (unknown, names): (Vec<_>, Vec<_>) =
                unknown.filter(|it| !unstored.contains(&it.0)).unique().unzip();
            if list.used == Use::Needs && !unknown.is_empty() && refusal.is_none() {
                let (error, mut names) =
                    (Error::unknown(unknown).of_type(schema, of(list)?.table), names.into_iter());
                refusal = Some(error.with_names(|_| names.next().cloned()));
            }
            ids.push(own.iter().map(Found::id).collect());
        }
        Ok(Numbers { ids, refusal })
    }
}
