# A till that made its own ids could never sell after a recovery

**Found by** a model that followed up open leads.

**How it showed.** The recovery lost a shop's last three sales, and none of 20 new ones was saved.

**Cause.** The till takes each id's LSN from the last `Fencepost-Lsn`. That was now past the head, so the sale was refused, and a refusal had no such header.
By reading, the same befell a till whose last LSN had expired.

**Fix.** The refusal of an id that "cannot be looked for" has the head in `Fencepost-Lsn`.

**Rejected.** Saving the sale all the same. Its commit would lie before its id's LSN, where no resend looks.

**Cost.** The first sale is still refused.

**Test.** `test_an_id_that_cannot_be_looked_for_is_told_an_lsn_for_the_next` in `crates/sql/tests/test_sql_old_ids.py`.
