//! The `shoal` command, as one binary that needs no Python.

#[global_allocator]
static ALLOCATOR: shoal_server::Allocator = shoal_server::Allocator;

fn main() -> std::process::ExitCode {
    shoal_cli::run(std::env::args_os())
}
