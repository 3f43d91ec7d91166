//! Makes chosen calls on files fail with EIO.
//!
//! The test program defines the C library's functions for files itself, so the standard library calls
//! these. Each passes its call on to the real function, unless the thread is running a job of a
//! simulated disk whose [`Rule`] says that the call fails.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Open,
    Stat,
    List,
    Read,
    Write,
    Sync,
    Link,
    Rename,
    Create,
    Delete,
}

/// Says whether a call on a file fails.
pub type Rule = Arc<dyn Fn(Call, &Path) -> bool + Send + Sync>;

thread_local! {
    static RULE: RefCell<Option<Rule>> = const { RefCell::new(None) };
}

/// Runs a job, in which the calls that `rule` chooses fail.
pub fn under<T>(rule: Option<Rule>, job: impl FnOnce() -> T) -> T {
    RULE.set(rule);
    let result = job();
    RULE.set(None);
    result
}

fn fails(call: Call, path: impl FnOnce() -> PathBuf) -> bool {
    // The rule is taken out while it runs, so that its own calls pass.
    let Ok(Some(rule)) = RULE.try_with(RefCell::take) else { return false };
    let fails = rule(call, &path());
    RULE.set(Some(rule));
    fails
}

/// The path in a call, or that of the open file if the call gives none.
fn path_of(fd: c_int, path: *const c_char) -> PathBuf {
    // SAFETY: a path that is given to the C library ends with a zero.
    match (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) }.to_bytes()) {
        None | Some([]) => std::fs::read_link(format!("/proc/self/fd/{fd}")).unwrap_or_default(),
        Some(bytes) => OsStr::from_bytes(bytes).into(),
    }
}

macro_rules! intercept {
    ($($call:ident on ($fd:expr, $path:expr): fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty = $failure:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            type Real = unsafe extern "C" fn($($type),*) -> $result;
            static REAL: LazyLock<Real> = LazyLock::new(|| {
                let name = concat!(stringify!($name), "\0").as_ptr().cast();
                // SAFETY: the C library's function of this name has this signature.
                unsafe { std::mem::transmute::<*mut c_void, Real>(libc::dlsym(libc::RTLD_NEXT, name)) }
            });
            if fails(Call::$call, || path_of($fd, $path)) {
                // SAFETY: this is the address of the thread's own `errno`.
                unsafe { *libc::__errno_location() = libc::EIO };
                return $failure;
            }
            // SAFETY: the arguments are those that the caller meant for this function.
            unsafe { REAL($($argument),*) }
        }
    )*};
}

type Name = *const c_char;
const UNNAMED: Name = std::ptr::null();

intercept! {
    Open on (-1, path): fn open64(path: Name, flags: c_int, mode: c_uint) -> c_int = -1;
    Stat on (fd, path): fn statx(fd: c_int, path: Name, flags: c_int, mask: c_uint, out: *mut c_void) -> c_int = -1;
    List on (-1, path): fn opendir(path: Name) -> *mut c_void = std::ptr::null_mut();
    Read on (fd, UNNAMED): fn read(fd: c_int, to: *mut c_void, size: usize) -> isize = -1;
    Read on (fd, UNNAMED): fn pread64(fd: c_int, to: *mut c_void, size: usize, at: i64) -> isize = -1;
    Write on (fd, UNNAMED): fn write(fd: c_int, from: *const c_void, size: usize) -> isize = -1;
    Write on (fd, UNNAMED): fn pwrite64(fd: c_int, from: *const c_void, size: usize, at: i64) -> isize = -1;
    Sync on (fd, UNNAMED): fn fsync(fd: c_int) -> c_int = -1;
    Sync on (fd, UNNAMED): fn fdatasync(fd: c_int) -> c_int = -1;
    Link on (-1, to): fn linkat(from_dir: c_int, from: Name, to_dir: c_int, to: Name, flags: c_int) -> c_int = -1;
    Rename on (-1, to): fn rename(from: Name, to: Name) -> c_int = -1;
    Create on (-1, path): fn mkdir(path: Name, mode: c_uint) -> c_int = -1;
    Delete on (-1, path): fn unlink(path: Name) -> c_int = -1;
}
