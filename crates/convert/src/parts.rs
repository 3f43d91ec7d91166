//! Converts a graph's stored parts, which get a section for each table. Their files keep their framing.
//!
//! One replica may have applied a part before the conversion, and another may apply it afterwards. So a new
//! part must do exactly what the old one did, also where the rules for times have changed.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use shoal_graph::{EdgeData, ListsPart, NodesPart, Part, RowsPart};
use shoal_types::{NodeId, TableId, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::changes::Changes;
use crate::files;
use crate::old::changes::{self as old, handles, numbers};

const FILE_HEADER_BYTES: usize = 16;
/// Before each part are its name, its length in 32 bits, its checksum, and the checksum of those three.
const NAME_BYTES: usize = 20;
const HEAD_BYTES: usize = NAME_BYTES + 4 + 8 + 8;

pub fn convert(graph: &Path, changes: &mut Changes) -> io::Result<()> {
    for path in files::list(&graph.join("parts"))? {
        if files::name(&path).parse::<u64>().is_ok()
            && let Some(new) = files::read(&path)?.and_then(|file| recode_file(&file))
        {
            changes.replace(&path, &new)?;
        }
    }
    Ok(())
}

/// The new contents of a file that has any old part. A damaged part is left out, since a server takes it
/// for absent anyway, and fetches it from a peer.
fn recode_file(file: &[u8]) -> Option<Vec<u8>> {
    let (header, mut left) = file.split_at_checked(FILE_HEADER_BYTES)?;
    let (mut new, mut has_changed, mut is_searching) = (header.to_vec(), false, false);
    while !left.is_empty() {
        // After damage, a head alone is not trusted, since a user's row may look like one.
        let Some((name, part, is_intact)) = first_part(left).filter(|it| it.2 || !is_searching)
        else {
            (left, is_searching) = (&left[1..], true);
            continue;
        };
        (left, is_searching) = (&left[HEAD_BYTES + part.len()..], false);
        if is_intact {
            let recoded = recode(part).map(|part| part.encode());
            has_changed |= recoded.is_some();
            append(name, recoded.as_deref().unwrap_or(part), &mut new);
        }
    }
    has_changed.then_some(new)
}

/// The name and the bytes of the part that `bytes` begin with, and whether it passes its checksum.
fn first_part(bytes: &[u8]) -> Option<(&[u8], &[u8], bool)> {
    let (head, rest) = bytes.split_at_checked(HEAD_BYTES)?;
    let (name, sizes) = checked(head)?.split_at(NAME_BYTES);
    let (length, checksum) = sizes.split_first_chunk()?;
    let part = rest.get(..u32::from_le_bytes(*length) as usize)?;
    Some((name, part, xxh3_64(part).to_le_bytes() == checksum))
}

fn append(name: &[u8], part: &[u8], file: &mut Vec<u8>) {
    let head = [name, &(part.len() as u32).to_le_bytes(), &xxh3_64(part).to_le_bytes()].concat();
    file.extend([&head[..], &xxh3_64(&head).to_le_bytes(), part].into_iter().flatten());
}

/// What comes before the checksum that these bytes end in, if that is right.
fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (before, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(before).to_le_bytes() == *checksum).then_some(before)
}

