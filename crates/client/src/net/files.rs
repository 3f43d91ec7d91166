//! The process's limit on open files.
//!
//! Connections may take half of it, and the rest is left to the user's program. The usual soft limit of
//! 1,024 is thus too low for 200 servers. It is raised no further than needed, since a program that
//! calls `select` fails on a descriptor above 1,023.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the soft limit for this many connections, as far as the hard limit allows. Returns how many
/// there is room for.
pub fn room_for(connections: usize) -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = (2 * connections as u64).min(maximum.unwrap_or(u64::MAX));
    let mut files = current.unwrap_or(u64::MAX);
    if files < wanted
        && setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).is_ok()
    {
        files = wanted;
    }
    usize::try_from(files / 2).unwrap_or(usize::MAX)
}
