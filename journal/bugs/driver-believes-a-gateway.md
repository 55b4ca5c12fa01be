# A gateway's error was taken for a failed commit

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** A proxy lost the answer to `COMMIT`, and sent its own JSON with `error`, `code` and `message`. 20 sales were saved as 30 rows.
- **Cause:** The driver believed any such body, and settled only after three codes.
- **Fix:** A `COMMIT` counts as not saved only after a known code that comes with a baton, which no proxy can make up. After anything else it is settled. For other requests, a body counts as a node's only if it has one of a node's kinds of error.
- **Rejected:** A header that marks a node's answers. Released nodes send none, and a proxy may drop it.
- **Test:** The fault `gateway` in `test_a_sale_is_saved_once_whatever_is_lost`.
- **Cost:** None.
