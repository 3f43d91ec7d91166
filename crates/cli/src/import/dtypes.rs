//! The types in which an import stores its groups of features.

use anyhow::{Result, bail};
use shoal_import::source::{Columns, GroupColumns};
use shoal_types::{Dtype, Group};

/// A type, and the group that it is for. Without a group, it is for all that have none of their own.
pub type Choice = (Option<String>, Dtype);

pub struct Dtypes(pub Vec<Choice>);

/// Reads `float16` or `codes=int64`.
pub fn parse(text: &str) -> Result<Choice, String> {
    let (group, name) = text.rsplit_once('=').map_or((None, text), |(group, it)| (Some(group), it));
    let dtype = name.parse()?;
    Ok((group.map(str::to_owned), dtype))
}

impl Dtypes {
    /// Gives each group the type that was chosen for it, if any was.
    pub fn apply(&self, columns: &mut Columns) {
        let find = |group| self.0.iter().rfind(|it| it.0.as_deref() == group).map(|it| it.1);
        columns.dtype = find(Some(Group::DEFAULT)).or(find(None)).or(columns.dtype);
        for group in &mut columns.groups {
            let own = self.0.iter().rfind(|it| it.0.as_ref() == Some(&group.name)).map(|it| it.1);
            group.dtype = own.or(find(None)).or(group.dtype);
        }
    }

    /// Fails if a type was chosen for a group that is neither `x` nor among these.
    pub fn check<'a>(&self, groups: impl Iterator<Item = &'a GroupColumns> + Clone) -> Result<()> {
        let is_known =
            |name: &String| name == Group::DEFAULT || groups.clone().any(|it| it.name == *name);
        match self.0.iter().filter_map(|it| it.0.as_ref()).find(|name| !is_known(name)) {
            Some(name) => bail!("--dtype names {name:?}, which is no group of features"),
            None => Ok(()),
        }
    }
}
