# A dead connection to a healthy home left outcomes unknown

- **Found by:** independent tests of SQL and of recorded requests, by a model.
- **How it showed:** A firewall forgot its connections. Each request on an old one ended with `OUTCOME_UNKNOWN` after 9 s, plain `SELECT`s too.
- **Cause:** Pings went on other connections, so the home was not suspected. The recall had the same deadline as the call, and so no time. Any request with a token that may write counted as a possible commit.
- **Fix:** An answer between nodes that takes long sends a byte every 0.5 s. A call ends after 3 s of silence, and takes the older idle connections with it. A recall gets 0.5 s past the call's deadline, and a second home only the time that is left. `SELECT`s go without the right to commit.
- **Tests:** `test_a_sale_is_settled_when_its_connection_dies_unnoticed`, `test_a_query_is_not_in_doubt_when_its_home_and_its_sequencer_freeze`.
- **Cost:** Two timers for each passed request; not measured. The peer protocol changes. The `COMMIT` of an open transaction cannot be recalled, so it still waits 9 s on a dead connection.
