//! Decides which servers hold *readers*: replicas that answer reads, and count towards no majority.
//!
//! A batch calls a server of every partition in each of its rounds, and calls are most of its cost. So a
//! large cluster is better used by more copies of few partitions than by more partitions. Once there are
//! more servers than partitions, each server is filled up with readers to the number of replicas that it
//! has [offered](crate::Command::Offer) to hold, its *places*.
//!
//! An empty server takes a *band*, which is a run of consecutive partitions. So a round needs about one
//! call for every three partitions, however many servers there are. Bands overlap, so that clients can shift
//! work from slow servers to any others. With separate bands, the slowest would set everyone's pace.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shoal_protocol::ServerId;
use shoal_types::PartitionId;
use shoal_types::sizing::MOST_PLACES;

use crate::{Command, Layout, Standing};

/// Whether a cluster has the servers for readers of this many partitions.
pub(crate) fn are_wanted_for(layout: &Layout, partitions: usize) -> bool {
    (1..layout.serving().count()).contains(&partitions)
}

/// Whether the graph should have readers, as far as they fit.
pub fn are_wanted(layout: &Layout) -> bool {
    are_wanted_for(layout, layout.placements().len())
}

/// How many readers have yet to be placed or copied on the servers that answer.
pub fn unfinished(layout: &Layout) -> usize {
    let mut copies = Copies::new(layout);
    let unplaced = layout.serving().filter(|(_, it)| it.is_available()).map(|(id, server)| {
        let places = server.places.map_or(usize::from(copies.are_wanted), |_| copies.places(id));
        places.saturating_sub(copies.of(id).len())
    });
    let readers = layout.placements().iter().flat_map(|it| &it.readers);
    unplaced.sum::<usize>()
        + readers.filter(|it| !it.is_ready && layout.is_available(it.server)).count()
}

/// The commands that bring every server nearer to the readers that it should have.
pub(crate) fn plan(layout: &Layout, is_failing: impl Fn(ServerId) -> bool) -> Vec<Command> {
    let (mut copies, mut commands) = (Copies::new(layout), Vec::new());
    let mut has_rebalanced = false;
    // The empty servers come last, since they have the most choice.
    let mut servers = Vec::from_iter(&layout.servers);
    servers.sort_by_key(|&(&id, _)| copies.of(id).len() == 0);
    for (&id, server) in servers {
        let before = copies.of(id).readers.clone();
        let is_gone = server.standing != Standing::Serving || is_failing(id);
        let places = if is_gone { 0 } else { copies.places(id) };
        copies.shrink(id, places);
        if server.is_available() && !server.short_of_space && places > 0 {
            if !has_rebalanced && copies.is_surplus(id) {
                has_rebalanced = true;
                copies.shrink(id, 0);
            }
            copies.fill(id, places);
        }
        let after = copies.of(id).readers.clone();
        if after != before && copies.admit(after.iter().filter(|it| !before.contains(it))) {
            let partitions = after.into_iter().map(|it| PartitionId(it as u32)).collect();
            commands.push(Command::SetReaders { server: id, partitions });
        }
    }
    commands
}

/// The partitions that one server holds.
#[derive(Default)]
struct Held {
    /// Those in which it votes, or is about to.
    voters: Vec<usize>,
    readers: Vec<usize>,
}

impl Held {
    fn len(&self) -> usize {
        self.voters.len() + self.readers.len()
    }
}

/// Every replica, as it will be once the plan has been carried out.
struct Copies<'a> {
    layout: &'a Layout,
    are_wanted: bool,
    held: BTreeMap<ServerId, Held>,
    /// The number of each partition's replicas.
    counts: Vec<usize>,
    in_zone: BTreeMap<(Option<&'a str>, usize), usize>,
    /// How many more readers may begin to copy each partition. Each replica is copied by one at a time, so
    /// their number at most doubles in each step.
    lenders: Vec<usize>,
    /// The most places that a server with a voter has offered. An empty server does not know how large
    /// the replicas are, and so is given no more than this.
    proven_places: u32,
}

impl<'a> Copies<'a> {
    fn new(layout: &'a Layout) -> Self {
        let (placements, (held, in_zone)) = (layout.placements(), Default::default());
        let voters = placements.iter().flat_map(|it| &it.replicas);
        let proven_places = voters.filter_map(|id| layout.servers[id].places).max().unwrap_or(0);
        let lenders = placements.iter().map(|it| {
            let up = it.readers.iter().filter(|reader| layout.is_available(reader.server));
            let ready = up.clone().filter(|reader| reader.is_ready).count();
            (it.replicas.len() + ready).saturating_sub(up.count() - ready)
        });
        let (lenders, counts) = (lenders.collect(), vec![0; placements.len()]);
        let are_wanted = are_wanted(layout);
        let mut copies = Self { layout, are_wanted, held, counts, in_zone, lenders, proven_places };
        for (at, placement) in placements.iter().enumerate() {
            for server in placement.holders() {
                copies.of(server).voters.push(at);
            }
            placement.future().for_each(|server| copies.count(server, at));
            for server in placement.keepers().filter(|&it| !placement.is_held_by(it)) {
                copies.add(server, at);
            }
        }
        copies
    }

