//! Charges each gRPC message to the server's budget before its bytes are read.
//!
//! gRPC's decoder gathers a whole message before anything sees it. But a message begins with its length.
//! So the bodies of writes, and of the [lines](crate::peers::line) between servers, pass through a [`Reader`]
//! first. A message that gets no promise of memory is read and thrown away piece by piece. It does not
//! wait for room, because the connection would buffer megabytes of it meanwhile. The exception is the few
//! large writes that take [turns](super::turns).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::stream::try_unfold;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use shoal_protocol::Error;
use shoal_protocol::limits::{
    MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_WRITE_BYTES, MAX_WRITE_MESSAGE_BYTES,
};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use tonic::Status;
use tonic::body::Body;

use super::Budget;
use super::decoding::Growth;
use super::headroom::{Promise, Shortage};
use crate::gzip::{self, Unpacked};
use crate::ports::Disk;
use crate::ports::live::Threads;

/// A message begins with a byte of flags, and four for its length.
const HEAD_BYTES: usize = 5;
/// The most bytes that the number of a line's message takes, with its tag.
const NUMBER_BYTES: usize = 11;
/// The most bytes that the key of a write takes, with its tag and its length.
const KEY_BYTES: usize = 3 + MAX_NAME_BYTES;
/// That key lies within so many bytes of a write that is compressed.
const PACKED_KEY_BYTES: usize = 4 << 10;
/// A message up to this size is of no concern by itself. On a line it is not even charged, since a line
/// reads one message at a time.
const SMALL_BYTES: usize = 256 << 10;
/// A write may [grow](Growth) by this much without a further promise, for which it waits this long.
const SMALL_GROWTH_BYTES: u64 = 16 << 10;
const GROWTH_PATIENCE: Duration = Duration::from_secs(1);
/// A sender that stops for this long in the middle of a message loses the room that it was promised.
const STALL: Duration = Duration::from_secs(10);
/// The large writes that are arriving at one moment may have the free memory divided by this. The rest
/// is for the writes that have arrived, which would otherwise never finish in a crowd.
const ARRIVING_SHARE: u64 = 16;
/// A write takes about this many times its length on a server that is its gateway and holds its replicas.
const GROWTH: f32 = 16.0;
/// A write needs a turn if it is this long, and would take this share of the free memory.
const LEAST_BYTES: usize = 4 << 20;
const LEAST_SHARE: f32 = 0.25;
/// The most writes that wait unread at one server. Each leaves up to 8 MiB in its connection, which nothing
/// is charged for, and four would stop the other calls on that connection.
const MAX_WAITING: usize = 2;

/// Admits the messages that reach a server.
#[derive(Clone)]
pub(crate) struct Intake {
    budget: Arc<Budget>,
    disk: Arc<dyn Disk>,
    /// The bytes of the large writes that are arriving.
    arriving: Arc<AtomicUsize>,
    waiting: Arc<Semaphore>,
}

/// The room of a write that is arriving.
pub(crate) struct Arrival {
    _room: Promise,
    /// For its [`Growth`], once all of it has arrived.
    _further_room: Option<Promise>,
    bytes: usize,
    intake: Intake,
}

impl Arrival {
    /// Counts a `piece` of the write. The decoder begins once it has the last, so that one needs the further room.
    async fn count(
        &mut self,
        growth: &mut Growth,
        piece: &[u8],
        is_last: bool,
    ) -> Result<(), Error> {
        growth.add(piece)?;
        if is_last && growth.bytes() > SMALL_GROWTH_BYTES {
            let (Intake { budget, disk, .. }, until) =
                (&self.intake, Instant::now() + GROWTH_PATIENCE);
            self._further_room = match budget.promise(disk, growth.bytes(), until).await {
                Err(never @ Shortage::Never { .. }) => {
                    return Err(Error::TooLarge(never.to_string()));
                }
                room => Some(room?),
            };
        }
        Ok(())
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.intake.arriving.fetch_sub(self.bytes, SeqCst);
    }
}

