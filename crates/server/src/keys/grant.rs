//! What one token allows, and the file that lists the tokens.

use std::collections::HashMap;
use std::sync::Arc;

use shoal_protocol::access::Right;
use shoal_protocol::limits::{COMPANION_PREFIX, check_graph_name};
use shoal_protocol::{Error, Priority};

#[derive(Debug)]
pub(crate) struct Grant {
    pub right: Right,
    /// Tells the token from all others.
    pub holder: u64,
    /// The names of the graphs that it is limited to. With none, it is for all.
    graphs: Vec<String>,
    highest: Priority,
}

impl Grant {
    /// What every caller has on a server without keys.
    pub const ALL: Self =
        Self { right: Right::Server, holder: 0, graphs: Vec::new(), highest: Priority::High };

    /// The priority that a call gets if it asks for this one.
    pub fn priority(&self, asked: Option<Priority>) -> Priority {
        asked.unwrap_or_default().min(self.highest)
    }

    /// Fails unless the token is good for the graph that now has this `name`. One without a name has been dropped.
    pub fn cover(&self, name: impl FnOnce() -> Option<String>) -> Result<(), Error> {
        let Some(name) = (!self.graphs.is_empty()).then(name).flatten() else { return Ok(()) };
        let name = name.strip_prefix(COMPANION_PREFIX).unwrap_or(&name);
        match self.graphs.iter().any(|own| own == name) {
            true => Ok(()),
            false => Err(Error::Unauthorized(format!(
                "the token is only for the graphs {:?}, and not for {name:?}",
                self.graphs
            ))),
        }
    }

    fn limit(&mut self, word: &str) -> Result<(), String> {
        match word.split_once('=') {
            Some(("graph" | "priority", _)) if self.right >= Right::Admin => {
                Err(format!("a token with the {} right cannot be limited", self.right))
            }
            Some(("graph", name)) => {
                self.graphs.push(name.to_owned());
                check_graph_name(name).map_err(|error| error.to_string())
            }
            Some(("priority", name)) => {
                name.parse().map(|it| self.highest = it).map_err(|error: Error| error.to_string())
            }
            _ => Err("only graph=NAME and priority=NAME may follow the hash".into()),
        }
    }
}

/// Each line is a right, a token's SHA-256 and any limits. `#` starts a comment.
pub(crate) fn parse_tokens(text: &str) -> Result<HashMap<String, Arc<Grant>>, String> {
    let mut grants = HashMap::new();
    for (number, line) in (1..).zip(text.lines()) {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        let (Some(word), mut bytes) = (words.next(), [[0; 8]; 4]) else { continue };
        let right = Right::ALL.into_iter().find(|right| right.to_string() == word);
        let hash =
            words.next().filter(|it| hex::decode_to_slice(it, bytes.as_flattened_mut()).is_ok());
        let (Some(right), Some(hash)) = (right, hash) else {
            return Err(format!("line {number} is not a right followed by a token's SHA-256"));
        };
        let mut grant = Grant { right, holder: u64::from_le_bytes(bytes[0]), ..Grant::ALL };
        words.try_for_each(|it| grant.limit(it)).map_err(|why| format!("line {number}: {why}"))?;
        grants.insert(hash.to_ascii_lowercase(), grant.into());
    }
    Ok(grants)
}
