//! What a client cannot carry across a `fork`: sockets, threads and locks.
//!
//! A child finds that the state which it inherited belongs to another process, and starts afresh.
//! It never drops that state: the runtime's threads are gone, and any lock may be held for ever.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arc_swap::ArcSwap;

use crate::admission::Admission;
use crate::buffer::Pool;
use crate::caching::Caching;
use crate::control::Control;
use crate::convoy::Convoy;
use crate::health::Health;
use crate::read::{Doors, Lane};

/// A process's id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pid(u32);

impl Pid {
    pub fn current() -> Self {
        Self(std::process::id())
    }
}

/// One process's share of a client.
pub struct Process {
    pid: Pid,
    /// Lanes that no call is using.
    pub lanes: Mutex<Vec<Lane>>,
    pub health: Mutex<Health>,
    pub admission: Admission,
    pub buffers: Arc<Pool>,
    pub caching: Caching,
    pub doors: Doors,
    pub control: Control,
    pub convoy: Mutex<Convoy>,
}

impl Default for Process {
    fn default() -> Self {
        Self {
            pid: Pid::current(),
            lanes: Mutex::default(),
            health: Mutex::default(),
            admission: Admission::default(),
            buffers: Arc::default(),
            caching: Caching::default(),
            doors: Doors::default(),
            control: Control::default(),
            convoy: Mutex::default(),
        }
    }
}

/// The [`Process`] of whichever process asks.
#[derive(Default)]
pub struct PerProcess(ArcSwap<Process>);

impl PerProcess {
    pub fn get(&self) -> Arc<Process> {
        loop {
            let process = self.0.load_full();
            if process.pid == Pid::current() {
                return process;
            }
            self.0.compare_and_swap(&process, Arc::default());
            std::mem::forget(process);
        }
    }
}

impl Drop for PerProcess {
    fn drop(&mut self) {
        let process = self.0.load_full();
        if process.pid != Pid::current() {
            std::mem::forget(process);
        }
    }
}

/// Locks state that is right after any panic: hints, and pools of things not in use.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
