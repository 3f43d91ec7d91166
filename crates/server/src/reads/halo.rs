//! Keeping a halo, and answering from it. For comparing designs: `SHOAL_HALO` is `rows`,
//! `boundary-lists` or `hub-lists`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_client::halo::{Halo, Kind};
use shoal_client::{Client, Options};
use shoal_graph::{Handle, ReadError, View};
use shoal_memory::Matrix;
use shoal_protocol::handles;
use shoal_protocol::limits::MAX_BATCH_EDGES;
use shoal_protocol::reads::{self, Work, Written};
use zerocopy::IntoBytes;

use super::{At, Holdings, Reads};

pub fn start(holdings: &Arc<dyn Holdings>) -> Arc<Halo> {
    let halo = Arc::<Halo>::default();
    let kind = match std::env::var("SHOAL_HALO").as_deref() {
        Ok("rows") => Kind::Rows,
        Ok("boundary-lists") => Kind::BoundaryLists,
        Ok("hub-lists") => Kind::HubLists,
        _ => return halo,
    };
    let (kept, holdings) = (Arc::clone(&halo), Arc::clone(holdings));
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_secs(3));
            let (map, me) = (holdings.map(), holdings.server());
            let mut held: Vec<_> = holdings.held().into_iter().map(|held| held.0).collect();
            held.sort_by_key(|&partition| map.replicas(partition)[0] != me);
            if held.len() < 3 {
                continue;
            }
            let options = Options { cache_bytes: Some(0), same_host: false, ..Options::default() };
            let applied =
                || holdings.held().into_iter().map(|held| held.1).min().unwrap_or_default();
            let ended = Client::connect(&map.servers[&me], options)
                .and_then(|client| kept.keep(&client, kind, &held, applied));
            tracing::warn!(?ended, "the halo starts afresh");
        }
    });
    halo
}

/// Appends whatever part of a chunk's body has to do with halos.
pub fn put(
    reads: &Reads,
    view: &View,
    work: Work,
    (nodes, places, matrix): (&[Handle], &[u32], &Matrix),
    out: &mut Vec<u8>,
) -> Result<(), ReadError> {
    let epoch = view.epoch();
    match work {
        Work::HaloRows { in_place } => {
            let copies = reads.halo.at(epoch);
            for (at, &node) in nodes.iter().enumerate() {
                let found = copies.as_ref().and_then(|copies| copies.row(node, epoch));
                out.extend(found.map_or(-1, |(id, _)| id.0).to_le_bytes());
                match found {
                    Some((_, row)) if in_place => matrix.put(places[at] as usize, row),
                    Some((_, row)) => out.extend_from_slice(row),
                    None => {}
                }
            }
            matrix.publish();
        }
        Work::DrawOn { seed, fanout, next } => {
            let (mut reached, mut counts, mut carried, mut drawn) =
                (vec![], vec![], vec![], vec![]);
            view.draw(nodes, seed, fanout, MAX_BATCH_EDGES, &mut counts, &mut reached)?;
            counts.clear();
            reached.sort_unstable();
            reached.dedup();
            let owners = reads.holdings.map().schema.expect("it has a view").owners();
            for (partition, _) in reads.holdings.held() {
                if let Ok(view) = reads.holdings.view(partition, At::Exactly(epoch), Instant::now())
                {
                    let first = carried.len();
                    carried.extend(reached.iter().filter(|&&node| owners.of(node) == partition));
                    view.draw(
                        &carried[first..],
                        seed,
                        next,
                        MAX_BATCH_EDGES,
                        &mut counts,
                        &mut drawn,
                    )?;
                }
            }
            if let Some(copies) = reads.halo.at(epoch) {
                let mut positions = Vec::new();
                for node in reached {
                    if let Some(count) =
                        copies.draw(node, (epoch, seed, next), &mut positions, &mut drawn)
                    {
                        carried.push(node);
                        counts.push(count);
                    }
                }
            }
            let mut more = Vec::new();
            handles::put(&mut more, &carried);
            reads::put_drawn(&mut more, next, &counts, &drawn);
            out.extend([carried.len() as u32, more.len() as u32].as_bytes());
            out.append(&mut more);
        }
        Work::Degrees => {
            for &node in nodes {
                out.extend(view.list(node, 0, 0, &mut Vec::new())?.to_le_bytes());
            }
        }
        Work::Written { since, lists: true } => {
            for &(node, neighbor, epoch) in view.appended_since(since).ok_or(ReadError::TooLarge)? {
                out.extend(Written { node, neighbor, epoch }.as_bytes());
            }
        }
        Work::Written { since, lists: false } => {
            let mut changed = Vec::new();
            if !view.changed_since(since, usize::MAX, &mut changed) {
                return Err(ReadError::TooLarge);
            }
            for (node, epoch) in changed {
                out.extend(Written { node, neighbor: node, epoch }.as_bytes());
            }
        }
        _ => {}
    }
    Ok(())
}
