# An erased customer stayed in the bucket

After `DELETE`, `VACUUM` and the end of the retention, an import's upload still held the customer's address. Rows referred to uploaded pages for good, so one page that still showed kept its part of 8 MiB.

Retention now copies in the pages that still show, once the upload's own state has expired. Copying only parts with a dead page would write less, but a step of a merge does not see all pages of a part. The cost is that each later pass rewrites those pages, as it does all others.

The index weighs a reference as 64 bytes, so a step of 64 MiB could have stood for 4 GiB of pages. A step now reads its rows first, and stops where the pages fill it. The first try weighed whole blocks and counted pages that a later upload hid. Three of the simulator's tests found that too slow.

A pass that release 0.4 began may have kept a reference where this one copies. So where a step starts within a page's rows, it takes that page's carry from the output.

The nodes' SQLite is built with `SQLITE_FAST_SECURE_DELETE`, which adds 77 bytes to a sale's 1,985. It leaves freed pages and long values to `VACUUM`. Full `secure_delete` costs a sale the same, but would make `DROP TABLE` a commit as large as the table.

Tests: `tests/test_erasing.py`, `retention_copies_an_expired_upload_in_by_steps`.
