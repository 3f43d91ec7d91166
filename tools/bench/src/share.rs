//! Divides the checking of a run among several machines.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

/// One of several equal parts of a run's batches, written as `2/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// How many parts there are.
    pub count: u32,
    /// Which this is, from zero.
    pub index: u32,
}

impl Share {
    /// The share that has every batch.
    pub const ALL: Self = Self { count: 1, index: 0 };

    /// This share's part of `total` items.
    pub(crate) fn of(self, total: usize) -> Range<usize> {
        let start = |index: u32| total * index as usize / self.count as usize;
        start(self.index)..start(self.index + 1)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers =
            text.split_once('/').and_then(|(nth, count)| nth.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((nth, count)) if (1..=count).contains(&nth) => Ok(Self { count, index: nth - 1 }),
            _ => bail!("write a share as 1/8, 2/8 and so on up to 8/8"),
        }
    }
}
