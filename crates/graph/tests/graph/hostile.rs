//! Bytes and parts that are wrong on purpose get an error, never a panic.

use std::fs;

use proptest::prelude::*;
use shoal_graph::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::damage::with_every_file;
use crate::model::{PARTITION, Pair, Random, copy, schema};

/// Changes a message and gives it the checksum that it then needs.
fn forged(mut bytes: Vec<u8>, change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    bytes.truncate(bytes.len() - 8);
    change(&mut bytes);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

proptest! {
    #[test]
    fn any_body_decodes_or_is_refused(body: Vec<u8>) {
        let bytes = forged(Part::default().encode(), |bytes| drop(bytes.splice(5.., body)));
        if let Ok(part) = Part::decode(&bytes) {
            prop_assert_eq!(Part::decode(&part.encode()), Ok(part));
        }
        prop_assert!(Manifest::decode(&bytes).is_err());
    }
}

#[test]
fn a_part_that_is_changed_cut_or_of_another_version_is_refused() {
    let bytes = Pair::new(schema(3, Repeats::Keep), &[1, 1], 1).write(1, 1, 3).encode();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 4;
        assert_eq!(Part::decode(&changed), Err(DecodeError::Malformed));
        assert_eq!(Part::decode(&bytes[..at]), Err(DecodeError::Malformed));
    }
    let newer = forged(bytes.clone(), |bytes| bytes[4] = 5);
    assert_eq!(Part::decode(&newer), Err(DecodeError::Version { found: 5, expected: 4 }));
    let claims_much =
        forged(bytes, |bytes| drop(bytes.splice(5.., [0xff, 0xff, 0xff, 0xff, 0xff, 0x7f])));
    assert_eq!(Part::decode(&claims_much), Err(DecodeError::Malformed));
}

#[test]
fn a_part_whose_arrays_do_not_add_up_is_refused() {
    let part = |narrow: &[u8], wide: &[u8]| {
        let field =
            |tag: u8, bytes: Vec<u8>| [vec![tag << 3 | 2, bytes.len() as u8], bytes].concat();
        let body = field(3, field(1, [&[narrow.len() as u8 / 4, 0, 0, 0], narrow, wide].concat()));
        Part::decode(&forged(Part::default().encode(), |bytes| drop(bytes.splice(5.., body))))
    };
    let entries = part(&[7, 0, 0, 0, 255, 255, 255, 255], &[9, 0, 0, 0, 0, 0, 0, 128])
        .unwrap()
        .lists[TableId(0)]
    .entries
    .clone();
    assert_eq!(entries, [(Handle::imported(7), Handle::unlocated(NodeId(9)))]);
    for bad in
        [part(&[0; 9], &[]), part(&[0; 4], &[]), part(&[255; 8], &[1; 8]), part(&[0; 8], &[1; 8])]
    {
        assert_eq!(bad, Err(DecodeError::Malformed));
    }
}

#[test]
fn a_manifest_cannot_name_a_file_outside_its_folder() {
    let pair = Pair::new(schema(3, Repeats::Keep), &[1], 1);
    for name in ["../ids.1.0", "/ids.1.0", "ids.1.0/../../x", "manifest", ""] {
        let mut manifest = pair.replica.checkpoint().manifest().clone();
        manifest.files[1].name = name.into();
        assert_eq!(Manifest::decode(&manifest.encode()), Err(DecodeError::Malformed));
    }
}

#[test]
fn a_folder_of_another_release_is_refused_as_such() {
    let pair = Pair::new(schema(3, Repeats::Keep), &[1], 1);
    let path = pair.dir.path().join("manifest");
    fs::write(&path, forged(fs::read(&path).unwrap(), |bytes| bytes[4] = 9)).unwrap();
    assert!(matches!(Replica::open(pair.dir.path()), Err(StoreError::Incompatible { .. })));
}

#[test]
fn a_manifest_with_an_unknown_field_is_refused_and_its_files_are_left_alone() {
    let pair = Pair::new(schema(3, Repeats::Keep), &[1], 1);
    let [path, unknown] = ["manifest", "log.1.99"].map(|name| pair.dir.path().join(name));
    fs::write(&unknown, "a file that only the new field names").unwrap();
    let field_15 = [15 << 3, 1];
    fs::write(&path, forged(fs::read(&path).unwrap(), |bytes| bytes.extend(field_15))).unwrap();
    assert!(matches!(Replica::open(pair.dir.path()), Err(StoreError::Incompatible { .. })));
    assert!(unknown.exists());
}

