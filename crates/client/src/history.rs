//! Keeping a client within the one history that it connected to.
//!
//! The client sends with every call a *mark* of the newest epoch that it has seen: the epoch, its
//! history, and the catalog leader that committed it. Each server has the graph's *lineage*, which says
//! which leader committed each epoch. If the two disagree, the server refuses the call, and the client
//! ignores what that server says about the cluster. [`shoal_protocol::history`] has the details.

use arc_swap::ArcSwap;
use shoal_protocol::history::{HistoryId, Mark};
use shoal_protocol::{ClusterMap, Error};
use shoal_types::Epoch;

use crate::options::Options;
use crate::read::Wanted;
use crate::{Call, Client};

impl Client {
    /// The mark of an epoch that an earlier leader committed, if this client knows which one did. Unlike a
    /// later mark, it can be checked for as long as its epoch can be read.
    pub fn mark_of(&self, epoch: Epoch) -> Option<Mark> {
        let lineage = &self.cluster.map.load().lineage;
        // The map may be out of date, so it does not show where its last branch ends.
        lineage.branch_of(epoch).filter(|&it| it != lineage.last()).map(|_| lineage.mark(epoch))
    }

    /// As [`Client::advance_to`], for an epoch that a server has vouched for with this mark.
    pub fn advance_to_mark(&self, mark: Mark) -> Result<(), Error> {
        if mark.epoch > self.mark().epoch {
            self.check_history(mark.history)?;
            self.cluster.seen.note(mark);
        }
        self.advance_to(mark.epoch);
        Ok(())
    }

    /// Fails unless the graph still has the epoch of a [`Client::mark`] that was saved, with the same
    /// content. Unlike [`Client::check_history`], this notices a restore that the servers could not, as
    /// from images of their disks.
    pub fn check_mark(&self, saved: Mark, call: &Call) -> Result<(), Error> {
        self.check_history(saved.history)?;
        let deadline = self.deadline(call);
        // A read of an epoch also brings the client's lineage up to that epoch.
        let reach = |epoch| self.reader_until(deadline).probe(Wanted::Newest(epoch));
        let mut newest = reach(self.mark().epoch)?.epoch;
        // Replicas may lag, so only the catalog can say that an epoch does not exist.
        if newest < saved.epoch && saved.epoch <= self.cluster.resolve(None, deadline)? {
            newest = reach(saved.epoch)?.epoch;
        }
        self.cluster.map.load().lineage.check_saved(saved, newest)
    }
}

/// The newest epoch that a connection has seen.
pub struct Seen(ArcSwap<Mark>);

impl Seen {
    /// Makes the state of a new connection, which has seen the newest epoch of its first map. So a server
    /// that has gone on from an old disk refuses even its first read.
    pub fn new(map: &ClusterMap, options: &Options) -> Result<Self, Error> {
        match options.mark.unwrap_or(map.lineage.mark(map.newest.max(Epoch::IMPORT))) {
            mark if map.lineage.contradicts(mark) => Err(Error::other_history()),
            mark => Ok(Self(ArcSwap::from_pointee(mark))),
        }
    }

    pub fn mark(&self) -> Mark {
        **self.0.load()
    }

    /// Remembers the mark, if it is the newest so far.
    pub fn note(&self, mark: Mark) {
        if mark.epoch > self.mark().epoch {
            self.0.rcu(|seen| if mark.epoch > seen.epoch { mark } else { **seen });
        }
    }
}

/// Fails unless the history that the user has `given` is the `present` one.
pub fn check(given: HistoryId, present: HistoryId) -> Result<(), Error> {
    if given == present {
        return Ok(());
    }
    Err(Error::OtherHistory(format!(
        "history {given} was asked for, but this graph's is {present}: it is another graph, or was \
         restored from a copy or imported again, so epochs of {given} mean nothing in it"
    )))
}
