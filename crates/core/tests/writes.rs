//! The buffer of a commit's writes, against plain lists of writes.

use fencepost_core::limits::{FORMAT_PAGES_MAX, PAGES_MAX};
use fencepost_core::{
    Changes, CommitId, ContentHasher, Error, PAGE_BYTES, Patch, Proposal, Resize, Write, Writes,
};
use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

/// Sound ones, on the first pages, around the end of the first region, and on the last.
fn writes() -> impl Strategy<Value = Vec<Write>> {
    let page = prop_oneof![6 => 0..4u32, 3 => (1 << 19) - 2..(1u32 << 19) + 1, 1 => Just(FORMAT_PAGES_MAX - 1)];
    let offset = prop_oneof![Just(0), Just(8), Just(PAGE_BYTES as u16 - 8)];
    let data = prop::collection::vec(any::<u8>(), 1..=8);
    prop::collection::btree_map((page, offset), data, 0..8).prop_map(|writes| {
        let write =
            |((page, offset), data): (_, Vec<u8>)| Write { page, offset, data: data.into() };
        writes.into_iter().map(write).collect()
    })
}

fn packed(writes: &[Write]) -> Writes {
    Writes::pack(writes.iter().map(Write::borrowed)).unwrap()
}

#[test]
fn the_bytes_are_those_of_the_stored_format() {
    let writes = [
        Write { page: 1, offset: 2, data: "ab".into() },
        Write { page: 16, offset: 0, data: "c".into() },
    ];
    let bytes = b"\x02\0\0\0\x02\x10\0\0\x02\0\0\0\0\0\x01\0\x03\0\0\0abc";
    assert_eq!(packed(&writes).as_bytes(), bytes);
    assert_eq!(packed(&[]), Writes::default());

    let wide = [writes[0].clone(), Write { page: (3 << 19) + 16, ..writes[1].clone() }];
    let bytes = b"\x02\0\0\x80\x02\x10\0\0\x02\0\0\0\0\0\x01\0\x03\0\0\0\0\0\x03\0abc";
    assert_eq!(packed(&wide).as_bytes(), bytes);
    // Equal writes must have equal bytes, so a buffer is wide only if it has to be.
    for region in [0, 512, 1 << 13, u16::MAX] {
        let other = [&bytes[..22], &region.to_le_bytes(), b"abc"].concat();
        assert!(Writes::from_bytes(&other).is_err(), "{region}");
    }
    assert!(Writes::from_bytes(b"\0\0\0\x80").is_err());
}

#[test]
fn no_proposal_may_write_past_the_limit_of_a_volume_yet() {
    let changes =
        Changes::Inline(packed(&[Write { page: PAGES_MAX, offset: 0, data: "a".into() }]));
    for resize in [Resize::Fit, Resize::To(1), Resize::Delete] {
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(1),
            base: Default::default(),
            reads: None,
            changes: changes.clone(),
            resize,
            attributes: Default::default(),
        };
        assert!(matches!(proposal.check(), Err(Error::TooLarge(_))), "{resize:?}");
    }
}

#[test]
fn a_write_past_its_page_or_the_volume_or_over_another_is_refused() {
    let parse = |entries: &[(u32, u32)], data: &[u8]| {
        let table = entries.iter().flat_map(|(key, end)| [*key, *end]);
        let numbers = [entries.len() as u32].into_iter().chain(table).flat_map(u32::to_le_bytes);
        Writes::from_bytes(&Vec::from_iter(numbers.chain(data.iter().copied()))).is_ok()
    };
    assert!(parse(&[(4094, 2)], b"ab") && parse(&[(0, 1), (1, 2)], b"ab"));
    assert!(parse(&[(0, 2), (2, 3)], b"abc") && !parse(&[(0, 2), (1, 3)], b"abc"));
    let shift = |offset: u32, data: &[u8]| parse(&[(1 << 31 | offset, data.len() as u32)], data);
    assert!(shift(4090, b"\x05\0a") && !shift(4091, b"\x05\0a"));
    assert!(!shift(0, b"\0\0a") && !shift(0, b"\x05\0") && !shift(0, b"\x05"));
    for wrong in [
        &[(4095, 2)][..],
        &[(1 << 31, 2)],
        &[(0, 1), (0, 2)],
        &[(4096, 1), (0, 2)],
        &[(0, 0), (1, 2)],
        &[(0, 3), (8, 2)],
        &[(0, 1)],
        &[(0, 3)],
        &[],
    ] {
        assert!(!parse(wrong, b"ab"), "{wrong:?}");
    }
}

