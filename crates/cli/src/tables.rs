//! Writing nodes and edges as Parquet, in the layout that `shoal import` reads.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::types::{
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType,
};
use arrow_array::{
    ArrayRef, BooleanArray, FixedSizeListArray, Float16Array, Float32Array, Int32Array, Int64Array,
    ListArray, RecordBatch, StringArray, UInt16Array,
};
use arrow_schema::Field;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use shoal_client::{EdgePage, Error, NodePage};
pub use shoal_import::source::TIME;
use shoal_import::source::{
    FIRST_ROW, KNOWN_AT, LAST_ACTIVE, REMOVED_AT, ROW_TIME, TIME_IF_OLDER, WAITS,
};
use shoal_types::{Dtype, Repeats, Schema, Time, TimeUnit, Timed, format_span};

/// The columns that `shoal export` writes edge data to, and that `shoal ingest` looks in.
pub const EDGE_ATTR: &str = "edge_attr";
pub const EDGE_ID: &str = "e_id";

/// The size of a row group. Row groups are read in parallel, so each stays small.
const GROUP_BYTES: usize = 16 << 20;

/// Makes a folder for one table. The folder must not hold an earlier table's files, since an import
/// would read them as part of this one.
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
fn nodes(ids: Vec<i64>, rows: &[u8], dim: u32, dtype: Dtype) -> Result<RecordBatch> {
    let x = lists(rows, ids.len(), dim, dtype)?;
    Ok(RecordBatch::try_from_iter([("id", column(ids)), ("x", x)])?)
}

/// A page of a graph's nodes, with the times of their rows if it has any.
pub fn node_page(page: NodePage, schema: &Schema) -> Result<RecordBatch> {
    let time = schema.timed.map(|timed| (TIME, times(page.time, timed.unit)));
    with_columns(&nodes(page.ids, &page.x, schema.dim(), schema.dtype())?, [time])
}

/// Like [`node_page`]. If rows have times, it adds columns that say whether each row is its node's first,
/// which `row_time` that node was given last, whether the row waits for the clock and, if it can go idle, when it was last active.
pub fn version_page(mut page: NodePage, schema: &Schema) -> Result<RecordBatch> {
    let Some(timed) = schema.timed else { return node_page(page, schema) };
    let is_first: ArrayRef = Arc::new(BooleanArray::from(std::mem::take(&mut page.is_first)));
    let [row_time, last_active] =
        [&mut page.row_time, &mut page.last_active].map(|it| times(std::mem::take(it), timed.unit));
    let last_active = schema.drops_idle().then_some((LAST_ACTIVE, last_active));
    let waits: ArrayRef =
        Arc::new(BooleanArray::from_iter(page.waits.iter().map(|it| Some(it.is_some()))));
    let if_older = times(page.waits.iter().map(|it| it.unwrap_or(Time::MIN)).collect(), timed.unit);
    let more = [
        Some((FIRST_ROW, is_first)),
        Some((ROW_TIME, row_time)),
        last_active,
        Some((WAITS, waits)),
        Some((TIME_IF_OLDER, if_older)),
    ];
    with_columns(&node_page(page, schema)?, more)
}

/// A page of a graph's edges, with whatever data it keeps about them.
pub fn edge_page(page: EdgePage, schema: &Schema) -> Result<RecordBatch> {
    let attrs = lists(&page.edge_attr, page.src.len(), schema.attr_dim(), Dtype::Float32)?;
    let more = [
        schema.timed.map(|timed| (TIME, times(page.time, timed.unit))),
        (schema.attr_dim() > 0).then_some((EDGE_ATTR, attrs)),
        schema.edge_ids().then(|| (EDGE_ID, column(page.e_id))),
    ];
    with_columns(&edges(page.src, page.dst)?, more)
}

/// Like [`edge_page`]. If the graph has `rules` for times, it adds a column that says when each edge became known.
pub fn known_edge_page(
    mut page: EdgePage,
    schema: &Schema,
    rules: Option<Timed>,
) -> Result<RecordBatch> {
    let known_at = std::mem::take(&mut page.known_at);
    let known_at = rules.map(|timed| (KNOWN_AT, times(known_at, timed.unit)));
    let removed_at =
        page.removed_at.take().zip(rules).map(|(it, timed)| (REMOVED_AT, times(it, timed.unit)));
    with_columns(&edge_page(page, schema)?, [known_at, removed_at])
}

fn with_columns<'a>(
    table: &RecordBatch,
    more: impl IntoIterator<Item = Option<(&'a str, ArrayRef)>>,
) -> Result<RecordBatch> {
    let fields = table.schema_ref().fields().iter().zip(table.columns());
    let own =
        fields.map(|(field, column)| (field.name().clone(), column.clone(), field.is_nullable()));
    let more = more.into_iter().flatten().map(|(name, column)| {
        (
            name.to_owned(),
            column,
            [TIME, KNOWN_AT, REMOVED_AT, ROW_TIME, LAST_ACTIVE, TIME_IF_OLDER].contains(&name),
        )
    });
    Ok(RecordBatch::try_from_iter_with_nullable(own.chain(more))?)
}

