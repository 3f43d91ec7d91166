//! How much memory this process may use, and how much of that it could still take.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The memory available to this process at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// The least of the machine's memory, the limits of the process's control groups, and `ulimit -m`,
    /// `-d` and `-v`.
    pub total_bytes: u64,
    /// The part of the total that is free or only caches files. Other processes reduce it too. It
    /// is `None` if the kernel could not be asked, as when the process can open no more files.
    pub available_bytes: Option<u64>,
}

impl Memory {
    /// The memory that a server's feature rows must leave free for requests, compaction and the page
    /// cache.
    pub fn row_reserve_bytes(self) -> u64 {
        (self.total_bytes / 10).clamp(160 << 20, 8 << 30).min(self.total_bytes / 2)
    }

    /// The memory that a server's writes must leave free, when its neighbor lists and tables of ids
    /// take `fixed_bytes`.
    ///
    /// Requests need a little of it, compaction needs a second copy of the lists that it is rewriting,
    /// and the rest is for the writes that are under way.
    pub fn write_reserve_bytes(self, fixed_bytes: u64) -> u64 {
        let reserve = (32 << 20) + (fixed_bytes / 2).min(96 << 20) + fixed_bytes / 8;
        reserve.min(self.total_bytes / 2)
    }

    /// Whether half of what feature rows leave free has been taken.
    pub fn is_nearly_gone(self) -> bool {
        self.available_bytes.is_some_and(|bytes| bytes < self.row_reserve_bytes() / 2)
    }

    /// Unlimited memory, for callers whose behaviour must not depend on the machine.
    pub const AMPLE: Self = Self { total_bytes: u64::MAX, available_bytes: Some(u64::MAX) };

    /// Asks the kernel.
    pub fn now() -> Self {
        let limits = group_limits();
        let total_bytes = total_bytes(&limits);
        Self { total_bytes, available_bytes: available_bytes(total_bytes, &limits) }
    }
}

fn available_bytes(total_bytes: u64, limits: &[Limit]) -> Option<u64> {
    let kibibytes = |path, key| number(Path::new(path), key).map(|number| number << 10);
    let own = kibibytes("/proc/self/status", "RssAnon:")?;
    let mut least =
        kibibytes("/proc/meminfo", "MemAvailable:")?.min(total_bytes.saturating_sub(own));
    for Limit { group, bytes, unpaged } in limits {
        let used = unpaged.map(|key| number(&group.join("memory.stat"), key).unwrap_or(0));
        least = least.min(bytes.saturating_sub(used.iter().sum()));
    }
    // These limits count memory that is mapped and not yet used. A table grows by mapping as much again
    // as it holds, so room is left for all that is in use to do that.
    for (bytes, key) in mapping_limits().into_iter().filter(|it| it.0 != libc::RLIM_INFINITY) {
        let mapped = kibibytes("/proc/self/status", key)?;
        least = least.min(bytes.saturating_sub(mapped + own));
    }
    Some(least)
}

fn total_bytes(limits: &[Limit]) -> u64 {
    let of_process = mapping_limits().map(|it| it.0).into_iter().chain([resident_limit()]);
    limits.iter().map(|limit| limit.bytes).chain(of_process).fold(physical(), u64::min)
}

/// See [`Memory::total_bytes`].
pub fn memory_bytes() -> u64 {
    // There is no lock, since a forked child would find it held for ever.
    static BYTES: AtomicU64 = AtomicU64::new(0);
    if BYTES.load(Relaxed) == 0 {
        BYTES.store(total_bytes(&group_limits()), Relaxed);
    }
    BYTES.load(Relaxed)
}

fn physical() -> u64 {
    // SAFETY: `sysconf` has no preconditions.
    let (pages, page_bytes) =
        unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    (pages as u64).saturating_mul(page_bytes as u64)
}

/// The limit set by `ulimit -m`. Linux does not enforce it, but an operator can use it to reserve
/// memory for other processes.
fn resident_limit() -> u64 {
    soft_limit(libc::RLIMIT_RSS as _)
}

/// The limits set by `ulimit -d` and `-v`, beyond which an allocation fails. Each comes with the key in
/// `/proc/self/status` for what it limits.
fn mapping_limits() -> [(u64, &'static str); 2] {
    [(soft_limit(libc::RLIMIT_DATA as _), "VmData:"), (soft_limit(libc::RLIMIT_AS as _), "VmSize:")]
}

fn soft_limit(resource: libc::c_int) -> u64 {
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: the pointer is to a value of the type that `getrlimit` fills.
    unsafe { libc::getrlimit(resource as _, &raw mut limit) };
    limit.rlim_cur
}

/// One limit of a control group.
struct Limit {
    group: PathBuf,
    bytes: u64,
    /// The keys in the group's `memory.stat` for its anonymous and shared memory, which the kernel
    /// cannot drop as it can cached files.
    unpaged: [&'static str; 2],
}

/// The limits of this process's control groups. They are read on every call, because a running
/// container can be resized.
fn group_limits() -> Vec<Limit> {
    limits(&read_to_string("/proc/self/cgroup").unwrap_or_default(), Path::new("/sys/fs/cgroup"))
}

/// The limits of `groups` and of all their ancestors, in either version of control groups.
fn limits(groups: &str, root: &Path) -> Vec<Limit> {
    let mut limits = Vec::new();
    for (controllers, own) in groups.lines().filter_map(|line| line.split_once(":/")) {
        let (root, names, unpaged) = match controllers.split_once(':') {
            Some((_, "")) => (root.into(), &["memory.max", "memory.high"][..], ["anon ", "shmem "]),
            Some((_, "memory")) => {
                let unpaged = ["total_rss ", "total_shmem "];
                (root.join("memory"), &["memory.limit_in_bytes"][..], unpaged)
            }
            _ => continue,
        };
        for group in Path::new(own).ancestors().map(|group| root.join(group)) {
            let bytes = names.iter().filter_map(|name| number(&group.join(name), "")).min();
            limits.extend(bytes.map(|bytes| Limit { group, bytes, unpaged }));
        }
    }
    limits
}

/// The number after `key`, on the first line of a file that starts with it.
fn number(path: &Path, key: &str) -> Option<u64> {
    let text = read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_found_in_both_versions_of_control_groups() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("pods/one/memory.max", "max\n"),
            ("pods/memory.high", "700\n"),
            ("memory/memory.limit_in_bytes", "500\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let bytes = |groups| Vec::from_iter(limits(groups, root.path()).iter().map(|it| it.bytes));
        assert_eq!(bytes("0::/pods/one\n"), [700]);
        assert_eq!(bytes("5:cpu:/pods\n4:memory:/docker/one\n0::/\n"), [500]);
    }
}
