//! Gets a sound replica of a partition, from this server's disk and from its peers.

pub(super) mod copy;
mod cramped;
mod doubt;
mod offers;
pub(super) mod tenancy;
pub(super) mod traffic;
mod transfer;
