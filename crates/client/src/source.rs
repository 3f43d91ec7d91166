//! The reads that the live graph and a snapshot both offer.

use std::time::Duration;

use shoal_protocol::Error;
use shoal_types::{Dtype, Epoch, PartitionId, TableId, Time, Timed};

use crate::batch::{Batch, Rows, Sample, Subgraphs, TimeRules};
use crate::buffer::Buffer;
use crate::client::Client;
use crate::freshness::{Answer, Lag};
use crate::options::Call;
use crate::read::{Reader, Wanted};
use crate::snapshot::Snapshot;
use crate::typed::{TypedBatch, TypedSample};

/// How long the first partition may take to tell the clock before the next is asked. Each later one
/// gets longer, in case it is the link that is slow.
const CLOCK_PATIENCE: Duration = Duration::from_millis(500);

/// So few rows are read as a batch without hops, which can share its calls with other small reads.
const FEW_ROWS: usize = 16;
const TEN_YEARS: Duration = Duration::from_secs(3653 * 24 * 3600);

/// The rows of some nodes in some groups of features, all at one epoch.
pub struct Groups {
    /// Each group, with a row for each node.
    pub rows: Vec<(TableId, Buffer<u8>)>,
    /// As in a [`TypedBatch`].
    pub missing: Vec<bool>,
    /// The epoch that held all of them.
    pub epoch: Epoch,
    /// How far behind the writes that is.
    pub lag: Lag,
}

/// The live graph or a snapshot, for code that reads from either.
#[derive(Clone)]
pub enum Source {
    /// The newest epoch is read.
    Live(Client),
    /// One fixed epoch is read.
    Snapshot(Snapshot),
}

impl Source {
    /// The same source, reading its rows as `dtype`. See [`Client::with_dtype`].
    #[must_use]
    pub fn with_dtype(&self, dtype: Dtype) -> Self {
        match self {
            Self::Live(client) => Self::Live(client.with_dtype(dtype)),
            Self::Snapshot(snapshot) => Self::Snapshot(snapshot.with_dtype(dtype)),
        }
    }

    /// See [`Client::announcing`].
    #[must_use]
    pub fn announcing(&self) -> Self {
        match self {
            Self::Live(client) => Self::Live(client.announcing()),
            Self::Snapshot(snapshot) => Self::Snapshot(snapshot.announcing()),
        }
    }

    /// The same source, with memory of its own. See [`Client::with_own_buffers`].
    #[must_use]
    pub fn with_own_buffers(&self, device_cache_bytes: Option<usize>) -> Self {
        match self {
            Self::Live(client) => Self::Live(client.with_own_buffers(device_cache_bytes)),
            Self::Snapshot(snapshot) => {
                Self::Snapshot(snapshot.with_own_buffers(device_cache_bytes))
            }
        }
    }

    /// Samples a batch.
    pub fn sample(&self, sample: &Sample, call: &Call) -> Result<Batch, Error> {
        match self {
            Self::Live(client) => client.sample(sample, call),
            Self::Snapshot(snapshot) => snapshot.sample(sample, call),
        }
    }

    /// Samples a batch of any types and groups.
    pub fn sample_typed(&self, sample: &TypedSample, call: &Call) -> Result<TypedBatch, Error> {
        self.read(call, |reader, wanted| reader.sample(sample, wanted))
    }

    /// The same source, looking at one table. See [`Client::table`].
    pub fn table(&self, table: TableId) -> Result<Self, Error> {
        match self {
            Self::Live(client) => client.table(table).map(Self::Live),
            Self::Snapshot(snapshot) => snapshot.table(table).map(Self::Snapshot),
        }
    }

    /// Fetches rows.
    pub fn features(&self, ids: &[i64], call: &Call) -> Result<Rows, Error> {
        match self {
            Self::Live(client) => client.features(ids, call),
            Self::Snapshot(snapshot) => snapshot.features(ids, call),
        }
    }

    /// Fetches the row that each node had at its time. An id may be given more than once.
    pub fn features_as_of(&self, ids: &[i64], times: &[Time], call: &Call) -> Result<Rows, Error> {
        self.read(call, |reader, wanted| reader.features_as_of(ids, times, wanted))
    }

    /// The rows that nodes of one type have in each of some groups, perhaps as of their `times`.
    pub fn groups(
        &self,
        (nodes, ids): (TableId, &[i64]),
        groups: Vec<TableId>,
        (times, zeros_for_missing): (Option<&[Time]>, bool),
        call: &Call,
    ) -> Result<Groups, Error> {
        if let ([group], false) = (&groups[..], zeros_for_missing || ids.len() <= FEW_ROWS) {
            let Rows { x, epoch, lag, .. } = match times {
                Some(times) => self.table(*group)?.features_as_of(ids, times, call),
                None => self.table(*group)?.features(ids, call),
            }?;
            return Ok(Groups { rows: vec![(*group, x)], missing: Vec::new(), epoch, lag });
        }
        let subgraphs =
            times.map_or(Subgraphs::Disjoint, |it| Subgraphs::AsOf(it, TimeRules::ROWS_ALONE));
        let seeds = vec![(nodes, ids)];
        let sample =
            TypedSample { seeds, groups, subgraphs, zeros_for_missing, ..Default::default() };
        let TypedBatch { nodes, missing, epoch, lag, .. } = self.sample_typed(&sample, call)?;
        Ok(Groups {
            rows: nodes.into_iter().flat_map(|it| it.features).collect(),
            missing,
            epoch,
            lag,
        })
    }

