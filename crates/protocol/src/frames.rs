//! The framing under [`reads`](crate::reads).
//!
//! A connection opens with a [`greeting`] from the client, which is also called the *reader*. After
//! that each side sends frames: two little-endian lengths, a small *head* in protobuf, and a *body* of
//! raw arrays, which is read where it lies and never parsed into objects.

use std::io::{self, Read};

use shoal_wire::Wire;

use crate::access::Token;
use crate::version::Versions;

/// The first bytes from a reader, by which a server tells it from an HTTP client.
pub const MAGIC: [u8; 7] = *b"SHOALRD";
/// What a reader sends unencrypted before a TLS handshake: [`MAGIC`], and a byte that is not a
/// valid version.
pub const TLS_PREAMBLE: [u8; 8] = *b"SHOALRD\xff";

/// The size of the prefix that begins every frame and holds its [`lengths`].
pub const PREFIX_BYTES: usize = 8;
const MAX_HEAD_BYTES: usize = 4 << 20;
/// An empty [`Inbox`] reads at most this much. That is about one frame, and fits in a core's own cache.
const READ_BYTES: usize = 64 << 10;

/// Bytes that are not what the protocol allows. The connection that sent them is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame: {0}")]
pub struct Malformed(pub &'static str);

impl From<Malformed> for io::Error {
    fn from(malformed: Malformed) -> Self {
        Self::new(io::ErrorKind::InvalidData, malformed)
    }
}

/// [`MAGIC`], the oldest and newest version that the reader supports, the length of the token in one
/// byte, and the token.
pub fn greeting(token: Option<&Token>) -> Vec<u8> {
    let token = token.map_or("", Token::reveal).as_bytes();
    let Versions { oldest, newest } = Versions::own();
    [&MAGIC[..], &[oldest, newest, token.len() as u8], token].concat()
}

/// The frame with which a server refuses a [`greeting`] that shares no version with it. Every release must
/// understand it, so its head is a zero, with which no protobuf begins, and the reason with its length.
pub fn rejection(why: &str) -> Vec<u8> {
    let mut head = vec![0];
    why.len().put(&mut head);
    head.extend(why.as_bytes());
    [&(head.len() as u64).to_le_bytes()[..], &head].concat()
}

/// Appends a frame to `out`, with whatever `body` appends as its body. If `body` fails, `out` is
/// left as it was.
pub fn try_put<E>(
    out: &mut Vec<u8>,
    head: &impl Wire,
    body: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
) -> Result<(), E> {
    let start = out.len();
    out.extend([0; PREFIX_BYTES]);
    head.put(out);
    let head_end = out.len();
    body(out).inspect_err(|_| out.truncate(start))?;
    let lengths = [head_end - start - PREFIX_BYTES, out.len() - head_end];
    for (at, length) in [start, start + 4].into_iter().zip(lengths) {
        let length = u32::try_from(length).expect("the limits keep a frame under 4 GiB");
        out[at..at + 4].copy_from_slice(&length.to_le_bytes());
    }
    Ok(())
}

/// Appends a frame to `out`, with whatever `body` appends as its body.
pub fn put(out: &mut Vec<u8>, head: &impl Wire, body: impl FnOnce(&mut Vec<u8>)) {
    let Ok(()) = try_put::<std::convert::Infallible>(out, head, |out| {
        body(out);
        Ok(())
    });
}

/// The lengths of the head and the body of the frame that begins with `prefix`.
pub fn lengths(
    prefix: [u8; PREFIX_BYTES],
    max_head_bytes: usize,
    max_body_bytes: usize,
) -> Result<(usize, usize), Malformed> {
    let both = u64::from_le_bytes(prefix);
    let (head, body) = (both as u32 as usize, (both >> u32::BITS) as usize);
    if head > max_head_bytes || body > max_body_bytes {
        return Err(Malformed("too long"));
    }
    Ok((head, body))
}

/// Decodes a frame's head.
pub fn head<H: Wire>(bytes: &[u8]) -> Result<H, Malformed> {
    H::take(bytes).map_err(|_| Malformed("unreadable head"))
}

/// Takes `count` items of `N` bytes from the front of `body`.
pub fn take_array<'a, const N: usize>(
    body: &mut &'a [u8],
    count: usize,
) -> Result<&'a [[u8; N]], Malformed> {
    let bytes = count.checked_mul(N).and_then(|bytes| body.split_off(..bytes));
    Ok(bytes.ok_or(Malformed("body too short"))?.as_chunks().0)
}

/// Collects bytes from a stream, blocking or not, into whole frames.
///
/// It grows only as bytes really arrive, so a peer cannot make it allocate memory by sending a
/// large length.
#[derive(Debug)]
pub struct Inbox {
    buffer: Vec<u8>,
    /// The bytes received and not yet taken are `start..end`.
    start: usize,
    end: usize,
    max_body_bytes: usize,
}

impl Inbox {
    /// An inbox that refuses any longer body.
    pub fn new(max_body_bytes: usize) -> Self {
        Self { buffer: Vec::new(), start: 0, end: 0, max_body_bytes }
    }

    /// Reads once from `stream`, and says how much came. The end of the stream is an error.
    pub fn fill(&mut self, stream: &mut impl Read) -> io::Result<usize> {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        // Read only a little past a large frame's end, so that little has to be moved to the front next
        // time. Small frames are read many at once.
        let wanted = match self.lengths()? {
            Some((head, body)) if body > READ_BYTES / 2 => {
                (PREFIX_BYTES + head + body).max(self.end) + 512
            }
            Some((head, _)) => (PREFIX_BYTES + head).max(self.end) + READ_BYTES,
            None => READ_BYTES,
        };
        let room = wanted.min(self.buffer.len().max(2 * self.end + READ_BYTES));
        if self.buffer.len() < room {
            self.buffer.resize(room, 0);
        }
        let bytes = match stream.read(&mut self.buffer[self.end..room]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            read => read?,
        };
        self.end += bytes;
        Ok(bytes)
    }

    /// The next frame's head and body, if all of it has come. A [`rejection`] is an error of the kind
    /// `Unsupported`.
    pub fn take<H: Wire>(&mut self) -> io::Result<Option<(H, &[u8])>> {
        let Some((head, body)) = self.lengths()? else { return Ok(None) };
        let Some(frame) = self.buffer[self.start + PREFIX_BYTES..self.end].get(..head + body)
        else {
            return Ok(None);
        };
        self.start += PREFIX_BYTES + frame.len();
        let (head, body) = frame.split_at(head);
        if let Some(mut why) = head.strip_prefix(&[0]) {
            prost::decode_length_delimiter(&mut why)?;
            return Err(io::Error::new(io::ErrorKind::Unsupported, String::from_utf8_lossy(why)));
        }
        Ok(Some((self::head(head)?, body)))
    }

    /// Gives back the memory that an unusually large frame took.
    pub fn shrink_to(&mut self, bytes: usize) {
        if self.start == self.end && self.buffer.len() > bytes {
            *self = Self::new(self.max_body_bytes);
        }
    }

    fn lengths(&self) -> Result<Option<(usize, usize)>, Malformed> {
        let prefix = self.buffer[self.start..self.end].first_chunk();
        prefix.map(|prefix| lengths(*prefix, MAX_HEAD_BYTES, self.max_body_bytes)).transpose()
    }
}
