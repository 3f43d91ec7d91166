//! One Raft group over any state machine.

mod disk;
mod error;
mod group;
mod ports;
mod status;

pub use disk::{Disk, Folder};
pub use error::Error;
pub use group::{Applied, Config, Group};
pub use ports::{LogIndex, MAX_COMMAND_BYTES, MAX_MESSAGE_BYTES, StateMachine, Transport};
pub use status::{Seat, Standing, Status, Waiting};
