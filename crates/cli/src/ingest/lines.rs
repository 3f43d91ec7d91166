//! Records from lines of JSON.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result};
use shoal_import::source::Columns;

use super::line::Parser;
use super::names::Registrar;
use super::record::{NO_HINT, Record};
use super::target::Target;

const MAX_LINE_BYTES: u64 = 16 << 20;
/// The size of the input buffer. The string ids of the lines in it are looked up together.
const BUFFER_BYTES: usize = 1 << 20;

/// Reads one JSON object from each line. Unknown fields and blank lines are skipped. The first so many are `written` already.
pub fn read(
    input: impl Read,
    schema: &Target,
    columns: &Columns,
    registrar: Option<&Registrar>,
    written: u64,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let (mut input, mut line) = (BufReader::with_capacity(BUFFER_BYTES, input), String::new());
    let (mut records, mut parser) = (Vec::<Record>::new(), Parser::new(schema, columns)?);
    parser.written = written;
    for number in 1u64.. {
        line.clear();
        let mut read_one = || -> Result<bool> {
            let has_ended = input.by_ref().take(MAX_LINE_BYTES).read_line(&mut line)? == 0;
            let line = line.trim_start_matches('\u{feff}');
            if !line.trim().is_empty() {
                records.push(parser.record(line)?);
                parser.written = parser.written.saturating_sub(1);
            }
            Ok(has_ended)
        };
        let has_ended = read_one().with_context(|| format!("standard input, line {number}"));
        let is_more_at_hand = matches!(has_ended, Ok(false)) && input.buffer().contains(&b'\n');
        if let Some(registrar) = registrar {
            if is_more_at_hand {
                continue;
            }
            let ids = registrar.ids(&Vec::from_iter(parser.strings.iter().map(String::as_str)))?;
            let places = records.iter_mut().flat_map(|it| it.strings(schema.strings));
            for place in places.filter(|it| **it != NO_HINT) {
                *place = ids[*place as usize];
            }
            parser.strings.clear();
        }
        records.drain(..).for_each(&mut each);
        if has_ended? {
            break;
        }
    }
    Ok(())
}
