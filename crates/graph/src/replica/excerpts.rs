//! Keeps the [excerpts](crate::lists::sealed::excerpt) of a replica's lists in step with the slices of time that
//! loaders have announced. It shares the limit and the plan of [`sealed_memory`](super::sealed_memory).

use std::ops::Range;
use std::sync::Arc;

use super::Replica;
use super::sealed_memory::Job;
use crate::disk::precedence;
use crate::lists::sealed::residency;
use crate::lists::sealed::shelf::{Excerpt, Shelf};
use crate::lists::sealed::slices::{self, Choice};
use crate::outlooks::{covers, overlap};
use crate::{Damage, Time};

/// An excerpt and the one that replaces it are both in memory for a moment. The room for that is one and a half of the
/// largest segment, and at most this share of the excerpts' memory. The overdraft comes off it.
const MARGIN_SHARE: u64 = 6;

impl Replica {
    /// Counts the latest reads, chooses the excerpts, and frees those that are not chosen. Returns the count.
    fn plan_excerpts(&self) -> u64 {
        let state = self.state.load_full();
        let announced =
            Vec::from_iter(state.lists.iter().map(|it| self.sealed.outlooks.of(it.table())));
        let (mut relations, mut shelves, mut reads) = (Vec::new(), Vec::new(), 0);
        for (relation, (lists, cursors)) in state.lists.iter().zip(&announced).enumerate() {
            for shelf in lists.shelves.iter() {
                let times =
                    Vec::from_iter(cursors.iter().flat_map(|it| slices::times_of(shelf, it)));
                reads += residency::fade(shelf, &times);
                relations.push(relation);
                shelves.push((&**shelf, &cursors[..]));
            }
        }
        let (wanted, [now, next, beyond, whole]) = slices::choose(&shelves, [u64::MAX; 2]);
        let read = shelves.iter().zip(&wanted).filter(|it| !it.1.needed.is_empty());
        let largest = read.flat_map(|it| &it.0.0.segments).map(|it| it.stored.entry.bytes).max();
        let best_margin = (largest.unwrap_or(0) * 3 / 2).min(next / (MARGIN_SHARE - 1));

        let room =
            if self.has_lists_on_disk() { self.sealed.plan.lock().room_for_excerpts() } else { 0 };
        let (overdraft, margin) =
            (self.sealed.plan.lock().overdraft, best_margin.min(room / MARGIN_SHARE));
        let (wavering, [best_margin, margin]) =
            (margin / 3, [best_margin, margin].map(|it| it.saturating_sub(overdraft)));
        let limit = room - margin;
        let lower = if now > limit { limit - wavering } else { limit };
        let (choices, [.., chosen]) = slices::choose(&shelves, [lower, limit]);
        let mut jobs = Vec::new();
        for ((&relation, (shelf, cursors)), choice) in relations.iter().zip(&shelves).zip(&choices)
        {
            let is_missing =
                |it: &&Range<Time>| !shelf.excerpts.iter().any(|own| covers(&own.times, it));
            let present =
                cursors.iter().filter(|it| !it.is_stale).map(|it| slices::times_of(shelf, it));
            let present = Vec::from_iter(present.map(|[now, _]| now).filter(|it| !it.is_empty()));
            let job = |times: &Range<Time>| Job {
                is_urgent: present.iter().filter(is_missing).any(|it| covers(times, it)),
                relation,
                shelf: shelf.layout.number,
                bytes: Excerpt::bytes_of(shelf, times)[1],
                times: times.clone(),
                needed: choice.needed.clone(),
            };
            for times in &choice.excerpts {
                let missing =
                    choice.needed.iter().filter(|it| covers(times, it)).filter(is_missing);
                // If there is no room to make all of it beside the old one, it gets only what reads need.
                match Some(job(times)).filter(|it| it.bytes <= room - chosen) {
                    Some(whole) => jobs.extend((missing.count() > 0).then_some(whole)),
                    None => jobs.extend(missing.map(job)),
                }
            }
        }
        let places = relations.iter().zip(&shelves).map(|(&at, it)| (at, it.0.layout.number));
        let choices = Vec::from_iter(places.zip(choices));
        drop(shelves);
        drop(state);
        let largest_job = jobs.iter().map(|it| it.bytes).max().unwrap_or(0);
        let for_making = largest_job.min(room - chosen);
        self.cut_excerpts(&choices, room - for_making);

        jobs.reverse();
        jobs.sort_by_key(|it| it.is_urgent);
        let plan = &mut *self.sealed.plan.lock();
        let [beyond, whole] = [beyond, whole].map(|bytes| bytes + bytes / 6);
        // A round that joins two excerpts may leave less spent than the one before.
        let [next, beyond, whole] = [(next, now), (beyond, next), (whole, beyond)]
            .map(|(after, before)| after.saturating_sub(before));
        plan.announced = [now + best_margin, next, beyond, whole];
        (plan.jobs, plan.excerpt_room) =
            (jobs, if chosen > 0 { chosen + margin.max(for_making) } else { 0 });
        reads
    }