/// A row that has no time gets a null.
fn times(times: Vec<Time>, unit: Option<TimeUnit>) -> ArrayRef {
    let times =
        Int64Array::from_iter(times.into_iter().map(|it| Timed::is_valid(it).then_some(it)));
    match unit {
        None => Arc::new(times),
        // Parquet has no seconds.
        Some(TimeUnit::Seconds) => {
            let millis = times.unary::<_, TimestampMillisecondType>(|it| it.saturating_mul(1000));
            Arc::new(millis.with_timezone_utc())
        }
        Some(TimeUnit::Millis) => {
            Arc::new(times.reinterpret_cast::<TimestampMillisecondType>().with_timezone_utc())
        }
        Some(TimeUnit::Micros) => {
            Arc::new(times.reinterpret_cast::<TimestampMicrosecondType>().with_timezone_utc())
        }
        Some(TimeUnit::Nanos) => {
            Arc::new(times.reinterpret_cast::<TimestampNanosecondType>().with_timezone_utc())
        }
    }
}

/// A column of `count` lists, each of `dim` little-endian numbers.
fn lists(rows: &[u8], count: usize, dim: u32, dtype: Dtype) -> Result<ArrayRef> {
    let narrow = || rows.as_chunks().0.iter().copied().map(u16::from_le_bytes);
    let features: ArrayRef = match dtype {
        Dtype::Float32 => Arc::new(Float32Array::from_iter_values(
            rows.as_chunks().0.iter().copied().map(f32::from_le_bytes),
        )),
        Dtype::Float16 => {
            Arc::new(Float16Array::from_iter_values(narrow().map(half::f16::from_bits)))
        }
        // Parquet has no bfloat16, so the values' bits are stored as uint16.
        Dtype::Bfloat16 => Arc::new(UInt16Array::from_iter_values(narrow())),
        Dtype::Int32 => Arc::new(Int32Array::from_iter_values(
            rows.as_chunks().0.iter().copied().map(i32::from_le_bytes),
        )),
        Dtype::Int64 => Arc::new(Int64Array::from_iter_values(
            rows.as_chunks().0.iter().copied().map(i64::from_le_bytes),
        )),
        // Parquet has no 8-bit floats either, but float16 holds each of them exactly.
        Dtype::Float8 => {
            return lists(
                &dtype.converted(rows.to_vec(), Dtype::Float16),
                count,
                dim,
                Dtype::Float16,
            );
        }
    };
    let item = Arc::new(Field::new_list_field(features.data_type().clone(), true));
    if dim == 0 {
        // pyarrow would write a list of the fixed size 0 back as one with a null in it.
        let (item, offsets, values, _) = ListArray::new_null(item, count).into_parts();
        return Ok(Arc::new(ListArray::try_new(item, offsets, values, None)?));
    }
    Ok(Arc::new(FixedSizeListArray::try_new_with_length(
        item,
        dim.try_into()?,
        features,
        None,
        count,
    )?))
}

/// Edges, from the ids at their ends.
fn edges(src: Vec<i64>, dst: Vec<i64>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([("src", column(src)), ("dst", column(dst))])?)
}

fn column(ids: Vec<i64>) -> ArrayRef {
    Arc::new(Int64Array::from(ids))
}

/// Writes file `number` of the table in `folder`, from one or more record batches, and returns its
/// path.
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

/// The options that give an import of the files the same rules as this graph has.
pub fn import_flags(schema: &Schema) -> String {
    // A duration keeps its meaning if the import is given another --time-unit.
    let unit = schema.timed.and_then(|it| it.unit);
    let span = |flag: &str, value: Option<i64>| {
        let fits = |it: &String| it.parse::<shoal_import::partition::Span>().is_ok();
        let text = Some(format_span(value?, unit)).filter(fits).unwrap_or(value?.to_string());
        Some(format!("{flag} {text}"))
    };
    let flags =
        [
            schema.directed().then(|| "directed".to_owned()),
            (schema.repeats() == Repeats::Merge).then(|| "repeats merge".to_owned()),
            (schema.dtype() == Dtype::Float8 || schema.dtype().is_integer())
                .then(|| format!("dtype {}", schema.dtype())),
            schema.names().map(|table| format!("name-bytes {}", table.width)),
            (schema.attr_dim() > 0).then(|| format!("edge-attr {}", EDGE_ATTR)),
            schema.edge_ids().then(|| format!("edge-id {}", EDGE_ID)),
            schema.relation().weight.as_ref().map(|it| {
                format!("weight {}", shlex::try_quote(&it.to_string()).unwrap_or_default())
            }),
        ];
    let time_flags = schema.timed.into_iter().flat_map(|timed| {
        [
            Some(format!("time {}", TIME)),
            span("window", timed.window),
            timed.drop_idle.then(|| "drop-idle".to_owned()),
            span("row-step", Some(timed.row_step).filter(|&step| step != 1)),
            span("max-late", timed.max_late),
            span("max-jump", timed.max_jump),
            span("max-future", timed.max_future),
        ]
    });
    flags.into_iter().chain(time_flags).flatten().map(|flag| format!(" --{flag}")).collect()
}

/// Replaces the ids of nodes in the `named` columns of a page by their string ids.
pub fn with_names(
    page: &RecordBatch,
    named: &[&str],
    names: impl Fn(&[i64]) -> Result<Vec<String>, Error>,
) -> Result<RecordBatch> {
    let mut columns = Vec::new();
    for (field, column) in page.schema().fields().iter().zip(page.columns()) {
        let column: ArrayRef = match field.name().as_str() {
            name if named.contains(&name) => {
                let ids = column.as_primitive::<Int64Type>().values();
                Arc::new(StringArray::from(names(ids)?))
            }
            _ => Arc::clone(column),
        };
        columns.push((field.name().clone(), column, field.is_nullable()));
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
