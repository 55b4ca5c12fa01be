# A transaction that had gone on alone hid its later writes

- **Found by:** a review of the design, by a model, and a script that another model then wrote.
- **How it showed:** A transaction sent 300 kB or made a table, and then paid an order. A till that had sent only `BEGIN IMMEDIATE` read "unpaid" after about half of those payments.
- **Cause:** Such a transaction takes no more locks, and only locks were noted as changes. So the till's old snapshot passed for current.
- **Fix:** A commit that had the volume to itself outdates every earlier snapshot.
- **Test:** `test_a_till_that_has_only_begun_sees_what_was_changed_without_row_locks`.
- **Cost:** Transactions that began before such a commit are replayed once.