    /// Drops the excerpts that no read needs. If the others take more than `room`, it trims them to what was chosen.
    fn cut_excerpts(&self, choices: &[((usize, u32), Choice)], room: u64) {
        let choice_of = |relation, shelf: &Shelf| {
            let found = choices.binary_search_by_key(&(relation, shelf.layout.number), |it| it.0);
            found.ok().map(|at| &choices[at].1)
        };
        self.change_shelves(|relation, shelf| {
            let kept = useful(
                shelf.excerpts.clone(),
                choice_of(relation, shelf).map_or(&[], |it| &it.needed),
            );
            (kept.len() < shelf.excerpts.len()).then(|| shelf.with_excerpts(kept))
        });
        for ((relation, number), choice) in choices.iter().rev() {
            for times in &choice.excerpts {
                if self.sealed.plan.lock().excerpt_bytes <= room {
                    return;
                }
                let Some(shelf) = self.shelf(*relation, *number) else { continue };
                let is_wider = |it: &&Excerpt| {
                    !overlap(&it.times, times).is_empty() && !covers(times, &it.times)
                };
                let Some(old) = shelf.excerpts.iter().find(is_wider) else { continue };
                // If there is no room for the copy, or its memory has been damaged, it is only dropped.
                let times = overlap(&old.times, times);
                let fits = Excerpt::count_new_bytes(&shelf, &times)
                    .is_ok_and(|it| self.sealed.plan.lock().has_room_to_trim(it));
                let new = fits.then(|| Excerpt::of(&shelf, times).ok()).flatten();
                self.put_excerpt(*relation, &shelf, new, Some(old), &choice.needed);
            }
        }
    }

    /// Frees the lists' memory that is over their limit, or that nobody needs.
    pub(super) fn evict_lists(&self) {
        self.evict_segments(self.plan_excerpts());
    }

    /// Makes excerpts and then loads segments, until none is wanted or it has read about `bytes`.
    pub(super) fn warm_lists(&self, mut bytes: u64) -> Result<(), Damage> {
        while bytes > 0
            && let Some(read) = self.warm_excerpt()?
        {
            bytes = bytes.saturating_sub(read);
        }
        self.warm_segments(bytes)
    }

    /// Makes the next excerpt for which there is room. Returns about how much it read, or `None` if there is none.
    fn warm_excerpt(&self) -> Result<Option<u64>, Damage> {
        self.free_unused_memory();
        let Some(job) = self.take_job() else { return Ok(None) };
        let Some(shelf) = self.shelf(job.relation, job.shelf) else { return Ok(Some(0)) };
        let _first = job.is_urgent.then(precedence::go_first);
        // The plan has only guessed its size. If that was too low, the next one knows better.
        let bytes = self.unless_damaged(Excerpt::count_new_bytes(&shelf, &job.times))?;
        let Some(_room) = bytes.and_then(|it| self.begin_excerpt(it)) else { return Ok(Some(0)) };
        let new = self.unless_damaged(Excerpt::of(&shelf, job.times))?;
        self.put_excerpt(job.relation, &shelf, new, None, &job.needed);
        Ok(bytes)
    }

    /// Gives a shelf an excerpt that was `made_from` it a moment ago, and takes away those that it makes useless.
    fn put_excerpt(
        &self,
        relation: usize,
        made_from: &Shelf,
        new: Option<Excerpt>,
        old: Option<&Excerpt>,
        needed: &[Range<Time>],
    ) {
        self.change_shelves(|at, shelf| {
            ((at, shelf.layout.number) == (relation, made_from.layout.number)).then(|| {
                let new = new.as_ref().and_then(|it| it.carried(made_from, shelf));
                let is_kept =
                    |it: &&Excerpt| old.is_none_or(|old| !Arc::ptr_eq(&old.shelf, &it.shelf));
                let all = new.into_iter().chain(shelf.excerpts.iter().filter(is_kept).cloned());
                shelf.with_excerpts(useful(all.collect(), needed))
            })
        });
    }

    fn shelf(&self, relation: usize, number: u32) -> Option<Arc<Shelf>> {
        self.state.load().lists[relation].shelves.get(number).cloned()
    }
}

/// Keeps the excerpts that have some of a `needed` range which no earlier one covers.
fn useful(excerpts: Vec<Excerpt>, needed: &[Range<Time>]) -> Vec<Excerpt> {
    let mut open = needed.to_vec();
    let is_useful = |excerpt: &Excerpt| {
        let is_useful = open.iter().any(|it| !overlap(it, &excerpt.times).is_empty());
        open.retain(|it| !covers(&excerpt.times, it));
        is_useful
    };
    excerpts.into_iter().filter(is_useful).collect()
}
