# SQL in the past and over all shops, and a shop's status

## The past

The state is a part of the path, since libSQL's JavaScript client refuses a query. It stands before `/sql`, because that client also drops a last part without a slash, and must not read the head by mistake.
A request carries its LSN, and runs as one whose token only reads. So it uses the same connections, homes and limits as any other.

## Every shop

A route that runs one query on many volumes would need its own limits, streaming and retries. The command was tried first: 128 requests at once for each node, in the order of shards, with each shard on one node. That met the aim of 4 s, so the route was not built.
Each request names the LSN that the listing gave, which makes it read-only whatever the token may do.

Three nodes on eight cores, the stand-in at 20-80 ms, 14,000 shops of two rows, and 24 tills selling. One run, with every answer checked:

| | the query | sales' p99 meanwhile |
|---|---|---|
| No query | | 89 ms |
| Cold nodes | 2.7 s | 87 ms |
| Warm, twice | 0.5 s | 93 and 95 ms |
| With `--time` | 0.6 s | 94 ms |

Large shops were not measured. A node fetches a volume that it is asked to read often, so repeated queries over all shops compete with tills for its cache.

## A shop's status

Counting every statement under its text would add a pass over that text, and a lock, to each statement of each sale. So a statement is noted with a chance in proportion to its time, and always from 1 ms up. The others cost one random number. That cost was not timed.

SQLite's `sqlite3_normalized_sql` needs another build option, so our own tokenizer drops the values. SQLite takes a word in double quotes for a text if it names no column. Such a word is therefore hidden, unless only a name can stand there.

Only the sequencer knows who holds a turn, and it knows only the node. Naming the till would need its subject in every request for a turn.
