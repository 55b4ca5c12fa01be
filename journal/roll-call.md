# An erasure ends with a roll call

## The problem

`erase` succeeded once the bucket was clean, and trusted each node to hear of that soon. A read at an LSN asks nobody, so a node that had missed the news served the erased states from memory.
Release 0.6 had such a node guess that it had been paused, from a gap in its own clock. That failed in two ways, both found by independent tests by a model:

- A machine that is paused with its clock sees no gap (`nor_does_one_whose_clock_stood_still`).
- A node that woke on a quiet lane was [sent the erased commits](bugs/returning-node-gets-erased-commits.md), after its guess had run out.

## Options

| option | verdict |
|---|---|
| Ask the sequencer before each read at an LSN | Right, but every page read of a snapshot would cost a round trip, and fail while no sequencer answers. |
| A better guess, such as a lease on the past | A node whose clock stood still has no sign of any kind until it hears from somebody. No guess can work. |
| The command calls each node | An operator's machine has the bucket, and often no route to the nodes. Nodes behind NAT have no address of their own. |
| A request in `identity`, which nodes read anyway | It saves a read. But each erasure would rewrite the object that holds the cluster's secret, and a node that was wrongly struck off would never notice. |
| **A request in each node's mark** | Chosen. |

## The design

Once the bucket is clean, `erase` lists the marks under `nodes/`, and writes a request with a nonce into each. A node reads its own mark every 5 s.
It asks the shard's sequencer for the segments under a fresh lease, cuts its replicas at the ledger's oldest states, and writes the nonce back. A replica that is still behind the oldest state must catch up first.
A node stores its mark before it serves, so one that is not on the list started after the bucket was clean.

The first draft sent the erased LSNs, for the node to remember. That needs a table that only grows, and is wrong after a bucket is put back. The ledger is the truth already, and nodes have code that follows it.
Nodes have [since](bugs/node-serves-an-erased-state.md) got such a table after all, filled from the ledger, for what lies outside their replicas.

`--gone` strikes a mark only after 15 s of silence. A crashed node and its successor often have one address, and the successor must still confirm.
A node that finds its mark struck or missing stores it again.

## What it costs

- A node that is paused, cut off from the bucket or dead holds `erase` up, and the command names it. That is the point.
- One read for each node every 5 s: $0.21 a month for a node at S3's prices, or $83 for 400.
- Up to 6 s more for each erasure, or 15 s with `--gone`.
- Reads at an LSN no longer take a lock and look at the clock, and no longer fail for 10 s after a pause while no sequencer answers.

## A check that this rules out

The script of the second find pauses a node, requires `erase` to succeed meanwhile, and then wakes the node. No right remedy can pass that with a stopped clock, since the woken node answers before it has heard anything.
`test_erase_waits_for_a_silent_node_until_it_answers_or_is_named_as_gone` takes its place, with `a_node_that_was_wrongly_named_as_gone_gets_no_erased_commit_and_is_listed_again` for the script's own trigger.
