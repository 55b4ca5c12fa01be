# Retention for a prefix

With one period for all, erasing a customer cost every shop its history.

A segment mixes all volumes of a shard, and a pass trims whole segments. So a pass now goes by the shortest period among its shard's volumes, and each volume with a longer one is held back as by a cursor, at its state of that time.
That reuses the cursors' code, and their race with a change of the setting. A shard with no volume of the prefix makes no pass.

It has two costs, and neither is measured. Each pass rewrites the history that it holds back. And a rewritten segment no longer shows how long the bucket has had its commits, so the longer periods trust the commits' own times, against the earlier of the node's and the bucket's clocks.
Segments for each period would avoid both, but would multiply the puts of every flush. The second was a loss, and [is fixed](bugs/slow-clock-shortens-a-longer-period.md).

A damaged setting could be replaced by any period. Now only `off` replaces it, since it may have kept some prefix for longer.
