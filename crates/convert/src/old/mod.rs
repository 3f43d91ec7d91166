//! The types of the formats 8 to 10, which were encoded with postcard.
//!
//! Postcard goes by the order of fields and variants, and old logs must be decided as they were. So nothing
//! here may change.

pub mod catalog;
pub mod changes;
pub mod history;
pub mod limits;
pub mod manifest;
pub mod raft;
pub mod schema;
