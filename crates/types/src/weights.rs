//! The weights of edges.

use serde::{Deserialize, Serialize};

use crate::ColumnSet;

/// The attribute by which a relation's edges can be drawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// What `weight_attr` calls it.
    pub name: String,
    /// Its place among an edge's attributes.
    pub index: u32,
}
shoal_wire::message! { Weight { 1: name, 2: index } }

impl Weight {
    /// Every weight is below this, and counts in whole multiples of its reciprocal.
    pub const LIMIT: f32 = (1_u64 << 48) as f32;

    /// The weight that a user has chosen, if these attributes have it. That is a column of one number, or `NAME=INDEX`.
    pub fn among(attributes: &ColumnSet, chosen: &str) -> Option<Self> {
        let columns = attributes.named();
        let (name, index) = match columns.iter().position(|it| it.name == chosen && it.width == 1) {
            Some(at) => (chosen, columns[..at].iter().map(|it| it.width).sum()),
            None => chosen
                .rsplit_once('=')
                .and_then(|(name, index)| Some((name, index.parse().ok()?)))?,
        };
        (index < attributes.dim() && !name.is_empty()).then(|| Self { name: name.into(), index })
    }

    /// The weight of the edge with whose attributes these bytes begin.
    #[inline]
    pub fn of(&self, attributes: &[u8]) -> f32 {
        f32::from_le_bytes(attributes.as_chunks().0[self.index as usize])
    }

    /// The first of some edges that has a weight which is not allowed, and why. Their attributes take `width` bytes each.
    pub fn first_flaw(&self, attributes: &[u8], width: usize) -> Option<(usize, String)> {
        let mut weights = attributes.chunks_exact(width).map(|it| self.of(it)).enumerate();
        let (at, wrong) = weights.find(|it| !(0.0..Self::LIMIT).contains(&it.1))?;
        let rule = format!("which must be at least 0 and below {:.1e}", Self::LIMIT);
        Some((at, format!("an edge has {wrong:?} for its weight {:?}, {rule}", self.name)))
    }
}

impl std::fmt::Display for Weight {
    /// Writes it in the form that [`Weight::among`] takes for any attributes.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}={}", self.name, self.index)
    }
}
