# An id carries its base

## The problem

[An id](transaction-ids.md) was any text, so a node could not tell an old one from a new one. It kept those of ten minutes or 100,000 commits, and took every other for new.
[Three rounds of mending](bugs/lapsed-id.md) added a clock of gaps, a second table and a read of a whole day, and a resend still applied twice after 14 s on a fast bucket.

An id is now `LSN-NONCE`. A transaction commits only on a state that has reached that LSN, and only if no commit since has the id. That is the rule that page commits always had.
What is left to design is the cost of looking, for any age of id, in bounded memory.

## What a node remembers

Only the last was built.

| option | against |
|---|---|
| Nothing: read from the base each time. | A till that was offline pays a pass for each sale. |
| The ids of a range of commits, as before, extended backwards on demand. | 72 hours of a hot shop are 78 million commits, or 900 MB. |
| That for recent bases, and beyond it one search for each base. | Two mechanisms. Ids that all have the base 0 are still unbounded. |
| A range of *keys*, where a key is a base and a hash. | Built. |

A search has all ids of its range up to some commit. When it has 65,536, it gives up one end of the range. So it never forgets silently: outside its range it has no answer, and another search is started.
Keys sort by base, so the one structure is the index of the latest ids, or that of one old till, or a part of the ids of base 0. It is a sorted deque, as new ids go in near its end.

A read of the history has a task of its own, and outlives its request. A batch waits for it in a rehearsal, outside the turn. An open transaction cannot start again,
so it waits for one round of 4,096 commits at most, and otherwise gets `UNAVAILABLE`. A standby no longer keeps ids warm, as a cold node reads only back to the bases that it is asked for.

## What went wrong on the way

- A full search first gave up all bases below the wanted one. In a made-up history of 200,000 commits, 400 bases in falling order then read 47 million. Keeping a quarter of the room for older ids brought that under 2 million.
- A read in the background that met expired commits told nobody, so an open transaction would have got `UNAVAILABLE` for ever. That was found by reading. A search now remembers that it is stuck, and tries again at each request, as damage can be mended.
- A nonce of 16 characters would let in one bare UUID in 43, as those begin with eight digits. With 32, none passes, and no rule about UUIDs is needed.
- The turn of a deposed sequencer may be behind a sound base. A client that is told "past the head" may make a new id, so the node confirms the turn first.
- `fencepost_id(fencepost_new_id())` looks right and protects nothing, so it is refused.

## Figures

One node, release builds, on a machine of 32 cores whose load was 80 to 100 from other work. 50 tills sent one update each as a batch, with the LSN of their last answer as the base.

| 40,000 sales, a bucket without latency, three runs each | the node's CPU for a sale |
|---|---|
| the commit before | 173-186 µs |
| with bases | 176-187 µs |

After 600,000 such sales, the node was restarted on an empty disk and a bucket of 20-80 ms. These are of one run, from before the change for falling bases, which gives rising ones a quarter less room.

| | |
|---|---|
| Eight new sales with the base 1, at once | 3.8 s, and 140 reads of the bucket |
| Another till's sales meanwhile | median 55 ms, slowest 81 ms |
| 50 more with that base, one after another | 2.6 s, which is their puts |
| 50 with bases spread evenly over the history, rising | 29 s; the other till's slowest sale took 97 ms |

## What it costs

- Unsaved ids with many old bases cost a pass for each 49,000 ids between them, or each 16,000 in falling order. A till avoids that by making an id just before it first sends it.
- If a volume has over 65,536 ids with one base, a new one may need a pass of its own.
- An id whose base has expired cannot be looked for, even if its own commit is still there.
- Nothing can prove a nonce random. Two tills that pad a counter would share ids, and one would hear `ALREADY_SAVED` of a sale that is lost. So 16 zeros in a row are refused, which is how counters are padded. A hashed counter still passes.

## Savepoints

`ROLLBACK TO` a savepoint from before the call leaves the id unused. A write while that savepoint is still open counts as another try, and takes the id again.
A `COMMIT` that changed no row saves the id, unless the volume does not exist.
