# How long to wait for a silent client

## The problem

A transaction that has been told an id holds up all that are behind it, and a dead client looks like a slow one. So it is evicted after 0.5 s of silence. A slow client would then fail at every try, so a shop learnt to wait for twice the longest silence that it had seen.

One slow client so made its shop wait for everybody. After one pause of 3 s, a session that stalled stopped the shop for 5.1 s. With two tills of 40 that stall for 2 s before one `COMMIT` in ten, `bank` made 159 a second against PostgreSQL's 427.

## Who is a client

| option | why not |
|---|---|
| The connection or its address | Pools, proxies and forwarding mix them, and one server of an application has many tills. |
| The stream | JavaScript's client makes a new one for each transaction. |
| The token's subject alone | Most shops have one token. |
| The program, by its first statement | Tills that stall run the same program as the rest. |
| A budget of time for waiting | A shop whose every sale pauses for a card would fail most of them. |

So a client is known by its subject, and by what its transaction has sent.

- **Silences of up to 0.8 s** teach the whole volume, up to that same time. That covers slow links, and a stall still costs under a second.
- **A longer silence teaches only if its transaction fails.** For 10 s, the volume then waits for the *next try*: a transaction that repeats over a third of its statements, with their values.
- **It also waits at that *pause*,** which is the statement before the silence, while one silence in 32 is long there. A card terminal so fails one sale, and a rare stall is forgotten within 32 sales.
- **After two failures whose next tries were not seen,** it waits at that pause until one slow client has passed. So a client whose values are new at each try finishes at its third.

The first version compared a next try by its own length. One that came further than the failed try was then no longer known, and a test of a client with pauses of 1 s failed now and then.

## What stands in the way

Each stall with a place still stops the shop for 0.5 s, as ids must be saved in their order. PostgreSQL stops only those who want the same rows, and its pollers miss rows.
Two such tills stall about 0.65 times a second, so the shop stands still for a third of the time. A shorter patience would mend the rate, but a till that charges a card would lose its lock sooner, and a lost packet would fail a sale. We left it.

- A slow till that shares its subject and statements with many quick ones fails each new sale once. On 0.6 it failed only its first.
- A transaction that is too large to replay, or that sends a trifle now and then, still holds the others up for 5 s.
- Several that stall on one row are waited for in turn, for 0.5 s each.

An evicted transaction that comes back is first replayed on a snapshot. Before, the node handed its reservation over for it, which stopped the shop again, and mostly only to see it fail.

## Readers

A deferred transaction locks what it reads if its statements have led to writes, and a report may begin with the same. It so held writers up for 0.5 s, or for 5 s while it went on reading.
It now has 0.1 s for its first write, and then counts as a reader. A sale that thinks for longer fails if its rows change meanwhile, as it does on the serial path.
