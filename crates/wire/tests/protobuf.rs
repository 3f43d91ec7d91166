//! The bytes are protobuf, as prost's own derive reads and writes it.

use std::collections::BTreeMap;

use proptest::prelude::*;
use prost::Message;
use shoal_wire::{decode, encode, message, oneof};

#[derive(Clone, PartialEq, Message)]
struct Inner {
    #[prost(string, tag = "1")]
    text: String,
}

#[derive(Clone, PartialEq, Message)]
struct Outer {
    #[prost(uint32, tag = "1")]
    count: u32,
    #[prost(sint64, optional, tag = "2")]
    time: Option<i64>,
    #[prost(uint64, repeated, tag = "3")]
    numbers: Vec<u64>,
    #[prost(bytes = "vec", tag = "4")]
    bytes: Vec<u8>,
    #[prost(message, repeated, tag = "5")]
    inner: Vec<Inner>,
    #[prost(btree_map = "uint64, bool", tag = "300")]
    map: BTreeMap<u64, bool>,
}

#[derive(Debug, PartialEq)]
struct Earlier {
    count: u32,
}

#[derive(Debug, PartialEq)]
enum Kind {
    Plain,
    Nested(Option<Vec<Option<u64>>>),
}

#[derive(Debug, PartialEq)]
enum EarlierKind {
    Plain,
}

message! {
    Inner { 1: text }
    Outer { 1: count, 2: time, 3: numbers, 4: bytes, 5: inner, 300: map }
    Earlier { 1: count }
}
oneof! {
    Kind { 1: Plain, 2: Nested(1: lists) }
    EarlierKind { 1: Plain }
}

fn outer() -> impl Strategy<Value = Outer> {
    any::<(u32, Option<i64>, Vec<u64>, Vec<u8>, Vec<String>, BTreeMap<u64, bool>)>().prop_map(
        |(count, time, numbers, bytes, texts, map)| {
            let inner = texts.into_iter().map(|text| Inner { text }).collect();
            Outer { count, time, numbers, bytes, inner, map }
        },
    )
}

proptest! {
    #[test]
    fn the_bytes_are_those_of_prost(value in outer()) {
        prop_assert_eq!(encode(&value), value.encode_to_vec());
        prop_assert_eq!(decode(&encode(&(7u8, value.clone()))), Ok((7u8, value)));
    }

    #[test]
    fn new_fields_are_skipped_and_missing_ones_are_empty(value in outer()) {
        let (count, earlier) = (value.count, Earlier { count: value.count });
        prop_assert_eq!(decode(&encode(&earlier)), Ok(Outer { count, ..Outer::default() }));
        prop_assert_eq!(decode(&encode(&value)), Ok(earlier));
    }

    #[test]
    fn what_prost_refuses_is_refused(value in outer(), at: usize, byte: u8, is_cut: bool) {
        let mut bytes = [encode(&value), vec![8, 1]].concat();
        let at = at % bytes.len();
        if is_cut { bytes.truncate(at) } else { bytes[at] = byte }
        if let Ok(ours) = decode::<Outer>(&bytes) {
            prop_assert_eq!(Outer::decode(&*bytes), Ok(ours));
        }
    }
}

#[test]
fn nothing_and_empty_and_zero_stay_apart() {
    for lists in [None, Some(vec![]), Some(vec![None]), Some(vec![Some(0), None])] {
        let kind = Kind::Nested(lists);
        assert_eq!(decode(&encode(&kind)), Ok(kind));
    }
}

#[test]
fn an_unknown_or_missing_variant_and_a_number_too_large_are_errors() {
    assert_eq!(decode(&encode(&Kind::Plain)), Ok(EarlierKind::Plain));
    assert!(decode::<EarlierKind>(&encode(&Kind::Nested(None))).is_err());
    assert!(decode::<(u8, Kind)>(&encode(&1u8)).is_err());
    assert!(decode::<u32>(&encode(&u64::MAX)).is_err());
}

#[test]
fn a_list_of_pairs_has_only_their_numbers() {
    let pairs = vec![(0_u32, Some(-1_i64)), (5, None)];
    assert_eq!(encode(&pairs), [0x0a, 5, 0, 1, 1, 5, 0]);
    assert_eq!(decode(&encode(&pairs)), Ok(pairs));
    assert!(decode::<Vec<(u32, u32)>>(&[0x0a, 3, 1, 2, 3]).is_err());
}

#[test]
fn an_essential_field_is_never_skipped() {
    #[derive(Debug, PartialEq)]
    struct Later {
        count: u32,
        removed: u32,
    }
    message! { Later { 1: count, 1270: removed } }

    assert_eq!(decode(&encode(&Later { count: 7, removed: 0 })), Ok(Earlier { count: 7 }));
    let used = encode(&Later { count: 7, removed: 1 });
    assert_eq!(decode(&used), Ok(Later { count: 7, removed: 1 }));
    assert!(decode::<Earlier>(&used).is_err_and(|it| it.to_string().contains("later release")));
}
