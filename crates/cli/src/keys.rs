//! `shoal keys`: a cluster's certificates and tokens.

use std::path::PathBuf;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make. It must not exist yet.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(Args { out }: Args) -> anyhow::Result<()> {
    let dir = out.display();
    shoal_server::keys::make(&out).with_context(|| {
        format!("cannot make keys in {dir}, which must be a new folder in one that exists")
    })?;
    println!(
        "Copy {dir}/server to every server, and start each with --keys and the path of its copy.\n\
         Give each client {dir}/ca.pem and one of read.token, write.token and admin.token:\n\n    \
         export SHOAL_TLS_CA={dir}/ca.pem SHOAL_TOKEN=$(cat {dir}/admin.token)"
    );
    Ok(())
}
