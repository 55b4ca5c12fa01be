# Cursors that name their state

## The problem

Stop every node, put the bucket back from a copy, and start again. New commits get the LSNs of lost ones. A follower
that had the lost LSN 2 was given the new LSN 3, and a writer committed on pages that the history never had. Every
state already has a checksum that chains all commits before it, but nothing that resumed sent it back.

## Options

| option | why not |
|---|---|
| A generation number in the bucket, which a restore raises. | The copy has the same number, and nobody tells the store that it was put back. It would also fail clients that knew only states that the copy has. |
| Each client checks the chain itself. | It needs the commit's bytes, which a feed of page numbers lacks, and an `EventSource` can check nothing. |
| The node looks up the state at each cursor when a feed starts. | One more read of the archive for each volume, just when all subscribers come back at once. |
| **The node checks the cursor against what it has to read anyway.** | Chosen. |

If the cursor's state is in the replica's window, that is one comparison. Otherwise a commit follows it, and that
commit's checksum is a hash of the one before and its own writes. So a feed checks its first commit, and no request
is added. The one function that moves a cursor does this on every delivery.

A commit's base has an optional checksum too, which the sequencer checks in the same two ways. A check at the node
would have been less code, but a tip is known only to the sequencer, and tenures do recur after a restore. A mismatch
is a plain `conflict`, so every client's loop starts afresh without a change.

Snapshots needed nothing from the node: each read's answer already had the checksum.

## Server-sent events

An `EventSource` sends back only the id, so the id became `LSN-CHECKSUM`. That breaks a program that parses it as a
number. An option would have left the default unsafe, and choosing by the `Accept` header would have left
hand-written clients that echo the id unprotected. The changelog has the upgrade step.

## Named consumers

Their records lie in the same bucket and usually go back with it, and a stored checksum then matches. They hold one all the same (7af1e2f), as a copy of a live
bucket can take a consumer later than the log, and an operator can keep `consumers/` on purpose. The other danger is a *running* consumer, which saves a lost cursor over the restored one and so skips commits for
good. So a save is checked. The Rust client saves all its cursors each time, and looking up thousands of old ones every
second would be heavy, so only cursors that advance are checked. That costs one more get for each save.

A consumer whose record went back too cannot be told what it had handled: only its own records know.

## Python

`Cursor` is an `int` with a checksum, so a program that passes `feed.cursors` to `follow` is protected unchanged.
Making every `lsn` such a value would protect more. But a program that mirrors one volume into another may use the
first's LSN as the second's base, and would start to conflict.
