//! What a server does for gRPC callers, who name what the client's own calls number.

mod reads;
mod strings;
mod writes;

pub use self::writes::{Carrier, write_with_strings};
