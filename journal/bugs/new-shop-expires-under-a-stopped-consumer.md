# A new shop's commits expired under a stopped consumer

**Found by** reading, and shown by an independent test of the project's open leads, by a model.

**How it showed.** Two shops opened while a consumer of their prefix was stopped for longer than the retention. Their commits expired unread, and the consumer's feed ended with `expired`.

**Cause.** Only cursors held retention back, though a consumer's record has the prefixes that it has followed.

**Fix.** Retention takes the position that the lag already showed: LSN 0 in each volume under those prefixes that has no cursor. `Horizon::cursor` gives it to the plan of a pass, to each step, and to the last check.
`held_by` counts the followers of each prefix, so it need not try every consumer on every volume.

**Missed at first.** A consumer that had started before its prefix had any volume did not count as existing, as an independent check showed. It now exists from its first feed by prefix.

**Tests.** `a_consumer_whose_prefix_had_no_volume_yet_holds_the_first`, `a_pass_waits_until_each_consumer_of_a_prefix_has_a_cursor`, and in the simulator `a_consumer_of_a_prefix_keeps_the_shops_that_open_while_it_is_stopped`.

**Cost.** A consumer that once followed a wide prefix keeps the history of all volumes under it until it handles them or is removed. Its lag shows that. The format is unchanged.
