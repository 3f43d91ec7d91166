//! Encodes Shoal's own types as protobuf, without a second, generated type for each.
//!
//! ```
//! struct Pin { name: String, epoch: Option<u64> }
//! shoal_wire::message! { Pin { 1: name, 2: epoch } }
//!
//! enum Command { Upgrade, Pin(Pin), Unpin { name: String } }
//! shoal_wire::oneof! { Command { 1: Upgrade, 2: Pin(1: pin), 3: Unpin { 1: name } } }
//!
//! let bytes = shoal_wire::encode(&Command::Unpin { name: "a".into() });
//! assert!(matches!(shoal_wire::decode(&bytes), Ok(Command::Unpin { name }) if name == "a"));
//! ```
//!
//! A tag never changes its type or its meaning, and is never used again once it has been removed. A reader
//! skips the fields that it does not know, unless their tags are [`ESSENTIAL`]. A field that is absent is zero,
//! empty or `None`, so use an `Option` for a new field unless that is what was true before it existed.
//! An unknown variant is an error.
//!
//! | Rust | protobuf |
//! | --- | --- |
//! | unsigned integers, `bool` | `uint64` |
//! | `i64`, `f32`, `f64` | `sint64`, `float`, `double` |
//! | `String`; `Bytes`, `Vec<u8>`, `[u8; N]` | `string`; `bytes` |
//! | `Option`; lists and sets; maps | `optional`; `repeated`, with numbers packed; `map` |
//! | a tuple | a message with the tags 1, 2 and so on |
//! | a list of tuples or options of numbers | all their numbers, packed, with a 0 or 1 before an option |
//! | an enum, `Result` | a message with a `oneof`, which has a message for each variant |
//! | any other `Option`, list or map inside another | a message that has it as field 1 |
//!
//! Equal values have equal bytes. Types must not be recursive, since nothing limits the depth of decoding.

mod containers;
mod macros;
#[cfg(feature = "openraft")]
mod raft;
mod scalars;
mod value;

pub use prost::encoding::WireType;
pub use value::{
    ESSENTIAL, Field, Fields, Malformed, Wire, decode, encode, encode_into, put_nested,
};
