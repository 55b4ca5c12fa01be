# A feed without a replica for each volume

## The problem

A feed kept a replica of each of its volumes, and each kept its volume awake in the sequencer. That is about 3 KiB, and a question, for a shop that may not sell all day. A node of 4 GiB refused a feed past about 190,000 volumes.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A smaller replica | The sequencer would still have a follower for each volume, and each takeover a million requests to follow. |
| The sequencer pushes all commits of a prefix | It must then keep a place and credit for each such feed, and a slow one needs a second path anyway. |
| List the prefix again and again | No new message, but each round costs as much as the feed's start. |
| **The feed asks each shard which volumes have moved** | Chosen. The sequencer keeps one short list for all feeds, and the answer is its own proof of freshness. |

A level volume *rests*, as a name and a cursor. Four times a second the feed asks each shard for the heads that have changed since its *bookmark*. A volume that has moved is followed by the old code, until it has been level for 10 s or its place is needed.
So the first commit of a quiet shop comes up to 250 ms later, as that of a new shop always has. At most 8,192 volumes of a feed are awake, beside those in trouble.

The list is only a shortcut. A sequencer that does not know the bookmark, as after a takeover or a long pause of the reader, says so, and the feed lists that shard.
While nobody asks, a commit costs the sequencer one more branch.

## What is on, and how to turn on the rest

This has had no independent check. So only a feed by prefix that was refused before lets its volumes rest, and only in stored format 6, when every sequencer knows the question. A feed that grows past that line ends as `unavailable`, and its client follows on.

To turn it on for all large feeds, set the default of `Tuning::quiet_past` to `Some(16_384)`. The nodes' hidden option `--many-volumes N` does so for a test.

## Tests

In two thirds of the simulator's seeds, feeds by prefix let their volumes rest, with room for one or two. Its audit holds each heartbeat against all that was acknowledged before. `sim/tests/sim/quiet.rs` has the scripts.

Of three planted faults, seeds 388 and 687 caught two. The third lets a volume rest that is known to have moved, and 1,500 seeds missed it. It needs a relay that is late between two proofs, so it has a script in `relays.rs`.
