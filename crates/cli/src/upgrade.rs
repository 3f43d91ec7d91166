//! `shoal upgrade`: the last step of an upgrade, after every server runs the new release.

use anyhow::{Context, Result, bail, ensure};
use shoal_client::admin::{Admin, ServerStatus};
use shoal_protocol::Dialer;
use shoal_protocol::version::Level;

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
    let level = status.servers.iter().filter_map(|it| it.format_level).max().unwrap_or_default();
    let addresses_with = |wanted: &dyn Fn(Option<Level>) -> bool| {
        let started = status.servers.iter().filter(|it| it.format_versions.is_some());
        let found = started.filter(|it| level > status.format_level && wanted(it.format_level));
        Vec::from_iter(found.map(|it| it.address.as_str())).join(", ")
    };
    let older = addresses_with(&|own| own.is_some_and(|it| it < level));
    ensure!(
        older.is_empty(),
        "nothing was changed, because these servers do not support {level} yet: {older}. \
         Restart them with the new release first"
    );
    admin.upgrade()?;
    let after = admin.status()?;
    let now = after.format_version.context("the catalog does not answer")?;
    let in_use = format!("format version {now}, level {}", after.format_level.0);
    if after.format_level < level {
        let away = addresses_with(&|own| own.is_none());
        let away = if away.is_empty() { "some".into() } else { away };
        bail!(
            "the cluster uses {in_use}. For {level} every server must answer, and {away} did not. \
             Start or remove them, and run this again"
        );
    }
    if (status.format_version, status.format_level) == (Some(now), after.format_level) {
        println!("The cluster uses {in_use} already, and its servers support no newer one.");
    } else {
        println!("The cluster now uses {in_use}. Releases without it can no longer join.");
    }
    Ok(())
}
