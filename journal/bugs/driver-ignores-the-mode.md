# A reader wrote, and an engine in autocommit read one old snapshot

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** After a `connect` listener's pragma, a `READONLY` session of SQLAlchemy saved a write. With `skip_autocommit_rollback`, 19 of 20 queries gave the first price. Django's `dbshell` on a past state showed the live shop, and deleted from it.
- **Cause:** The pragma began a transaction, and a new mode held only for the next. The dialect left its first transaction to the engine's rollback. The shell did not get `at`.
- **Fix:** A pragma of the connection begins no transaction, and a change of mode inside one raises. The dialect ends its own transaction, and a listener's queries. On a `READONLY` connection the statement `BEGIN` is read-only too.
  `dbshell` passes the state on, and refuses the mode `READONLY`, which the shell lacks. `ca_file` with a URL that has no TLS raises, where the token went out in clear.
- **Test:** `test_a_listener_for_new_connections_defeats_no_option`, `test_an_engine_that_never_rolls_back_keeps_no_snapshot`, `test_no_begin_lets_a_reader_write`, `test_the_shell_gets_the_past_state_and_never_writes_for_a_reader`.
- **Cost:** None.
