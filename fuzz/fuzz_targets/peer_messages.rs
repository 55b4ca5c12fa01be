//! What nodes send each other.
#![no_main]

use fencepost_wire::peers as wire;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    drop(postcard::from_bytes::<wire::Hello>(bytes));
    drop(postcard::from_bytes::<Vec<wire::ToLane>>(bytes));
    drop(postcard::from_bytes::<Vec<wire::FromLane>>(bytes));
    drop(postcard::from_bytes::<wire::Call>(bytes));
});
