//! Works out which epochs a backup can restore, from the names of its objects.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, stream};
use shoal_graph::Epoch;

use crate::objects::{BASES, Base, LOG, LogPiece, Stretch};
use crate::store::{Broken, Listed, Names, Store};

/// A base, or a piece of the log.
pub struct Named {
    pub object: Listed,
    pub stretch: Stretch,
}

/// A base, and the pieces of the log that follow it without a gap, until the next base can take over.
pub struct Chain {
    pub base: Arc<Named>,
    pub log: Vec<Arc<Named>>,
    /// The epoch that each graph reaches.
    pub ends: Vec<Epoch>,
    /// The pieces that lie beyond a gap, and that no later base accounts for.
    pub stranded: Vec<Arc<Named>>,
    /// Whether it ends where it does because the next base takes over.
    pub is_succeeded: bool,
}

/// A long log is listed in up to this many stretches at once, each of at least so many revisions.
const STRETCHES: u64 = 64;
const LEAST_REVISIONS: u64 = 20_000;

fn named(objects: Vec<Listed>) -> Vec<Arc<Named>> {
    let named =
        |object: Listed| Some(Arc::new(Named { stretch: Stretch::parse(&object.name)?, object }));
    objects.into_iter().filter_map(named).collect()
}

/// A store's bases, oldest first. One that has gained the table of strings has the revision of the one before.
pub async fn list_bases(store: &Store) -> Result<Vec<Arc<Named>>> {
    let mut bases = named(store.list(BASES, "").await?);
    bases.sort_by_key(|it| (it.stretch.revision, it.stretch.epochs.len()));
    Ok(bases)
}

/// Lists the log from the first of some `starts`.
async fn list_log(store: &Store, starts: &[String]) -> Result<Vec<Arc<Named>>> {
    let log = named(store.list_from(LOG, starts).await?);
    // A listing in no order may miss a piece that is stored meanwhile, and yet have the next. A second one has all up to there.
    let has_gap = log.windows(2).any(|it| !advance(&mut it[0].stretch.ends(), &it[1].stretch));
    let Some(last) = log.last().filter(|_| has_gap) else { return Ok(log) };
    let last = last.object.name.split_once('/').map(|it| it.1.into());
    Ok(named(store.list_names(Names::after(LOG, &starts[0]).up_to(last)).await?))
}

impl Chain {
    /// All of a store's chains, oldest first.
    pub async fn all(store: &Store) -> Result<Vec<Self>> {
        let (bases, log) = (list_bases(store).await?, list_log(store, &[String::new()]).await?);
        Ok((0..bases.len()).map(|at| Self::new(&bases[at], bases.get(at + 1), &log)).collect())
    }

    pub async fn newest(store: &Store) -> Result<Option<Self>> {
        Self::newest_near(store, 0).await
    }

    /// The same, and sooner if the log ends at about this `revision`.
    pub async fn newest_near(store: &Store, revision: u64) -> Result<Option<Self>> {
        let Some(base) = list_bases(store).await?.pop() else { return Ok(None) };
        let first = base.stretch.revision;
        let step = LEAST_REVISIONS.max(revision.saturating_sub(first) / STRETCHES);
        let starts = (first..=revision.max(first)).step_by(step as usize).map(Stretch::prefix);
        Ok(Some(Self::new(&base, None, &list_log(store, &Vec::from_iter(starts)).await?)))
    }

    /// The chain of a base that need not have been stored yet. It may lack the pieces that are stored during the call.
    pub async fn after(store: &Store, base: &Stretch) -> Result<Self> {
        let object = Listed { name: base.name_in(BASES), bytes: 0, age: Default::default() };
        let log = named(store.list(LOG, &Stretch::prefix(base.revision)).await?);
        Ok(Self::new(&Named { object, stretch: base.clone() }.into(), None, &log))
    }

    fn new(base: &Arc<Named>, next: Option<&Arc<Named>>, log: &[Arc<Named>]) -> Self {
        let mut chain = Self {
            base: base.clone(),
            log: Vec::new(),
            ends: base.stretch.starts(),
            stranded: Vec::new(),
            is_succeeded: false,
        };
        for piece in &log[log.partition_point(|it| it.stretch.revision < base.stretch.revision)..] {
            let next = next.filter(|it| it.stretch.revision <= piece.stretch.revision);
            if next
                .is_some_and(|it| it.stretch.is_reached_by(&chain.ends) && chain.epochs().is_some())
            {
                chain.is_succeeded = true;
                break;
            }
            if advance(&mut chain.ends, &piece.stretch) {
                chain.log.push(piece.clone());
            } else if next.is_none() {
                chain.stranded.push(piece.clone());
            }
        }
        chain.stranded.retain(|it| !it.stretch.is_reached_by(&chain.ends));
        chain
    }

