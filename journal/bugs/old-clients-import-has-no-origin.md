# An import by a client of 0.2 looked like sales

**Found by** a review of earlier records, by a model.

**How it showed.** Its rows came with no `origin`, though nodes of 0.2 had marked them.

**Cause.** Nodes took a commit without `origin` for an ordinary transaction, and those clients do not know the field.

**Fix.** A streamed commit with the note `import`, a `page_count` and no reads is stored as an import. The Rust and Python clients of 0.2 send exactly that by default.

**Test.** `test_an_import_by_a_client_of_0_2_is_no_sale` in `python/tests/test_origins.py`. It sends those messages, and does not run that release.

**Still open.** With a note of its own, such an import has no origin. `test_nor_is_one_with_a_note_of_its_own` is expected to fail.

**Cost.** Any other streamed commit of that form, with that note, counts as an import too.

**Why no fix is possible.** We recorded what the released Python clients send for one file of 34 MB, with one id and note: `import_file` of 0.2, and a plain `commit` of its pages by 0.3.
Both are the same 19 messages, byte for byte. The first is an import, and 0.3 promises that the second has no origin, so any mark or refusal is wrong for one of them.
The Python clients stream no smaller commit, but the contract lets any gRPC program do so. A guess there would mark its sales as imports, which consumers skip.
