//! How much memory this process may use.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

/// The machine's memory, or the tightest limit of the control groups that the process is in.
pub(crate) fn memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> =
        LazyLock::new(|| physical().min(group_limit().unwrap_or(u64::MAX)));
    *BYTES
}

fn physical() -> u64 {
    // SAFETY: `sysconf` has no preconditions.
    let (pages, page_bytes) =
        unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    (pages as u64).saturating_mul(page_bytes as u64)
}

fn group_limit() -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let folders = Path::new(own).ancestors().map(|group| Path::new("/sys/fs/cgroup").join(group));
    let limits =
        folders.flat_map(|folder| ["memory.max", "memory.high"].map(|name| folder.join(name)));
    limits.filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
}
