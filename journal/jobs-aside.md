# Changing every shop, and an index that is built aside

All times are from a shared machine of 32 cores, at a load average of 30 to 115, with a bucket of 20-80 ms. Each is one run.

## The problem

Head office had no command for all shops. And `CREATE INDEX` on a shop of 600 MiB failed over HTTP, or stopped its tills for 6-12 s through the extension.

## Once for each shop

Transaction ids last 10 minutes, and a restore does not free them. So the record is a row in the shop, which the script's transaction inserts first.
Its primary key refuses a second run. Its `NOT NULL` refuses a step whose predecessor a restore has taken back. Every doubt then has one answer: read the table,
and send the first step that it lacks. There is no lock, lease or state file.

2,000 small shops took 4.3 s, 32 at a time, and 0.3 s when all were current. With two copies running and a node killed under them, each shop had the script exactly once.

## Where the index waits until it is whole

Only the last of these was built. The others were dropped on paper.

| design | why not |
|---|---|
| A partial index that grows by a watermark | Every slice changes the schema, and inserts all over the index while it holds the turn. |
| A placeholder table `WITHOUT ROWID` owns the pages | It must be a sound tree after every slice, its keys cannot be NULL, feeds show its rows, and a killed build leaves it behind. |
| A placeholder blob owns them | Each page of a chain starts with a pointer, so the last commit would write every page again. |
| **Free pages** | SQLite ignores what a free leaf holds. Nothing is reserved, so nothing needs cleaning up. |

Sales may take a page that holds a piece of the index. The feed shows that, and the piece goes elsewhere. SQLite allocates from the first trunk, so the build fills
the last ones, and puts new trunks first.

To catch up, an imposter table would need the index's expressions, collations and uniqueness worked out beside SQLite. Instead the changed rows are deleted and inserted
on a local copy that has the real index. The feed of rows could not supply them, as it leaves out the rowid of a table with another key. So `table.rs` compares cells.

## How the slices travel

`fencepost bench --scenario chores --stores 1 --hot-mib 600 --nodes 3`, at 300 sales a second, with and without `--sql-over-http`. All rows but the first had a debug build of the generator,
and are read from its lines for each second: the highest p99 of a second, from the build's start until the tills were level again.

| slices | tills over HTTP | 40 tills through the extension |
|---|---|---|
| inline, 896 KiB, back to back (`72faf01`) | 22.7 s; p99 341 ms, worst 431 ms | They fell to 120-230 sales a second, were 17 s behind at the end, and never recovered. |
| uploaded, 8 MiB, resting three times as long (`1c7f1c5`) | 465 ms while it was sent, then 8 s of almost no sales; 9 failed | 2.2 s while it was sent, then 4.8 s |
| inline, resting by the wait for the turn (`c0ed2b0`) | 60 s; 995 ms, at the last commit | 45 s; 796 ms, at the last commit |
| the same, with slices that double after four passes and not two (kept) | 20 s; 209 ms | 23 s; 245 ms |

The load on the machine fell from about 110 to about 35 between the last two rows, so they do not show what the later doubling gains by itself. At a load of 115,
the extension's tills could not hold 300 sales a second even before the build; that run was stopped.

All but the first of those runs gave no report, as they were stopped early. Two whole runs of the kept design, side by side and with the same generator, had no wrong answer:

| tills | the build took | sales' p99 | worst |
|---|---|---|---|
| over HTTP | 27.3 s | 257 ms | 379 ms |
| through the extension | 32.2 s | 623 ms | 717 ms |

An inline commit goes to every connection's cache, so 40 tills each receive the whole index, in their turns. An uploaded one only names its pages, which looked like the cure.
That guess was wrong: the nodes then lack the pages too, and once the index is there each sale waits for the bucket. So slices are inline, and the build rests when writers queue.

The command itself, without the rests, on a table of 593 MiB beside 300 sales a second over HTTP, of six rows each:

| index | took | sales' p99 | worst | |
|---|---|---|---|---|
| on a random key, 100 MiB | 22.8 s | 312 ms | 462 ms | 156 commits. Each new row goes to another leaf, which is the worst case for catching up. |
| on the item, 65 MiB | 25.9 s | 179 ms | 284 ms | The command was killed and started again, and then its node was killed. The shop grew by 1.09 times the index. |

No sale failed, the table had every acknowledged row, and `integrity_check` was ok at the end. At every LSN it is checked only on the tests' small databases.

## What is left

- A node could leave out of a cache's update the bytes of pages that the cache lacks. Tills of the extension would then pay nothing for a slice.
- `auto_vacuum` needs pointer maps for the staged pages, and UTF-16 needs text bound bit for bit. Both fall back to an ordinary transaction.
- Any change of the schema starts a build again, also one to another table.

## What disturbs a build

Its commits have the note `builds the index NAME`, and a feed of rows shows nothing of them but the step's row. The shop ends with free pages of about an eighth of the index, which later sales use.

| if meanwhile | the build |
|---|---|
| the command is killed | leaves only free pages, and no temporary file. The next run builds the index from the start, in those pages. |
| the command is paused in a turn | keeps the shop's writers waiting for up to 5 s. |
| a node fails | goes on through another. |
| an earlier build writes to the same shop | waits until that has ended, or has been silent for 10 s. |
| the schema changes, the database shrinks by `VACUUM`, a restore or an import, or over 256 MiB of the table change | starts again. The shop fails after the third build. |
| a writer adds a duplicate that a unique index forbids | fails. Writers are bound by the index only once it is there. |
| writers change the index faster than it can be sent | sends larger commits, of up to 14 MiB, behind which sales wait longer. It fails if those cannot keep up either. |

An index that needs an application's own function or collation fails, as neither the command nor a node has those.
