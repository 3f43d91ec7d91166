//! Raises a cluster's format version to the oldest that this release works in.
//!
//! This release opens the files of earlier formats, but writes none of them. So a server that finds its cluster in
//! such a format has the catalog raise it, and only then joins. That happens after a full stop of an old cluster,
//! and in a rolling upgrade of one that runs the last release but has never had `shoal upgrade`.
//!
//! Members of the catalog may still run the last release, and must decide as the others do. So the raise uses only
//! commands that they know. [`Command::Upgrade`] goes as far as every server supported when it last started, so each
//! server whose last start was with too old a release is first recorded as started with a sufficient one. That also
//! holds for a server that is away, which nobody then waits for: on its return, it needs such a release to be heard.

use rand::seq::IteratorRandom;
use shoal_catalog::{Command, Layout, Standing};
use shoal_protocol::ServerId;
use shoal_protocol::version::Versions;
use tokio::time::{Instant, sleep_until};

use crate::catalog::Contact;
use crate::server::Server;

impl Server {
    /// Takes one step towards the oldest format that this program supports. `me` is this server's id in `layout`.
    pub(crate) async fn raise_format(&self, layout: &Layout, me: ServerId, deadline: Instant) {
        let needed = Versions::own().oldest;
        // This server's own record keeps a late `Upgrade` from going further than is needed.
        let is_behind = |id: ServerId| {
            layout.servers[&id].versions.map_or(id == me, |versions| versions.newest < needed)
        };
        // After a full stop all servers do this at once, so each begins with itself.
        let others = layout.roster().map(|(id, _)| id).filter(|&id| is_behind(id));
        let next = if is_behind(me) { Some(me) } else { others.choose(&mut rand::rng()) };
        let commands = match next {
            None => {
                tracing::info!("raising the cluster's format version to {needed}");
                vec![Command::Upgrade]
            }
            Some(id) => match self.peers.contact(&layout.servers[&id].address).await {
                Contact::Refuses(why) => {
                    tracing::warn!("waiting until every older server has been stopped: {why}");
                    return sleep_until(deadline).await;
                }
                contact => record_start(layout, id, needed, contact == Contact::Silent),
            },
        };
        for command in commands {
            if self.proposer.propose(command, deadline).await.is_err() {
                return;
            }
        }
    }
}

/// Records that a server supports the format `needed`. A start makes it count as heard, which is undone if it `is_away`.
fn record_start(layout: &Layout, server: ServerId, needed: u8, is_away: bool) -> Vec<Command> {
    let known = &layout.servers[&server];
    let mut commands = vec![Command::Start {
        server,
        after: known.incarnation,
        zone: known.zone.clone(),
        versions: Versions { oldest: layout.format.unwrap_or(needed), newest: needed },
        memory_bytes: known.memory_bytes,
        level: layout.level(),
    }];
    if is_away {
        commands.push(Command::SetSilent { server, silent: true });
    }
    if is_away && known.standing == Standing::Lost {
        commands.push(Command::SetStanding { server, standing: Standing::Lost });
    }
    commands
}
