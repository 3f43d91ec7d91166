//! `shoal restore`: starts a new history from what is left of the catalog.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use shoal_client::admin::{Admin, RestorePlan};
use shoal_protocol::Dialer;

use crate::cluster::Cluster;

/// How long the command waits for the restored cluster to become healthy.
const PATIENCE: Duration = Duration::from_secs(60);
/// The servers notice the restore and start again within about this time.
const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Carry the restore out. Without this, the command only says what it would do.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: Args) -> Result<()> {
    let dialer = Dialer::new(None, None)?;
    let admin = Admin::new(&args.cluster.addresses, &dialer)?;
    let plan = admin.plan_restore()?;
    if plan.majority {
        println!("The catalog has a majority, so the graph stays as it is now.");
    } else {
        println!("The catalog starts again from the longest log that is left, on {}.", plan.server);
        println!("Acknowledged writes that this log lacks are lost for good.");
        if !plan.silent.is_empty() {
            println!("These servers do not answer, and may have more: {}.", plan.silent.join(", "));
        }
    }
    println!("The graph gets a new history. Every client must connect again.");
    if !args.yes {
        bail!("nothing was changed: run the command again with --yes to restore");
    }
    Admin::restore(&plan, &dialer)?;
    let began = Instant::now();
    loop {
        std::thread::sleep(POLL);
        let late = began.elapsed() > PATIENCE;
        // The servers that have not yet followed the restore may still form a catalog majority in the
        // old history, and their status would be mistaken for that of the restored cluster. So wait for
        // them.
        if !(plan.majority || late || have_followed(&plan, &dialer)) {
            continue;
        }
        match admin.status().ok().filter(|status| status.catalog.majority) {
            Some(status) if status.healthy || late || !plan.silent.is_empty() => {
                println!("Restored at epoch {}. Send later writes again.", status.epoch);
                if !status.healthy {
                    println!("The cluster is not healthy yet: `shoal status` says why.");
                }
                return Ok(());
            }
            None if late => {
                bail!("the catalog has not started again: see the log of {}", plan.server)
            }
            _ => {}
        }
    }
}

/// Whether every server that answered before the restore is in the new cluster.
fn have_followed(before: &RestorePlan, dialer: &Dialer) -> bool {
    let now = Admin::new(&before.server, dialer).and_then(|admin| admin.plan_restore());
    now.is_ok_and(|now| now.silent.iter().all(|address| before.silent.contains(address)))
}