/// The room that a line's message was promised, if it needed any, or why it was thrown away.
pub(crate) type Admission = Result<Option<Promise>, Shortage>;

/// Holds the [`Admission`] of the message that a line's decoder has just given.
#[derive(Clone, Default)]
pub(crate) struct Admissions(Arc<Mutex<Option<Admission>>>);

impl Admissions {
    pub fn take(&self) -> Admission {
        self.0.lock().take().unwrap_or(Ok(None))
    }
}

/// A write of which only the length has been read.
pub(crate) struct Announced {
    reader: Reader,
    head: Bytes,
}

impl Announced {
    /// `None` if the body has no message.
    pub async fn read(body: Body) -> Result<Option<Self>, Status> {
        let mut reader = Reader::new(body);
        let Some((head, length)) = reader.head().await? else { return Ok(None) };
        if let Err(error) = check_length(length) {
            reader.drain().await?;
            return Err(error.into());
        }
        Ok(Some(Self { reader, head }))
    }

    /// If the write is compressed, reads all of it, since only its end tells its true length. From then on it
    /// is like one that came plain. Without room for that, it stays unread, and can only be refused.
    pub async fn unpack(&mut self, intake: &Intake) -> Result<Result<(), Shortage>, Status> {
        if self.head[0] != gzip::FLAG {
            return Ok(Ok(()));
        }
        let mut room = match intake.admit_write(self.length(), Instant::now()).await {
            Ok(room) => room,
            Err(shortage) => return Ok(Err(shortage)),
        };
        let packed = self.reader.skip_all_but(usize::MAX).await?;
        self.reader.drain().await?;
        room.intake.arriving.fetch_sub(std::mem::take(&mut room.bytes), SeqCst);
        let plain = Unpacked::new(packed)?;
        check_length(plain.left)?;
        let frames = plain.map(move |piece| {
            let _held = &room;
            piece.map(Frame::data).map_err(Status::from)
        });
        self.reader = Reader::new(Body::new(StreamBody::new(futures::stream::iter(frames))));
        (self.head, _) = self.reader.head().await?.ok_or_else(broken_off)?;
        Ok(Ok(()))
    }

    pub fn length(&self) -> usize {
        self.reader.left
    }

    /// The write's key, if its message begins with that. The message is left to be read from its start.
    pub async fn key(&mut self) -> Result<Option<String>, Status> {
        let (reader, mut start) = (&mut self.reader, Vec::new());
        while start.len() < KEY_BYTES && reader.left > 0 {
            start.put(reader.piece().await?);
        }
        let key = key_in(&start);
        reader.left += start.len();
        start.put(std::mem::take(&mut reader.unread));
        reader.unread = start.into();
        Ok(key)
    }

    /// The body of the write, which holds its `room` until it has been decoded.
    pub fn accept(self, room: Arrival) -> Body {
        let Self { reader, head } = self;
        let state = (Some(head), Growth::new(reader.left), reader, room);
        let pass = |(head, mut growth, mut reader, mut room): (_, _, Reader, Arrival)| async move {
            let piece = match head {
                None if reader.left == 0 => return reader.drain().await.map(|()| None),
                None => {
                    let piece = reader.piece().await?;
                    if let Err(error) = room.count(&mut growth, &piece, reader.left == 0).await {
                        return reader.drain().await.and(Err(error.into()));
                    }
                    piece
                }
                Some(head) => head,
            };
            Ok(Some((Frame::data(piece), (None, growth, reader, room))))
        };
        Body::new(StreamBody::new(try_unfold(state, pass)))
    }

