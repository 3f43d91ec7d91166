//! Numbers, text and bytes.

use std::time::Duration;

use bytes::Bytes;
use prost::encoding::WireType;

use crate::value::{Field, Malformed, Wire, put_key, put_one, put_varint, take_varint};

fn out_of_range<E>(_: E) -> Malformed {
    Malformed::new("a number out of range")
}

/// The methods that all numbers share.
macro_rules! number {
    ($framing:ident, $is_zero:expr) => {
        const TYPE: WireType = WireType::$framing;

        #[inline]
        fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
            if !Some(*self).is_some_and($is_zero) {
                put_one(self, tag, out);
            }
        }

        #[inline]
        fn absent() -> Result<Self, Malformed> {
            Ok(Self::default())
        }
    };
}

macro_rules! varint {
    ($type:ty, |$value:ident| $to:expr, |$number:ident| $from:expr $(, $($more:item)*)?) => {
        impl Wire for $type {
            number!(Varint, |it| it == Self::default());

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                let $value = *self;
                put_varint($to, out);
            }

            #[inline]
            fn take(mut bytes: &[u8]) -> Result<Self, Malformed> {
                Self::take_packed(&mut bytes)
            }

            #[inline]
            fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
                let $number = take_varint(bytes)?;
                $from
            }

            $($($more)*)?
        }
    };
}

varint!(u64, |it| it, |it| Ok(it));
varint!(u32, |it| it.into(), |it| it.try_into().map_err(out_of_range));
varint!(u16, |it| it.into(), |it| it.try_into().map_err(out_of_range));
varint!(usize, |it| it as u64, |it| it.try_into().map_err(out_of_range));
varint!(bool, |it| it.into(), |it| if it < 2 { Ok(it == 1) } else { Err(out_of_range(it)) });
varint!(i64, |it| ((it << 1) ^ (it >> 63)) as u64, |it| Ok((it >> 1) as i64 ^ -(it as i64 & 1)));
varint! {
    u8, |it| it.into(), |it| it.try_into().map_err(out_of_range),

    fn put_list(items: &[u8], tag: u32, out: &mut Vec<u8>) {
        if !items.is_empty() {
            put_key(tag, WireType::LengthDelimited, out);
            items.len().put(out);
            out.extend_from_slice(items);
        }
    }

    fn merge_list(items: &mut Vec<u8>, field: Field<'_>) -> Result<(), Malformed> {
        field.require(WireType::LengthDelimited).map(|()| *items = field.bytes.to_vec())
    }
}

macro_rules! little_endian {
    ($($type:ty $(: $framing:ident)?),*) => {$(
        impl Wire for $type {
            $(number!($framing, |it| it.to_bits() == 0);)?

            fn put(&self, out: &mut Vec<u8>) {
                out.extend(self.to_le_bytes());
            }

            fn take(bytes: &[u8]) -> Result<Self, Malformed> {
                bytes.try_into().map(Self::from_le_bytes).map_err(out_of_range)
            }
        }
    )*};
}

little_endian!(f32: ThirtyTwoBit, f64: SixtyFourBit, u128);

impl Wire for String {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.as_bytes());
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        str::from_utf8(bytes).map(str::to_owned).map_err(|_| Malformed::new("text not in UTF-8"))
    }
}

impl Wire for Bytes {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        Ok(Self::copy_from_slice(bytes))
    }

    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        u8::put_list(self, tag, out);
    }
}

/// As `google.protobuf.Duration`.
impl Wire for Duration {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        (self.as_secs(), self.subsec_nanos()).put(out);
    }

    #[inline]
    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        match Wire::take(bytes)? {
            (seconds, nanos @ ..1_000_000_000) => Ok(Self::new(seconds, nanos)),
            other => Err(out_of_range(other)),
        }
    }
}
