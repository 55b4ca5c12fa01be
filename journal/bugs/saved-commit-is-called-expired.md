# A saved `COMMIT` that was repeated was told to run again

**Found by** a review of the design, by a model. A test of upgrades, by another, saw the same answer once for a baton of 0.3.

**How it showed.** A till on libSQL's Python client lost the answer to `db.execute("COMMIT")` and repeated it. It got `STREAM_EXPIRED`, ran the sale again, and the shop had it twice.

**Cause.** That client describes each statement first. A node that lacked the stream asked whether *this request* could commit, and if not said "expired" without an inquiry.
But the client hears that as a verdict on *the transaction*.

A baton of 0.3 has a random number where later ones have an LSN. The inquiry began its search there, far past the head, and so found nothing.

**Fix.** `Streams::verdict` says `STREAM_EXPIRED` on three grounds only: the holder saw the transaction end unsaved, no token that writes ever used the stream, or an `Inquiry` says so.
An inquiry that began past the head counts as unknown. The words of a request now only choose between `OUTCOME_UNKNOWN` and `UNAVAILABLE` when there is no verdict, and a statement that is described counts as one that is run.
A `ROLLBACK` under `unsaved/` said "run it again" by the same mistake, if its transaction had been replayed and saved. It takes the verdict too.

So that ordinary failures need no inquiry, the holder remembers the transactions whose requests it has refused. A request with an earlier baton of a held transaction now ends that at once.

**Not built.** A flag in the baton for "has written". The lost request may be the first that writes, and commit too.

**Cost.** After a holder's death, any statement takes an inquiry, with one put to the bucket, where only a `COMMIT` did. If the bucket is out as well, it waits 8.5 s for `UNAVAILABLE`.

**Tests.** `test_no_request_after_a_saved_commit_is_told_to_run_it_again` and `test_a_baton_whose_lsn_is_past_the_head_is_not_called_expired` in `crates/sql/tests/test_sql_gaps.py`.
The second stands in for 0.3's binary, which was not run. The case of `ROLLBACK` was found by reading, and has no test.
