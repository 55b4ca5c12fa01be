# An open transaction got `SQLITE_BUSY` in a rolling upgrade (open)

- **Found by:** a run of CI.
- **How it showed:** In `test_no_sale_fails_in_an_upgrade_or_on_its_way_back`, one `COMMIT` over HTTP got `SQLITE_BUSY` while the third node was replaced. The tills' process had not [stood still](paused-tills-fail-the-upgrade-test.md). The nodes' logs were not kept.
- **Tried:** With five copies at once on eight cores, the test then passed 20 times and failed 0 times. On a starved machine [it fails more often](../earlier-bugs-in-0.7.md#the-upgrade-tests-side-by-side).
- **Cause:** Not known. By reading, there are two ways. A lane that is handed over waits only 750 ms for open transactions. And a `COMMIT` that takes 0.5 s to pass through another node makes its client look silent. In both, the shop's other till takes the row's id, and the replay fails.
- **Fix:** None. The test is unchanged.
