//! Sorts items of one width in `TMPDIR`, by the integer that each begins with, and reads them back one by one.

use std::io;

use anyhow::{Context, Result};

use crate::sort::{BUFFER_BYTES, Sorted, Sorter};

pub struct Scratch {
    sorter: Sorter,
    width: usize,
    /// The items that lead among those with their key, and the others.
    runs: [Vec<u8>; 2],
    /// The first failure, which `finish` reports.
    added: io::Result<()>,
}

fn failed() -> String {
    let folder = std::env::temp_dir();
    format!("cannot sort the records in {}: set TMPDIR to a folder with room", folder.display())
}

impl Scratch {
    pub fn new(width: usize) -> Result<Self> {
        let sorter =
            Sorter::new(&std::env::temp_dir(), width, BUFFER_BYTES).with_context(failed)?;
        Ok(Self { sorter: sorter.for_one_share(), width, runs: Default::default(), added: Ok(()) })
    }

    /// Adds the item that is made of these parts. Ties keep their order, but an item that `leads` comes first.
    pub fn add(&mut self, parts: &[&[u8]], leads: bool) {
        let run = &mut self.runs[usize::from(!leads)];
        parts.iter().for_each(|part| run.extend_from_slice(part));
        if self.runs.iter().map(Vec::len).sum::<usize>() >= BUFFER_BYTES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        for (source, run) in (0..).zip(&mut self.runs) {
            if self.added.is_ok() && !run.is_empty() {
                self.added = self.sorter.add_run(source, run);
            }
            run.clear();
        }
    }

    pub fn finish(mut self) -> Result<Items> {
        self.flush();
        self.added.with_context(failed)?;
        Ok(Items { sorted: self.sorter.finish(1), width: self.width })
    }
}

pub struct Items {
    sorted: Sorted,
    width: usize,
}

impl Items {
    pub fn cursor(&self) -> Result<Cursor<'_>> {
        let mut pages = Box::new(self.sorted.share(0)?);
        let page = pages.next().transpose()?.unwrap_or_default();
        Ok(Cursor { pages, page, at: 0, width: self.width })
    }
}

pub struct Cursor<'a> {
    pages: Box<dyn Iterator<Item = io::Result<Vec<u8>>> + 'a>,
    page: Vec<u8>,
    at: usize,
    width: usize,
}

impl Cursor<'_> {
    pub fn item(&self) -> Option<&[u8]> {
        self.page.get(self.at..self.at + self.width)
    }

    /// The integer at this position in the present item. The first is its key.
    pub fn integer(&self, position: usize) -> Option<i64> {
        Some(i64::from_le_bytes(self.item()?.as_chunks().0[position]))
    }

    pub fn advance(&mut self) -> Result<()> {
        self.at += self.width;
        if self.at == self.page.len() {
            (self.page, self.at) = (self.pages.next().transpose()?.unwrap_or_default(), 0);
        }
        Ok(())
    }
}
