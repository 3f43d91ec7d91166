//! Encodes long arrays of numbers as raw bytes, inside protobuf messages.
//!
//! Protobuf encodes an array number by number, with variable widths. That costs an unpredictable
//! branch and a small copy for each, and saves little when the numbers are close to random. Here an
//! array is a little-endian byte string, so it is copied whole, and can be counted without reading it.

use shoal_wire::{Field, Fields, Malformed, Wire, put_nested};
use zerocopy::{FromBytes, IntoBytes};

use crate::{Handle, NodeId, Time};

/// An array that is one field of `bytes`.
pub(crate) trait Packed: Sized {
    fn pack(&self, out: &mut Vec<u8>);
    fn unpack(bytes: &[u8]) -> Result<Self, Malformed>;
    /// How many items [`Packed::unpack`] would give.
    fn count(bytes: &[u8]) -> u64;
}

/// As [`shoal_wire::message`], for a struct whose fields before the semicolon are [`Packed`].
macro_rules! columns {
    ($name:ident { $($tag:literal: $column:ident),* ; $($other_tag:literal: $other:ident),* }) => {
        impl shoal_wire::Wire for $name {
            fn put(&self, out: &mut Vec<u8>) {
                $(if !self.$column.is_empty() {
                    shoal_wire::put_nested($tag, out, |out| $crate::packed::Packed::pack(&self.$column, out));
                })*
                $(shoal_wire::Wire::put_field(&self.$other, $other_tag, out);)*
            }

            fn take(bytes: &[u8]) -> Result<Self, shoal_wire::Malformed> {
                $(let mut $other = None;)*
                let [$($column),*] = $crate::packed::fields(bytes, [$($tag),*], |field| match field.tag {
                    $($other_tag => shoal_wire::Wire::merge_field(&mut $other, field),)*
                    _ => Ok(()),
                })?;
                Ok(Self {
                    $($column: $crate::packed::Packed::unpack($column)?,)*
                    $($other: $other.map_or_else(shoal_wire::Wire::absent, Ok)?,)*
                })
            }
        }
    };
}
pub(crate) use columns;

/// The bytes of a message's columns with these tags, which are none for one that is absent. `other` gets every other field.
#[inline]
pub(crate) fn fields<'a, const N: usize>(
    message: &'a [u8],
    tags: [u32; N],
    mut other: impl FnMut(Field<'a>) -> Result<(), Malformed>,
) -> Result<[&'a [u8]; N], Malformed> {
    let (mut fields, mut columns) = (Fields(message), [None; N]);
    while let Some(field) = fields.read()? {
        match tags.iter().position(|&tag| tag == field.tag) {
            Some(at) if columns[at].is_none() => {
                field.require(shoal_wire::WireType::LengthDelimited)?;
                columns[at] = Some(field.bytes);
            }
            Some(_) => {}
            None => other(field)?,
        }
    }
    Ok(columns.map(Option::unwrap_or_default))
}

/// An item of a file that is a sequence of them. The file is a message with one repeated field.
pub(crate) fn framed(item: &impl Wire) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_nested(1, &mut bytes, |out| item.put(out));
    bytes
}

/// The bytes of each item of such a file. Do not go on after an error.
pub(crate) fn frames(file: &[u8]) -> impl Iterator<Item = Result<&[u8], Malformed>> {
    let mut fields = Fields(file);
    std::iter::from_fn(move || Some(fields.read().transpose()?.map(|field| field.bytes)))
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl Packed for Vec<$number> {
            fn pack(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(self.as_bytes());
            }

            fn unpack(bytes: &[u8]) -> Result<Self, Malformed> {
                Ok(items::<{ size_of::<$number>() }>(bytes)?.iter().map(|it| read(it)).collect())
            }

            fn count(bytes: &[u8]) -> u64 {
                (bytes.len() / size_of::<$number>()) as u64
            }
        }
    )*};
}
numbers!(u8, u32, i64, NodeId);

