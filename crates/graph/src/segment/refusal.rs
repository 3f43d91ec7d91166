//! The errors of a caller that pushes what a partition cannot hold.

use std::io;

pub(super) fn no_table() -> io::Error {
    invalid("the schema has no such table")
}

pub(super) fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, problem)
}

pub(super) fn require(condition: bool, problem: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(invalid(problem)) }
}
