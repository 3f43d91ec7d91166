//! What the catalog keeps for a backup, and what it takes from a restore.

use std::time::Duration;

use shoal_catalog::backups::{Key, Note, PATIENCE, Page, PageRequest, Resume};
use shoal_catalog::*;
use shoal_protocol::ServerId;
use shoal_protocol::version::{Level, Versions};
use shoal_types::{Epoch, GraphId, PartitionId};

use crate::rig::*;

const GRAPH: GraphId = GraphId(1);

/// Three servers with one graph. Every entry is followed by a snapshot, from which the member starts again.
struct Cluster {
    catalogs: Catalogs,
    rig: Rig,
}

impl Cluster {
    fn importing() -> Self {
        let mut cluster = Self { catalogs: Catalogs::default(), rig: Rig::imported(3, 3) };
        let addresses = (0..3).map(|id| format!("graph{id}:7400")).collect();
        cluster.send(Command::Found { cluster: ClusterId(7), addresses }).unwrap();
        for server in (0..3).map(ServerId) {
            let (after, versions) = (Incarnation::default(), Versions::own());
            cluster
                .send(Command::Start {
                    server,
                    after,
                    zone: None,
                    versions,
                    memory_bytes: 0,
                    level: Level::own(),
                })
                .unwrap();
        }
        let (name, schema) = ("a".into(), Box::new(schema(GRAPH.0, 3)));
        let begin = Order::BeginImport { name, schema, fingerprint: 1, width: 0 };
        cluster.entry(Duration::ZERO, vec![begin]).remove(0).unwrap();
        cluster
    }

    fn imported() -> Self {
        let mut cluster = Self::importing();
        cluster.commit_import().unwrap();
        cluster
    }

    fn commit_import(&mut self) -> Verdict {
        self.send(self.rig.import(GRAPH.0, &[0, 1, 2]))
    }

    fn entry(&mut self, elapsed: Duration, commands: Vec<Order>) -> Vec<Verdict> {
        let verdicts =
            self.catalogs.apply(Entry { elapsed, retention: RETENTION, leader: 1, commands });
        self.catalogs = Catalogs::from_snapshot(&self.catalogs.snapshot()).unwrap();
        verdicts
    }

    fn send(&mut self, command: Command) -> Verdict {
        self.entry(Duration::ZERO, vec![Order::Command(Some(GRAPH), Box::new(command))]).remove(0)
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| drop(self.entry(Duration::from_secs(1), Vec::new())));
    }

    fn state(&self) -> State {
        State::clone(&self.catalogs.states().graphs[&GRAPH])
    }

    /// Commits a write that sets a new bookmark, and has every replica save it.
    fn write(&mut self, bookmark: &str) -> (Commit, Epoch) {
        let mut commit = Commit { layout: u64::MAX, ..self.rig.stored(&[0], &[0, 1, 2]) };
        commit.write.begun = self.state().now;
        commit.bookmark =
            Some(BookmarkMove { name: bookmark.into(), from: Vec::new(), to: vec![1] });
        self.send(Command::Commit(commit.clone())).unwrap();
        let epoch = self.state().newest();
        for by in self.rig.receipts(&[0, 1, 2]) {
            self.send(Command::Checkpointed { by, checkpoints: vec![(PartitionId(0), epoch)] })
                .unwrap();
        }
        (commit, epoch)
    }

    fn pin(&mut self, name: &str, epoch: Epoch) {
        let nonce = self.state().revision;
        self.send(Command::Pin { name: name.into(), epoch, nonce, known_version: None }).unwrap();
    }

    /// `None` stands for a gap.
    fn page(&mut self, after: Option<Epoch>) -> Option<Page> {
        self.ask(PageRequest { follower: 1, after, stored: after, ..Default::default() })
    }

    fn ask(&mut self, request: PageRequest) -> Option<Page> {
        match self.send(Command::ReadPage(request)).unwrap() {
            Outcome::Page(page) => Some(*page),
            _ => None,
        }
    }

    fn whole_note(&mut self) -> Note {
        self.page(None).unwrap().notes.remove(0)
    }

    fn keys(&mut self, note: &Note) -> Vec<Key> {
        let Ok(Outcome::Keys(keys)) = self.send(Command::ReadKeys(note.position())) else {
            panic!()
        };
        keys
    }
}

#[test]
fn the_log_waits_twenty_minutes_for_a_silent_follower_but_not_for_a_server_that_is_short_of_memory()
{
    for is_short in [false, true] {
        let mut cluster = Cluster::imported();
        cluster.ask(follower(1, Epoch::IMPORT));
        let (_, epoch) = cluster.write("a");
        cluster.wait(20 * 60 - 1);
        assert_eq!(cluster.page(Some(Epoch::IMPORT)).unwrap().through.epoch, epoch);
        match is_short {
            true => drop(cluster.send(Command::CutLog { through: epoch })),
            false => cluster.wait(2),
        }
        assert_eq!(cluster.state().log.base(), epoch);
        assert_eq!(cluster.page(Some(Epoch::IMPORT)), None);
    }
}

