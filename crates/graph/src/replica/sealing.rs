//! Carries out the [sealing](crate::lists::sealing) of a shelf, and says when that is due.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;

use super::Replica;
use super::load::own_schema;
use super::merge::Writing;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::work::Work;
use crate::lists::sealed::layout::{ShelfLayout, slots_of};
use crate::lists::sealed::shelf::Shelf;
use crate::lists::sealing::{Clocks, Needs, Sealed, Sealing, rule};
use crate::nodes::life::Readable;
use crate::state::{ListsState, State};
use crate::{Damage, Epoch, StoreError, TableId, Time};

impl Replica {
    /// From now on, sealing neighbor lists may be due. Call it once all replicas can read such files. An order to
    /// seal is carried out in any case.
    pub fn seal_lists(&self) {
        self.seals_lists.store(true, Relaxed);
    }

    /// Sealing copies entries before a merge frees them. So while the disk is short, no more of it is due, and
    /// every such merge is.
    pub fn set_disk_short(&self, is_short: bool) {
        self.is_disk_short.store(is_short, Relaxed);
    }

    pub(super) fn due_shelf(&self) -> Option<Work> {
        let state = self.state.load();
        state.lists.iter().filter(|_| self.seals_lists.load(Relaxed)).find_map(|it| {
            let (rule, needs) =
                (rule(&it.schema, state.layout.stripe_bytes)?, self.needs(&state, it));
            let needless =
                it.shelves.iter().find(|it| needs.has_needless(it)).map(|it| it.layout.number);
            let shelf = needless.or_else(|| {
                it.backlog
                    .due(rule, state.nodes[it.of_type].slot_count)
                    .filter(|_| !self.is_disk_short.load(Relaxed))
            })?;
            Some(Work::Shelf { table: it.table(), shelf })
        })
    }

    /// Each segment that is kept only for pins, as one of those and its size.
    pub(super) fn segments_for_pins(&self, state: &State) -> Vec<(Epoch, u64)> {
        let mut held = Vec::new();
        for lists in &state.lists {
            let needs = self.needs(state, lists);
            for (layout, segment) in
                lists.shelves.iter().flat_map(|it| it.layout.segments.iter().zip(&it.segments))
            {
                held.extend(needs.pins_of(layout).map(|pin| (pin, segment.stored.entry.bytes)));
            }
        }
        held
    }

    /// Makes the counts of [`Replica::stats`] exact. They may lag while the window moves through sealed lists, since
    /// neither applying nor asking for them reads the disk. This reads a page now and then.
    pub fn recount(&self) -> Result<(), Damage> {
        let state = self.state.load_full();
        for lists in &state.lists {
            for segment in lists.shelves.iter().flat_map(|it| &it.segments) {
                self.unless_damaged(segment.prepare_count(state.horizon_of(lists)))?;
            }
        }
        Ok(())
    }

    fn needs<'a>(&self, state: &'a State, lists: &ListsState) -> Needs<'a> {
        let (kept, timeline) =
            (state.readable.epochs.narrowed(&self.wanted.load(), state.applied), state.timeline());
        Needs { readable: Readable::new(kept, timeline, &lists.schema), timeline }
    }

    pub(super) fn seal_shelf(
        &self,
        saver: &mut Saver,
        order: &Pending,
        (table, number): (TableId, u32),
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest_after(order);
        let Some(at) = self.state.load().lists_index(table) else {
            return self.commit(saver, manifest);
        };
        let (schema, of_type) = own_schema(&manifest.schema, table);
        let ListsState { lists, shelves, backlog, .. } = self.state.load().lists[at].clone();
        let (nodes, timeline, epoch) = (&order.nodes[of_type], order.timeline(), order.epoch);
        let (slots, shelves) = (slots_of(number, nodes.slot_count), shelves.without_memory());
        let Some(rule) = rule(&schema, manifest.layout.stripe_bytes).filter(|_| !slots.is_empty())
        else {
            return self.commit(saver, manifest);
        };
        let own = slots.clone();
        let check =
            || self.check_lists(&lists, own.clone(), &order.filled[at], epoch, nodes.slot_count);
        let needs = Needs {
            readable: Readable::new(manifest.layout.kept.clone(), timeline, &schema),
            timeline,
        };
        let (old, count) = (shelves.get(number).map(|it| &**it), slots.len() as u32);
        let clocks = Clocks::new(timeline);
        let sealing = Sealing { rule, lists: &lists, epoch, needs, clocks, slots, old };
        let (work, mut files) = (&mut Writing { saver, table, nodes, epoch, pacer }, Vec::new());

        // As in a merge, the lists are checked before they are followed, and again once they have been copied.
        check()?;
        let Some(step) = sealing.plan(work)? else {
            backlog.set(number, 0);
            return self.commit(saver, manifest);
        };
        let (_room, left) = (self.room(step.bytes(count))?, step.left);
        let sealed @ Sealed { layout, moved, .. } = &sealing.write(step, work, &mut files)?;
        check()?;

        let new_names = HashSet::<_>::from_iter(layout.names());
        let gone = old.iter().flat_map(|it| it.layout.names()).filter(|it| !new_names.contains(it));
        let gone = HashSet::<_>::from_iter(gone);
        let retired = old
            .iter()
            .flat_map(|it| &it.segments)
            .filter(|it| gone.contains(&it.stored.entry.name));
        retired.for_each(|it| self.folder.keep_while_used(&it.stored.entry, &it.stored));
        let by_name = HashMap::from_iter(files.iter().map(|it| (&*it.name, it)));
        let mut shelf = Shelf::open(&self.folder.dir, layout.clone(), rule.data(), &by_name, old)?;
        let _loading = self.load_if_wanted(at, &mut shelf)?;
        manifest.files.retain(|file| !gone.contains(&file.name));
        manifest.files.extend(files);
        let own = &mut manifest.layout.lists[table];
        own.expired += *moved;
        own.shelves.retain(|it| it.number != number);
        own.shelves.push(layout.clone());
        own.shelves.sort_by_key(|it: &ShelfLayout| it.number);
        let layout = self.commit_layout(saver, manifest)?;

        let mut applier = self.applier.lock();
        if let (_, Some(expiry)) = &mut applier.lists[at] {
            let since = if expiry.horizon > sealing.through() { expiry.horizon } else { Time::MIN };
            expiry.held = expiry.held.without(sealed.count_since(since));
        }
        self.publish(&mut applier, |state| {
            state.layout = layout;
            state.lists[at].shelves.get(number).inspect(|now| shelf.keep_memory_of(now));
            self.replace_shelves(&mut state.lists[at], [shelf]);
        });
        backlog.set(number, left);
        drop(applier);
        self.plan_segments();
        // The step has been taken, so any damage is left for the next count to report.
        let _ = self.recount();
        Ok(())
    }
}
