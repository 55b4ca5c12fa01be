# What an idle volume costs

A million one-row databases took a node with `--memory 3GiB` to 5.9 GiB, and to nearly a core when idle.

## What grew with the volumes

| where | what | now |
|---|---|---|
| Replicas | About 2 KiB each, outside every budget, for an hour | At most one for each 32 KiB of cache, or 32,768. The longest idle go first. |
| Refills, checkpoints, folding, and forgetting dropped replicas | Four lists of all replicas each second: three quarters of the idle CPU | The one sweep of replicas lists those that are large, on disk or recovering. |
| The sequencer's table | A large entry with its emptied queues, for ever. Three passes a second under the lane's lock, and one for each flush and each closed link. | A volume without followers, turns or commits in memory *rests*: only its head is kept, and no pass sees it. |

A resting volume is what a new sequencer knows after a takeover, so it adds no state that the protocol did not have.

## Measurements

One node with `--memory 3GiB`, on a busy machine, one run each. 800 clients made the databases by SQL over HTTP, and 50 were read back at the end. The idle figures are of the second to fourth spans of 20 s after the last was made.

| | databases | peak, MiB | idle, MiB | idle cores |
|---|---|---|---|---|
| Before | 250,000 | 2,935 | 2,690 | 0.23-0.28 |
| After | 1,000,000 | 1,635 | 1,330 | 0.046-0.048 |

The second build also had the smaller SQL connections and fewer threads, which account for an unknown part of the memory.

## What still grows

- A head of about 150 bytes for each volume on its sequencer, and a listing looks at all of a shard's.
- Every merged segment lists all heads of its shard, so a shard with one busy volume rewrites them with each merge.
- A feed holds a replica of each of its volumes. Those are never dropped, and both sweeps see them.
- A node that uses more volumes than it may keep follows each anew, and finds its pages through the disk's last checkpoint or in the bucket.
