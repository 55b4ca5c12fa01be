# Backlogs passed a thin edge's window, and grew without end

**How it showed.** A change to feeds shifted the simulator's draws, and `an_edge_with_a_thin_link_slows_nobody_else_and_keeps_its_own_shops` failed. It had failed on 5 of 16 other seeds before that change. The edge's link carries half of what its hot shops need. Its quiet shops' p90 was then 3 to 13 s, in place of about 1.

**The cause.** Counting the link's bytes by kind of reply showed it at once: single `Following` replies of 0.1, 0.8 and then 1.1 MB. A grant brings all that its node has missed, outside the link's window. While that arrives the node misses twice as much, and the next grant brings that. Two earlier guesses, that starts or reruns were not refused, were wrong: each grant cleared the cursor by which the node is told that it is behind.

**The first fix.** A node that was far behind on a volume, on a link with half a second of queue, was refused a turn.

**That was not enough.** A node that left its relay got its backlog outside the window too. These were tried on top of the fix, and dropped:

| | seeds that fail, of 24 |
|---|---|
| The fix alone | 2 |
| On a full link, such a node starts afresh at the head | 4 |
| Its backlog goes through the window, with the answer last | 2 |
| The same, and it is given no relay meanwhile | 3 |

The last three also took a shorter queue for full, 100 or 200 ms. With the backlog in the window, one failure came when the link had a short queue for a moment, and the other when the node was handed to a relay again, which needs the whole backlog first. So a test of the link's state is the wrong tool. Now [every large reply spends the link's credit](../link-credit.md), the first fix is gone, and none of 24 seeds fails.
