# The shell ran a saved statement again

**Found by** a review, by a model, of [the fix that splits scripts](shell-is-wrong-about-what-it-saved.md), which had caused it. No release had it.

**How it showed.** A script had an `UPDATE`, and then a transaction with an id. The home died during the commit, and the `UPDATE` applied twice.

**Cause.** The shell took every refusal but `OUTCOME_UNKNOWN` for "not saved". `ALREADY_SAVED` may be said of this very request.

**Fix.** Nothing is sent again after that code. A transaction with an id gets a request of its own, so that the code is about it alone.

**Cost.** One request for each such transaction.

**Test.** `test_a_script_is_not_run_again_after_it_was_called_saved` in `tests/commands/test_command_outcomes.py`.
