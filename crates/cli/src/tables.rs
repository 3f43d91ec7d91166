//! Writing nodes and edges as Parquet, in the layout that `shoal import` reads.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;

/// Row groups are what readers share out, so each stays small.
const GROUP_BYTES: usize = 16 << 20;

/// Makes a folder for one table. Files of an earlier table would be read as part of this one.
pub fn create_folder(folder: &Path) -> Result<()> {
    let entries = fs::create_dir_all(folder).and_then(|()| fs::read_dir(folder));
    let mut entries = entries.with_context(|| format!("cannot make {}", folder.display()))?;
    ensure!(
        entries.next().is_none(),
        "{} is not empty: remove it, or choose another --out",
        folder.display()
    );
    Ok(())
}

/// Nodes, from their ids and their rows of `dim` little-endian float32.
pub fn nodes(ids: Vec<i64>, rows: &[u8], dim: u32) -> Result<RecordBatch> {
    let floats =
        Float32Array::from_iter_values(rows.as_chunks().0.iter().copied().map(f32::from_le_bytes));
    let item = Arc::new(Field::new_list_field(DataType::Float32, true));
    let x = FixedSizeListArray::try_new(item, dim.try_into()?, Arc::new(floats), None)?;
    Ok(RecordBatch::try_from_iter([("id", column(ids)), ("x", Arc::new(x))])?)
}

/// Edges, from the ids at their ends.
pub fn edges(src: Vec<i64>, dst: Vec<i64>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([("src", column(src)), ("dst", column(dst))])?)
}

fn column(ids: Vec<i64>) -> ArrayRef {
    Arc::new(Int64Array::from(ids))
}

/// Writes file `number` of the table in `folder`, from one or more pieces.
pub fn write_file(
    folder: &Path,
    number: u64,
    pieces: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<()> {
    let path = folder.join(format!("part-{number:05}.parquet"));
    let write = || -> Result<()> {
        let mut pieces = pieces;
        let first = pieces.next().context("there is nothing to write")??;
        // Ids and features are close to random, so a dictionary would only cost time.
        let properties = WriterProperties::builder().set_dictionary_enabled(false).build();
        let mut writer =
            ArrowWriter::try_new(File::create(&path)?, first.schema(), Some(properties))?;
        for piece in std::iter::once(Ok(first)).chain(pieces) {
            writer.write(&piece?)?;
            if writer.in_progress_size() >= GROUP_BYTES {
                writer.flush()?;
            }
        }
        writer.close()?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
