//! Compaction and the budgets when a replica has many groups of features.

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::copy;

const NODES: u64 = 64;
const NEWEST: RowPolicy =
    RowPolicy { has_spans: true, has_groups: true, is_disk_short: false, saves_anyway: false };

struct Subject {
    schema: Schema,
    replica: Replica,
    dir: TempDir,
}

impl Subject {
    /// A graph whose two types each have [`NODES`] nodes and one group.
    fn new(timed: Option<Timed>) -> Self {
        let mut schema = Schema { timed, ..Schema::empty(GraphId(1), 1) };
        for name in ["account", "merchant"] {
            let nodes = schema.add_node_type(name);
            schema.add_group(nodes, "x", ColumnSet::unnamed(1), Dtype::Float32);
        }
        let dir = TempDir::new().unwrap();
        let writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
        writer.finish().unwrap().install(dir.path()).unwrap();
        let subject = Self { schema, replica: Replica::open(dir.path()).unwrap(), dir };
        let mut part = subject.rows(NODES);
        for nodes in subject.schema.node_types.iter() {
            part.nodes[nodes.table].created = (0..NODES as i64).map(NodeId).collect();
        }
        subject.apply(&part);
        subject
    }

    /// Gives the first type more groups, in an epoch of their own.
    fn add_groups(&mut self, count: usize, dim: u32) {
        let (account, epoch) = (self.schema.node_type().table, self.replica.applied().next());
        for number in 0..count {
            let name = format!("g{epoch}-{number}");
            self.schema.add_group(account, &name, ColumnSet::unnamed(dim), Dtype::Float32);
            self.schema.type_mut(account).groups.last_mut().unwrap().added = Some(epoch);
        }
        self.replica.learn(&self.schema).unwrap();
        self.apply(&Part::default());
    }

    /// A row in every group for the first nodes. Its bytes and its time are the number of the next epoch.
    fn rows(&self, nodes: u64) -> Part {
        let (mut part, epoch) = (Part::default(), self.replica.applied().next().0);
        for (_, group) in self.schema.groups() {
            let rows = &mut part.rows[group.table];
            rows.nodes = (0..nodes).map(Handle).collect();
            rows.rows = vec![epoch as u8; nodes as usize * group.row_bytes()];
            rows.row_times = vec![epoch as Time; self.schema.timed.map_or(0, |_| nodes as usize)];
        }
        part
    }

    fn apply(&self, part: &Part) {
        let epoch = self.replica.applied().next();
        let clock = self.schema.timed.map_or(Time::MIN, |_| epoch.0 as Time);
        self.replica.apply_at(epoch, clock, [part]).unwrap();
    }

    fn save(&self, work: Option<Work>) {
        let (number, horizon) = (self.replica.last_order() + 1, self.replica.applied());
        self.replica.order(Order { number, horizon, pins: Vec::new(), work, saves_former: true });
        while self.replica.take_step(&mut |_| ()).unwrap() {}
    }

    /// Makes checkpoints as a server would, with a write before every order. Returns how many orders that took.
    fn run(&self, checkpoints: usize, nodes: u64, policy: RowPolicy) -> usize {
        let mut orders = 0;
        for _ in 0..checkpoints {
            let mut work = self.replica.due_rewrite(RowPolicy { saves_anyway: true, ..policy });
            loop {
                self.apply(&self.rows(nodes));
                self.save(work);
                orders += 1;
                assert!(orders <= 10 * checkpoints, "work is due without end");
                work = self.replica.due_rewrite(policy);
                if work.is_none() {
                    break;
                }
            }
        }
        orders
    }

    fn files(&self, kind: &str) -> usize {
        let is_wanted = |file: &&FileEntry| file.name.split('.').next() == Some(kind);
        self.replica.checkpoint().manifest().files.iter().filter(is_wanted).count()
    }

    /// Opens the files afresh, and checks that every group has the last row of the first node.
    fn check_saved(&self) {
        let dir = copy(&self.replica.checkpoint());
        let view = Replica::open(dir.path()).unwrap().view(self.replica.applied()).unwrap();
        for (_, group) in self.schema.groups() {
            let mut row = Vec::new();
            view.of(group.table).unwrap().unwrap().append_rows(&[Handle(0)], &mut row).unwrap();
            assert_eq!(row[8..], vec![view.epoch().0 as u8; group.row_bytes()]);
        }
    }
}

