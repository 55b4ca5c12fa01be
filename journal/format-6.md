# Format 6, and who may write it

## The problem

Release 0.5 built [a way to change the format node by node](upgrades.md), and no release had used it. Release 0.6 stayed at format 5 by hiding its new fields in optional tails and in a skippable Zstandard frame. An older node drops such a tail when it saves the object, so nothing could depend on one.
The features of 0.7 need fields that no node may drop, such as the buckets of a lane's log. And no code chose an encoding by the written format.

## Where a layout is chosen

| option | verdict |
|---|---|
| A new kind for each layout, as consumers had in formats 1 to 4 | Each caller must then pick the type, and one that forgets ends the way back. |
| A wrapper for a field, which asks a thread-local version while it is encoded | It is the least code. But types that also travel on links have no version there, and the layout cannot be read off in one place. |
| **`Stored::encode` and `Stored::decode`, which get the version** | Chosen. A struct is the newest layout, and older ones are tuples beside it. Callers only `seal` and `open`. |

Frames have their own version, and `frame.rs` is the one place that knows where the label lies. In format 6 it is 9 bytes at a fixed place, in place of 17 that were found by walking the Zstandard frame.

## When a process starts to write 6

Before, a process wrote the version of the identity, which a node reads every 5 s. That has a hole, which was found by reasoning and then shown by a test. A node that cannot read the identity takes over a lane whose manifest is in format 6, and stores it again in format 5, without the new fields.
A running backup has the same hole.

Now a process writes the newest format that it has read in any object. Only `upgrade --finish` or a new bucket can make the first such object, so any of them proves that the upgrade is finished.
Keeping each object's version with its value would also close the hole, but every type would have to do so itself.

The version is still one number for the process. So the simulator, whose nodes share a process, runs only format 6, and the change of format is tested on real processes.

## Two wrong guesses

The list of revoked tokens got plain fields too, at first. But nodes also send each other that list, in the same encoding. Beside a real 0.6, a node without its bucket then never heard of a revocation. The list keeps its layout, which every release since 0.5 reads whole.

A review listed the unlabelled large blocks of the log as code for 0.5. But 0.6 also copies those blocks unread, and would carry a label into another object, where it reads as damage. They stay unlabelled until the finish. The first merge after it labels them.

## Tests

`test_last_release.py` runs the real 0.6:

- Up, back and up again, node by node, with tokens and TLS, and then the finish. Tills of 0.6 sell throughout, and no sale may fail.
- 0.6 goes on with the settings, keys and backup that 0.7 stored before the finish. After it, its node and its commands refuse, and change nothing.
- A finish while the bucket loses a tenth of its answers, and one node cannot read the identity. That node then takes the lane over.

`test_data_of_0_6.py` opens a bucket and a backup that the binary of 0.6 wrote, with every tail in use.

`test_finish.py` finishes an upgrade while six tills queue for one row, so that some nodes run that shop serially and some concurrently. Nodes are paused, killed, and kept from the identity or the whole bucket. The command is killed before its put, and run again on a failing bucket.
In one case the command hangs after its look at the nodes, and a node goes back to 0.6 meanwhile. That node stops once the put lands. In each case the shop must have exactly the sales that tills were told of, numbered without a gap.

## The fixtures

Format 6 is frozen with 0.7, by two fixtures.

| fixture | written by | what it has beyond that of format 5 |
|---|---|---|
| `format-6` | The simulator, [as before](format-freeze.md). | A volume whose writes and shifts lie on both sides of 4 GiB, in slots and in segments. A consumer with a spill, and one cursor that has moved since. Ten small volumes in one shard, so that a search of a leaf passes a signpost. |
| `format-6-settings` | The binary, through `write_data_of_0_7.py`. | Three log buckets, with sales that are only there, in an epoch that has ended and in its successor. The time zone, the rules for transactions, a count of partitions and a backup. What were tails in format 5, as plain fields. |

Searchable leaves changed only how a node keeps a leaf in memory, so they have no bytes of their own.

A log bucket is known by the date of its identity, which no fixture can keep. So the test opens that one as a user would open any copy, by `log-buckets --salvage`. That reads the layout, the setting and the slots, but a plain takeover of an old epoch on log buckets has no fixture.
Nor have a slot under `kept/`, or the marker of a recovery that was cut short.
