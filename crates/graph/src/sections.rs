//! What a write or an epoch changes, table by table.

use std::ops::{Index, IndexMut};

use shoal_wire::{Field, Fields, Malformed, Wire, put_nested};

use crate::TableId;

/// The field of a section that has its table's number. No section may use it for anything else.
pub(crate) const TABLE_TAG: u32 = 15;
/// An empty section takes far more memory than bytes, so a message may not have any number of them.
const MOST_SECTIONS: usize = 4096;

/// The changes to one table.
pub trait Section: Default + 'static {
    /// A section that changes nothing.
    fn none() -> &'static Self;
}

/// Implements [`Section`].
macro_rules! sections {
    ($($name:ty),*) => {$(
        impl $crate::sections::Section for $name {
            fn none() -> &'static Self {
                static NONE: std::sync::LazyLock<$name> = std::sync::LazyLock::new(Default::default);
                &NONE
            }
        }
    )*};
}
pub(crate) use sections;

/// A section for some tables of one kind. Index it by a table's number: a table that has no section reads
/// as unchanged, and gets one when it is written to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sections<T>(Vec<(TableId, T)>);

impl<T> Sections<T> {
    /// Each section with its table, in order of table.
    pub fn iter(&self) -> impl Iterator<Item = (TableId, &T)> {
        self.0.iter().map(|(table, section)| (*table, section))
    }

    /// The same, to change them.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (TableId, &mut T)> {
        self.0.iter_mut().map(|(table, section)| (*table, section))
    }

    /// A table's section, if it has one.
    pub fn get(&self, table: TableId) -> Option<&T> {
        self.find(table).ok().map(|at| &self.0[at].1)
    }

    /// Removes the sections that fail a test.
    pub fn retain(&mut self, keeps: impl Fn(&T) -> bool) {
        self.0.retain(|(_, section)| keeps(section));
    }

    /// The sections alone.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, section)| section)
    }

    #[inline]
    fn find(&self, table: TableId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&table, |&(table, _)| table)
    }
}

impl<T: Section> Index<TableId> for Sections<T> {
    type Output = T;

    #[inline]
    fn index(&self, table: TableId) -> &T {
        self.find(table).map_or_else(|_| T::none(), |at| &self.0[at].1)
    }
}

impl<T: Section> IndexMut<TableId> for Sections<T> {
    #[inline]
    fn index_mut(&mut self, table: TableId) -> &mut T {
        let at = self.find(table).unwrap_or_else(|at| {
            self.0.reserve_exact(1);
            self.0.insert(at, (table, T::default()));
            at
        });
        &mut self.0[at].1
    }
}

/// The table of an encoded section.
fn table_of(section: &[u8]) -> Result<TableId, Malformed> {
    Fields(section).only(TABLE_TAG)
}

/// A repeated field, in which each section also has the number of its table.
impl<T: Wire> Wire for Sections<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.put_field(1, out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        Fields(bytes).only(1)
    }

    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        for (table, section) in self.iter() {
            put_nested(tag, out, |out| {
                table.put_field(TABLE_TAG, out);
                section.put(out);
            });
        }
    }

    fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
        let Self(all) = so_far.get_or_insert(Self(Vec::new()));
        let table = table_of(field.bytes)?;
        if all.len() == MOST_SECTIONS || all.last().is_some_and(|last| last.0 >= table) {
            return Err(Malformed::new("too many sections, or one out of order"));
        }
        field.value().map(|section| all.push((table, section)))
    }

    fn absent() -> Result<Self, Malformed> {
        Ok(Self(Vec::new()))
    }
}
