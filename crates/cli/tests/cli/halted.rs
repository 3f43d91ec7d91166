//! A committed write that no replica can apply, as a bug would make one, against real servers.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use crate::common::{BRIEFLY, CALL, Service, assert_exact, eventually, payments, send, shoal};
use shoal_client::{At, Error, Sample};
use shoal_protocol::status::halt_pin;
use shoal_server::parts::{PartStore, SealedPart};
use shoal_server::ports::live::Threads;
use tempfile::TempDir;

/// Replaces the last write's part for the first partition with nonsense that passes its checksum.
fn spoil_last_part(data: &Path) {
    let graph = data.join("graphs").read_dir().unwrap().next().unwrap().unwrap().path();
    let (store, appender) = PartStore::open(graph.join("parts")).unwrap();
    let parts = RefCell::new(Vec::new());
    store.sweep(|name| {
        parts.borrow_mut().push((name, store.get(name).unwrap()));
        false
    });
    let mut parts = parts.into_inner();
    let last = parts.iter_mut().rfind(|(name, _)| name.partition.0 == 0).unwrap();
    last.1 = SealedPart::new(b"nonsense".to_vec());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        tokio::spawn(appender.run(Arc::new(Threads)));
        store.put(parts).await.unwrap();
    });
}

/// Every file of an export, with its name.
fn export(service: &Service, more: &[&str]) -> (Vec<(String, Vec<u8>)>, String) {
    let dir = TempDir::new().unwrap();
    let (cluster, out) = (service.cluster.address(), dir.path().to_str().unwrap());
    let output = shoal(&[&["export", "--cluster", cluster, "--out", out], more].concat());
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    let tables = ["nodes", "edges"].map(|table| dir.path().join(table).read_dir().unwrap());
    let mut files = Vec::from_iter(tables.into_iter().flatten().map(|file| {
        let path = file.unwrap().path();
        (path.strip_prefix(out).unwrap().display().to_string(), std::fs::read(path).unwrap())
    }));
    files.sort();
    (files, warnings)
}

#[test]
fn a_halted_partition_is_reported_and_the_epoch_before_can_be_read_and_exported() {
    let mut service = Service::holding(payments(), 3, 3, &[]);
    let client = service.client();
    let last = service.write(&client, service.nth_write(1)).epoch;
    let (expected, _) = export(&service, &[]);
    let spoiled = service.write(&client, service.nth_write(2)).epoch;
    eventually("every replica has the write", || {
        let replicas = service.status().into_iter().flat_map(|it| it.partitions);
        replicas.flat_map(|it| it.replicas).filter(|it| it.epoch == spoiled).count() == 9
    });
    // No checkpoint has the write yet, so the servers apply it again when they start.
    service.cluster.kill_all();
    service.cluster.servers().iter().for_each(|server| spoil_last_part(&server.data));
    (0..3).for_each(|id| service.cluster.restart(id).unwrap());

    let complaint = format!("partition 0: epoch {spoiled} cannot be applied");
    eventually("the status names all three replicas", || {
        service.status().is_some_and(|status| {
            status.problems.iter().filter(|it| it.contains(&complaint)).count() == 3
                && status.halted_at() == Some(last)
                && !status.healthy
        })
    });
    let client = service.client();
    let refusal = send(&client, &service.nth_write(3), "refused", &BRIEFLY);
    assert!(matches!(refusal, Err(Error::Unavailable { .. })), "{refusal:?}");
    let seeds = &service.graph.ids;
    let sample = Sample { seeds, fanouts: &[-1], seed: 0, features: true, ..Sample::default() };
    let snapshot = client.snapshot(At::Pin(&halt_pin(last)), &CALL).unwrap();
    assert_exact(&service.oracle(), &sample, &snapshot.sample(&sample, &CALL).unwrap());

    let (files, warnings) = export(&service, &[]);
    assert!(files == expected && warnings.contains(&format!("after epoch {last}")), "{warnings}");
    assert!(export(&service, &["--epoch", &last.to_string()]).0 == expected);
}
