//! Finds the times that most reads are as of, when not all sealed rows fit in memory.
//!
//! A loader with `time_slice` reads one slice after another. The *focus* is the steps that it is reading, and as
//! many again after them. If all the rows that are valid in those fit, they are loaded ahead and not evicted.
//! Readers need not announce anything.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::step::SealedStep;
use super::steps::Sealed;
use crate::Time;

/// Fewer samples of reads than this say nothing.
const LEAST_READS: u64 = 16;
/// This many slots are sampled to estimate how many rows a focus has.
const SAMPLES: u32 = 2048;

/// The reads whose searches begin at the steps with these ends.
#[derive(Clone, PartialEq, Eq)]
pub(in crate::rows) struct Focus(RangeInclusive<Time>);

impl Focus {
    /// What follows the `last` focus, given the reads since. It has no more than `room` rows of these `slots`.
    /// It comes with the room that it should have, which is none if the reads are scattered.
    pub fn next(last: Option<Self>, sealed: &Sealed, slots: u32, room: u32) -> (Option<Self>, u64) {
        let take = |step: &Arc<SealedStep>| {
            let reads = step.reads.load(Relaxed);
            step.reads.store(reads / 2, Relaxed);
            u64::from(reads)
        };
        let fits = |focus: &Self| focus.rows(sealed, slots) <= room.into();
        let Some((first, width)) = busiest(&Vec::from_iter(sealed.steps.iter().map(take))) else {
            let wanted = last.as_ref().map_or(0, |last| last.rows(sealed, slots));
            return (last.filter(fits), wanted);
        };
        let of_width = |width: usize| {
            Self(sealed.end(first)..=sealed.end((first + width - 1).min(sealed.len() - 1)))
        };
        let wanted =
            if 4 * width <= sealed.len() { of_width(2 * width).rows(sealed, slots) } else { 0 };
        ([2 * width, width + 1, width].into_iter().map(of_width).find(fits), wanted)
    }

    /// Whether it has all the rows of another.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.contains(other.0.start()) && self.0.contains(other.0.end())
    }

    /// The step and the key of each of its versions of a slot.
    pub fn versions_of(&self, sealed: &Sealed, slot: u32) -> impl Iterator<Item = (usize, u32)> {
        let mut is_done = false;
        sealed.versions_after(slot, sealed.start_of(*self.0.start())).take_while(
            move |&(step, key)| {
                !std::mem::replace(&mut is_done, sealed.steps[step].end_of(key) >= *self.0.end())
            },
        )
    }

    /// Whether it has the version with this key in a step.
    pub fn has(&self, sealed: &Sealed, step: usize, key: u32) -> bool {
        let start = || sealed.start(sealed.steps[step].slot_of(key), step, key);
        sealed.end(step) >= *self.0.start()
            && (sealed.end(step) <= *self.0.end() || start().is_none_or(|it| it < *self.0.end()))
    }

    /// All the versions of its steps, and an estimate of those that begin before its end and end later.
    fn rows(&self, sealed: &Sealed, slots: u32) -> u64 {
        let own = sealed.steps.iter().filter(|step| self.0.contains(&step.listed.end));
        let stride = slots.div_ceil(SAMPLES).max(1);
        let later = (0..slots).step_by(stride as usize).filter(|&slot| {
            let next = sealed.versions_after(slot, *self.0.end()).next();
            next.is_some_and(|(step, key)| self.has(sealed, step, key))
        });
        own.map(|step| u64::from(step.versions())).sum::<u64>()
            + later.count() as u64 * u64::from(stride)
    }
}

/// The start and the length of the shortest run that has seven eighths of the reads.
fn busiest(reads: &[u64]) -> Option<(usize, usize)> {
    let all = Some(reads.iter().sum::<u64>()).filter(|&all| all >= LEAST_READS)?;
    let (wanted, mut first, mut within) = (all - all / 8, 0, 0);
    let runs = reads.iter().enumerate().filter_map(|(last, count)| {
        within += count;
        while within - reads[first] >= wanted {
            (within, first) = (within - reads[first], first + 1);
        }
        (within >= wanted).then_some((first, last + 1 - first))
    });
    runs.min_by_key(|run| run.1)
}
