//! The sockets that reads travel on. Nothing here decides which server is asked for what.

mod backoff;
mod discover;
mod files;
mod link;
mod pool;
mod successor;
mod ticket;
mod warm_up;

pub use self::discover::{Found, Proof, discover};
pub use self::link::{Link, Straggler, wait};
pub use self::pool::{CONNECTIONS_PER_SERVER, Connections, INSIST_AFTER, Lease};
pub use self::successor::has_successor;
pub use self::ticket::{Givers, Ticket};
pub use self::warm_up::warm_up;
