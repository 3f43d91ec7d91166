//! Records of one kind, sorted by time in a scratch file, and the merge of many such streams.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use anyhow::Result;
use shoal_client::Time;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::ingest::input::{NO_HINT, Record};
use crate::ingest::scratch::{Cursor, Items, Scratch};
use crate::ingest::target::Target;

/// Marks a first row that is left out if a slower feed creates its node sooner.
pub const ONLY_CREATES: i64 = -1;

/// A row or an edge in a scratch file. Its values follow. [`Time::MIN`] stands for no time.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Head {
    /// What the file is sorted by.
    pub key: i64,
    pub known_at: Time,
    /// An edge's time, or a row's `row_time`.
    pub time: Time,
    /// An edge's ends, or a row's node twice.
    pub nodes: [i64; 2],
    /// An edge's id. For a node's first row it is 0 or [`ONLY_CREATES`], and for any other 1.
    pub mark: i64,
}

impl Head {
    /// A row that has no values and no `row_time`. It only names its node at a time.
    pub fn mention(node: i64, known_at: Time) -> Self {
        Self { known_at, time: Time::MIN, nodes: [node; 2], ..Self::default() }
    }

    /// The cursor's present item.
    pub fn at<'a>(cursor: &'a Cursor) -> Option<(Self, &'a [u8])> {
        Self::read_from_prefix(cursor.item()?).ok()
    }

    pub fn row(self, values: Box<[u8]>, target: &Arc<Target>) -> Record {
        Record::Row {
            id: self.nodes[0],
            x: values,
            time: given(self.time),
            known_at: given(self.known_at),
            near: NO_HINT,
            is_first: false,
            only_creates: self.mark == ONLY_CREATES,
            last_active: None,
            is_reminder: false,
            brought_at: None,
            target: Some(target.clone()),
        }
    }
}

pub fn given(time: Time) -> Option<Time> {
    (time > Time::MIN).then_some(time)
}

/// Passes on the records that an item stands for.
type Decoder = Box<dyn FnMut(Head, &[u8], &mut dyn FnMut(Record)) + Send>;

pub struct StreamWriter {
    scratch: Scratch,
    latest: Time,
}

pub struct Stream {
    items: Items,
    decode: Decoder,
    pub latest: Time,
}

impl StreamWriter {
    pub fn new(value_bytes: usize) -> Result<Self> {
        Ok(Self { scratch: Scratch::new(size_of::<Head>() + value_bytes)?, latest: Time::MIN })
    }

    pub fn add(&mut self, head: Head, values: &[u8]) {
        self.latest = self.latest.max(head.known_at);
        self.scratch.add(&[Head { key: head.known_at, ..head }.as_bytes(), values], false);
    }

    pub fn finish(
        self,
        decode: impl FnMut(Head, &[u8], &mut dyn FnMut(Record)) + Send + 'static,
    ) -> Result<Stream> {
        Ok(Stream { items: self.scratch.finish()?, decode: Box::new(decode), latest: self.latest })
    }
}

/// Passes on all the records in order of time. Those of one time come in the order of their streams.
pub fn merge(streams: Vec<Stream>, mut each: impl FnMut(Record)) -> Result<()> {
    let (items, mut decoders): (Vec<_>, Vec<_>) =
        streams.into_iter().map(|it| (it.items, it.decode)).unzip();
    let mut cursors = items.iter().map(Items::cursor).collect::<Result<Vec<_>>>()?;
    let turn = |(at, cursor): (usize, &Cursor)| Some(Reverse((cursor.integer(0)?, at)));
    let mut turns = BinaryHeap::from_iter(cursors.iter().enumerate().filter_map(turn));
    while let Some(Reverse((_, at))) = turns.pop() {
        let (head, values) = Head::at(&cursors[at]).expect("only a stream with an item has a turn");
        decoders[at](head, values, &mut each);
        cursors[at].advance()?;
        turns.extend(turn((at, &cursors[at])));
    }
    Ok(())
}