    /// Whether each graph reaches its epoch.
    pub fn reaches(&self, epochs: &[Epoch]) -> bool {
        self.ends.iter().zip(epochs).all(|(end, epoch)| end >= epoch)
    }

    /// What is wrong if it should go further.
    pub fn next_piece(&self) -> Broken {
        Broken(format!("{LOG}/*_{}-*", self.ends[0]), "missing")
    }

    /// The piece of its log that is missing, if any is known to be.
    pub async fn lost_piece(&self, store: &Store) -> Result<Option<Broken>> {
        let reached = match store.get_message::<Base>(&self.base.object.name).await {
            Err(error) if error.is::<Broken>() => Vec::new(),
            base => base?.reached,
        };
        if self.epochs().is_none() || !(self.is_succeeded || self.reaches(&reached)) {
            return Ok(Some(self.next_piece()));
        }
        // A backup that has fallen behind leaves a gap too, but its pieces then have no base until the next is complete.
        let reads = stream::iter(self.stranded.iter().rev());
        let mut reads = reads.map(|it| store.get_message::<LogPiece>(&it.object.name)).buffered(16);
        while let Some(piece) = reads.next().await {
            if piece.as_ref().is_err_and(|it| it.is::<Broken>()) || piece?.has_base {
                return Ok(Some(self.next_piece()));
            }
        }
        Ok(None)
    }

    /// The epochs that it can restore. It has none if a piece of the log that its base needs is missing.
    pub fn epochs(&self) -> Option<RangeInclusive<Epoch>> {
        let base = &self.base.stretch;
        base.is_reached_by(&self.ends).then(|| base.epochs[0].1..=self.ends[0])
    }

    /// The pieces that a restore of an epoch reads, and the epoch that each graph reaches with them.
    pub fn until(&self, epoch: Epoch) -> (&[Arc<Named>], Vec<Epoch>) {
        let mut ends = self.base.stretch.starts();
        let needed = self.log.iter().take_while(|piece| {
            let is_enough = ends[0] >= epoch && self.base.stretch.is_reached_by(&ends);
            // A piece that begins at the epoch may have what changed after it was made, such as a pin.
            (!is_enough || piece.stretch.epochs[0].0 <= epoch) && advance(&mut ends, &piece.stretch)
        });
        (&self.log[..needed.count()], ends)
    }
}

/// Moves `ends` past a piece of the log, unless there is a gap before it. So there is if the graph has got its first
/// string ids, whose table the base lacks. A base that has been given that table also has pieces from before it.
fn advance(ends: &mut [Epoch], piece: &Stretch) -> bool {
    let follows = piece.epochs.len() <= ends.len()
        && piece.epochs.iter().zip(&*ends).all(|(own, &end)| own.0 <= end);
    if follows {
        ends.iter_mut().zip(&piece.epochs).for_each(|(end, own)| *end = own.1.max(*end));
    }
    follows
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(name: &str) -> Arc<Named> {
        let object = Listed { name: format!("any/{name}"), bytes: 0, age: Default::default() };
        Arc::new(Named { stretch: Stretch::parse(&object.name).unwrap(), object })
    }

    #[tokio::test]
    async fn a_log_that_is_listed_in_stretches_has_each_piece_once() {
        let store = Store::open("memory:///backup", Default::default()).unwrap();
        let name = |folder, at, last| {
            let epochs = vec![(Epoch(at), Epoch(last))];
            Stretch { revision: at * LEAST_REVISIONS / 4, epochs }.name_in(folder)
        };
        store.put(&name(BASES, 8, 8), Default::default()).await.unwrap();
        for at in 0..500 {
            store.put(&name(LOG, at, at + 1), Default::default()).await.unwrap();
        }
        for revision in [0, 1, 50, 124, 125, 9000].map(|it| it * LEAST_REVISIONS) {
            let chain = Chain::newest_near(&store, revision).await.unwrap().unwrap();
            assert_eq!((chain.log.len(), chain.ends), (492, vec![Epoch(500)]), "{revision}");
        }
    }

    #[test]
    fn a_chain_passes_over_overlaps_and_ends_at_a_gap_in_either_graph() {
        let log = ["1_1-4_1-1", "6_4-7_1-2", "7_5-9_2-2", "8_9-9_2-3", "9_9-12_4-5"].map(named);
        let chain = Chain::new(&named("5_5-8_2-3"), None, &log);
        assert_eq!(chain.epochs(), Some(Epoch(8)..=Epoch(9)));
        assert_eq!(chain.until(Epoch(8)).1, [Epoch(9), Epoch(3)]);
        assert_eq!(chain.stranded[0].stretch.revision, 9);
        assert_eq!(Chain::new(&named("5_5-8_2-3"), None, &log[..3]).epochs(), None);
    }
}