#[test]
fn a_list_with_a_malformed_write_is_invalid_and_one_past_the_last_page_is_too_large() {
    let write = |page, offset, size| Write { page, offset, data: vec![1; size].into() };
    let pack = |writes: &[Write]| Writes::pack(writes.iter().map(Write::borrowed));
    for wrong in [
        &[write(0, 4095, 2)][..],
        &[write(0, 0, 0)],
        &[write(0, 0, 2), write(0, 1, 1)],
        &[write(1, 0, 1), write(0, 0, 1)],
    ] {
        assert!(matches!(pack(wrong), Err(Error::Invalid(_))), "{wrong:?}");
    }
    assert!(matches!(pack(&[write(FORMAT_PAGES_MAX, 0, 1)]), Err(Error::TooLarge(_))));
}

#[test]
fn pointers_that_move_in_an_array_take_no_room() {
    let old =
        bytes::Bytes::from_iter((0..PAGE_BYTES as u16 / 2).flat_map(|n| (n * 29).to_le_bytes()));
    let new = [&old[..100], b"ab", &old[100..500], b"cd", &old[500..896], &old[900..]].concat();
    let writes = fencepost_core::changed_bytes(3, &old, &new.clone().into());
    let (shifted, mut page) =
        (Writes::shifted(&writes, |_| Some(old.clone())).unwrap(), old.to_vec());
    shifted.iter().for_each(|patch| patch.apply(&mut page));
    assert_eq!((page, shifted.as_bytes().len()), (new, 30));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn it_holds_what_it_was_given(writes in writes(), start in prop_oneof![0..5u32, (1 << 19) - 2..(1u32 << 19) + 2], count in 0..3u32) {
        let (buffer, mut hasher) = (packed(&writes), ContentHasher::default());
        writes.iter().for_each(|write| hasher.add(write));
        prop_assert_eq!(buffer.content(), hasher.finish());
        prop_assert_eq!(&Vec::from_iter(buffer.shared()), &writes);
        prop_assert_eq!(&Writes::from_bytes(buffer.as_bytes()).unwrap(), &buffer);
        let is_allowed = writes.iter().all(|write| write.page < PAGES_MAX);
        let changes = Changes::of(writes.iter().rev().cloned().collect()).map_err(|it| it.code());
        prop_assert_eq!(changes, if is_allowed { Ok(Changes::Inline(buffer.clone())) } else { Err("too_large") });

        let (pages, plain) = (start..start + count, || writes.iter().map(Write::borrowed).map(Patch::from));
        let within = buffer.iter().within(pages.clone());
        prop_assert_eq!(within.data_bytes(), within.clone().map(|write| write.bytes.len()).sum::<usize>());
        prop_assert!(within.eq(plain().filter(|write| pages.contains(&write.page))));
        for (page, run) in buffer.iter().by_page() {
            prop_assert!(run.eq(plain().filter(|write| write.page == page)));
        }
        prop_assert!(buffer.iter().by_page().flat_map(|(_, run)| run).eq(plain()));
    }

    #[test]
    fn altered_bytes_are_refused_or_are_sound_writes_with_another_hash(
        writes in writes(),
        edits in prop::collection::vec(any::<(Index, u8)>(), 1..3),
        cut in prop::option::weighted(0.2, any::<Index>()),
    ) {
        let sound = packed(&writes);
        let mut bytes = sound.as_bytes().to_vec();
        edits.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len())));
        if let Ok(read) = Writes::from_bytes(&bytes) {
            read.iter().for_each(|patch| patch.apply(&mut [0; PAGE_BYTES]));
            prop_assert_eq!(&Writes::pack(read.iter()).unwrap(), &read);
            prop_assert_eq!(read.content() == sound.content(), read.iter().eq(sound.iter()));
        }
    }
}
