//! An import's Parquet files, with bytes changed or cut off.
#![no_main]

use std::sync::{Arc, LazyLock};

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch};
use parquet::arrow::ArrowWriter;
use shoal_partition::source::{Source, Tables};
use tempfile::NamedTempFile;

/// One table that serves for the nodes and for the edges.
static FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    // The importer catches the Parquet library's panics, so libFuzzer's hook must not abort on them. A
    // panic that the importer does not catch still ends the run.
    std::panic::set_hook(Box::new(|_| ()));
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..5));
    let rows = (0..5).map(|_| Some([Some(1.0), Some(2.0)]));
    let x: ArrayRef = Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(rows));
    let columns = [("id", ids.clone()), ("x", x), ("src", ids.clone()), ("dst", ids)];
    let table = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), table.schema(), None).unwrap();
    writer.write(&table).unwrap();
    writer.into_inner().unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut bytes = FILE.clone();
    input.as_chunks().0.iter().for_each(|&edit| shoal_fuzz::damage(&mut bytes, edit));
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let path = file.path().to_str().unwrap();
    let Ok(source) = Tables::open(path, path) else { return };
    let shape = source.shape();
    (0..shape.node_chunks).for_each(|chunk| drop(source.read_nodes(chunk, &mut |_| Ok(()))));
    (0..shape.edge_chunks).for_each(|chunk| drop(source.read_edges(chunk, &mut |_| Ok(()))));
});
