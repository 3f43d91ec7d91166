//! Works out which entries an epoch [removes](crate::removed) from one relation. It changes nothing itself.
//!
//! A removal takes the entries between its ends that became known before it. On a tie it takes those of earlier writes. It has
//! three places to look: the list as the epoch before shows it (`stored`), the entries of its own epoch (`fresh`), and those of
//! later epochs, for which it stays [`Pending`] until every feed has reached it. `hiding` turns what was taken into holes and marks.
//! `matches` counts beforehand how many entries that will be. It and `stored` read the lists through `scan`.
//! A step of an erasure takes its entries in `erased` and `own`.

mod erased;
mod fresh;
mod hiding;
mod matches;
mod own;
mod scan;
mod stored;

use std::sync::Arc;

use foldhash::HashMap;

pub(super) use self::erased::keep_unhidden;
pub(super) use self::matches::Counted;
use self::scan::Scan;
use crate::lists::appender::Appender;
use crate::part::{ListsPart, Removal};
use crate::record::Record;
use crate::removed::changes::{Changes, Pending};
use crate::removed::{Place, Removed};
use crate::state::{ListsState, State};
use crate::time::dates::Entry;
use crate::{ApplyError, BrokenInvariant, Epoch, Handle, NodeId, ReadError, Repeats, Time, View};
use crate::{Erasure, Spot};

/// One part's section for the relation.
pub(super) struct Written<'a> {
    pub part: &'a ListsPart,
    /// The slot of each entry's list.
    pub slots: Vec<u32>,
    /// The same for each removal that has handles.
    pub removal_slots: Vec<u32>,
}

/// One relation, as an epoch finds it.
struct Removing<'a> {
    /// Its view at the epoch before, with the removed entries.
    view: &'a View,
    lists: &'a ListsState,
    appender: &'a Appender,
    removed: &'a Removed,
    /// In order of commit.
    written: &'a [Written<'a>],
    /// The id of the node in a slot, which may be new.
    id_of: &'a dyn Fn(u32) -> NodeId,
    epoch: Epoch,
    /// The clock after the epoch.
    clock: Time,
    /// The least time that all feeds have reached by then. It is the clock, unless one has been idle.
    floor: Time,
}

/// What the epoch's removals change in a relation that merges repeats.
#[derive(Default)]
pub(super) struct Merging {
    /// The epoch's entries that it must keep, because the earlier ones were removed. Ascending.
    pub revived: Vec<usize>,
    /// Further repeats, which give erased entries an earlier date.
    pub repeats: Vec<Entry>,
}

/// A removal, with the number of its part.
type Ordered<'a> = (usize, &'a Removal);
/// The epoch's removals that have handles, by slot and neighbor.
type ByHandles<'a> = HashMap<(u32, Handle), Vec<Ordered<'a>>>;

/// An entry that a removal takes.
#[derive(Clone, Copy)]
struct Taken {
    slot: u32,
    neighbor: Handle,
    is_self_loop: bool,
    place: Place,
    /// Its position in order of commit, if the relation has no times.
    position: u64,
    removed_at: Time,
    /// Whether its edge is erased, and so is hidden as of any time.
    is_erased: bool,
}

/// For the entries whose repeats must be judged anew: the part that removes the last one with that slot and neighbor.
/// It is `None` if one stays, and zero if none is left.
type Lasting = HashMap<(u32, Handle), Option<usize>>;

