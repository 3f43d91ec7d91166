//! How much memory this process may use, and how much of that it could still take.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// The memory that a process has to live in, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// The least of the machine's memory, the limits of the process's control groups, and `ulimit -m`.
    pub total_bytes: u64,
    /// What of that is free, or only caches files. Other processes count against it too.
    pub available_bytes: u64,
}

impl Memory {
    /// For callers whose behaviour must not depend on the machine.
    pub const AMPLE: Self = Self { total_bytes: u64::MAX, available_bytes: u64::MAX };

    /// Asks the kernel. If it does not say, nothing is available.
    pub fn now() -> Self {
        let kibibytes = |path, key| number(Path::new(path), key).map(|number| number << 10);
        let of_machine = kibibytes("/proc/meminfo", "MemAvailable:").unwrap_or(0);
        let own = kibibytes("/proc/self/status", "RssAnon:").unwrap_or(0);
        let of_groups = GROUP_LIMITS.iter().map(|(group, limit)| {
            let used = |key| number(&group.join("memory.stat"), key).unwrap_or(0);
            limit.saturating_sub(used("anon ") + used("shmem "))
        });
        let available_bytes = of_groups.fold(memory_bytes().saturating_sub(own), u64::min);
        Self { total_bytes: memory_bytes(), available_bytes: available_bytes.min(of_machine) }
    }
}

/// See [`Memory::total_bytes`].
pub(crate) fn memory_bytes() -> u64 {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        GROUP_LIMITS
            .iter()
            .map(|(_, limit)| *limit)
            .fold(physical().min(resident_limit()), u64::min)
    });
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

/// The process's control group and those above it, with each limit that they have.
static GROUP_LIMITS: LazyLock<Vec<(PathBuf, u64)>> = LazyLock::new(|| {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let groups = own.into_iter().flat_map(|own| Path::new(own).ancestors());
    let limits = groups.map(|group| Path::new("/sys/fs/cgroup").join(group)).flat_map(|group| {
        ["memory.max", "memory.high"]
            .map(|name| Some((group.clone(), number(&group.join(name), "")?)))
    });
    limits.flatten().collect()
});

/// The number after `key`, on the first line of a file that starts with it.
fn number(path: &Path, key: &str) -> Option<u64> {
    let text = read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}
