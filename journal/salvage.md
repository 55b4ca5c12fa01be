# What a salvage is

An independent test of 0.7 found seven faults in `log-buckets --salvage`. Each came from a guess: that a copy has no running node, that a log which can be walked is whole, that a bucket which does not answer is whole, or that slots are all there is.

A salvage is now a bucket that is put back. It calls the roll, decides by the audit that a node makes, marks the lineage, and ends with that audit again. If it would change nothing, it fails.

## Whose log buckets are they afterwards?

Nodes go on emptying former log buckets, and `erase` looks there. That is right for the original, and deletes the original's commits if a clone does it.

| option | what goes wrong |
|---|---|
| Always keep them, unless the dates or the address show a copy. This was 0.7. | A clone on `localhost` has both. |
| Always give them up. It needs no option. | After the usual case, two lost buckets, `erase` would pass over the third, and it could not be set again until it is emptied. |
| Keep them only if two are lost, and nothing suggests a copy. | A clone of a whole cluster looks like an operator's slip, so it needs `--copy`. |

I took the third. A snapshot that is put back cannot be told from a clone whose original has gone on, so both give the buckets up. That also spares the new epoch from having to pass the numbers that are in them.
The new `log-owner` is stored before any manifest. A salvage that is cut short then leaves a copy, which nodes refuse.

## Segments that no manifest lists

A flush stores its segments before the manifest. They could simply be deleted, or listed in `not-recovered`, but they have acknowledged commits. Each part ends as if it were its segment's last, so the ordinary reader can be pointed at it, and the salvage puts its commits back in slots.

The same code could destroy a cluster whose manifest was put back alone, where an unlisted segment is the only copy of a long history. So a salvage refuses if a watermark is ahead of its manifest, or if anything but a young segment would have to go.

## A half-emptied bucket

| option | takeover with a bucket that does not answer | what it misses |
|---|---|---|
| Hear the third bucket only during the wait for the lease. | As before. | A third bucket that takes over 0.3 s. The case that was found took 0.5 s. |
| Wait a second for it. | 0.7 s more, within the 2 s for a lost zone. | One that takes over a second. |
| Wait longer, but only if the first two differ. | Mostly as before. | A bucket that has lost just what the other missed, or all that is above the floor. |
| Always wait for all three. | It never ends. | Nothing. |

I took the second, and built only that. A slot names its epoch, so the third bucket's answer needs no look at its identity, and takes one round trip. The model `majority::Emptied` loses a commit without the rule.

## What no command can see

- **A clone that nobody salvages.** It has the same bytes, dates and address as the original, so any test that the original passes, it passes too. Only a random number outside the machine could tell them apart, and then the first of the two to start would win.
- **Two log buckets on one server.** Amazon gives all its buckets one endpoint, and one server can have many. A warning by the host's name would be wrong both ways.
- **A backup's source that is a snapshot with the same name.** Recording the address would refuse every change of endpoint, and a clone on `localhost` has the address too. It is refused once it lacks a commit that the backup has. I did not try more.
