//! A graph's schema, and the handles that a write's new nodes got.

use serde::{Deserialize, Serialize};
use shoal_types::{GraphId, Handle, Owners, PartitionId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub graph: GraphId,
    pub partitions: u32,
    pub communities: u32,
    pub imported_nodes: u64,
    pub dim: u32,
    pub dtype: Dtype,
    pub directed: bool,
    pub repeats: Repeats,
    pub timed: Option<Timed>,
    pub attr_dim: u32,
    pub edge_ids: bool,
    /// The digest and the width of the table of string ids.
    pub names: Option<NameTable>,
}

pub type NameTable = (u64, u32);

/// An enum with the variants that it had, in their order, and its conversion to today's.
macro_rules! frozen {
    ($($name:ident { $($variant:ident),+ })+) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum $name {
            $($variant),+
        }

        impl From<$name> for shoal_types::$name {
            fn from(old: $name) -> Self {
                match old {
                    $($name::$variant => Self::$variant),+
                }
            }
        }
    )+};
}

frozen! {
    Dtype { Float32, Float16, Bfloat16, Float8 }
    Repeats { Keep, Merge }
    TimeUnit { Millis, Micros, Nanos }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timed {
    pub window: Option<i64>,
    pub row_step: i64,
    pub drop_idle: bool,
    pub unit: Option<TimeUnit>,
    pub max_late: Option<i64>,
    pub max_jump: Option<i64>,
    pub first_clock: Time,
}

impl Schema {
    pub const MAX_PARTITIONS: u32 = 4096;
    pub const MAX_PARTITION_NODES: u32 = u32::MAX - (1 << 16);

    pub fn horizon(&self, clock: Time) -> Time {
        self.timed.and_then(|it| it.window).map_or(Time::MIN, |window| clock.saturating_sub(window))
    }

    pub fn drops_idle(&self) -> bool {
        self.timed.is_some_and(|timed| timed.drop_idle && timed.window.is_some())
    }

    pub fn owners(&self) -> Owners {
        Owners::new(self.partitions)
    }
}

impl From<Timed> for shoal_types::Timed {
    fn from(old: Timed) -> Self {
        let Timed { window, row_step, drop_idle, unit, max_late, max_jump, first_clock } = old;
        let unit = unit.map(shoal_types::TimeUnit::from);
        // The graph gets today's defaults, but for the one that depends on the span of the imported times.
        let max_jump = max_jump.or(window.map(Self::max_jump_within));
        let max_future = unit.and_then(|unit| unit.count(Self::MAX_FUTURE));
        let last_time = Some(first_clock).filter(|&time| Self::is_valid(time));
        Self {
            window,
            row_step,
            drop_idle,
            unit,
            max_late,
            max_jump,
            first_clock,
            max_future,
            first_time: last_time,
            last_time,
            last_edge_ahead: None,
            has_zone: false,
        }
    }
}

impl From<Schema> for shoal_types::Schema {
    fn from(old: Schema) -> Self {
        let names = old.names.map(|(digest, width)| shoal_types::names::NameTable {
            digest,
            width,
            lacks_erased: false,
        });
        let plain = Self::plain(old.graph, old.partitions, old.dim, old.dtype.into());
        Self { communities: old.communities, timed: old.timed.map(Into::into), ..plain }
            .with_node_type(|it| (it.imported_nodes, it.names) = (old.imported_nodes, names))
            .with_relation(|edges| {
                (edges.directed, edges.repeats) = (old.directed, old.repeats.into());
                edges.attributes = shoal_types::ColumnSet::unnamed(old.attr_dim);
                edges.edge_ids = old.edge_ids;
            })
    }
}

/// The first row that a write got in each partition. Then come its nodes that existed already, each as its
/// place plus [`Schema::MAX_PARTITIONS`], and its handle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement(Vec<(u32, u64)>);

impl Settlement {
    /// How many nodes existed already.
    pub fn existing(&self) -> usize {
        self.0.len() - self.0.partition_point(|&(first, _)| first < Schema::MAX_PARTITIONS)
    }
}

impl From<shoal_types::Settlement> for Settlement {
    fn from(new: shoal_types::Settlement) -> Self {
        let rows = new.first_rows.into_iter().map(|(partition, row)| (partition.0, row));
        let node = |(node, place): (Handle, u32)| (Schema::MAX_PARTITIONS + place, node.0);
        Self(rows.chain(new.existing.into_iter().map(node)).collect())
    }
}

impl From<Settlement> for shoal_types::Settlement {
    fn from(Settlement(pairs): Settlement) -> Self {
        let mut new = Self::default();
        for (first, second) in pairs {
            match first.checked_sub(Schema::MAX_PARTITIONS) {
                None => new.first_rows.push((PartitionId(first), second)),
                Some(place) => new.existing.push((Handle(second), place)),
            }
        }
        new
    }
}
