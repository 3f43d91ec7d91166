//! A manifest as the store of each group of features sees it: with [that table's schema](Schema::only), and without
//! the files of any other group.

use std::collections::BTreeMap;
use std::mem::take;

use crate::retention::Retention;
use crate::{FileEntry, Group, Manifest, Schema, TableId};

/// A manifest whose files have been sorted by group once, so that a group's turn costs nothing for the others' files.
pub(crate) struct ByGroup {
    /// The manifest with only the files that belong to no group.
    common: Manifest,
    groups: BTreeMap<TableId, Vec<FileEntry>>,
}

impl ByGroup {
    pub fn new(mut common: Manifest) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for file in take(&mut common.files) {
            match file.group() {
                Some(group) => groups.entry(group).or_default().push(file),
                None => common.files.push(file),
            }
        }
        Self { common, groups }
    }

    /// The manifest of the group that has this schema.
    pub fn of(&self, schema: &Schema) -> Manifest {
        let mut own = Manifest { schema: schema.clone(), ..self.common.clone() };
        own.files.extend(self.groups.get(&schema.group().table).into_iter().flatten().cloned());
        own
    }

    /// Lets the store of one group change its files.
    pub fn change<T>(&mut self, schema: &Schema, change: impl FnOnce(&mut Manifest) -> T) -> T {
        let (mut own, table) = (self.of(schema), schema.group().table);
        let outcome = change(&mut own);
        own.files.retain(|file| file.group() == Some(table));
        own.files.shrink_to_fit();
        self.groups.insert(table, own.files);
        outcome
    }

    /// The whole manifest again.
    pub fn finish(self) -> Manifest {
        let Self { mut common, groups } = self;
        common.files.extend(groups.into_values().flatten());
        common
    }
}

impl Manifest {
    /// The epochs for which a group keeps its rows. Nobody can read one at an epoch in which it is hidden, so a group
    /// that is filled in order keeps nothing for those.
    pub(crate) fn kept_by(&self, group: &Group) -> Retention {
        match group.shown.filter(|_| group.is_filled_in_order) {
            Some(shown) => self.layout.kept.narrowed(&Retention::new(shown, []), self.epoch),
            None => self.layout.kept.clone(),
        }
    }
}

/// For any group, the [size](Manifest::bytes) of the manifest that it sees.
pub(crate) fn sizes(manifest: &Manifest) -> impl Fn(TableId) -> u64 + use<> {
    let mut sizes = BTreeMap::<_, u64>::new();
    manifest.files.iter().for_each(|file| *sizes.entry(file.group()).or_default() += file.bytes);
    move |table| [None, Some(table)].iter().filter_map(|group| sizes.get(group)).sum()
}
