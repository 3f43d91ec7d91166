//! Divides a worker's memory limit among the tasks that it runs at once.

use serde::{Deserialize, Serialize};

/// The memory for the program itself, and for whatever does not grow with the graph.
pub(crate) const FIXED_BYTES: u64 = 96 << 20;
/// The least size of a task's buffer. A task takes as much again for decoding, fetching and sending.
const MIN_BUFFER_BYTES: u64 = 16 << 20;
/// More threads than this would fill buffers faster than one can empty them.
const MAX_BUFFERS: u64 = 4;

/// The memory that the tasks of one stage need.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Need {
    /// What each task must hold.
    pub table_bytes: u64,
    /// The buffer with which a task is fastest. With less, it sorts on disk or writes smaller frames.
    pub buffer_bytes: u64,
    /// What the one task that has the longest list takes besides.
    pub hub_bytes: u64,
}

impl Need {
    /// The least memory with which the stage can run, besides [`FIXED_BYTES`].
    pub fn least_bytes(self) -> u64 {
        self.table_bytes + 2 * MIN_BUFFER_BYTES
    }

    /// Divides the memory among so many `tasks`. A worker that `fetches` from others runs two for each core, so
    /// that one can compute while the other waits for its input.
    pub fn divide(self, memory_bytes: u64, tasks: usize, fetches: bool) -> Share {
        // The allocator keeps what a task has freed for some seconds.
        let spare = memory_bytes.saturating_sub(FIXED_BYTES + self.hub_bytes) / 4 * 3;
        let (held, wish) =
            (self.table_bytes + MIN_BUFFER_BYTES, self.buffer_bytes.max(MIN_BUFFER_BYTES));
        let threads = rayon::current_num_threads() as u64 * if fetches { 2 } else { 1 };
        let tasks = (spare / (held + wish)).clamp(1, threads.min(tasks.max(1) as u64));
        let buffer_bytes = (spare / tasks).saturating_sub(held).max(MIN_BUFFER_BYTES);
        let buffers = (buffer_bytes / wish).clamp(1, (threads / tasks).min(MAX_BUFFERS));
        Share {
            tasks: tasks as usize,
            buffer_bytes: buffer_bytes as usize,
            buffers: buffers as usize,
        }
    }
}

/// What a worker gives to the tasks of a stage.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    /// How many run at once.
    pub tasks: usize,
    /// See the fields of [`Task`](crate::task::Task).
    pub buffer_bytes: usize,
    pub buffers: usize,
}
