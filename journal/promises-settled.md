# Promises that 0.5 weakened, and where its documents disagreed

A model that listed the promises of 0.5 found 23 that were weaker than in 0.4, and 22 disagreements. Another model settled each for 0.6, by reading the code, its tests and the bugs' notes.
It ran the product only where a line says so.

## Weaker promises

| subject | outcome |
|---|---|
| Retention's clock | Restored. A node's wrong clock [drops nothing early](bugs/slow-clock-shortens-a-longer-period.md), whatever the periods. |
| Expired history | Restored. It is [no longer served from memory](bugs/expired-commits-served-from-memory.md). |
| Bugs that became assumptions | [An old manifest](bugs/old-manifest-is-served.md) and [one paused clock](bugs/stopped-clock-gives-an-old-head.md) are fixed; two paused at once stay an assumption. Deleted newest objects, a sink's moved file and old imports' origins are known issues again. |
| Bugs that became drivers' traps | Open. All six are known issues again, and the README says that they can lose data. |
| A hot shop's rate | Kept, as the price of [showing no unsaved commit](unsaved-commits.md) without an opt-in. |
| A rollback on lost commits | Kept. With `unsaved=1` it is a known issue, and without that nothing unsaved is read. |
| Indexes through the extension | Kept, as the price of [right answers under two SQLites](two-sqlites.md). |
| `follow --consumer` into a pipe | Kept, as the price of [skipping no commit](bugs/follow-pipe-loses-commits.md). |
| The form of SQL ids | Kept, as the price of [ids that need no clock](ids-with-a-base.md). |
| Scripts that mix migrations and sales | Kept, as the price of [right origins](bugs/sale-passes-for-a-migration.md). |
| SQL errors with status 200 | Kept, as the price of [whole sales in serverless drivers](bugs/serverless-driver-saves-half-a-sale.md). |
| Waits on a node short of CPU | Kept, as the price of [ending a collapse](bugs/sql-overload.md). Saving less past capacity is a known issue. |
| Catching up | Kept. A restart of all nodes is [better, but still a known issue](bugs/backlog-fails-its-sales.md). Slower late feeds of changes pay for [shifts](shifts.md), which were speed work and no fix. |
| Feeds' size | Kept, as the price of [bounded memory](bugs/prefix-feed-passes-the-memory.md). A large node [takes 600 feeds of all shops again](bugs/large-node-refuses-feeds.md). |
| A feed's checksum | Kept. It pays for shifts too, and covers no bug, since each event has its checksum. |
| Puts, connections and indexes' size | Kept, as the price of 0.5's speed. A proxy [need no longer allow 128 MiB](bugs/proxy-limit-stops-merges.md). |
| Thin hubs | Kept. They still need `--hub-bandwidth`, and full lanes refuse too much. Both are known issues. |
| Memory | Partly restored. [SQL's idle threads end](bugs/threads-of-sql-never-end.md), and connections and consumers are counted. [A lane's commits](bugs/lanes-pass-the-memory.md) are a known issue. |
| A lost identity | Kept, as the price of [rotating the secret](keys.md) and of rolling upgrades, which both change that object. |
| Consumers on a copy | Kept, as the price of [warning them](bugs/consumer-goes-back-unawares.md). A way back that keeps all dates is a known issue. |
| What a failure costs | "No takeover" after 3 s of 503s is restored, as `a_burst_of_503s_deposes_nobody` holds it. The four extra waits under load stay out: 0.4 named no test or run for them. |
| Clients of 0.2, and attached volumes | Kept, as the price of [right rows](bugs/old-client-misses-altered-rows.md) and [fresh reads](bugs/exclusive-mode-inside-a-read.md). |
| Details that left the manual | All are back. Rust's 2 s for a ping is given as 3 s of silence, which includes the second before the ping. A skip's checks, escaped notes and `/healthz` at a start were run. A replica's safety in a loss of power was only read from its syncs. |

## Disagreements

| subject | outcome |
|---|---|
| Commits without the bucket | Unchanged. They are refused, unless a put may have left, in which case a refusal could be a wrong answer. |
| Every LSN for ever | Unchanged. That is the default, and retention, erasing, skips and snapshots are the user's choice. |
| The aims for size and speed, against the runs | Unchanged. The manual gives the sizes that ran and marks the misses. The peak has never run on volumes of 2 GiB. |
| One object for each commit | Unchanged. A sequencer writes batches, each with a conditional put. |
| A resend "at any time" | It has no time limit unless a retention is set, and the guarantee now says so in one place. Erasing [keeps receipts](bugs/erasing-costs-others.md). |
| A refused save of cursors | Fixed. It [stores nothing](bugs/refused-save-moves-cursors.md), and the manual names the feeds that save their other cursors. |
| A missing object is `damaged` | The promise now points to its exception, a lane's newest objects. The old manifest is fixed. |
| A commit never expires early | Fixed, with retention's clock above. |
| Memory called fixed in 0.5 | The changelog claimed too much. 0.6 fixes more of it, and the rest is a known issue. |
| No wrong answer, with shops unchecked | The page's first lines now name the 34 shops. |
| "None loses data" | The README now says which known issues do. |
| Connections to the bucket | 256 is right: 192 requests in flight, and 64 that nobody waits for. 0.5's changelog counted only the first. |
| Counts and row ids from unsaved commits | [Fixed over HTTP](bugs/count-rests-on-an-unsaved-commit.md). `fencepost.connect` [holds back only a count of 0](bugs/count-of-zero-on-a-lost-commit.md), and the guarantee now covers its writes outside a block. |
| A till's large commits, and forks | [Fixed](bugs/till-cannot-commit-a-large-transaction.md): size does not matter. Both pages give forks to `--write`. |
| Other volumes between a commit's parts | Only a feed of rows keeps them out after a reconnection. The page on rows now says so. |
| Hot volumes' share of a short CPU | The known issue is right, and 0.5's changelog claimed too much. |
| A cut-off node's 2 s | That is for one node. The table now says so, and points to the known issue for many. |
| What goes on after a way back | All that knew only the copy's states, except named consumers. A backup keeps its target only by `--take-over`, as both places say. |
| Erasing's side effects | Fixed. `fencepost erase` changes no retention, and the page says that sales wait for the `VACUUM`. |
| Skipping releases, and a new SQLite | From 0.5 on, go one release at a time. Before that, only take each one's steps. After a new SQLite, `verify --records` names what to rebuild. |
| What needs no token | The rule is for a node that demands tokens. The one that serves its status without the bucket demands none, and `backup` is no node. |
| A sink's token | It must also cover its `--consumer`, as the page says. |

## Figures that left the manual

No run that the journal records gave these:

- The machines for 1,000 and 15,000 commits a second, 4 cores for each node in SQL, half a core for a hot shop's home, and 140 cores for a few large nodes.
- The bucket's bill for an idle cluster, and for 10 to 3,000 commits a second.
- "About 10 s" for the lanes' settings to apply, and "about 20 s" for a home to yield. One run had 8 s for the latter.
- 50 reads a second for the heads of a cluster on one machine.
- 1,200 consumers a second in a list. [A first list of 6,000](many-consumers.md) took 7 to 8.4 s.