fn recode(part: &[u8]) -> Option<Part> {
    let (old, contingent): (old::Part, old::Contingent) =
        match checked(part)?.strip_prefix(b"SHpt")? {
            [2, body @ ..] => (postcard::from_bytes(body).ok()?, old::Contingent::default()),
            [3, body @ ..] => postcard::from_bytes(body).ok()?,
            _ => return None,
        };
    let mut new = Part { lifts_bars: true, ..Part::default() };
    new.nodes[TableId::NODES] = NodesPart {
        created: numbers(old.created).map(NodeId).collect(),
        named: old.named,
        active_ids: old.active_ids,
        active_sources: old.active_sources,
        active_if_new: contingent.active_if_new,
        active_if_existing: contingent.active_if_existing,
        ..NodesPart::default()
    };
    new.rows[TableId::ROWS] = in_order_of_time(RowsPart {
        nodes: handles(old.nodes)?,
        rows: old.rows.to_vec(),
        row_times: numbers(old.row_times).collect(),
        given_row_times: vec![Time::MAX; old.row_times.len() / size_of::<Time>()],
        if_existing: contingent.rows,
        traits: Vec::new(),
        unless_created_at: Vec::new(),
    });
    // A late edge got the clock's time. So does one that has only a `known_at` now.
    let (known_at, attrs, ids) = old.edges;
    let (known_at, ids) = (Vec::from_iter(numbers(known_at)), numbers(ids).collect());
    new.lists[TableId::LISTS] = ListsPart {
        entries: handles(old.entries)?.as_chunks::<2>().0.iter().map(|&pair| pair.into()).collect(),
        edges: EdgeData {
            times: vec![Time::MIN; known_at.len()],
            attrs: attrs.to_vec(),
            ids,
            known_at,
        },
        ..ListsPart::default()
    };
    Some(new)
}

/// A row replaced its node's row before it even if that had a later time, and then took that time.
fn in_order_of_time(mut part: RowsPart) -> RowsPart {
    // The time of such a node's first row is not known until its write has been settled.
    let mut latest = HashMap::<_, _>::from_iter(part.if_existing.iter().map(|it| (it.0, None)));
    for (&node, time) in part.nodes.iter().zip(&mut part.row_times) {
        match latest.entry(node).or_insert(Some(*time)) {
            Some(latest) => [*time, *latest] = [Time::max(*time, *latest); 2],
            unknown => *unknown = Some(Time::MIN),
        }
    }
    part
}

#[cfg(test)]
mod tests {
    use shoal_types::{Dtype, GraphId, Handle, Schema, Timed};

    use super::*;

    /// An old part with an edge of the time 5, and rows of one node at the times 9 and 8.
    fn old_part() -> Vec<u8> {
        let (none, times) = (&[0_u8; 0][..], [9_i64, 8].map(i64::to_le_bytes));
        let entries = (&[1_u8, 0, 0, 0, 255, 255, 255, 255][..], &(1_u64 << 35).to_le_bytes()[..]);
        let edges = (&5_i64.to_le_bytes()[..], none, none);
        let fields =
            (entries, (&[0_u8; 8][..], none), none, edges, times.as_flattened(), [none; 4]);
        let mut part = postcard::to_extend(&fields, b"SHpt\x02".to_vec()).unwrap();
        part.extend(xxh3_64(&part).to_le_bytes());
        part
    }

    #[test]
    fn an_old_part_keeps_the_old_rules_for_times() {
        let plain = Schema::plain(GraphId(1), 1, 0, Dtype::Float32);
        let schema = Schema { timed: Some(Timed::default()), ..plain };
        for (clock, time) in [(3, 5), (7, 7)] {
            let mut part = recode(&old_part()).unwrap();
            part.stamp(clock, &schema);
            let ListsPart { entries, edges, .. } = &part.lists[TableId::LISTS];
            assert_eq!(entries, &[(Handle(1), Handle(1 << 35))]);
            assert_eq!([&edges.times[..], edges.known()], [[time]; 2]);
            assert_eq!(part.rows[TableId::ROWS].row_times, [9, 9]);
        }
    }

    #[test]
    fn damage_costs_only_the_part_that_it_touches() {
        let file_of = |names: &[u8], part: &[u8]| {
            let mut file = vec![0; FILE_HEADER_BYTES];
            names.iter().for_each(|&name| append(&[name; NAME_BYTES], part, &mut file));
            file
        };
        let (old, new) = (old_part(), recode(&old_part()).unwrap().encode());
        for at in file_of(&[1], &old).len()..file_of(&[1, 2], &old).len() {
            let mut file = file_of(&[1, 2, 3], &old);
            file[at] ^= 1;
            assert_eq!(recode_file(&file), Some(file_of(&[1, 3], &new)));
        }
        assert_eq!(recode_file(&file_of(&[1, 2], &new)), None);
    }
}
