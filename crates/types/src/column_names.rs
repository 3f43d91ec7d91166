//! How a name finds its column. Imports, ingests and writes all go by this one rule.

/// Whether two names of columns differ at most in their case, and in the spaces around them.
pub fn is_same_name(one: &str, other: &str) -> bool {
    if one.is_ascii() && other.is_ascii() {
        return one.trim().eq_ignore_ascii_case(other.trim());
    }
    let [one, other] = [one, other].map(|it| it.trim().chars().flat_map(char::to_lowercase));
    one.eq(other)
}

/// Which of a table's columns a name means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnMatch {
    /// None of them.
    Missing,
    /// The one at this position.
    One(usize),
    /// It may mean any of several, the first of which is at this position.
    Several(usize),
}

impl ColumnMatch {
    /// Looks among `columns` for exactly this name, or else for the [same](is_same_name) one.
    pub fn of<'a>(name: &str, columns: impl Iterator<Item = &'a str> + Clone) -> Self {
        for is_match in [str::eq, is_same_name] {
            let mut found = columns.clone().enumerate().filter(|(_, it)| is_match(it, name));
            if let Some((at, _)) = found.next() {
                return if found.next().is_some() { Self::Several(at) } else { Self::One(at) };
            }
        }
        Self::Missing
    }

    /// The position of the first column that the name may mean.
    pub fn first(self) -> Option<usize> {
        match self {
            Self::Missing => None,
            Self::One(at) | Self::Several(at) => Some(at),
        }
    }
}
