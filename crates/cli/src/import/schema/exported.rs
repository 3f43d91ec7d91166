//! Lets the command line change the options in an export's `graph.toml`, as it does those of a plain export.

use anyhow::{Result, bail};
use shoal_import::source::Origin;
use shoal_types::{Column, ColumnSet, TimeUnit, Weight};
use toml::Value;

use super::SchemaFile;
use crate::import::Args;
use crate::import::time::span_in_unit;
use crate::tables::{EDGE_ATTR, EDGE_ID, TIME};

impl SchemaFile {
    /// Converts its lengths of time, which count the export's unit.
    pub(super) fn in_unit(mut self, unit: Option<TimeUnit>) -> Self {
        let own = self.export.as_ref().and_then(|it| it.time?.unit);
        let is_span = |key: &str| ["row_step", "max_late", "max_jump", "max_future"].contains(&key);
        let limits = self.options.iter_mut().filter(|it| is_span(it.0)).map(|it| it.1);
        for span in limits.chain(self.contents.edges.iter_mut().flat_map(|it| &mut it.window)) {
            if let Value::Integer(span) = span {
                *span = span_in_unit(*span, own, unit);
            }
        }
        self
    }

    /// Takes from each table the options that the command line sets. Those that it cannot change are refused.
    pub fn with_options_of(mut self, args: &Args) -> Result<Self> {
        let Some(export) = &self.export else { return Ok(self) };
        // An edited file may have options at its top, which `args` has too.
        let is_typed = |key, is_set| is_set && !self.options.contains_key(key);
        let (columns, is_other) = (args.columns(), |given: &String, own| given != own);
        let fixed = [
            ("features", !(columns.features.is_empty() && columns.groups.is_empty())),
            ("time", columns.time.iter().any(|it| is_other(it, TIME))),
            ("edge_attr", columns.edge_attr.iter().any(|it| is_other(it, EDGE_ATTR))),
            ("edge_id", columns.edge_id.iter().any(|it| is_other(it, EDGE_ID))),
        ];
        if let Some((key, _)) = fixed.into_iter().find(|&(key, is_set)| is_typed(key, is_set)) {
            bail!(
                "--{} cannot choose the columns of this export's tables: edit {}, and remove \"checksums\" from \
                 export.json",
                key.replace('_', "-").replace("features", "features or --group"),
                self.location
            );
        }
        for own in self.contents.nodes.values_mut().map(|it| it.get_mut()) {
            own.name_bytes.take_if(|_| is_typed("name_bytes", args.name_bytes.is_some()));
        }
        for own in &mut self.contents.edges {
            let attributes = attributes(export, own.path.as_deref());
            let has_weight = args.weight.iter().any(|it| Weight::among(&attributes, it).is_some());
            own.weight.take_if(|_| is_typed("weight", has_weight));
            own.window.take_if(|_| is_typed("window", args.time.options().window.is_some()));
            own.directed.take_if(|_| is_typed("directed", args.directed || args.undirected));
            own.repeats.take_if(|_| is_typed("repeats", args.repeats.is_some()));
        }
        Ok(self)
    }
}

/// The attributes of the edges at a `path` of an export. If they have no names, any index may be among them.
fn attributes(export: &Origin, path: Option<&str>) -> ColumnSet {
    let named = path.and_then(|it| export.tables.get(it)?["columns"].get(EDGE_ATTR));
    let named = named.and_then(|it| serde_json::from_value::<Vec<Column>>(it.clone()).ok());
    named.filter(|it| !it.is_empty()).map_or_else(|| ColumnSet::unnamed(u32::MAX), ColumnSet::of)
}
