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
