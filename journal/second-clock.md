# A lease needs a second clock

A sequencer that is paused with its clock [took its lease for valid](bugs/stopped-clock-gives-an-old-head.md) when it woke. Nothing inside a machine shows such a pause, so something must leave it after each question.

| option | a fresh read waits for | |
|---|---|---|
| A request to the bucket | 20-80 ms, and up to 20 ms for the next to start | The fallback. |
| A peer's clock, asked for | one or two round trips between nodes | For the sequencer's own clients, conflicts, and nodes of 0.5. |
| The asker's clock, sent behind its question | nothing | The usual case. |

The lease must hold by both clocks. The sequencer dates its proof by the other clock from a reading that had arrived before the proof was sent. A pause can only make that date too early.

The fallback reads the manifest, since a successor speaks only once that names it. A probe of the next slot would prove nothing while a put is in flight. So reads now also go on while only puts are stuck.

Nodes on one kernel are paused together, so they do not count for each other. The exception is a cluster that listens on loopback, which no other machine can join.

## What it still assumes

- The sequencer's machine and the one that lends its clock are not paused at once, both with their clocks, while a third takes the lane. Two guests of one host can be.
- Clocks that run differ in rate by less than 10%.
- The sequencer is of this release. One of 0.5 trusts its own clock.

## Cost

- A cluster on one machine, a lone node above all, pays a read of the bucket for each fresh head. All who wait share it, and at most four are out at once.
- Peer protocol 6. Each question for a head brings about 15 more bytes.
- Links through the bucket answer later. Forty edges that ring at once then took up to 10.7 s in the simulator, so their pause between races fell from 2 s to 1.4 s. Over 12 seeds the last is served after 7.1-8.6 s, and was after 7.9-10.7 s.
- The test of repeated takeovers showed that a deposed sequencer did not count its own takeover, and so was a less patient heir than the others. It now does.
- The last of 400 nodes heard of a successor after 1.6 s, against a limit of 1.5 s. Each question drew its own delay, so some gaps were doubled. A search now keeps one phase for each peer, at the same rate.
