//! Tells the cluster that a graph was loaded from an export of another of its graphs.
//!
//! The catalog can then refuse a swap of the two that would lose the writes after the export.

use std::time::Duration;

use anyhow::Context;
use shoal_client::Error;
use shoal_client::admin::Admin;
use shoal_import::source::Origin;
use shoal_protocol::Dialer;
use shoal_types::Epoch;

use crate::patience::patiently;

/// Records the origin of the graph `name`, or warns that it cannot be recorded. It is safe to repeat.
pub fn record(origin: Origin, cluster: &str, name: &str, patience: Duration) -> anyhow::Result<()> {
    let admin = Admin::new(cluster, &Dialer::from_environment()?)?;
    let obstacle = patiently(patience, || {
        let status = admin.status()?;
        // After a restore, the exported epochs may have been used again for other writes.
        let goes_on =
            origin.history.is_none() || status.graphs.iter().any(|it| it.history == origin.history);
        match admin.note_copy(name, origin.graph, if goes_on { origin.epoch } else { Epoch(0) }) {
            Err(Error::Unauthorized(_)) => Ok(Some("with the admin token".to_owned())),
            Err(Error::ChangeInDoubt(cause)) => Err(Error::unavailable(cause)),
            noted => noted.map(|()| None),
        }
    });
    let again = "the cluster was not told which export this is: run this again";
    if let Some(how) = obstacle.context(again)? {
        eprintln!(
            "warning: `shoal swap` cannot check that this graph has every write of the exported one. \
             If it is to replace that one, run this again {how}"
        );
    }
    Ok(())
}

/// Warns if an export is being loaded into a graph that will give its nodes other neighbors.
pub fn check_direction(export: &Origin, is_directed: bool) {
    if export.directed == Some(!is_directed) {
        let remedy = if is_directed { "leave out" } else { "add" };
        eprintln!(
            "warning: the exported graph had the other direction, so the copy will have other neighbors. \
             Unless you mean that, drop it, and {remedy} --directed in its import"
        );
    }
}
