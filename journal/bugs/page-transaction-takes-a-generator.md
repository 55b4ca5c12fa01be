# `Client.transact` took a generator, and saved nothing

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** It returned `Committed`. The body ran later, and its writes were accepted and dropped.
- **Cause:** It looked only for a coroutine, and a finished transaction still took writes.
- **Fix:** It uses the check of the SQL drivers. A write or a resize after the function has returned raises.
- **Test:** `test_so_is_a_generator`, `test_a_write_after_the_function_has_returned_is_refused`.
- **Cost:** None.
