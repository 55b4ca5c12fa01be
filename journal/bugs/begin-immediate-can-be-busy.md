# `BEGIN IMMEDIATE` can end in `SQLITE_BUSY` over HTTP (no fix)

**Found by** a review of earlier records, by a model. Release 0.2 promised that it could not.

**How it shows.** A transaction reads a count, and its client is silent for over 0.5 s. Another till changes that count, and the transaction's next request fails. Nothing is saved.

**Why it stays.** A dead till may stop its shop for only 0.5 s, and a node cannot tell a dead till from a slow one. So the other sale must be let through. The first till has then seen a count that is no longer true,
and to save its write would lose an update. One of the two promises must go, and this one costs only a retry. A transaction whose results are unchanged goes on, and a node waits longer once it has met a slow client.

**Tests.** `test_sql_replays.py` holds both sides of that rule.
