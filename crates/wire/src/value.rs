//! The trait that every encoded type has, and the framing of fields.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use prost::encoding::{WireType, decode_key, decode_varint, encode_varint};

/// The tags of fields that a reader must understand, because it would give wrong answers without them.
pub const ESSENTIAL: Range<u32> = 1000..2000;

/// Bytes that are not an encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed protobuf: {0}")]
pub struct Malformed(Box<Cow<'static, str>>);

impl Malformed {
    /// Says what is wrong with the bytes.
    #[cold]
    pub fn new(problem: impl Into<Cow<'static, str>>) -> Self {
        Self(Box::new(problem.into()))
    }
}

impl From<prost::DecodeError> for Malformed {
    #[cold]
    fn from(error: prost::DecodeError) -> Self {
        Self::new(error.to_string())
    }
}

impl From<Malformed> for io::Error {
    fn from(error: Malformed) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// A type with a protobuf encoding.
///
/// [`message!`](crate::message), [`oneof!`](crate::oneof) and [`newtype!`](crate::newtype) implement it. A
/// bulk array implements only `put` and `take`, in any way that it likes, and is then a field of `bytes`.
pub trait Wire: Sized {
    /// How a value is framed.
    const TYPE: WireType = WireType::LengthDelimited;
    /// Whether it consists of numbers alone, and can never get another field. A list of such values is packed.
    const IS_PACKED: bool = !matches!(Self::TYPE, WireType::LengthDelimited);

    /// Appends the value, without a tag or a length.
    fn put(&self, out: &mut Vec<u8>);

    /// Reads what [`Wire::put`] wrote, which is all of `bytes`.
    fn take(bytes: &[u8]) -> Result<Self, Malformed>;

    /// Appends the value as a field, unless it is what an absent field means.
    #[inline]
    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        let start = out.len();
        if put_nested(tag, out, |out| self.put(out)) == 0 {
            out.truncate(start);
        }
    }

    /// Adds one occurrence of a field to what has been read of it.
    #[inline]
    fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
        *so_far = Some(field.value()?);
        Ok(())
    }

    /// The value of a field that does not occur.
    fn absent() -> Result<Self, Malformed> {
        Self::take(&[])
    }

    /// Appends the value's numbers to a packed list.
    #[inline]
    fn put_packed(&self, out: &mut Vec<u8>) {
        self.put(out);
    }

    /// Takes the first value off a packed list.
    #[inline]
    fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        Self::take(split_value(Self::TYPE, bytes)?)
    }

    /// Appends a list of such values as a field.
    fn put_list(items: &[Self], tag: u32, out: &mut Vec<u8>) {
        put_repeated(items, tag, out);
    }

    /// Adds one occurrence of such a field to the list.
    fn merge_list(items: &mut Vec<Self>, field: Field<'_>) -> Result<(), Malformed> {
        field.each(|item| items.push(item))
    }
}

/// The bytes of a value. A number by itself is a message that has it as field 1.
pub fn encode(value: &impl Wire) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(value, &mut out);
    out
}

/// Appends what [`encode`] gives.
pub fn encode_into<T: Wire>(value: &T, out: &mut Vec<u8>) {
    if T::TYPE == WireType::LengthDelimited { value.put(out) } else { value.put_field(1, out) }
}

/// Reads what [`encode`] gave, which is all of `bytes`.
pub fn decode<T: Wire>(bytes: &[u8]) -> Result<T, Malformed> {
    if T::TYPE == WireType::LengthDelimited { T::take(bytes) } else { Fields(bytes).only(1) }
}

/// Appends a field whose contents `put` appends, and returns their length.
#[inline]
pub fn put_nested(tag: u32, out: &mut Vec<u8>, put: impl FnOnce(&mut Vec<u8>)) -> usize {
    put_key(tag, WireType::LengthDelimited, out);
    out.push(0);
    let start = out.len();
    put(out);
    let length = out.len() - start;
    match u8::try_from(length) {
        Ok(short @ ..0x80) => out[start - 1] = short,
        _ => widen_length(out, start),
    }
    length
}

#[inline(always)]
pub(crate) fn put_key(tag: u32, framing: WireType, out: &mut Vec<u8>) {
    put_varint(u64::from(tag) << 3 | framing as u64, out);
}

/// Every call of a read has a head, and prost's writer, which is for any kind of buffer, is slower.
#[inline(always)]
pub(crate) fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let [small @ ..0x80, ref rest @ ..] = **bytes else { return Ok(decode_varint(bytes)?) };
    *bytes = rest;
    Ok(small.into())
}

