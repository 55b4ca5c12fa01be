# A damaged shard must not hold its lane

## The problem

A lane has one log and one floor for up to 64 shards. In 0.1, a takeover that could not replay a shard's
commits kept every slot "as evidence": the floor never rose again, and no shard could leave. The healthy shards
went on adding 70 to 125 slots a second, and each takeover loads all slots above the floor into memory. So one
lost object became, in time, a lane that no node could take.

It was found by reading. No test had damaged a segment *and* left commits of that shard in the log: the scripts
waited for compaction first, so the flag was never set.

The slots could not simply go. They held the only copy of acknowledged commits, and an operator who puts the
lost object back expects them all.

## Options

None of these was measured; they differ in what can go wrong.

| option | why not |
|---|---|
| Flush the commits into an ordinary segment. A flush reads nothing, so it would work. | Without the heads nobody knows whether the segments have some of them already, as they do after a flush that failed for another shard. A segment with a repeated LSN damages the shard for good. |
| Raise the floor, and spare the slots that have the shard's commits. | The manifest would list slots, collection of epochs would need exceptions, and the shard could never move. |
| An object under a fixed key, which every takeover looks for. | Up to 64 more gets in each takeover. A deposed sequencer could overwrite or delete it, since no manifest orders the writes. |
| **A quarantine that the shard's history lists.** | Chosen. |

The history already moves with its shard, is changed only by the manifest's one writer, and tells the sweep what
to keep. The quarantine gets all three for nothing. A sound shard costs no request and no stored byte: the
manifest's optional history became a choice of three, whose first two have the bytes of format 1.

## What needed care

- **The quarantine is listed in the write that raises the floor.** Were it listed earlier, a successor would
  replay a commit from both places, and take the second copy for damage.
- **Uploads.** The sweep deletes an earlier tenure's uploads that the history does not name, and it starts once
  the floor has passed the fences. So it reads the quarantine.
- **A quarantine can be damaged too.** The shard then stays refused, even if its segments are whole. Serving it
  would take back acknowledged commits.
- **A second way to stop the floor.** A commit whose upload has a wrong layout failed every flush. The first plan
  was to divert such commits while the lane runs. But the sequencer would then have to treat commits as compacted
  that no segment holds, while reads that it had already admitted were waiting. Instead the lane ends, and the
  takeover checks the layout as it replays.
- **A slot with a commit of a shard that the lane does not carry** has no history to wait in. No correct writer
  makes one. It is now a damaged slot, which stops the takeover as a corrupt one does.

The scripts are in `crates/sim/tests/sim/damage.rs`. All three fail with the keeper of 0.1.

## What a takeover cannot read

Before it takes a lane, a node [checks](../docs/format.md#checking-a-bucket) that the bucket holds nothing later than the manifest leads to. In 0.5, what it cannot read holds up only what depends on it:

| unread | then |
|---|---|
| a shard's folder, or its heads | The manifest puts the shard *in doubt*. Whoever carries it serves and merges it only once the folder has passed the check. So does a lane that adopts a shard without word from the giver. |
| another lane's manifest | The node waits if `given/` shows a transfer to that lane that is later than its own manifest, or if its own is of an earlier format. It also reads that lane's slots, and waits if any has a commit of its own shards. Otherwise it leaves a note under `passed/`, and that lane is not taken without the manifest of this one. If that manifest is damaged or missing, the same signs keep the lane away until it is put back. |
