//! How much memory this process may use.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

/// The least of the machine's memory, the limits of the process's control groups, and `ulimit -m`.
pub(crate) fn memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> =
        LazyLock::new(|| physical().min(resident_limit()).min(group_limit().unwrap_or(u64::MAX)));
    *BYTES
}

fn physical() -> u64 {
    // SAFETY: `sysconf` has no preconditions.
    let (pages, page_bytes) =
        unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    (pages as u64).saturating_mul(page_bytes as u64)
}

/// Linux does not enforce it, but it is how an operator says that others need the rest.
fn resident_limit() -> u64 {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: the pointer is to a value of the type that `getrlimit` fills.
    unsafe { libc::getrlimit(libc::RLIMIT_RSS, &raw mut limit) };
    limit.rlim_cur
}

fn group_limit() -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let folders = Path::new(own).ancestors().map(|group| Path::new("/sys/fs/cgroup").join(group));
    let limits =
        folders.flat_map(|folder| ["memory.max", "memory.high"].map(|name| folder.join(name)));
    limits.filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
}
