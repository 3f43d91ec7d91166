//! Remembers the strings of the records that have been read, in case one is erased before its record is written.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};

/// A stream is read only a few megabytes ahead of its writes. So it needs only the last two files of this size.
const FILE_BYTES: u64 = 64 << 20;

/// Scratch files, in which each string follows its id and its length.
pub struct Recent {
    files: Vec<File>,
    /// Whether the input has no end. Any other may be read whole before its first record is written.
    is_stream: bool,
}

impl Recent {
    pub fn new(is_stream: bool) -> Self {
        Self { files: Vec::new(), is_stream }
    }

    pub fn add(&mut self, ids: &[i64], names: &[&str]) -> io::Result<()> {
        let (mut bytes, mut seen) = (Vec::new(), HashSet::new());
        for (id, name) in ids.iter().zip(names).filter(|it| *it.0 >= 0 && seen.insert(it.0)) {
            bytes.extend(
                id.to_le_bytes()
                    .iter()
                    .chain(&(name.len() as u64).to_le_bytes())
                    .chain(name.as_bytes()),
            );
        }
        let length = self.files.last_mut().map(File::stream_position).transpose()?;
        if length.is_none_or(|length| self.is_stream && length >= FILE_BYTES) {
            self.files.drain(..self.files.len().saturating_sub(1));
            self.files.push(tempfile::tempfile()?);
        }
        self.files.last_mut().expect("one was just made").write_all(&bytes)
    }

    /// The strings that had these ids.
    pub fn find(&mut self, mut ids: HashSet<i64>) -> io::Result<Vec<String>> {
        let mut found = Vec::new();
        for file in &mut self.files {
            let length = file.stream_position()?;
            file.rewind()?;
            let (mut file, mut head, mut name) =
                (BufReader::new(file).take(length), [[0; 8]; 2], Vec::new());
            while file.limit() > 0 {
                file.read_exact(head.as_flattened_mut())?;
                name.resize(u64::from_le_bytes(head[1]) as usize, 0);
                file.read_exact(&mut name)?;
                if ids.remove(&i64::from_le_bytes(head[0])) {
                    found.push(String::from_utf8_lossy(&name).into_owned());
                }
            }
        }
        Ok(found)
    }
}