#[test]
fn files_open_as_those_of_a_graph_with_another_id() {
    let pair = with_every_file();
    let (dir, mut manifest) =
        (copy(&pair.replica.checkpoint()), pair.replica.checkpoint().manifest().clone());
    manifest.schema.graph.0 += 1;
    manifest.install(dir.path()).unwrap();
    crate::model::check_all(&pair.model, &Replica::open(dir.path()).unwrap()).unwrap();
}

#[test]
fn a_manifest_that_lies_makes_errors_and_no_panic() {
    let (pair, mut random) = (with_every_file(), Random(5));
    let (honest, mut opened) = (pair.replica.checkpoint().manifest().encode(), 0);
    // The schema and the epoch are at the start, and the layout is at the end.
    for at in (5..14).chain(honest.len() - 80..honest.len() - 8) {
        for value in [0, 1, 3, 127, random.next() as u8 % 128] {
            let bytes = forged(honest.clone(), |bytes| bytes[at] = value);
            let Ok(manifest) = Manifest::decode(&bytes) else { continue };
            let dir = copy(&pair.replica.checkpoint());
            let Ok(replica) = manifest.install(dir.path()).and_then(|()| Replica::open(dir.path()))
            else {
                continue;
            };
            opened += 1;
            for view in
                (0..=replica.applied().0).filter_map(|epoch| replica.view(Epoch(epoch)).ok())
            {
                for node in pair.model.handles.chunks(1) {
                    let _ = view.draw(node, 0, Fanout::ALL, 1000, &mut vec![], &mut vec![]);
                    let _ = view.append_rows(node, &mut vec![]);
                }
            }
            let _ = (replica.stats(), replica.compact_fully(&mut |_| ()));
        }
    }
    assert!(opened > 0);
}

#[test]
fn a_part_that_does_not_fit_is_refused_whole() {
    let mut pair = Pair::new(schema(2, Repeats::Merge), &[3, 3], 4);
    let (own, schema) = (pair.model.handles[0], pair.model.schema.clone());
    let unwritten = schema.owners().handle(PARTITION, 4);
    let foreign = schema.owners().handle(PartitionId(0), 2);
    let entry = |list, neighbor| {
        Part::from(ListsPart { entries: vec![(list, neighbor)], ..Default::default() })
    };
    let row = |node, bytes| {
        Part::from(RowsPart { nodes: vec![node], rows: vec![0; bytes], ..Default::default() })
    };
    let good = pair.model.part(&mut pair.random, 2, 2, 20);
    let mut other_table = Part::default();
    other_table.lists[TableId(9)].entries.push((own, own));
    let misfits = [
        entry(unwritten, own),
        entry(Handle(0), own),
        entry(own, Handle(1 << 40)),
        row(foreign, 4),
        row(Handle(0), 4),
        row(own, 5),
        Part::from(NodesPart { created: vec![NodeId(5)], ..Default::default() }),
        Part::from(RowsPart { row_times: vec![0], ..row(own, 4).rows[TableId::ROWS].clone() }),
        other_table,
    ];
    for misfit in misfits {
        assert!(matches!(pair.replica.apply(Epoch(2), [&good, &misfit]), Err(ApplyError::Bug(_))));
    }
    for epoch in [Epoch(0), Epoch(1), Epoch(u64::MAX)] {
        assert!(matches!(pair.replica.apply(epoch, [&good]), Err(ApplyError::Bug(_))));
    }
    pair.model.check_stats(pair.replica.stats());
    pair.apply(&good);
    pair.check_all();
}

#[test]
fn a_writer_refuses_what_it_could_not_read_back() {
    let (dir, schema) = (tempfile::tempdir().unwrap(), schema(2, Repeats::Keep));
    let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
    assert!(writer.push_node(NodeId(-1), &[0; 4]).is_err());
    assert!(writer.push_node(NodeId(1), &[0; 5]).is_err());
    assert!(writer.push_list(&[Handle(u32::MAX.into())]).is_err());
    assert!(writer.write_directory(&[(NodeId(-1), Handle(0))]).is_err());
    writer.push_list(&[]).unwrap();
    assert!(writer.finish().is_err());
}
