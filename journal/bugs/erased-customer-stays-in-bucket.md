# An erased customer stayed in the bucket

After `DELETE`, `VACUUM` and the end of the retention, an import's upload still held the customer's address. Rows referred to uploaded pages for good, so one page that still showed kept its part of 8 MiB.

Retention now copies in the pages that still show, once the upload's own state has expired. Copying only parts with a dead page would write less, but a step of a merge does not see all pages of a part. The cost is that each later pass rewrites those pages, as it does all others.

The index weighs a reference as 64 bytes, so a step of 64 MiB could have stood for 4 GiB of pages. A step now reads its rows first, and stops where the pages fill it. The first try weighed whole blocks and counted pages that a later upload hid. Three of the simulator's tests found that too slow.

A pass that release 0.4 began may have kept a reference where this one copies. So where a step starts within a page's rows, it takes that page's carry from the output.

The nodes' SQLite is built with `SQLITE_FAST_SECURE_DELETE`, which adds 77 bytes to a sale's 1,985. It leaves freed pages and long values to `VACUUM`. Full `secure_delete` costs a sale the same, but would make `DROP TABLE` a commit as large as the table.

An independent test, by a model, later found that one `migrate --dry-run` defeated the manual's steps. Its fork was deleted, but had a hashed name and so the usual retention, which is for ever by default. It thus pinned the shop's old state, and could still be read.
The fork's name now ends with the shop's, and it gets the shop's period. Giving all such forks the shortest period would start a pass in every shard whenever one shop is erased.

Tests: `tests/test_erasing.py`, `retention_copies_an_expired_upload_in_by_steps`, `a_dry_runs_fork_has_its_parents_period`.
With a dry run added, the first failed before that fix and passed after it. It then took 90 s, so the dry run was left out again.
