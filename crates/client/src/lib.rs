//! Shoal's client: exact batches, rows, writes and pins.
//!
//! Every call blocks, and runs on the thread that made it: two batches in flight are two threads.
//! A [`Client`] can be cloned, shared between threads, and used on both sides of a `fork`.
//!
//! ```no_run
//! use shoal_client::{Call, Client, Options, Sample};
//!
//! let client = Client::connect("graph1:7400,graph2:7400", Options::default())?;
//! let sample = Sample { seeds: &[17, 42], fanouts: &[15, 10, 5], seed: 7, features: true, ..Sample::default() };
//! let batch = client.sample(&sample, &Call::default())?;
//! println!("{} nodes at epoch {}", batch.n_id.len(), batch.epoch);
//! # Ok::<(), shoal_client::Error>(())
//! ```
//!
//! | to change | look in |
//! | --- | --- |
//! | what a batch asks the servers for, step by step | `read` |
//! | which replica is asked, hedging, retries and the choice of an epoch | the `shoal-scheduler` crate |
//! | connections, TLS and host names | `net` |
//! | how many batches are in flight, and what is refused under load | `admission` |
//! | when the cache is used, and where a batch's arrays come from | `caching`, `buffer` |
//! | what rows are packed by | `usual_rows` |
//! | fetching ahead, and telling the servers of the next slices of time | `loader`, `announcing` |
//! | writes, and the server that they go through | `write`, `write_router`, `route`, `control` |
//! | snapshots and pins, and reading all of an epoch | `snapshot`, `scan` |
//! | the reads that a client and a snapshot both offer | `source` |
//! | reads and writes of types and of named features | `typed`, `focus`, `features` |
//! | erasing nodes | `erasing`, `read::erased` |
//! | string ids | `names` |
//! | what a server does for gRPC's `Sample` and `Features`, and the way of a write with string ids | `messages` |
//! | what happens after a restore or another import | `history` |
//! | what clones share, and what is begun afresh after a `fork` | `cluster`, `process` |

mod additions;
pub mod admin;
mod admission;
mod announcing;
mod batch;
mod buffer;
mod caching;
mod changes;
mod channels;
mod client;
mod cluster;
mod control;
mod cores;
mod erasing;
mod features;
mod feeding;
mod focus;
mod freshness;
mod history;
mod loader;
mod messages;
mod named_write;
mod names;
mod net;
mod options;
mod pairs;
mod process;
mod progress;
mod read;
mod route;
mod rules;
mod scan;
mod snapshot;
mod source;
mod thrift;
mod typed;
mod usual_rows;
mod write;
mod write_router;

pub use batch::{Batch, EdgeValues, Rows, Sample, Stats, Subgraphs, TimeRules};
pub use buffer::Buffer;
pub use client::Client;
pub use erasing::Erasure;
pub use features::FeatureImport;
pub use feeding::Feeding;
pub use freshness::Lag;
pub use loader::{Loader, Recipe, TypedRecipe};
pub use messages::{Carrier, write_with_strings};
pub use named_write::Strings;
pub use names::{Found, Names};
pub use options::{Call, Options};
pub use process::prepare_for_forks;
pub use read::Assembly;
pub use scan::{EdgePage, ErasedPlace, LastWrites, NodePage};
pub use shoal_cache::Loan;
pub use shoal_memory::Region;
pub use shoal_protocol::history::{HistoryId, Mark};
pub use shoal_protocol::{Error, Full, Lack, Priority, Resource, ServerId};
pub use shoal_types::{
    Dtype, Epoch, PartitionId, Position, Schema, TableId, Time, TimeCursor, TimeUnit, Timed,
};
pub use snapshot::{At, Snapshot};
pub use source::{Groups, Source};
pub use typed::{
    BatchEdges, BatchNodes, Removals, TypedBatch, TypedSample, WriteEdges, WriteNodes,
};
pub use write::{Ack, Bookmark, Write, Writers};
