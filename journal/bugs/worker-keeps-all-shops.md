# A worker kept all shops while any large commit was open

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** A second sink with `--worker --snapshot` had sent nothing after 60 s, so a chain's first load ran on one worker. One that had lost its lease likewise went on with every shop.
- **Cause:** A worker took up a new share only between commits. A feed that interleaves has dozens open at once, until the very end.
- **Fix:** Such a worker takes up its share at once. It goes on inside the commits that stay, and reports each that goes as a trouble, after which every caller already discards parts. It cuts no commit short twice, or a worker that often counts as hung would never finish one. For the same reason, each confirmed request now counts as a sink's progress.
- **Not built:** Finishing the open commits and starting no others. All 40 snapshots of the test can be open at once.
- **Test:** `a_worker_hands_one_large_commit_over_and_goes_on_inside_another`, and `test_a_second_worker_gets_shops_while_the_first_is_inside_their_snapshots`.
- **Cost:** The node decodes the open commits again from their start. A Rust worker that interleaves must bear a trouble for which `is_handover` is true.
