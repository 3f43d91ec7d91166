//! Writing nodes and edges as Parquet, in the layout that `shoal import` reads.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{
    ArrayRef, FixedSizeListArray, Float16Array, Float32Array, Int64Array, RecordBatch, UInt16Array,
};
use arrow_schema::Field;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use shoal_types::Dtype;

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

/// Nodes, from their ids and their rows of `dim` little-endian features.
pub fn nodes(ids: Vec<i64>, rows: &[u8], dim: u32, dtype: Dtype) -> Result<RecordBatch> {
    let narrow = || rows.as_chunks().0.iter().copied().map(u16::from_le_bytes);
    let features: ArrayRef = match dtype {
        Dtype::Float32 => Arc::new(Float32Array::from_iter_values(
            rows.as_chunks().0.iter().copied().map(f32::from_le_bytes),
        )),
        Dtype::Float16 => {
            Arc::new(Float16Array::from_iter_values(narrow().map(half::f16::from_bits)))
        }
        // Parquet has no such type, so it gets the bits.
        Dtype::Bfloat16 => Arc::new(UInt16Array::from_iter_values(narrow())),
    };
    let item = Arc::new(Field::new_list_field(features.data_type().clone(), true));
    let x = FixedSizeListArray::try_new(item, dim.try_into()?, features, None)?;
    Ok(RecordBatch::try_from_iter([("id", column(ids)), ("x", Arc::new(x))])?)
}

/// Edges, from the ids at their ends.
pub fn edges(src: Vec<i64>, dst: Vec<i64>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([("src", column(src)), ("dst", column(dst))])?)
}

fn column(ids: Vec<i64>) -> ArrayRef {
    Arc::new(Int64Array::from(ids))
}

/// Writes file `number` of the table in `folder`, from one or more pieces, and says where it is.
pub fn write_file(
    folder: &Path,
    number: u64,
    pieces: impl Iterator<Item = Result<RecordBatch>>,
) -> Result<PathBuf> {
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
    write().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}
