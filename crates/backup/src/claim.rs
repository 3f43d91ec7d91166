//! Keeps two graphs from beginning a backup in one place. The first to come writes its history there.

use std::time::Duration;

use anyhow::{Result, ensure};
use shoal_protocol::history::HistoryId;

use crate::objects::{HISTORY, pack};
use crate::persist::Refused;
use crate::store::{Broken, Store};

/// If a store cannot refuse to replace an object, a rival that found the place empty is given this long to write.
const SETTLING: Duration = Duration::from_secs(2);

impl Store {
    /// Fails unless the place is this history's. Whatever backup it has must be known to be of that history.
    pub(crate) async fn claim(&self, own: HistoryId) -> Result<()> {
        let holder = match self.get_message::<HistoryId>(HISTORY).await {
            Err(error) if error.is::<Broken>() => {
                let (contents, at_once) =
                    (bytes::Bytes::from(pack(&own)?), self.within(Duration::ZERO));
                let put = || at_once.put_new(HISTORY, contents.clone());
                // A second write shows whether the store heeds the condition.
                let is_decided = match put().await {
                    Ok(true) => matches!(put().await, Ok(false)),
                    Ok(false) if !Broken::is_damage(&error) => true,
                    Ok(false) | Err(_) => {
                        self.put(HISTORY, contents.clone()).await.map(|()| false)?
                    }
                };
                if !is_decided {
                    tokio::time::sleep(SETTLING).await;
                }
                self.get_message(HISTORY).await?
            }
            holder => holder?,
        };
        let problem = "the backup is of another graph, or of a history that this one has left: back up to a new \
                       folder, and keep the old one for as long as you need it";
        ensure!(holder == own, Refused(problem.into()));
        Ok(())
    }
}
