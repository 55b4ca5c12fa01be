# Refusals that must be true

A client runs its transaction again after `conflict`. So a false one applies it twice, and a missing one loses an
update. Release 0.1 had three ways to get this wrong.

## A lease is not a proof

A sequencer answers under a lease of 300 ms. The manual said that only freshness rests on it. A reading found a
final answer that did too: pause a sequencer with its clock, let a successor save a commit that was built on the
successor's tip, and send a copy to the first when it wakes. It saw a foreign tenure and said `conflict`.

Going through every final answer gave four of this kind. All name something that the sequencer has not reached.

| answer | does it need the sequencer to be current? |
|---|---|
| A conflict with a durable commit; a reused id; another checksum at the base | No. Every successor has the same history up to there. |
| A tip of an earlier tenure, or a turn that has ended | No. Only that tenure could have accepted it, and this sequencer has all that it saved. |
| A tip of a later tenure: `conflict` | Yes. |
| A base past the head: `invalid`, which the Rust client also takes as final | Yes. |
| An upload for a later tenure: stale, so the transaction runs again | Yes. |
| A restore whose base is past the head: `invalid`, from the node | Yes. It is now `no_such_lsn`, which claims nothing about earlier sendings. |

The first idea was to answer "not here" to a later tenure. But after a bucket is put back, a client can hold a tip
of a tenure that does not exist, and would be sent round for ever. Instead these answers wait for a put or a probe
that was *sent after the question came*. That needs the order of two local events and no clock. It costs up to one
probe gap and a round trip, on a path that only mistakes and deposed sequencers take. Making every conflict wait so
would have put that on a common path for nothing.

The model had hidden this: its rule "a conflict is fresh" just removed the deposed sequencer. Now the deposed one
answers for ever, and the model (2,344,878 states) shows that the two rules for a later tenure and a later base are
each needed, and together enough. It has no uploads. The simulator can now pause a process with its uptime. With the
wait taken out, its two scripts get `Conflict` and `Invalid` for a commit that is saved at LSN 5.

## A deletion conflicts with everything

A deletion cut off every page, but only the pages that the volume had. A writer from before it that appended a page,
or wrote none, revived the volume or wrote into its successor. The checker and the outside check restated the same
rule, and the checker's test even listed both cases as "no conflict". Restating a rule catches a wrong
implementation, not a wrong rule. The new `bases` model states the promise instead: a commit joins the volume that it
read.

## A commit without an id

Sent again, it conflicts with its own first sending, and the manual said that no attempt had committed.

| option | why not |
|---|---|
| Derive the id from the base and content, and answer with the first LSN. | Two tills that each sell one of ten send the same bytes. Both would be told "saved", and one sale is lost. |
| Demand an id. | It breaks the first example of 0.1's README. |
| A new error code. | A program written for 0.1 would stop running the second till's sale again. |
| **Still `conflict`, with `identical: LSN` and a message that says what is unknown.** | Chosen. |

Each commit already stores a digest of its base and content, so the scan finds that LSN at no cost. The sequencer
learns that a commit came without an id from the id itself: a node's own ids begin with `~`. That needs no new field,
and survives the resend of an id that came with `outcome_unknown`. A commit with its own id never gets the hint, as
its conflict is certain.

## Trusting a peer

The sequencer stored whatever writes a node proposed. One past its page would be durable, and would break every reader.
It now runs the node's own check again, and decodes an upload's layout. It does not read the upload.
