//! The `shoal` command.
//!
//! Each subcommand is one file, with its `Args` and a `run`. It reads arguments, calls the crate that
//! does the work, and prints. Results go to standard output; logs and errors go to standard error.

// This crate's versions of `println!` and its relatives do not panic on a closed pipe, as in `shoal
// status | head`.
#[macro_use]
extern crate anstream;

mod add_type;
mod backup;
mod bookmarks;
mod clock;
mod cluster;
mod columns;
mod companion;
mod down;
mod erase;
mod export;
mod generate;
mod generator;
mod graphs;
mod import;
mod import_features;
mod import_worker;
mod ingest;
mod keys;
pub mod logging;
mod patience;
mod plan;
mod restore;
mod serve;
mod server;
mod sort;
mod status;
mod tables;
mod text;
mod up;
mod upgrade;
mod window;

use std::any::TypeId;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A graph service for training GNNs on a graph that is being written.
#[derive(Parser)]
#[command(name = "shoal", bin_name = "shoal", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Args,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster on this machine, or start it again.
    Up(up::Args),
    /// Stop a cluster on this machine.
    Down(down::Args),
    /// Load a graph into a cluster.
    Import(Box<import::Args>),
    /// Run some of an import's tasks. Only a server starts this.
    #[command(hide = true)]
    ImportWorker(import_worker::Args),
    /// Carry a share of a backup or a restore. Only a server starts this.
    #[command(hide = true)]
    BackupWorker(import_worker::Args),
    /// Give a live graph a new type of node, or a new relation.
    AddType(add_type::Args),
    /// Give a live graph a new group of features, with its past.
    ImportFeatures(import_features::Args),
    /// Stream files or standard input into a live graph, each record exactly once.
    Ingest(ingest::Args),
    /// Copy a running graph to a folder or an object store.
    Backup(backup::Args),
    /// Write one epoch as Parquet, for other programs or for another import.
    Export(export::Args),
    /// Show a graph's clock, or move it on after a gap in the writes.
    Clock(clock::Args),
    /// Destroy nodes, with their rows, edges and string ids, in every epoch.
    Erase(erase::Args),
    /// Show or change how much of its past a graph keeps.
    Window(window::Args),
    /// List a cluster's graphs.
    Graphs(graphs::ListArgs),
    /// Delete a graph.
    Drop(graphs::DropArgs),
    /// Exchange the names of two graphs in one step.
    Swap(graphs::SwapArgs),
    /// Run one server.
    Serve(serve::Args),
    /// Make a cluster's certificates and tokens.
    Keys(keys::Args),
    /// Write a synthetic graph as Parquet.
    Generate(generate::Args),
    /// Measure the reference workload, and check every batch.
    #[command(disable_help_flag = true)]
    Bench(companion::Args),
    /// Estimate what a cluster would need and deliver.
    Plan(plan::Args),
    /// Show the health of a cluster, and what to do about each problem.
    Status(status::Args),
    /// Add, drain, replace or remove a server.
    Server(server::Args),
    /// Make a graph of a backup, or go on after most of the catalog's disks were lost.
    Restore(restore::Args),
    /// Begin to use the formats of a new release, once every server runs it.
    Upgrade(upgrade::Args),
    /// Inject faults under load, and check each promise against what clients saw.
    #[command(disable_help_flag = true)]
    Check(companion::Args),
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(args) => up::run(args),
            Self::Down(args) => down::run(args),
            Self::Import(args) => import::run(*args),
            Self::BackupWorker(args) => import_worker::run_for_backup(args),
            Self::ImportWorker(args) => import_worker::run(args),
            Self::AddType(args) => add_type::run(args),
            Self::ImportFeatures(args) => import_features::run(args),
            Self::Ingest(args) => ingest::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Export(args) => export::run(args),
            Self::Clock(args) => clock::run(args),
            Self::Erase(args) => erase::run(args),
            Self::Window(args) => window::run(args),
            Self::Graphs(args) => graphs::list(args),
            Self::Drop(args) => graphs::drop(args),
            Self::Swap(args) => graphs::swap(args),
            Self::Serve(args) => serve::run(args),
            Self::Keys(args) => keys::run(args),
            Self::Generate(args) => generate::run(args),
            Self::Bench(args) => companion::run("bench", args),
            Self::Plan(args) => plan::run(args),
            Self::Status(args) => status::run(args),
            Self::Server(args) => server::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Restore(args) => restore::run(args),
            Self::Check(args) => companion::run("check", args),
        }
    }
}

/// Makes every option that takes a local path refuse a URL, which would name a folder such as `s3:`.
fn refuse_urls_as_paths(command: clap::Command) -> clap::Command {
    let local = PathBufValueParser::new().try_map(|path| {
        let is_url = path.iter().next().is_some_and(|it| it.as_encoded_bytes().ends_with(b":"));
        if is_url { Err("it must be a path on this machine, and not a URL") } else { Ok(path) }
    });
    let is_path = |arg: &clap::Arg| arg.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    command
        .mut_args(|arg| if is_path(&arg) { arg.value_parser(local.clone()) } else { arg })
        .mut_subcommands(refuse_urls_as_paths)
}

/// Runs a command line, whose first word is the program's name, and gives its exit status.
///
/// That is 0 for success, 1 for a failure, and 2 for a command line that makes no sense.
pub fn run(args: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> ExitCode {
    let mut args = Vec::from_iter(args.into_iter().map(Into::into));
    let parse = |args: &[OsString]| {
        let matches = refuse_urls_as_paths(Cli::command()).try_get_matches_from(args);
        matches.and_then(|matches| Cli::from_arg_matches(&matches))
    };
    let mut parsed = parse(&args);
    if let Ok(Cli { command: Command::Import(import), .. }) = &parsed {
        let flags = match import.implied_flags() {
            Ok(flags) => flags,
            Err(error) => return exit_status(Err(error)),
        };
        let after = args.iter().position(|arg| arg == "import").map_or(args.len(), |at| at + 1);
        args.splice(after..after, flags.into_iter().map(OsString::from));
        parsed = parse(&args);
        if let Ok(Cli { command: Command::Import(import), .. }) = &mut parsed {
            import.words = args.split_off(after);
        }
    }
    let cli = match parsed {
        Ok(cli) => cli,
        Err(usage) => {
            // If the help cannot be printed, an error about that could not be printed either.
            let _ = usage.print();
            return ExitCode::from(if usage.use_stderr() { 2 } else { 0 });
        }
    };
    cli.logging.start();
    exit_status(cli.command.run())
}

/// Prints the error of a command that failed, and gives the command's exit status.
pub fn exit_status(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let lines = Vec::from_iter(format!("{error:#}").split('\n').map(text::printable));
            eprintln!("error: {}", lines.join("\n"));
            match error.downcast_ref() {
                Some(shoal_server::StartError::Removed(_)) => shoal_local::REMOVED_STATUS.into(),
                _ => ExitCode::FAILURE,
            }
        }
    }
}
