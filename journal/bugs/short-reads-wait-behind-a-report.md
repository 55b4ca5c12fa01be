# Short reads waited for minutes behind a report

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** One long report ran, and the memory for SQL was full for a moment. 51 of 60 shops then had no answer after 40 s, to a read of 0.2 s.
- **Cause:** Any read that was refused memory became a report, also if the node was merely full.
- **Fix:** Only a read that has passed its own allowance does. The others are refused at once.
- **Test:** `test_commits_on_their_way_fill_the_memory_which_makes_no_report_of_a_short_read`.
- **Cost:** A large read that meets a full node first must be sent again.
