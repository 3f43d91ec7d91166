//! Importing the model's first epoch, and what may go wrong on the way.

use std::path::Path;
use std::sync::Arc;

use shoal_catalog::backups::{PageRequest, Resume};
use shoal_catalog::{Command, Outcome};
use shoal_graph::{EdgeData, Manifest, Order, SegmentWriter};
use shoal_protocol::Error;
use shoal_protocol::proto::UploadChunk;
use shoal_types::{Epoch, NodeId, PartitionId};
use tokio::time::{Instant, sleep};

use crate::calls::Call;
use crate::checks::TIMEOUT;
use crate::disk::files_under;
use crate::model::imported;
use crate::world::{World, schema, simulate};

const FIRST: PartitionId = PartitionId(0);

/// A partition's manifest, and the contents of its files.
struct Built {
    manifest: Manifest,
    files: Vec<Vec<u8>>,
}

impl World {
    /// Imports the graph, leaving out the uploads to one server if it is given.
    pub async fn import(self: &Arc<Self>, left_out: Option<usize>) {
        self.import_with(left_out, |partition, writer| self.write_ring(partition, writer)).await;
        self.heal().await;
    }

    /// Imports the graph whose partitions `fill` writes.
    pub async fn import_with(
        &self,
        left_out: Option<usize>,
        fill: impl Fn(PartitionId, &mut SegmentWriter),
    ) {
        self.begin_import().await;
        for partition in self.partitions() {
            let built = self.build_with(partition, &fill);
            for id in self.replicas_of(partition).into_iter().filter(|&id| Some(id) != left_out) {
                self.upload(id, &built).await.unwrap();
            }
        }
        self.commit_import().await.unwrap();
    }

    /// Destroys the cluster, and restores its graph into a new one as a backup does. Call it while no write is under way.
    pub async fn restore_from_backup(self: &Arc<Self>) {
        self.catch_up().await;
        let mut files = Vec::new();
        for partition in self.partitions() {
            let replica = self.serving(self.replicas_of(partition)[0], partition).unwrap();
            let (horizon, pins) = (self.state().horizon, self.state().pinned());
            replica.order(Order {
                number: replica.last_order() + 1,
                horizon,
                pins,
                work: None,
                saves_former: true,
            });
            while replica.take_step(&mut |_| ()).unwrap() {}
            let checkpoint = replica.checkpoint();
            let mut manifest = checkpoint.manifest().clone();
            (manifest.save, manifest.uploaded_as) = Default::default();
            let read = |file| std::fs::read(checkpoint.path(file)).unwrap();
            files.push(Built {
                files: checkpoint.manifest().files.iter().map(read).collect(),
                manifest,
            });
        }
        self.ids().for_each(|id| self.kill(id));
        let page = self.decide(Command::ReadPage(PageRequest::default())).await;
        let Ok(Outcome::Page(mut page)) = page else { panic!("{page:?}") };
        let note = page.notes.remove(0);
        let Ok(Outcome::Keys(keys)) = self.decide(Command::ReadKeys(note.position())).await else {
            panic!()
        };

        self.ids().for_each(|id| self.wipe(id));
        // Whatever the old servers have sent arrives meanwhile.
        sleep(TIMEOUT).await;
        self.consensus.forget_all();
        self.found().await;
        let schema = note.schema().unwrap().clone();
        self.decide(Command::BeginImport { schema: schema.clone(), fingerprint: 0, width: 0 })
            .await
            .unwrap();
        for step in Resume::steps(&note, &keys) {
            self.decide(Command::Resume(step)).await.unwrap();
        }
        sleep(TIMEOUT / 50).await;
        for mut built in files {
            built.manifest.schema = schema.clone();
            for id in self.replicas_of(built.manifest.partition) {
                self.upload(id, &built).await.unwrap();
            }
        }
        self.commit_import().await.unwrap();
    }

    async fn begin_import(&self) {
        self.decide(Command::BeginImport { schema: self.schema.clone(), fingerprint: 0, width: 0 })
            .await
            .unwrap();
        sleep(TIMEOUT / 50).await;
    }

    async fn commit_import(&self) -> Result<(), Error> {
        let replicas = self.started(0).unwrap().replicas;
        replicas.commit_import(self.schema.graph, Instant::now() + TIMEOUT).await
    }

    fn build(&self, partition: PartitionId) -> Built {
        self.build_with(partition, |partition, writer| self.write_ring(partition, writer))
    }

    pub fn write_ring(&self, partition: PartitionId, writer: &mut SegmentWriter) {
        let (nodes, owners) = (self.model.lock().at(Epoch::IMPORT), self.schema.owners());
        for (&id, node) in nodes.iter().filter(|(id, _)| owners.of(imported(**id)) == partition) {
            writer.push_node(NodeId(id), &node.row).unwrap();
            let list = Vec::from_iter(node.list.iter().map(|&id| imported(id)));
            let times =
                self.schema.timed.map_or(Vec::new(), |it| vec![it.first_clock - 1; list.len()]);
            writer.push_list_with(&list, &EdgeData { times, ..EdgeData::default() }).unwrap();
        }
        let shard = nodes.keys().map(|&id| (NodeId(id), imported(id)));
        let shard: Vec<_> = shard.filter(|&(id, _)| owners.shard_of(id) == partition).collect();
        writer.write_directory(&shard).unwrap();
    }

