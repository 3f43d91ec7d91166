//! The argument that names a running cluster, for every subcommand that is its client.

#[derive(clap::Args)]
pub struct Cluster {
    /// Any of the cluster's servers, as host:port, separated by commas.
    #[arg(long = "cluster", value_name = "ADDRS", env = "SHOAL_CLUSTER")]
    pub addresses: String,
}
