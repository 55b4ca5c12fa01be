//! What nodes send each other.
#![no_main]

use fencepost_wire::encoding::{decode, split};
use fencepost_wire::peers::{Call, FromLane, Hello, Opening, ToLane};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    drop((decode::<Hello>(bytes), decode::<Opening>(bytes), decode::<Call>(bytes)));
    let mut frame = bytes;
    while let Some((message, rest)) = split(frame) {
        drop((decode::<ToLane>(message), decode::<FromLane>(message)));
        frame = rest;
    }
});
