# A sale of 0.1 or 0.2 with the note `import` counted as an import

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Its rows had the origin `import`, so consumers did not count them.
- **Cause:** Those releases store no origin, and the note alone decided. We had thought that an import could write as little as a sale.
- **Fix:** The importers of both releases write every page whole, but for zeros past the old end. A commit with that note and any other writes is a transaction.
- **Open:** A sale with that note that writes every page whole, or that is uploaded and touches every page. An import of the file that it leaves is stored alike, down to SQLite's change counter, so no rule is right for both.
- **Test:** `an_old_sale_may_have_the_note_of_an_import`. The rest is [an assumption](../../docs/guarantees.md#what-the-promises-assume), as 0.2's manual defined that note as an import.
- **Cost:** A program that marked a few pages as an import by that note under 0.2 now finds no origin on those commits.
