//! The options of a sample, as Python passes them.

use pyo3::prelude::*;
use shoal_client::{Recipe, TimeRules};

use crate::call::duration;
use crate::fields::from_dictionary;

from_dictionary! {
    /// What the batches of one call or one loader have in common, from a dictionary.
    pub struct Sampling {
        fanouts: Vec<i32>,
        features: bool,
        disjoint: bool,
        time_window: Option<i64>,
        last: bool,
        just_before: bool,
        pub timeout: Option<f64>,
    }
}

impl Sampling {
    pub fn recipe(&self) -> PyResult<Recipe> {
        Ok(Recipe {
            fanouts: self.fanouts.clone(),
            features: self.features,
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
