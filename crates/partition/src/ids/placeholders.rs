//! Refuses the strings with which programs fill a gap, where they would become a node.
//!
//! Without a table of nodes, every string at the end of an edge is a node. If half of the logins have the device
//! `NULL`, all those accounts become neighbors' neighbors. But `NULL` and `NA` are also real names and codes. So such
//! a word is an ordinary id unless it is on many edges, and `--string-ids` says that it is one even then.

use serde::{Deserialize, Serialize};

use crate::job::Job;
use crate::sort::flaws::found;
use crate::{Error, Result};

/// The empty string, and how SQL clients, pandas and R print a missing value.
const WORDS: [&str; 10] = ["", "NULL", "null", "(null)", "None", "nan", "NaN", "<NA>", "NA", "N/A"];
const LONGEST_WORD: usize = 6;
/// A word is refused if it is on this many edges of one table.
const MANY_EDGES: u64 = 20;

/// How often a slice of edges has each of the words, as `src` and as `dst`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Suspects([[u64; WORDS.len()]; 2]);

impl Suspects {
    pub(super) fn count(&mut self, end: usize, strings: &[&str]) {
        let short = strings.iter().filter(|it| it.len() <= LONGEST_WORD);
        let words = short.filter_map(|string| WORDS.iter().position(|it| it == string));
        words.for_each(|word| self.0[end][word] += 1);
    }

    /// Fails if the `slices` of a relation have a word that stands for a missing value.
    pub fn check(job: &Job<'_>, relation: usize, slices: &[Self]) -> Result<()> {
        for (word, end) in (0..WORDS.len()).flat_map(|word| [(word, 0), (word, 1)]) {
            let nodes = job.outline.input.node_types[job.outline.routes[relation].ends[end]].nodes;
            let mut allowed = match WORDS[word] {
                "" => 0,
                _ if nodes.are_strings_declared() => continue,
                _ => MANY_EDGES - 1,
            };
            for (slice, Self(counts)) in (0..).zip(slices) {
                let left = allowed.checked_sub(counts[end][word]);
                allowed =
                    left.ok_or_else(|| blame(job, (relation, slice, end), WORDS[word], allowed))?;
            }
        }
        Ok(())
    }
}

/// The error for the first edge of a slice that has a word at one `end`, after so many `allowed` ones.
fn blame(
    job: &Job<'_>,
    (relation, slice, end): (usize, u32, usize),
    word: &str,
    mut allowed: u64,
) -> Error {
    let title = job.outline.input.relations[relation].edges.columns_of_ends()[end];
    found(job.read_edges(relation, slice, |run| {
        for at in (0..run.src.len()).filter(|&at| run.strings[end].get(at) == Some(&word)) {
            let place = run.place.after(at);
            allowed = allowed.checked_sub(1).ok_or_else(|| match word {
                "" => Error::input(place, format!("{title} is an empty string"), "Fill it in, or drop the row"),
                _ => Error::input(
                    place,
                    format!("{title} is {word:?} here and on many other edges, which would all share one node"),
                    "If it stands for a missing value, drop those rows. If it is an id, give --string-ids",
                ),
            })?;
        }
        Ok(())
    }))
}
