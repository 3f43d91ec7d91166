//! Deals many nodes into their partitions' pieces, by way of a small *tray* for each.
//!
//! A node then costs one index for all three of its columns, and the pieces grow by whole cache lines.

use shoal_memory::fetch_following;
use shoal_types::Handle;

/// How many nodes a tray holds.
pub const TRAY: usize = 64;

/// The columns that are dealt into, each by partition.
pub struct Columns<'a> {
    pub nodes: &'a mut [Vec<Handle>],
    pub places: &'a mut [Vec<u32>],
    /// It is empty if they are not wanted.
    pub numbers: &'a mut [Vec<u32>],
}

pub struct Trays<'a> {
    trays: Vec<Tray>,
    columns: Columns<'a>,
}

#[derive(Clone)]
struct Tray {
    nodes: [Handle; TRAY],
    places: [u32; TRAY],
    numbers: [u32; TRAY],
    count: usize,
}

impl<'a> Trays<'a> {
    pub fn new(columns: Columns<'a>) -> Self {
        let empty =
            Tray { nodes: [Handle(0); TRAY], places: [0; TRAY], numbers: [0; TRAY], count: 0 };
        Self { trays: vec![empty; columns.nodes.len()], columns }
    }

    /// Deals some nodes with their numbers. They have consecutive places from the `first` on.
    #[inline(never)]
    pub fn deal(
        &mut self,
        first: u32,
        (nodes, numbers): (&[Handle], &[u32]),
        owner: impl Fn(Handle) -> usize,
    ) {
        let Self { trays, columns } = self;
        let trays = &mut trays[..];
        for (step, (&node, &number)) in nodes.iter().zip(numbers).enumerate() {
            let partition = owner(node);
            let tray = &mut trays[partition];
            let at = tray.count % TRAY;
            (tray.nodes[at], tray.places[at], tray.numbers[at]) =
                (node, first + step as u32, number);
            tray.count = at + 1;
            if at + 1 == TRAY {
                columns.take(partition, tray);
            }
        }
    }

    /// Empties all trays.
    pub fn finish(mut self) {
        for (partition, tray) in self.trays.iter_mut().enumerate() {
            self.columns.take(partition, tray);
        }
    }
}

impl Columns<'_> {
    #[cold]
    fn take(&mut self, partition: usize, tray: &mut Tray) {
        fn append<T: Copy>(column: &mut Vec<T>, more: &[T]) {
            column.extend_from_slice(more);
            fetch_following(&column[column.len() - more.len()..]);
        }
        let count = std::mem::take(&mut tray.count);
        append(&mut self.nodes[partition], &tray.nodes[..count]);
        append(&mut self.places[partition], &tray.places[..count]);
        if let Some(numbers) = self.numbers.get_mut(partition) {
            append(numbers, &tray.numbers[..count]);
        }
    }
}
