//! State that cannot be carried across a `fork`: sockets, threads and locks.
//!
//! A child finds that the state which it inherited belongs to another process, and starts afresh.
//! It never drops that state: the runtime's threads are gone, and any lock may be held for ever.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arc_swap::ArcSwap;

/// Sets up now the globals that a first call would set up. Otherwise, if another thread forked just
/// then, the child would wait for ever for that to finish.
pub fn prepare_for_forks() {
    shoal_memory::handle_forks();
    shoal_protocol::version::Versions::own();
    foldhash::fast::RandomState::default();
}

/// A process's id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pid(u32);

impl Pid {
    pub fn current() -> Self {
        Self(std::process::id())
    }
}

/// A value of which each process has its own.
pub struct PerProcess<T>(ArcSwap<(Pid, Arc<T>)>);

impl<T: Default> Default for PerProcess<T> {
    fn default() -> Self {
        Self(ArcSwap::from_pointee((Pid::current(), Arc::default())))
    }
}

impl<T: Default> PerProcess<T> {
    /// The value of whichever process asks.
    pub fn get(&self) -> Arc<T> {
        loop {
            let owned = self.0.load_full();
            if owned.0 == Pid::current() {
                return Arc::clone(&owned.1);
            }
            self.0.compare_and_swap(&owned, Arc::new((Pid::current(), Arc::default())));
            std::mem::forget(owned);
        }
    }
}

impl<T> Drop for PerProcess<T> {
    fn drop(&mut self) {
        let owned = self.0.load_full();
        if owned.0 != Pid::current() {
            std::mem::forget(owned);
        }
    }
}

/// Locks a mutex and ignores poisoning. Use it only for state that stays valid after a panic, such as
/// estimates and pools of idle buffers.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
