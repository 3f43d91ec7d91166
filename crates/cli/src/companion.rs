//! `shoal bench` and `shoal check`, which hand over to the companion program `shoal-tools`.
//!
//! The benchmark, the oracle and the fault injector are in a program of their own, so that the
//! binary on a production server does not contain them.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    words: Vec<OsString>,
}

/// Replaces this process with the companion. It returns only if that fails.
pub fn run(subcommand: &str, args: Args) -> anyhow::Result<()> {
    let companion = std::env::current_exe()?.with_file_name("shoal-tools");
    let error = Command::new(&companion).arg(subcommand).args(args.words).exec();
    Err(error).with_context(|| {
        format!(
            "`shoal {subcommand}` needs {}: `cargo build --release` builds it beside `shoal`",
            companion.display()
        )
    })
}
