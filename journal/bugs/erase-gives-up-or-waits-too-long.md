# `erase` gave up on passing troubles, and waited for sweeps that were far off

An independent test of erasing under faults, by a model, saw all three. None had a script, so each cause was found by reading, and then shown by a test.

## It ended at once with "shard N is in doubt"

- **Cause:** Any failed read ended the command, though nodes settle a doubt by themselves.
- **Fix:** Every read of the command is repeated until `--wait` is over, if its failure may pass. The command says what it waits for.
- **Test:** `it_waits_for_a_shard_that_is_in_doubt`.

## It still waited for an object after four minutes

- **Cause:** The command waits for leftovers in every shard that retention has ever trimmed. During an erasure, nodes hurried the sweeps only of shards that kept a state for a fork. The others are swept every ten minutes for each 64 GiB.
- **Fix:** During an erasure every trimmed shard is swept ten times as often.
- **Test:** `a_leftover_in_another_trimmed_shard_does_not_hold_an_erasure_up_until_its_regular_sweep`.
- **Cost:** Up to 64 listings a minute, while an erasure runs.
- **Unsure:** The test that found it did not record the object, so it may have met another cause, such as a dropped lane's slots.

## It called a segment missing, although `verify` passed

- **Cause:** The first reads were tried four times. If merges overtook all four, each at another object, the last miss was reported as damage. That was seen once, in a build whose objects go ten times sooner.
- **Fix:** As in `verify`, an object counts as missing only if a second read, from newer manifests, misses the same one. After 32 different misses the command waits and starts again.
- **Test:** `a_read_that_merges_keep_overtaking_calls_nothing_damaged`.

## Its advice could start the wait anew

- **Found by:** an independent test of these fixes, by a model.
- **How it showed:** After a time-out it said to run it again. On a shop that was selling, each run took the new head, dropped more history, and waited again. An address in `--gone` that no node had was taken in silence.
- **Fix:** When it ends early it prints the command with the LSN that it chose. It tells of such an address, but goes on, since a command that is repeated names nodes that are already off the list.
- **Test:** `it_says_how_to_resume_and_tells_of_an_address_that_is_not_listed`.
