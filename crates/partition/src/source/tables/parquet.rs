//! One Parquet file. Its chunks are its row groups.

use std::fmt::Display;

use arrow_schema::SchemaRef;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};

use super::files::Reader;
use super::format::{Batches, Format};
use crate::{Error, Result};

pub(super) struct Parquet {
    footer: ArrowReaderMetadata,
}

impl Parquet {
    pub fn open(name: &str, reader: &Reader) -> Result<Self> {
        // Parquet's own types are few; the Arrow schema that a writer may add makes many of each.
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
        })
    }
}

impl Format for Parquet {
    fn schema(&self) -> &SchemaRef {
        self.footer.schema()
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
        let batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata(reader, self.footer.clone())
                .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), columns))
                .with_row_groups(vec![chunk])
                .with_batch_size(rows)
                .build();
        Ok(Box::new(batches.map_err(|cause| cause.to_string())?))
    }

    fn damaged(&self, place: &dyn Display, cause: &str) -> Error {
        let problem = format!("the file is cut off, damaged or not Parquet ({cause})");
        Error::input(place, problem, "Write or copy it again")
    }
}
