//! Seals the shelves of an import.
//!
//! Lists arrive in order of slot, and where a shelf's segments end depends on all of them. So they wait in a *spool*,
//! a scratch file without a name, until the shelf's last has come.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use super::format::{Edge, put_varint, take_varint};
use super::layout::{ShelfLayout, shelf_of};
use super::rule::{Rule, Survey};
use super::writer::ShelfWriter;
use crate::disk::folder::{FileEntry, FileSet};
use crate::{EdgeData, Epoch, Handle, Schema, Time};

/// The spool is written and read in pieces of about this size.
const PIECE_BYTES: usize = 1 << 20;

/// The lists of one shelf.
#[derive(Default)]
pub(crate) struct Spool {
    lengths: Vec<usize>,
    /// How many entries the list that has not ended yet has so far, and when the last became known.
    open: (usize, Time),
    /// Of the entries that are before the import's clock. Only those can be sealed.
    survey: Survey,
    file: Option<File>,
    /// The length of each piece in the file, and then the last piece itself.
    pieces: Vec<usize>,
    piece: Vec<u8>,
}

/// What a spool needs of its import.
pub(crate) trait Importer {
    /// The files for a further segment or index.
    fn next_files(&mut self) -> FileSet;
    /// The slot and the handle of the node whose list is next.
    fn next_node(&self) -> (u32, Handle);
    /// Takes what is not sealed of the next list, in one or more parts.
    fn push_unsealed(
        &mut self,
        neighbors: &[Handle],
        edges: &EdgeData,
        is_last: bool,
    ) -> io::Result<()>;
}

impl Spool {
    pub fn lists(&self) -> u32 {
        self.lengths.len() as u32
    }

    pub fn push(
        &mut self,
        dir: &Path,
        (neighbors, edges): (&[Handle], &EdgeData),
        (schema, clock): (&Schema, Time),
        is_last: bool,
    ) -> io::Result<()> {
        let (mut data, (before, mut last)) = (Vec::new(), std::mem::take(&mut self.open));
        for (index, &neighbor) in neighbors.iter().enumerate() {
            let edge = Edge::of(neighbor, (edges, index), schema, &mut data);
            if edge.known_at < clock {
                self.survey.add(edge);
            }
            let distance = edge.known_at.wrapping_sub(std::mem::replace(&mut last, edge.known_at));
            for number in [neighbor.0, distance as u64, edge.delay] {
                put_varint(number, &mut self.piece);
            }
            self.piece.extend_from_slice(edge.data);
            if self.piece.len() >= PIECE_BYTES {
                self.spill(dir)?;
            }
        }
        match is_last {
            true => self.lengths.push(before + neighbors.len()),
            false => self.open = (before + neighbors.len(), last),
        }
        Ok(())
    }

    fn spill(&mut self, dir: &Path) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let path = dir.join("spool");
                let file = File::options()
                    .read(true)
                    .write(true)
                    .create(true)
                    .truncate(true)
                    .open(&path)?;
                fs::remove_file(path)?;
                none.insert(file)
            }
        };
        self.pieces.push(self.piece.len());
        file.write_all(&self.piece).map(|()| self.piece.clear())
    }

    /// Writes the lists, and adds to `files`. Returns the shelf, unless it has too few entries to be sealed.
    pub fn finish(
        mut self,
        rule: Rule,
        (schema, clock): (&Schema, Time),
        import: &mut impl Importer,
        files: &mut Vec<FileEntry>,
    ) -> io::Result<Option<ShelfLayout>> {
        let (nodes, number) = (self.lists(), shelf_of(import.next_node().0));
        let mut new = rule.divide(nodes, &self.survey, clock.abs_diff(self.survey.earliest));
        new.retain(|_| self.survey.entries >= rule.least(nodes));
        let through = new.last().map_or(Time::MIN, |it| it.last + 1);
        let new = Vec::from_iter(new.into_iter().map(|it| (it, import.next_files())));
        let set = new.first().map(|it| it.1.clone());
        let writer = set.as_ref().map(|set| ShelfWriter::new(set, Vec::new(), new, rule.data()));
        let mut writer = writer.transpose()?;

        self.file.iter_mut().try_for_each(File::rewind)?;
        let (mut pieces, mut piece, mut read) = (self.pieces.into_iter(), Vec::new(), 0);
        let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
        for length in self.lengths {
            let (own, mut known_at) = (import.next_node().1, 0 as Time);
            for _ in 0..length {
                if read == piece.len() {
                    match self.file.as_mut().zip(pieces.next()) {
                        Some((file, bytes)) => {
                            piece.resize(bytes, 0);
                            file.read_exact(&mut piece)?;
                        }
                        None => piece = std::mem::take(&mut self.piece),
                    }
                    read = 0;
                }
                let mut rest = &piece[read..];
                let [neighbor, distance, delay] = [(); 3].map(|()| take_varint(&mut rest));
                known_at = known_at.wrapping_add_unsigned(distance);
                read = piece.len() - rest.len() + rule.data_bytes;
                let edge = Edge {
                    neighbor: Handle(neighbor),
                    known_at,
                    delay,
                    tied_until: Epoch(0),
                    data: &rest[..rule.data_bytes],
                };
                match &mut writer {
                    Some(writer) if known_at < through => writer.push(edge, own)?,
                    _ => {
                        neighbors.push(edge.neighbor);
                        edge.append_to(&mut edges, schema);
                    }
                }
                if neighbors.len() * (size_of::<Edge>() + rule.data_bytes) >= PIECE_BYTES {
                    import.push_unsealed(&neighbors, &edges, false)?;
                    neighbors.clear();
                    edges.clear();
                }
            }
            writer.iter_mut().try_for_each(ShelfWriter::end_list)?;
            import.push_unsealed(&neighbors, &edges, true)?;
            neighbors.clear();
            edges.clear();
        }
        drop(self.file);
        let Some((writer, set)) = writer.zip(set) else { return Ok(None) };
        let (segments, files) = (writer.finish(files)?, set.name());
        Ok(Some(ShelfLayout { files, nodes, through, segments, ..ShelfLayout::unsealed(number) }))
    }
}
