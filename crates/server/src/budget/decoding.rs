//! Works out what a write will take once it is decoded, while its bytes arrive.
//!
//! Numbers and rows take about as much as they do in the message, so its length is their price. But a section
//! of three bytes becomes a struct of several hundred, and an empty string or a small varint grows too. The decoder
//! cannot be asked to stop, so those are counted first. Nothing but the tags and lengths is read.

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_protocol::proto::{Edges, Features, Nodes, Removals};

/// The most that a string or a list takes besides its contents, in an array that grows by doubling.
const FIELD_BYTES: u64 = 2 * size_of::<String>() as u64 + 16;
/// The same for a varint.
const VARINT_BYTES: u64 = 2 * size_of::<u32>() as u64;
/// No write that is within the limits grows by this much.
const MOST_BYTES: u64 = 8 * MAX_WRITE_BYTES as u64;

#[derive(Clone, Copy)]
enum Message {
    Write,
    Nodes,
    Sequence,
    /// One that has neither messages nor varints in its lists.
    Plain,
}

/// What a field with a length holds.
enum Contents {
    /// A message, and the size of its struct.
    Message(Message, usize),
    Varints,
    Bytes,
}

impl Message {
    /// The numbers are those of `graph.proto`.
    fn contents(self, field: u64) -> Contents {
        match (self, field) {
            (Self::Write, 30) => Contents::Message(Self::Sequence, 0),
            (Self::Write, 50) => Contents::Message(Self::Nodes, size_of::<Nodes>()),
            (Self::Write, 51) => Contents::Message(Self::Plain, size_of::<Edges>()),
            (Self::Write, 270) => Contents::Message(Self::Plain, size_of::<Removals>()),
            (Self::Nodes, 3) => Contents::Message(Self::Plain, 2 * size_of::<Features>()),
            (Self::Write, 53) | (Self::Sequence, 1) => Contents::Varints,
            _ => Contents::Bytes,
        }
    }
}

/// What the next varint is.
#[derive(Clone, Copy)]
enum Next {
    Tag,
    Value,
    Length { field: u64 },
}

/// Is given the pieces of one `WriteRequest` in order.
pub(super) struct Growth {
    bytes: u64,
    /// How many bytes it has been given, and the first of those that it need not pass over.
    position: u64,
    resume_at: u64,
    /// The messages that it is within, each with its end.
    within: Vec<(Message, u64)>,
    next: Next,
    /// The varint so far, and how many bits that has.
    varint: (u64, u32),
}

impl Growth {
    pub fn new(length: usize) -> Self {
        let within = vec![(Message::Write, length as u64)];
        Self { bytes: 0, position: 0, resume_at: 0, within, next: Next::Tag, varint: (0, 0) }
    }

    /// How much more the pieces so far will take than their length says.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fails if the write is malformed, or has far too many parts.
    pub fn add(&mut self, piece: &[u8]) -> Result<(), Error> {
        let start = self.position;
        self.position += piece.len() as u64;
        while self.resume_at < self.position {
            let (byte, (value, bits)) = (piece[(self.resume_at - start) as usize], self.varint);
            self.resume_at += 1;
            let value = value | u64::from(byte & 0x7f).checked_shl(bits).ok_or_else(malformed)?;
            self.varint = if byte < 0x80 { (0, 0) } else { (value, bits + 7) };
            if byte < 0x80 {
                self.take(value)?;
            }
            if self.bytes > MOST_BYTES {
                let problem = "the write has too many sections or string ids: split it";
                return Err(Error::InvalidArgument(problem.into()));
            }
        }
        Ok(())
    }

