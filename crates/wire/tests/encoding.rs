//! Nodes of two releases agree on a version, and read each other's messages.

use fencepost_wire::Versions;
use fencepost_wire::encoding::{Added, append, decode, encode, split};

#[test]
fn two_nodes_agree_on_the_highest_version_that_both_speak() {
    let ranges = || (1..6).flat_map(|oldest| (oldest..6).map(move |newest| (oldest, newest)));
    for (ours, theirs) in ranges().flat_map(|ours| ranges().map(move |theirs| (ours, theirs))) {
        let shared = (ours.0..=ours.1).rfind(|version| (theirs.0..=theirs.1).contains(version));
        let [ours, theirs] = [ours, theirs].map(|(oldest, newest)| Versions { oldest, newest });
        assert_eq!(Versions::parse(&ours.to_string()), Some(ours));
        let refusal = format!("speaks peer protocol {ours}, not {theirs}; upgrade the older node");
        assert_eq!(ours.agree(theirs), shared.ok_or(refusal));
    }
}

#[test]
fn each_message_of_a_frame_has_its_length() {
    assert_eq!(append(append(Vec::new(), &"ab"), &7u8), b"\x03\x02ab\x01\x07");
    let texts = [0, 126, 127, 16_381, 16_382, 3].map(|length| "a".repeat(length));
    let frame = texts.iter().fold(Vec::new(), append);
    let mut rest = &frame[..];
    for text in &texts {
        let message;
        (message, rest) = split(rest).unwrap();
        assert_eq!(message, encode(text));
    }
    assert_eq!(split(rest), None);
}

#[test]
fn a_message_grows_at_its_end_and_either_release_reads_the_other() {
    type Grown = (u32, Added<String>, Added<u64>);
    let grown: Grown = (7, Added("zone".into()), Added(300));
    let bytes = encode(&grown);
    assert_eq!(&bytes[..], b"\x07\x01\x04zone\x01\xac\x02");
    assert_eq!(decode::<u32>(&bytes), Some(7));
    // Only the ends of fields are ends of a message.
    for length in 0..=bytes.len() {
        let expected = match length {
            1 => Some((7, Added::default(), Added(0))),
            7 => Some((7, Added("zone".into()), Added(0))),
            10 => Some(grown.clone()),
            _ => None,
        };
        assert_eq!(decode::<Grown>(&bytes[..length]), expected, "{length}");
    }
    assert_eq!(decode::<Grown>(b"\x07\x02\x00"), None);
}
