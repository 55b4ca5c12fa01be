# Bugs, by cause

Each note has one bug: how it showed, its cause, its fix and its test. A note describes the code when it was written.
The manual lists the bugs that are [still open](../../docs/known-issues.md).

## Acting on a commit that was not saved

Whatever a program is shown, even a count or an error, it may act on. So it must be saved first, unless the program can be told of its loss.

- [Python's `autocommit=False` ended with a lost commit (partly open)](autocommit-off-ends-with-a-lost-commit.md)
- [An attempt's checksum vouched for a commit that was then lost](base-vouches-for-a-lost-commit.md)
- [A `with` block saved only its second half](block-saves-its-second-half.md)
- [A constraint error rested on a lost commit, and the program never heard](constraint-error-on-a-lost-commit.md)
- [A write's count of 0 rested on a lost commit](count-of-zero-on-a-lost-commit.md)
- [A write's count, its row's id and a refusal could rest on a commit that was then lost](count-rests-on-an-unsaved-commit.md)
- [Django dropped the news that a transaction's reads were lost](django-drops-a-failed-rollback.md)
- [The error that Django got for lost reads was its own cause](django-error-was-its-own-cause.md)
- [Writes after a failed `RELEASE` were not saved](failed-release-leaves-a-transaction.md)
- [Rows of a lost commit stayed readable](lost-rows-stay-readable.md)
- [An open cursor hid that a transaction's reads were lost](open-cursor-hides-a-lost-commit.md)
- [Under `unsaved/`, a refusal could rest on a commit that was then lost](refusal-rests-on-an-unsaved-commit.md)
- [`.get()` on `INSERT ... RETURNING` gave a receipt for a lost sale](returning-gives-a-receipt-for-a-lost-sale.md)
- [A savepoint emptied a volume after a failed first commit](savepoint-after-a-failed-first-commit.md)
- [Two answers still rested on unsaved commits](trigger-hides-a-write-that-changes-nothing.md)
- [A blob's `close` succeeded, and nothing was saved](blob-is-closed-and-not-saved.md)
- [Django ran the hooks of a sale that was not saved](django-runs-an-unsaved-sales-hooks.md)

## An unknown outcome taken for a known one

A missing answer says nothing about a commit, and a refusal speaks only for the sending that it answers.

- [A saved changeset got the code for "nothing was saved"](changeset-hides-an-unknown-outcome.md)
- [A COMMIT that was sent twice was told to run again](commit-sent-twice-called-unsaved.md)
- [A dead connection to a healthy home left outcomes unknown](dead-connection-to-home.md)
- [`retention` exited with 1 after it had stored its setting](failed-command-has-stored-its-setting.md)
- [A failed print changed a command's outcome](failed-print-changes-the-outcome.md)
- [A fork of another state was called saved](fork-of-another-time-is-called-saved.md)
- [A fork onto a used name got 400](fork-onto-a-used-name-is-invalid.md)
- [A full temporary disk made a saved commit look failed](full-temporary-disk-hides-a-commit.md)
- [A gateway's error was taken for a node's refusal](gateway-error-called-failed.md)
- [An id applied twice when another commit had a lost one's bytes](id-applies-twice-on-a-twin-state.md)
- [An id sent again with a later base was `invalid`, against the manual](id-with-a-later-base.md)
- [An import that was sent again replaced other commits](import-retry-wipes-commits.md)
- [A restore that was sent again conflicted with an old head](joined-restore-names-an-old-head.md)
- [An id that has lapsed applies again](lapsed-id.md)
- [A replay that ran out of time gave `ALREADY_SAVED`](late-replay-called-a-resend.md)
- [An import's conflict named an old head](lost-import-names-an-old-head.md)
- [A proxy's error made a node run a sale again](proxy-error-applies-a-sale-twice.md)
- [`fencepost.connect` hid the failed commit of `executemany`, and of a dropped blob](python-drops-two-failed-commits.md)
- [Python's `settle()` failed once its client was closed](python-settle-after-close.md)
- [A cancelled transaction could commit if its node stalled before the ban](recall-forgotten-before-the-ban.md)
- [A refused skip or removal took effect later](refused-consumer-change.md)
- [A strict commit's id stayed refused in its next turn](refused-id-stays-refused.md)
- [A lost sale's resend was told that it was saved](resend-called-saved-on-a-twin-state.md)
- [A refused resend was taken for a verdict on the first sending](resend-hides-a-saved-commit.md)
- [A lost commit stayed in doubt behind the next writer's turn](resend-waits-behind-a-turn.md)
- [A saved `COMMIT` was called expired by a node without the bucket](resent-commit-expires-without-the-bucket.md)
- [A resent `COMMIT` was called unsaved while the first still ran](resent-commit-outruns-the-first.md)
- [A fork that was sent again was called invalid](resent-fork-is-called-invalid.md)
- [A saved restore that was sent again was called expired](resent-restore-is-called-expired.md)
- [A restore without an id applied each time that it was sent](restore-without-an-id-applies-twice.md)
- [A block that was saved was called rolled back](saved-block-is-called-rolled-back.md)
- [A saved `COMMIT` that was repeated was told to run again](saved-commit-is-called-expired.md)
- [A sale that was rolled back to its savepoint used up its id](savepoint-uses-up-an-id.md)
- [A script ran twice under two forms of its name](script-runs-again-under-another-name.md)
- [A second `commit()` succeeded, and saved nothing](second-commit-saves-nothing.md)
- [The shell dropped a script's earlier transactions, and was wrong about what it had saved](shell-is-wrong-about-what-it-saved.md)
- [The shell ran a saved statement again](shell-runs-a-saved-script-again.md)
- [A sale that never began was given another commit's id](start-gets-another-commits-doubt.md)
- [A till that made its own ids could never sell after a recovery](till-with-its-own-ids-cannot-sell.md)
- [A cancelled sale was saved after its node had been paused for an hour](ban-deleted-after-an-hour.md)
- [A deferred commit stayed unknown for good](deferred-commit-never-settles.md)
- [A gateway's error was taken for a failed commit](driver-believes-a-gateway.md)
- [After a lost answer, `last_insert_rowid()` was an older sale's](driver-forgets-the-last-rowid.md)
- [`settle()` confirmed sales that were never sent](driver-settles-a-sale-that-was-never-sent.md)
- [A late put undid a corrected setting](late-put-undoes-a-setting.md)

## State that outlived its snapshot

SQLite keeps cursors, schemas and pages between statements, and each must be dropped when the volume moves on.

- [A cached statement kept a schema across a deletion](cached-statement-keeps-a-schema.md)
- [`changes()` gave another client's count](changes-is-another-clients.md)
- [A pooled connection kept an earlier database's format](connection-keeps-an-old-format.md)
- [A temporary table and a backup went past the guard against stale reads](copies-escape-the-guard.md)
- [A cursor that outlived its transaction lost updates](cursor-outlives-its-transaction.md)
- [A cursor that was used again raised another statement's error](cursor-raises-an-earlier-error.md)
- [A cursor's save was acknowledged, and nothing was stored](cursor-saved-after-a-removal-is-lost.md)
- [Two ways in which a cursor still kept a connection in the past](cursors-that-still-kept-a-snapshot.md)
- [`DROP TABLE` after a stale read lost a sale](definition-passes-the-guard.md)
- [A dry run could pass on an empty volume, and a hangup left its forks](dry-run-passes-on-an-empty-fork.md)
- [Errors came from an old schema (partly open)](error-from-an-old-schema.md)
- [Exclusive locking mode kept an attached volume stale](exclusive-mode-inside-a-read.md)
- [Nodes served expired commits from memory](expired-commits-served-from-memory.md)
- [A node that returned after an erasure was sent the erased commits](returning-node-gets-erased-commits.md)
- [`erase` gave up on passing troubles, and waited for sweeps that were far off](erase-gives-up-or-waits-too-long.md)
- [FTS5 kept what it knew of an earlier state](fts5-keeps-an-old-state.md)
- [After an import in another text encoding, open connections fail](import-in-another-encoding-stops-connections.md)
- [`fencepost_lsn()` after VACUUM gave another writer's LSN](lsn-after-vacuum.md)
- [A transaction was told "no such table", and then read that table](missing-table-is-no-read.md)
- [A rolled-back transaction's note went with the next commit](note-outlives-a-rollback.md)
- [A block wrote from rows that were older than it](old-rows-fetched-in-a-block.md)
- [An open blob kept a whole connection in the past](open-blob-keeps-a-snapshot.md)
- [With `autocommit=False`, an open cursor kept the next transaction in the past](open-cursor-ages-the-next-transaction.md)
- [A pending `defer_foreign_keys` was lost](pending-deferral-is-lost.md)
- [The restore that `delete` printed undid later sales](printed-restore-undoes-later-sales.md)
- [A Python till died of SIGSEGV after a change of the schema](python-till-crashes-after-a-migration.md)
- [Python crashed when a thread closed a shared connection](close-crashes-another-threads-write.md)
- [`sql --prefix --time` asked a shop that was deleted at that time](query-of-the-past-asks-a-deleted-shop.md)
- [A query went on answering from a view that was gone (open in the extension)](query-outlives-its-view.md)
- [A query was taken for a write, held the turn, and went stale](query-taken-for-a-write.md)
- [A read after an empty commit made a missing volume](reader-after-empty-commit-makes-a-volume.md)
- [An `EXPLAIN` that was repeated after `DROP TABLE` crashed nodes](repeated-explain-crashes-nodes.md)
- [A statement that ran again saved wrong data](rerun-saves-wrong-data.md)
- [A connection kept its schema across a deletion](schema-outlives-a-deletion.md)
- [A second outage of an empty volume was called "no such table"](second-outage-is-called-a-missing-table.md)
- [`serialize` gave pages of zeros](serialize-gives-zeros.md)
- [A statement after a concurrent reader's COMMIT saw the old snapshot](stale-read-after-a-concurrent-reader.md)
- [Two tills under BEGIN IMMEDIATE were both told to go ahead](two-tills-are-told-to-go-ahead.md)
- [Concurrent transactions used ids up that no row got](ids-that-no-row-got.md)
- [A time that a query had told took no place in the order](told-time-has-no-place.md)
- [Two programs in one shop deadlocked steadily](two-programs-deadlock-steadily.md)
- [A transaction that only read got SQLITE_BUSY](concurrent-reader-fails.md)
- [What concurrent transactions still got wrong before they became the default](concurrent-sql-before-the-default.md)
- [A deadlock let a second till act on a row under `BEGIN IMMEDIATE` (partly open)](deadlock-lets-a-second-till-act.md)
- [A replayed transaction was saved on a volume that had been deleted and made again](replay-crosses-a-deletion.md)
- [A till was told "unpaid" while the extension held the shop](admitted-without-a-reservation.md)
- [Old pages past a database's end hid updates from the feed](stale-pages-hide-updates.md)
- [A write rested on a stale read of an attached volume](stale-read-of-an-attached-volume.md)
- [`total_changes()` counted other clients' rows](total-changes-counts-other-clients.md)
- [A turn showed a state from before acknowledged commits](turn-shows-an-old-state.md)
- [An unfinished cursor kept a whole connection in the past](unfinished-cursor-keeps-a-snapshot.md)
- [A volume that was attached to itself lost updates](volume-attached-to-itself.md)
- [A failed `ALTER TABLE` left its schema on a node's connection](failed-alter-stays-on-the-node.md)
- [After a failed write to an R-tree or to FTS5, the next read was stale](failed-write-keeps-a-read-lock.md)
- [After a replay, `changes()` was that of the run that was dropped](replay-keeps-the-old-count.md)
- [`PRAGMA temp.user_version` passed to the next client](temporary-number-passes-to-the-next-client.md)
- [`deserialize` inside a read gets past the check of attachments (open under a program's own authorizer)](deserialize-passes-the-check-of-attachments.md)
- [A pooled connection kept parts of its last transaction](connection-keeps-its-last-transaction.md)
- [A reader was told an LSN, and then read at a later one](reader-told-an-lsn-that-it-leaves.md)
- [A reader was told an LSN before its first lock, and then read at a later one](reader-told-an-lsn-before-its-first-lock.md)
- [A node confirmed an erasure, and went on serving the customer](node-serves-an-erased-state.md)
- [An erased customer stayed in a running node's cache folder](erased-customer-stays-on-a-disk.md)
- [An error that rolled back came from an old state](rolling-back-error-from-an-old-state.md)
- [A transaction that had gone on alone hid its later writes](serial-stage-hides-its-writes.md)

## A transaction that ended elsewhere than its program thought

Drivers begin and end transactions by rules of their own, so test with the real driver, and fail in the middle.

- [`COMMIT` succeeded after `STREAM_EXPIRED`, and nothing was saved](commit-succeeds-after-a-refusal.md)
- [The DB-API driver saved half a block](driver-saves-half-a-block.md)
- [The DB-API driver ignored `isolation_level`](driver-ignores-isolation-level.md)
- [The DB-API driver's `transact` took an async function, and saved nothing](driver-takes-an-async-function.md)
- [The DB-API driver ignored `PRAGMA foreign_keys` after a query](driver-ignores-foreign-keys-pragma.md)
- [Django's `atomic` returned well from a sale that was rolled back](django-hides-a-lost-block.md)
- [Python's `autocommit` mode was guessed wrongly](autocommit-mode-was-guessed.md)
- [A backup into a busy volume resolved, and copied nothing](backup-copies-nothing.md)
- [A backup into an empty volume could fail inside a savepoint](backup-in-a-savepoint-of-an-empty-volume.md)
- [Another thread's `with` block was not saved](block-of-another-thread-is-not-saved.md)
- [A block stayed open after its commit had failed](block-stays-open-after-a-failed-commit.md)
- [A `COMMIT` saved a transaction without a request that had broken off](commit-after-a-request-that-broke-off.md)
- [Another thread's `commit()` saves half of a block, as on a file](commit-of-another-thread-saves-half-a-block.md)
- [The guard broke sound programs](connect-breaks-sound-programs.md)
- [A node that was cut off refused a statement, and the rest was saved](cut-off-node-leaves-a-transaction-open.md)
- [The `END` of some triggers was taken for a commit](end-of-a-trigger-taken-for-a-commit.md)
- [Leaving a loop over a generator undid blocks that had ended well](generator-undoes-finished-blocks.md)
- [Go's client lost `PRAGMA foreign_keys = OFF`, and with it rows](go-client-loses-the-pragma.md)
- [Before SQLite 3.39, a volume and a file could commit apart](half-a-commit-in-old-sqlite.md)
- [A signal left a connection holding the turn](interrupted-block-keeps-the-turn.md)
- [A large savepoint escaped the guard for `autocommit=False`](large-savepoint-escapes-the-guard.md)
- [Python's guard let updates be lost](python-guard-gaps.md)
- [After a refused `BEGIN`, the rest of a sale committed by itself](refused-begin-lets-the-rest-commit.md)
- [A request that was refused unread left its transaction open](refused-request-leaves-a-transaction-open.md)
- [A refused `ROLLBACK` stopped a connection of Turso's driver for good](refused-rollback-stops-a-connection.md)
- [The rest of a sale committed alone after SQLite had rolled it back](rest-of-a-rolled-back-sale-commits.md)
- [After a failed script, later sales succeeded and were never saved](failed-script-swallows-later-sales.md)
- [Named arguments were saved in each other's columns](named-arguments-are-swapped.md)
- [A rollback to a savepoint emptied a shop over HTTP](savepoint-empties-a-shop-over-http.md)
- [A rollback to a savepoint emptied a volume, in the extension](savepoint-empties-a-volume-in-the-extension.md)
- [A script committed the open transaction under `autocommit = False`](script-commits-without-autocommit.md)
- [A script's later writes were not committed](script-leaves-later-writes-open.md)
- [`migrate` saved what a script's own transactions would not have](script-transactions-are-joined-wrongly.md)
- [Turso's serverless drivers saved half a sale, and could not tell errors apart](serverless-driver-saves-half-a-sale.md)
- [After a signal, `with` blocks succeeded and saved nothing](signal-leaves-a-block-open.md)
- [A node that was stopping let a sale begin, and then dropped it](stopping-node-drops-a-new-sale.md)
- [What a driver loses on a volume as on a file (open)](traps-of-a-file.md)
- [A `with` block ignored `PRAGMA foreign_keys`, and a rebuild deleted child rows](block-ignores-foreign-keys-pragma.md)
- [libSQL's clients closed a stream whose transaction was to go on](driver-closes-an-open-transaction.md)
- [`fencepost sql` lost a sale in the middle of a table's rebuild](rebuild-is-sent-in-pieces.md)
- [The manual's recipe for Alembic saved nothing](alembics-recipe-saves-nothing.md)
- [Django's `atomic()` ended well after an inner error had undone all of it](django-hides-an-undone-block.md)
- [A reader wrote, and an engine in autocommit read one old snapshot](driver-ignores-the-mode.md)
- [A block of the DB-API driver stayed open, or was undone in silence](driver-leaves-a-block-open.md)
- [The driver replayed what an operator or a deletion had ended](driver-replays-what-was-ended.md)
- [A time limit's `TimeoutError` was taken for a broken connection](driver-swallows-a-time-limit.md)
- [A transaction that an operator had ended was told to run again](ended-transaction-told-busy.md)
- [Two job queues could not start on the DB-API driver](job-queues-cannot-start.md)
- [`Client.transact` took a generator, and saved nothing](page-transaction-takes-a-generator.md)
- [The extension's note outlived a savepoint, or a write that saved nothing](note-outlives-a-savepoint-or-its-write.md)
- [A transaction with a note shared its commit, and `revert` undid the others](noted-transaction-shares-its-commit.md)
- [A block that a helper function had opened refused its own writes](block-on-a-stack-refuses-its-writes.md)
- [A listener's `PRAGMA optimize` failed together with `fencepost_mode`](listeners-write-defeats-the-mode.md)
- [A lone read failed a later `BEGIN IMMEDIATE`](lone-read-fails-a-later-transaction.md)
- [`transact` ran again after its volume was deleted](transact-runs-again-after-a-deletion.md)

## A lock that kept nobody out

What a transaction locks must follow from its text alone, and no lock may end without its holder being told.

- [A till was answered under a lock that its node had lost](answered-under-a-lost-lock.md)
- [An open transaction got `SQLITE_BUSY` in a rolling upgrade](busy-in-a-rolling-upgrade.md)
- [`BEGIN IMMEDIATE` can fail for another till's sake, and a poller by time can miss sales (partly open)](begin-immediate-fails-for-another.md)
- [A `BEGIN IMMEDIATE` that came later in its request held nothing](begin-immediate-later-in-a-request.md)
- [A pause for the card terminal let a second till in](card-terminal-lets-a-second-till-in.md)
- [A crowd was told together that a fee was due](crowd-shares-a-row-that-becomes-due.md)
- [A hang-up at `COMMIT` freed the locks before the commit was saved](hang-up-at-commit-frees-locks.md)
- [Large reads and writes passed row locks](large-claims-pass-row-locks.md)
- [Some reads took no lock, or kept no writer out](reads-that-no-lock-covered.md)
- [A row that was read through an index was not locked](row-read-through-an-index-is-not-held.md)
- [A row that a later `UPDATE` tested only in an index was not held](row-tested-in-an-index-is-not-held.md)
- [A batch, or an update through a view, passed the mutex row](writers-pass-a-mutex.md)
- [A row that its reader deleted or rewrote was not held](deleted-row-is-not-held.md)

## An undo that guessed

Only the pages show what an undo has changed, and a key names a row only while nothing can have reused it.

- [A delayed `revert` deleted a later sale](delayed-revert-deletes-a-sale.md)
- [`revert`'s statements deleted or changed later rows on the side](revert-changes-rows-on-the-side.md)
- [`revert` could not undo a push by `REPLACE`, or one before a rebuild](revert-fails-on-replace-and-rebuilds.md)
- [`revert` left a search index wrong](revert-leaves-a-search-index-wrong.md)
- [`revert` missed commits behind retention, a restore or a fork](revert-misreads-history.md)
- [`revert` brought pounds back after an `UPDATE` to pence (partly open)](revert-misses-a-change-of-unit.md)
- [`revert` reported the whole, and had undone a part](revert-reports-more-than-it-did.md)
- [`revert` took one row for another](revert-takes-one-row-for-another.md)
- [`revert` failed within its limits, and on values that had changed places](revert-trips-over-limits-and-unique-keys.md)
- [`revert` put rows under a name that meant something else by then](revert-writes-under-a-reused-name.md)
- [`revert` missed some rebuilds, and took others for renames](revert-misjudges-a-rebuild.md)
- [`revert` passed over a direct change of a search index](revert-passes-over-a-refilled-index.md)
- [`revert` said `done` after its undo had been reverted](revert-says-done-after-its-undo-was-undone.md)

## Two versions that disagree

Stored bytes and messages outlive the build that wrote them, so list what all versions agree on and refuse the rest.

- [A feed of 0.6 tried a write past 2 GiB for ever](old-feed-retries-a-wide-write.md)
- [drizzle-kit's `ALTER COLUMN` got a bare syntax error](alter-column-of-libsql.md)
- [`fencepost_error()` failed in an outage with SQLite 3.54](cause-cannot-be-asked-for.md)
- [An integrity check called a sound FTS5 index corrupt, in the extension](check-of-fts5-in-the-extension.md)
- [A shared index missed rows whose numbers a till had misread](conversions-pass-the-guard.md)
- [A cut column still made a feed differ from SQL](cut-column-passes-unseen.md)
- [The dump of a current `sqlite3` was refused](dump-of-a-current-sqlite-is-refused.md)
- [An empty volume could not be serialized](empty-volume-is-not-serialized.md)
- [A full-text index kept a word of a deleted row (partly open)](full-text-index-keeps-a-word.md)
- [The guard of full-text indexes refused ordinary rows, and missed two kinds](guard-refuses-rows-under-a-view.md)
- [An index built aside had other values than its table](index-aside-recomputes-columns.md)
- [A build outside a checkout lacked SQLite's mathematical functions](install-lacks-math-functions.md)
- [libSQL's Python client rounds long integers](libsql-rounds-long-integers.md)
- [An imported libSQL file counts no rows](libsql-vector-index-hides-rows.md)
- [A new command wrote what the running nodes of 0.4 could not read](new-command-writes-for-old-nodes.md)
- [A number with a zero byte fell out of a plain index](number-with-a-zero-byte.md)
- [Row consumers of 0.2 missed altered rows on newer nodes](old-client-misses-altered-rows.md)
- [An import by a client of 0.2 looked like sales](old-clients-import-has-no-origin.md)
- [A command of 0.4 reported a revocation that new nodes ignored](old-command-revokes-nothing.md)
- [A sale of 0.1 or 0.2 with the note `import` counted as an import (partly open)](old-sale-passes-for-an-import.md)
- [Sink files of 0.2 spelt one column in two ways](old-sink-files-spell-a-column-twice.md)
- [A sink went on in an old target whose sums were wrong](old-sink-target-gives-wrong-sums.md)
- [On Python 3.10 a volume's trouble raised `AttributeError`](python-310-trouble.md)
- [A Python feed lacked its snapshot, or joined one to a commit](python-feed-lacks-its-snapshot.md)
- [Rare values still reached an index](rare-values-pass-the-guard.md)
- [A client that resumed inside a commit across the upgrade got wrong rows](resumed-commit-in-another-order.md)
- [An index on a rounded value is wrong for another SQLite](rounded-index-differs-between-sqlites.md)
- [The Rust client did not notice that a node of 0.2 sent no snapshot](rust-feed-takes-no-snapshot-for-an-answer.md)
- [A second copy of SQLite crashed the process](second-sqlite-crashes.md)
- [A STORED column moves behind its index](stored-column-moves-behind-its-index.md)
- [Nodes of two peer protocols took lanes from each other](two-protocols-take-lanes.md)
- [A shop in UTF-16 got other results on a node than on a file](utf16-shop-gets-other-results.md)
- [A node's `VACUUM` undid `ANALYZE`, and failed on some FTS4 tables](vacuum-undoes-analyze.md)
- [A worker of 0.5 did not notice that a skip had moved its snapshot](old-worker-misses-a-moved-snapshot.md)
- [One LSN gave different takings on two nodes, through `localtime`](localtime-of-the-machine.md)
- [An erased customer stayed in a full-text index](replaced-row-stays-in-an-index.md)
- [The shell's new rule for rebuilds left a table empty](rebuild-rule-empties-a-table.md)
- [A script that copied rows, paused and deleted them lost the pause's sales](paused-move-loses-sales.md)
- [A lone write was undone with a block that it was no part of](write-joins-anothers-block.md)
- [After `commit()` in a block, each later statement was saved alone](block-goes-on-without-a-transaction.md)
- [The rule for `RETURNING` refused writes that had none](returning-rule-refuses-other-writes.md)

## A history that was copied, put back or removed

An LSN names a state only within one history, so a position needs a checksum and a bucket needs a witness.

- [A backup into its source's `consumers/` damaged the cluster](backup-inside-its-source.md)
- [A backup mixed two histories of one cluster](backup-mixes-two-histories.md)
- [A backup left out a consumer whose object was empty, and called itself complete](backup-skips-an-emptied-consumer.md)
- [A backup took in an upload that was cut between two frames](backup-takes-a-cut-upload.md)
- [A Python worker's cursor had no checksum after a skip](bare-cursor-stays-bare-in-python.md)
- [A bare or skipped cursor did not notice a bucket that was put back](bare-cursors-miss-a-put-back.md)
- [A consumer that was put back with the bucket was not told](consumer-goes-back-unawares.md)
- [A consumer that was past the head looked up to date](consumer-past-the-head-shows-no-lag.md)
- [A copy dropped history at once if a consumer had held it](copy-drops-held-history.md)
- [A node on a copy of the bucket joined the original](copy-joins-the-original.md)
- [The manual's cure for a left-over counter deleted a lane of the copy](cure-for-a-counter-deletes-a-lane.md)
- [A `Cursor` opened a state of another history](cursor-opens-another-history.md)
- [After a lane was dropped, every `erase` failed](dropped-lane-stops-erasing.md)
- [Nodes went on acknowledging sales after their bucket was emptied](emptied-bucket-keeps-acknowledging.md)
- [`erase` overlooked a slot that landed while it waited](erase-overlooks-a-late-slot.md)
- [An erased customer stayed under a deleted fork's pin](erased-customer-stays-under-a-pin.md)
- [An erased fork left its first state under its pin](erased-fork-leaves-its-first-state.md)
- [An erased customer stayed in statistics and in full-text indexes](erased-row-stays-in-the-head.md)
- [An erased SQL sale was looked for without end](erased-sale-is-looked-for-without-end.md)
- [Erasing cost other shops their history, and tills their outcomes](erasing-costs-others.md)
- [An error with status 200 passed for an empty listing](error-passes-for-an-empty-listing.md)
- [A fork that failed pinned its parent for ever](failed-fork-pins-for-ever.md)
- [A missing identity was replaced](identity-is-replaced.md)
- [Ctrl-C on a dry run left live copies of shops](interrupted-dry-run-leaves-live-copies.md)
- [`erase --lsn` promised states that an interrupted erasure then dropped](interrupted-erase-overrides-a-later-lsn.md)
- [A failed recovery's clean-up emptied the next one's cluster](late-delete-empties-a-recovered-cluster.md)
- [gRPC's `Log` at the head ignored the checksum](log-at-head-ignores-checksum.md)
- [A lost reply made a sound bucket look like a copy](lost-reply-deletes-the-witness.md)
- [A backup that was moved to another bucket lost its past](moved-backup-loses-its-past.md)
- [The removal of a lane's newest slots goes unnoticed](newest-slots-removed.md)
- [Objects that nothing named stayed in the bucket](nothing-collects-strays.md)
- [Manifests that were put back gave an LSN out twice](old-manifest-is-served.md)
- [`--keep 1s` erased nothing beside a running backup](outrun-backup-erases-nothing.md)
- [A pass by release 0.5 drops an erasure's receipts](pass-by-0.5-drops-receipts.md)
- [A recovery that was run again took a wrong generation](recovery-goes-on-with-a-wrong-generation.md)
- [`recover --time` kept a mistake from after that time](recovery-to-a-time-keeps-a-later-mistake.md)
- [An upload with another's bytes was served as the shop, and backed up](replaced-object-is-served.md)
- [A file that was copied over a running replica went unnoticed](replica-overwritten.md)
- [A restore landed on another history](restore-on-another-history.md)
- [Retention deleted segments of a shard whose manifest was stale](retention-deletes-from-a-shard-in-doubt.md)
- [A retired secret came back through the backup](retired-secret-returns-through-the-backup.md)
- [One run without `--keep` cut a backup of 90 days to 7](run-without-keep-cuts-a-backup.md)
- [After a skip, a sink did not notice a bucket that was put back](sink-skip-forgets-the-checksum.md)
- [A stale or partial bucket passed for whole](stale-bucket-passes-verify.md)
- [A stale manifest was served if the lane that had its shards had lost its own](stale-manifest-beside-a-lost-one.md)
- [A stale manifest passed the audit if its segments had been merged away](stale-manifest-beside-a-missing-segment.md)
- [A stale manifest passed if it lacked only a deleted volume that had expired](stale-manifest-hides-an-expired-deletion.md)
- [A stale manifest was served while the only manifest that showed it hung](stale-manifest-passes-a-running-lane.md)
- [The stand-in started without its oldest or newest file](stand-in-misses-a-file.md)
- [Peers took a stopping node for one on a copy of the bucket](stopping-node-is-called-a-copy.md)
- [A sweep could delete an object that a bucket which was put back needed again](sweep-takes-what-a-put-back-needs.md)
- [A backup that was taken over kept settings that a recovery had undone](take-over-keeps-undone-settings.md)
- [`verify` gave no cure for a left-over lane](verify-hides-a-left-over-lane.md)
- [A way back that keeps all dates warns no consumer (partly open)](way-back-with-dates-is-unnoticed.md)
- [`erase` dropped history although a fork was sure to keep the row](erase-drops-history-in-vain.md)
- [An erased row stayed in an R-tree](erased-row-stays-in-an-r-tree.md)
- [`erase` succeeded without a `VACUUM`, and refused sound indexes](erase-without-vacuum.md)
- [A late put of an abandoned recovery damaged the next one's cluster](late-put-of-an-abandoned-recovery.md)
- [A recovery that was killed near its end needed a new prefix](nearly-finished-recovery-needs-a-new-prefix.md)
- [A recovery that woke marked the live cluster as a copy](woken-recovery-marks-a-live-cluster.md)
- [A salvage deleted another cluster's slots](salvage-empties-anothers-log-bucket.md)
- [After a salvage, forks read another history's pages](salvage-keeps-a-fork-without-its-parent.md)
- [A late put in a replaced log bucket outlived `erase`](late-put-outlives-erase.md)
- [A snapshot of the main bucket wrote to the original's log buckets](exact-copy-writes-to-log-buckets.md)
- [A backup said nothing of a fork that could not be read](backup-is-silent-about-an-orphan.md)
- [A backup wrote to the cluster's bucket](backup-writes-through-a-new-endpoint.md)
- [A takeover lost commits while a log bucket was being emptied](half-emptied-log-bucket.md)
- [A recovery made a serial shop concurrent](recovery-makes-a-serial-shop-concurrent.md)
- [A salvage ran beside live nodes once `log-owner` was lost](salvage-beside-running-nodes.md)
- [A salvage left a lane damaged if the loss came during a compaction](salvage-leaves-shards-damaged.md)
- [A salvage that did nothing reported success](salvage-that-does-nothing.md)
- [A salvage warned no named consumer](salvage-warns-no-consumer.md)
- [A salvaged snapshot took later commits without their uploads](salvaged-copy-lacks-uploads.md)
- [`erase` succeeded on a bucket that kept old versions](erase-overlooks-old-versions.md)
- [An open transaction outlives an erasure in the extension, and on a node of 0.7 (open)](open-transaction-outlives-an-erasure.md)
- [Mending the setting made a snapshot the original](mended-setting-makes-a-snapshot-the-original.md)
- [A salvage that was cut short could not be run again](salvage-that-is-cut-short.md)
- [Slow log buckets missed the hand-over](slow-log-buckets-miss-the-hand-over.md)

## One bad part that stopped the rest

Trouble in one shard, volume or object must be reported under its name, while all others go on.

- [One key that hung kept every lane away after a start of all nodes](audit-waits-for-everything.md)
- [After a broken upload, every `import_file` failed](broken-import-stops-later-ones.md)
- [One slow shop drove a client from its last live node](client-leaves-its-last-spare.md)
- [A shard that a sweep had condemned was served again](condemned-shard-is-served-again.md)
- [Beside a damaged shard, `sink --snapshot` could not start again](damage-ends-a-sink-with-snapshots.md)
- [Beside a damaged shard, a worker with a waiting volume exited](damage-ends-a-worker-that-looks-for-skips.md)
- [Beside a damaged shard, a feed that was cut off inside a commit delivered nothing more](damage-stops-a-feed-inside-a-commit.md)
- [The command could not remove a damaged consumer](damaged-consumer-cannot-be-removed.md)
- [One damaged consumer hid the lag of all, and no alert fired](damaged-consumer-hides-all-lag.md)
- [A damaged consumer or retention could not be replaced](damaged-consumer-stays.md)
- [A feed on a damaged shard sent heartbeats for ever](damaged-feed-looks-alive.md)
- [A damaged block of history stopped all sales with ids](damaged-history-stops-sales-with-ids.md)
- [A damaged shard ended the feeds of workers that did not have it](damaged-shard-ends-other-shares.md)
- [One damaged shard failed every listing, and every feed by prefix](damaged-shard-fails-listings.md)
- [One malformed shop crashed `migrate`](damaged-shop-stops-migrate.md)
- [One deleted volume stopped a feed of several, `sink --once` and `skip --sink`](deleted-volume-stops-named-feeds.md)
- [An `EventSource` stopped for good at a large commit](event-source-stops-at-a-large-commit.md)
- [A feed of several volumes ended with `expired`, and did not say of which](expired-feed-names-no-volume.md)
- [A save of several cursors did not say which had expired](expired-save-names-no-volume.md)
- [A feed ended though one of its volumes existed](feed-ends-on-a-live-volume.md)
- [A running feed went on with heartbeats after its shard was found damaged](feed-outlives-its-condemned-shard.md)
- [A limit on the size of files killed a node](file-size-limit-kills-a-node.md)
- [Eight frozen slots, or a frozen manifest, stop a lane (open)](frozen-keys-stop-a-lane.md)
- [A full lane never left its starved hub, and got no help](hand-over-keeps-failing.md)
- [A hub that could not write the bucket got a lane again and again](hub-that-cannot-write-gets-lanes.md)
- [One shard's hung segments stopped a takeover](hung-shard-stops-a-takeover.md)
- [A restore or a comparison stayed for a minute on a node without its bucket](job-stays-on-a-node-without-its-bucket.md)
- [Five things that brokers do stalled or ended the sink to Kafka](kafka-client-stalls-the-sink.md)
- [A sequencer that could not write segments kept its lane](lane-stays-where-segments-fail.md)
- [A till with a new token never left a node that had missed the rotation](new-token-stays-at-a-cut-off-node.md)
- [A replica never passed a stray write that had been mended](replica-stuck-before-a-mended-commit.md)
- [A sale that was sent again after its commit had expired stopped its shop](resent-old-id-stops-the-shop.md)
- [A sink that retried a row never noticed its skip](retrying-sink-misses-a-skip.md)
- [The Kafka sink believed a broker that was cut off](sink-believes-a-cut-off-broker.md)
- [The sinks tried only the first address of a name](sink-tries-a-names-first-address.md)
- [The Kafka sink stalled while the brokers of its URL were down](sink-stops-with-its-first-broker.md)
- [A skipped volume that was no database failed every `sink --once`](skipped-volume-fails-a-backfill.md)
- [A cursor for a shop that was yet to be made stopped its consumer's feed](future-shop-stops-a-consumers-feed.md)
- [A home that could not write the bucket failed every large write of its shops](home-that-cannot-write-keeps-its-shops.md)
- [An open offer kept a stopping node from handing over to its standby](open-offer-shuts-out-the-standby.md)
- [Two fixes of the extension could hang a program](extension-hangs-under-stress.md)
- [A salvage dropped 200 commits after one missing slot](salvage-stops-at-the-first-gap.md)
- [One damaged segment stops a feed of all shops (open)](damaged-block-stops-a-feed-of-all-shops.md)
- [A damaged setting of log buckets had no cure](damaged-setting-of-log-buckets.md)
- [A late claim in a move to log buckets stopped a lane for good](late-claim-leaves-stray-epochs.md)
- [A log bucket that froze during a takeover stopped sales for 7 s](log-bucket-freezes-in-a-takeover.md)
- [A mended log bucket never counted again](mended-log-bucket-never-counts-again.md)
- [A node that could not write to the log buckets was given lanes again and again](node-that-cannot-write-log-buckets.md)
- [One consumer's backlog hid another that was stuck (partly open)](wide-backlog-hides-a-stuck-consumer.md)
- [A wiped log bucket waited for one standby](wiped-log-bucket-waits-for-one-standby.md)
- [The fork of a killed dry run held `erase` up](killed-dry-run-holds-up-erase.md)
- [`verify` failed on a mended shard that had a fork](verify-overlooks-the-quarantine.md)

## Something changed while it was being read

Files and buckets have other writers, so a reader needs their lock, or must look again before it judges.

- [`verify` took a merge for damage while it compared a folder](audit-takes-a-merge-for-damage.md)
- [Copies of `migrate` overwrote each other's index](builds-fight.md)
- [A recovery called a sound backup damaged](expired-generation-passes-for-damage.md)
- [An old log was applied to an exported file](export-under-a-new-wal.md)
- [A forked child spoiled its parent's journal](forked-child-spoils-the-journal.md)
- [A forked child crashed as it wrote inside its parent's read](forked-child-crashes-at-a-write.md)
- [Forked children took each other's places in the queue](forked-children-share-a-place.md)
- [An import from a pipe saved half a transaction (open for changes in place)](import-from-a-pipe-is-torn.md)
- [An import missed a journal that it could not see](import-misses-a-journal.md)
- [An import missed a sale that went to the `-wal` while it ran](import-misses-a-sale-in-the-wal.md)
- [An import took a new database in the middle of its first transaction](import-takes-a-first-transaction.md)
- [An import took another program's open transaction](import-takes-uncommitted-pages.md)
- [A longer retention did not stop a pass](longer-retention-comes-too-late.md)
- [A node took a revoked token after a pause or an outage, and a sequencer asked no peer](node-is-late-to-hear-of-a-revocation.md)
- [`drizzle-kit push` dropped the sales that came in the middle of a rebuild](push-drops-sales.md)
- [Python's `import_file` dropped its own process's locks](python-import-drops-locks.md)
- [Python imported a torn file, or another file](python-imports-a-changing-file.md)
- [A replica failed after another program changed its page size](replica-with-other-pages.md)
- [A sale was saved after its token's revocation had returned](request-outlasts-its-revocation.md)
- [A restore on a busy shop committed a mixed state](restore-in-a-turn-corrupts.md)
- [A restore was saved long after its token had been revoked](restore-outlasts-its-token.md)
- [A retired secret went on committing over an open link between nodes](retired-secret-on-an-open-link.md)
- [The shell missed a copy that a trigger had made](shell-misses-a-triggers-copy.md)
- [In a bucket, a sink can write a file again that was moved away (open)](sink-writes-a-moved-file-again.md)
- [A sweep called a segment damaged that a merge had replaced](sweep-calls-a-merged-segment-damaged.md)
- [Threads in one Python transaction got each other's pages](threads-get-other-pages.md)
- [Two rotations at once failed open sales](two-rotations-fail-sales.md)
- [Beside running nodes, `verify` left out saved commits](verify-beside-nodes-leaves-out-commits.md)
- [`verify` never ended beside a busy lane](verify-chases-a-busy-log.md)
- [`verify` demanded an upload that retention had dropped](verify-misses-an-expired-upload.md)
- [A sequencer that handed its lane over took its own fence for a successor's](hand-over-meets-its-own-fence.md)
- [A sequencer that woke from a pause logged damage in a whole bucket](woken-sequencer-logs-damage.md)
- [A sequencer that woke from a pause refused a commit as `damaged`](woken-sequencer-refuses-a-commit-as-damaged.md)
- [A claim that was sent again forgot the new log buckets](second-claim-forgets-the-setting.md)
- [A backup that stalled recovered a consumer whose history had expired](stalled-backup-expires-a-consumer.md)
- [`import` missed the commits in a `-wal` that was beside another path](import-misses-a-wal-elsewhere.md)
- [A rebuild in separate requests dropped sales, unless it used drizzle-kit's names (partly open)](rebuild-under-other-names-drops-sales.md)
- [The shell lost sales after a copy through a view, a reset or a `DROP COLUMN`](shell-misses-a-copy-through-a-view.md)
- [A dry run reported another dry run's changes](dry-run-counts-a-rivals-changes.md)
- [The new guards of copies stopped sound scripts, and a backup blinded one](guards-of-copies-misjudge.md)
- [A notice named a manifest before that of its transfer](notice-names-an-earlier-manifest.md)

## Memory or work without a bound

Whatever a client can make a node hold or compute must be counted, and refused past a limit.

- [Large busy volumes grew a node without end](ages-of-pages-grow-without-end.md)
- [Answers from a larger home passed a node's memory](answers-from-a-larger-home-pass-the-memory.md)
- [A crowd on one row stalled every shop of its node](crowd-on-one-row.md)
- [A young Rust client queues far too much (open)](young-client-queues-too-much.md)
- [A home went through a whole table for rows that it did not keep](home-decodes-a-new-column-in-vain.md)
- [Idle connections used up a node's open files](idle-connections-take-all-files.md)
- [A very large feed spun on volumes whose commits were late](large-feed-spins-on-late-volumes.md)
- [A Python feed gathered a whole large fork in memory](python-feed-gathers-a-fork.md)
- [An open attempt kept commits that nothing counted](attempts-keep-uncounted-commits.md)
- [A proxy's limit on bodies stopped every shop](body-limit-stops-every-shop.md)
- [A burst of commits on one base stopped the lane](burst-on-one-base-stops-the-lane.md)
- [Measuring lag kept every consumer's cursors](census-passes-the-memory.md)
- [The Rust client refused sales on a cold node, and outlived its timeout in an outage](client-sheds-starts-in-an-outage.md)
- [A burst of cold reads took a node past its memory](cold-reads-pass-the-memory.md)
- [Confirming all pages filled the client's memory](confirming-all-pages-fills-the-memory.md)
- [Waiting commits that had scanned a table took a node past its memory](consecutive-reads-pass-the-memory.md)
- [Many consumers filled a backup's memory, and stopped `recover --time`](consumers-make-generations-too-large.md)
- [A node remembered every consumer's volumes for good](defended-cursors-take-memory.md)
- [Damage 26 generations of forks away was called `unavailable`](distant-damage-is-called-unavailable.md)
- [A feed of rows parsed statements with no limit on memory](feed-parses-without-limits.md)
- [A feed walked a whole line of forks again for each fork](feed-walks-a-line-of-forks-again.md)
- [Feeds took memory that no budget counted](feeds-take-uncounted-memory.md)
- [Connections without a token each held a frame of 1 MiB](frames-are-not-counted.md)
- [Stale bytes in free pages kept a node's threads busy for minutes](free-pages-hang-a-feed.md)
- [Idle connections' buffers got a new request cut](idle-buffers-get-a-request-cut.md)
- [Idle connections took a node past its memory](idle-connections-pass-the-memory.md)
- [Idle shops kept their last grant](idle-shops-keep-their-last-grant.md)
- [Indexes of ids could fill the memory for SQL](ids-take-memory.md)
- [`json_patch` and `snippet` ran on after their request had ended](json-patch-outlives-its-request.md)
- [No budget counted a lane's commits, or the threads of SQL](lanes-pass-the-memory.md)
- [A large node refused feeds for which it had memory](large-node-refuses-feeds.md)
- [A row within the limits ended a feed at every try](large-row-cuts-the-feed.md)
- [Late subscribers that stopped reading took a node past its memory](late-feeds-pass-the-memory.md)
- [The list of consumers took gigabytes](list-of-consumers-takes-memory.md)
- [A row with a very long key stopped the Rust client's feeds for good](long-key-stops-the-rust-client.md)
- [A long script took quadratic time](long-script-takes-quadratic-time.md)
- [Reads of volumes that do not exist took memory without bound](missing-volumes-take-memory.md)
- [One picture took the shell to gigabytes](one-picture-takes-the-shell-to-gigabytes.md)
- [SQLite's page cache used up a small node's requests](page-cache-uses-up-a-request.md)
- [One cached page of a large shop took 4 MiB](page-hashes-pass-the-memory.md)
- [A read of a page past the end took up to 32 GiB](page-past-the-end-takes-memory.md)
- [One feed by prefix took a node past its memory](prefix-feed-passes-the-memory.md)
- [Refusals filled the client's thread](refusals-fill-the-clients-thread.md)
- [Lost attempts filled a node's memory](refused-proposals-stay-in-memory.md)
- [A new home made lost results again one page at a time](replay-reads-the-past-page-by-page.md)
- [A restart with many cached volumes passed the memory](restart-recovers-all-volumes-at-once.md)
- [A feed of rows sends gRPC messages over 4 MiB (open)](row-passes-grpcs-usual-limit.md)
- [A run of SQL went on after its client had left](run-outlives-its-client.md)
- [Saves of one cursor took a node past its memory](saves-of-cursors-pass-the-memory.md)
- [Many scans at once take the extension past its `page_cache` (open)](scans-pass-the-page-cache.md)
- [One schema took a node past its memory](schema-multiplies-in-the-catalog.md)
- [Pages beside a connection were outside the budget for SQL](schema-pages-take-memory.md)
- [A small node closed half of its slow, late subscribers](slow-subscribers-are-closed.md)
- [A consumer's snapshots all start at once](snapshots-start-all-at-once.md)
- [A large answer to SQL was cut short](sql-answer-is-cut-short.md)
- [SQL's commits on their way to the bucket passed the memory](sql-commits-pass-the-memory.md)
- [SQL was compiled on the node's own threads without limits](sql-is-judged-without-limits.md)
- [SQL collapsed under overload (fixed)](sql-overload.md)
- [A full node closed a feed whose client read steadily](steady-reader-is-closed.md)
- [A streamed commit kept its messages in memory](streamed-commit-keeps-messages.md)
- [A node aborted when it could not start a thread](thread-limit-aborts-node.md)
- [A stall left a node over its memory (fixed)](threads-after-a-stall.md)
- [The threads of a burst of SQL never ended](threads-of-sql-never-end.md)
- [Two kinds of BEGIN let twice as many wait for one row](two-lines-for-one-row.md)
- [Feeds by prefix were counted too late, or never](volumes-of-prefix-feeds-pass-the-memory.md)
- [Sessions in frames kept their largest answer's buffer](frames-keep-their-buffers.md)
- [`fencepost consumers` could not show a consumer of a million volumes](large-consumers-cannot-be-listed.md)
- [`verify` failed beside many large consumers](verify-fails-beside-large-consumers.md)
- [`BEGIN` got `SQLITE_NOMEM` from a node whose memory was nearly free](waiting-transactions-count-as-memory.md)

## One kind of work that starved another

A shared queue, link or turn goes to whoever asks most, unless each kind of work has its own share.

- [Busy volumes keep their places in a very large feed](busy-volumes-keep-their-places.md)
- [A cold node stalled a contended page](cold-node-stalls-a-contended-page.md)
- [Cold shops stalled a warm shop's sales](cold-shops-stall-warm-ones.md)
- [A full lane held concurrent transactions back at their COMMIT](commit-waits-at-a-full-lanes-gate.md)
- [An insert with a default time waited for a pause in any table](default-time-waits-for-any-id.md)
- [A busy node dropped its new pages, and never recovered](eviction-behind-the-pool.md)
- [A backlog failed sales that the nodes had time for](backlog-fails-its-sales.md)
- [Near tills starved distant ones](near-clients-starve-a-distant-one.md)
- [One shop's overload had its node refuse all shops](one-shop-fills-the-nodes-queue.md)
- [Sales that had begun were refused for want of a connection](open-transactions-find-no-connection.md)
- [An overloaded client saved nothing](overloaded-client-saves-nothing.md)
- [Open transactions committed one by one after a change of sequencer](bans-are-read-in-the-turn.md)
- [`BEGIN IMMEDIATE` can end in `SQLITE_BUSY` over HTTP (no fix)](begin-immediate-can-be-busy.md)
- [A bulk delete was repeated whole for one failed key](bulk-delete-repeats-every-key.md)
- [Retention never ended beside 6,000 consumers](busy-consumers-stop-retention.md)
- [A replica stopped updating, and said nothing](busy-replica-goes-stale.md)
- [A cold node under load multiplied its own work](cold-node-multiplies-its-work.md)
- [Cold nodes filled the sequencer's link with the same commits](cold-nodes-fill-the-sequencers-link.md)
- [A query of a cold shop's past never answered](cold-past-never-answers.md)
- [A crowd that reaches only the bucket waits long for it, and reads it much (open)](crowd-waits-at-the-inbox.md)
- [A failed write took room on disk that was not counted](failed-disk-write-took-uncounted-room.md)
- [Four distant tills stopped a contended page (fixed)](far-tills-stop-a-page.md)
- [A shop's first sale with an id read old commits' pages, and stopped its other sales](first-id-reads-old-pages.md)
- [A nearly full link kept a partition's backlog long after it (partly open)](full-link-keeps-a-backlog.md)
- [The wait for a fresh head used up a turn](head-uses-up-a-turn.md)
- [A hub waited for a dead sequencer to read 400 rings](heir-waits-behind-a-crowd.md)
- [A hot shop whose tills wait for saved commits sells once in a round trip (open)](hot-shop-sells-once-in-a-round-trip.md)
- [A hot shop stayed on two starved nodes, and went to and fro between them](hot-shop-stays-on-starved-nodes.md)
- [An import gave up at the first refusal](import-gives-up-at-once.md)
- [Workers lost their volumes on over seven nodes that reach nobody (partly open)](isolated-nodes-outlast-a-lease.md)
- [Lanes stayed on starved hubs when most lanes were on those](lanes-stay-on-starved-hubs.md)
- [A client's large reads timed each other out](large-reads-time-each-other-out.md)
- [A lone node saved only 36 cursors a second in a shard](lone-node-saves-two-at-a-time.md)
- [A lone node that started skimmed each quiet lane twice](lone-node-skims-each-lane-twice.md)
- [A plain commit never got through a long queue for turns](plain-commit-starves-in-a-queue.md)
- [Tills that paused on their own rows stalled tills on other rows](question-locks-all-rows.md)
- [Saves, starts of feeds and listings stopped all sales](questions-stop-sales.md)
- [A busy shop stayed down after a short outage](queue-keeps-the-gate-shut.md)
- [A reader waited for writers after a lost race](reader-waits-after-a-lost-race.md)
- [Readers filled the queue for turns](readers-fill-the-queue.md)
- [Readers and leaked streams shut out writers and other volumes](readers-shut-out-writers.md)
- [Transactions that had begun were refused halfway](refused-halfway.md)
- [A long restore outlasted its turn](restore-outlasts-its-turn.md)
- [A restore never got in on a busy shop](restore-starves.md)
- [Runaway readers keep their volume's places](runaway-readers.md)
- [Sales could wait for threads of low priority](sales-wait-for-lowered-threads.md)
- [Thousands of saves made a node refuse sales](saves-crowd-out-the-log.md)
- [A script after a read could not wait for its turn](script-cannot-wait-for-its-turn.md)
- [Collapses when CPU is short (fixed for HTTP; the others were not reproduced)](short-of-cpu.md)
- [Short reads waited for minutes behind a report](short-reads-wait-behind-a-report.md)
- [Short SQL failed on every shop of a small node](short-sql-fails-on-a-crowded-node.md)
- [A slow load served none of the misses that waited for it](slow-loads-served-no-miss.md)
- [A small or full home refused what another node would have served](small-or-full-home-refuses.md)
- [One stall at the ordinary peak (not reproduced)](stall-at-the-peak.md)
- [Thousands of feeds that started together stopped sales](starts-of-feeds-stop-sales.md)
- [A restore through a slow node stopped its shop for 120 s](stuck-restore-stops-a-shop.md)
- [A long listing never ended while the bucket throttled](throttled-listing-never-ends.md)
- [A plain commit broke into a turn after 3 s](turn-passed-after-3s.md)
- [Turns that a statement did not need held up writers](turns-that-were-not-needed.md)
- [Waits for a core spread the work over more threads](waits-for-a-core-spread-the-work.md)
- [A worker kept all shops while any large commit was open](worker-keeps-all-shops.md)
- [Subscribers that catch up make sales fail](catching-up-fails-sales.md)
- [A crowd of sales with old ids held up a cold writer](old-ids-hold-up-a-cold-writer.md)
- [A crowd on one row shuts out the sales of other rows (open)](crowd-shuts-out-other-rows.md)
- [A slow shop went on refusing its tills after a crowd had left (partly open)](refusals-outlast-the-crowd.md)
- [Seven stalls that were each seen once (not reproduced)](seven-stalls-seen-once.md)
- [Thin hubs lost their added lanes, and filled again (partly open)](thin-hubs-lose-their-lanes.md)
- [Lost listings stalled all background reads of a node](lost-listings-stall-background-reads.md)
- [Small reads of feeds queued behind large ones](small-reads-queue-behind-large.md)
- [Lost listings stalled all background reads of a node](lost-listings-stall-background-reads.md)
- [One token could keep all reports out of a node](one-token-blocks-all-reports.md)
- [`CREATE TABLE IF NOT EXISTS` inside a sale stopped the shop for 8 s](idle-change-of-schema-deadlocks-the-shop.md)
- [Prompt clients of an ordinary application failed more often than on a serial shop](prompt-clients-fail-in-a-busy-shop.md)
- [One transaction of slow queries stopped the shop for as long as it liked](slow-queries-keep-the-gate.md)
- [`revert` read a large table while it held the write lock](revert-reads-a-large-table-under-the-lock.md)
- [A replay waited for its own lost transaction](driver-waits-for-its-own-lost-transaction.md)
- [A pause in a new kind of transaction stopped the whole shop](pause-at-the-gate-stops-the-shop.md)
- [A till that waited for a paused one could stop the whole shop](waiter-keeps-the-gate.md)
- [A far node's transaction expired on its leases](far-node-pays-for-each-lease.md)
- [A quick sale failed in a clean stop](queued-sale-fails-in-a-clean-stop.md)
- [A hand-over to a slow reader never ended](hand-over-to-a-slow-reader-never-ends.md)
- [Moved shards waited for their receiver's tills](moved-shards-wait-for-their-receiver.md)

## Slow taken for dead, or dead for slow

A timeout should measure the lack of progress, and another path must be tried while the first is silent.

- [The DB-API driver could not settle a `COMMIT` while its node stayed frozen](driver-waits-for-a-frozen-holder.md)
- [Backlogs passed a thin edge's window, and grew without end](backlog-floods-a-thin-edge.md)
- [A bulk load stayed on one lane](bulk-load-stays-on-one-lane.md)
- [A choked link passed for a lost store](choked-link-passes-for-a-lost-store.md)
- [A sale in a cold shop was refused as too long](cold-sale-called-too-long.md)
- [A command that started while its nodes restarted gave up at once](command-gives-up-while-nodes-restart.md)
- [A crowd of edges crawled through the inbox](crowd-crawls-through-the-inbox.md)
- [An edge that reached the hubs refused all SQL as cut off](edge-behind-nat-is-cut-off.md)
- [A node that failed as a turn started gave an I/O error](failure-as-a-turn-starts.md)
- [A feed was silent while it waited for pages](feed-is-silent-while-it-loads.md)
- [A running feed waited for each frozen spare in turn](feed-waits-for-each-frozen-spare.md)
- [A node that had just been fenced took its lane back at once](fenced-node-takes-its-lane-back.md)
- [A session's Finish was answered after 14 s](finish-outlives-its-time.md)
- [One frozen node failed most shops of a migration](frozen-node-fails-migration.md)
- [A frozen relay held its followers' feeds for 30 s after a rise in latency](frozen-relay-after-slower-link.md)
- [Sales on healthy nodes wait for seconds in a partition (open)](healthy-nodes-wait-in-a-partition.md)
- [Python's large commits never got through a slow link](large-commit-on-a-slow-link.md)
- [A large grant silenced a link](large-grant-silences-a-link.md)
- [A large row never crossed a slow link to a hook](large-row-never-crosses-a-slow-link.md)
- [A home that was also the sequencer, and lost only the bucket, stopped its shop for 8.6 s](home-without-bucket-waits-for-a-ban.md)
- [A frozen home stopped its shop for 3 s](frozen-holder-is-awaited-twice.md)
- [A lane went on refusing sales because its nodes were late](late-nodes-keep-a-lane-rationing.md)
- [A lost zone's clients failed, and then slowed the hot volumes](lost-zone-on-400-nodes.md)
- [A lost zone takes a lane's watchers with it](lost-zone-takes-the-watchers.md)
- [A home or a reader without its bucket stopped work on healthy nodes](node-without-bucket-holds-up-others.md)
- [`/readyz` passed on an old probe while the bucket hung](old-probe-keeps-a-node-ready.md)
- [A subscriber that paused for a minute got a false `unavailable`](paused-subscriber-is-dropped.md)
- [The planner made faults last longer](planner-prolongs-a-fault.md)
- [Lanes refused sales on starved hubs, beside idle ones](lanes-stay-on-starved-hubs.md)
- [With few hubs, a lane stayed on a starved one beside idle ones (partly open)](lanes-stay-on-few-starved-hubs.md)
- [The stand-in's puts seemed far slower than it was set to be](put-times-count-paced-segments.md)
- [Python's streams never left a frozen node behind a proxy](python-hangs-behind-a-proxy.md)
- [Python's second try on a slow link could fail like its first](python-keeps-a-clogged-connection.md)
- [Python's transfers never passed a slow link](python-pings-wait-behind-data.md)
- [One large read never crossed a thin link](read-never-crosses-a-thin-link.md)
- [A Rust feed never passed a large commit on a slow link](rust-feed-takes-a-slow-link-for-silence.md)
- [`fencepost sql` never passed a node that was off, and waited out no refusal](shell-neither-fails-over-nor-waits.md)
- [A sink sent a web hook the same request for ever](sink-repeats-one-request.md)
- [A sink never got past a large file on a modest link](sink-slow-download.md)
- [A slow bucket made large reads go one at a time](slow-bucket-passes-for-a-narrow-link.md)
- [A node no longer replaced one slow connection to the bucket](slow-connection-is-never-replaced.md)
- [A node behind others in a slow inbox deposed a live sequencer](slow-inbox-deposes.md)
- [No backup, recovery or sink's file got through a slow link](slow-link-to-the-bucket-stores-nothing.md)
- [A sink's worker with a slow bucket never finished a large commit](slow-sink-worker-starts-over.md)
- [A slow start flooded a thin link, and the lane never settled](slow-start-floods-a-thin-link.md)
- [A node that could not be dialled became a standby](standby-that-cannot-be-dialled.md)
- [A weak hub kept its lane while the other lanes' round trips were late](weak-hub-among-late-round-trips.md)
- [Live workers lost their volumes when their heartbeats went through several nodes](workers-starve.md)
- [Behind a load balancer, a frozen node cost the driver 12 s](driver-waits-for-a-frozen-pod.md)
- [A backup that follows exited after a lost answer at its start](following-backup-exits-at-its-start.md)

## Trust in a clock

Clocks jump, stop and differ, so no answer and no deletion should rest on one machine's time.

- [A bucket whose clock was set back counted as put back](bucket-clock-stops-consumers.md)
- [A node whose clock was ahead took an id for new](clock-ahead-takes-an-id-for-new.md)
- [A wrong clock made retention drop fresh history](clocks-drop-history.md)
- [A fast clock on the operator's machine dropped revocations](fast-clock-drops-revocations.md)
- [One wrong clock dated a volume's later commits in the future](future-date-sticks.md)
- [The state at a past time changed in a takeover](past-time-changes-in-a-takeover.md)
- [A read as of a past time changed its answer](past-time-changes.md)
- [A node that was paused called a short script too slow](paused-node-blames-the-request.md)
- [Retention came a minute late in half of all runs](retention-comes-a-minute-late.md)
- [A wrong clock on the operator's machine delayed a retirement, or cut an overlap](retirement-by-a-wrong-clock.md)
- [A role's credentials stayed expired after the machine had slept](role-expires-in-sleep.md)
- [A slow clock and erasing dropped another shop's history](slow-clock-shortens-a-longer-period.md)
- [A sequencer whose clocks stood still gives an old head](stopped-clock-gives-an-old-head.md)
- [On a lone node, a writer that takes turns is half as fast (a cost)](lone-node-halves-turns.md)
- [A time was told without a place, and committed after a later one](time-is-told-without-a-place.md)
- [A time that a serial transaction had read was saved after a later one](time-of-a-serial-reader-goes-back.md)
- [Retention dropped fresh history when two clocks jumped together (partly open)](two-clocks-jump-together.md)
- [A wrong clock held up erasing](wrong-clock-holds-up-erasing.md)
- [A total at a time still to come was of no one moment](total-at-a-time-to-come.md)
- [A dead till stopped the clock for other transactions](dead-till-stops-the-clock.md)
- [Times from before a transaction's first write were saved out of order](times-from-before-the-first-write.md)
- [SQL's times went back when a node with a slower clock took over (partly open)](times-go-back-with-the-primary.md)

## A cursor that did not match what was handled

A cursor may move only past whole commits that were handled, and must then not move back.

- [A snapshot that was cut short moved the HTTP cursor past itself](aborted-snapshot-moves-the-cursor.md)
- [The sink and `follow` gave rows twice after a trouble](commands-repeat-parts-after-a-trouble.md)
- [One volume's commit came between the parts of another's](commit-between-the-parts-of-another.md)
- [`follow --exec` did not wait for its command without a consumer](exec-is-not-waited-for.md)
- [A new consumer whose first feed failed stayed, and held history (partly open)](failed-first-feed-leaves-its-consumer.md)
- [`follow --consumer` did not save when its feed failed](follow-does-not-save-on-failure.md)
- [A reader of `follow` counted a large commit's first rows twice](follow-numbers-no-parts.md)
- [A program behind `follow --consumer` missed commits after a crash](follow-pipe-loses-commits.md)
- [A handler of `follow --exec` got half a commit, or half a line](handler-gets-half-a-batch.md)
- [A worker with none of the named volumes exited when its node failed](idle-worker-could-not-resume.md)
- [A consumer's lag left out a shop that came and went](lag-leaves-out-a-deleted-shop.md)
- [A stopped consumer's lag left out the shops that opened meanwhile](lag-leaves-out-a-new-shop.md)
- [A new shop's commits expired under a stopped consumer](new-shop-expires-under-a-stopped-consumer.md)
- [After a reconnection, other volumes came between the parts of a commit](other-volumes-inside-a-commit.md)
- [Clients remembered the parts of a commit after its volume's trouble](parts-outlive-a-trouble.md)
- [A Python worker did not notice that a skip had moved its snapshot](python-worker-misses-a-moved-snapshot.md)
- [A save that was refused as expired moved its cursors](refused-save-moves-cursors.md)
- [Short readers that may not write kept a replica behind for good](replica-behind-read-only-readers.md)
- [A sink that was started again without `--snapshot` lost the rest of its snapshot](restart-without-snapshot-loses-rows.md)
- [After a signal, a Python feed skipped commits](signal-makes-a-feed-skip.md)
- [A table that was added to a sink lacked its older rows](sink-adds-a-table-without-its-rows.md)
- [A sink ended with exit code 0 when its only volume was deleted](sink-ends-without-a-word.md)
- [The fixes of the sink to Kafka and hooks broke five things](sink-fixes-broke-five-things.md)
- [`sink --once` exited with 0 when it was stopped half way](sink-once-stopped.md)
- [A new sink was stuck on expired commits that a node still had in its window](sink-stuck-on-an-expired-upload.md)
- [A snapshot's rows passed for repeats](snapshot-passes-for-a-repeat.md)
- [A stopped consumer was missing from the metrics](stopped-consumer-is-missing-from-the-metrics.md)
- [The sink to Kafka and hooks had bugs that the sink to files had lost](stream-sink-has-its-own-loop.md)
- [Two sinks under one consumer's name take rows from each other (open)](two-sinks-share-a-consumer.md)
- [A Python worker's import became the tail of a snapshot after a failover](worker-import-turns-into-snapshot.md)
- [A worker got commits again that it had marked](worker-repeats-handled-commits.md)
- [A Python worker waited for a commit that another had finished](worker-waits-for-a-finished-commit.md)
- [Workers voided each other's snapshots](workers-void-each-others-snapshots.md)
- [A worker that woke from a pause died of `expired`](woken-worker-dies-of-expired.md)

## Rows that changed on their way out

SQLite allows more names, types and schema changes than any other format, so compare the output with the database itself.

- [A sale counted twice after `--table` was changed](changed-tables-renumber-a-commit.md)
- [`COMMIT` and `CREATE VIRTUAL TABLE` reported an affected row](commit-reports-an-affected-row.md)
- [A snapshot without rows left old rows in a copy](empty-snapshot-leaves-rows.md)
- [`sql --json` dropped columns of a repeated name](json-drops-a-column.md)
- [The manual promised an update for `REPLACE`](manual-misstates-replace.md)
- [A table that was renamed into a feed's filter gave rows that looked like sales](renamed-table-has-no-origin.md)
- [The example revived a deleted shop, and ordered twice after a `REPLACE`](replenish-example.md)
- [A sale passed for a migration](sale-passes-for-a-migration.md)
- [A column that was cut from a statement comes back unseen](shortened-statement-spoils-a-copy.md)
- [A column named `""` broke the manual's query](sink-column-without-a-name.md)
- [A wider column rounded the integers of older files](sink-rounds-old-integers.md)
- [A compacted topic kept a replaced sink's old row for good](compacted-topic-keeps-an-old-row.md)
- [Readers dropped rows after a topic gained partitions](added-partitions-move-a-shop.md)
- [The sink gave each spelling of a table its own folder](sink-splits-a-table.md)
- [The sink's totals left fractions and numeric text out](sink-sums-miss-fractions.md)
- [The sink wrote whole columns of nulls](sink-writes-a-column-of-nulls.md)
- [A feed of rows called sound schemas malformed](sound-schema-called-malformed.md)
- [A statement's statistics were 0](sql-statistics-are-zero.md)
- [A key's collation that changed, or was replaced, lost rows in the feed](unknown-order-loses-rows.md)
- [An update from -0.0 to 0.0 gave no row](zero-changes-sign.md)
- [Two of Django's expressions gave other values](django-expressions-differ.md)
- [A sink added a table of SQLite's own without its rows](sink-adds-sqlites-table-without-its-rows.md)
- [Django's `StdDev` of counts was refused](django-refuses-a-spread-of-counts.md)

## Input and surroundings that nobody had tried

Real names, scripts, stores and folders are odder than a test's, and each must work or get an error that names the cause.

- [`transact` took an async function, and saved nothing](async-transaction-saves-nothing.md)
- [A backup deleted a cluster that lay under its target](backup-sweeps-foreign-objects.md)
- [A blank after a comma dropped a table's rows](blank-after-a-comma-drops-a-table.md)
- [A bulk delete's reply aborted a node](bulk-delete-reply-aborts-node.md)
- [A commit that needed over 11 s on its link never succeeded](commit-times-out-on-a-slow-link.md)
- [`fencepost.connect` dropped a keyword, or opened no volume](connect-opens-no-volume.md)
- [A sink or a replica stopped when its log could not be written](copies-stop-when-they-cannot-print.md)
- [A daemon could not open any volume](daemon-child-opens-no-volume.md)
- [`fencepost dev` passed another node's settings on](dev-inherits-no-lanes.md)
- [`migrate` ran other tools' down migrations, and V10 before V2](down-migrations-are-run.md)
- [`migrate --prefix ""` changed every volume](empty-prefix-migrates-every-volume.md)
- [An empty or false variable counted as given](empty-variable-counts-as-given.md)
- [The Rust client gave `unavailable` for a token that had ended](ended-token-called-unavailable.md)
- [`token --retire --subject` ended everybody's overlap](ending-tokens-ignores-a-subject.md)
- [An erased customer stayed in the bucket](erased-customer-stays-in-bucket.md)
- [`migrate` ran `V1_2` before `V1.1`](flyway-separators-sort-apart.md)
- [A folder's marker aborted every node](folder-marker-aborts-nodes.md)
- [`fork --json` printed plain errors](fork-prints-plain-errors-with-json.md)
- [A hot shop with tills of both kinds fell behind](hot-shop-with-mixed-tills-falls-behind.md)
- [After an outage, an idle node left a lane to a busy one](idle-node-leaves-a-lane-to-a-busy-one.md)
- [An import whose end never arrived was left with an unknown outcome](import-in-doubt-is-not-sent-again.md)
- [An import missed the `-wal` that a dead program had left beside another path](import-misses-a-dead-programs-wal.md)
- [An index on the record of migrations lacked a row](index-on-the-record.md)
- [A sink did not name the row at which a broker hung up](kafka-hang-up-names-no-row.md)
- [The manual's way to migrate from Python hid every error](libsql-executescript-drops-errors.md)
- [Turso's Python driver could not read a text with U+2028](line-separator-fails-turso-python.md)
- [A log that could not be written ended or froze nodes](log-aborts-node.md)
- [`Content-MD5` was outside the signature](md5-header-is-not-signed.md)
- [The new guards of `migrate` had gaps, and two broke sound scripts](migrate-guards-had-gaps.md)
- [`migrate` ran a migration's way down](migrate-runs-the-way-down.md)
- [`migrate` passed over subfolders, and said that a shop was current](migrate-skips-subfolders.md)
- [`migrate` turned foreign keys on where SQLite does not](migrate-turns-foreign-keys-on.md)
- [A script could drop the record of migrations](migration-drops-its-own-record.md)
- [A mistake in a later index stranded large shops](misspelt-index-strands-a-shop.md)
- [A mistyped volume claimed a replica's file](mistyped-replica-claims-the-file.md)
- [`Mode=ro` opened a volume for writing](mode-in-capitals.md)
- [A month was taken for a minute](month-is-taken-for-a-minute.md)
- [A policy that lists keys failed a finished recovery](narrow-policy-fails-a-recovery.md)
- [A node deleted a user's folder named `blocks`](node-deletes-blocks.md)
- [A node waited for ever on a store's bad certificate](node-waits-on-a-store-certificate.md)
- [A revoked token went on committing through a node that had lost the bucket](node-without-the-bucket-hears-of-no-revocation.md)
- [A transaction with a note could not bring a deleted volume back](note-refused-on-a-deleted-volume.md)
- [In a busy shop, a note hid the error that had rolled its sale back](note-hides-the-error-of-its-sale.md)
- [One thread could not write to one name in two clusters](one-name-in-two-clusters.md)
- [An outage was reported as "no such table"](outage-called-no-such-table.md)
- [A query of the past left out shops that had closed since](past-query-leaves-out-closed-shops.md)
- [`PRAGMA foreign_keys` before `BEGIN` made most sales conflict](pragma-before-begin-conflicts.md)
- [A prefix with a star matched nothing, silently](prefix-with-a-star-matches-nothing.md)
- [A program's variable broke the extension's load](program-variable-breaks-the-load.md)
- [A proxy's limit on bodies stopped merges and retention](proxy-limit-stops-merges.md)
- [Python's import failed without `dd` on the path](python-import-needs-dd-on-the-path.md)
- [The Python package misread some names, and let a `DROP TABLE` delete other tables' rows](python-misreads-a-name.md)
- [A restore to a deletion made an empty volume](restore-of-a-deletion.md)
- [The sink ignored a web hook's `Retry-After`](hook-ignores-retry-after.md)
- [The Kafka sink had only Zstandard](kafka-sink-has-one-codec.md)
- [After an idle connection, the Kafka sink advised skipping a sound row](idle-connection-blames-a-row.md)
- [Without a login, the Kafka sink waited for ever](kafka-sink-lacks-a-login.md)
- [The shell sent requests that a node now refuses](shell-leaves-a-write-open-after-a-commit.md)
- [A sink gave wrong advice, or none, to get past a hook](sink-gives-no-way-in.md)
- [A target that was moved to a folder could not start](sink-trial-in-a-moved-target.md)
- [`skip --sink` printed a web hook's password](skip-prints-a-password.md)
- [`migrate` failed or stalled on sound scripts](sound-scripts-fail.md)
- [A missing semicolon made `migrate` drop a statement](statement-after-begin-is-dropped.md)
- [The status counted deleted volumes](status-counts-deleted-volumes.md)
- [A private authority, and a store that checks only MD5, were dead ends](store-settings-were-dead-ends.md)
- [A table with the name of a pragma's function stopped feeds, or aborted nodes](table-hides-a-pragma.md)
- [A table named `price_changes` stopped every rerun](table-name-stops-reruns.md)
- [A till's transaction of over 32 MiB was forbidden](till-cannot-commit-a-large-transaction.md)
- [The total of a misspelt column was 0](total-of-a-misspelt-column-is-0.md)
- [Two refusals pointed the wrong way](two-refusals-point-the-wrong-way.md)
- [An upgrade missed a running node, and waited for one that was gone](upgrade-counts-nodes-by-address.md)
- [A clone of a disk hid a running node from `erase` and `upgrade`](clone-hides-a-running-node.md)
- [A volume's URI was taken for a local file's name](uri-taken-for-a-file.md)
- [A `VACUUM` that lost its turn gave `SQLITE_BUSY`](vacuum-shortens-its-code.md)
- [Some words were cut where SQLite does not cut them](words-cut-unlike-sqlite.md)
- [With a wrong region a node waited for ever](wrong-region-waits.md)
- [With the bucket's name in its endpoint a node waited for ever](endpoint-with-the-buckets-name.md)
- [A bucket that caps a key's versions stopped cursors, and then sales](versioned-bucket-runs-out.md)
- [The status showed nobody waiting in a stopped shop](status-shows-nobody-waiting.md)
- [Healthy tills counted as errors](healthy-tills-count-as-errors.md)
- [An empty `FENCEPOST_ERASE_LSN` erased up to the head](empty-variable-erases-all-history.md)
- [A proxy that could not pass a call on was taken for an outage](proxy-passes-for-an-outage.md)
- [Workers that appended to one file joined their lines](workers-join-their-lines.md)
- [With an observer, a change of rowids called the database malformed](observer-reads-an-inner-page.md)
- [`log-buckets --gone` passed over a running node](gone-skips-a-running-node.md)
- [`log-buckets` advised destroying the only copies of a log](advice-to-destroy-the-only-log.md)
- [One bucket passed for two log buckets](one-log-bucket-under-two-endpoints.md)
- [A node took the wrong server for a wiped log bucket](wrong-endpoint-taken-for-a-wipe.md)
- [`revert` changed later sales, and `--then` gave partial totals](revert-changes-later-sales.md)
- [`revert` wrote to a table that had taken another's name, and passed over a change of an R-tree](revert-misses-a-rename-and-an-r-tree.md)
- [`revert` deleted a later sale, and put rows back under strangers](revert-deletes-a-sale-by-an-untyped-key.md)
- [A node could panic as it stopped](panic-as-a-node-stops.md)
- [`erase` failed in the chart's pods](chart-has-no-tmp.md)
- [Sales got `OUTCOME_UNKNOWN` just after a node had restarted](closed-line-passes-for-open.md)
- [A comment swallowed the rest of a script with CR line ends](comment-swallows-lines-that-end-in-cr.md)
- [`executemany` got 413 from nginx](driver-passes-a-proxys-limit.md)
- [An empty `--table` took every table](empty-table-option-takes-all.md)
- [An empty variable made a dry salvage real, or changed every shop's transactions](empty-variable-makes-a-dry-run-real.md)
- [A hook without its scheme was taken for a folder](hook-without-a-scheme-is-a-folder.md)
- [A feed with an empty table name sent every table](python-takes-an-empty-table-name.md)
- [Three slips in setting up log buckets went unnamed](slips-in-setting-up-log-buckets.md)
- [Behind a gateway for SQL alone, the driver no longer failed over](driver-needs-a-route-that-a-gateway-lacks.md)
- [`--report-time` failed a request that also wrote](report-that-writes-fails.md)

## A check that let things pass

A guard must refuse when it cannot tell, and keep checking after the start.

- [A token that had ended still worked](expired-token-still-commits.md)
- [A failed request passed the trial at start](failure-passes-the-trial.md)
- [A leaked token could not be stopped](leaked-token.md)
- [A loopback node stayed open after the first token](loopback-stays-open.md)
- [Guards of SQL over HTTP failed open](sql-guards-fail-open.md)
- [`status` did not name a damaged shard](status-hides-a-damaged-shard.md)
- [A store that ignored checksums, or later conditions, went unnoticed](store-breaks-its-rules-unnoticed.md)
- [`FENCEPOST_TOKEN_ALL=false` issued a token for every volume](token-all-false.md)
- [`verify` missed an upload that was cut short](verify-misses-a-short-upload.md)
- [`log-buckets` called three buckets whole while every lane was damaged](log-buckets-whole-while-damaged.md)
- [`log-buckets` exited with 0 while no bucket could be spared](log-buckets-succeeds-too-soon.md)
- [`erase` passed over an index that a trigger on `UPDATE` fills](erase-skips-an-index-that-updates-fill.md)
- [A log bucket that took no puts was called whole](log-bucket-without-puts-is-called-whole.md)
- [Revoking a misspelt subject succeeded, and revoked nothing](misspelt-subject-revokes-nothing.md)
- [A region's token passed for the whole chain's](regions-token-passes-for-the-chains.md)
- [A till's token ended another client's transaction](tills-token-ends-a-transaction.md)
- [`erase` succeeded, and the customer stayed in the shop](erase-guesses-at-a-vacuum.md)
- [`erase` kept a customer's number as a divider, and her words as delete marks](erase-keeps-a-divider-or-a-delete-mark.md)
- [`erase` missed suspended versioning on MinIO](erase-misses-suspended-versioning.md)
- [`erase` refused a large shop after the manual's `VACUUM`](erase-refuses-a-tills-vacuum.md)
- [The `VACUUM` of `erase` pointed a search at other customers](erase-renumbers-rows-under-an-index.md)
- [A dry run's total left a shop out](dry-runs-total-leaves-out-a-shop.md)

## A test that was wrong

A failing test is a bug in the product until the test itself is shown to be at fault.

- [The outside check took a replica's first, empty state for a wrong one](check-reads-a-replica-before-its-first-copy.md)
- [A test of floods failed on a loaded machine](flood-test-misses-pings.md)
- [Load tests that were ignored or loosened (partly open)](load-tests-that-miss.md)
- [The test of upgrades failed when its own tills stood still](paused-tills-fail-the-upgrade-test.md)
- [The test of a closed pipe failed now and then](closed-pipe-test-races-bash.md)
- [A test counted the memory of the tests beside it](test-counts-other-tests-memory.md)
- [The test of a lost lock raced the transaction's time limit](test-of-a-lost-lock-races-its-time-limit.md)
