//! Keeps the [order of an ingest's files](super::order) in the catalog.
//!
//! The order is split into pages of one bookmark each. A page has a random number, names the page before
//! it, and never changes. The ingest's progress names the last page. A run that has another order first
//! stores the pages that differ, and then its first write of records switches to them. So the progress
//! always names the order in which its records were read, however many copies of the command run.
//!
//! A page that the progress has stopped using is never used again, so any run may delete it. Nor is one
//! that was stored before the progress moved without it, so a run that switches orders also deletes what
//! killed runs have left.

use std::collections::HashSet;
use std::time::Instant;

use anyhow::{Context, Result};
use shoal_client::{Bookmark, Call, Error, Write};
use shoal_protocol::bookmarks::{PARENT, Parent, files_of};
use shoal_types::GraphId;

use super::feed::Feed;
use super::order::Order;
use super::progress::Progress;
use crate::patience::{is_passing, patiently};

/// The size of a bookmark.
const BOOKMARK_BYTES: usize = 256;
/// How much of the order a page holds, after the number of the page before it.
const PAGE_BYTES: usize = BOOKMARK_BYTES - size_of::<u64>();

/// An order that is in the catalog.
#[derive(Clone, Default)]
pub struct Saved {
    /// Each page's number and its piece of the order.
    pages: Vec<(u64, Vec<u8>)>,
    /// Earlier releases saved shorter tags, in pages that were numbered from 0 and named by nothing.
    old_pages: Vec<Vec<u8>>,
}

impl Saved {
    /// The number of the last page, or 0 if there is none.
    pub fn last_page(&self) -> u64 {
        self.pages.last().map_or(0, |page| page.0)
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.pages.iter().flat_map(|page| &page.1).copied().collect()
    }

    pub fn order(&self) -> Result<Order> {
        match self.old_pages.is_empty() {
            true => Order::decode(&self.bytes()),
            false => Ok(Order::decode_short(&self.old_pages.concat())),
        }
    }
}

impl Feed {
    /// The progress, and the order that it names.
    pub fn load(&self) -> Result<(Progress, Saved)> {
        self.load_of(None)
    }

    /// The order of this input in the graph that this one is a copy of, if more than so many `records` are written there.
    pub fn parents_order(&self, records: u64) -> Result<Order> {
        let Some(Parent(parent, _)) = Parent::decode(&self.bookmark(PARENT)?) else {
            return Ok(Order::default());
        };
        let read = || match self.progress_of(Some(parent))?.records > records {
            true => self.load_of(Some(parent))?.1.order(),
            false => Ok(Order::default()),
        };
        read().or_else(|error: anyhow::Error| match error.downcast_ref() {
            // The cluster does not have that graph.
            Some(Error::InvalidArgument(_)) => Ok(Order::default()),
            _ => Err(error),
        })
    }

    fn load_of(&self, graph: Option<GraphId>) -> Result<(Progress, Saved)> {
        loop {
            let (progress, mut saved) = (self.progress_of(graph)?, Saved::default());
            let mut number = progress.last_page;
            while number != 0 {
                let page = self.bookmark_of(graph, &self.page_name(number))?;
                let Some((before, piece)) = page.split_first_chunk() else { break };
                saved.pages.push((number, piece.to_vec()));
                number = u64::from_le_bytes(*before);
            }
            saved.pages.reverse();
            while progress.last_page == 0
                && saved.old_pages.last().is_none_or(|it| it.len() == BOOKMARK_BYTES)
            {
                let page = self.bookmark_of(graph, &self.old_page_name(saved.old_pages.len()))?;
                if page.is_empty() {
                    break;
                }
                saved.old_pages.push(page);
            }
            // If another run has switched orders meanwhile, it may have deleted some of those pages.
            if self.progress_of(graph)?.last_page == progress.last_page {
                // An order that has lost a page is of no use, and must not be built upon.
                return Ok((progress, if number == 0 { saved } else { Saved::default() }));
            }
        }
    }

    /// Stores an order without switching to it. It shares the first pages of `present` that it can.
    pub fn store(&self, order: &[u8], present: &Saved) -> Result<Saved> {
        let mut pieces = order.chunks(PAGE_BYTES).peekable();
        let shared = present.pages.iter().take_while(|it| pieces.next_if_eq(&&it.1[..]).is_some());
        let mut new = Saved { pages: shared.cloned().collect(), ..Saved::default() };
        for piece in pieces {
            let number = rand::random::<u64>().max(1);
            let page = [&new.last_page().to_le_bytes(), piece].concat();
            if let Err(error) = self.set(&self.page_name(number), &page) {
                // If the catalog is full, the pages so far would keep it full for good.
                if matches!(error.downcast_ref(), Some(Error::InvalidArgument(_))) {
                    self.discard(&new, present)?;
                }
                return Err(error);
            }
            new.pages.push((number, piece.to_vec()));
        }
        Ok(new)
    }

    /// Deletes the pages of `other` that the `present` order does not use.
    pub fn discard(&self, other: &Saved, present: &Saved) -> Result<()> {
        self.pages_beyond(other, present).iter().try_for_each(|name| self.set(name, &[]))
    }

    fn pages_beyond(&self, other: &Saved, present: &Saved) -> Vec<String> {
        let shared = other.pages.iter().zip(&present.pages).take_while(|(a, b)| a.0 == b.0).count();
        let pages = other.pages[shared..].iter().map(|page| self.page_name(page.0));
        let old_pages = 0..if present.old_pages.is_empty() { other.old_pages.len() } else { 0 };
        pages.chain(old_pages.rev().map(|page| self.old_page_name(page))).collect()
    }

    /// The names of all the pages of this input that are in the catalog, in use or not.
    pub fn list_pages(&self) -> Result<Vec<String>> {
        let (_, all) = patiently(self.patience, || self.client.bookmarks(&Call::default()))?;
        let prefix = self.prefix();
        Ok(all.into_keys().filter(|name| name.starts_with(&prefix)).collect())
    }

    /// Deletes the pages that were `listed` before the progress switched to `present`, unless it uses them.
    pub fn sweep(&self, listed: &[String], present: &Saved) -> Result<()> {
        let used: HashSet<_> = present.pages.iter().map(|page| self.page_name(page.0)).collect();
        listed.iter().filter(|&name| !used.contains(name)).try_for_each(|name| self.set(name, &[]))
    }

    fn set(&self, name: &str, to: &[u8]) -> Result<()> {
        let (mut from, began) = (self.bookmark(name)?, Instant::now());
        while from != to {
            let bookmark = Bookmark { name, from: &from, to };
            let sent = self.client.write_and_move(&Write::default(), &bookmark, &Call::default());
            let Err(error) = sent else { break };
            let found = self.bookmark(name)?;
            if found == from && !is_passing(&error, began, self.patience) {
                return Err(error).context("cannot save the order of the files");
            }
            from = found;
        }
        Ok(())
    }

    fn page_name(&self, number: u64) -> String {
        format!("{}part {number:016x}", self.prefix())
    }

    fn old_page_name(&self, page: usize) -> String {
        format!("{}page {page}", self.prefix())
    }

    fn prefix(&self) -> String {
        files_of(&self.name)
    }
}
