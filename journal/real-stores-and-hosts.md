# What a node does when its store or host is set up wrongly

A node used to treat every failure at start as an outage, and wait. Against mock stores on loopback it waited for ever
with wrong keys, without CRC-64/NVME, with a quoted `If-Match` refused, and with one write a second to a key. Failed deletes
were dropped unseen. No option here was chosen for speed, so there are no timings. Nothing ran against a real cloud.

## Wait, exit or warn

| case | choice | why not the others |
|---|---|---|
| The store refuses the keys, bucket, region or checksum | Exit | A waiting process looks healthy to a supervisor. An exit is seen, and the unit restarts it in 2 s, which also covers a permission that is still spreading. |
| No answer, 5xx, 409, 429, no credentials from the role's service | Wait | These pass by themselves. |
| Deletes are refused | Warn, count, try again | It costs storage, not data. An exit would turn a rolling restart into an outage. |
| The cache folder cannot be made | Exit, unless the disk is full | A warning left the node without a disk cache for good. |
| `http://` beyond loopback | Warn | The operator wrote it; the default is HTTPS. Refusing would stop every MinIO on a private network. |

## The trial

- **A refused `If-Match`.** Eight refusals with the object unchanged prove it, but only if they are 412s. The client had one error for
  412 and 409, so a spell of conflicts would have stopped a node on a sound store. They are now two errors.
- **Sending the ETag without quotes** when the quoted one fails was rejected. It would let in stores whose conditional puts have
  never been tested here, by a path that no test on a real store covers. The same goes for falling back to SHA-256 unasked.
- **Throttled racers race again** after 1.1 s, up to four rounds. A fixed pause between the races would have slowed every start.

## Deletes

Five places delete objects. The retry is in `Store::delete`, so none can forget it. That is safe because a delete was
always allowed to land late. The backlog is a set, since some callers retry too. A cursor moves through it, so one key that can
never be deleted holds up at most its batch.

The first mock of a refused bulk delete named a key that had not been asked for. The S3 library panics on such a reply, which
ends the node. No real store is known to send one.

## Readiness

`/readyz` reads one small object, at most once a second. Judging by the last request's outcome would cost nothing, but an idle or
drained node may send none. `/healthz` stays as it was: a supervisor that restarted every node in an outage of the store would
only empty their memory. A throttling store counts as reachable, or a balancer would drop all nodes at once.

## A role's credentials

The library renews them inside a request, under a lock, five minutes before they expire, and fails the request if that fails. It
does not tell their expiry. But whatever it returns from its cache has five minutes left, so a wrapper asks it every 5 s in the
background and trusts the last answer for four. Credentials that are issued for less than that can lapse while their service is down.

## How a node of 0.5 reads the answers

| the bucket answers | the node takes it as |
|---|---|
| 404 with the code `NoSuchKey`, to a get | The key is missing. No other answer means that, so the keys need [permission to list](../docs/bucket.md#amazon-s3). |
| 412, 409 or `NoSuchKey`, to a conditional put | This request stored nothing. The node reads the key to learn who holds it. |
| 416 | The range begins past the object's end. |
| 401, 403, 413, 501, any other 404, a wrong region, expired keys, an unknown checksum | A wrong setting. The message says which to check. A node that is starting exits, and one that runs fails the request. |
| 503 with an S3 error code such as `SlowDown`, or 429 | The bucket is reachable, but throttling. The node sends the request again. |
| anything else, or nothing | Unknown. A put may still land, and is sent again. |

MinIO stores a put with `If-Match` when the key is missing; S3 and the stand-in refuse it. No promise rests on that, as nodes never delete an object that they replace so.

Every put carries a CRC-64/NVME of its body, in `x-amz-checksum-crc64nvme`. The server must refuse a body
that does not match, and the node then sends it again. S3 documents this check, and the tests show it on
MinIO of January 2025 and on the stand-in.
For a server without this CRC, set `AWS_CHECKSUM_ALGORITHM=sha256`, or `md5` if it checks only `Content-MD5`. Both take more CPU.

Of a bulk delete, only the keys that failed are sent again, as S3 counts each key as a write. A delete that keeps failing is logged, and tried again every 30 s for as long as the node runs. A node remembers up to 100,000 such objects.

### Throttling

A node sends a request again when it is late, has failed or was throttled, and gives up after about 6 s. Repeats share one small budget, so they cannot add much to the bucket's load.

While some keys hang, as when one server of the bucket is frozen, commits go on. A read that needs one of those objects waits or fails.
So does a move that needs one. A takeover waits about 6 s for a shard's segments, then serves the other shards, and is repeated once they can be read.
After a start of all nodes, it also waits 6 s for each shard's listing and for other lanes' manifests, as those may show that its own is stale. It then
[goes on without them](../docs/format.md#checking-a-bucket). A shard that could not be listed is served once it can be.
A sequencer that cannot read a shard, or cannot write 32 MiB of segments, offers its lane to the standby.

A sequencer gives its lane up when the bucket has not answered it for 1 s, or for five usual request times.
It waits 5 s if the bucket is throttling it or answers most of its other puts, since no other node would
do better. While its own network is full, it waits until a put fails. `fencepost_store_throttled_total` counts the refusals.

### Connections

A node has at most 192 requests in flight, each on its own connection. Reads and background work may use only some of those, so commits never wait behind them.
Up to 64 more may run on after the node has stopped waiting for them, so that their connections can be used again.

The body of a segment's put leaves at an even pace, over up to 6 s, so that commits do not queue behind it. The server's own figures for the time of a put include this wait, and `fencepost_store_put_seconds` does not.

A node looks up the endpoint's name at most every 5 s, and keeps the old addresses while lookups fail.
