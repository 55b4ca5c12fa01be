# Bugs, by cause

Each note has one bug: how it showed, its cause, its fix and its test. A note describes the code when it was written.
The manual lists the bugs that are [still open](../../docs/known-issues.md).

## Acting on a commit that was not saved

Whatever a program is shown, even a count or an error, it may act on. So it must be saved first, unless the program can be told of its loss.

- [Python's `autocommit=False` ended with a lost commit (partly open)](autocommit-off-ends-with-a-lost-commit.md)
- [A `with` block saved only its second half](block-saves-its-second-half.md)
- [A constraint error rested on a lost commit, and the program never heard](constraint-error-on-a-lost-commit.md)
- [A write's count of 0 rested on a lost commit](count-of-zero-on-a-lost-commit.md)
- [Django dropped the news that a transaction's reads were lost](django-drops-a-failed-rollback.md)
- [The error that Django got for lost reads was its own cause](django-error-was-its-own-cause.md)
- [Rows of a lost commit stayed readable](lost-rows-stay-readable.md)
- [An open cursor hid that a transaction's reads were lost](open-cursor-hides-a-lost-commit.md)
- [`.get()` on `INSERT ... RETURNING` gave a receipt for a lost sale](returning-gives-a-receipt-for-a-lost-sale.md)
- [A savepoint emptied a volume after a failed first commit](savepoint-after-a-failed-first-commit.md)
- [Two answers still rested on unsaved commits](trigger-hides-a-write-that-changes-nothing.md)

## An unknown outcome taken for a known one

A missing answer says nothing about a commit, and a refusal speaks only for the sending that it answers.

- [A sale that never began was given another commit's id](start-gets-another-commits-doubt.md)
- [A COMMIT that was sent twice was told to run again](commit-sent-twice-called-unsaved.md)
- [A dead connection to a healthy home left outcomes unknown](dead-connection-to-home.md)
- [A failed print changed a command's outcome](failed-print-changes-the-outcome.md)
- [A full temporary disk made a saved commit look failed](full-temporary-disk-hides-a-commit.md)
- [A gateway's error was taken for a node's refusal](gateway-error-called-failed.md)
- [An id applied twice when another commit had a lost one's bytes](id-applies-twice-on-a-twin-state.md)
- [A lost sale's resend was told that it was saved](resend-called-saved-on-a-twin-state.md)
- [An id sent again with a later base was `invalid`, against the manual](id-with-a-later-base.md)
- [An import that was sent again replaced other commits](import-retry-wipes-commits.md)
- [An id that has lapsed applies again](lapsed-id.md)
- [A replay that ran out of time gave `ALREADY_SAVED`](late-replay-called-a-resend.md)
- [A proxy's error made a node run a sale again](proxy-error-applies-a-sale-twice.md)
- [Python's `settle()` failed once its client was closed](python-settle-after-close.md)
- [A refused skip or removal took effect later](refused-consumer-change.md)
- [A refused resend was taken for a verdict on the first sending](resend-hides-a-saved-commit.md)
- [A saved `COMMIT` was called expired by a node without the bucket](resent-commit-expires-without-the-bucket.md)
- [A resent `COMMIT` was called unsaved while the first still ran (open, in part)](resent-commit-outruns-the-first.md)
- [A restore without an id applied each time that it was sent](restore-without-an-id-applies-twice.md)
- [A block that was saved was called rolled back](saved-block-is-called-rolled-back.md)
- [A sale that was rolled back to its savepoint used up its id](savepoint-uses-up-an-id.md)
- [A script ran twice under two forms of its name](script-runs-again-under-another-name.md)
- [A cancelled transaction could commit if its node stalled before the ban](recall-forgotten-before-the-ban.md)

## State that outlived its snapshot

SQLite keeps cursors, schemas and pages between statements, and each must be dropped when the volume moves on.

- [A cached statement kept a schema across a deletion](cached-statement-keeps-a-schema.md)
- [A pooled connection kept an earlier database's format](connection-keeps-an-old-format.md)
- [A temporary table and a backup went past the guard against stale reads](copies-escape-the-guard.md)
- [A cursor that outlived its transaction lost updates](cursor-outlives-its-transaction.md)
- [A cursor that was used again raised another statement's error](cursor-raises-an-earlier-error.md)
- [Two ways in which a cursor still kept a connection in the past](cursors-that-still-kept-a-snapshot.md)
- [Exclusive locking mode kept an attached volume stale](exclusive-mode-inside-a-read.md)
- [FTS5 kept what it knew of an earlier state](fts5-keeps-an-old-state.md)
- [After an import in another text encoding, open connections fail](import-in-another-encoding-stops-connections.md)
- [`fencepost_lsn()` after VACUUM gave another writer's LSN](lsn-after-vacuum.md)
- [A rolled-back transaction's note went with the next commit](note-outlives-a-rollback.md)
- [A block wrote from rows that were older than it](old-rows-fetched-in-a-block.md)
- [An open blob kept a whole connection in the past](open-blob-keeps-a-snapshot.md)
- [With `autocommit=False`, an open cursor kept the next transaction in the past](open-cursor-ages-the-next-transaction.md)
- [A pending `defer_foreign_keys` was lost](pending-deferral-is-lost.md)
- [A read after an empty commit made a missing volume](reader-after-empty-commit-makes-a-volume.md)
- [A statement that ran again saved wrong data](rerun-saves-wrong-data.md)
- [A connection kept its schema across a deletion](schema-outlives-a-deletion.md)
- [`serialize` gave pages of zeros](serialize-gives-zeros.md)
- [Old pages past a database's end hid updates from the feed](stale-pages-hide-updates.md)
- [A write rested on a stale read of an attached volume](stale-read-of-an-attached-volume.md)
- [`total_changes()` counted other clients' rows](total-changes-counts-other-clients.md)
- [An unfinished cursor kept a whole connection in the past](unfinished-cursor-keeps-a-snapshot.md)
- [A volume that was attached to itself lost updates](volume-attached-to-itself.md)

## A transaction that ended elsewhere than its program thought

Drivers begin and end transactions by rules of their own, so test with the real driver, and fail in the middle.

- [Python's `autocommit` mode was guessed wrongly](autocommit-mode-was-guessed.md)
- [A backup into a busy volume resolved, and copied nothing](backup-copies-nothing.md)
- [A backup into an empty volume could fail inside a savepoint](backup-in-a-savepoint-of-an-empty-volume.md)
- [Another thread's `with` block was not saved](block-of-another-thread-is-not-saved.md)
- [A block stayed open after its commit had failed](block-stays-open-after-a-failed-commit.md)
- [Another thread's `commit()` saves half of a block, as on a file](commit-of-another-thread-saves-half-a-block.md)
- [The guard broke sound programs](connect-breaks-sound-programs.md)
- [A node that was cut off refused a statement, and the rest was saved](cut-off-node-leaves-a-transaction-open.md)
- [Before SQLite 3.39, a volume and a file could commit apart](half-a-commit-in-old-sqlite.md)
- [A signal left a connection holding the turn](interrupted-block-keeps-the-turn.md)
- [A large savepoint escaped the guard for `autocommit=False`](large-savepoint-escapes-the-guard.md)
- [Python's guard let updates be lost](python-guard-gaps.md)
- [A request that was refused unread left its transaction open](refused-request-leaves-a-transaction-open.md)
- [A rollback to a savepoint emptied a shop over HTTP](savepoint-empties-a-shop-over-http.md)
- [A rollback to a savepoint emptied a volume, in the extension](savepoint-empties-a-volume-in-the-extension.md)
- [A script committed the open transaction under `autocommit = False`](script-commits-without-autocommit.md)
- [A script's later writes were not committed](script-leaves-later-writes-open.md)
- [`migrate` saved what a script's own transactions would not have](script-transactions-are-joined-wrongly.md)
- [Turso's serverless drivers saved half a sale, and could not tell errors apart](serverless-driver-saves-half-a-sale.md)

## Two versions that disagree

Stored bytes and messages outlive the build that wrote them, so list what all versions agree on and refuse the rest.

- [drizzle-kit's `ALTER COLUMN` got a bare syntax error](alter-column-of-libsql.md)
- [`fencepost_error()` fails in an outage with SQLite 3.54 (open)](cause-cannot-be-asked-for.md)
- [An integrity check called a sound FTS5 index corrupt, in the extension](check-of-fts5-in-the-extension.md)
- [An empty volume could not be serialized](empty-volume-is-not-serialized.md)
- [An index built aside had other values than its table](index-aside-recomputes-columns.md)
- [A build outside a checkout lacked SQLite's mathematical functions](install-lacks-math-functions.md)
- [An imported libSQL file counts no rows](libsql-vector-index-hides-rows.md)
- [Row consumers of 0.2 missed altered rows on newer nodes](old-client-misses-altered-rows.md)
- [An import by a client of 0.2 looked like sales](old-clients-import-has-no-origin.md)
- [A sale of 0.1 or 0.2 with the note `import` counted as an import](old-sale-passes-for-an-import.md)
- [Sink files of 0.2 spelt one column in two ways](old-sink-files-spell-a-column-twice.md)
- [A sink went on in an old target whose sums were wrong](old-sink-target-gives-wrong-sums.md)
- [On Python 3.10 a volume's trouble raised `AttributeError`](python-310-trouble.md)
- [A client that resumed inside a commit across the upgrade got wrong rows](resumed-commit-in-another-order.md)
- [An index on a rounded value is wrong for another SQLite](rounded-index-differs-between-sqlites.md)
- [A second copy of SQLite crashed the process](second-sqlite-crashes.md)
- [A STORED column moves behind its index](stored-column-moves-behind-its-index.md)
- [Rare values pass the guard](rare-values-pass-the-guard.md)
- [Nodes of two peer protocols took lanes from each other](two-protocols-take-lanes.md)

## A history that was copied, put back or removed

An LSN names a state only within one history, so a position needs a checksum and a bucket needs a witness.

- [A Python worker's cursor had no checksum after a skip](bare-cursor-stays-bare-in-python.md)
- [A bare or skipped cursor did not notice a bucket that was put back](bare-cursors-miss-a-put-back.md)
- [A consumer that was put back with the bucket was not told](consumer-goes-back-unawares.md)
- [A consumer that was past the head looked up to date](consumer-past-the-head-shows-no-lag.md)
- [A copy dropped history at once if a consumer had held it](copy-drops-held-history.md)
- [A node on a copy of the bucket joined the original](copy-joins-the-original.md)
- [Nodes went on acknowledging sales after their bucket was emptied](emptied-bucket-keeps-acknowledging.md)
- [A missing identity was replaced](identity-is-replaced.md)
- [gRPC's `Log` at the head ignored the checksum](log-at-head-ignores-checksum.md)
- [A lost reply made a sound bucket look like a copy](lost-reply-deletes-the-witness.md)
- [The removal of a lane's newest slots goes unnoticed](newest-slots-removed.md)
- [A file that was copied over a running replica went unnoticed](replica-overwritten.md)
- [A restore landed on another history](restore-on-another-history.md)
- [Retention deleted segments of a shard whose manifest was stale](retention-deletes-from-a-shard-in-doubt.md)
- [After a skip, a sink did not notice a bucket that was put back](sink-skip-forgets-the-checksum.md)
- [A stale or partial bucket passed for whole](stale-bucket-passes-verify.md)
- [A stale manifest was served if the lane that had its shards had lost its own](stale-manifest-beside-a-lost-one.md)
- [A stale manifest passed the audit if its segments had been merged away](stale-manifest-beside-a-missing-segment.md)
- [A stale manifest passed if it lacked only a deleted volume that had expired](stale-manifest-hides-an-expired-deletion.md)
- [A stale manifest was served while the only manifest that showed it hung](stale-manifest-passes-a-running-lane.md)
- [The stand-in started without its oldest or newest file](stand-in-misses-a-file.md)
- [Peers took a stopping node for one on a copy of the bucket](stopping-node-is-called-a-copy.md)
- [`verify` gave no cure for a left-over lane](verify-hides-a-left-over-lane.md)

## One bad part that stopped the rest

Trouble in one shard, volume or object must be reported under its name, while all others go on.

- [One key that hung kept every lane away after a start of all nodes](audit-waits-for-everything.md)
- [A shard that a sweep had condemned was served again](condemned-shard-is-served-again.md)
- [Beside a damaged shard, `sink --snapshot` could not start again](damage-ends-a-sink-with-snapshots.md)
- [Beside a damaged shard, a worker with a waiting volume exited](damage-ends-a-worker-that-looks-for-skips.md)
- [Beside a damaged shard, a feed that was cut off inside a commit delivered nothing more](damage-stops-a-feed-inside-a-commit.md)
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
- [One shard's hung segments stopped a takeover](hung-shard-stops-a-takeover.md)
- [A sequencer that could not write segments kept its lane](lane-stays-where-segments-fail.md)
- [A replica never passed a stray write that had been mended](replica-stuck-before-a-mended-commit.md)

## Something changed while it was being read

Files and buckets have other writers, so a reader needs their lock, or must look again before it judges.

- [`verify` took a merge for damage while it compared a folder](audit-takes-a-merge-for-damage.md)
- [Copies of `migrate` overwrote each other's index](builds-fight.md)
- [A recovery called a sound backup damaged](expired-generation-passes-for-damage.md)
- [An old log was applied to an exported file](export-under-a-new-wal.md)
- [A forked child spoiled its parent's journal](forked-child-spoils-the-journal.md)
- [Forked children took each other's places in the queue](forked-children-share-a-place.md)
- [An import from a pipe saved half a transaction (open for changes in place)](import-from-a-pipe-is-torn.md)
- [An import missed a journal that it could not see](import-misses-a-journal.md)
- [An import took a new database in the middle of its first transaction](import-takes-a-first-transaction.md)
- [An import took another program's open transaction](import-takes-uncommitted-pages.md)
- [A longer retention did not stop a pass](longer-retention-comes-too-late.md)
- [Python's `import_file` dropped its own process's locks](python-import-drops-locks.md)
- [Python imported a torn file, or another file](python-imports-a-changing-file.md)
- [A replica failed after another program changed its page size](replica-with-other-pages.md)
- [A restore on a busy shop committed a mixed state](restore-in-a-turn-corrupts.md)
- [In a bucket, a sink can write a file again that was moved away (open)](sink-writes-a-moved-file-again.md)
- [A sweep called a segment damaged that a merge had replaced](sweep-calls-a-merged-segment-damaged.md)
- [Threads in one Python transaction got each other's pages](threads-get-other-pages.md)
- [Beside running nodes, `verify` left out saved commits](verify-beside-nodes-leaves-out-commits.md)
- [`verify` never ended beside a busy lane](verify-chases-a-busy-log.md)
- [`verify` demanded an upload that retention had dropped](verify-misses-an-expired-upload.md)

## Memory or work without a bound

Whatever a client can make a node hold or compute must be counted, and refused past a limit.

- [A proxy's limit on bodies stopped every shop](body-limit-stops-every-shop.md)
- [The Rust client refused sales on a cold node, and outlived its timeout in an outage](client-sheds-starts-in-an-outage.md)
- [Confirming all pages filled the client's memory](confirming-all-pages-fills-the-memory.md)
- [A node remembered every consumer's volumes for good](defended-cursors-take-memory.md)
- [A feed of rows parsed statements with no limit on memory](feed-parses-without-limits.md)
- [Feeds took memory that no budget counted](feeds-take-uncounted-memory.md)
- [Connections without a token each held a frame of 1 MiB](frames-are-not-counted.md)
- [Stale bytes in free pages kept a node's threads busy for minutes](free-pages-hang-a-feed.md)
- [Indexes of ids could fill the memory for SQL](ids-take-memory.md)
- [A row within the limits ended a feed at every try](large-row-cuts-the-feed.md)
- [The list of consumers took gigabytes](list-of-consumers-takes-memory.md)
- [A row with a very long key stopped the Rust client's feeds for good](long-key-stops-the-rust-client.md)
- [A long script took quadratic time](long-script-takes-quadratic-time.md)
- [Reads of volumes that do not exist took memory without bound](missing-volumes-take-memory.md)
- [SQLite's page cache used up a small node's requests](page-cache-uses-up-a-request.md)
- [A read of a page past the end took up to 32 GiB](page-past-the-end-takes-memory.md)
- [One feed by prefix took a node past its memory](prefix-feed-passes-the-memory.md)
- [Pages beside a connection were outside the budget for SQL](schema-pages-take-memory.md)
- [A large answer to SQL was cut short](sql-answer-is-cut-short.md)
- [SQL was compiled on the node's own threads without limits](sql-is-judged-without-limits.md)
- [SQL collapsed under overload](sql-overload.md)
- [A full node closed a feed whose client read steadily](steady-reader-is-closed.md)
- [A streamed commit kept its messages in memory](streamed-commit-keeps-messages.md)
- [A node aborted when it could not start a thread](thread-limit-aborts-node.md)
- [A stall left a node over its memory](threads-after-a-stall.md)

## One kind of work that starved another

A shared queue, link or turn goes to whoever asks most, unless each kind of work has its own share.

- [Open transactions committed one by one after a change of sequencer](bans-are-read-in-the-turn.md)
- [`BEGIN IMMEDIATE` can end in `SQLITE_BUSY` over HTTP (no fix)](begin-immediate-can-be-busy.md)
- [A bulk delete was repeated whole for one failed key](bulk-delete-repeats-every-key.md)
- [A cold node under load multiplied its own work](cold-node-multiplies-its-work.md)
- [A slow load served none of the misses that waited for it](slow-loads-served-no-miss.md)
- [A failed write took room on disk that was not counted](failed-disk-write-took-uncounted-room.md)
- [Cold nodes filled the sequencer's link with the same commits](cold-nodes-fill-the-sequencers-link.md)
- [A crowd that reaches only the bucket waits long for it, and reads it much (open)](crowd-waits-at-the-inbox.md)
- [A shop's first sale with an id read old commits' pages, and stopped its other sales](first-id-reads-old-pages.md)
- [An import gave up at the first refusal](import-gives-up-at-once.md)
- [Lanes stayed on starved hubs when most lanes were on those](lanes-stay-on-starved-hubs.md)
- [A lone node that started skimmed each quiet lane twice](lone-node-skims-each-lane-twice.md)
- [Four distant tills stopped a contended page](far-tills-stop-a-page.md)
- [A plain commit never got through a long queue for turns](plain-commit-starves-in-a-queue.md)
- [Saves, starts of feeds and listings stopped all sales](questions-stop-sales.md)
- [Readers filled the queue for turns](readers-fill-the-queue.md)
- [Readers and leaked streams shut out writers and other volumes](readers-shut-out-writers.md)
- [A long restore outlasted its turn](restore-outlasts-its-turn.md)
- [A restore never got in on a busy shop](restore-starves.md)
- [Runaway readers keep their volume's places](runaway-readers.md)
- [Thousands of saves made a node refuse sales](saves-crowd-out-the-log.md)
- [A script after a read could not wait for its turn](script-cannot-wait-for-its-turn.md)
- [Collapses when CPU is short (fixed for HTTP; the others were not reproduced)](short-of-cpu.md)
- [A small or full home refused what another node would have served](small-or-full-home-refuses.md)
- [One stall at the ordinary peak (not reproduced)](stall-at-the-peak.md)
- [Thousands of feeds that started together stopped sales](starts-of-feeds-stop-sales.md)
- [A restore through a slow node stopped its shop for 120 s](stuck-restore-stops-a-shop.md)
- [A long listing never ended while the bucket throttled](throttled-listing-never-ends.md)
- [A plain commit broke into a turn after 3 s](turn-passed-after-3s.md)
- [Turns that a statement did not need held up writers](turns-that-were-not-needed.md)

## Slow taken for dead, or dead for slow

A timeout should measure the lack of progress, and another path must be tried while the first is silent.

- [A choked link passed for a lost store](choked-link-passes-for-a-lost-store.md)
- [Backlogs passed a thin edge's window, and grew without end](backlog-floods-a-thin-edge.md)
- [A slow start flooded a thin link, and the lane never settled](slow-start-floods-a-thin-link.md)
- [A node that failed as a turn started gave an I/O error](failure-as-a-turn-starts.md)
- [A node that had just been fenced took its lane back at once](fenced-node-takes-its-lane-back.md)
- [A session's Finish was answered after 14 s](finish-outlives-its-time.md)
- [One frozen node failed most shops of a migration](frozen-node-fails-migration.md)
- [A frozen relay held its followers' feeds for 30 s after a rise in latency](frozen-relay-after-slower-link.md)
- [A lost zone takes a lane's watchers with it](lost-zone-takes-the-watchers.md)
- [A lost zone's clients failed, and then slowed the hot volumes](lost-zone-on-400-nodes.md)
- [The planner made faults last longer](planner-prolongs-a-fault.md)
- [A bulk load stayed on one lane](bulk-load-stays-on-one-lane.md)
- [A crowd of edges crawled through the inbox](crowd-crawls-through-the-inbox.md)
- [The stand-in's puts seemed far slower than it was set to be](put-times-count-paced-segments.md)
- [Sales on healthy nodes wait for seconds in a partition (open)](healthy-nodes-wait-in-a-partition.md)
- [Python's large commits never got through a slow link](large-commit-on-a-slow-link.md)
- [A large grant silenced a link](large-grant-silences-a-link.md)
- [A home or a reader without its bucket stopped work on healthy nodes](node-without-bucket-holds-up-others.md)
- [A subscriber that paused for a minute got a false `unavailable`](paused-subscriber-is-dropped.md)
- [Python's streams never left a frozen node behind a proxy](python-hangs-behind-a-proxy.md)
- [A sink never got past a large file on a modest link](sink-slow-download.md)
- [A node behind others in a slow inbox deposed a live sequencer](slow-inbox-deposes.md)
- [A node that could not be dialled became a standby](standby-that-cannot-be-dialled.md)
- [Live workers lost their volumes when their heartbeats went through several nodes](workers-starve.md)
- [A sale in a cold shop was refused as too long](cold-sale-called-too-long.md)

## Trust in a clock

Clocks jump, stop and differ, so no answer and no deletion should rest on one machine's time.

- [A node whose clock was ahead took an id for new](clock-ahead-takes-an-id-for-new.md)
- [A wrong clock made retention drop fresh history](clocks-drop-history.md)
- [One wrong clock dated a volume's later commits in the future](future-date-sticks.md)
- [A read as of a past time changed its answer](past-time-changes.md)
- [A node that was paused called a short script too slow](paused-node-blames-the-request.md)
- [Retention came a minute late in half of all runs](retention-comes-a-minute-late.md)
- [A role's credentials stayed expired after the machine had slept](role-expires-in-sleep.md)
- [A sequencer whose clocks stood still gives an old head](stopped-clock-gives-an-old-head.md)

## A cursor that did not match what was handled

A cursor may move only past whole commits that were handled, and must then not move back.

- [A snapshot that was cut short moved the HTTP cursor past itself](aborted-snapshot-moves-the-cursor.md)
- [A snapshot's rows passed for repeats](snapshot-passes-for-a-repeat.md)
- [The sink and `follow` gave rows twice after a trouble](commands-repeat-parts-after-a-trouble.md)
- [One volume's commit came between the parts of another's](commit-between-the-parts-of-another.md)
- [`follow --consumer` did not save when its feed failed](follow-does-not-save-on-failure.md)
- [A program behind `follow --consumer` missed commits after a crash](follow-pipe-loses-commits.md)
- [A handler of `follow --exec` got half a commit, or half a line](handler-gets-half-a-batch.md)
- [A worker with none of the named volumes exited when its node failed](idle-worker-could-not-resume.md)
- [A stopped consumer's lag left out the shops that opened meanwhile](lag-leaves-out-a-new-shop.md)
- [After a reconnection, other volumes came between the parts of a commit](other-volumes-inside-a-commit.md)
- [Clients remembered the parts of a commit after its volume's trouble](parts-outlive-a-trouble.md)
- [Short readers that may not write kept a replica behind for good](replica-behind-read-only-readers.md)
- [A table that was added to a sink lacked its older rows](sink-adds-a-table-without-its-rows.md)
- [A sink ended with exit code 0 when its only volume was deleted](sink-ends-without-a-word.md)
- [`sink --once` exited with 0 when it was stopped half way](sink-once-stopped.md)
- [A new sink was stuck on expired commits that a node still had in its window](sink-stuck-on-an-expired-upload.md)
- [A Python worker's import became the tail of a snapshot after a failover](worker-import-turns-into-snapshot.md)
- [A worker got commits again that it had marked](worker-repeats-handled-commits.md)

## Rows that changed on their way out

SQLite allows more names, types and schema changes than any other format, so compare the output with the database itself.

- [`sql --json` dropped columns of a repeated name](json-drops-a-column.md)
- [A table that was renamed into a feed's filter gave rows that looked like sales](renamed-table-has-no-origin.md)
- [The example revived a deleted shop, and ordered twice after a `REPLACE`](replenish-example.md)
- [A sale passed for a migration](sale-passes-for-a-migration.md)
- [A column that was cut from a statement comes back unseen](shortened-statement-spoils-a-copy.md)
- [A column named `""` broke the manual's query](sink-column-without-a-name.md)
- [A wider column rounded the integers of older files](sink-rounds-old-integers.md)
- [The sink gave each spelling of a table its own folder](sink-splits-a-table.md)
- [The sink's totals left fractions and numeric text out](sink-sums-miss-fractions.md)
- [The sink wrote whole columns of nulls](sink-writes-a-column-of-nulls.md)
- [A feed of rows called sound schemas malformed](sound-schema-called-malformed.md)
- [A statement's statistics were 0](sql-statistics-are-zero.md)
- [A key's collation that changed, or was replaced, lost rows in the feed](unknown-order-loses-rows.md)
- [An update from -0.0 to 0.0 gave no row](zero-changes-sign.md)

## Input and surroundings that nobody had tried

Real names, scripts, stores and folders are odder than a test's, and each must work or get an error that names the cause.

- [An erased customer stayed in the bucket](erased-customer-stays-in-bucket.md)
- [A query of the past left out shops that had closed since](past-query-leaves-out-closed-shops.md)
- [A backup deleted a cluster that lay under its target](backup-sweeps-foreign-objects.md)
- [A bulk delete's reply aborted a node](bulk-delete-reply-aborts-node.md)
- [`fencepost.connect` dropped a keyword, or opened no volume](connect-opens-no-volume.md)
- [A sink or a replica stopped when its log could not be written](copies-stop-when-they-cannot-print.md)
- [`fencepost dev` passed another node's settings on](dev-inherits-no-lanes.md)
- [`migrate` ran other tools' down migrations, and V10 before V2](down-migrations-are-run.md)
- [`migrate` ran `V1_2` before `V1.1`](flyway-separators-sort-apart.md)
- [A folder's marker aborted every node](folder-marker-aborts-nodes.md)
- [An index on the record of migrations lacked a row](index-on-the-record.md)
- [The manual's way to migrate from Python hid every error](libsql-executescript-drops-errors.md)
- [A log that could not be written ended or froze nodes](log-aborts-node.md)
- [The new guards of `migrate` had gaps, and two broke sound scripts](migrate-guards-had-gaps.md)
- [A script could drop the record of migrations](migration-drops-its-own-record.md)
- [A mistake in a later index stranded large shops](misspelt-index-strands-a-shop.md)
- [`Mode=ro` opened a volume for writing](mode-in-capitals.md)
- [A node deleted a user's folder named `blocks`](node-deletes-blocks.md)
- [One thread could not write to one name in two clusters](one-name-in-two-clusters.md)
- [An outage was reported as "no such table"](outage-called-no-such-table.md)
- [A restore to a deletion made an empty volume](restore-of-a-deletion.md)
- [A target that was moved to a folder could not start](sink-trial-in-a-moved-target.md)
- [`migrate` failed or stalled on sound scripts](sound-scripts-fail.md)
- [A missing semicolon made `migrate` drop a statement](statement-after-begin-is-dropped.md)
- [A private authority, and a store that checks only MD5, were dead ends](store-settings-were-dead-ends.md)
- [A table with the name of a pragma's function stopped feeds, or aborted nodes](table-hides-a-pragma.md)
- [A table named `price_changes` stopped every rerun](table-name-stops-reruns.md)
- [A volume's URI was taken for a local file's name](uri-taken-for-a-file.md)
- [A `VACUUM` that lost its turn gave `SQLITE_BUSY`](vacuum-shortens-its-code.md)
- [With a wrong region a node waited for ever](wrong-region-waits.md)

## A check that let things pass

A guard must refuse when it cannot tell, and keep checking after the start.

- [A token that had ended still worked](expired-token-still-commits.md)
- [A failed request passed the trial at start](failure-passes-the-trial.md)
- [A leaked token could not be stopped](leaked-token.md)
- [A loopback node stayed open after the first token](loopback-stays-open.md)
- [Guards of SQL over HTTP failed open](sql-guards-fail-open.md)
- [A store that ignored checksums, or later conditions, went unnoticed](store-breaks-its-rules-unnoticed.md)
- [`FENCEPOST_TOKEN_ALL=false` issued a token for every volume](token-all-false.md)
- [`verify` missed an upload that was cut short](verify-misses-a-short-upload.md)

## A test that was wrong

A failing test is a bug in the product until the test itself is shown to be at fault.

- [The outside check took a replica's first, empty state for a wrong one](check-reads-a-replica-before-its-first-copy.md)
- [A test of floods failed on a loaded machine](flood-test-misses-pings.md)
- [Load tests that were ignored or loosened (partly open)](load-tests-that-miss.md)
