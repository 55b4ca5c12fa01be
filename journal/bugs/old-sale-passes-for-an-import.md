# A sale of 0.1 or 0.2 with the note `import` counted as an import (partly open)

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Its rows had the origin `import`, so consumers did not count them.
- **Cause:** Those releases store no origin, and the note alone decided. We had thought that an import could write as little as a sale.
- **Fix:** The importers of both releases write every page whole, but for zeros past the old end. A commit with that note and any other writes is a transaction.
- **Open:** A sale with that note that writes every page whole, or that is uploaded and touches every page. An import of the file that it leaves is stored alike, down to SQLite's change counter, so no rule is right for both.
- **Why no fix is possible:** Take a sale with that note which is uploaded and touches every page. On a twin of the shop, import the file that the sale leaves. Both get an id of 128 random bits.
  Those releases store a commit's id, note, time, size, checksum and pages, and each can be the same in both, as can all earlier commits. Any rule sees only that, so it gives both one origin, and one is wrong.
  Letting the change counter decide would only move the error, to the import of an export that was edited once. That needs no odd note, so it is the likelier case.
- **Test:** `an_old_sale_may_have_the_note_of_an_import`. Expected to fail: `so_may_an_old_sale_that_writes_every_page`.
- **Cost:** A program that marked a few pages as an import by that note under 0.2 now finds no origin on those commits.
