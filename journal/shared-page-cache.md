# One page cache for a process

## The problem

Each connection of the SQLite extension had a cache of 512 MiB, and up to 128 MiB of pages fetched ahead. A pool of 31 connections to a shop of 84 MiB
held the shop 31 times. The extension does not enlarge SQLite's own caches, so those are 2 MB each.

The figures are single runs of debug builds on a shared machine at a load of 30-45. 31 Python threads each scan a table of 84 MiB three times,
and the memory is the process's peak resident size.

| | one shop | one shop, with a writer | ten shops | a warm scan of one shop |
|---|---|---|---|---|
| A cache for each connection | 3,219 MiB | 3,849 MiB | 3,302 MiB | 0.21 s |
| One cache behind a mutex | 331 MiB | 294 MiB | 1,136 MiB | 0.84 and 1.27 s |
| A lock that readers share, and evicted pages' memory used again | 352 MiB | 323 MiB | 909 MiB | 0.32 and 0.29 s |

The last row is two changes: the lock accounts for the time, and the memory's reuse for the size. Ten shops do not fit in 512 MiB, so their scans now go to
the node each time: 7-9 s for all 31, where 3.3 GiB of caches gave 0.4 s. That is the price of a bound, and the changelog says to raise `page_cache`.

## What sharing needed

- **A reader that is left behind must still add pages.** The cache holds one state of a volume, and any connection's start moves it on. A scan of a busy shop
  would then keep all that it fetched to itself, and the shop would never be cached. The cache now notes when each page last changed, and takes a page that has not changed since the reader's state.
- **A late answer must not drop the copy.** "Start afresh" is about the copy that the request named. If others have moved it on since, the late transaction goes without it.
- **Pages on their way count.** Each scan may have half of what the others leave of an eighth of the budget. A semaphore was not built: an application that pauses
  a cursor would hold its permits for good.

## Who shares

| option | verdict |
|---|---|
| By the volume's name alone | A checksum names a state, so honest clusters could not be confused. But another cluster would be told the checksum, and could answer with pages for it. |
| By nodes and token | The reader's and the writer's token of one program would cache everything twice, for nothing: a node checks the token before it gives a state. |
| **By the set of nodes and the CA file** | Chosen. Connections that name different nodes of one cluster share only the budget, as a client is not told its cluster's id. |
| One client for all connections | One stalled session would stall them all, and their timeouts and tokens differ. |

The budget is the largest that an open connection asks for. With the first one's, the result would depend on the order of opening. With the sum, there would be no bound.

## Left

- 909 MiB is well over 512. With one arena of glibc it was 882, so arenas no longer explain it. With a budget of 64 MiB it was 230. About 90 MiB are Python and
  SQLite's caches. The rest is [mostly the buffers in which pages arrive](bugs/scans-pass-the-page-cache.md).
- A reader fetches a page that has changed since its state from the node, where its own cache used to have it.
