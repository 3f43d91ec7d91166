//! Calls between servers about their replicas: the [`messages`], and the [`line`](mod@line) that carries them.

pub(crate) mod line;
pub(crate) mod messages;
