//! Closes descriptors that may block in closing, on threads that do nothing else.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

const MAX_THREADS: usize = 64;

#[derive(Clone, Default)]
pub struct Closer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    waiting: VecDeque<Box<dyn Send>>,
    threads: usize,
}

impl Closer {
    pub fn close(&self, descriptors: impl Send + 'static) {
        self.0.lock().waiting.push_back(Box::new(descriptors));
        self.add_thread();
    }

    /// Starts a thread for what is waiting. If the process can start none just now, that stays open
    /// until this is called again.
    pub fn add_thread(&self) {
        let mut state = self.0.lock();
        if !state.waiting.is_empty() && state.threads < MAX_THREADS {
            let (closer, thread) = (self.clone(), std::thread::Builder::new());
            let started = thread.name("shoal-closer".into()).spawn(move || closer.work());
            state.threads += usize::from(started.is_ok());
        }
    }

    /// Whether there is more to close than the threads can take.
    pub fn is_jammed(&self) -> bool {
        let state = self.0.lock();
        state.threads + state.waiting.len() >= MAX_THREADS
    }

    pub fn is_idle(&self) -> bool {
        let state = self.0.lock();
        state.threads == 0 && state.waiting.is_empty()
    }

    fn work(&self) {
        let mut state = self.0.lock();
        while let Some(descriptors) = state.waiting.pop_front() {
            parking_lot::MutexGuard::unlocked(&mut state, || drop(descriptors));
        }
        state.threads -= 1;
    }
}