    /// Refuses plain integers that are over ten years from the graph's own timestamps. They are probably in another
    /// unit, and would read nothing or everything. `name` is the argument that has them.
    pub fn check_unit(&self, name: &str, times: &[Time], call: &Call) -> Result<(), Error> {
        let Some((timed, unit)) = self.client().schema().timed.and_then(|it| Some((it, it.unit?)))
        else {
            return Ok(());
        };
        let mut own = Vec::from_iter(
            timed.first_time.zip(timed.last_time).into_iter().flat_map(<[_; 2]>::from),
        );
        let stray = |own: &[Time]| {
            let is_far = |time| match own.iter().min().zip(own.iter().max()) {
                Some((&first, &last)) => {
                    timed.is_gap_over(TEN_YEARS, time, first)
                        || timed.is_gap_over(TEN_YEARS, last, time)
                }
                None => true,
            };
            times.iter().copied().find(|&time| is_far(time))
        };
        if stray(&own).is_some() {
            own.extend(Some(self.clock(call)?).filter(|&it| Timed::is_valid(it)));
        }
        match stray(&own).zip(own.iter().max()) {
            None => Ok(()),
            Some((stray, last)) => Err(Error::InvalidArgument(format!(
                "{name} holds {stray}, which in this graph's unit ({unit} since 1970) is over ten years from its own \
                 times, such as {last}: pass datetimes, or count in that unit"
            ))),
        }
    }

    /// The time of each node's first row. It is [`Time::MIN`] if that row had no time, or is no later than
    /// the horizon.
    pub fn created(&self, ids: &[i64], call: &Call) -> Result<Vec<Time>, Error> {
        Ok(self.read(call, |reader, wanted| reader.created(ids, wanted))?.value)
    }

    /// The length of each node's list.
    pub fn degrees(&self, ids: &[i64], call: &Call) -> Result<Vec<u64>, Error> {
        Ok(self.read(call, |reader, wanted| reader.degrees(ids, wanted))?.value)
    }

    /// The partition that owns each node, and the node's *community*, which is a closely connected
    /// group of nodes within that partition.
    pub fn community(&self, ids: &[i64], call: &Call) -> Result<Vec<(PartitionId, u32)>, Error> {
        let nodes = self.read(call, |reader, wanted| reader.handles(ids, wanted))?;
        Ok(self.client().communities_of(nodes.value))
    }

    /// The latest time that has been committed. Any one partition can tell it.
    pub fn clock(&self, call: &Call) -> Result<Time, Error> {
        Ok(self.epoch_and_clock(call)?.1)
    }

    /// Where the window of each relation begins, in the schema's order, if it has one.
    pub fn horizons(&self, call: &Call) -> Result<Vec<Option<Time>>, Error> {
        let (epoch, clock) = self.epoch_and_clock(call)?;
        let schema = self.client().known_schema().at(epoch);
        let horizon =
            |own: shoal_types::Schema| own.timed?.window.map(|_| own.horizon(epoch, clock));
        Ok(schema.relations.iter().map(|it| horizon(schema.only(it.table)?)).collect())
    }

    fn epoch_and_clock(&self, call: &Call) -> Result<(Epoch, Time), Error> {
        let (client, deadline) = (self.client(), self.client().deadline(call));
        let partitions = client.schema().partitions;
        let ask_in_turn = |_: Reader, wanted| {
            let (mut partition, mut patience) = (fastrand::u32(..partitions), CLOCK_PATIENCE);
            loop {
                // No turn is left so short that it could not find out what is wrong.
                let is_last = deadline.left() < 2 * patience;
                let turn = if is_last { deadline } else { deadline.within(patience) };
                let reader = client.reader_until(turn);
                match reader.clock(PartitionId(partition), wanted) {
                    Err(Error::Unavailable { .. }) if !deadline.left().is_zero() => {
                        partition = (partition + 1) % partitions;
                        patience = patience.saturating_add(patience / 2).min(deadline.left());
                    }
                    outcome => return outcome,
                }
            }
        };
        self.read(call, ask_in_turn).map(|clock| (clock.epoch, clock.value))
    }

    /// The client that this reads through.
    pub fn client(&self) -> &Client {
        match self {
            Self::Live(client) => client,
            Self::Snapshot(snapshot) => snapshot.client(),
        }
    }

    fn read<T: Answer>(
        &self,
        call: &Call,
        read: impl Fn(Reader, Wanted) -> Result<T, Error>,
    ) -> Result<T, Error> {
        match self {
            Self::Live(client) => client.read_newest(call, read),
            Self::Snapshot(it) => read(it.client().reader(call), Wanted::Exactly(it.epoch())),
        }
    }
}
