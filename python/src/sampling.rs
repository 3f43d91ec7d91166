//! The options of a sample, as Python passes them.

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use shoal_client::{TimeRules, TypedRecipe};
use shoal_types::TableId;

use crate::call::{self, duration};
use crate::fields::from_dictionary;

from_dictionary! {
    /// What the batches of one call or one loader have in common, from a dictionary.
    pub struct Sampling {
        fanouts: Vec<(u32, Vec<i32>)>,
        groups: Vec<u32>,
        induced: bool,
        weight_attr: Option<String>,
        allow_erased: bool,
        disjoint: bool,
        time_window: Option<i64>,
        last: bool,
        just_before: bool,
        pub timeout: Option<f64>,
    }
}

/// The table of each type that has seeds, and the bytes of their ids.
pub type Seeds = Vec<(u32, PyBackedBytes)>;

pub fn seeds(seeds: &Seeds) -> Vec<(TableId, Vec<i64>)> {
    seeds.iter().map(|(table, ids)| (TableId(*table), call::ids(ids))).collect()
}

impl Sampling {
    pub fn recipe(&self) -> PyResult<TypedRecipe> {
        Ok(TypedRecipe {
            fanouts: self
                .fanouts
                .iter()
                .map(|(table, own)| (TableId(*table), own.clone()))
                .collect(),
            groups: self.groups.iter().copied().map(TableId).collect(),
            induced: self.induced,
            weight_attr: self.weight_attr.clone(),
            allow_erased: self.allow_erased,
            disjoint: self.disjoint,
            time_rules: TimeRules {
                window: self.time_window,
                last: self.last,
                just_before: self.just_before,
            },
            timeout: self.timeout.map(duration).transpose()?,
        })
    }
}
