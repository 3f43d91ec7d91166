# A stray quote swallowed the rows after it

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An import of 1,000 edges succeeded with 11, because a memo began with a quote.

**Cause.** The CSV decoder accepts any quoting, and takes the end of the file or the next quote for the end of the field.

**Fix.** `partition/src/source/tables/quotes.rs` follows the quotes while the file is first read. It refuses a quote that is never closed, and a field of
several lines that goes on after its closing quote. A field of one line that does so is refused only if its column is read. A TSV row of several lines is
refused if each line could be a row, since TSV is often written without quoting. In CSV such a row is valid, and is accepted.

**Test.** `python/tests/regressions/test_input_values.py`: `test_a_stray_quote_that_would_take_in_rows_is_refused`. Without the fix each file is imported.
`test_quotes_that_lose_no_row_are_accepted` guards the valid files.

**Cost.** One more pass over each byte of a CSV file when it is opened.

**Review.** An independent review tried other line ends, blank lines and pairs of quotes. Rows were still lost in a file whose lines end in a carriage return alone, and in a TSV file with a
blank line between the two quotes. Both are now refused, and tested. In a CSV file, a stray quote that opens one field and another that ends a later one make a valid field of several lines, and are
still read as that.
