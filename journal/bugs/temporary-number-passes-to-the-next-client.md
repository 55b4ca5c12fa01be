# `PRAGMA temp.user_version` passed to the next client

**Found by** a review of the fixes to SQL, by a model.

**How it showed.** One client set it, and the next read that number.

**Cause.** The guard allowed the pragma whatever its database, and a connection's temporary one outlasts a request.

**Fix.** Setting it there is refused, as is `application_id`.

**Test.** `test_no_number_stays_in_the_temporary_database_of_a_shared_connection` in `crates/sql/tests/test_sql_guards.py`.

**Cost.** A client can no longer set either number in the temporary database.
