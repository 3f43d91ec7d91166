//! One Parquet file. Its chunks are its row groups.

use std::fmt::Display;
use std::sync::{Arc, OnceLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{TimestampMillisecondType, TimestampNanosecondType};
use arrow_array::{RecordBatch, TimestampNanosecondArray};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_schema};
use parquet::basic::Type;

use super::files::{InputFile, Reader};
use super::format::{Batches, Format};
use crate::{Error, Result};

pub(super) struct Parquet {
    footer: ArrowReaderMetadata,
    /// The Arrow schema that the writer has embedded.
    declared: OnceLock<Option<Schema>>,
}

impl Parquet {
    pub fn open(name: &str, reader: &Reader) -> Result<Self> {
        // Ignore the Arrow schema that a writer may have embedded. It could turn one Parquet type into
        // any of several Arrow types, which would all need handling.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let unreadable = |cause: &str| {
            let problem = format!("the file is cut off, damaged or not Parquet ({cause})");
            Error::input(
                name,
                problem,
                "Write or copy it again. If it is plain CSV, end its name in .csv",
            )
        };
        Ok(Self {
            footer: reader.decode(unreadable, || ArrowReaderMetadata::load(reader, options))?,
            declared: OnceLock::new(),
        })
    }

    /// Whether a file is Parquet, and is empty.
    pub fn has_no_rows(file: &InputFile) -> bool {
        let opened = Self::open(&file.name, &Arc::new(file.clone()).open());
        opened.is_ok_and(|it| it.chunk_rows().iter().all(|&rows| rows == 0))
    }

    /// Whether it says that another library than this program's has written it.
    pub fn is_foreign(&self) -> bool {
        let writer = self.footer.metadata().file_metadata().created_by();
        writer.is_some_and(|it| !it.starts_with("parquet-rs"))
    }

    /// Finds those of `columns` that have the type INT96, in which Spark writes timestamps. Returns
    /// metadata with which they decode as milliseconds, for [`mark_overflows`], and their indices.
    /// Returns `None` if there are none.
    fn for_int96(&self, columns: &[usize]) -> Option<(ArrowReaderMetadata, Vec<usize>)> {
        let stored = self.footer.parquet_schema().root_schema().get_fields();
        let is_int96 = |&at: &usize| {
            stored[at].is_primitive() && stored[at].get_physical_type() == Type::INT96
        };
        let found = Vec::from_iter(columns.iter().copied().filter(is_int96));
        if found.is_empty() {
            return None;
        }
        let mut fields = Vec::from_iter(self.schema().fields().iter().map(|it| (**it).clone()));
        for &at in &found {
            fields[at].set_data_type(DataType::Timestamp(TimeUnit::Millisecond, None));
        }
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let footer = ArrowReaderMetadata::try_new(self.footer.metadata().clone(), options);
        Some((footer.ok()?, found))
    }
}

/// INT96 is decoded as nanoseconds, which wrap around silently before 1677 and after 2262. `millis`
/// holds the same columns decoded as milliseconds. Where the two disagree, this replaces the value by
/// `i64::MAX`, which is later refused as an invalid time.
fn mark_overflows(batch: RecordBatch, millis: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let (schema, mut columns, _) = batch.into_parts();
    for (field, millis) in millis.schema_ref().fields().iter().zip(millis.columns()) {
        let column = &mut columns[schema.index_of(field.name())?];
        let pairs = column.as_primitive::<TimestampNanosecondType>().iter();
        let pairs = pairs.zip(millis.as_primitive::<TimestampMillisecondType>().values());
        let checked = pairs.map(|(nanos, &millis)| {
            nanos.map(
                |nanos| if (nanos / 1_000_000).abs_diff(millis) <= 1 { nanos } else { i64::MAX },
            )
        });
        *column = Arc::new(TimestampNanosecondArray::from_iter(checked));
    }
    RecordBatch::try_new(schema, columns)
}

impl Format for Parquet {
    fn schema(&self) -> &SchemaRef {
        self.footer.schema()
    }

    fn declared(&self, column: &str) -> Option<&Field> {
        let file = self.footer.metadata().file_metadata();
        let parse = || parquet_to_arrow_schema(file.schema_descr(), file.key_value_metadata()).ok();
        let schema = self.declared.get_or_init(parse).as_ref()?;
        schema.field_with_name(column).ok()
    }

    fn chunk_rows(&self) -> Vec<u64> {
        let groups = self.footer.metadata().row_groups().iter();
        groups.map(|group| u64::try_from(group.num_rows()).unwrap_or(0)).collect()
    }

    fn batches(
        &self,
        reader: Reader,
        chunk: usize,
        columns: Vec<usize>,
        rows: usize,
    ) -> Result<Batches, String> {
        let read = |footer, columns| {
            ParquetRecordBatchReaderBuilder::new_with_metadata(reader.clone(), footer)
                .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), columns))
                .with_row_groups(vec![chunk])
                .with_batch_size(rows)
                .build()
                .map_err(|cause| cause.to_string())
        };
        let batches = read(self.footer.clone(), columns.clone())?;
        let Some((footer, columns)) = self.for_int96(&columns) else {
            return Ok(Box::new(batches));
        };
        let pairs = batches.zip(read(footer, columns)?);
        Ok(Box::new(pairs.map(|(batch, millis)| mark_overflows(batch?, &millis?))))
    }

    fn damaged(&self, place: &dyn Display, cause: &str) -> Error {
        let problem = format!("the file is cut off, damaged or not Parquet ({cause})");
        Error::input(place, problem, "Write or copy it again")
    }
}
