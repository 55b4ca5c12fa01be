# The shell dropped a script's earlier transactions, and was wrong about what it had saved

**Found by** an independent test of SQL and a trial by the manual, both by models.

**How it showed.** Of 10,000 inserts before a refused statement 5,851 were saved, and the shell said "nothing was saved". A line in Windows-1252, or an unknown dot command, dropped the statements just before it.
4,000 short updates never ran, as together they took over 5 s. At the prompt, a mistake after `RELEASE` had a saved update called unsaved.

**Cause.** The shell sent 256 KiB at a time, wherever transactions began, and printed the node's verdict on that request as if it were the script's. It did not know that `RELEASE` can commit.

**Fix.** Requests end between transactions, which `Nesting` finds for the shell and the node alike. A refused request has saved nothing, so its transactions go again, an eighth at a time, until the one at fault is alone.
A transaction that spans requests shares none. Statements before an error in the input run first. An error names its line, and how many statements stay saved.

Statements that rebuild a table outside a transaction are not split, as a sale between the copy and the `DROP` would be lost. If they are refused, the error names all their lines.

**Rejected.** A request for each transaction: 10,000 inserts would wait for the bucket 10,000 times.

**Cost.** A script that is too slow for one request first spends 5 s in vain, during which other writers wait. Writes before a script's first `ALTER` or `DROP TABLE` now get a commit of their own, where all was refused.

**Tests.** `tests/commands/test_sql_scripts.py`.
