# `transact` took an async function, and saved nothing

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** The call returned `Committed`, with a coroutine as its value. Awaiting that wrote to a transaction that had ended.
- **Cause:** Calling such a function runs none of it, so the transaction looked empty.
- **Fix:** A function that returns a coroutine gets `Invalid`.
- **Test:** `test_an_async_function_is_refused`.
- **Cost:** None.
