//! The direct codec of rows agrees with the generated one.

use std::sync::Arc;

use fencepost_core::rows::{Column, Origin, Record, Row, Rows, SchemaChange, Value};
use fencepost_proto::{self as proto, RowDecoder, encode_rows};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};
use prost::Message;

fn value() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        (any::<i64>(), 0..64u32).prop_map(|(bits, shift)| Value::Integer(bits >> shift)),
        any::<f64>().prop_map(Value::Real),
        ".{0,9}".prop_map(Value::Text),
        vec(any::<u8>(), 0..200).prop_map(Value::Blob),
        (0..3usize).prop_map(|size| Value::InvalidText(vec![0xFF; size * 9000])),
    ]
}

fn rows() -> impl Strategy<Value = Rows> {
    let record = || (0..3usize, vec(value(), 3));
    let row = ("[ab]?", record(), proptest::option::of(record()), proptest::option::of(record()));
    let lists = vec(vec(("[xé]?", "(INT)?"), 0..4), 3);
    (lists, vec(row, 0..5), any::<bool>()).prop_map(|(lists, rows, migrates)| {
        let column = |(name, declared_type)| Column { name, declared_type };
        let lists: Vec<Arc<[_]>> =
            lists.into_iter().map(|it| it.into_iter().map(column).collect()).collect();
        let record = |(list, values): (usize, Vec<Value>)| Record {
            columns: lists[list].clone(),
            values: values[..lists[list].len()].into(),
        };
        let rows = rows.into_iter().map(|(table, key, before, after)| Row {
            table: table.into(),
            key: record(key),
            before: before.map(record),
            after: after.map(record),
        });
        let change = SchemaChange { table: "a".into(), ..SchemaChange::default() };
        let (origin, schema) = migrates.then_some((Origin::Migration, change)).unzip();
        Rows { origin, schema: Vec::from_iter(schema), rows: rows.collect() }
    })
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() })]

    #[test]
    fn rows_have_the_generated_bytes_and_read_back(feed in vec(rows(), 1..4)) {
        let mut decoder = RowDecoder::default();
        for rows in feed.iter().flat_map(|rows| [rows; 2]) {
            let mut encoded = encode_rows(rows);
            prop_assert!(encoded == proto::Rows::from(rows).encode_to_vec());
            // A later release may add fields.
            prost::encoding::fixed32::encode(99, &7, &mut encoded);
            prop_assert!(decoder.decode(&encoded).as_ref() == Some(rows));
        }
    }

    #[test]
    fn a_message_that_is_cut_or_garbled_passes_only_if_it_is_well_formed(rows in rows(), at: Index, byte: u8) {
        let mut encoded = encode_rows(&rows);
        let at = at.index(encoded.len() + 1);
        encoded.iter_mut().skip(at).take(1).for_each(|old| *old = byte);
        for bytes in [&encoded[..at], &encoded] {
            prop_assert!(RowDecoder::default().decode(bytes).is_none() || proto::Rows::decode(bytes).is_ok());
        }
    }
}
