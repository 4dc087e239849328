//! Types of two releases read each other's data.

use std::{collections::BTreeMap, net::IpAddr, ops::Range, time::Duration};

use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use tailbound_codec::{Error, decode, decode_whole, encode, take};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    name: String,
    order: OldOrder,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum OldOrder {
    Stop,
    Scale { replicas: u32 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct New {
    renamed: String,
    order: NewOrder,
    limits: (f32, Vec<u8>, Option<Duration>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum NewOrder {
    Stop,
    Scale { replicas: u32, slowly: bool },
    Pause(u64),
}

fn old() -> Old {
    Old { name: "web".into(), order: OldOrder::Scale { replicas: 3 } }
}

fn new(slowly: bool) -> New {
    let order = NewOrder::Scale { replicas: 3, slowly };
    New { renamed: "web".into(), order, limits: Default::default() }
}

#[test]
fn a_new_field_changes_no_byte_until_it_is_set() {
    assert_eq!(encode(&old()), b"\xa2\x00\x63web\x01\x82\x01\xa1\x00\x03");
    assert_eq!(encode(&new(false)), encode(&old()));
    assert_eq!(decode_whole::<New>(&encode(&old())).unwrap(), new(false));
}

#[test]
fn an_older_reader_skips_a_new_field_or_refuses_it_as_asked() {
    for value in [new(true), New { limits: (0.0, vec![], Some(Duration::ZERO)), ..new(false) }] {
        let bytes = [encode(&value), vec![7]].concat();
        assert_eq!(take::<Old>(&bytes).unwrap(), (old(), &[7][..]));
        assert!(matches!(decode_whole::<Old>(&bytes), Err(Error::Unknown { .. })));
    }
}

#[test]
fn an_older_reader_names_a_new_variant() {
    let error = decode::<Old>(&encode(&New { order: NewOrder::Pause(1), ..new(false) }));
    assert!(matches!(error, Err(Error::Unknown { kind: "OldOrder", number: 2 })));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Everything {
    numbers: (u8, i64, u128, f32, char, bool),
    nested: Option<Option<()>>,
    zeros: Vec<u32>,
    time: Duration,
    span: Range<u8>,
    address: IpAddr,
    table: BTreeMap<(u8, String), Option<u8>>,
    result: Result<u8, String>,
}

fn everything() -> impl Strategy<Value = Everything> {
    let zero = || Just((0, 0, 0, 0.0, '\0', false));
    let numbers = prop_oneof![any::<(u8, i64, u128, f32, char, bool)>(), zero()];
    let time = prop_oneof![any::<Duration>(), Just(Duration::ZERO)];
    let address = prop_oneof![any::<IpAddr>(), Just(IpAddr::from([0; 4]))];
    let result = prop_oneof![any::<Result<u8, String>>(), Just(Ok(0)), Just(Err(String::new()))];
    (
        numbers,
        any::<Option<Option<()>>>(),
        0..3usize,
        time,
        0..2u8,
        address,
        any::<BTreeMap<(u8, String), Option<u8>>>(),
        result,
    )
        .prop_map(|(numbers, nested, zeros, time, end, address, table, result)| Everything {
            numbers,
            nested,
            zeros: vec![0; zeros],
            time,
            span: 0..end,
            address,
            table,
            result,
        })
}

proptest! {
    #[test]
    fn any_value_reads_back_and_no_damage_panics(value in everything(), damage in any::<(prop::sample::Index, u8)>()) {
        let mut bytes = encode(&value);
        prop_assert_eq!(decode_whole::<Everything>(&bytes).unwrap(), value);
        let at = damage.0.index(bytes.len());
        prop_assert!(decode::<Everything>(&bytes[..at]).is_err());
        bytes[at] = damage.1;
        let _ = decode::<Everything>(&bytes);
    }
}

#[test]
fn a_struct_may_have_more_fields_than_one_byte_counts() {
    macro_rules! wide {
        ($($field:ident)*) => {
            #[derive(Debug, PartialEq, Serialize, Deserialize)]
            struct Wide { $($field: u8),* }
            let wide = || Wide { $($field: 1),* };
            assert_eq!(decode::<Vec<Wide>>(&encode(&[wide(), wide()])).unwrap(), [wide(), wide()]);
        };
    }
    wide!(a b c d e f g h i j k l m n o p q r s t u v w x y z);
}
