# An import by a client of 0.2 looked like sales

**Found by** a review of earlier records, by a model.

**How it showed.** Its rows came with no `origin`, though nodes of 0.2 had marked them.

**Cause.** Nodes took a commit without `origin` for an ordinary transaction, and those clients do not know the field.

**Fix.** A streamed commit with the note `import`, a `page_count` and no reads is stored as an import. The Rust and Python clients of 0.2 send exactly that by default.

**Test.** `test_an_import_by_a_client_of_0_2_is_no_sale` in `python/tests/test_origins.py`. It sends those messages, and does not run that release.

**Still open.** With a note of its own, such an import is the same on the wire as any large commit (`test_nor_is_one_with_a_note_of_its_own`). Stored commits of 0.1 and 0.2 have only their note and shape to go by (`an_old_sale_may_have_the_note_of_an_import`). Both tests are expected to fail.

**Cost.** Any other streamed commit of that form, with that note, counts as an import too.

**Why no rule is right.** That client streams any commit of over 32 MiB with the same messages as an import, so a bulk load of sales and a file can be equal byte for byte. Below that size only its imports are streamed, but other gRPC programs may stream anything. A guess there would mark their sales as imports, which consumers skip, so we did not build it.
