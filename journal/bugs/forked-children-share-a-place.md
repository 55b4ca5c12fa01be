# Forked children took each other's places in the queue

- **Found by:** An independent test of the clients, by a model, and then reproduced.
- **How it showed:** Six children waited 18 s for a turn. One was served after a writer that came a second later. No sale was lost.
- **Cause:** A waiter keeps its place under a random number, and children inherit the generator's state.
- **Fix:** The number includes the process's id.
- **Test:** `test_forked_children_wait_for_turns_under_numbers_of_their_own`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
