# The HTTP and gRPC faces

## What the faces cost

At peak the faces carry 60,000 transactions and 350,000 feed events a second. A profile of a whole
node could not show their share, since most of it is in the kernel, the allocator and Tokio. So
`cargo bench -p fencepost-node` puts one node's eighth of that load on the gRPC face, in front of an
engine that does no work, and counts the CPU time of the node's threads.

The machine had 32 cores and a load average near 85, and one binary's figure varied by a factor of
two from run to run. So the variants ran at the same time, in release builds without LTO. These are
medians of 5 runs (first four rows) and of 7 (the rest), in µs of CPU, with their ranges.

| Variant | Threads | Transaction | Feed event |
|---|---|---|---|
| A task for each stream; a feed as a chain of stream adaptors (`1c4ee83`) | 4 | 47 (35-63) | 10.6 (10.5-12.8) |
| One task for a connection and its streams (`d354a27`) | 4 | 40 (36-56) | 10.3 (9.6-11.6) |
| That, with a feed as one queue and trace spans compiled out (`ba62185`) | 4 | 42 (34-53) | 8.3 (8.0-9.7) |
| The same | 1 | 31 (28-40) | 8.2 (7.0-9.0) |
| `ba62185` again | 4 | 46 (39-58) | 9.8 (7.3-10.4) |
| `ba62185` with `d354a27` reverted | 4 | 56 (40-71) | 11.1 (7.8-12.4) |
| `ba62185` | 2 | 42 (34-56) | 9.2 (7.1-9.9) |
| `ba62185` with `d354a27` reverted | 2 | 46 (32-59) | 10.1 (7.9-11.2) |

We kept both changes. The ranges overlap, so the evidence for the first is that its median was lower
in every pairing. Its price is that one connection uses one core at most.

We guessed wrongly that one task for a connection would halve the cost, as going from four threads to
one had in a first single run (98 to 48). Much of what threads cost lies in waking them at all. About
30% of what is left is the kernel's, and no function of ours reaches 2%. At these figures the peak
needs about 5.5 cores for the faces, so fewer threads and fewer connections are the next things to try.

TLS with tokens added 10-13% to the nodes' CPU (0.441 to 0.497, 0.383 to 0.421 and 0.375 to 0.421 s
for 1,000 commits), and at most 1.3 ms to the commit p99. Those are three pairs of
`fencepost bench --scale 0.04 --nodes 3 --seconds 15`, each pair at once, with and without `--tls`.

HTTP, with a request for each page, took 0.9 s of CPU for 1,000 commits, and held
1,800 a second on ordinary volumes with a p99 of 526 ms. Hot volumes collapsed until it
[got turns](http-turns.md).

## A session runs apart from its answers

The plainest session is a stream that polls its calls when its answers are read. Then a client that
stops reading freezes its commits half way, with their share of the node's budget. So the calls run
whether or not anyone reads, and the session stops taking new ones instead. For the same reason a
feed's read-ahead runs on tasks of its own, and exports have a budget apart from commits: with one
budget, 32 stalled exports would have refused every commit.

## Work that takes longer than a request

Every answer is due in 10 s, but a restore or a diff of 2 GiB took 15 and 19 s in a debug build.
Streaming progress would have needed another protocol on both faces. Instead the work goes on in the
node, the request ends with an error that already means "send it again", and the next one joins it.

## What the specifications changed

- gRPC libraries read `grpc-status-details-bin` as a `google.rpc.Status`, so a `Failure` has a trailer
  of its own. Clients may drop trailers over 8 KiB, so its texts are cut at 1 KiB.
- An event is dispatched at its blank line, with the last `event` and `id` seen. So a commit of
  gigabytes can be streamed as one event, and still be taken back if a page cannot be read.
- A reader sets its last id at every blank line, from a buffer that a new stream may start empty.
  A feed that began "from now" would then start from now again and skip, so it states its id each time.

## Keys

Operators could have supplied a certificate authority and a signing key, but then a node would need
more than the bucket to join. Everything is derived from the bucket's secret instead: whoever can read
that can already read every page. The price is that tokens cannot be revoked and the keys cannot be changed.
