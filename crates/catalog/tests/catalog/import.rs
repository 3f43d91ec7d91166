//! The graph appears whole or not at all.

use shoal_catalog::{Command, Outcome, Refusal};
use shoal_protocol::version::Versions;
use shoal_types::{Dtype, Epoch, GraphId};

use crate::rig::{Rig, schema};

fn begin(rig: &mut Rig, graph: u64, fingerprint: u64) -> Result<u64, Refusal> {
    match rig.send(Command::BeginImport { schema: schema(graph, 5), fingerprint, width: 0 })? {
        Outcome::Placed(graph) => Ok(graph.schema.graph.0),
        other => panic!("an import began with {other:?}"),
    }
}

#[test]
fn the_same_input_resumes_and_another_replaces_until_the_commit() {
    let mut rig = Rig::founded(5);
    assert_eq!(
        [begin(&mut rig, 1, 10), begin(&mut rig, 2, 10), begin(&mut rig, 3, 11)],
        [Ok(1), Ok(1), Ok(3)]
    );
    assert!(rig.send(rig.import(1, &[0, 1, 2, 3, 4])).is_err());
    rig.must(rig.import(3, &[0, 1, 2, 3, 4]));
    rig.must(rig.import(3, &[0, 1, 2, 3, 4]));
    assert_eq!((rig.state().newest(), rig.state().nodes), (Epoch::IMPORT, 50));
    assert_eq!(
        [begin(&mut rig, 4, 11), begin(&mut rig, 5, 12)],
        [Ok(3), Err(Refusal::AlreadyImported)]
    );
    assert_eq!(rig.send(Command::AbortImport(GraphId(3))), Err(Refusal::AlreadyImported));
}

#[test]
fn a_server_that_restarted_after_installing_does_not_count() {
    let mut rig = Rig::founded(5);
    begin(&mut rig, 1, 10).unwrap();
    let commit = rig.import(1, &[0, 1, 2, 3]);
    rig.restart(0);
    assert_eq!(rig.send(commit), Err(Refusal::NotDurable(vec![4])));
    let write = rig.stored(&[0], &[0, 1]);
    assert_eq!(rig.commit(&write), Err(Refusal::NoGraph));
}

#[test]
fn an_aborted_import_cannot_commit() {
    let mut rig = Rig::founded(5);
    begin(&mut rig, 1, 10).unwrap();
    let commit = rig.import(1, &[0, 1, 2, 3, 4]);
    rig.must(Command::AbortImport(GraphId(1)));
    assert!(rig.send(commit).is_err());
    assert_eq!(rig.state().schema(), None);
}

#[test]
fn rows_are_stored_in_8_bits_only_once_every_server_can_read_them() {
    for newest in [11, 12] {
        let mut rig = Rig::founded_by(1, Versions { oldest: 11, newest });
        let schema = schema(1, 1).with_group(|it| it.dtype = Dtype::Float8);
        let outcome = rig.send(Command::BeginImport { schema, fingerprint: 1, width: 0 });
        assert_eq!(outcome.is_ok(), newest == 12);
    }
}