fn follower(follower: u64, stored: Epoch) -> PageRequest {
    PageRequest { follower, stored: Some(stored), follows: true, ..Default::default() }
}

#[test]
fn the_log_does_not_wait_for_a_backup_that_has_ended_has_been_killed_or_has_been_replaced() {
    let once = PageRequest { follows: false, ..follower(1, Epoch::IMPORT) };
    let mut cluster = Cluster::imported();
    cluster.ask(PageRequest { is_last: true, ..once.clone() });
    // A request may arrive after the last.
    cluster.ask(once.clone());
    let (_, epoch) = cluster.write("a");
    assert_eq!(cluster.state().log.base(), epoch);

    for replaces in [false, true] {
        let mut cluster = Cluster::imported();
        cluster.ask(PageRequest { follows: replaces, ..once.clone() });
        let (_, epoch) = cluster.write("a");
        cluster.wait(PATIENCE.as_secs() - 1);
        assert_eq!(cluster.state().log.base(), Epoch::IMPORT);
        if replaces {
            cluster.ask(follower(2, epoch));
        }
        cluster.wait(3);
        assert_eq!(cluster.state().log.base(), epoch);
    }
}

#[test]
fn the_notes_add_up_to_the_catalog_whatever_pages_are_repeated_and_however_long_a_backup_was_away()
{
    let mut cluster = Cluster::imported();
    let (mut sum, mut pages) = (cluster.whole_note(), Vec::new());
    for round in 0..12 {
        if round % 3 == 0 {
            cluster.write(&format!("bookmark {round}"));
        } else if round % 4 == 0 {
            cluster.wait(PATIENCE.as_secs() + 1);
        }
        cluster.pin(&format!("pin {round}"), Epoch::IMPORT);
        pages.push(cluster.page(Some(sum.epoch)).unwrap());
        pages
            .iter()
            .chain(pages.iter().rev())
            .flat_map(|it| &it.notes)
            .for_each(|it| sum.add(it.clone()));
        assert_eq!(sum, cluster.whole_note());
        assert_eq!(sum.pinned().len(), round + 1);
    }
}

#[test]
fn a_restore_is_committed_only_with_all_its_bookmarks_and_keys() {
    let mut old = Cluster::imported();
    let (commit, first) = old.write("a");
    old.pin("early", first);
    old.write("b");
    let note = old.whole_note();
    let steps = Vec::from_iter(Resume::steps(&note, &old.keys(&note)));
    assert_eq!(steps.len(), 3);

    let mut new = Cluster::importing();
    for some in [&[0][..], &[0, 1], &[0, 2], &[0, 1, 2, 0]] {
        some.iter().for_each(|&at| drop(new.send(Command::Resume(steps[at].clone())).unwrap()));
        assert!(new.commit_import().is_err(), "{some:?}");
    }
    for at in [0, 1, 1, 2, 2] {
        new.send(Command::Resume(steps[at].clone())).unwrap();
    }
    new.commit_import().unwrap();
    assert_eq!(new.send(Command::Resume(steps[0].clone())), Err(Refusal::AlreadyImported));

    let mut restored = new.whole_note();
    restored.serial = note.serial;
    assert_eq!(restored, note);
    let again = new.send(Command::Commit(commit));
    assert!(matches!(again, Ok(Outcome::Committed(ack)) if ack.epoch == first), "{again:?}");
    new.rig = old.rig;
    assert_eq!(new.write("c").1, note.epoch.next());
}

#[test]
fn a_level_needs_every_run_begins_with_the_next_epoch_and_keeps_lower_programs_out() {
    let mut cluster = Cluster::imported();
    let (level, versions) = (Level(Level::own().0 + 1), Versions::own());
    let layout = |it: &Cluster| it.state().layout;
    assert!(layout(&cluster).has_at(Level::own(), Epoch::IMPORT));
    let runs = cluster.rig.receipts(&[0, 1, 2]);
    assert!(cluster.send(Command::RaiseLevel { level, runs: runs[..2].to_vec() }).is_err());
    assert!(!layout(&cluster).has(level));

    cluster.send(Command::RaiseLevel { level, runs: runs.clone() }).unwrap();
    let next = Epoch(Epoch::IMPORT.0 + 1);
    assert!(!layout(&cluster).has_at(level, Epoch::IMPORT) && layout(&cluster).has_at(level, next));
    let (server, after) = (runs[0].server, runs[0].incarnation);
    let start =
        |level| Command::Start { server, after, zone: None, versions, memory_bytes: 0, level };
    assert!(cluster.send(start(Level::own())).is_err());
    cluster.send(start(level)).unwrap();
    assert!(cluster.send(Command::RaiseLevel { level: Level(level.0 + 1), runs }).is_err());
}