macro_rules! pairs {
    ($(($first:ty, $second:ty)),*) => {$(
        impl Packed for Vec<($first, $second)> {
            fn pack(&self, out: &mut Vec<u8>) {
                out.reserve(size_of_val(&self[..]));
                for (first, second) in self {
                    out.extend_from_slice(first.as_bytes());
                    out.extend_from_slice(second.as_bytes());
                }
            }

            fn unpack(bytes: &[u8]) -> Result<Self, Malformed> {
                let pairs = items::<{ size_of::<$first>() + size_of::<$second>() }>(bytes)?.iter();
                let halves = pairs.map(|pair| pair.split_at(size_of::<$first>()));
                Ok(halves.map(|(first, second)| (read(first), read(second))).collect())
            }

            fn count(bytes: &[u8]) -> u64 {
                (bytes.len() / (size_of::<$first>() + size_of::<$second>())) as u64
            }
        }
    )*};
}
pairs!((NodeId, Handle), (NodeId, Time), (Handle, Time), (u32, NodeId), (u32, Time));

/// Their number, then 32 bits for each, and then in full those that do not fit.
impl Packed for Vec<Handle> {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_handles(self.len(), self.iter().copied(), out);
    }

    fn unpack(bytes: &[u8]) -> Result<Self, Malformed> {
        unpack_handles(bytes, |[handle]| handle)
    }

    fn count(bytes: &[u8]) -> u64 {
        let Some((count, rest)) = bytes.split_first_chunk() else { return 0 };
        u64::from(u32::from_le_bytes(*count)).min(rest.len() as u64 / 4)
    }
}

impl Packed for Vec<(Handle, Handle)> {
    fn pack(&self, out: &mut Vec<u8>) {
        pack_handles(2 * self.len(), self.iter().flat_map(|&(first, second)| [first, second]), out);
    }

    fn unpack(bytes: &[u8]) -> Result<Self, Malformed> {
        unpack_handles(bytes, |[first, second]| (first, second))
    }

    fn count(bytes: &[u8]) -> u64 {
        Vec::<Handle>::count(bytes) / 2
    }
}

const WIDE: u32 = Handle::MAX_INDEX + 1;

fn pack_handles(count: usize, handles: impl Iterator<Item = Handle> + Clone, out: &mut Vec<u8>) {
    out.reserve(4 + 4 * count);
    out.extend(u32::try_from(count).expect("no epoch has that many").to_le_bytes());
    handles.clone().for_each(|it| out.extend(it.index().unwrap_or(WIDE).to_le_bytes()));
    handles.filter(|it| it.index().is_none()).for_each(|it| out.extend(it.0.to_le_bytes()));
}

fn unpack_handles<T, const N: usize>(
    bytes: &[u8],
    item: impl Fn([Handle; N]) -> T,
) -> Result<Vec<T>, Malformed> {
    let Some((&count, words)) = items::<4>(bytes)?.split_first() else { return Ok(Vec::new()) };
    let wrong = || Malformed::new("handles that do not add up");
    let split = words.split_at_checked(u32::from_le_bytes(count) as usize);
    let (narrow, wide) = split.filter(|it| it.0.len().is_multiple_of(N)).ok_or_else(wrong)?;
    let (mut wide, mut is_whole) = (items::<8>(wide.as_flattened())?.iter(), true);
    let mut widen = |narrow| match u32::from_le_bytes(narrow) {
        WIDE => {
            is_whole &= wide.len() > 0;
            wide.next().map(|it| read(it)).unwrap_or_default()
        }
        index => Handle::imported(index),
    };
    let all = Vec::from_iter(narrow.as_chunks().0.iter().map(|it| item(it.map(&mut widen))));
    if is_whole && wide.len() == 0 { Ok(all) } else { Err(wrong()) }
}

fn items<const BYTES: usize>(bytes: &[u8]) -> Result<&[[u8; BYTES]], Malformed> {
    match bytes.as_chunks() {
        (items, []) => Ok(items),
        _ => Err(Malformed::new("part of a number left over")),
    }
}

#[inline(always)]
fn read<T: FromBytes>(bytes: &[u8]) -> T {
    T::read_from_bytes(bytes).unwrap_or_else(|_| unreachable!("it has a number's size"))
}