    /// Reads the write to its end, and keeps only its key, if its message began with that.
    pub async fn refuse(mut self) -> Result<Option<String>, Status> {
        let start = match self.head[0] {
            gzip::FLAG => {
                gzip::start_of(&self.reader.skip_all_but(PACKED_KEY_BYTES).await?, KEY_BYTES)
            }
            _ => self.reader.skip_all_but(KEY_BYTES).await?,
        };
        self.reader.drain().await.map(|()| key_in(&start))
    }
}

fn check_length(length: usize) -> Result<(), Error> {
    if length <= MAX_WRITE_MESSAGE_BYTES {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "a write of {length} bytes is over the limit of {MAX_WRITE_BYTES}: split it"
    )))
}

impl Intake {
    pub fn new(budget: Arc<Budget>) -> Self {
        let disk: Arc<dyn Disk> = Arc::new(Threads);
        budget.divide(&*disk);
        Self { budget, disk, arriving: Arc::default(), waiting: Semaphore::new(MAX_WAITING).into() }
    }

    /// The share of the free memory that a write of this length would take, if it needs a turn.
    pub fn share_of(&self, length: usize) -> Option<f32> {
        let free = self.budget.headroom.free_memory().max(1);
        let share = GROWTH * length as f32 / free as f32;
        (length >= LEAST_BYTES && share >= LEAST_SHARE).then_some(share)
    }

    /// The most memory that a write could ever be promised.
    pub fn most_memory(&self) -> u64 {
        self.budget.headroom.most_memory()
    }

    /// Lets a write wait unread for as long as the permit is kept.
    pub fn let_wait(&self) -> Result<SemaphorePermit<'_>, Shortage> {
        self.waiting.try_acquire().map_err(|_| Shortage::Busy)
    }

    /// Reads a body to its end and keeps none of it, so that the sender gets the answer and no reset.
    pub async fn discard(body: Body) {
        Reader::new(body).drain().await.ok();
    }

    /// The decoder gathers a write's message, and copies its numbers to arrays that grow by doubling. What
    /// [grows more](Growth) is charged when it has arrived.
    pub fn bytes_to_read(length: usize) -> u64 {
        3 * length as u64
    }

    /// Promises the room to read a write of this length, which may wait for it `until` then.
    pub async fn admit_write(&self, length: usize, until: Instant) -> Result<Arrival, Shortage> {
        let _room = self.budget.promise(&self.disk, Self::bytes_to_read(length), until).await?;
        let bytes = if length > SMALL_BYTES { length } else { 0 };
        let others = self.arriving.fetch_add(bytes, SeqCst);
        let arrival = Arrival { _room, _further_room: None, bytes, intake: self.clone() };
        let share = (self.budget.headroom.free_memory() / ARRIVING_SHARE) as usize;
        let fits = bytes == 0 || others == 0 || others + bytes <= share.min(MAX_MESSAGE_BYTES);
        if fits { Ok(arrival) } else { Err(Shortage::Busy) }
    }

    /// Admits each message of a line in turn. Of one that is refused only the number is passed on, so
    /// that its caller can be told.
    pub(crate) fn line(&self, body: Body) -> (Body, Admissions) {
        let admissions = Admissions::default();
        let pass = |(mut reader, intake, admissions): (Reader, Self, Admissions)| async move {
            let frame = match reader.left {
                0 => intake.begin_message(&mut reader, &admissions).await?,
                _ => Some(Frame::data(reader.piece().await?)),
            };
            Ok::<_, Status>(frame.map(|frame| (frame, (reader, intake, admissions))))
        };
        let frames = try_unfold((Reader::new(body), self.clone(), admissions.clone()), pass);
        (Body::new(StreamBody::new(frames)), admissions)
    }

    async fn begin_message(
        &self,
        reader: &mut Reader,
        admissions: &Admissions,
    ) -> Result<Option<Frame<Bytes>>, Status> {
        let Some((mut head, length)) = reader.head().await? else {
            return Ok(reader.trailers.take());
        };
        let admission = match length > SMALL_BYTES {
            // The decoder gathers the message, and the parts are copied out of it.
            true => {
                self.budget.promise(&self.disk, 2 * length as u64, Instant::now()).await.map(Some)
            }
            false => Ok(None),
        };
        if let Err(shortage) = &admission {
            self.budget.headroom.note_refusal(shortage);
            head = number_alone(&reader.skip_all_but(NUMBER_BYTES).await?);
        }
        *admissions.0.lock() = Some(admission);
        Ok(Some(Frame::data(head)))
    }
}

