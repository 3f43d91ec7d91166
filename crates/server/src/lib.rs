//! One Shoal server.
//!
//! Every server is alike. It listens on one port (`listener`, `routes`), takes part in the catalog
//! (`catalog`), and once that has let it start (`joining`) it holds replicas, takes writes and
//! answers reads (`serving`). [`serve`] is the whole of its life.

mod admin;
mod caller;
mod catalog;
mod config;
mod error;
mod folder;
#[cfg(fuzzing)]
pub mod fuzzing;
pub mod gateway;
mod joining;
pub mod keys;
mod listener;
mod monitoring;
mod priority;
pub mod reads;
pub mod replicas;
mod routes;
mod server;
mod serving;

pub use config::Config;
pub use error::StartError;
pub use priority::be_prompt;
pub use server::serve;
