# Rotation, subjects and a till's token

In 0.4 a new secret meant stopping all nodes and swapping `identity`, and every token and the authority died at that moment. A commit had no author but its note, and a till's token could delete its shop.

## Where the secrets live

They are in `identity`, which is now changed by `If-Match`. A second object was rejected: if it were deleted, the first secret would be back in force.
An older `identity` that is put back does the same to a node that starts, but running nodes and the backup keep the one with more rotations.
The first version compared only the oldest live secret, and the test caught a node that forgot the new one during the overlap.

Each node reads the identity every 5 s, which is 80 gets a second on 400 nodes. Reading it on a bad signature would be free while idle, but would let anyone without a token cause reads, and would never notice a retirement.

## The authority

The usual way is to sign the new authority with the old. But every authority since 0.1 has a path length of 0, and clients have those files. So nodes show clients the old authority until the overlap ends, and `--ca` prints both.
Peers get the new one 10 s after the rotation, and a peer's proof has a part for each secret. So no step needs two nodes to switch at the same moment.

Links that are open outlast a retirement. Closing them all at once would cost every open transaction its turn, in every routine rotation, so the manual has a rolling restart for the case of a leak.
Since 0.6, [links prove the new secret](bugs/retired-secret-on-an-open-link.md).

## Revoking a subject

A stolen till is replaced under the same name, so a revocation must end only the tokens issued so far. Comparing a token's time with the revocation's would trust the clocks of two operators' machines.
So a token carries the number of its subject's last revocation, and any higher number ends it. A plain count fails after a recovery that has lost a revocation: the next one would take the same number. So the number is the time, or one more than the last.

An author costs each of its commits one allocation, and its length and two bytes before compression. A token without a subject costs nothing. Neither was timed.

## What is still trusted

Whoever can read the bucket or a backup has the secret. To encrypt `identity`, every node would need a key from elsewhere, and losing that key would lock the cluster. Whoever can write the bucket can put an old `identity` back.
A loopback node without tokens cannot tell a tunnel from a local program, and a prefix is a plain prefix.

## What a till can still do

The extension commits pages, and a node cannot tell a sale's pages from a wipe without decoding each commit. So `--till` refuses what can be told for certain, and the manual lists the rest.
Rights for each table would need a token that works only for SQL over HTTP. That is not built.
