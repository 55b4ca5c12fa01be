# A refused `ROLLBACK` stopped a connection of Turso's driver for good

- **Found by:** an independent test of the clients, by a model. It stood in the known issues of 0.5.
- **How it showed:** The bucket was out for the `COMMIT` and the `ROLLBACK` of a `transaction()`. Each later `transaction()` failed at its `BEGIN`.
- **Cause:** Only a `ROLLBACK` that succeeded freed the stream, and that driver sends none after a failed `BEGIN`.
- **Fix:** The refusal of a `ROLLBACK` marks its baton as given up, and a request that starts with `BEGIN` then gets a fresh stream. Any other statement fails as before, and a repeated `COMMIT` or `ROLLBACK` gets its outcome.
  Letting every `BEGIN` pass would not do, since a driver may send its own in the middle of a sale.
- **Test:** "transaction() goes on after both its COMMIT and its ROLLBACK were refused", in `serverless.test.js`.
- **A review of the fix,** by another model, found that it could save half a sale. If that `BEGIN` was refused too, the stream was free, while the driver still believed in its transaction and sent its next batch without a `BEGIN`.
  The stream now stays failed and marked until a `BEGIN` has worked: `test_nothing_commits_by_itself_if_the_begin_after_a_rollback_is_refused_too`.
- **Beside release 0.5:** Its nodes called the mark invalid and gave no baton back, so a driver's next statement was saved by itself. The mark is now a second `~`, which they pass over:
  `test_its_node_takes_the_baton_of_a_rollback_that_this_release_has_refused`.
- **Cost:** If the `BEGIN` after it is refused too, a node of 0.5 still calls the baton invalid. It knows no failed stream without a held transaction, so any form that it took would let half a sale commit.
