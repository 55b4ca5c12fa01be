# Running SQLite's own tests on the nodes' SQLite

The nodes' SQLite has six patches. One changes how b-trees split, and another calls an observer from the middle of the virtual machine.
Our tests only reach the statements that we thought of, so `scripts/test-sqlite` runs SQLite's.

## Method

It takes SQLite's source tree of the same release, 3.55.0, and checks that its amalgamation is byte for byte the one that we patch.
It then builds `testfixture` three times, with SQLite's assertions and our features, and runs the default set of `testrunner.tcl`, which is 1,335 files.

| build | tests | failures | not in the control |
|---|---|---|---|
| Control, with no patch | 414,504 | 30 | |
| Patched | 414,504 | 85 | 55 |
| Patched, with a passive observer on each connection | 414,569 | 86 | 56 |

Each took under four minutes with five jobs, at the lowest priority on a busy machine. We ran as root, and nearly all of the control's failures expect a file's permissions to stop SQLite. We did not trace the others.

The 55 come from [splitting a page alone](split-pages-alone.md): with the other five patches, their nine files have no failure. All but one count or list pages.
`crates/sqlite-build/suite/expected-differences` lists them, and the script fails on any other.

The script was run again for the release of 0.7, after the last change to `prelude.h`. The patched builds failed the same 56 tests, and no other that the control passes.

The default set leaves out most tests of failed allocations. So we also ran twelve files with the observer, among them `malloc`, `fkey_malloc`, `returningfault`, `indexfault` and `corruptC`. None of their 152,821 tests failed.

## What it found

- **The third build found a bug,** in which [a change of rowids failed as corruption](bugs/observer-reads-an-inner-page.md). The second build alone would have passed, as nothing calls the hooks there.
- The first run hung in five files. SQLite's tests are compiled against its own `struct sqlite3`, and the patch had put a field at the start. It is now at the end.

## What the observer costs

These are instructions by `cachegrind`, for SQLite's `speedtest1 --memdb --size 5 --testset main,orm` at `-O2`. Each is one run.

| build | millions | |
|---|---|---|
| Without the observer's patch | 761.0 | |
| With it, and no observer | 766.9 | +0.8% |
| With an observer that does nothing | 891.0 | +17% |

So a batch or a quiet shop pays under 1% of its instructions in SQLite.

## What it does not show

The suite never stops a connection through its limit on patterns, and never sets the hook for local times. Our own tests do both.
It runs with SQLite's defaults for foreign keys and secure deletion, and not with ours. It is not part of CI, since the project does not carry SQLite's tree, so run it after a change to a patch or to SQLite's release.
