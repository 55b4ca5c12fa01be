# One client or node must not spoil things for the others

## Prefix feeds

A node learned only that some volume had been made, and each prefix feed then listed all 64 shards. With 14,000 volumes, 600 idle
feeds and four new volumes a second, on two nodes:

| | Feeds that ended | Slowest commit | Cores, calm and while making |
|---|---|---|---|
| One prefix, 0.1 (release build) | 598 | 9.0 s | 0.36, 1.20 |
| One prefix, one listing for all its feeds (`76e3c8d`) | 0 | 0.11 s | 0.37, 0.46 |
| 600 prefixes, the same | 0 | 0.27 s | 0.09, 0.82 |
| 600 prefixes, with new volumes named by the sequencer (`22637ba`) | 0 | 0.10 s | 0.14, 0.12 |

Each is one run of a debug build unless said, on a busy machine. Both changes stay: names spare the listing in the ordinary case, and
the shared listing serves after a broken link or a burst. One catalog of all volumes for each node would be simpler, but a till that
follows its own few volumes would make its node list the whole chain.

## Two nodes with one address

A node takes a lane at once if the manifest names its own address, which makes a restart quick. Two clones therefore took the lane
19 times in 15 s, for 19 commits, and logged no cause. An id for each process in the manifest would not help: an earlier life has
another id too. Waiting for an answer through the bucket first would slow every restart. What tells them apart is that an earlier life
begins no epoch while this one runs (`twins.rs`). A newcomer still deposes its twin once. Now: 3 takeovers, 103 commits, and an error on both.

## A node that cannot be dialled

The planner gave it a lane, the call failed, and the same plan was made again: after 50 s one lane of four had shards. After a failed
plan the planner now calls every candidate, and leaves the silent ones out for a minute. All four lanes have shards after 8 s. Such a node can still be chosen as a standby.

## Server-sent events

We cut the first connection of the `eventsource` package at each of 600 offsets, in a feed of three commits.

| Client | 0.1 | Now |
|---|---|---|
| 2.x | 504 lost a commit | None lost; 12 got one twice |
| 5.x, whose next connection met a starting node | 556 stopped for good | None lost |

Moving `id:` behind the data is not enough by the client's source. Version 2.x keeps an unfinished event's data across connections, and
would merge it into the next stream's first event. So a resumed stream opens with its `Last-Event-ID` and a blank line. A passing error
becomes a 200 only for `Accept: text/event-stream`, so programs that check the status still get their 503.

## A loopback node in a guarded store

A bare proxy cannot be told from a local program, so a node must know whether its store uses tokens. The first token leaves a marker in
the bucket. Passing that on over links would cost no requests, but a sequencer that is guarded anyway would have to poll for ever. So
only nodes without tokens poll, once in 3 s, and stop when they see it. A store that uses tokens pays one read for each start of a node, and one
for its first token. Tokens from 0.1 left no marker, so a node writes it when it is first shown a valid one.
