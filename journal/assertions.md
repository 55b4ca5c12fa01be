# Assertions in the core

## The problem

A review counted 11 assertions in the 9,900 lines of the protocol's crates. Tests check the promises from outside, but a node in production that broke one of its own rules would have gone on, and acknowledged what it should not.

## What is asserted

A node may stop at any moment, and its successor starts again from the log. So stopping costs a takeover, and going on may cost a commit. We added 21 assertions, each about a node's own logic.
What a peer, a client or the bucket sends still gets an error: a check that input can fail would let one request stop each sequencer in turn.

| where | what |
|---|---|
| `sequencer` | A commit is acknowledged only at or below its volume's durable LSN. A batch is durable only in a stored slot, and no slot carries one past the fences' reach. Only an open shard takes commits, each after its base. Only durable commits are compacted. The log is replayed before any new commit, and a shard is closed before it moves. |
| `edge` | A commit that may be saved is never called unsaved. Each copy is answered or noted as in doubt before the next, and an only copy has no twin at its sequencer. A chain starts only when all have their seats. |
| `log` | No write of a manifest lowers its epoch, its floor or a shard's count of moves. A claim follows a walk that has left out no batch. |
| In tests only | Each commit continues its volume's checksums. An accepted commit is checked again against the last 32, by the bare rule of conflicts. A base in a turn counts all that its attempt sees. |

Where it could, a check goes by other data than the decision did. An acknowledgement is released by a count of slots, and checked by its LSN.
That costs each commit two copies of its volume's name and one look-up, which we did not time.

## That they fire

None fired in the simulator's scripts, the tests under load, or 1,000 seeds. We then turned on twelve faults, one at a time. The first seven are from `planted-faults.toml`. Each stopped at an assertion:

| fault | first seed | assertion |
|---|---|---|
| `acknowledge-past-a-gap` | 7 | A batch is durable only in a stored slot. |
| `carry-past-the-reach` | 11 | A slot carries no batch past the fences. |
| `report-an-unknown-outcome-as-refused` | 55 | A commit that may be saved is never called unsaved. |
| `refuse-a-resend-at-once` | 33 | An only copy has no twin under way. |
| `adopt-an-old-transfer` | 4 | A shard's count of moves only grows. |
| `claim-without-confirming-the-walk` | 261 | A claim accounts for every batch. |
| `apply-a-retry-twice` | 0 | The second check for conflicts and copies |
| Miss every conflict | 0 | The same |
| Acknowledge a slot too early | 0 | A commit is acknowledged only once it is durable. |
| Acknowledge a second copy at once | 5 | The same |
| Compact up to the tip | 8 | Only durable commits are compacted. |
| Claim with a lower epoch | 0 | A lane's epochs only grow. |

The other eleven assertions have not been seen to fire. And those seven planted faults now stop before the simulator's checkers see them, so they no longer show that the checkers can fail.