impl Subject {
    /// Changes the group that was added last, in the next epoch, and returns that.
    fn change_last_group(&mut self, change: impl FnOnce(&mut Group, Epoch)) -> Epoch {
        let (account, epoch) = (self.schema.node_type().table, self.replica.applied().next());
        let group = self.schema.type_mut(account).groups.last_mut().unwrap();
        group.columns_digest = Some(1);
        change(group, epoch);
        self.replica.learn(&self.schema).unwrap();
        self.apply(&Part::default());
        epoch
    }
}

#[test]
fn the_first_row_of_each_group_is_charged_its_pages_and_its_files() {
    let mut subject = Subject::new(None);
    subject.add_groups(100, 1);
    let (part, before) = (subject.rows(1), subject.replica.overhead_bytes());
    let first = subject.replica.cost_of(&part.encode());
    assert!(first.lasting_memory >= 100 * 7 * 4096 && first.disk >= 100 * 3 * 4096, "{first:?}");
    subject.apply(&part);
    assert!(subject.replica.overhead_bytes() >= before + 100 * 7 * 4096);
    assert!(subject.replica.cost_of(&part.encode()).lasting_memory < 100 * 4096);
}

#[test]
fn a_full_compaction_frees_many_groups_with_one_order() {
    let mut subject = Subject::new(None);
    subject.add_groups(20, 1);
    for _ in 0..2 {
        subject.apply(&subject.rows(NODES));
        subject.save(None);
    }
    subject.save(Round::new(NEWEST).next(&subject.replica, &mut |_| ()));
    assert_eq!(subject.files("versions"), 22);
    subject.check_saved();
}

#[test]
fn a_dropped_group_does_not_keep_the_times_of_its_late_rows() {
    let mut subject = Subject::new(Some(Timed { row_step: 1, ..Timed::default() }));
    subject.save(Some(Work::Nodes));
    let before = subject.files("row-times");
    subject.add_groups(1, 1);
    subject.apply(&subject.rows(NODES));
    subject.save(Some(Work::Nodes));
    assert_eq!(subject.files("row-times"), before + 1);
    let held = subject.replica.settled_bytes();
    subject.change_last_group(|group, epoch| group.dropped = Some(epoch));
    subject.save(None);
    assert!(subject.replica.settled_bytes() < held);
    subject.save(Some(Work::Nodes));
    assert_eq!(subject.files("row-times"), before);
}

#[test]
fn a_pin_keeps_a_dropped_group_only_if_it_shows_it_and_then_says_so() {
    for shown in [None, Some(Group::NOT_YET)] {
        let mut subject = Subject::new(None);
        subject.add_groups(1, 1);
        subject.apply(&subject.rows(NODES));
        let pin = subject.replica.applied();
        let horizon =
            subject.change_last_group(|it, epoch| (it.shown, it.dropped) = (shown, Some(epoch)));
        subject.replica.order(Order { number: 1, horizon, pins: vec![pin], ..Order::default() });
        subject.replica.take_step(&mut |_| ()).unwrap();
        let kept = usize::from(shown.is_none());
        assert_eq!(
            (subject.files("versions"), subject.replica.held_by_pins().len()),
            (2 + kept, kept)
        );
    }
}

#[test]
fn a_past_that_does_not_fit_evicts_no_row_of_a_group_without_one() {
    let subject = Subject::new(Some(Timed { row_step: 1, ..Timed::default() }));
    let [long, other] = [0, 1].map(|at| subject.schema.node_types[at].groups[0].table);
    for _ in 0..100 {
        let mut part = subject.rows(NODES);
        part.rows[other] = RowsPart::default();
        subject.apply(&part);
    }
    subject.save(Some(Work::SealSpan { table: long, through: 101 }));
    let (replica, nodes) = (&subject.replica, Vec::from_iter((0..NODES).map(Handle)));
    replica.tidy(&mut |_| ()).unwrap();
    for _ in 0..3 {
        let memory = replica.row_memory();
        replica.limit_row_memory(memory.wanted_bytes + memory.wanted_past_bytes / 2);
        replica.evict(replica.applied());
    }
    // Only rows that are in memory can be read from now on.
    let checkpoint = replica.checkpoint();
    for file in checkpoint.manifest().files.iter().filter(|it| it.name.starts_with("versions.")) {
        std::fs::write(checkpoint.path(file), []).unwrap();
    }
    let view = replica.view(replica.applied()).unwrap().of(other).unwrap().unwrap();
    view.append_rows(&nodes, &mut Vec::new()).unwrap();
}