    fn of(&mut self, server: ServerId) -> &mut Held {
        self.held.entry(server).or_default()
    }

    fn places(&mut self, server: ServerId) -> usize {
        let offered = self.layout.servers[&server].places.filter(|_| self.are_wanted).unwrap_or(0);
        let most = if self.of(server).len() == 0 { self.proven_places } else { MOST_PLACES };
        self.counts.len().min(offered.min(most) as usize)
    }

    fn count(&mut self, server: ServerId, partition: usize) {
        self.counts[partition] += 1;
        *self.in_zone.entry((self.layout.zone(server), partition)).or_default() += 1;
    }

    fn add(&mut self, server: ServerId, partition: usize) {
        self.of(server).readers.push(partition);
        self.count(server, partition);
    }

    /// Takes readers off a server until it holds no more than `places` replicas, or only voters.
    fn shrink(&mut self, server: ServerId, places: usize) {
        let held = self.held.entry(server).or_default();
        while held.len() > places
            && let Some(&most) = held.readers.iter().max_by_key(|&&it| self.counts[it])
        {
            held.readers.retain(|&it| it != most);
            self.counts[most] -= 1;
            *self.in_zone.entry((self.layout.zone(server), most)).or_default() -= 1;
        }
    }

    /// Gives a server readers of the partitions that have the fewest replicas.
    fn fill(&mut self, server: ServerId, places: usize) {
        if self.of(server).len() == 0 {
            return self.neediest_band(server, places).for_each(|it| self.add(server, it));
        }
        while self.of(server).len() < places {
            let Held { voters, readers } = &self.held[&server];
            let held = || voters.iter().chain(readers);
            let band_mates = |at: usize| held().filter(|&it| it / places == at / places).count();
            let others = (0..self.counts.len()).filter(|at| held().all(|it| it != at));
            let key = |&at: &usize| (self.counts[at], Reverse(band_mates(at)));
            let Some(next) = others.min_by_key(key) else { return };
            self.add(server, next);
        }
    }

    /// The band with the fewest replicas. Of those it takes one that leaves no gap too narrow for a band,
    /// then one that few servers have, and then one with few replicas in this server's zone.
    fn neediest_band(&self, server: ServerId, width: usize) -> impl Iterator<Item = usize> + use<> {
        let (partitions, zone) = (self.counts.len(), self.layout.zone(server));
        let band = move |first: usize| (first..first + width).map(move |at| at % partitions);
        let mut takers = vec![0; partitions];
        for Held { voters, readers } in self.held.values() {
            let has = |at| voters.contains(&at) || readers.contains(&at);
            let firsts = voters.iter().chain(readers).filter(|&&first| band(first).all(has));
            firsts.for_each(|&first| takers[first] += 1);
        }
        let sum = |first| band(first).map(|at| self.counts[at]).sum::<usize>();
        let least = (0..partitions).map(sum).min();
        let first = (0..partitions).filter(|&it| Some(sum(it)) == least).min_by_key(|&first| {
            let mut before =
                (1..partitions).map(|by| self.counts[(first + partitions - by) % partitions]);
            let gap = before.position(|count| count > self.counts[first]).unwrap_or(0);
            let in_zone: usize = band(first).filter_map(|at| self.in_zone.get(&(zone, at))).sum();
            (gap % width != 0, takers[first], in_zone)
        });
        band(first.unwrap_or(0))
    }

    /// Whether a server has only readers, and would even out the replicas by taking another band.
    fn is_surplus(&self, server: ServerId) -> bool {
        let Held { voters, readers } = &self.held[&server];
        let others = |at: usize| self.counts[at] - usize::from(readers.contains(&at));
        let (partitions, own) =
            (self.counts.len(), readers.iter().copied().map(others).sum::<usize>());
        let band = |first: usize| (first..first + readers.len()).map(|at| others(at % partitions));
        voters.is_empty() && (0..partitions).any(|first| band(first).sum::<usize>() < own)
    }

    /// Lets a server begin to copy these partitions, unless too many are copying one of them.
    fn admit<'p>(&mut self, new: impl Iterator<Item = &'p usize> + Clone) -> bool {
        let has_lenders = new.clone().all(|&at| self.lenders[at] > 0);
        if has_lenders {
            new.for_each(|&at| self.lenders[at] -= 1);
        }
        has_lenders
    }
}
