//! Laying text out for a terminal of 80 columns.

pub const COLUMNS: usize = 80;

/// Escapes control characters, so that a name which a client chose cannot act on the operator's terminal.
pub fn printable(text: &str) -> String {
    let shown =
        |it: char| if it.is_control() { it.escape_default().to_string() } else { it.into() };
    text.chars().map(shown).collect()
}

/// `text` after `lead`, wrapped so that every further line starts under its first word.
pub fn hanging(lead: &str, text: &str) -> String {
    let indent = " ".repeat(lead.chars().count());
    let options = textwrap::Options::new(COLUMNS).initial_indent(lead).subsequent_indent(&indent);
    // A path must stay whole, so that it can be copied.
    let options = options.break_words(false).word_separator(textwrap::WordSeparator::AsciiSpace);
    textwrap::fill(&printable(text), options.word_splitter(textwrap::WordSplitter::NoHyphenation))
        + "\n"
}

/// A line that begins with a label.
pub fn labelled(label: &str, text: &str) -> String {
    hanging(&format!("{label:<10}"), text)
}

/// A table whose first row has the headings. The first `words` columns are aligned left and the rest right.
/// Columns without contents are left out, and the widest ones are cut short until it fits.
pub fn table(rows: &[Vec<String>], words: usize) -> String {
    let rows =
        Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.iter().map(|it| printable(it)))));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let shown = (0..rows[0].len()).filter(|&at| rows[1..].iter().any(|row| !row[at].is_empty()));
    let mut columns: Vec<_> = shown.map(|at| (at, width(at).unwrap_or(0))).collect();
    while columns.iter().map(|(_, width)| width + 2).sum::<usize>() > COLUMNS + 2 {
        columns.iter_mut().max_by_key(|(_, width)| *width).into_iter().for_each(|it| it.1 -= 1);
    }
    let line = |row: &Vec<String>| {
        let cell = |&(at, width): &(usize, usize)| match shortened(&row[at], width) {
            cell if at < words => format!("{cell:<width$}"),
            cell => format!("{cell:>width$}"),
        };
        Vec::from_iter(columns.iter().map(cell)).join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

/// Shortens text by cutting out its middle, since the names of hosts and zones tend to differ at the
/// start or at the end.
fn shortened(text: &str, width: usize) -> String {
    let (length, head) = (text.chars().count(), width * 2 / 3);
    if length <= width {
        return text.to_owned();
    }
    let tail = text.chars().skip(length + head + 1 - width);
    text.chars().take(head).chain(['…']).chain(tail).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_stay_text() {
        let name = "a\x1b[2J\nb";
        assert_eq!(labelled("graph", name), "graph     a\\u{1b}[2J\\nb\n");
        assert_eq!(table(&[vec!["zone".into()], vec![name.into()]], 1), "zone\na\\u{1b}[2J\\nb\n");
    }

    #[test]
    fn a_table_drops_empty_columns_and_cuts_long_cells_to_fit() {
        let rows = [["id", "zone", "address", "n"], ["7", "", &"graph.".repeat(20), "12"]];
        let text = table(&rows.map(|row| row.map(String::from).into()), 3);
        assert!(text.lines().all(|line| line.chars().count() == COLUMNS), "{text}");
        assert!(text.starts_with("id  address") && text.contains('…') && text.ends_with("  12\n"));
    }
}
