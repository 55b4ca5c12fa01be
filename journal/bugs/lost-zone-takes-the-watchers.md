# A lost zone takes a lane's watchers with it

When a third of 400 nodes were cut off, eight takeovers were spread over 7 s. The simulator shows two causes. That the real run had them is inferred.

1. An heir needs three of five watchers to show that the fault is not its own. A third of the nodes has three of any five about one time in five, and such a lane waited for a ring through the bucket. The heir now asks 49 members drawn at random.
2. An heir hesitates for 3 s while most of its peers are slow, and dead sequencers counted as slow. If a watcher is missing too, it now looks for a second at whether the log grows.

| | 18 lanes on 72 nodes: until all are back, in s, on six seeds | `peak zone` on six lanes: the longest sale on a healthy node, in s |
|---|---|---|
| Before | 1.2; 3.0; 3.0; 3.3; 3.4; 1.3 | 4.5; 1.5; 4.6 |
| Reaching most sequencers also counts | 1.2 to 1.4 | 1.4 to 1.8 on six seeds; 4.1 and 3.6 where three of six were lost |
| Half of them, and four deputies in place of two | 1.1 to 1.6 | 1.3 to 1.7 on seven; 5.0 where four were lost |
| A sample of all members, and two deputies | 1.2 to 1.4 | 1.3 to 1.8 on six; 6.7 and 6.3 where four were lost |
| **That, and the look at the log** | | 1.3 to 1.6 on eight |

A seed loses other nodes in each build, so the last row may have no such case. A script has one. We first took the slow seeds for a lack of voters, and so missed the second cause twice. Members were kept over sequencers, since a small side of a partition can have most sequencers.

Counting links would need no question, but a node that has just been cut off takes its idle links for sound for over a second. Naming zones was not built, as it needs a setting on every node.

A lane could still lose all three heirs, and the zone's clients still slowed others. [The next run on 400 nodes](lost-zone-on-400-nodes.md) led to those fixes.
