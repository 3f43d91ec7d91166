//! A draw whose random numbers belong to the neighbors, so that nodes tend to draw the same ones.
//!
//! Each entry is ranked by a hash of the seed, the neighbor and how often that neighbor came before
//! in the list, and the lowest are taken. That is uniform without replacement. It reads the whole
//! list, so a long one is drawn from in the usual way. It hashes handles, so the layout shows.

use foldhash::HashMap;

use super::View;
use crate::draw::mix;
use crate::{Fanout, Handle, ReadError};

/// The longest list that is read whole.
static MAX_RANKED: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
    std::env::var("SHOAL_MAX_RANKED").ok().and_then(|n| n.parse().ok()).unwrap_or(512)
});

impl View {
    /// As [`View::draw`].
    pub fn draw_shared(
        &self,
        nodes: &[Handle],
        seed: u64,
        fanout: Fanout,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        let (key, wanted) = (mix(seed), fanout.0 as usize);
        let (mut degrees, mut list, mut ranked) = (Vec::new(), Vec::new(), Vec::new());
        let (mut short, mut long, mut seen) = (Vec::new(), Vec::new(), HashMap::default());
        for &node in nodes {
            degrees.push(self.list(node, 0, 0, &mut list)? as usize);
            if degrees[degrees.len() - 1] > *MAX_RANKED {
                long.push(node)
            } else {
                short.push(node)
            }
        }
        let mut usual = Vec::new();
        self.draw(&long, seed, fanout, usize::MAX, &mut Vec::new(), &mut usual)?;
        self.draw(&short, seed, Fanout::ALL, usize::MAX, &mut Vec::new(), &mut list)?;
        let (mut usual, mut lists) = (&usual[..], &list[..]);
        for degree in degrees {
            let count = degree.min(wanted);
            counts.push(count as u32);
            if degree > *MAX_RANKED {
                neighbors.extend_from_slice(usual.split_off(..count).expect("it was drawn"));
                continue;
            }
            let list = lists.split_off(..degree).expect("it was read");
            if count == degree {
                neighbors.extend_from_slice(list);
                continue;
            }
            seen.clear();
            ranked.clear();
            ranked.extend(list.iter().map(|&neighbor| {
                let repeat: &mut u64 = seen.entry(neighbor).or_default();
                *repeat += 1;
                (mix(mix(key ^ neighbor.0).wrapping_add(*repeat)), neighbor)
            }));
            ranked.select_nth_unstable(count);
            ranked[..count].sort_unstable();
            neighbors.extend(ranked[..count].iter().map(|entry| entry.1));
        }
        Ok(())
    }
}
