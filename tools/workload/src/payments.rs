//! Accounts that pay merchants and each other, mostly within their own region.
//!
//! Nodes are numbered accounts first and then merchants, each by region. How many payments an account
//! makes is log-normal. No weight is stored for an account. Instead, its place in a shuffled order of
//! all accounts is its quantile in that distribution. To choose the payer of an edge, draw a standard
//! normal `z` and take the account with the quantile `Φ(z + 1)`. One small table gives that for a graph
//! of any size.

use crate::Node;
use crate::random::{Random, Shuffle, derive};

const NODES_PER_MERCHANT: u64 = 50;
const MAX_REGIONS: u64 = 512;
/// A small graph has fewer regions, so that the smallest still has a merchant.
const MERCHANTS_PER_REGION: u64 = 7;

/// Shares of all edges. The remaining 5% go to any account.
const LOCAL_MERCHANT: f64 = 0.55;
const ANY_MERCHANT: f64 = 0.25;
const LOCAL_ACCOUNT: f64 = 0.15;

/// The table of quantiles is piecewise linear, with this many pieces.
const PIECES: usize = 8192;

/// Ranks below `len`, with weights close to `(rank + 1) ^ (1 / POWER - 1)`.
#[derive(Clone, Debug)]
struct Zipf<const POWER: u32> {
    len: u64,
    span: f64,
}

impl<const POWER: u32> Zipf<POWER> {
    fn new(len: u64) -> Self {
        Self { len, span: libm::pow(len as f64 + 1.0, 1.0 / f64::from(POWER)) - 1.0 }
    }

    #[inline]
    fn rank(&self, random: &mut Random) -> u64 {
        let base = 1.0 + random.unit() * self.span;
        // Not `powi`, whose rounding may differ between machines.
        let power = (0..POWER).fold(1.0, |product, _| product * base);
        (power as u64).min(self.len) - 1
    }

    /// The rank that is drawn with about this chance.
    fn rank_with(&self, chance: f64) -> u64 {
        let power = f64::from(POWER);
        let rank = libm::pow(chance * power * self.span, power / (1.0 - power));
        (rank as u64).clamp(1, self.len) - 1
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Payments {
    pub(crate) accounts: u64,
    /// The share of all edges that the most popular merchant gets.
    hub_share: f64,
    /// Where each region's accounts start, and where the last one's end. Likewise for merchants.
    first_account: Vec<u64>,
    first_merchant: Vec<u64>,
    local_fame: Vec<Zipf<10>>,
    /// The popularity of the merchants other than the hub.
    global_fame: Zipf<5>,
    by_fame: Shuffle,
    by_activity: Shuffle,
    /// The least active accounts together pay `i / PIECES` of the edges when they are the share
    /// `payer_quantiles[i]` of all accounts.
    payer_quantiles: Vec<f64>,
}

impl Payments {
    /// Enough for a hub and one more merchant.
    pub(crate) const MIN_NODES: u64 = 2 * NODES_PER_MERCHANT;

    pub(crate) fn new(nodes: u64, hub_share: f64, key: u64) -> Self {
        let merchants = nodes / NODES_PER_MERCHANT;
        let accounts = nodes - merchants;
        let mut bounds = vec![0.0];
        let mut total = 0.0;
        for region in 1..=(merchants / MERCHANTS_PER_REGION).clamp(1, MAX_REGIONS) {
            total += 1.0 / (region as f64).sqrt();
            bounds.push(total);
        }
        let firsts = |start: u64, count: u64| -> Vec<u64> {
            bounds
                .iter()
                .map(|bound| start + (bound / total * count as f64).round() as u64)
                .collect()
        };
        let first_merchant = firsts(accounts, merchants);
        Self {
            accounts,
            hub_share,
            first_account: firsts(0, accounts),
            local_fame: first_merchant
                .windows(2)
                .map(|ends| Zipf::new(ends[1] - ends[0]))
                .collect(),
            first_merchant,
            global_fame: Zipf::new(merchants - 1),
            by_fame: Shuffle::new(merchants, derive(key, 0)),
            by_activity: Shuffle::new(accounts, derive(key, 1)),
            payer_quantiles: (0..=PIECES)
                .map(|piece| normal_below(normal_quantile(piece as f64 / PIECES as f64) + 1.0))
                .collect(),
        }
    }

    #[inline]
    pub(crate) fn payer(&self, random: &mut Random) -> Node {
        let place = random.unit() * PIECES as f64;
        let piece = place as usize;
        let (low, high) = (self.payer_quantiles[piece], self.payer_quantiles[piece + 1]);
        let quantile = low + (high - low) * (place - piece as f64);
        Node(self.by_activity.at(((quantile * self.accounts as f64) as u64).min(self.accounts - 1)))
    }

    #[inline]
    pub(crate) fn payee(&self, payer: Node, random: &mut Random) -> Node {
        let region = self.region(payer);
        let kind = random.unit();
        if kind < LOCAL_MERCHANT {
            Node(self.first_merchant[region] + self.local_fame[region].rank(random))
        } else if kind < LOCAL_MERCHANT + self.hub_share {
            self.famous(0)
        } else if kind < LOCAL_MERCHANT + ANY_MERCHANT {
            self.famous(1 + self.global_fame.rank(random))
        } else if kind < LOCAL_MERCHANT + ANY_MERCHANT + LOCAL_ACCOUNT {
            let first = self.first_account[region];
            Node(first + random.below(self.first_account[region + 1] - first))
        } else {
            Node(random.below(self.accounts))
        }
    }

    #[inline]
    pub(crate) fn region(&self, node: Node) -> usize {
        let firsts =
            if node.0 < self.accounts { &self.first_account } else { &self.first_merchant };
        firsts.partition_point(|&first| first <= node.0) - 1
    }

    /// The merchant whose share of all edges is closest to `share`.
    pub(crate) fn merchant_with(&self, share: f64) -> Node {
        if share >= self.hub_share {
            return self.famous(0);
        }
        self.famous(1 + self.global_fame.rank_with(share / (ANY_MERCHANT - self.hub_share)))
    }

    #[inline]
    fn famous(&self, rank: u64) -> Node {
        Node(self.accounts + self.by_fame.at(rank))
    }
}

/// Φ, the normal distribution.
fn normal_below(z: f64) -> f64 {
    libm::erfc(-z / std::f64::consts::SQRT_2) / 2.0
}

/// The inverse of Φ, by bisection.
fn normal_quantile(chance: f64) -> f64 {
    let (mut low, mut high) = (-10.0, 10.0);
    for _ in 0..32 {
        let middle = (low + high) / 2.0;
        if normal_below(middle) < chance { low = middle } else { high = middle }
    }
    low
}
