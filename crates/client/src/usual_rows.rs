//! Learns a group's usual row from the rows that come over the network, so that servers can [pack](shoal_protocol::packing) the next ones.
//!
//! Any usual row gives the right answers, and a poor one only costs bytes. It is learned again and again, so packing follows the
//! data, and stops where it does not pay.

use std::sync::{Arc, Mutex};

use shoal_protocol::packing::UsualRow;
use shoal_types::Dtype;

use crate::process::lock;

/// It is learned from this many rows of one request.
const SAMPLE_ROWS: usize = 256;
/// It is learned again once the rows so far have grown by this factor, or by that many rows if that is sooner.
const LEARN_AGAIN: (usize, usize) = (8, 1 << 24);

#[derive(Default)]
pub struct UsualRows(Mutex<Learned>);

#[derive(Default)]
struct Learned {
    usual: Option<Arc<UsualRow>>,
    /// How many rows have come, and at how many it is learned next.
    rows: usize,
    due: usize,
}

impl UsualRows {
    /// The usual row, if packing pays.
    pub fn get(&self) -> Option<Arc<UsualRow>> {
        lock(&self.0).usual.clone()
    }

    /// Notes that the rows at these `places` of a matrix have come over the network.
    pub fn observe(&self, (x, row_bytes): (&[u8], usize), dtype: Dtype, places: &[&[u32]]) {
        let count: usize = places.iter().map(|it| it.len()).sum();
        let mut learned = lock(&self.0);
        learned.rows += count;
        if count < SAMPLE_ROWS || learned.rows < learned.due {
            return;
        }
        learned.due = (learned.rows * LEARN_AGAIN.0).min(learned.rows + LEARN_AGAIN.1);
        drop(learned);
        let sample = places.iter().copied().flatten().step_by(count / SAMPLE_ROWS);
        let sample = sample.map(|&place| &x[place as usize * row_bytes..][..row_bytes]);
        let usual = UsualRow::of(&Vec::from_iter(sample), dtype).map(Arc::new);
        lock(&self.0).usual = usual;
    }
}
