//! Stores that are slow, that hang, and that cannot be looked at.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;
use crate::expiry::expire;
use crate::objects::{Base, PARTS, PIECE_BYTES, Stretch};

fn store_with(config: ThrottleConfig) -> Store {
    let medium = Medium::Objects(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    Store { medium, ..Store::open("memory:///", Duration::ZERO).unwrap() }
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_gets_more_time_and_fewer_go_together() {
    let wait_put_per_call = 3 * STALL;
    let store = store_with(ThrottleConfig { wait_put_per_call, ..Default::default() });
    let piece = Bytes::from(vec![0; PIECE_BYTES as usize]);
    store.put("first", piece.clone()).await.unwrap();
    store.put("second", piece.clone()).await.unwrap();
    let began = Instant::now();
    try_join_all(["a", "b", "c"].map(|name| store.put(name, piece.clone()))).await.unwrap();
    assert_eq!(began.elapsed(), 3 * wait_put_per_call);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_hangs_fails() {
    let never = Duration::from_secs(100_000);
    let store = store_with(ThrottleConfig {
        wait_put_per_call: never,
        wait_get_per_call: never,
        wait_list_per_call: never,
        ..Default::default()
    });
    assert!(store.put("a", Bytes::new()).await.unwrap_err().is::<Stalled>());
    assert!(store.get("a").await.unwrap_err().is::<Stalled>());
    assert!(store.list("a", "").await.is_err_and(|it| it.is::<Stalled>()));
}

#[tokio::test]
async fn a_file_that_cannot_be_looked_at_is_not_taken_to_be_absent() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap(), Duration::ZERO).unwrap();
    store.put("bases/sound", Bytes::new()).await.unwrap();
    assert_eq!(store.list(BASES, "").await.unwrap().len(), 1);
    std::os::unix::fs::symlink("circle", dir.path().join("bases/circle")).unwrap();
    assert!(store.list(BASES, "").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn expiry_lists_little_beyond_what_it_deletes() {
    let wait_list_per_entry = Duration::from_millis(1);
    let store = store_with(ThrottleConfig { wait_list_per_entry, ..Default::default() });
    for revision in 0..20_000 {
        store.put(&format!("{PARTS}/{}_0", Stretch::prefix(revision)), Bytes::new()).await.unwrap();
    }
    let stretch = Stretch { revision: 1500, epochs: vec![Default::default()] };
    let base = Base { graphs: Vec::new(), reached: Vec::new() };
    store.put_message(&stretch.name_in(BASES), base).await.unwrap();
    let began = Instant::now();
    assert_eq!(expire(&store, Duration::ZERO).await.unwrap(), 1500);
    assert!(began.elapsed() < 5000 * wait_list_per_entry, "{:?}", began.elapsed());
    assert_eq!(store.list(PARTS, "").await.unwrap().len(), 18_500);
}
