//! Tests that need something which a machine may lack.
//!
//! Rust's own harness decides at compile time which tests to skip, so a test that returned early would
//! count as passed. A test program with `harness = false` lists its tests through [`run`] instead.

use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Trial};

/// Whether a program is installed, and succeeds with these arguments.
pub fn works(program: &str, args: &[&str]) -> bool {
    Command::new(program).args(args).output().is_ok_and(|output| output.status.success())
}

/// A test with the name of its function. It is reported as skipped unless `can_run`.
pub fn test<F: FnOnce() + Send + 'static>(function: F, can_run: bool) -> Trial {
    let name = std::any::type_name::<F>().rsplit("::").next().unwrap();
    let run = || {
        function();
        Ok(())
    };
    Trial::test(name, run).with_ignored_flag(!can_run)
}

/// Lists or runs the tests, as the command line asks.
pub fn run(tests: impl Into<Vec<Trial>>) -> ExitCode {
    libtest_mimic::run(&Arguments::from_args(), tests.into()).exit_code()
}
