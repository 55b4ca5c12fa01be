# An id applied twice when another commit had a lost one's bytes

**Found by** an independent test of SQL, by a model.

**How it showed.** A transaction looked its id up on a tip that was then lost. The till's resend wrote the very bytes of the lost commit, and the first
sending's late `COMMIT` succeeded too.

**Cause.** A checksum covers pages, not ids. Three places took an equal checksum to mean that nothing had happened, and kept the old look-up.

**Fix.** An open transaction's id is looked up in every turn that it gets. A proposal that is sent again after its tenure has ended is first looked up in the durable history.

**Test.** `test_an_id_counts_in_a_commit_with_the_bytes_of_a_lost_one`. **Cost.** A look-up for each further turn. Not measured.
