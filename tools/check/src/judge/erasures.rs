//! Which erasures a call had to heed, and which it could.

use shoal_types::Epoch;

use crate::record::{Call, Erasure, Record};

/// The erasures that may have been made before a call ended.
pub fn possible(record: &Record, call: Call) -> impl Iterator<Item = &Erasure> + Clone {
    record.erasures.iter().filter(move |it| it.call.began < call.ended)
}

/// Each epoch up to which a read of `epoch` may heed the erasures, in order. It must heed those that had finished, and those
/// that its own client had made.
pub fn cutoffs(record: &Record, call: Call, epoch: Epoch) -> impl Iterator<Item = u64> {
    let is_owed = |it: &&Erasure| {
        it.finished.is_some_and(|at| at < call.began)
            || (it.call.client == call.client && it.call.ended < call.began)
    };
    let least =
        record.erasures.iter().filter(is_owed).filter_map(Erasure::epoch).fold(epoch, Epoch::max);
    let later = possible(record, call).filter_map(Erasure::epoch).filter(move |&it| it > least);
    [least].into_iter().chain(later).map(|it| it.0)
}

/// The erasures that an oracle has yet to be told of. Each comes after all the writes of its epoch.
pub struct Untold<'a>(pub &'a [Erasure]);

impl Untold<'_> {
    /// Passes on those before an epoch.
    pub fn tell(&mut self, before: u64, mut erase: impl FnMut(u64, i64)) {
        while let Some((first, rest)) =
            self.0.split_first().filter(|it| it.0.epoch() < Some(Epoch(before)))
        {
            first.epoch().inspect(|epoch| first.ids.iter().for_each(|&id| erase(epoch.0, id)));
            self.0 = rest;
        }
    }
}

/// Whether a node may have been erased, and not yet written again, at some moment of a call.
pub fn may_lack(record: &Record, call: Call, id: i64) -> bool {
    possible(record, call).filter(|it| it.ids.contains(&id)).last().is_some_and(|erasure| {
        let mut acks = record
            .writes
            .iter()
            .filter(|it| it.contents.ids.contains(&id))
            .filter_map(|it| it.ack());
        !acks.any(|(made, ack)| {
            made.ended < call.began && erasure.epoch().is_some_and(|it| it < ack.epoch)
        })
    })
}
