//! Serializes long arrays of numbers as raw bytes, for `#[serde(with)]`.
//!
//! Serde encodes an array number by number, with variable widths. That costs an unpredictable
//! branch and a small copy for each, and saves little when the numbers are close to random. Here an
//! array is a little-endian byte string, and is copied whole.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Handle;

/// Serializes an array of plain numbers.
pub(crate) mod numbers {
    use super::*;

    pub fn serialize<T: IntoBytes + Immutable, S: Serializer>(
        numbers: &[T],
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(numbers.as_bytes())
    }

    pub fn deserialize<'a, T: FromBytes, D: Deserializer<'a>>(from: D) -> Result<Vec<T>, D::Error> {
        Ok(numbers_in(<&[u8]>::deserialize(from)?)?.collect())
    }
}

/// Serializes handles as 32 bits each, followed in full by those that do not fit.
pub(crate) mod handles {
    use super::*;

    const WIDE: u32 = Handle::MAX_INDEX + 1;

    pub fn serialize<S: Serializer>(handles: &[Handle], to: S) -> Result<S::Ok, S::Error> {
        let narrow: Vec<_> = handles.iter().map(|it| it.index().unwrap_or(WIDE)).collect();
        let wide: Vec<_> = handles.iter().copied().filter(|it| it.index().is_none()).collect();
        (Bytes::new(narrow.as_bytes()), Bytes::new(wide.as_bytes())).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Handle>, D::Error> {
        let (narrow, wide) = <(&[u8], &[u8])>::deserialize(from)?;
        let mut handles: Vec<_> = numbers_in(narrow)?.map(Handle::imported).collect();
        let mut wide = numbers_in(wide)?;
        for handle in handles.iter_mut().filter(|it| it.index().is_none()) {
            *handle = wide.next().ok_or_else(|| Error::custom("a handle is missing"))?;
        }
        wide.next().map_or(Ok(handles), |_| Err(Error::custom("a handle is left over")))
    }
}

/// Pairs of handles, end to end.
pub(crate) mod pairs {
    use super::*;

    pub fn serialize<S: Serializer>(pairs: &[(Handle, Handle)], to: S) -> Result<S::Ok, S::Error> {
        let pairs: Vec<[Handle; 2]> = pairs.iter().map(|&pair| pair.into()).collect();
        handles::serialize(pairs.as_flattened(), to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(
        from: D,
    ) -> Result<Vec<(Handle, Handle)>, D::Error> {
        match handles::deserialize(from)?.as_chunks::<2>() {
            (pairs, []) => Ok(pairs.iter().map(|&pair| pair.into()).collect()),
            _ => Err(Error::custom("half a pair is left over")),
        }
    }
}

fn numbers_in<T: FromBytes, E: Error>(bytes: &[u8]) -> Result<impl Iterator<Item = T>, E> {
    let numbers = bytes.chunks_exact(size_of::<T>());
    if !numbers.remainder().is_empty() {
        return Err(Error::custom("part of a number is left over"));
    }
    Ok(numbers.map(|bytes| T::read_from_bytes(bytes).expect("it has a number's size")))
}
