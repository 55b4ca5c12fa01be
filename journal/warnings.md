# The warnings of release 0.3

Its manual took back part of a promise in 28 places. This is what became of each. *Open* ones are in the [README](../README.md#known-issues), with their tests.

| the warning | now |
|---|---|
| 1. A lane's newest objects are removed | [Open](bug-newest-slots-removed.md) if no node that saw them lives. |
| 2. A server passes the trial and breaks its rules | [Fixed](bug-store-breaks-its-rules-unnoticed.md) as far as probes can see. The rest is an assumption. |
| 3. A bucket is put back | [Fixed](bug-bare-cursors-miss-a-put-back.md) for named consumers, and [open](bug-consumer-goes-back-unawares.md) if they are put back too. |
| 4. A restore, a deletion or an import without a base takes whatever head it finds | No fault: that is what each is asked to do, and history undoes it. |
| 5. Retention and clocks; volumes without a cursor | [Fixed](bug-clocks-drop-history.md) for clocks. Retention is off by default, and a feed that it overtakes ends with `expired`. |
| 6. A volume's URI opens a local file | [Fixed](bug-uri-taken-for-a-file.md). |
| 7. Python reads outside the transaction | [Fixed](bug-python-guard-gaps.md) in `fencepost.connect`, and open where a local file does the same. |
| 8. Python drops a blob's error | [Fixed](bug-python-guard-gaps.md) in `fencepost.connect`. Otherwise the next statement fails. |
| 9. A volume and a file commit apart | [Fixed](bug-half-a-commit-in-old-sqlite.md). |
| 10. An error or absent rows are taken as proof; two transactions share an id | No fault: the answer is `OUTCOME_UNKNOWN`, and an id names one transaction. |
| 11. `cp` of a replica | No fault: so it is for any SQLite file in WAL mode. |
| 12. An id lapses | [Open](bug-lapsed-id.md) without a receipt. The clock's part is fixed. |
| 13. A page commit is sent again without its id or base | No fault: that is another commit. [A refused resend](bug-resend-hides-a-saved-commit.md) was one, and is fixed. |
| 14. Functions run again, and consumers get repeats | No fault: only one run is saved, and each repeat has its LSN. [Needless repeats](bug-worker-repeats-handled-commits.md) are fixed. |
| 15. `migrate` runs a script again, or keeps a part | [Names](bug-script-runs-again-under-another-name.md) and [transactions](bug-script-transactions-are-joined-wrongly.md) are fixed. A restore takes a script's effects back with its record. |
| 16. A sink writes a moved file again | See [its entry](bug-sink-writes-a-moved-file-again.md). |
| 17. A guest's clocks stop | [Open](bug-stopped-clock-gives-an-old-head.md). [Wrong dates](bug-future-date-sticks.md) are fixed. |
| 18. What a writer reads is provisional | [Fixed](bug-constraint-error-on-a-lost-commit.md), and open for other drivers that roll back and close. |
| 19. Exclusive mode | [Fixed](bug-exclusive-mode-inside-a-read.md) for tables, and open for the schema. |
| 20. Integers as doubles; `total_changes()`; ignored pragmas | [`total_changes()`](bug-total-changes-counts-other-clients.md) is fixed. The integers are rounded outside Fencepost, and the pragmas change no result. |
| 21. Origins; an added column's default | See the entries on [old clients](bug-old-clients-import-has-no-origin.md) and [indexes](bug-rounded-index-differs-between-sqlites.md). |
| 22. The sink's sums | [Fractions](bug-sink-sums-miss-fractions.md) and [long integers](bug-sink-rounds-old-integers.md) are fixed. The manual's query allows for restores, and a skip is recorded in the target. |
| 23. A volume in trouble; a snapshot that is cut short | [Fixed](bug-aborted-snapshot-moves-the-cursor.md) where rows were missed. A volume that waits skips nothing. |
| 24. Lag; `/readyz`; `verify` beside nodes; a replica behind a reader | [`verify`](bug-verify-beside-nodes-leaves-out-commits.md), [lag past the head](bug-consumer-past-the-head-shows-no-lag.md) and [short readers](bug-replica-behind-read-only-readers.md) are fixed. The rest are limits of what is measured or kept, and change no answer. |
| 25. A loopback node is open | [Fixed](bug-loopback-stays-open.md) from the first token on. |
| 26. Whoever reads the bucket has the secret | No fault: they have the data too. A copy can be given [another identity](../docs/operations.md#a-lost-identity). |
| 27. A token cannot be stopped | [Fixed](bug-leaked-token.md). |
| 28. The cache is not encrypted, and history outlives a deletion | No fault: neither was promised. |