/// Moving the contents costs less than measuring them beforehand, at every level of nesting.
fn widen_length(out: &mut Vec<u8>, start: usize) {
    let (end, length) = (out.len(), (out.len() - start) as u64);
    let more = prost::encoding::encoded_len_varint(length) - 1;
    out.resize(end + more, 0);
    out.copy_within(start..end, start + more);
    encode_varint(length, &mut &mut out[start - 1..]);
}

/// Appends one occurrence of a field, whatever its value.
#[inline]
pub(crate) fn put_one<T: Wire>(value: &T, tag: u32, out: &mut Vec<u8>) {
    if T::TYPE == WireType::LengthDelimited {
        put_nested(tag, out, |out| value.put(out));
    } else {
        put_key(tag, T::TYPE, out);
        value.put(out);
    }
}

pub(crate) fn put_repeated<'a, T: Wire + 'a>(
    items: impl IntoIterator<Item = &'a T>,
    tag: u32,
    out: &mut Vec<u8>,
) {
    let mut items = items.into_iter().peekable();
    if !T::IS_PACKED {
        items.for_each(|item| put_one(item, tag, out));
    } else if items.peek().is_some() {
        put_nested(tag, out, |out| items.for_each(|item| item.put_packed(out)));
    }
}

/// One occurrence of a field.
#[derive(Clone, Copy, Debug)]
pub struct Field<'a> {
    /// Its tag.
    pub tag: u32,
    framing: WireType,
    /// Its value, without a length.
    pub bytes: &'a [u8],
}

impl Field<'_> {
    /// Decodes the value.
    #[inline]
    pub fn value<T: Wire>(self) -> Result<T, Malformed> {
        self.require(T::TYPE).and_then(|()| T::take(self.bytes))
    }

    /// Passes over a field that the reader does not know. That fails if its tag is [`ESSENTIAL`].
    #[inline]
    pub fn skip(self) -> Result<(), Malformed> {
        match ESSENTIAL.contains(&self.tag) {
            true => Err(Malformed::new("it uses a feature of a later release. Upgrade this one")),
            false => Ok(()),
        }
    }

    /// Fails unless the value is framed in this way.
    #[inline]
    pub fn require(self, framing: WireType) -> Result<(), Malformed> {
        if self.framing == framing {
            Ok(())
        } else {
            Err(Malformed::new("a field of another type"))
        }
    }

    /// Decodes the values of a repeated field, packed or not.
    pub(crate) fn each<T: Wire>(mut self, mut add: impl FnMut(T)) -> Result<(), Malformed> {
        if !T::IS_PACKED || self.framing != WireType::LengthDelimited {
            return self.value().map(add);
        }
        while !self.bytes.is_empty() {
            add(T::take_packed(&mut self.bytes)?);
        }
        Ok(())
    }
}

/// The fields of a message that have yet to be read.
#[derive(Clone, Copy, Debug)]
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// The next field, if there is one.
    #[inline(always)]
    pub fn read(&mut self) -> Result<Option<Field<'a>>, Malformed> {
        // Nearly every field has a key of one byte, and is an integer or has a length.
        let (tag, framing, bytes) = match *self.0 {
            [] => return Ok(None),
            [key @ 8..0x80, ref rest @ ..] if key & 0b101 == 0 => {
                let framing =
                    if key & 2 == 0 { WireType::Varint } else { WireType::LengthDelimited };
                self.0 = rest;
                (u32::from(key >> 3), framing, split_value(framing, &mut self.0)?)
            }
            _ => return self.read_any().map(Some),
        };
        Ok(Some(Field { tag, framing, bytes }))
    }

    fn read_any(&mut self) -> Result<Field<'a>, Malformed> {
        let (tag, framing) = decode_key(&mut self.0)?;
        Ok(Field { tag, framing, bytes: split_value(framing, &mut self.0)? })
    }

    /// Decodes one field, and skips all others.
    pub fn only<T: Wire>(mut self, tag: u32) -> Result<T, Malformed> {
        let mut value = None;
        while let Some(field) = self.read()? {
            if field.tag == tag {
                T::merge_field(&mut value, field)?;
            }
        }
        value.map_or_else(T::absent, Ok)
    }
}

#[inline(always)]
fn split_value<'a>(framing: WireType, bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = match framing {
        WireType::Varint => bytes.iter().position(|&byte| byte < 0x80).map(|last| last + 1),
        WireType::ThirtyTwoBit => Some(4),
        WireType::SixtyFourBit => Some(8),
        WireType::LengthDelimited => take_varint(bytes)?.try_into().ok(),
        WireType::StartGroup | WireType::EndGroup => return Err(Malformed::new("a group")),
    };
    length.and_then(|it| bytes.split_off(..it)).ok_or_else(|| Malformed::new("a field cut short"))
}
