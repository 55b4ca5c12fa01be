# The peak in the simulator

On 400 real nodes with default settings the cluster made 27,000 commits a second of 60,000, and on 100 nodes with thin hubs over half of
the hot sales failed. The simulator's tests under load showed none of that. They fixed the number of lanes, and had no limit on the
store, no processors, and a client that only resembled the real one. `fencepost-sim peak` adds those.

## Choices

- **The benchmark's own traffic.** Volumes, arrivals and sales come from `fencepost_bench::traffic`, so the two cannot drift apart.
- **The client's decisions, not its sockets.** The whole client would need gRPC on virtual time, and its tasks and random numbers
  are its own. So its deadline, pauses, retry budget and turn lengths became one type without I/O, beside the queue of starts and the
  choice of node. The loop that calls them is written again, in `sim/src/clients/till.rs`.
- **A processor holds tasks back.** A queue on the way in and out would delay frames, but no timer, and the engine judges its peers by its timers.
- **Real rates.** A thinner trade with thinner links would be quicker. But the planner and the credits have thresholds in commits and
  bytes a second, and those were under suspicion. `tiny` has fewer volumes at the same rate each.

The costs are estimates from [the profile of a commit](cpu.md), not fitted to runs on separate machines.

| work | µs | from |
|---|---|---|
| a frame; each of its packets | 10; 5 | a write to loopback took 15 |
| 1,000 bytes | 8 | replicas, links, the lane, compaction and page faults took 73 for about 8 KB sent and received |
| a client's call | 35 | sessions, answers and HTTP/2 took 56 for two, and system calls some more |
| a feed event | 4 | 16 for 5.8 |
| the client's run of a sale | 110 | the generator took 111 |
| an HTTP request; a new connection | 80; 150 | guesses |

## What went wrong

An interface gave a segment its place in the receiver's queue for the moment when it would leave the sender's. With a limit on every
interface, one full sender would so have held up all others' packets to that receiver. A segment now joins both queues at once.

The first audit ran while the links were still limited, and could not read history back through hubs of 0.1 MB/s. The limits now end before it.
