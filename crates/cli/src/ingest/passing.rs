//! Proves that an ingest into a copy has written the very records that the graph's parent has, and more.
//!
//! A bookmark holds only the digest of all its records. So the ingest remembers the digest after each of its latest
//! records, and watches its bookmark in the parent. When it has passed that one's count with the same digest, it
//! notes so in [another bookmark](passed), which a swap accepts as proof.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_client::{Bookmark, Call, Client, Error, Write};
use shoal_protocol::bookmarks::{PARENT, Parent, ingested_records, passed};
use shoal_types::GraphId;

/// For how many records the digests are kept. The parent's feed may be this far behind.
const KEPT: usize = 1 << 22;
/// The time between two looks at the parent.
const POLL: Duration = Duration::from_millis(500);

/// The digest of an input after each of some consecutive records.
#[derive(Default)]
pub struct Trail {
    /// The number of records that the last digest covers.
    end: u64,
    digests: VecDeque<u64>,
    /// The count and the digest that the parent had last, and whether the input has had those.
    wanted: (u64, u64),
    is_found: bool,
}

impl Trail {
    pub fn push(&mut self, records: u64, digest: u64) {
        if records != self.end + 1 {
            self.digests.clear();
        } else if self.digests.len() == KEPT {
            self.digests.pop_front();
        }
        self.digests.push_back(digest);
        (self.end, self.is_found) = (records, self.is_found || (records, digest) == self.wanted);
    }

    fn has_passed(&mut self, wanted @ (records, digest): (u64, u64)) -> bool {
        let kept =
            self.end.checked_sub(records).and_then(|it| self.digests.iter().nth_back(it as usize));
        self.is_found = (self.is_found && wanted == self.wanted) || kept == Some(&digest);
        self.wanted = wanted;
        self.is_found && records < self.end
    }
}

pub struct Passing {
    client: Client,
    name: String,
    parent: GraphId,
    /// It has only records that are known to be in the graph.
    written: Mutex<Trail>,
}

impl Passing {
    /// Begins to watch the ingest of this name in the graph's parent, if the cluster has that.
    pub fn watch(client: &Client, name: &str) -> Result<Option<Arc<Self>>, Error> {
        let parent = Parent::decode(&client.bookmark(PARENT, &Call::default())?);
        let Some(Parent(parent, _)) = parent else { return Ok(None) };
        let (client, name, written) = (client.clone(), name.to_owned(), Mutex::default());
        let passing = Arc::new(Self { client, name, parent, written });
        if !passing.look()? {
            return Ok(None);
        }
        let watched = passing.clone();
        // After an error the next look tries again. Until one succeeds, a swap is refused.
        std::thread::spawn(move || {
            while !matches!(watched.look(), Ok(false)) {
                std::thread::sleep(POLL);
            }
        });
        Ok(Some(passing))
    }

    /// An empty trail, for records that may prove to be written.
    pub fn trail(&self) -> Trail {
        Trail { wanted: self.written.lock().wanted, ..Trail::default() }
    }

    /// Adds records that are in the graph.
    pub fn add(&self, trail: &Trail) {
        let (mut written, first) =
            (self.written.lock(), trail.end + 1 - trail.digests.len() as u64);
        let end = written.end;
        let new = (first..).zip(&trail.digests).filter(|it| it.0 > end);
        new.for_each(|(records, &digest)| written.push(records, digest));
        written.is_found |= trail.is_found && trail.wanted == written.wanted;
    }

    /// Notes it if the ingest has passed its parent. Returns whether the cluster still has that.
    pub fn look(&self) -> Result<bool, Error> {
        let (name, call) = (&passed(&self.name), &Call::default());
        let to = &match self.client.bookmark_of(Some(self.parent), &self.name, call) {
            Err(Error::InvalidArgument(_)) => return Ok(false),
            read => read?,
        };
        if ingested_records(to).is_some_and(|it| self.written.lock().has_passed(it)) {
            let from = &self.client.bookmark(name, call)?;
            if from != to {
                match self.client.write_and_move(
                    &Write::default(),
                    &Bookmark { name, from, to },
                    call,
                ) {
                    // Another look was sooner, or the graph has been swapped out.
                    Ok(_) | Err(Error::InvalidArgument(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(true)
    }
}