    fn build_with(
        &self,
        partition: PartitionId,
        fill: impl Fn(PartitionId, &mut SegmentWriter),
    ) -> Built {
        let dir = tempfile::tempdir().unwrap();
        // With so small stripes, a few entries with times are enough to be sealed.
        let stripe_bytes = self.schema.timed.map_or(SegmentWriter::STRIPE_BYTES, |_| 256);
        let mut writer =
            SegmentWriter::with_stripes_of(stripe_bytes, dir.path(), &self.schema, partition)
                .unwrap();
        writer.seal_lists();
        fill(partition, &mut writer);
        let manifest = writer.finish().unwrap();
        let read = |name: &str| std::fs::read(Path::join(dir.path(), name)).unwrap();
        Built { files: manifest.files.iter().map(|file| read(&file.name)).collect(), manifest }
    }

    async fn offer(&self, id: usize, built: &Built) -> Option<Vec<u64>> {
        self.started(id).unwrap().replicas.accept_offer(built.manifest.clone()).await.unwrap()
    }

    async fn send(&self, id: usize, built: &Built, file: usize, offset: u64, data: &[u8]) {
        let (graph, partition) = (self.schema.graph.0, built.manifest.partition.0);
        let chunk =
            UploadChunk { graph, partition, file: file as u32, offset, data: data.to_vec().into() };
        self.started(id).unwrap().replicas.accept_chunk(chunk).await.unwrap();
    }

    async fn upload(&self, id: usize, built: &Built) -> Result<(), Error> {
        let Some(held) = self.offer(id, built).await else { return Ok(()) };
        for (file, offset) in held.into_iter().enumerate() {
            self.send(id, built, file, offset, &built.files[file][offset as usize..]).await;
        }
        let replicas = self.started(id).unwrap().replicas;
        replicas.install_upload(self.schema.graph, built.manifest.partition).await
    }

    pub async fn restart(self: &Arc<Self>, id: usize) {
        self.kill(id);
        self.start(id);
        self.until("it starts", || self.started(id).is_some()).await;
    }
}

#[test]
fn an_upload_goes_on_where_it_was_when_the_server_died() {
    simulate(0, 1, schema(1), async |world| {
        world.begin_import().await;
        let built = world.build(FIRST);
        world.offer(0, &built).await;
        world.send(0, &built, 0, 0, &built.files[0][..10]).await;
        world.restart(0).await;
        assert_eq!(world.offer(0, &built).await.unwrap()[0], 10);
        world.upload(0, &built).await.unwrap();
        assert_eq!(world.offer(0, &built).await, None);
        world.commit_import().await.unwrap();
        world.heal().await;
    });
}

#[test]
fn only_the_file_that_arrived_damaged_is_sent_again() {
    simulate(0, 1, schema(1), async |world| {
        world.begin_import().await;
        let built = world.build(FIRST);
        world.offer(0, &built).await;
        world.send(0, &built, 1, 0, &[!built.files[1][0]]).await;
        world.upload(0, &built).await.unwrap_err();
        world.commit_import().await.unwrap_err();
        let held = world.offer(0, &built).await.unwrap();
        assert_eq!(held[..2], [built.files[0].len() as u64, 0]);
        world.upload(0, &built).await.unwrap();
        world.commit_import().await.unwrap();
    });
}

#[test]
fn an_installed_upload_outlives_an_offer_that_cannot_read_it() {
    for failing in [Call::Open, Call::Read] {
        simulate(0, 1, schema(1), async |world| {
            world.begin_import().await;
            let built = world.build(FIRST);
            world.upload(0, &built).await.unwrap();
            world.fail(0, move |call, path| call == failing && path.ends_with("0/manifest"));
            let replicas = world.started(0).unwrap().replicas;
            let _ = replicas.accept_offer(built.manifest.clone()).await;
            world.stop_failing();
            world.commit_import().await.unwrap();
            world.heal().await;
        });
    }
}

#[test]
fn an_import_needs_a_majority_that_still_has_it_and_the_rest_copy_it() {
    simulate(0, 3, schema(1), async |world| {
        world.begin_import().await;
        let built = world.build(FIRST);
        world.upload(0, &built).await.unwrap();
        world.upload(1, &built).await.unwrap();
        world.wipe(1);
        world.restart(1).await;
        let refusal = world.commit_import().await;
        assert!(
            matches!(refusal, Err(Error::Unavailable { partitions, .. }) if partitions == [FIRST])
        );
        assert!(world.serving(0, FIRST).is_none());
        world.upload(2, &built).await.unwrap();
        world.commit_import().await.unwrap();
        world.heal().await;
    });
}

#[test]
fn an_aborted_import_leaves_no_files() {
    simulate(0, 3, schema(1), async |world| {
        world.begin_import().await;
        world.upload(0, &world.build(FIRST)).await.unwrap();
        let files = || files_under(&world.machines[0].drive.lock().data());
        assert!(!files().is_empty());
        world.decide(Command::AbortImport(world.schema.graph)).await.unwrap();
        world.until("they are deleted", || files().is_empty()).await;
    });
}

#[test]
fn an_import_that_would_leave_no_memory_for_writes_is_refused() {
    simulate(0, 1, schema(1), async |world| {
        let row = vec![0; world.schema.row_bytes()];
        let built = world.build_with(FIRST, |_, writer| {
            for id in 0..1_360_000 {
                writer.push_node(NodeId(id), &row).unwrap();
                writer.push_list(&[]).unwrap();
            }
        });
        world.begin_import().await;
        let replicas = world.started(0).unwrap().replicas;
        for (available, fits) in [(70 << 20, false), (100 << 20, true)] {
            let memory =
                shoal_graph::Memory { total_bytes: 200 << 20, available_bytes: Some(available) };
            world.machines[0].drive.lock().memory = Some(memory);
            sleep(TIMEOUT).await;
            match replicas.accept_offer(built.manifest.clone()).await {
                Ok(_) => assert!(fits),
                Err(error) => assert!(!fits && error.to_string().contains("for writes"), "{error}"),
            }
        }
    });
}
