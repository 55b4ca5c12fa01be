# Telling consumers that the bucket is a copy

A named consumer's cursors are in the bucket. When the bucket is put back, they go back with it, and the consumer gets LSNs that it has handled once more, as other commits.
Every byte is then as it was when the copy was taken, so no comparison of bytes can tell. Only the store's own metadata differs.

## The marks that were weighed

These were weighed by reasoning. Only the last was built.

| mark | why not |
|---|---|
| The `Last-Modified` of `identity`, in each consumer | A rotation of keys would rewrite it. A tool that copies only what differs leaves it alone. A consumer that was made after the copy has no object to hold it. |
| A consumer's own `Last-Modified`, against the time that its writer stored | It compares two clocks, and a put can land late. Any slack that stops false alarms also misses a quick put-back. |
| An ETag, or a version id | An ETag is mostly a hash of the bytes. Version ids need versioning. |
| The bucket's name | Putting back keeps it, and two aliases of one bucket differ. |
| A node's disk | It may be gone. |
| **A witness that is replaced at each start** | Chosen. |

`lineage` has the key and the `Last-Modified` of an object under `witnesses/`. Both dates come from a GET of one object that is never written again, so no clock is compared with another, and
listings' finer dates play no part. Each node replaces the witness when it starts. So by the time that anything can be lost, the copy's witness has been deleted, and even `rclone sync` must write it again.

The verdict is stored in `lineage`, and not in each consumer. That made three things free: a consumer of format 4 needs no conversion, `--confirm-all` is one write,
and a name that has no object is refused too. The last matters: a consumer that was made after the copy would otherwise start at LSN 0, and meet the reused LSNs.
A confirmation for one consumer stores the copying's random id, so it covers no later one.

Saves and skips are refused as well as starts, since a program may read its cursors from the list of consumers and never name itself in a feed.
A feed that stays open could safely go on, by its own checksums, but one rule is easier to operate. Removing a consumer confirms its name, as it then starts afresh.

## Cost

- A node's start: three reads, a listing, two puts and a delete, in the background. After that a consumer's request reads nothing more, unless it is being refused.
- A planned move to another prefix also needs `--confirm-all`. Nothing can tell it from a loss.

## What it misses

- Whatever keeps `Last-Modified`: a snapshot of the S3 server's disk, deleting newer versions of objects, or a replica that carries dates over.
- A copy of a running cluster, put back by a tool that skips equal objects, if no node started in between.
- A copy that release 0.4 wrote has no `lineage`, and looks like an upgrade. So the manual's steps keep the newer `lineage`, whose witness is then missing.

It is tested on the stand-in and on MinIO. Amazon S3 was not tried.
