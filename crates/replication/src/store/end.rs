//! The file `end`, which names the last entry that the log is known to have held durably.
//!
//! A log whose end was zeroed or cut off looks just like one whose last write was torn by a loss of
//! power. Only a second file can tell them apart. It is written after each sync of the log, but is not
//! synced itself, so that a commit waits for the disk only once. It may therefore lag behind the log or
//! be missing, but it is never ahead.

use std::io;

use super::format;
use crate::Disk;
use crate::types::LogId;

const END: &str = "end";

/// The entry that the file names. A file that is missing or garbled names none.
pub async fn read(disk: &dyn Disk) -> io::Result<Option<LogId>> {
    let file = disk.read(END).await?.unwrap_or_default();
    Ok(format::split_frame(&file).and_then(|(payload, _)| postcard::from_bytes(payload).ok()?))
}

/// Keeps the file in step with the log.
#[derive(Default)]
pub struct EndFile {
    /// What this process last tried to write to it.
    noted: Option<LogId>,
}

impl EndFile {
    /// Must succeed before the log is changed to end at `last`, since Raft may have taken entries back.
    pub async fn before_write(&mut self, disk: &dyn Disk, last: Option<LogId>) -> io::Result<()> {
        if last < self.noted {
            disk.overwrite(END, format::frame(&None::<LogId>), true).await?;
            self.noted = None;
        }
        Ok(())
    }

    /// Notes that the log durably ends at `last`.
    pub async fn after_write(&mut self, disk: &dyn Disk, last: Option<LogId>) {
        if last > self.noted {
            self.noted = last;
            // After a failure the file merely lags behind.
            disk.overwrite(END, format::frame(&last), false).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Folder;
    use crate::store::{Record, Store};
    use crate::types::{Ballot, Entry, MemberId};

    #[tokio::test]
    async fn it_is_not_ahead_of_a_log_whose_entries_were_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Folder::open(folder.path()).unwrap();
        let id = |index| LogId::new(Ballot { term: 1, node_id: MemberId(1) }, index);
        let payload = || openraft::EntryPayload::Blank;
        let store = Store::new(disk.clone());
        store.note((0..3).map(|at| Record::Entry(Entry { log_id: id(at), payload: payload() })));
        store.sync().await.unwrap();
        assert_eq!(read(&disk).await.unwrap(), Some(id(2)));
        store.note([Record::Truncate(1)]);
        store.sync().await.unwrap();
        assert_eq!(read(&disk).await.unwrap(), Some(id(0)));
    }
}
