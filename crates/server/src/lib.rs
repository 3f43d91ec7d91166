//! One Shoal server.
//!
//! Every server is alike. It listens on one port (`listener`, `routes`), takes part in the catalog
//! (`catalog`), and once that has let it start (`joining`) it holds replicas, takes writes and
//! answers reads (`serving`). [`serve`] is the whole of its life.
//!
//! | to change | look in |
//! | --- | --- |
//! | how a write is checked, split, stored and committed | [`gateway`] |
//! | how replicas follow the log of epochs, are copied and compact | [`replicas`] |
//! | stored parts, calls between servers, and the interfaces that tests simulate | [`parts`], `peers`, [`ports`] |
//! | how memory and disk are shared out | [`budget`] |
//! | what is started for each of the cluster's graphs | `hosted`, `graph_folders` |
//! | how a batch's calls are answered | [`reads`] |
//! | how gRPC's `Sample` and `Features` are answered | `samplers` |
//! | Raft, the mirror, and what the leader does by itself | `catalog` |
//! | how a server with an empty folder is kept from founding a second cluster | `claims` |
//! | `shoal restore`, and leaving a history that was lost | `restore`, `replicas::lineage` |
//! | who is let in | [`keys`], `listener`, `caller`, `rooms`, `routes` |
//! | `shoal status`, `shoal server` and the metrics | `admin`, `monitoring`, `meters`, `vitals` |
//! | the data folder, the settings, the cores and the heap | `folder`, `moved`, `ballast`, `disk_space`, `config`, `priority`, `allocator` |

mod admin;
mod allocator;
mod backup_workers;
mod ballast;
pub mod budget;
mod caller;
mod catalog;
mod claims;
mod config;
mod dirs;
mod disk_space;
mod error;
mod folder;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
pub mod gateway;
mod graph_folders;
mod gzip;
mod hosted;
mod import_worker;
mod joining;
pub mod keys;
mod life;
mod listener;
mod meters;
mod monitoring;
mod moved;
pub mod parts;
mod peers;
pub mod ports;
mod priority;
mod raising;
pub mod reads;
pub mod replicas;
mod restore;
mod rooms;
mod routes;
mod samplers;
mod server;
mod serving;
mod shortage;
mod vitals;

pub use allocator::Allocator;
pub use config::Config;
pub use disk_space::Space;
pub use error::StartError;
pub use import_worker::{become_backup_worker, become_import_worker};
pub use life::serve;
pub use priority::{be_brief, be_prompt};
pub use shoal_graph::LOST_SCRATCH;
pub use shortage::{Declined, Shortage};
