# A sink gave wrong advice, or none, to get past a hook

- **Found by:** an independent test that tried other projects' public bug reports, by a model, and an independent test of the connectors, by a model.
- **How it showed:** A firewall refused its requests, which had no `User-Agent`. The certificate of a plain `openssl req -x509` ended it with `CaUsedAsEndEntity`. For a snapshot's row that was too large it offered a skip, which was refused, or dropped the whole shop.
- **Cause:** `reqwest` sends no agent by itself. `rustls` takes no authority's certificate as a server's. The message took a snapshot for a commit.
- **Fix:** The sink names itself, and says how to make the certificate. For a snapshot it names the table, and a skip moves the snapshot and not the cursor, so no sound row is lost.
- **Test:** `tests/streams/test_requests.py`, and `test_a_skip_moves_a_snapshot_past_a_row_that_is_too_large`.
- **Cost:** None. Such a certificate is still refused, as taking it needs a verifier of our own.
