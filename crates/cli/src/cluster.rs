//! The arguments that name a running cluster and one of its graphs.

use shoal_client::admin::Admin;
use shoal_protocol::Dialer;
use shoal_protocol::limits::{COMPANION_PREFIX, DEFAULT_GRAPH, check_graph_name};

#[derive(clap::Args)]
pub struct Cluster {
    /// Any of the cluster's servers, as host:port, separated by commas.
    #[arg(long = "cluster", value_name = "ADDRS", env = "SHOAL_CLUSTER")]
    pub addresses: String,
}

#[derive(clap::Args)]
pub struct GraphName {
    /// Which of the cluster's graphs [default: the one named "default"].
    #[arg(id = "graph", long, value_name = "NAME", value_parser = checked)]
    pub given: Option<String>,
}

impl GraphName {
    pub fn name(&self) -> String {
        self.given.as_deref().unwrap_or(DEFAULT_GRAPH).to_owned()
    }
}

fn checked(name: &str) -> Result<String, shoal_protocol::Error> {
    if name.starts_with(COMPANION_PREFIX) {
        return Err(shoal_protocol::Error::InvalidArgument(format!(
            "a name that begins with {COMPANION_PREFIX:?} is kept for another graph's string ids: choose another"
        )));
    }
    check_graph_name(name).map(|()| name.to_owned())
}

/// Leaves out of `addresses` those that have passed to another cluster. As for a client, the right cluster is the one whose
/// roster has most of them. If no server answers, they all stay.
pub fn without_strangers(addresses: &str, dialer: &Dialer) -> String {
    let given = Vec::from_iter(addresses.split(',').map(str::trim));
    let (mut unknown, mut best) = (given.clone(), Vec::new());
    while unknown.len() > best.len().max(usize::from(given.len() == 1))
        && let Ok(status) = Admin::new(&unknown.join(","), dialer).and_then(|it| it.status())
    {
        let is_listed = |it: &&str| status.servers.iter().any(|own| own.address == *it);
        let listed = Vec::from_iter(given.iter().copied().filter(is_listed));
        // The user calls the servers by other names.
        if !unknown.iter().any(is_listed) {
            break;
        }
        unknown.retain(|it| !is_listed(it));
        best = std::cmp::max_by_key(listed, best, Vec::len);
    }
    if best.is_empty() { addresses.into() } else { best.join(",") }
}
