# A sale that was sent again after its commit had expired stopped its shop

**Found by** an independent test of SQL, by a model.

**How it showed.** Each resend held the turn for 5 s, and then got `UNAVAILABLE`.

**Cause.** Before it trusts a cached search, a node checks that the search's last state is in the history. That check took "expired" for "still on its way", and waited for the turn that its own request held.

**Fix.** A search takes only durable commits, so the check just reads that state. If it is gone, so is the search.

**Cost.** None.

**Test.** `test_a_resend_of_an_expired_sale_waits_for_no_turn` in `crates/sql/tests/test_sql_old_ids.py`.