#[test]
fn steady_writes_to_many_groups_take_few_orders_and_leave_few_files() {
    for (has_groups, most_files) in [(true, 8), (false, 12)] {
        let mut subject = Subject::new(None);
        subject.add_groups(6, 1);
        let orders = subject.run(30, 1, RowPolicy { has_groups, ..NEWEST });
        let files = subject.files("versions");
        assert!(orders <= 45 && files <= 8 * most_files, "{orders} orders left {files} files");
        subject.check_saved();
    }
}

#[test]
fn files_that_have_piled_up_are_joined_without_a_write() {
    for has_groups in [true, false] {
        let mut subject = Subject::new(None);
        subject.add_groups(2, 1);
        for _ in 0..20 {
            subject.apply(&subject.rows(1));
            subject.save(None);
        }
        for _ in 0..4 {
            subject.save(subject.replica.due_rewrite(RowPolicy { has_groups, ..NEWEST }));
        }
        assert!(subject.files("versions") <= 4 * 2);
        subject.check_saved();
    }
}

#[test]
fn every_group_is_sealed_while_all_are_written() {
    let mut subject = Subject::new(Some(Timed { row_step: 4, first_clock: 0, ..Timed::default() }));
    subject.add_groups(4, 4200);
    for _ in 0..16 {
        let work = subject.replica.due_rewrite(RowPolicy { saves_anyway: true, ..NEWEST });
        subject.apply(&subject.rows(NODES));
        subject.save(work);
    }
    assert_eq!(subject.files("sealed-steps"), 4);
    assert!(subject.files("sealed-slots") >= 4 * 3);
    subject.check_saved();
}

#[test]
fn a_replica_that_was_opened_after_a_group_was_added_writes_the_same_files() {
    let [mut running, mut restarted] = [Subject::new(None), Subject::new(None)];
    for subject in [&mut running, &mut restarted] {
        subject.add_groups(1, 1);
        subject.save(None);
    }
    restarted.replica = Replica::open(restarted.dir.path()).unwrap();
    for subject in [&running, &restarted] {
        subject.run(5, 1, NEWEST);
    }
    assert_eq!(running.replica.checkpoint().manifest(), restarted.replica.checkpoint().manifest());
}

#[test]
fn a_manifest_of_very_many_files_is_read() {
    let subject = Subject::new(None);
    let mut manifest = subject.replica.checkpoint().manifest().clone();
    let file = |serial| FileEntry {
        name: format!("log.1000000000000.{serial}"),
        bytes: 1 << 40,
        checksum: u64::MAX,
        salt: u32::MAX,
    };
    manifest.files.splice(..0, (0..400_000).map(file));
    let bytes = manifest.encode();
    assert!(bytes.len() > 16 << 20);
    std::fs::write(subject.dir.path().join("manifest"), bytes).unwrap();
    assert!(Manifest::read(subject.dir.path()).unwrap() == manifest);
}

#[test]
fn a_manifest_that_could_not_be_read_is_not_written() {
    let subject = Subject::new(None);
    let sound = subject.replica.checkpoint().manifest().clone();
    let mut unsound = sound.clone();
    unsound.partition = PartitionId(1);
    let error = unsound.install(subject.dir.path()).unwrap_err();
    assert!(error.to_string().contains("could not be read back"), "{error}");
    assert_eq!(Manifest::read(subject.dir.path()).unwrap(), sound);
}

#[test]
fn an_added_group_wants_memory_only_for_the_rows_that_it_has() {
    let mut subject = Subject::new(None);
    subject.save(None);
    let before = subject.replica.row_memory().wanted_bytes;
    subject.add_groups(1, 1000);
    assert_eq!(subject.replica.row_memory().wanted_bytes, before);
    subject.apply(&subject.rows(2));
    subject.save(None);
    let opened = Replica::open(subject.dir.path()).unwrap();
    assert_eq!(opened.row_memory().wanted_bytes, before + 2 * 4000);
}

#[test]
fn the_order_that_deletes_an_old_step_also_seals_the_new_ones() {
    let timed = Timed { window: Some(4), row_step: 1, first_clock: 0, ..Timed::default() };
    let mut subject = Subject::new(Some(timed));
    subject.add_groups(1, 4200);
    let table = subject.schema.node_type().groups[1].table;
    let write = |steps| (0..steps).for_each(|_| subject.apply(&subject.rows(NODES)));
    write(3);
    subject.save(Some(Work::Seal { table, through: Time::MAX }));
    assert!(subject.replica.sealed_versions() > 0);
    write(8);
    subject.save(None);
    let work = subject.replica.due_rewrite(NEWEST);
    assert!(matches!(work, Some(Work::Seal { through: 0.., .. })), "{work:?}");
}
