//! The program that `shoal bench` and `shoal check` run. Its code is under `tools/`.
//!
//! It is a second binary of this package, so that whatever builds or installs `shoal` puts
//! `shoal-tools` beside it. `shoal` itself links none of that code.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use shoal_cli::logging;

/// Measures and checks Shoal.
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
    Bench(Box<shoal_bench::command::Args>),
    Check(Box<shoal_check::command::Args>),
    /// Start servers and inject faults into them, following commands on standard input. The audit uses
    /// this.
    Inject,
}

fn run(command: Command) -> anyhow::Result<()> {
    let shoal = std::env::current_exe()?.with_file_name("shoal");
    match command {
        Command::Bench(args) => shoal_bench::command::run(*args, shoal),
        Command::Check(args) => shoal_check::command::run(*args, shoal),
        Command::Inject => shoal_injector::command::run(),
    }
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.logging.start();
    shoal_cli::exit_status(run(cli.command))
}
