# A second reader of the manual

A model that had written none of Fencepost read the manual of 0.7, as an application developer who knows SQL databases. It read the README, the tutorial, the pages for applications, and then those for operators.
It noted what it could not act on before it opened the source. It ran the examples later, on a release build of bd66b6d9 under `fencepost dev`, when some pages had already been mended. It then mended the rest, and no third reader has read the new sentences.

It saw no wrong answer and no loss.

## What it ran

| what | result |
|---|---|
| The tutorial, with the package installed in a new environment | Every step gave what the page shows, including the killed node. The program and the extension were already built. |
| The examples of the README, `cli.md`, `migrate.md` and `http.md` | All gave what the pages show. |
| The recipes of `sqlite.md`, `python.md`, `python-over-http.md` and `frameworks.md`, and the recipe for resending in `sql.md` | They were run by their tests, and passed. |
| Some 40 single statements of `sql.md`, `sqlite.md`, `forks.md`, `access.md`, `backup.md` and the pages on sinks, such as refusals, ids, past states and what each token may do | They held, except as below. |
| The `--help` of 24 commands, and the constants in the `limits.rs` of `core` and `sql` | The defaults and limits that the manual gives agree with them. |

It did not run the Rust or gRPC examples, Kafka, an erasure, log buckets, a recovery beyond `--dry-run`, or anything in `deploy.md`. It did not measure the figures on speed and cost, except for one below.

## What was wrong

| the manual said | what is true |
|---|---|
| A killed dry run's forks are deleted within about a day. | They stay until the next `migrate`. [That sweep was taken out](bugs/interrupted-dry-run-leaves-live-copies.md), and the known issues said so. |
| `fencepost transactions serial --volume shop-7` makes a volume serial. | As printed it fails, because it needs `--store` and the bucket's keys. No page for applications said how to get those for `fencepost dev`. |
| A dry run needs a token with `--all`. | It needs `--all --write`. |
| The shell splits a script if it is long or its input pauses. | It also sends a last statement without a semicolon in a request of its own, unless that belongs to a rebuild or a note. |
| Serial transactions on a busy row make one commit for each write to the bucket. | So do concurrent ones that all read and change one row. 16 tills made 18.6 sales a second on a bucket of 20-80 ms, in one run. Only the known issues said so. |
| Damage gives an error and never wrong data, with one exception. | The known issues had a second, for objects of 0.5. |
| Every request but a stream is answered within 10 s. | A report may take longer. |
| No metric's label names a volume. | `fencepost_volume_fill_ratio` has one, as two other pages said. |
| A node that is a shop's primary and leader, and loses the bucket, stops the shop for 10 s. | [That had been fixed](bugs/home-without-bucket-waits-for-a-ban.md). The entry was removed on that note's evidence, without a new run. |
| Every test that the known issues name is expected to fail. | The test of the shared row passes, by asserting what happens today. |
| The README wrote raw pages to `shop-7`, which `sql.md` then opens as a database. | A reader who did both got "not an SQLite database". The README now uses another volume. |

## What it could not act on

- **Terms that came before their explanation.** The README used *volume*, *node*, *the extension*, *snapshot*, *subscriber* and *cursor* without saying what they are. `sql.md` did so with *stored SQL* and *retention*, `python.md` with *checksum*, `python-over-http.md` with *LSN*, `backup.md` with *round*, `load.md` with *credit* and *receipt*, and `operations.md` with *put*.
- **The cluster's inner words on pages for applications.** Half of `limits.md` was about budgets, lanes and shards, and is now `node-limits.md`. The known issues now have a last section for operators. `python-over-http.md` said *home* and *rival*.
- **Sentences that had been compressed into riddles.** The known issues, `backup.md`, `load.md`, `access.md` and `python-over-http.md` had the most. Examples are "Have all opt in", "New volumes can end a feed so" and "Of several with those commits it takes the last one made by T, or else the first".
- **Steps that were missing.** These were how to depend on the Rust crate, the default node's address, where `follow` starts by default, the commands `volumes` and `head`, and that each page's examples need a new cluster.

## What still has two names

The program's flags, headers, messages and status use the second name of each pair. The manual gives both where a reader first meets one. They were not renamed, because programs depend on some of them.

| pages for applications | the program, and pages for operators |
|---|---|
| write lock | turn |
| primary | home |
| leader | sequencer |
| durable | saved |
| session | stream |

A node without lanes is an *edge* in the code and the benchmark, and `operations.md` now says so.

Two messages could name their cause better. `fencepost sql --time` says "no such table" for a time before the volume existed. A fork over HTTP to a name that is in use says that the volume changed after the commit's base. The manual explains both.

## Two more readers

Two further models each had only the manual and the programs. Both did the tutorial as printed, but for `cargo install`, and read the README and the pages for applications.

The first could not act on 36 sentences, 15 of them in `sql.md`. Three were false. The worst promised a new snapshot to a consumer that adds a table, which could have left a copy short of rows. The others promised no errors through healthy nodes, and gave advice that the recommended Python driver cannot follow.
The second read the mended pages, and found 13 more. After those were mended it read them again, and could act on all. So each reader found what the one before had not, and a next one would probably find a few more.
