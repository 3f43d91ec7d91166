//! A row of zeros that takes no memory, however wide it is and however many groups have one.

use std::ops::Deref;
use std::sync::Arc;

use memmap2::{Mmap, MmapMut};
use parking_lot::Mutex;

/// The widest that has been needed. The kernel backs memory that is never written with one shared page.
static WIDEST: Mutex<Option<Arc<Mmap>>> = Mutex::new(None);

#[derive(Clone)]
pub(crate) struct Zeros {
    memory: Arc<Mmap>,
    len: usize,
}

impl Zeros {
    pub fn new(len: usize) -> std::io::Result<Self> {
        let mut widest = WIDEST.lock();
        let memory = match widest.clone().filter(|it| it.len() >= len) {
            Some(memory) => memory,
            None => {
                let memory = MmapMut::map_anon(len.next_power_of_two())?.make_read_only()?;
                widest.insert(Arc::new(memory)).clone()
            }
        };
        Ok(Self { memory, len })
    }
}

impl Deref for Zeros {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[..self.len]
    }
}
