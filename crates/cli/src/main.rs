//! The `shoal` command, as one binary that needs no Python.

fn main() -> std::process::ExitCode {
    shoal_cli::run(std::env::args_os())
}
