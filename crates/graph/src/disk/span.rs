//! Puts a part of a file together from copies that may all be damaged.
//!
//! Each [page](super::pages) is taken from any copy in which it matches any copy's checksum. If none has it
//! right, each bit is taken from two of three copies, and then [parity](super::parity) is tried.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::entry::FileEntry;
use super::pages::{self, Checksum, PAGE_BYTES};
use super::parity;

const PAGE: u64 = PAGE_BYTES as u64;
/// A read that fails can take seconds, so no more than this many pages of a span are tried in vain.
const MOST_FAILED_READS: usize = 16;

/// What one replica has of some pages of a file. Any of it may be wrong, or may end early.
#[derive(Clone, Default)]
pub struct Pages {
    /// The pages, end to end.
    pub bytes: Vec<u8>,
    /// Their checksums.
    pub checksums: Vec<u8>,
}

/// The copies that have been gathered of up to [`Span::BYTES`] of a file. Its pages are numbered from zero.
pub struct Span {
    file: FileEntry,
    offset: u64,
    /// Each copy has the number of its first page.
    copies: Vec<(usize, Pages)>,
    /// For each page, the copy in which it has matched its checksum.
    proven: Vec<Option<usize>>,
}

impl Span {
    /// The size of every span of a file but the last.
    pub const BYTES: u64 = parity::SPAN_BYTES as u64;

    /// The span that has the byte at `offset`, with no copy yet.
    pub fn at(file: &FileEntry, offset: u64) -> Self {
        let offset = offset - offset % Self::BYTES;
        let pages = file.bytes.saturating_sub(offset).min(Self::BYTES).div_ceil(PAGE);
        Self { file: file.clone(), offset, copies: Vec::new(), proven: vec![None; pages as usize] }
    }

    /// The pages from the first to the last that is not known to be right, if there are any.
    pub fn lacking(&self) -> Option<Range<usize>> {
        let pages = || self.proven.iter();
        Some(pages().position(Option::is_none)?..pages().rposition(Option::is_none)? + 1)
    }

    /// Adds a copy that begins with the page `first`.
    pub fn add(&mut self, first: usize, pages: Pages) {
        self.copies.push((first, pages));
        for page in self.lacking().unwrap_or_default() {
            let is_right = |&copy: &usize| {
                let number = self.offset / PAGE + page as u64;
                let found = self.page(copy, page).map(|it| pages::checksum(it, number, &self.file));
                self.checksums(page).any(|stored| Some(stored) == found)
            };
            self.proven[page] = self.proven[page].or_else(|| (0..self.copies.len()).find(is_right));
        }
    }

    /// Adds what can be read of the copy in a folder, mended with its parity. Blocks.
    pub fn add_folder(&mut self, dir: &Path) {
        if self.lacking().is_none() {
            return;
        }
        let (first, size) = (self.offset / PAGE, size_of::<Checksum>());
        let checksums = pages::path(dir, &self.file);
        let checksums =
            read_what_is_left(&checksums, first * size as u64, self.proven.len() * size);
        let turn = super::precedence::give_way();
        let bytes = read_what_is_left(&dir.join(&self.file.name), self.offset, self.length());
        drop(turn);
        self.add(0, Pages { bytes, checksums });
        if self.lacking().is_some() {
            let (_, mut own) = self.copies.pop().expect("it was just added");
            self.proven.iter_mut().for_each(|it| *it = it.filter(|&copy| copy < self.copies.len()));
            self.mend(&mut own.bytes, dir);
            self.add(0, own);
        }
    }

    /// Mends what no copy has right with the parity in a folder, which may succeed now that the other
    /// pages are known. Blocks.
    pub fn add_parity(&mut self, dir: &Path) {
        if self.lacking().is_some() {
            let mut bytes = self.best(0..self.proven.len()).bytes;
            self.mend(&mut bytes, dir);
            self.add(0, Pages { bytes, checksums: Vec::new() });
        }
    }

