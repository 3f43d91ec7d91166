//! Measures the file system that holds the data folder.

use std::io;
use std::path::Path;

/// The size of a file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// The bytes that this user may still write.
    pub free: u64,
    /// The size of the whole file system.
    pub capacity: u64,
}

impl Space {
    /// A file system that is larger than any server needs.
    pub const AMPLE: Self = Self { free: 1 << 60, capacity: 1 << 60 };

    /// The space on the file system that holds `path`.
    #[allow(clippy::useless_conversion, reason = "the widths differ between platforms")]
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        // This uses `nix`, which calls the C library, and not `rustix`, which does not. The fault tests
        // imitate a full disk by intercepting that call.
        let disk = nix::sys::statvfs::statvfs(path)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.fragment_size().into());
        Ok(Self {
            free: bytes(disk.blocks_available().into()),
            capacity: bytes(disk.blocks().into()),
        })
    }
}
