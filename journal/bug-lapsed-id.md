# An id that has lapsed applies again (open, in part)

**Found by** the project's own notes, and shown by an independent test of SQL's leads, by a model. The clock's part was found by reading.

**How it showed.** A sale that was sent again after its id had lapsed took a second tea. One commit from a clock 10 minutes ahead lapsed all of a volume's ids.

**Fixed.** An id lasts 24 hours or 100,000 commits, where it lasted 10 minutes. It takes 12 bytes in sorted runs, where it took some 65, so a volume's take 1.3 MB at most. A node drops them by their count alone.
Time only bounds what a cold node reads. No gap between two commits counts for more than 36 s, so a jump lapses nothing, and a quiet volume keeps the ids of 2,400 commits. The manual's recipe now also
stores the id under a unique key, which is safe at any age.

**Tried and taken out.** A second argument gave the seconds since the first sending, and a sending that was older than the node's ids was refused. An independent test, by a model, made it sell twice in two ways:
with one clock 20 s off, and with a first sending that waited in a paused node. An LSN in its place would be exact, but libSQL's JavaScript client would need a new function to learn one,
and it gives only a doubt where a receipt gives an answer. So the receipt is the one recipe.

If retention has deleted commits of the last 10 minutes and 100,000 that the index had not taken, an id that is not found gets `OUTCOME_UNKNOWN`.
[Damaged commits](bug-damaged-history-stops-sales-with-ids.md) count the same.

**Open.** Without a receipt, an id that is past its window applies again. No bounded store can end that. A node must accept each new id and refuse each old one, and the two look alike.
So two different sets of saved ids must leave different states, and the state grows with every sale. A filter only lowers the bytes for each: about 5 if one new sale in 10¹² may be refused.
A filter of fixed size fills up, and then refuses new sales. Only the till knows when it will not send again.

| to look further back | why not |
|---|---|
| More than 100,000 commits | A cold node reads them before the volume's first sale with an id, and a request has 8.5 s. |
| A hidden table in the volume | At some 50 bytes each, the ids of 4 sales a second fill a volume's 2 GiB in four months. The receipt is this table, with an owner who can empty it. |
| Sorted runs of ids in the bucket | It would move the edge to weeks. It is a new stored structure on the path of each cold sale, with its own deletion, backup and check, and it must be written before retention may act. It was not built. |

On a real node whose clock was set 12 minutes ahead, the release sold twice and the fix did not.
After 11 minutes and 38,400 other sales, the build with the short window sold twice. This one did not, also after a start with no disk, whose first look-up took 0.14 s from a bucket without delay.

**Tests.** `test_sql_old_ids.py`, and those in `ids.rs` and `ids/window.rs`. `an_id_is_found_however_late_it_is_sent_again` is expected to fail.

**Cost.** A node's first look-up in a volume reads a day's commits, up to 100,000, where it read 10 minutes' worth. A node whose volumes' ids pass its budget, at most 20 million, reads them again and again.
Under a retention of less than 10 minutes, a cold node refuses ids for up to 10 minutes.
Those minutes are by the node's clock, so one that is ahead shortens them.
