//! Asks about the nodes of several tables in one round of calls, with a section for each.

use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{MAX_ARRAYS, Work};
use shoal_types::Handle;

use super::session::{Session, Stop};
use super::task::{Chunk, Section, Task};

/// What is asked of one table. The columns are grouped by partition.
pub struct Asked<'a> {
    /// Where its nodes are is left empty.
    pub section: Section,
    pub nodes: &'a [Vec<Handle>],
    pub places: &'a [Vec<u32>],
    /// Which of the task's times each node has, if that has any.
    pub numbers: &'a [Vec<u32>],
}

/// Working memory, for the columns of several tables one after another.
#[derive(Default)]
pub struct Joined {
    nodes: Vec<Vec<Handle>>,
    places: Vec<Vec<u32>>,
    numbers: Vec<Vec<u32>>,
}

/// Asks about them all, in tasks `like` this one. A chunk's section is an index into `asked`, and its nodes are counted within that table's.
pub fn ask(
    session: &mut Session,
    like: &Task,
    (asked, room): (&[Asked], &mut Joined),
    sink: impl Fn(Chunk) -> Result<(), Malformed> + Sync,
) -> Result<(), Stop> {
    for (first, asked) in (0..).step_by(MAX_ARRAYS).zip(asked.chunks(MAX_ARRAYS)) {
        session.look_at(asked[0].section.table)?;
        let mut ends = vec![0; asked[0].nodes.len()];
        let sections = Vec::from_iter(asked.iter().map(|it| {
            let follow =
                |(end, own): (&mut usize, &Vec<_>)| std::mem::replace(end, *end + own.len())..*end;
            Section {
                nodes: ends.iter_mut().zip(it.nodes).map(follow).collect(),
                ..it.section.clone()
            }
        }));
        let work = sections.iter().map(|it| it.work).find(|&it| it != Work::Ids);
        let nodes = joined(asked.iter().map(|it| it.nodes), &mut room.nodes).unwrap_or_default();
        let subgraphs = work.map(|_| like.subgraphs).unwrap_or_default();
        let numbers = asked.iter().filter(|_| subgraphs.times.is_some()).map(|it| it.numbers);
        let numbers = joined(numbers, &mut room.numbers);
        let is_in_place = sections.iter().any(|it| it.array.is_some());
        let places = asked.iter().filter(|_| is_in_place).map(|it| it.places);
        let places = joined(places, &mut room.places);
        let task = Task {
            work: work.unwrap_or(Work::Ids),
            pieces: nodes,
            sections: &sections,
            numbers: numbers.unwrap_or_default(),
            subgraphs,
            places,
            ..*like
        };
        session.shared_round(task, &|chunk| {
            let start = sections[chunk.section].nodes[chunk.partition.index()].start;
            let nodes = chunk.nodes.start - start..chunk.nodes.end - start;
            sink(Chunk { section: first + chunk.section, nodes, ..chunk })
        })?;
    }
    Ok(())
}

/// For each partition, the values of these tables one after another. A lone table's are not copied.
fn joined<'r, 'a: 'r, T: Copy + 'a>(
    tables: impl Iterator<Item = &'a [Vec<T>]>,
    room: &'r mut Vec<Vec<T>>,
) -> Option<&'r [Vec<T>]> {
    let tables = Vec::from_iter(tables);
    if tables.len() <= 1 {
        return tables.first().copied();
    }
    room.resize_with(tables[0].len(), Vec::new);
    for (at, column) in room.iter_mut().enumerate() {
        column.clear();
        tables.iter().for_each(|it| column.extend_from_slice(&it[at]));
    }
    Some(room)
}
