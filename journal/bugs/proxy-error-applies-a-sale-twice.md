# A proxy's error made a node run a sale again

**Found by.** An independent test of SQL, by a model.

**How it showed.** With an HTTP proxy in front of each node, killing a shop's home took two from the stock for one sale.

**Cause.** `PeerNetwork::post` took every status but 200 to mean that the question was not read. The sender then ran it
under a new id, without a recall.

**Fix.** Only a status that turns the request itself down means that. After any other, the call is recalled, as when a
home falls silent.

**Test.** `crates/sql/tests/test_sql_proxies.py`.

**Cost.** A home's own 5xx now costs a recall, and leaves an open transaction's `COMMIT` unknown; not measured.
