# `drizzle-kit push` dropped the sales that came in the middle of a rebuild

- **Found by:** an independent test of drivers and tools, by a model.
- **How it showed:** A push made a column `NOT NULL` beside six tills. It reported success, and up to four acknowledged sales were gone.
- **Cause:** It copies the table to `__new_NAME`, drops the table and renames the copy, each in a request of its own and with no transaction. A file has that gap too, but here it lasts for a put.
- **Fix:** Before a lone `DROP TABLE` whose copy an earlier request made, a node compares the two in the columns that they share. If they differ it refuses, and says to send one script.
- **Test:** `test_a_rebuild_in_several_requests_drops_no_sale`.
- **Rejected:** Refusing every such `DROP`, which would also fail a push on a quiet shop.
- **Cost:** One query of the schema for each lone `DROP TABLE`, and a scan of both tables if there is a copy. A refused push leaves its copy, which must be dropped by hand.
- **What it missed:** [Other names of the copy and of its columns](rebuild-under-other-names-drops-sales.md).
- **A review of the fix,** by another model, found that it took `'077'` for `'77'`, and that its sort failed the `DROP` of two million rows. It now converts only columns whose type changes, and compares sums of the rows' hashes. The first has the test `test_nor_a_change_of_digits_in_a_text`, and the second none.
- **The next review** found that a blob of 5 MB failed the check, and that `text(10)` and `text(20)` counted as two types. It now hashes bytes as they are, and compares affinities. The tests are `test_it_passes_if_none_came_in_between` and `test_nor_if_its_type_is_only_spelt_otherwise`. Where the affinity does change, digits are still compared as reals.
