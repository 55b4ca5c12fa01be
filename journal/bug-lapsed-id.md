# An id that has lapsed applies again (open, in part)

**Found by** the project's own notes, and shown by an independent test of SQL's leads, by a model. The clock's part was found by reading.

**How it showed.** A sale that was sent again after its id had lapsed took a second tea. One commit from a clock 10 minutes ahead lapsed all of a volume's ids.

**Fixed.** No gap between two commits counts for more than 0.25 s, so a jump lapses nothing, and a quiet volume keeps the ids of 2,400 commits. The manual's recipe now also
stores the id under a unique key, which is safe at any age.

`fencepost_id` takes the seconds since the first sending as a second argument. The index knows the time before which it has forgotten ids, and an older sending that
it does not find gets `OUTCOME_UNKNOWN`. The manual shows this beside the receipt, which stays first: a receipt gives a definite answer at any age, and an age only a doubt.

Retention no longer shortens the window in silence. If it has deleted commits of the last 10 minutes and 100,000 that the index had not taken, an id without an age gets `OUTCOME_UNKNOWN`.

**Open.** With neither a receipt nor an age, an id that is past its window applies again. An id is opaque, so a new one can be told from an old one only by keeping all ids for ever:

| where | why not |
|---|---|
| In all retained history | Retention deletes it. And a node read 95,000 small commits in 0.38 s: a shop with 4 sales a second has a hundred times that in a month, to be read at each change of home, with some 60 bytes of memory for each. |
| In the last 100,000 commits, whatever their age | It only moves the edge. And 700 such shops on a node would need 5 GB, where ids have 256 MiB at most, so each sale would read them again. |
| In a hidden table of the volume | At some 50 bytes each, the ids of that shop fill a volume's 2 GiB in four months. |
| In an index in the bucket | It could work. It is a new stored structure with its own compaction, backup and check, must be written before retention may act, and costs each sale reads from the bucket. It was not built. |

These are estimates, and none of the four was tried in code. Refusing ids whose age is unknown would refuse every new sale.

On a real node whose clock was set 12 minutes ahead, the release sold twice and the fix did not.

**Tests.** `test_sql_old_ids.py`, and those in `ids.rs` and `ids/window.rs`. `an_id_is_found_however_late_it_is_sent_again` is expected to fail.

**Cost.** A node's first look-up in a quiet volume reads up to 2,400 commits, where it read 10 minutes' worth. Under a retention of less than 10 minutes, a cold node refuses ids without an age for up to 10 minutes.
An age is compared with the node's clock, so one that is ahead of the commits' by more than the ids reach back can pass a late sending. Each id takes 8 bytes more. Not measured.
