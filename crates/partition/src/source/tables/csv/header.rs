//! Finds a CSV file's header, and with it the file's delimiter.
//!
//! Nothing is guessed from how often a character occurs. The header is the line that names a column which
//! the table must have, and the delimiter is the one that sets that name apart.

use serde::{Deserialize, Serialize};
use shoal_types::is_same_name;

use super::records::{Dialect, Failure, Position, Record, Records};

const DELIMITERS: [u8; 4] = *b",\t;|";
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// How many lines of titles or comments may come before the header.
const MAX_TITLES: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Header {
    pub dialect: Dialect,
    pub names: Record,
    /// Where the first row begins.
    pub end: Position,
}

impl Header {
    /// Finds the header in the `start` of a file. If no line has the column `key`, it is the first line, so
    /// that an error can say which columns there are.
    pub fn find(start: &[u8], key: &str, has_escapes: bool) -> Result<Self, Failure> {
        let text = start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(start);
        let first = Position { byte: (start.len() - text.len()) as u64, line: 1 };
        let lines = |delimiter| {
            let dialect = Dialect { delimiter, has_escapes };
            let mut records = Records::new(text, dialect, first);
            std::iter::repeat_with(move || {
                let mut names = Record::default();
                records.read(&mut names).map(|_| Self { dialect, names, end: records.position() })
            })
        };
        let readings = DELIMITERS
            .map(|it| Vec::from_iter(lines(it).take(MAX_TITLES + 1).map_while(Result::ok)));
        let found = readings.iter().filter_map(|lines| {
            let at =
                lines.iter().position(|line| line.titles().any(|it| is_same_name(&it, key)))?;
            Some((&lines[..at], &lines[at]))
        });
        let Some((titles, header)) = found.min_by_key(|(titles, _)| titles.len()) else {
            let first_lines = readings.iter().rev().filter_map(|lines| lines.first());
            let widest = first_lines.max_by_key(|line| line.names.len()).cloned();
            return widest.map_or_else(|| lines(b',').next().expect("the lines never end"), Ok);
        };
        // A first line such as `sep=;` tells Excel the delimiter.
        let may_be_row = |it: &Record| it.len() == header.names.len() && it.field(0) != b"sep=";
        if let Some(row) = titles.iter().find(|it| may_be_row(&it.names)) {
            return Err(Failure::Malformed(format!(
                "its header is on line {}, and line {} above it may be a row: remove the lines above \
                 the header",
                header.names.line, row.names.line
            )));
        }
        Ok(header.clone())
    }

    /// Whether a record with as many fields is this header again, as in files that were joined end to end. It is
    /// an error if it has the same names in another order or case, since the rows below may then be read wrongly.
    pub fn is_repeated_by(&self, row: &Record) -> Result<bool, Failure> {
        // A mark hides the quotes after it from the parser.
        let first = row.field(0).strip_prefix(BYTE_ORDER_MARK).map(<[u8]>::trim_ascii);
        let first = first
            .map(|it| it.strip_prefix(b"\"").and_then(|it| it.strip_suffix(b"\"")).unwrap_or(it));
        let fields = || first.into_iter().chain(row.fields().skip(first.iter().len()));
        if !self.names.fields().all(|name| fields().any(|it| it.eq_ignore_ascii_case(name))) {
            return Ok(false);
        }
        fields().eq(self.names.fields()).then_some(true).ok_or_else(|| {
            Failure::Malformed(format!(
                "line {} has the header's names in another order or case: keep such files apart",
                row.line
            ))
        })
    }

    pub fn titles(&self) -> impl Iterator<Item = String> {
        self.names.fields().map(|name| String::from_utf8_lossy(name).into_owned())
    }
}
