//! Decides which ranks take the seeds that the slow ranks give up.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Where a rank's seeds are stored, and what its host stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The partition that most of the rank's seeds belong to, if they are dealt by partition.
    pub home: Option<u32>,
    /// The partitions that have a replica on the rank's host.
    pub local: Vec<u32>,
}

/// A run of consecutive seeds from the batch that some rank would have had without balancing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The rank whose batch that is.
    pub of: u32,
    /// Positions in that batch.
    pub seeds: Range<u32>,
}

/// The pieces that make up each rank's batch, given the [`sizes`](crate::sizes) of a step.
///
/// The first piece is the start of the rank's own batch. Spare seeds go first to ranks whose hosts
/// hold a replica of their partition, since those read much of the batch without the network.
pub fn pieces(sizes: &[u32], batch_size: u32, places: &[Place]) -> Vec<Vec<Piece>> {
    let own = |(of, &size): (u32, &u32)| vec![Piece { of, seeds: 0..size.min(batch_size) }];
    let mut pieces: Vec<Vec<Piece>> = (0..).zip(sizes).map(own).collect();
    let mut spare: Vec<Range<u32>> =
        sizes.iter().map(|&size| size.min(batch_size)..batch_size).collect();
    let mut room: Vec<u32> = sizes.iter().map(|size| size.saturating_sub(batch_size)).collect();

    for anywhere in [false, true] {
        for (giver, spare) in spare.iter_mut().enumerate() {
            for (taker, room) in room.iter_mut().enumerate() {
                let count = (*room).min(spare.end - spare.start);
                let holds = |home| places[taker].local.contains(&home);
                if count > 0 && (anywhere || places[giver].home.is_some_and(holds)) {
                    let seeds = spare.start..spare.start + count;
                    pieces[taker].push(Piece { of: giver as u32, seeds });
                    spare.start += count;
                    *room -= count;
                }
            }
        }
    }
    assert!(
        spare.iter().all(Range::is_empty) && room.iter().all(|&room| room == 0),
        "the sizes do not add up to a step"
    );
    pieces
}
