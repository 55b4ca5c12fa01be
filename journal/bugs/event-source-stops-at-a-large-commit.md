# An `EventSource` stopped for good at a large commit

One `UPDATE` of 500,000 prices gave one event of 123 MiB. npm's `eventsource` closes at 100 MiB, and a new connection met the same event. Only HTTP had no parts.

| option | verdict |
|---|---|
| Parts by default, or past some size | No. A program of 0.4 takes each `commit` for a whole transaction, and would silently save half of one. |
| One event for each of the node's own parts | No. A commit of 300 small writes would already be cut, so every reader would meet parts. |
| `parts=true`, which cuts an event once it has 1 MiB | Chosen. Smaller commits keep their bytes, and the same `UPDATE` has no event over 2 MiB. |

An event is cut only when more of its commit comes, so heartbeats and `aborted` need no new case. An unfinished part has the id of the commit before. A client that resumes thus gets the whole commit again, and knows that by the missing `part`.
The cost is that a connection which breaks more often than a commit takes never passes it. The client libraries skip the rows that they have had.
