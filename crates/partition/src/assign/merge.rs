//! Merges neighboring clusters, in a graph that has too many of them for the coarse graph.
//!
//! In a mesh, label propagation stops at clusters of about ten nodes, since no single node gains by moving. Whole clusters
//! must then move. In each such pass, a coin makes half of the small clusters *movers*, and each of those joins the
//! other small cluster to which it has the most edges. That about halves their number.
//!
//! A cluster's nodes are spread over the shards, so one shard, its *judge*, adds up its edges and chooses for it.

use shoal_types::mix;
use zerocopy::IntoBytes;

use super::cluster::{Gathered, Round};
use super::sweep::{CLUSTERS, Sweep};
use crate::Result;
use crate::sort::lists::Lists;
use crate::task::{Set, Task, records};

/// A mover, a cluster that it could join, and how many edges they share in one shard. One without edges only
/// asks for the judge's choice.
type Bid = [u32; 3];

fn lot(pass: u32, label: u32) -> u64 {
    mix(u64::from(pass) << 32 | u64::from(label))
}

/// The movers among some labels, in ascending order.
fn movers(round: &Round, labels: &[u32]) -> Vec<u32> {
    let is_small = round.smallness();
    let mut movers = Vec::from_iter(
        labels.iter().copied().filter(|&it| is_small(it) && lot(round.pass, it) & 1 == 1),
    );
    movers.sort_unstable();
    movers.dedup();
    movers
}

/// Tells the judges of the edges between a shard's movers and the clusters that they could join.
pub(crate) fn bid(task: &Task<'_>, round: &Round) -> Result<()> {
    let (lists, is_small, shards) = (Lists::load(task)?, round.smallness(), task.job.shards);
    let mut sweep = Sweep::after(task, &lists, round.pass - 1, CLUSTERS)?;
    let (side, mut pairs) =
        (|label| is_small(label).then(|| lot(round.pass, label) & 1), Vec::new());
    for (place, (_, neighbors)) in lists.nodes().enumerate() {
        let home = sweep.labels[place];
        for &shard in neighbors {
            let other = sweep.next(place, shard).unwrap_or(home);
            if other != home && (side(home), side(other)) == (Some(1), Some(0)) {
                pairs.push([home, other]);
            }
        }
    }
    pairs.sort_unstable();
    let asks = movers(round, &sweep.labels).into_iter().map(|mover| [mover, mover, 0]);
    let bids =
        pairs.chunk_by(PartialEq::eq).map(|same| [same[0][0], same[0][1], same.len() as u32]);
    let mut file = task.create(Set::Bids(round.pass), shards.count());
    for bid in asks.chain(bids) {
        file.room(shards.of(bid[0].into()), size_of::<Bid>()).extend_from_slice(bid.as_bytes());
    }
    file.finish()
}

/// Chooses for the movers that a shard judges, and answers each shard in the order in which it asked.
pub(crate) fn judge(task: &Task<'_>, pass: u32) -> Result<()> {
    let (shards, mut bids) = (task.job.shards, Vec::new());
    let mut asked = vec![Vec::new(); shards.count()];
    task.gather(Set::Bids(pass), shards.all(), task.number as usize, |shard, frame| {
        for bid in records::<Bid>(frame) {
            match bid {
                [mover, _, 0] => asked[shard as usize].push(mover),
                _ => bids.push(bid),
            }
        }
        Ok(())
    })?;
    bids.sort_unstable();
    let choices = Vec::from_iter(bids.chunk_by(|a, b| a[0] == b[0]).filter_map(|own| {
        let edges = |same: &[Bid]| same.iter().map(|it| u64::from(it[2])).sum::<u64>();
        let best =
            own.chunk_by(|a, b| a[1] == b[1]).max_by_key(|it| (edges(it), lot(it[0][0], it[0][1])));
        best.map(|it| (it[0][0], it[0][1]))
    }));
    let choice = |mover: u32| {
        choices.binary_search_by_key(&mover, |it| it.0).map_or(mover, |at| choices[at].1)
    };
    let mut file = task.create(Set::Choices(pass), shards.count());
    for (shard, movers) in asked.into_iter().enumerate() {
        file.put(shard, &CLUSTERS.pack(movers.into_iter().map(|it| choice(it).into())));
    }
    file.finish()
}

/// Moves a shard's nodes with their clusters.
pub(crate) fn follow(task: &Task<'_>, round: &Round) -> Result<Gathered> {
    let (lists, shards) = (Lists::load(task)?, task.job.shards);
    let sent = Lists::sent(task, Set::Labels(round.pass - 1))?;
    let mut labels = Vec::from_iter(CLUSTERS.numbers(&sent).map(|it| it as u32));
    let (movers, mut inbox) = (
        movers(round, &labels),
        task.receive(CLUSTERS, &[(Set::Choices(round.pass), shards.all())])?,
    );
    let answer = |&mover: &u32| {
        inbox.take(shards.of(mover.into())).expect("a judge answers every question") as u32
    };
    let choices = Vec::from_iter(movers.iter().map(answer));
    for label in &mut labels {
        *label = movers.binary_search(label).map_or(*label, |at| choices[at]);
    }
    round.announce(task, &lists, &labels, 0)
}
