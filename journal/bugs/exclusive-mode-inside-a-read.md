# Exclusive locking mode kept an attached volume stale

**Found by** a review of the known faults, by a model.

**How it showed.** Set inside a read, it made the connection read one LSN for good. An authorizer that refused pragmas hid the mode from the check at each lock.

**Cause.** SQLite never locks again, and serves cached pages with no call to the volume.

**Fix.** On an attached volume the extension sets `mmap_size`, so SQLite offers to map each page before it uses it. None is mapped, but the mode is checked at each b-tree's root. An authorizer that hides the mode gets a refusal.

A pragma that names the volume checks the mode too, as it is prepared.

SQLite never offers the first page. So a small schema, and a pragma that was prepared before, still stayed stale. SQLite then makes no call at all, unless that page has left its cache.

**Second fix.** Only an authorizer hears of the pragma in time, so the extension gives one to each connection as it opens, and denies the pragma there.
Attaching only to another volume would have needed no guard at all, but it breaks the documented attaching to a file.

That left connections without our authorizer: the program's own, and those older than the extension. No call tells whether one is set, and replacing it would silently lift its restrictions.
An independent test found them worse off than was listed. After `locking_mode=NORMAL` the check passes, but the lock lasts for one more read, and that read gave a table's old rows.

**Third fix.** At each lock the volume sees whether our authorizer is called. If not, it sets its `cache_size` to no pages, once. SQLite then reads the first page for every transaction,
so a second read under one lock shows that the lock was kept, whatever the mode is now. That read fails, and SQLite unlocks. A wrong guess, as while SQLite resolves a view, costs only speed.
So a program's own authorizer need no longer be refused at `ATTACH`.

The pragma loads the schema, which locks the volume again. So it runs before the volume is borrowed, and is refused if SQLite would keep that inner lock. It cannot run at `ATTACH`: while a schema loads, SQLite takes no database's name.

| option | why not |
|---|---|
| Refuse older connections | `db.execute("ATTACH ?", [fencepost.sqlite_uri(..)])` is one, since that call loads the extension. So is the shell's after `.load`. |
| No cache for any attached volume, and no authorizer | A join of 100,000 rows took 93 ms of CPU for 20 if its inner table fits the cache, and 293 for 209 if not. Scans and inserts took the same. That is the best of five, in a release build. And it misses an empty volume. |
| The header's default cache size | It is at least one page, and that is the first. |

That left two cases. SQLite reads no page of an empty volume. And an authorizer that is set inside the read comes after the lock.

**Fourth attempt, undone.** Every attached volume went without SQLite's cache, and an empty one refused all but a lone write. Neither case then gave a stale read, and the other 63 tests on attaching passed.
But every program that attaches pays for one that sets two rare options inside a read. A join of 100,000 rows took 420 ms of CPU for 22 (best of three, debug build), and no transaction could make an attached volume.

**Fifth fix.** Every volume that is attached to another kind of database goes without SQLite's cache, so nothing need be guessed about the authorizer. Two additions remove the fourth attempt's costs:

- `xFetch` now really maps pages. The extension keeps up to 512 for each lock, and SQLite uses them in place. It never maps the first page, which is just the one whose reads we must hear of.
- An empty volume is shown as a blank database of one page, so there is a first page to read. `PRAGMA page_count` then says 1. SQLite takes `auto_vacuum` from that page, so it carries the pragma's setting.
  My first version committed the blank page when a transaction that had spilled was rolled back. The new test caught that.

The till's CPU in ms, in release builds side by side on a busy machine. Each is the best of three or five, and each range is of two such runs.

| | before, with our authorizer | before, without | now |
|---|---|---|---|
| A join of 100,000 rows with a small table | 42-71 | 141-149 | 32-48 |
| With one that passes the cache | 256-354 | 263-311 | 214-241 |
| Inserting 100,000 rows | 107-132 | 85-152 | 96-129 |
| 10,000 updates in a transaction | 27-58 | 38-54 | 44-62 |

SQLite maps no page for a cursor that writes, so updates may well be slower, though this noise hides it. In 250 random scripts on an attached volume that began empty, with SQLite 3.40 and 3.54,
old and new differed only where the old had failed in or after `serialize`.

**An independent test of the fifth fix** ran 300 random scripts beside an attached file, with open cursors, blobs, savepoints and spills. No mapped page was wrong. It found three other faults:

- An `ATTACH` beside two open cursors keeps its lock, before the extension can set any pragma. In exclusive mode even tables then stayed stale for good, and not only the schema as we had thought.
  Any lock that SQLite would keep while it has a cache is now refused. That also fails such an `ATTACH` in programs that never use that mode, since nothing tells them apart in time.
  That fix counted statements that write or have columns. A second review found that an open read-only blob does neither and keeps the lock all the same: 6 of 36 mixes of cursors and blobs read stale tables. Blobs now count too, and none does.
- The blank page lacked the flag for `auto_vacuum=INCREMENTAL`. After one read of the empty volume that setting made a `FULL` database, which 30 of the scripts showed. The page has the flag now, and SQLite reads it again when the setting changes.
- **Still open.** In a SQLite whose connections share one pool of pages, `cache_size` does not drop the first page. That is a build with `SQLITE_ENABLE_MEMORY_MANAGEMENT`, or one thread with `SQLITE_CONFIG_PAGECACHE`.
  It has only our authorizer and the first fix. A lock without a read of the first page would show such a SQLite, but the only remedy then is to refuse it every attached volume.

**Tests.** Those on exclusive mode and on an attached volume in `crates/sqlite/tests/test_sqlite_other_databases.py`. `test_exclusive_mode_never_leaves_a_schema_stale` fails without the fifth fix.
`test_no_lock_outlives_an_attach` and `test_auto_vacuum_may_be_set_after_a_read` fail without theirs.

**Sixth fix, for one pool of pages.** No call tells a connection's authorizer, but its memory does, at the place where a scratch connection has ours. So each lock of such a volume installs our authorizer,
and has it call the program's own afterwards. Other builds of SQLite never run this code. Six cases of `test_exclusive_mode_gives_no_stale_read_on_a_connection_older_than_the_extension` failed without it.

**Still open** is a program on such a SQLite that replaces the authorizer inside the read, and sets the mode before that read ends. SQLite makes no call to the extension between the two. That case of the test is expected to fail.

## In 0.7: refused

A live volume is [attached only to another volume](../extension-rules.md#a-volume-is-attached-only-to-another-volume), which hears of that pragma. The mechanisms above are gone, and so is the case that was open.
