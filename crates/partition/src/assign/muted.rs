//! Keeps METIS from printing. It complains on standard output of a graph that it cannot balance, such as a star,
//! which would spoil a report in JSON. Refinement repairs such a result anyway.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, StdoutLock, Write};
use std::os::fd::{AsFd, OwnedFd};

use rustix::stdio::dup2_stdout;

/// While this lives, what C code prints is thrown away, and Rust code that prints waits.
pub(super) struct Muted {
    usual: OwnedFd,
    _lock: StdoutLock<'static>,
}

impl Muted {
    pub fn new() -> io::Result<Self> {
        let mut lock = io::stdout().lock();
        lock.flush()?;
        let usual = lock.as_fd().try_clone_to_owned()?;
        dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        Ok(Self { usual, _lock: lock })
    }
}

impl Drop for Muted {
    fn drop(&mut self) {
        // SAFETY: with a null pointer, `fflush` flushes every open stream, each under its own lock.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        dup2_stdout(&self.usual).expect("standard output can be put back");
    }
}
