//! `shoal upgrade`: the last step of an upgrade, after every server runs the new release.

use anyhow::{Context, Result, ensure};
use shoal_client::admin::{Admin, ServerStatus};
use shoal_protocol::Dialer;

use crate::cluster::Cluster;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    let status = admin.status()?;
    let newest_of = |server: &ServerStatus| Some(server.format_versions?.newest);
    let newest =
        status.servers.iter().filter_map(newest_of).max().context("no server has started")?;
    let older = status.servers.iter().filter(|it| newest_of(it).is_some_and(|own| own < newest));
    let older = Vec::from_iter(older.map(|server| server.address.as_str()));
    ensure!(
        older.is_empty(),
        "nothing was changed, because these servers do not support format version {newest} yet: {}. \
         Restart them with the new release first",
        older.join(", ")
    );
    admin.upgrade()?;
    let now = admin.status()?.format_version.context("the catalog does not answer")?;
    if status.format_version == Some(now) {
        println!(
            "The cluster uses format version {now} already, and its servers support no newer one."
        );
    } else {
        println!(
            "The cluster now uses format version {now}. Releases without it can no longer join."
        );
    }
    Ok(())
}