/// Adds to the `record` what its epoch removes. `written` and the result have an item for each relation.
pub(super) fn work_out<'a>(
    state: &Arc<State>,
    appenders: impl Iterator<Item = &'a Appender>,
    written: &[Vec<Written>],
    erasure: Option<(&Erasure, &[Spot])>,
    floor: Option<Time>,
    record: &mut Record,
) -> Result<Vec<Merging>, ApplyError> {
    let (epoch, clock, mut all) = (record.epoch, record.clock, Vec::new());
    for (at, ((lists, appender), written)) in
        state.lists.iter().zip(appenders).zip(written).enumerate()
    {
        let (nodes, table) = (&state.nodes[lists.of_type], lists.table());
        let old = &state.times[lists.of_type].removed;
        let may_revive = lists.schema.repeats() == Repeats::Merge && !written.is_empty();
        let is_due =
            |it: &Removed| may_revive || it.is_unsettled(epoch, state.timeline().last().clock);
        if erasure.is_none()
            && written.iter().all(|it| it.part.removals.is_empty())
            && !old.get(table).is_some_and(is_due)
        {
            all.push(Merging::default());
            continue;
        }
        let created = HashMap::from_iter(record.nodes[nodes.of_type].created.iter().copied());
        let id_of = &|slot| created.get(&slot).copied().unwrap_or_else(|| nodes.slots.id(slot));
        let (view, removed) = (&View::for_removing(state.clone(), at), &old[table]);
        let floor = floor.unwrap_or(clock);
        let removing =
            Removing { view, lists, appender, removed, written, id_of, epoch, clock, floor };
        let (changes, merging) = removing.outcome(erasure).map_err(|error| match error {
            ReadError::Damaged(damage) => ApplyError::Disk(damage.into()),
            other => BrokenInvariant { epoch, problem: other.to_string() }.into(),
        })?;
        if changes.len() > 0 {
            record.lists[table].removed = Some(changes);
        }
        all.push(merging);
    }
    Ok(all)
}

impl Removing<'_> {
    fn outcome(
        &self,
        erasure: Option<(&Erasure, &[Spot])>,
    ) -> Result<(Changes, Merging), ReadError> {
        let mut by_handles = ByHandles::default();
        for (at, written) in self.written.iter().enumerate() {
            let with_handles =
                written.part.removals.iter().filter_map(|it| Some((it.handles?.1, it)));
            for ((neighbor, removal), &slot) in with_handles.zip(&written.removal_slots) {
                by_handles.entry((slot, neighbor)).or_default().push((at, removal));
            }
        }
        let mut lasting = self.doubtful_repeats(&by_handles);
        let mut taken = self.take_stored(&by_handles, &mut lasting)?;
        let fresh = self.take_fresh(&by_handles, &mut lasting, &mut taken)?;
        let erased = erasure.map(|it| erased::take(&self.scan(), self.removed, it));
        let (mut erased, bare) = erased.transpose()?.unwrap_or_default();
        let lean = erasure.filter(|it| it.0.is_lean);
        let repeats =
            lean.map(|_| self.bring_forward(&mut erased)).transpose()?.unwrap_or_default();
        taken.extend(erased);
        let mut changes = self.hide(taken, &fresh)?;
        lean.map_or(Ok(()), |it| self.take_own(it, &mut changes))?;
        changes.counts.extend((bare.entries > 0).then_some((
            Time::MIN,
            bare.entries,
            bare.self_loops,
        )));
        for (_, &Removal { ends, known_at, given, e_id, time, .. }) in self.removals() {
            let known_at = if known_at > self.clock { Some(known_at) } else { given };
            let kept = known_at.filter(|&it| it > self.floor);
            let pending = |known_at| Pending { ends, known_at, e_id, time, epoch: self.epoch };
            changes.pending.extend(kept.map(pending));
        }
        let has_kept = !changes.pending.is_empty() || self.removed.last_pending > Some(self.floor);
        let floor = if has_kept && self.floor < self.clock { self.floor } else { Time::MAX };
        changes
            .floors
            .extend((floor != self.removed.floor_at(self.epoch)).then_some((self.epoch, floor)));
        Ok((changes, Merging { revived: fresh.revived, repeats }))
    }

    fn removals(&self) -> impl Iterator<Item = Ordered<'_>> {
        let parts = self.written.iter().enumerate();
        parts.flat_map(|(at, it)| it.part.removals.iter().map(move |it| (at, it)))
    }

    fn scan(&self) -> Scan<'_> {
        Scan { view: self.view, lists: self.lists }
    }

    fn is_timed(&self) -> bool {
        self.lists.schema.timed.is_some()
    }

    /// Whether it is a relation without times in a graph that has them.
    fn is_dated(&self) -> bool {
        self.lists.schema.relation().is_untimed
    }
}

/// Whether a removal that gives this id and this time means an entry that has those.
fn means(given: (Option<i64>, Option<Time>), own: (Option<i64>, Option<Time>)) -> bool {
    given.0.is_none_or(|it| Some(it) == own.0) && given.1.is_none_or(|it| Some(it) == own.1)
}
