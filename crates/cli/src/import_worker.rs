//! `shoal import-worker`, which a server starts to run some of an import's tasks on its machine.

use std::ffi::OsString;
use std::path::PathBuf;

use clap::Parser;
use shoal_import::{Loan, Options, Session};

use crate::{import, logging};

#[derive(clap::Args)]
pub struct Args {
    folder: PathBuf,
    memory_bytes: u64,
    disk_bytes: u64,
    #[arg(long)]
    keys: Option<PathBuf>,
    #[arg(long = "input")]
    inputs: Vec<String>,
}

/// The arguments of the import itself.
#[derive(Parser)]
#[command(no_binary_name = true, args_override_self = true)]
struct Import {
    #[command(flatten)]
    args: import::Args,
    #[command(flatten)]
    logging: logging::Args,
}

/// `shoal backup-worker`, which is lent the same. Its server watches what it takes.
pub fn run_for_backup(
    Args { folder, memory_bytes, disk_bytes, keys, inputs }: Args,
) -> anyhow::Result<()> {
    let room = shoal_backup::Room { memory: memory_bytes, disk: disk_bytes };
    shoal_backup::work(
        &folder,
        room,
        &inputs,
        shoal_server::become_backup_worker(keys.as_deref(), memory_bytes)?,
    )
}

pub fn run(args: Args) -> anyhow::Result<()> {
    work(args).inspect_err(|error| Session::decline(format!("{error:#}")))
}

fn work(Args { folder, memory_bytes, disk_bytes, keys, inputs }: Args) -> anyhow::Result<()> {
    let dialer = shoal_server::become_import_worker(keys.as_deref(), memory_bytes)?;
    let session = Session::start(Loan { folder, memory_bytes, disk_bytes, inputs })?;
    // The importer may have had its cluster from the environment. A worker is told of each server as it needs it.
    let words = [OsString::from("--cluster=unused:1")].into_iter().chain(session.words().to_vec());
    let args = Import::try_parse_from(words)?.args;
    let (opened, _) = args.open()?;
    Ok(session.serve(opened.input(), Options { dialer, ..args.options() })?)
}
