//! The arguments that name a running cluster and one of its graphs.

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
