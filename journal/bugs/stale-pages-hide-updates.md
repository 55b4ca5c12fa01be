# Old pages past a database's end hid updates from the feed

**Found by** an independent test of the connectors, by a model.

**How it showed.** After the import of a file that was longer than its header said, some updates of long rows came with no rows.

**Cause.** To find the row of an overflow page, the decoder notes which page points to which. It counted old leaves in the file's tail, and those replaced the true ones.

**Fix.** The search ends where the header does. If two pages still claim one overflow page, as when one has leaked, the tables are compared whole.

**Test.** The two tests named `old_pages_…` in `crates/rows/tests/rows/stale_pages.rs`.

**Attempts and wrong guesses.** The first tests passed without the fix: their tail copied an inner page, and not the leaf with the row.

**Cost.** None for a sound database.
