//! One Shoal server.

pub mod reads;
