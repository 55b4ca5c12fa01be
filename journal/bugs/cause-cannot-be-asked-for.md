# `fencepost_error()` failed in an outage with SQLite 3.54

- **Found by:** The project's own tests, when a model ran them on a newer Python.
- **How it showed:** On a connection that had not read its schema, `SELECT fencepost_error()` gave "disk I/O error" while no node answered. The cause was on standard error.
- **Cause:** That SQLite loads the schema for a query of no table too, to learn the text encoding, until the connection has seen one row of a schema. 3.40 does not; the versions between were not tried.
- **Fix:** `PRAGMA fencepost_error` gives the cause, and loads no schema. Since 0.6, a connection also prepares one query as it opens, on the state that it has just fetched, and then forgets the schema. SQLite keeps the encoding, so the function needs no node.
- **Second fix:** A volume without a table has no row to see. So after an I/O error, the next load of the schema gets the last state again if its schema is empty, with no request. A statement that uses or misses a table still checks it.
- **Tests:** `test_the_cause_of_a_failure_can_be_asked_for_while_no_node_answers` and `test_an_outage_leaves_no_empty_schema_behind`.
- **Attempts and wrong guesses:** After a failure, the schema was loaded from the state that the connection saw when it opened. That worked with one table. With 100 it failed as before, since only the first page is at hand. It was undone.
- **Cost:** Such an SQLite parses the schema twice for each connection, and its encoding is fixed when it opens.