/// A whole message with only the first field of the one that has this `start`. That field is a tag and
/// a number, whose last byte lacks the highest bit.
fn number_alone(start: &[u8]) -> Bytes {
    let length = 2 + start.iter().skip(1).take_while(|&&byte| byte >= 0x80).count();
    let number = &start[..length.min(start.len())];
    let mut message = vec![0];
    message.put_u32(number.len() as u32);
    message.put_slice(number);
    message.into()
}

/// The key of the write whose message has this `start`. It is field number one, which protobuf's
/// libraries put first.
fn key_in(start: &[u8]) -> Option<String> {
    let (length, rest) = match start {
        [0x0a, length @ ..0x80, rest @ ..] => (usize::from(*length), rest),
        [0x0a, low, high, rest @ ..] => (usize::from(low & 0x7f) | usize::from(*high) << 7, rest),
        _ => return None,
    };
    String::from_utf8(rest.get(..length)?.to_vec()).ok()
}

/// Reads a body in pieces that never span two messages.
struct Reader {
    body: Body,
    /// What has arrived and not been given out.
    unread: Bytes,
    /// The bytes that are left of the present message.
    left: usize,
    trailers: Option<Frame<Bytes>>,
    has_ended: bool,
}

impl Reader {
    fn new(body: Body) -> Self {
        Self { body, unread: Bytes::new(), left: 0, trailers: None, has_ended: false }
    }

    /// Up to `most` bytes, or `None` at the end of the body.
    async fn read(&mut self, most: usize) -> Result<Option<Bytes>, Status> {
        while self.unread.is_empty() && !self.has_ended {
            match self.body.frame().await.transpose()?.map(Frame::into_data) {
                Some(Ok(data)) => self.unread = data,
                end => (self.trailers, self.has_ended) = (end.and_then(Result::err), true),
            }
        }
        Ok(Some(self.unread.split_to(most.min(self.unread.len()))).filter(|it| !it.is_empty()))
    }

    /// Begins the next message, and returns its head and its length.
    async fn head(&mut self) -> Result<Option<(Bytes, usize)>, Status> {
        let mut head = Vec::with_capacity(HEAD_BYTES);
        while head.len() < HEAD_BYTES {
            let Some(piece) = self.read(HEAD_BYTES - head.len()).await? else { return Ok(None) };
            head.put(piece);
        }
        self.left = u32::from_be_bytes([head[1], head[2], head[3], head[4]]) as usize;
        Ok(Some((head.into(), self.left)))
    }

    /// The next piece of the present message.
    async fn piece(&mut self) -> Result<Bytes, Status> {
        let piece = timeout(STALL, self.read(self.left)).await.map_err(|_| broken_off())??;
        let piece = piece.ok_or_else(broken_off)?;
        self.left -= piece.len();
        Ok(piece)
    }

    /// Reads the present message to its end, and returns its first `bytes`.
    async fn skip_all_but(&mut self, bytes: usize) -> Result<Vec<u8>, Status> {
        let mut start = Vec::new();
        while self.left > 0 {
            start.extend(self.piece().await?.iter().take(bytes - start.len()));
        }
        Ok(start)
    }

    async fn drain(&mut self) -> Result<(), Status> {
        while timeout(STALL, self.read(usize::MAX)).await.map_err(|_| broken_off())??.is_some() {}
        Ok(())
    }
}

fn broken_off() -> Status {
    Error::unavailable("the message stopped arriving before its end").into()
}
