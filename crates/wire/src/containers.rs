//! Options, lists, sets, maps, tuples and pointers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use prost::encoding::WireType;

use crate::value::{Field, Fields, Malformed, Wire, put_nested, put_one, put_repeated};

/// The methods of a type that is zero or more occurrences of a field. Where protobuf needs exactly one
/// value, it is a message with that field.
macro_rules! occurrences {
    () => {
        fn put(&self, out: &mut Vec<u8>) {
            self.put_field(1, out);
        }

        fn take(bytes: &[u8]) -> Result<Self, Malformed> {
            Fields(bytes).only(1)
        }

        fn absent() -> Result<Self, Malformed> {
            Ok(Self::default())
        }
    };
}

impl<T: Wire> Wire for Option<T> {
    const IS_PACKED: bool = T::IS_PACKED;
    occurrences!();

    fn put_packed(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|value| value.put_packed(out));
    }

    fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        bool::take_packed(bytes)?.then(|| T::take_packed(bytes)).transpose()
    }

    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        self.iter().for_each(|value| put_one(value, tag, out));
    }

    fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
        field.value().map(|value| *so_far = Some(Some(value)))
    }
}

impl<T: Wire> Wire for Vec<T> {
    occurrences!();

    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        T::put_list(self, tag, out);
    }

    fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
        T::merge_list(so_far.get_or_insert_default(), field)
    }
}

macro_rules! collections {
    ($($type:ty where T: $($bound:ident)&* => $add:ident;)*) => {$(
        impl<T: Wire $(+ $bound)*> Wire for $type {
            occurrences!();

            fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
                put_repeated(self, tag, out);
            }

            fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
                field.each(|item| _ = so_far.get_or_insert_default().$add(item))
            }
        }
    )*};
}

collections! {
    VecDeque<T> where T: Sized => push_back;
    BTreeSet<T> where T: Ord => insert;
    imbl::Vector<T> where T: Clone => push_back;
    imbl::OrdSet<T> where T: Ord & Clone => insert;
}

macro_rules! maps {
    ($($type:ty $(where both: $bound:ident)?;)*) => {$(
        impl<K: Wire + Ord $(+ $bound)?, V: Wire $(+ $bound)?> Wire for $type {
            occurrences!();

            fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
                for (key, value) in self {
                    put_nested(tag, out, |out| {
                        key.put_field(1, out);
                        value.put_field(2, out);
                    });
                }
            }

            fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
                field.value().map(|(key, value)| _ = so_far.get_or_insert_default().insert(key, value))
            }
        }
    )*};
}

maps! {
    BTreeMap<K, V>;
    imbl::OrdMap<K, V> where both: Clone;
}

/// `bytes` of exactly this length.
impl<const N: usize> Wire for [u8; N] {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        bytes.try_into().map_err(|_| Malformed::new("bytes of another length"))
    }
}

impl Wire for [String; 2] {
    fn put(&self, out: &mut Vec<u8>) {
        (1..).zip(self).for_each(|(tag, text)| text.put_field(tag, out));
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        <(String, String)>::take(bytes).map(Self::from)
    }
}

/// A pointer has the encoding of what it points to.
macro_rules! pointers {
    ($($pointer:ident $(where T: $bound:ident)? => $into_inner:expr;)*) => {$(
        impl<T: Wire $(+ $bound)?> Wire for $pointer<T> {
            const TYPE: WireType = T::TYPE;

            fn put(&self, out: &mut Vec<u8>) {
                T::put(self, out);
            }

            fn take(bytes: &[u8]) -> Result<Self, Malformed> {
                T::take(bytes).map(Self::new)
            }

            fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
                T::put_field(self, tag, out);
            }

            fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
                let mut inner = so_far.take().map($into_inner);
                T::merge_field(&mut inner, field).map(|()| *so_far = inner.map(Self::new))
            }

            fn absent() -> Result<Self, Malformed> {
                T::absent().map(Self::new)
            }
        }
    )*};
}

pointers! {
    Box => |it| *it;
    Arc where T: Clone => Arc::unwrap_or_clone;
}

macro_rules! tuples {
    ($(($($tag:literal: $name:ident $type:ident),*))*) => {$(
        impl<$($type: Wire),*> Wire for ($($type,)*) {
            const IS_PACKED: bool = $($type::IS_PACKED)&&*;

            fn put_packed(&self, out: &mut Vec<u8>) {
                let ($($name,)*) = self;
                $($name.put_packed(out);)*
            }

            fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
                Ok(($($type::take_packed(bytes)?,)*))
            }

            fn put(&self, out: &mut Vec<u8>) {
                let ($($name,)*) = self;
                $($name.put_field($tag, out);)*
            }

            fn take(bytes: &[u8]) -> Result<Self, Malformed> {
                crate::take_fields!(bytes, $($tag: $name),*);
                Ok(($($name,)*))
            }
        }
    )*};
}

impl Wire for () {
    fn put(&self, _: &mut Vec<u8>) {}

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        crate::take_fields!(bytes,);
        Ok(())
    }
}

tuples! { (1: a A, 2: b B) (1: a A, 2: b B, 3: c C) (1: a A, 2: b B, 3: c C, 4: d D) }

crate::message! { Range<T> { 1: start, 2: end } }
crate::oneof! { Result<T, E> { 1: Ok(1: value), 2: Err(1: error) } }
