# A slow clock and erasing dropped another shop's history

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** With a retention of 10 minutes, a sequencer was 14 minutes behind during five sales. Another shop of the shard then got a short period, and the sales had expired after 63 s.
- **Cause:** Only the shortest period was checked against the bucket's dates. Longer ones went by commits' times, as each pass rewrites what it holds back.
- **Fix:** A pass notes in its ledger by when the bucket had which LSN of each such volume, and carries that on. A state goes only if its own time and that date have both passed. Dates within a quarter of the period are joined, so a volume has about eight. Release 0.5 ignores the field, and a segment without it counts from its own date.
- **Options:** One list of times for the whole shard would be smaller, but a slow clock puts later commits before earlier ones' times. One largest lag would stay for ever after a copy of the bucket.
- **Test:** `a_longer_period_goes_by_the_buckets_clock_through_any_number_of_passes`.
- **Cost:** Where periods differ, a pass makes two more small reads of each input, and a longer period can last a quarter more.
