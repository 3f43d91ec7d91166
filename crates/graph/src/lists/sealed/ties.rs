//! Which sealed entries an earlier epoch lacks.
//!
//! An epoch has every entry that is earlier than its clock, and no entry of its lists is later. So times alone
//! nearly say what a pin or a retained epoch sees of a segment. The exception is an entry that was written later, with
//! exactly that clock's time. A list has a *tie* for each epoch that such entries follow, for as long as it can be read.

use std::sync::Arc;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::disk::loaded::Loaded;
use crate::{Epoch, Time};

/// At `epoch`, whose clock was `time`, the list of `slot` had `count` entries with that time. So had it at the
/// earlier epochs with that clock, back to its last tie.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Tie {
    pub slot: u32,
    pub count: u32,
    pub epoch: Epoch,
    pub time: Time,
}

/// A shelf's ties, by slot and then by epoch.
#[derive(Clone)]
pub(crate) struct Ties(pub Arc<Loaded>);

impl Ties {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Tie> {
        self.0.numbers().iter().map(decode)
    }

    /// How many entries with the time `clock` a list has at an epoch with that clock, unless it has all of them.
    #[inline]
    pub fn at(&self, slot: u32, epoch: Epoch, clock: Time) -> Option<u32> {
        let ties = self.0.numbers();
        let first = ties.partition_point(|it| (decode(it).slot, decode(it).epoch) < (slot, epoch));
        ties.get(first)
            .map(decode)
            .filter(|it| (it.slot, it.time) == (slot, clock))
            .map(|it| it.count)
    }
}

#[inline(always)]
fn decode(bytes: &[u8; size_of::<Tie>()]) -> Tie {
    zerocopy::transmute!(*bytes)
}
