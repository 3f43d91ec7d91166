//! One name's place in a graph: the bookmark that holds its progress.

use std::time::Duration;

use anyhow::{Context, Result};
use shoal_client::{Ack, Bookmark, Call, Client, Error, Source, Time, Write};
use shoal_types::GraphId;

use super::progress::Progress;
use crate::patience::patiently;

pub struct Feed {
    pub client: Client,
    pub name: String,
    pub patience: Duration,
}

impl Feed {
    /// Sends a write, which commits only if it moves the progress `from` where that is.
    pub fn send(&self, write: &Write, from: Progress, to: Progress) -> Result<Ack, Error> {
        let bookmark = Bookmark { name: &self.name, from: &from.encode(), to: &to.encode() };
        self.client.write_and_move(write, &bookmark, &Call::default())
    }

    pub fn progress(&self) -> Result<Progress> {
        self.progress_of(None)
    }

    /// The progress in this graph, or in another one of its cluster.
    pub fn progress_of(&self, graph: Option<GraphId>) -> Result<Progress> {
        let foreign = || format!("another program uses the name {:?}", self.name);
        Progress::decode(&self.bookmark_of(graph, &self.name)?).with_context(foreign)
    }

    pub fn bookmark(&self, name: &str) -> Result<Vec<u8>, Error> {
        self.bookmark_of(None, name)
    }

    pub fn bookmark_of(&self, graph: Option<GraphId>, name: &str) -> Result<Vec<u8>, Error> {
        patiently(self.patience, || self.client.bookmark_of(graph, name, &Call::default()))
    }

    pub fn clock(&self) -> Result<Time, Error> {
        let call = Call::default();
        patiently(self.patience, || self.client.catch_up(&call))?;
        patiently(self.patience, || Source::Live(self.client.clone()).clock(&call))
    }

    /// Whether the graph has declared any feeds, be this one of them or not.
    pub fn graph_has_feeds(&self) -> Result<bool, Error> {
        let writers = patiently(self.patience, || self.client.writers(&Call::default()))?;
        Ok(writers.clock.is_some_and(|it| !it.feeds.is_empty()))
    }
}
