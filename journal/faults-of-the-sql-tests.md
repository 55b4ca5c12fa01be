# Which objects fail in the tests of unsaved commits

In 0.5, four fixtures and tests of SQL failed all of `lanes/` to leave a commit unsaved. [The second clock](second-clock.md) narrowed that to the slots, without saying why.

With all of `lanes/` failing, a sequencer cannot show that it is in charge once its lease is out, and a lone one not even that long. Release 0.5 still granted turns then, which is how a deposed sequencer showed old rows.
So a test cannot open a transaction under that fault, other than by winning a race with the lease. Unchanged, 14 cases of 0.5 got `UNAVAILABLE`, which is the right answer.

Now only the slots fail while a test sets its unsaved commit up. All of `lanes/` then fails for the part that it checks.

| tests | fault while they check |
|---|---|
| Those that open a transaction on the commit, and then lose it | All of `lanes/`, as in 0.5, from when that is open. |
| Those that demand a wait | Each in turn. Under the wide fault a request may wait for another reason, so only the narrow one catches a result that leaves early. |
| `test_a_reader_sees_no_unsaved_commit_whatever_its_words` | The slots on one node, and all of `lanes/` on two. |
| `test_writes_and_rows_of_other_pages_do_not_wait` | The slots. It demands rows from a turn that begins after the lease, which under the wide fault is that bug. |
