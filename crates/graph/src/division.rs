//! Divides memory among those who could use it: a server's replicas, a replica's groups, or a group's newest rows
//! and its old ones.
//!
//! Memory goes to data by how often it is read. Each claimant says how many bytes it has in each [`Tier`], and the
//! tiers are met in turn. So rows that nobody reads never evict a slice of time that a job is reading, and no reader
//! of the past evicts what readers of the newest graph use often.

use std::ops::{Index, IndexMut};

/// How much some data deserves memory, the most deserving first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// The newest data that is read often, or whose reads are not being counted.
    Hot,
    /// The slices of time that are being read.
    Slices,
    /// The slices after those.
    Next,
    /// The newest rows that have lately been read once or twice, and the lists of a few more slices.
    Warm,
    /// Old rows that are read with no announcement, and whole segments that spare announced slices a second read.
    Busy,
    /// The newest rows that nobody has read lately.
    Cold,
    /// The rest of the history.
    Rest,
}

const TIERS: [Tier; 7] =
    [Tier::Hot, Tier::Slices, Tier::Next, Tier::Warm, Tier::Busy, Tier::Cold, Tier::Rest];

/// The bytes that somebody has in each tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wishes([u64; TIERS.len()]);

impl Wishes {
    /// Divides `all` bytes among some tiers, as far as they go. The `last` gets what is left.
    #[must_use]
    pub fn with(mut self, mut all: u64, tiers: &[(Tier, u64)], last: Tier) -> Self {
        for &(tier, bytes) in tiers.iter().chain([&(last, u64::MAX)]) {
            self[tier] += bytes.min(all);
            all -= bytes.min(all);
        }
        self
    }

    /// The same in other units.
    #[must_use]
    pub fn map(self, convert: impl Fn(u64) -> u64) -> Self {
        Self(self.0.map(convert))
    }

    /// The bytes of all tiers.
    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }
}

impl Index<Tier> for Wishes {
    type Output = u64;

    fn index(&self, tier: Tier) -> &u64 {
        &self.0[tier as usize]
    }
}

impl IndexMut<Tier> for Wishes {
    fn index_mut(&mut self, tier: Tier) -> &mut u64 {
        &mut self.0[tier as usize]
    }
}

impl std::ops::AddAssign for Wishes {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, more)| *own += more);
    }
}

/// One of those among whom memory is divided.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claimant {
    /// What it could use.
    pub wishes: Wishes,
    /// Whether it has lists and not rows.
    pub is_lists: bool,
    /// Whether its history gets only stray reads, since clients ask another replica for it.
    pub is_stray: bool,
    /// Whether loaders are reading it now, however little.
    pub has_loaders: bool,
    /// How much of its history has been read lately.
    pub demand: f64,
}

/// What each claimant gets of a `budget`. Whatever nobody has a use for is left over.
pub fn divide_memory(budget: u64, claimants: &[Claimant]) -> Vec<u64> {
    let lacking = Vec::from_iter(claimants.iter().map(|it| it.wishes));
    let mut division = Division { left: budget, claimants, lacking };
    let (all, is_read) = (|_: &Claimant| true, |it: &Claimant| !it.is_stray);
    // A batch reads about as often from lists as from rows, so a byte spares the disk more in the smaller of the two.
    let hot = |is_lists| -> u64 {
        claimants.iter().filter(|it| it.is_lists == is_lists).map(|it| it.wishes[Tier::Hot]).sum()
    };
    let are_lists_first = hot(true) < hot(false);
    division.meet(Tier::Hot, |it| it.is_lists == are_lists_first);
    if !are_lists_first && hot(true) > division.left {
        // Draws from the whole history could use any amount, and gain less from it than the newest rows do.
        division.meet(Tier::Warm, all);
        division.grant(Tier::Cold, division.left / 2, |_, lacking| lacking as f64);
    }
    division.meet(Tier::Hot, all);
    for tier in [Tier::Slices, Tier::Next] {
        division.meet(tier, |it| is_read(it) && !it.is_lists);
        division.meet(tier, is_read);
    }
    division.meet(Tier::Warm, all);
    // Clients may be turning to a replica that has had few reads so far.
    for tier in [Tier::Slices, Tier::Next] {
        division.meet(tier, |it| it.has_loaders && !it.is_lists);
        division.meet(tier, |it| it.has_loaders);
    }
    // Scattered reads of the past could use any amount, and gain little from it. So they leave the newest rows half.
    division.grant(Tier::Cold, division.left / 2, |_, lacking| lacking as f64);
    division.meet(Tier::Busy, is_read);
    division.meet(Tier::Cold, all);
    division.grant(Tier::Rest, division.left, |it, _| if it.is_stray { 0.0 } else { it.demand });
    TIERS.into_iter().for_each(|tier| division.meet(tier, all));
    let given = |(it, lacking): (&Claimant, &Wishes)| it.wishes.total() - lacking.total();
    claimants.iter().zip(&division.lacking).map(given).collect()
}

struct Division<'a> {
    left: u64,
    claimants: &'a [Claimant],
    lacking: Vec<Wishes>,
}

impl Division<'_> {
    /// Meets a tier for some claimants, or the same share of it for each.
    fn meet(&mut self, tier: Tier, is_among: impl Fn(&Claimant) -> bool) {
        self.grant(tier, self.left, |it, lacking| if is_among(it) { lacking as f64 } else { 0.0 });
    }

    /// Spends at `most` so much on a tier. If that is too little, each gets a part by its `weight`.
    fn grant(&mut self, tier: Tier, mut most: u64, weight: impl Fn(&Claimant, u64) -> f64) {
        let mut open = Vec::from_iter(self.claimants.iter().enumerate().filter_map(|(at, it)| {
            let lacking = self.lacking[at][tier];
            Some((at, lacking, weight(it, lacking))).filter(|it| lacking > 0 && it.2 >= 1.0)
        }));
        // Those that need less than their part come first, and leave the rest to the others.
        open.sort_by(|a, b| (a.1 as f64 / a.2).total_cmp(&(b.1 as f64 / b.2)));
        let is_enough = open.iter().map(|it| it.1).sum::<u64>() <= most;
        let mut weights: f64 = open.iter().map(|it| it.2).sum();
        for (at, lacking, weight) in open {
            let part = if is_enough { lacking } else { (most as f64 * weight / weights) as u64 };
            let more = lacking.min(part).min(most);
            self.lacking[at][tier] -= more;
            (self.left, most, weights) = (self.left - more, most - more, weights - weight);
        }
    }
}
