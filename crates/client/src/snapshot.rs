//! Snapshots and pins, which read the graph at a fixed epoch.

use std::collections::BTreeMap;

use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::{Dtype, Epoch, TableId};

use crate::read::Wanted;
use crate::{Batch, Call, Client, Rows, Sample, TypedBatch, TypedSample};

/// Which epoch a snapshot reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At<'a> {
    /// The newest.
    Newest,
    /// This one, which must exist and not have expired.
    Epoch(Epoch),
    /// The one pinned under this name.
    Pin(&'a str),
}

/// The graph as one epoch held it.
#[derive(Clone)]
pub struct Snapshot {
    client: Client,
    epoch: Epoch,
}

impl Client {
    /// A snapshot. It does not keep its epoch from expiring: [`Snapshot::pin`] does.
    pub fn snapshot(&self, at: At, call: &Call) -> Result<Snapshot, Error> {
        let deadline = self.deadline(call);
        let probe = |wanted| self.reader_until(deadline).probe(wanted);
        let epoch = match at {
            At::Newest => self.hand_over(probe(Wanted::Newest(self.seen()))?)?.epoch,
            At::Pin(name) => {
                let name = checked_name("a pin's name", name)?;
                // The epoch is read, so that the client's mark covers it.
                probe(Wanted::Exactly(self.cluster.resolve(Some(name), deadline)?))?.epoch
            }
            At::Epoch(epoch) => {
                // Replicas may lag, so they can confirm only that an epoch exists. Only the catalog can
                // say that it does not.
                let mut newest = match probe(Wanted::Newest(Epoch::IMPORT)) {
                    // Servers that have stopped for another history answer only for a given epoch.
                    Err(error @ Error::Unavailable { .. }) => {
                        probe(Wanted::Exactly(epoch)).map_err(|_| error)?.epoch
                    }
                    found => found?.epoch,
                };
                if epoch > newest {
                    newest = self.cluster.resolve(None, deadline)?;
                }
                if !(Epoch::IMPORT..=newest).contains(&epoch) {
                    return Err(Error::InvalidArgument(format!(
                        "there is no epoch {epoch}: they run from {} to {newest} so far",
                        Epoch::IMPORT
                    )));
                }
                probe(Wanted::Exactly(epoch))?.epoch
            }
        };
        self.advance_to(epoch);
        Ok(Snapshot { client: self.clone(), epoch })
    }

    /// Makes every later read hold all writes that were acknowledged, to anyone, before this call.
    /// Unlike a read, it needs the catalog.
    pub fn catch_up(&self, call: &Call) -> Result<(), Error> {
        self.cluster.resolve(None, self.deadline(call)).map(|newest| self.advance_to(newest))
    }

    /// The graph's size and its pins. It covers every write that was acknowledged before this call,
    /// and so needs the catalog.
    pub fn describe(&self, call: &Call) -> Result<proto::DescribeReply, Error> {
        self.ask_to_describe(proto::DescribeRequest { skip_counts: false }, call)
    }

    /// The epoch of each pin, by its name. It needs only the catalog.
    pub fn pins(&self, call: &Call) -> Result<BTreeMap<String, u64>, Error> {
        let reply = self.ask_to_describe(proto::DescribeRequest { skip_counts: true }, call)?;
        Ok(reply.pins.into_iter().collect())
    }

    pub(crate) fn ask_to_describe(
        &self,
        request: proto::DescribeRequest,
        call: &Call,
    ) -> Result<proto::DescribeReply, Error> {
        let send = async |mut graph: GraphClient<Channel>, request| graph.describe(request).await;
        let reply = self.cluster.ask(self.deadline(call), request, send)?;
        self.advance_to(Epoch(reply.epoch));
        Ok(reply)
    }

    /// Removes a pin, if there is one of this name.
    pub fn unpin(&self, name: &str, call: &Call) -> Result<(), Error> {
        let name = checked_name("a pin's name", name)?;
        self.change_in_turn(call, |known_version, deadline| {
            let request = proto::UnpinRequest {
                name: name.clone(),
                nonce: getrandom::u64().ok(),
                known_version,
            };
            self.cluster.change_pin(deadline, &name, request, async |mut graph, request| {
                graph.unpin(request).await
            })
        })
    }
}

impl Snapshot {
    /// The epoch that this reads.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The same snapshot, reading its rows as `dtype`. See [`Client::with_dtype`].
    #[must_use]
    pub fn with_dtype(&self, dtype: Dtype) -> Self {
        Self { client: self.client.with_dtype(dtype), ..self.clone() }
    }

    /// See [`Client::announcing`].
    #[must_use]
    pub fn announcing(&self) -> Self {
        Self { client: self.client.announcing(), ..self.clone() }
    }

    /// The same snapshot, with memory of its own. See [`Client::with_own_buffers`].
    #[must_use]
    pub fn with_own_buffers(&self, device_cache_bytes: Option<usize>) -> Self {
        Self { client: self.client.with_own_buffers(device_cache_bytes), ..self.clone() }
    }

    /// The client that made it.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Samples a batch from this epoch.
    pub fn sample(&self, sample: &Sample, call: &Call) -> Result<Batch, Error> {
        self.sample_typed(&self.client.typed(sample)?, call).map(TypedBatch::plain)
    }

    /// Samples a batch of any types and groups from this epoch.
    pub fn sample_typed(&self, sample: &TypedSample, call: &Call) -> Result<TypedBatch, Error> {
        self.client.reader(call).sample(sample, Wanted::Exactly(self.epoch))
    }

    /// The same snapshot, looking at one table. See [`Client::table`].
    pub fn table(&self, table: TableId) -> Result<Self, Error> {
        Ok(Self { client: self.client.table(table)?, epoch: self.epoch })
    }

    /// Fetches rows from this epoch.
    pub fn features(&self, ids: &[i64], call: &Call) -> Result<Rows, Error> {
        self.client.reader(call).features(ids, Wanted::Exactly(self.epoch))
    }

    /// Keeps this epoch readable, across restarts, until the name is unpinned.
    ///
    /// After [`Error::WriteInDoubt`] the pin may yet be made: repeat the call until it succeeds.
    pub fn pin(&self, name: &str, call: &Call) -> Result<(), Error> {
        let name = checked_name("a pin's name", name)?;
        self.client.change_in_turn(call, |known_version, deadline| {
            let request = proto::PinRequest {
                name: name.clone(),
                epoch: self.epoch.0,
                nonce: getrandom::u64().ok(),
                known_version,
            };
            self.client.cluster.change_pin(deadline, &name, request, async |mut graph, request| {
                graph.pin(request).await
            })
        })
    }
}

pub(crate) fn checked_name(what: &str, name: &str) -> Result<String, Error> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        let bytes = name.len();
        let problem = format!("{what} must have from 1 to {MAX_NAME_BYTES} bytes, not {bytes}");
        return Err(Error::InvalidArgument(problem));
    }
    Ok(name.to_owned())
}
