# The shell sent requests that a node now refuses

- **Found by:** an independent test of the fixes to locks and ids, by a model. No release has it.
- **How it showed:** A script copied a table, and cleared it in a later transaction. If that was long, or its `COMMIT` lacked a semicolon, the script got `INVALID`. So did 12 of 500 random scripts that had run before.
- **Cause:** The shell keeps a copy and its deletion in one request. Here that request committed and left a write open, which [is now refused](begin-immediate-later-in-a-request.md).
- **Fix:** The copy's request ends with the `BEGIN`, and with a query of no rows unless that is `IMMEDIATE`. The transaction then rests on the copy's state. A node never replays one that began so, and so it gets `SQLITE_BUSY` if any commit comes before its next request, as it did before.
- **The same elsewhere:** An error in a transaction that was to end with `ROLLBACK` also left a write open, and the refusal hid that error. A request that cannot go again in parts now rolls back after its error.
- **Not affected:** `migrate` sends one transaction and closes its stream. `revert` commits pages, and only asks by SQL. `fencepost.connect` runs `executescript` in its own SQLite. `fencepost.dbapi` has no scripts, and begins a transaction only as a request's first statement.
- **Test:** `test_or_a_copy_of_what_it_clears`, `test_but_it_fails_if_a_sale_comes_between_their_requests` and `test_an_error_is_told_though_its_transaction_cannot_have_its_own_request`. None of the 500 scripts is newly refused. Older rules stop 80 of them, against 83 at af82fe8a.
- **Not chosen:** To cut before the `BEGIN`, which loses a sale between the requests. Without the query, the second test fails so. To wait for the `COMMIT` would bound a transaction by a request's size, and a node refuses a rebuild beside a copy in one request.
