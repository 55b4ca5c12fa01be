# The warnings of release 0.3

Its manual took back part of a promise in 28 places. This is what became of each. *Open* means open in 0.4. The [known issues](../docs/known-issues.md) list what is open today.

| the warning | now |
|---|---|
| 1. A lane's newest objects are removed | [Open](bugs/newest-slots-removed.md) if no node that saw them lives. |
| 2. A server passes the trial and breaks its rules | [Fixed](bugs/store-breaks-its-rules-unnoticed.md) as far as probes can see. The rest is an assumption. |
| 3. A bucket is put back | [Fixed](bugs/bare-cursors-miss-a-put-back.md) for named consumers, and [open](bugs/consumer-goes-back-unawares.md) if they are put back too. |
| 4. A restore, a deletion or an import without a base takes whatever head it finds | No fault: that is what each is asked to do, and history undoes it. |
| 5. Retention and clocks; volumes without a cursor | [Fixed](bugs/clocks-drop-history.md) for clocks. Retention is off by default, and a feed that it overtakes ends with `expired`. |
| 6. A volume's URI opens a local file | [Fixed](bugs/uri-taken-for-a-file.md). |
| 7. Python reads outside the transaction | [Fixed](bugs/python-guard-gaps.md) in `fencepost.connect`, and open where a local file does the same. |
| 8. Python drops a blob's error | [Fixed](bugs/python-guard-gaps.md) in `fencepost.connect`. Otherwise the next statement fails. |
| 9. A volume and a file commit apart | [Fixed](bugs/half-a-commit-in-old-sqlite.md). |
| 10. An error or absent rows are taken as proof; two transactions share an id | No fault: the answer is `OUTCOME_UNKNOWN`, and an id names one transaction. |
| 11. `cp` of a replica | No fault: so it is for any SQLite file in WAL mode. |
| 12. An id lapses | [Open](bugs/lapsed-id.md) without a receipt. The clock's part is fixed. |
| 13. A page commit is sent again without its id or base | No fault: that is another commit. [A refused resend](bugs/resend-hides-a-saved-commit.md) was one, and is fixed. |
| 14. Functions run again, and consumers get repeats | No fault: only one run is saved, and each repeat has its LSN. [Needless repeats](bugs/worker-repeats-handled-commits.md) are fixed. |
| 15. `migrate` runs a script again, or keeps a part | [Names](bugs/script-runs-again-under-another-name.md) and [transactions](bugs/script-transactions-are-joined-wrongly.md) are fixed. A restore takes a script's effects back with its record. |
| 16. A sink writes a moved file again | See [its entry](bugs/sink-writes-a-moved-file-again.md). |
| 17. A guest's clocks stop | [Open](bugs/stopped-clock-gives-an-old-head.md). [Wrong dates](bugs/future-date-sticks.md) are fixed. |
| 18. What a writer reads is provisional | [Fixed](bugs/constraint-error-on-a-lost-commit.md), and open for other drivers that roll back and close. |
| 19. Exclusive mode | [Fixed](bugs/exclusive-mode-inside-a-read.md) for tables, and open for the schema. |
| 20. Integers as doubles; `total_changes()`; ignored pragmas | [`total_changes()`](bugs/total-changes-counts-other-clients.md) is fixed. The integers are rounded outside Fencepost, and the pragmas change no result. |
| 21. Origins; an added column's default | See the entries on [old clients](bugs/old-clients-import-has-no-origin.md) and [indexes](bugs/rounded-index-differs-between-sqlites.md). |
| 22. The sink's sums | [Fractions](bugs/sink-sums-miss-fractions.md) and [long integers](bugs/sink-rounds-old-integers.md) are fixed. The manual's query allows for restores, and a skip is recorded in the target. |
| 23. A volume in trouble; a snapshot that is cut short | [Fixed](bugs/aborted-snapshot-moves-the-cursor.md) where rows were missed. A volume that waits skips nothing. |
| 24. Lag; `/readyz`; `verify` beside nodes; a replica behind a reader | [`verify`](bugs/verify-beside-nodes-leaves-out-commits.md), [lag past the head](bugs/consumer-past-the-head-shows-no-lag.md) and [short readers](bugs/replica-behind-read-only-readers.md) are fixed. The rest are limits of what is measured or kept, and change no answer. |
| 25. A loopback node is open | [Fixed](bugs/loopback-stays-open.md) from the first token on. |
| 26. Whoever reads the bucket has the secret | No fault: they have the data too. A copy can be given [another identity](../docs/operations.md#a-lost-identity-or-manifest). |
| 27. A token cannot be stopped | [Fixed](bugs/leaked-token.md). |
| 28. The cache is not encrypted, and history outlives a deletion | No fault: neither was promised. |
