//! What a server knows of its own condition, for `shoal status` and for Prometheus.
//!
//! Events are counted where they happen (`meters`). The process's load and its disk are measured
//! every two seconds (`vitals`). Everything else on the `/metrics` page is read from the mirror and
//! the replicas at the moment of the scrape, so it cannot go stale. No metric holds a node's id, a
//! write's key or a feature.

mod clocks;
mod forecast;
mod measuring;
mod page;