    /// The likeliest contents of some pages.
    pub fn best(&self, pages: Range<usize>) -> Pages {
        let mut best = Pages::default();
        for (at, page) in (pages.start..pages.end.min(self.proven.len())).enumerate() {
            let copies = self.proven[page].map_or(0..self.copies.len(), |it| it..it + 1);
            let copies = Vec::from_iter(copies.filter_map(|copy| self.page(copy, page)));
            if !copies.is_empty() {
                best.bytes.resize(at * PAGE_BYTES, 0);
            }
            match copies[..] {
                [] => {}
                [.., a, b, c] => {
                    best.bytes.extend(a.iter().zip(b).zip(c).map(|((a, b), c)| a & b | c & (a | b)))
                }
                [.., last] => best.bytes.extend_from_slice(last),
            }
            let number = self.offset / PAGE + page as u64;
            best.checksums.extend(match self.proven[page] {
                Some(_) => pages::checksum(copies[0], number, &self.file),
                None => self.checksums(page).next().unwrap_or_default(),
            });
        }
        best
    }

    /// The span's bytes, or the offset in the file of a page that no copy has right.
    ///
    /// Where a page's checksum is itself in doubt, this is only a guess. So the bytes can be trusted only
    /// once the whole file has been [verified](FileEntry::verify).
    pub fn finish(mut self) -> Result<Vec<u8>, u64> {
        let all = 0..self.proven.len();
        if self.lacking().is_some() {
            self.add(0, Pages { bytes: self.best(all.clone()).bytes, checksums: Vec::new() });
        }
        let is_lost = |&page: &usize| {
            let stored = Vec::from_iter(self.checksums(page).filter(|&it| it != [0; 4]));
            let is_certain = (1..stored.len()).any(|at| stored[..at].contains(&stored[at]));
            let is_absent = (0..self.copies.len()).all(|copy| self.page(copy, page).is_none());
            self.proven[page].is_none() && (is_certain || is_absent)
        };
        match (all.clone().find(is_lost), self.lacking()) {
            (Some(page), _) => Err(self.offset + page as u64 * PAGE),
            (None, Some(_)) => Ok(self.copies.pop().expect("the guess was just added").1.bytes),
            (None, None) => Ok(self.best(all).bytes),
        }
    }

    fn length(&self) -> usize {
        self.file.bytes.saturating_sub(self.offset).min(Self::BYTES) as usize
    }

    fn page(&self, copy: usize, page: usize) -> Option<&[u8]> {
        let (first, pages) = &self.copies[copy];
        let rest = pages.bytes.get(page.checked_sub(*first)? * PAGE_BYTES..)?;
        rest.get(..PAGE_BYTES.min(self.length() - page * PAGE_BYTES))
    }

    fn checksums(&self, page: usize) -> impl Iterator<Item = Checksum> {
        self.copies.iter().filter_map(move |(first, pages)| {
            pages.checksums.as_chunks().0.get(page.checked_sub(*first)?).copied()
        })
    }

    /// Mends a copy of the whole span. One that ends early is lengthened only if that makes it whole.
    fn mend(&self, bytes: &mut Vec<u8>, dir: &Path) {
        let (held, (offset, length)) = (bytes.len(), parity::of_span(self.offset, self.length()));
        let mut parity = read_what_is_left(&parity::path(dir, &self.file.name), offset, length);
        parity.resize(length, 0);
        bytes.resize(self.length(), 0);
        if !parity::mend(bytes, &mut parity) {
            bytes.truncate(held);
        }
    }
}

/// Reads up to `length` bytes of a file, as far as the last page that can be read. Earlier ones that cannot
/// are zeros. No error is reported, since the caller believes only checksums.
fn read_what_is_left(path: &Path, offset: u64, length: usize) -> Vec<u8> {
    let Ok(file) = File::open(path) else { return Vec::new() };
    let mut bytes = vec![0; length];
    if file.read_exact_at(&mut bytes, offset).is_err() {
        let (mut end, mut failures) = (0, 0);
        for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
            match file.read_at(page, offset + at as u64) {
                Ok(read @ 1..) => end = at + read,
                Err(_) if failures < MOST_FAILED_READS => failures += 1,
                _ => break,
            }
        }
        bytes.truncate(end);
    }
    bytes
}
