//! Using servers' [halos](crate::halo), and the reads that fill them. For comparing designs:
//! `SHOAL_USE_HALO` is `rows` or `lists`, and `SHOAL_BESIDE` names the one server that counts as local.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;
use std::time::Duration;

use foldhash::HashMap;
use shoal_graph::{Epoch, Fanout, Handle, PartitionId};
use shoal_memory::Matrix;
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{self, Work, Written};
use shoal_protocol::{Error, ServerId, handles};
use zerocopy::FromBytes;

use super::news::News;
use super::pieces::{Drawn, Draws, Pieces};
use super::round::{Chunk, Task};
use super::session::{Session, Stop};
use super::{Reader, Wanted};

static USED: LazyLock<String> =
    LazyLock::new(|| std::env::var("SHOAL_USE_HALO").unwrap_or_default());
pub static BESIDE: LazyLock<Option<ServerId>> =
    LazyLock::new(|| Some(ServerId(std::env::var("SHOAL_BESIDE").ok()?.parse().ok()?)));

/// After this long, the rows that a halo has not given come from their owners.
const PATIENCE: Duration = Duration::from_millis(200);

pub fn uses(kind: &str) -> bool {
    *USED == kind
}

/// Takes from the halo of `home`'s first replica what it has of `pieces`, and leaves the rest in them.
pub fn take_rows(
    session: &mut Session,
    home: PartitionId,
    pieces: &mut Pieces,
    (ids, x, file): (&mut [i64], &Matrix, Option<BorrowedFd>),
) -> Result<(), Stop> {
    let (map, row_bytes) = (session.cluster.map.load_full(), session.cluster.schema.row_bytes());
    let server = map.replicas(home)[0];
    let foreign =
        |partition: &usize| !map.replicas(PartitionId(*partition as u32)).contains(&server);
    let (mut nodes, mut places) =
        (vec![vec![]; pieces.nodes.len()], vec![vec![]; pieces.nodes.len()]);
    for partition in (0..pieces.nodes.len()).filter(foreign) {
        nodes[home.index()].extend_from_slice(&pieces.nodes[partition]);
        places[home.index()].extend_from_slice(&pieces.places[partition]);
    }
    let task = Task {
        only: Some(server),
        in_place: file.map(|file| (file, &places[..])),
        ..Task::new(Work::HaloRows { in_place: false }, &nodes)
    };
    let (deadline, mut found) = (session.deadline, vec![false; ids.len()]);
    session.deadline = deadline.within(PATIENCE);
    let outcome = session.round(task, &mut |Chunk { nodes, work, mut body, .. }| {
        for &place in &places[home.index()][nodes] {
            let id = i64::from_le_bytes(reads::take_array(&mut body, 1)?[0]);
            if id >= 0 {
                if !work.is_in_place() {
                    x.put(
                        place as usize,
                        reads::take_array::<1>(&mut body, row_bytes)?.as_flattened(),
                    );
                }
                (ids[place as usize], found[place as usize]) = (id, true);
            }
        }
        Ok(())
    });
    session.deadline = deadline;
    for (nodes, places) in pieces.nodes.iter_mut().zip(&mut pieces.places) {
        let mut missed = places.iter().map(|&place| !found[place as usize]);
        nodes.retain(|_| missed.next() == Some(true));
        places.retain(|&place| !found[place as usize]);
    }
    match outcome {
        Err(Stop::Failed(Error::Unavailable { .. })) => Ok(()),
        outcome => outcome,
    }
}

/// Draws that servers made a hop early.
#[derive(Default)]
pub struct Carried {
    of: HashMap<Handle, Range<usize>>,
    neighbors: Vec<Handle>,
}

impl Carried {
    /// Fills `draws`, asking only for what was not carried, and takes what is carried for `next`.
    pub fn draw(
        &mut self,
        session: &mut Session,
        (seed, fanout, next): (u64, Fanout, Option<Fanout>),
        news: Option<&News>,
        pieces: &Pieces,
        draws: &mut Draws,
    ) -> Result<usize, Stop> {
        let known = std::mem::take(self);
        let unknown = |piece: &Vec<Handle>| {
            piece.iter().copied().filter(|node| !known.of.contains_key(node)).collect()
        };
        let asked: Vec<Vec<Handle>> = pieces.nodes.iter().map(unknown).collect();
        let mut answers = Draws::default();
        answers.reset(asked.len() as u32);
        let work =
            next.map_or(Work::Draw { seed, fanout }, |next| Work::DrawOn { seed, fanout, next });
        let task = Task { news, ..Task::new(work, &asked) };
        session.round(task, &mut |Chunk { partition, nodes, mut body, .. }| {
            if let Some(next) = next {
                let [count, bytes] = [0, 1].map(|_| {
                    reads::take_array(&mut body, 1).map(|word| u32::from_le_bytes(word[0]) as usize)
                });
                let mut more = reads::take_array::<1>(&mut body, bytes?)?.as_flattened();
                let (mut nodes, mut counts, mut start) = (vec![], vec![], self.neighbors.len());
                handles::take(&mut more, count?, &mut nodes)?;
                reads::take_drawn(more, next, nodes.len(), &mut counts, &mut self.neighbors)?;
                for (node, count) in nodes.into_iter().zip(counts) {
                    self.of.insert(node, start..start + count as usize);
                    start += count as usize;
                }
            }
            let Drawn { counts, neighbors } = answers.of(partition);
            reads::take_drawn(body, fanout, nodes.len(), counts, neighbors)
        })?;
        let mut total = 0;
        for (partition, piece) in (0..).map(PartitionId).zip(&pieces.nodes) {
            let (answer, all) = (answers.of(partition), draws.of(partition));
            let (mut counts, mut left) = (answer.counts.iter(), &answer.neighbors[..]);
            for node in piece {
                let drawn = match known.of.get(node) {
                    Some(range) => &known.neighbors[range.clone()],
                    None => counts
                        .next()
                        .and_then(|&n| left.split_off(..n as usize))
                        .expect("an answer"),
                };
                all.counts.push(drawn.len() as u32);
                all.neighbors.extend_from_slice(drawn);
            }
            total += all.neighbors.len();
        }
        Ok(total)
    }
}

impl Reader<'_> {
    pub fn degrees(self, epoch: Epoch, nodes: &[Handle]) -> Result<Vec<u64>, Error> {
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            let (mut pieces, mut degrees) = (Pieces::default(), vec![0; nodes.len()]);
            pieces.deal(steps.session.cluster.schema.partitions, (0..).zip(nodes.iter().copied()));
            steps.session.round(Task::new(Work::Degrees, &pieces.nodes), &mut |mut chunk| {
                for &place in &pieces.places[chunk.partition.index()][chunk.nodes] {
                    degrees[place as usize] =
                        u64::from_le_bytes(reads::take_array(&mut chunk.body, 1)?[0]);
                }
                Ok(())
            })?;
            Ok(degrees)
        })
    }

    /// All rows, or all entries of lists, written after `since` and up to `epoch`.
    pub fn written(self, since: Epoch, epoch: Epoch, lists: bool) -> Result<Vec<Written>, Error> {
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            let partitions = steps.session.cluster.schema.partitions as usize;
            let (any, mut all) = (vec![vec![Handle::imported(0)]; partitions], Vec::new());
            steps.session.round(Task::new(Work::Written { since, lists }, &any), &mut |chunk| {
                let records = chunk.body.chunks(size_of::<Written>()).map(Written::read_from_bytes);
                all.extend(records.collect::<Result<Vec<_>, _>>().map_err(|_| Malformed("news"))?);
                Ok(())
            })?;
            Ok(all)
        })
    }
}
