# An id that has lapsed applies again

**Found by** the project's own notes, and shown by an independent test of SQL's leads, by a model. The clock's part was found by reading.

**How it showed.** A sale that was sent again after its id had lapsed took a second tea. One commit from a clock 10 minutes ahead lapsed all of a volume's ids.

**Fixed in 0.5** by [giving each id a base](../ids-with-a-base.md). An independent test, by a model, had sold twice after 14 s and 101,000 commits, and again with a clock that was 12 minutes behind.
It had also had a sale dropped as `ALREADY_SAVED`, as two tills counted from 1. Bare ids are now refused. The rest of this page is what 0.4 tried, all of which has gone.
Its proof below was the wrong guess: it assumes that old and new ids look alike, and the form of an id was ours to choose.

**In 0.4.** No gap between two commits counts for more than 0.25 s, so a jump lapses nothing, and a quiet volume keeps the ids of 2,400 commits. The manual's recipe now also
stores the id under a unique key, which is safe at any age.

**Made rarer.** A node keeps the ids of a volume's last 100,000 commits, whatever their age, in 12 bytes each where they took some 65. A cold node reads the promised 10 minutes first, and then a day, newest first.
It does that for four volumes at a time, and while half of its memory for ids is free. A sale waits for it until 2 s after the volume's first look-up. A full node drops these ids first.

**Tried: to promise the day.** Then a cold node must read it all before a sale. With 30 cold shops of 100,000 commits each and a bucket of 20-80 ms, first sales took 4.5 s on a node of 16 GiB and 7.4 s on one of 4 GiB.
A node of 1 GiB could not hold the ids, read them again and again, and still failed 21 of 240 later sales. So the day is no promise.

**Tried and taken out.** A second argument gave the seconds since the first sending, and a sending that was older than the node's ids was refused. An independent test, by a model, made it sell twice in two ways:
with one clock 20 s off, and with a first sending that waited in a paused node. An LSN in its place would be exact, but libSQL's JavaScript client would need a new function to learn one,
and it gives only a doubt where a receipt gives an answer. So the receipt is the one recipe.

If retention has deleted commits of the last 10 minutes and 100,000 that the index had not taken, an id that is not found gets `OUTCOME_UNKNOWN`.
[Damaged commits](damaged-history-stops-sales-with-ids.md) count the same.

**Left open then.** Without a receipt, an id that is past its window applies again. No bounded store can end that. A node must accept each new id and refuse each old one, and the two look alike.
So two different sets of saved ids must leave different states, and the state grows with every sale. A filter only lowers the bytes for each: about 5 if one new sale in 10¹² may be refused.
A filter of fixed size fills up, and then refuses new sales. Only the till knows when it will not send again.

| to look further back | why not |
|---|---|
| A hidden table in the volume | At some 50 bytes each, the ids of 4 sales a second fill a volume's 2 GiB in four months. The receipt is this table, with an owner who can empty it. |
| Sorted runs of ids in the bucket | It would let a cold node promise a day or more. It is a new stored structure on the path of each cold sale, with its own deletion, backup and check, and it must be written before retention may act. It was not built. |

On a real node whose clock was set 12 minutes ahead, the release sold twice and the fix did not.
After 11 minutes and 38,400 other sales, a node that kept only 10 minutes sold twice, and one that kept them all did not.
The last form was measured on the same 30 shops, in a debug build whose 10 minutes were cut to 2 s, so that nearly all commits were older. A cold node found an id from 20,000 commits back, in 2.1 s.
With all 30 cold, first sales took 4.1 s on 16 GiB, against 3.2 s without ids. On 1 GiB, 9 to 24 of the 30 first sales got no answer in time, and 15 to 18 without the read of older ids. No later sale failed.

**Tests, today.** `test_sql_old_ids.py`, `test_a_misused_id_ends_the_request`, and those in `ids/`. `an_id_is_found_however_late_it_is_sent_again` fails if a full search forgets without narrowing its range.

**Cost in 0.4.** A node's first look-up in a quiet volume reads up to 2,400 commits, and may take 2 s. It reads up to 100,000 in the background.
Under a retention of less than 10 minutes, a cold node refuses ids for up to 10 minutes.
[A clock that is ahead](clock-ahead-takes-an-id-for-new.md) shortens them by 5 s at most.
