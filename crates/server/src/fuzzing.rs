//! The crate's private decoders, for `tools/fuzz/`.

use prost::Message;
use shoal_protocol::proto::*;
use shoal_types::{Dtype, GraphId, Repeats, Schema};

use crate::catalog::wire::{self, Feed, Greeting, Led, Newest};
use crate::gateway::request::Write;
use crate::peers::messages::{self, Addressed, Fetched, Located, Stored, Surveyed};

/// Gives the rest of `input` to the decoder that its first byte chooses.
pub fn decode(input: &[u8]) {
    let Some((&which, bytes)) = input.split_first() else { return };
    let text = String::from_utf8_lossy(bytes);
    match which {
        0 => drop(Addressed::decode(bytes)),
        1 => drop(messages::decode::<Vec<Option<Located>>>(bytes)),
        2 => drop((messages::decode::<Stored>(bytes), messages::decode::<Fetched>(bytes))),
        3 => drop(messages::decode::<Surveyed>(bytes)),
        4 => drop(wire::decode::<wire::Request>(bytes)),
        5 => drop((wire::decode::<Greeting>(bytes), wire::decode::<Feed>(bytes))),
        6 => drop(wire::decode::<Led<shoal_catalog::Verdict>>(bytes)),
        7 => {
            drop((wire::decode::<Led<Newest>>(bytes), wire::decode::<crate::admin::Report>(bytes)))
        }
        8 => drop(crate::routes::parse_timeout(&text)),
        9 => drop(crate::keys::parse_tokens(&text)),
        10 => drop(crate::folder::unseal(bytes)),
        11 => drop((UploadChunk::decode(bytes), OfferRequest::decode(bytes))),
        12 => drop((PinRequest::decode(bytes), ChangeRequest::decode(bytes))),
        13 => {
            let status =
                tonic::Status::with_details(tonic::Code::Unknown, "", bytes.to_vec().into());
            drop(shoal_protocol::Error::from_status(&status).map(|error| error.to_string()));
        }
        _ => {
            let (graph, dtype, repeats) = (GraphId(0), Dtype::Float16, Repeats::Keep);
            let schema = Schema::plain(graph, 2, 1, dtype).with_relation(|it| it.repeats = repeats);
            drop(
                WriteRequest::decode(bytes)
                    .map(|write| Write::check(write, &schema).map(|it| it.name())),
            );
        }
    }
}
