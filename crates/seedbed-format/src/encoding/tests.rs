//! Every release up to 0.3.0 stored records with `rmp_serde`, so that is what the reader and the writer are held to.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::{Deserialize, Serialize, Serializer};
use serde_bytes::ByteBuf;

use super::tagged::{decode, encode};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Unit;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pair(char, Option<bool>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Newtype(Duration);

/// Every shape that serde has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Value {
    Bare,
    Empty((), Unit),
    Unsigned(u8, u16, u32, u64, u128),
    Signed(i8, i16, i32, i64, i128),
    Floats(f32, f64),
    Text(String),
    Bytes(ByteBuf),
    Named { pair: Pair, newtype: Newtype, address: SocketAddr },
    List(Vec<Value>),
    Uncounted(#[serde(serialize_with = "uncounted")] Vec<Value>),
    Map(BTreeMap<u16, Value>),
    Flat(Flat),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Flat {
    #[serde(flatten)]
    numbers: BTreeMap<String, i64>,
}

fn uncounted<S: Serializer>(values: &[Value], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(values.iter().filter(|_| true))
}

fn values() -> impl Strategy<Value = Value> {
    let length = prop_oneof![20 => 0..300_usize, 1 => 65_530..65_540_usize];
    let leaves = prop_oneof![
        Just(Value::Bare),
        Just(Value::Empty((), Unit)),
        (any::<u128>(), 0..128)
            .prop_map(|(n, by)| n >> by)
            .prop_map(|n| Value::Unsigned(n as _, n as _, n as _, n as _, n)),
        (any::<i128>(), 0..128)
            .prop_map(|(n, by)| n >> by)
            .prop_map(|n| Value::Signed(n as _, n as _, n as _, n as _, n)),
        any::<(f32, f64)>().prop_map(|(short, long)| Value::Floats(short, long)),
        length.clone().prop_map(|length| Value::Text("a".repeat(length))),
        length.prop_map(|length| Value::Bytes(vec![0xc0; length].into())),
        any::<(char, Option<bool>, Duration, IpAddr)>().prop_map(|(letter, flag, time, ip)| {
            Value::Named { pair: Pair(letter, flag), newtype: Newtype(time), address: (ip, 9).into() }
        }),
        btree_map(any::<u8>().prop_map(|key| key.to_string()), any::<i64>(), 0..20)
            .prop_map(|numbers| Value::Flat(Flat { numbers })),
    ];
    leaves.prop_recursive(3, 60, 20, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..20).prop_map(Value::List),
            vec(inner.clone(), 0..20).prop_map(Value::Uncounted),
            btree_map(any::<u16>(), inner, 0..20).prop_map(Value::Map),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(1_000) })]

    #[test]
    fn a_value_has_the_bytes_that_it_always_had(value in values()) {
        let bytes = encode(&value);
        prop_assert_eq!(&bytes, &rmp_serde::to_vec_named(&value).unwrap());
        prop_assert_eq!(decode::<Value>(&bytes), Ok(value));
        prop_assert!(decode::<serde::de::IgnoredAny>(&bytes).is_ok());
    }

    #[test]
    fn damaged_bytes_are_refused_or_read_as_they_always_were(value in values(), at: prop::sample::Index, byte: u8) {
        let mut bytes = encode(&value);
        let at = at.index(bytes.len());
        prop_assert!(decode::<Value>(&bytes[..at]).is_err());
        bytes[at] = byte;
        if let Ok(read) = decode::<Value>(&bytes) {
            prop_assert_eq!(encode(&read), encode(&rmp_serde::from_slice::<Value>(&bytes).unwrap()));
        }
    }
}

#[test]
fn a_field_can_change_between_bytes_and_a_list_and_can_widen() {
    let list = vec![0xc0_u8, 0, 0xff];
    assert_eq!(decode(&encode(&(ByteBuf::from(list.clone()), -1))), Ok((list.clone(), -1_i128)));
    assert_eq!(decode(&encode(&list)), Ok(ByteBuf::from(list)));
}

#[test]
fn deep_or_overlong_input_is_an_error() {
    let list_of_one = &encode(&Value::List(vec![]))[..6];
    let deep = [list_of_one, &[0x91]].concat().repeat(100_000);
    assert!(decode::<Value>(&deep).unwrap_err().to_string().contains("nested too deeply"));
    assert!(decode::<Vec<u64>>(&[0xdd, 0xff, 0xff, 0xff, 0xff]).is_err());
    assert!(decode::<(u8, u8)>(&encode(&(1, 2, 3))).unwrap_err().to_string().contains("too many"));
}
