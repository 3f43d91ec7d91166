//! The options of `shoal plan` that describe a graph with types.

use anyhow::{Result, ensure};

use super::positive;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Types")]
pub struct Args {
    /// In place of --nodes and --dim, a type with its nodes and the width of each group of features, as in
    /// account=3e9:256:8. Give it once for each type.
    #[arg(long, value_name = "NAME=NODES[:DIM...]", value_parser = node_type)]
    #[arg(conflicts_with_all = ["nodes", "dim", "edges"], requires = "edge_type")]
    node_type: Vec<(String, f64, Vec<f64>)>,
    /// In place of --edges, a relation with its edges, as in account,pays,merchant=40e9. Each gets a reverse.
    #[arg(long, value_name = "SRC,NAME,DST=EDGES", value_parser = edge_type, requires = "node_type")]
    edge_type: Vec<([String; 2], f64)>,
}

/// A graph's size. The last three are means over its nodes.
pub struct Size {
    pub nodes: f64,
    pub edges: f64,
    pub dim: f64,
    pub groups: f64,
    pub lists: f64,
}

fn node_type(text: &str) -> Result<(String, f64, Vec<f64>), &'static str> {
    let (name, numbers) = text.split_once('=').ok_or("write a type as account=3e9:256")?;
    let mut numbers = numbers.split(':').map(positive).collect::<Result<Vec<_>, _>>()?;
    Ok((name.into(), numbers.remove(0), numbers))
}

fn edge_type(text: &str) -> Result<([String; 2], f64), &'static str> {
    const FORM: &str = "write a relation as account,pays,merchant=40e9";
    let (names, edges) = text.split_once('=').ok_or(FORM)?;
    let [src, _, dst] = Vec::from_iter(names.split(','))[..] else { return Err(FORM) };
    Ok(([src.into(), dst.into()], positive(edges)?))
}

impl Args {
    pub fn size(&self) -> Result<Size> {
        let mut lists = 0.0;
        for end in self.edge_type.iter().flat_map(|(ends, _)| ends) {
            let nodes = self.node_type.iter().find(|it| it.0 == *end).map(|it| it.1);
            ensure!(nodes.is_some(), "no --node-type is called {end}");
            lists += nodes.unwrap_or_default();
        }
        let nodes: f64 = self.node_type.iter().map(|it| it.1).sum();
        let mean = |of: fn(&[f64]) -> f64| {
            self.node_type.iter().map(|it| it.1 * of(&it.2)).sum::<f64>() / nodes
        };
        let (dim, groups) = (mean(|dims| dims.iter().sum()), mean(|dims| dims.len() as f64));
        ensure!(dim > 0.0, "no type has features: give their width as in account=3e9:256");
        Ok(Size {
            nodes,
            edges: self.edge_type.iter().map(|it| it.1).sum(),
            dim,
            groups,
            lists: lists / nodes,
        })
    }
}
