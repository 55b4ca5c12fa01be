# Budgets that fit the machine, and clients that never let go

## The problem

A review found four ways for one client to stop a node, each within the stated limits.

| client | effect |
|---|---|
| 64 queries, each one row of 40 slow `LIKE`s | They were answered at the deadline, but their threads ran on with the node's 64 permits. No volume could be read. |
| 64 clients that each select 600,000 integers | The node took 6,074 MiB, with a limit of 1.5 GiB for SQL. |
| One connection that begins attempts and ends none | It took the whole 2 GiB for feeds and sessions. Nobody else could open a session. |
| Any mix of floods | The budgets were constants of over 5 GiB together, whatever the machine. |

All runs below are single runs of 12 s or less, on a shared machine of 32 cores.

## Runaway matches

SQLite calls its progress handler only when it jumps, and the allocator's deadline needs an allocation. A row of matches has neither.

| option | verdict |
|---|---|
| A stand-in for `like`, as for `instr` | Not built. SQLite uses an index for `LIKE 'abc%'` only with its own function. |
| Put the stand-in into SQLite's own function record | Not built. It rests on the layout of two private structs. |
| Only give the permits back | The threads would still burn for minutes, and their volumes stay unreadable. |
| At the deadline, set the limit on patterns to 0 | Chosen. Each match reads that limit first, so the next one fails. It is a store from another thread, which SQLite documents only for `sqlite3_interrupt`. |

One match still cannot be stopped, nor can a long row of other steps that allocate nothing. So the node's permit also goes back
with the answer. The thread keeps its volume's permit, or one volume's client could collect all threads.

## Small rows

A value counted as 48 bytes, its size as JSON. A row of one value had room for four, so it took 184, and then the JSON came on top.
Rows now have no spare room, and an answer counts as four times its JSON.

That bounded the memory, but hardly any answer finished: all grew together, and whichever met the limit failed, however far it had come.
Now a request may pass the limit by its own size, so those that have only begun fail first.

| build | peak | answers finished |
|---|---|---|
| Before (release) | 6,074 MiB | 248 |
| Counted as they are (debug) | 646 MiB | 7 |
| And the furthest go on (debug) | 806 MiB | 49 |

On a node of 1 GiB, the test of this found another fault. Two unread answers filled the buffers, and the node then refused all SQL,
sales included. It now refuses only large reads, after they have run, since their size is not known before.

## Feeds and sessions

| option | verdict |
|---|---|
| Only let attempts expire | Too slow alone: one connection began 2 million in 9 s. Feeds cannot expire at all. |
| A cap for each connection | A few connections fill the budget again, and a proxy's one connection is refused on an idle node. |
| A cap for each address | Tills behind one proxy, or on the node's machine, share it with the client that leaks. |
| When the budget is full, close the connection that holds most | Chosen. It is the rule for slow clients, by size instead of by time. |

Attempts also expire, so that a slow leak never reaches its session's limit. They get ten minutes, since a SQLite transaction can
spend a turn of two minutes in its own cache, and the node hears nothing of it meanwhile.

## The budgets

One budget for all kinds would use a small machine better, but a flood of one kind would then refuse commits. So each kind keeps
its own, and all grow in step from a least size, at which an export or a large commit still fits, to the former constants. A machine of
9 GiB has those, so nodes that share one of 16 GiB behave as before.

`sysinfo` 0.37 read only the root cgroup, which is a container's but not a systemd unit's. Version 0.40 reads the process's own and
those above it. We have not run a node under a real limit, only with `--memory`.
