//! Openraft's own tests of a log and a state machine. They need the crate's private types.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::{Applier, Machine, Store};
use crate::types::{Runtime, Types};
use crate::{Folder, LogIndex, StateMachine};

struct Nothing;

impl StateMachine for Nothing {
    fn apply(&mut self, _: LogIndex, _: &[u8]) -> io::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        vec![Bytes::new()]
    }

    fn restore(&mut self, _: &[Bytes]) -> io::Result<()> {
        Ok(())
    }
}

struct InFolder;

impl StoreBuilder<Types, Store, Applier, TempDir> for InFolder {
    async fn build(&self) -> Result<(TempDir, Store, Applier), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let store = Store::new(Folder::open(folder.path()).unwrap());
        let machine = Arc::new(tokio::sync::Mutex::new(Machine::new(Nothing))).lock_owned().await;
        Ok((
            folder,
            store.clone(),
            Applier {
                machine,
                store,
                halt: Default::default(),
                snapshot_delay: Default::default(),
            },
        ))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_suite() {
    Runtime::scope(0, Suite::test_all(InFolder)).await.unwrap();
}
