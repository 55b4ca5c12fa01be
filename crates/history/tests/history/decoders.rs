//! Bad bytes give an error, never a panic.

use fencepost_history::{Tuning, decode_as_every_block};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

use crate::world::{World, on_virtual_time};

fn runner() -> TestRunner {
    let config = Config { cases: 4000, failure_persistence: None, ..Config::default() };
    TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha))
}

/// Every block of a varied history, as it is before compression.
async fn real_blocks() -> Vec<Vec<u8>> {
    let mut world = World::new(1, 2, Tuning::tiny());
    let writes = (0..5).map(|page| world.whole(page)).collect();
    world.commit_uploaded(0, writes).await;
    world.commit(0, Vec::new(), fencepost_core::Resize::To(2));
    world.trade(4, 30, 4).await;
    let mut blocks = vec![postcard::to_stdvec(&world.state).unwrap()];
    for key in world.keys().await {
        let mut rest = world.store.get(&key).await.unwrap().unwrap().bytes;
        while let Some(&[_, _, _, a, b, c, d]) = rest.first_chunk() {
            let frame = rest.split_to(u32::from_le_bytes([a, b, c, d]) as usize);
            blocks.push(zstd::decode_all(&frame[11..frame.len() - 17]).unwrap());
        }
    }
    blocks
}

#[test]
fn real_blocks_decode_and_altered_ones_do_not_panic() {
    let blocks = on_virtual_time(real_blocks());
    assert!(blocks.iter().all(|block| decode_as_every_block(block) > 0));
    let edits = prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4);
    let cases = (prop::sample::select(blocks), edits, any::<Option<prop::sample::Index>>());
    let verdict = runner().run(&cases, |(mut block, edits, end)| {
        // The fields come first, and matter most.
        let fields = block.len().min(300);
        edits.into_iter().for_each(|(at, byte)| block[at.index(fields)] = byte);
        block.truncate(end.map_or(usize::MAX, |end| end.index(block.len())));
        decode_as_every_block(&block);
        Ok(())
    });
    verdict.unwrap();
}

#[test]
fn a_huge_claimed_length_is_refused() {
    assert_eq!(decode_as_every_block(&[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f, 0, 0]), 0);
}

#[tokio::test(start_paused = true)]
async fn a_malformed_question_is_answered_without_a_request() {
    let world = World::new(1, 1, Tuning::tiny());
    for question in [&[][..], &[0xff; 40], &[0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f, 0]] {
        let answer = world.history.answer(question.to_vec().into()).await;
        let answer: fencepost_core::Result<Vec<u8>> = postcard::from_bytes(&answer).unwrap();
        assert_eq!(answer.unwrap_err().code(), "invalid");
    }
    assert_eq!(world.reads(), 0);
}
