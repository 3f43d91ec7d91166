//! `shoal down`: stops what `shoal up` started.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `shoal up` was given.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let dir = args.dir.display();
    match shoal_local::down(&args.dir)? {
        0 => println!("No server of {dir} was running."),
        1 => println!("Stopped 1 server. Its data stays in {dir}."),
        servers => println!("Stopped {servers} servers. Their data stays in {dir}."),
    }
    Ok(())
}