    fn take(&mut self, varint: u64) -> Result<(), Error> {
        let &(message, end) = self.within.last().ok_or_else(malformed)?;
        let mut field_end = self.resume_at;
        match (std::mem::replace(&mut self.next, Next::Tag), varint & 7) {
            (Next::Tag, 0) => self.next = Next::Value,
            (Next::Tag, 1) => self.resume_at += 8,
            (Next::Tag, 2) => self.next = Next::Length { field: varint >> 3 },
            (Next::Tag, 5) => self.resume_at += 4,
            (Next::Tag, _) => return Err(malformed()),
            (Next::Value, _) => self.bytes += VARINT_BYTES,
            (Next::Length { field }, _) => {
                let length = varint.min(end);
                field_end += length;
                self.bytes += FIELD_BYTES;
                match message.contents(field) {
                    Contents::Message(inner, size) => {
                        self.bytes += 2 * size as u64;
                        self.within.push((inner, field_end));
                    }
                    Contents::Varints => {
                        (self.bytes, self.resume_at) =
                            (self.bytes + length * VARINT_BYTES, field_end)
                    }
                    Contents::Bytes => self.resume_at = field_end,
                }
            }
        }
        if field_end.max(self.resume_at) > end {
            return Err(malformed());
        }
        while self.within.pop_if(|it| it.1 == self.resume_at).is_some() {}
        Ok(())
    }
}

fn malformed() -> Error {
    Error::InvalidArgument("the write is not a valid protobuf message".into())
}

#[cfg(test)]
mod tests {
    use prost::Message as _;
    use shoal_protocol::proto::{Sequence, WriteRequest};

    use super::*;

    fn growth(message: &[u8], piece_bytes: usize) -> Result<u64, Error> {
        let mut growth = Growth::new(message.len());
        message.chunks(piece_bytes).try_for_each(|it| growth.add(it)).map(|()| growth.bytes())
    }

    #[test]
    fn whatever_outgrows_its_bytes_is_counted_however_the_message_is_cut() {
        const COUNT: usize = 1000;
        let (none, strings) = (WriteRequest::default(), || vec![String::new(); COUNT]);
        let of_nodes = |nodes| WriteRequest { nodes: vec![nodes], ..none.clone() };
        let features = vec![Features::default(); COUNT];
        let removals = Removals { dst_names: strings(), ..Removals::default() };
        let sequence = Sequence { edges_before: vec![1; COUNT], ..Sequence::default() };
        for (write, each) in [
            (
                WriteRequest { edges: vec![Edges::default(); COUNT], ..none.clone() },
                size_of::<Edges>(),
            ),
            (
                WriteRequest { nodes: vec![Nodes::default(); COUNT], ..none.clone() },
                size_of::<Nodes>(),
            ),
            (
                WriteRequest { remove: vec![Removals::default(); COUNT], ..none.clone() },
                size_of::<Removals>(),
            ),
            (of_nodes(Nodes { features, ..Nodes::default() }), size_of::<Features>()),
            (of_nodes(Nodes { names: strings(), ..Nodes::default() }), size_of::<String>()),
            (WriteRequest { remove: vec![removals], ..none.clone() }, size_of::<String>()),
            (WriteRequest { src_names: strings(), ..none.clone() }, size_of::<String>()),
            (WriteRequest { encoded_for: vec![1; COUNT], ..none.clone() }, size_of::<u32>()),
            (WriteRequest { sequence: Some(sequence), ..none.clone() }, size_of::<u32>()),
        ] {
            let message =
                WriteRequest { key: "k".into(), urgent: true, call: 7, ..write }.encode_to_vec();
            let whole = growth(&message, message.len()).unwrap();
            assert!(whole >= (2 * COUNT * each) as u64, "{whole} for {COUNT} of {each}");
            assert!([1, 2, 7].into_iter().all(|it| growth(&message, it) == Ok(whole)));
        }
        let plain = WriteRequest { src: vec![1; COUNT], x: vec![0xff; COUNT].into(), ..none };
        assert_eq!(growth(&plain.encode_to_vec(), 100), Ok(2 * FIELD_BYTES));
    }

    #[test]
    fn a_field_that_outruns_its_section_is_refused() {
        // An entry of `edges` of two bytes, whose string claims to have three.
        assert_eq!(growth(&[0x9a, 0x03, 2, 0x0a, 3, 0, 0, 0], 8), Err(malformed()));
        assert_eq!(growth(&[0xff; 11], 8), Err(malformed()));
    }
}
