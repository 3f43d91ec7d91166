//! Gives the servers host names, so that look-ups of those names can be made to hang.
//!
//! Each server's proxy has a loopback address of its own, and its name is that address in hexadecimal,
//! such as `0x7f000201`. Rust does not parse that as an address, so it calls `getaddrinfo`, which
//! resolves it on any machine without a name server. The servers' look-ups are intercepted by the
//! preloaded `shim.c`. The clients run in this process, so theirs are intercepted by the `getaddrinfo`
//! here, which the linker puts in place of the C library's.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// How long the C library waits for a name server by default.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// The names that get no reply in this process.
static SILENT: Mutex<Vec<String>> = Mutex::new(Vec::new());
static CHANGED: Condvar = Condvar::new();

/// The host names of one cluster's servers. A process may run several clusters, so each has a number,
/// which forms the two middle bytes of its addresses.
pub struct Names(u16);

impl Names {
    pub(crate) fn new() -> Self {
        // Number 0 would give 127.0.0.x, and number 1 would give 127.0.1.x, which servers use as source
        // addresses.
        static NEXT: AtomicU16 = AtomicU16::new(2);
        Self(NEXT.fetch_add(1, Relaxed))
    }

    /// The address of a server's proxy. Its last byte is the server's id, from which `shim.c` tells
    /// which server is being looked up.
    pub(crate) fn address(&self, server: usize) -> Ipv4Addr {
        let [high, low] = self.0.to_be_bytes();
        Ipv4Addr::new(127, high, low, server as u8)
    }

    pub(crate) fn name(&self, server: usize) -> String {
        format!("{:#x}", self.address(server).to_bits())
    }

    /// Makes this process's look-ups of a server's name hang, or lets them go on.
    pub fn set_silent(&self, server: usize, is_silent: bool) {
        let (mut silent, name) = (SILENT.lock(), self.name(server));
        silent.retain(|other| *other != name);
        silent.extend(is_silent.then_some(name));
        CHANGED.notify_all();
    }
}

type LookUp = unsafe extern "C" fn(
    *const c_char,
    *const c_char,
    *const libc::addrinfo,
    *mut *mut libc::addrinfo,
) -> c_int;

/// Replaces the C library's `getaddrinfo`. It hangs while the name is silenced, and otherwise calls the
/// real one.
///
/// # Safety
///
/// The arguments must be valid for the C library's function.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    host: *const c_char,
    service: *const c_char,
    hints: *const libc::addrinfo,
    found: *mut *mut libc::addrinfo,
) -> c_int {
    // SAFETY: the caller passes a C string or null.
    let name = (!host.is_null()).then(|| unsafe { CStr::from_ptr(host) }.to_string_lossy());
    let is_silent =
        |silent: &mut Vec<String>| silent.iter().any(|one| Some(&**one) == name.as_deref());
    let until = Instant::now() + GIVE_UP_AFTER;
    if CHANGED.wait_while_until(&mut SILENT.lock(), is_silent, until).timed_out() {
        return libc::EAI_AGAIN;
    }
    // SAFETY: the C library defines this symbol with this type, and the arguments are the caller's.
    unsafe {
        let real = libc::dlsym(libc::RTLD_NEXT, c"getaddrinfo".as_ptr());
        std::mem::transmute::<*mut libc::c_void, LookUp>(real)(host, service, hints, found)
    }
}
