//! One importer's part of an import that is split over machines.

use std::str::FromStr;

use shoal_types::PartitionId;

/// Every `of`-th partition, written `2/4` for the second of four shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// From one to `of`.
    number: u32,
    of: u32,
}

impl Share {
    /// The whole import.
    pub(crate) const ALL: Self = Self { number: 1, of: 1 };

    pub(crate) fn holds(self, partition: PartitionId) -> bool {
        partition.0 % self.of == self.number - 1
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, of): (&str, &str)| Some((number.parse().ok()?, of.parse().ok()?));
        match text.split_once('/').and_then(parse) {
            Some((number, of)) if (1..=of).contains(&number) => Ok(Self { number, of }),
            _ => Err("write the second of four shares as 2/4, counting from 1"),
        }
    }
}
