# `executemany` got 413 from nginx

- **Found by:** an independent test with public programs, by a model.
- **How it showed:** 20,000 rows were refused by a proxy that takes 1 MiB.
- **Cause:** The driver's parts had 1 MiB of statements, and then their framing. A replay went in one request of up to 4 MiB.
- **Fix:** Both go in parts of 512 KiB.
- **Test:** `test_many_rows_and_their_replay_pass_a_proxy_that_takes_one_mib`.
- **Cost:** Twice as many requests for many rows.
