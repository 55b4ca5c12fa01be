# A crowd that reaches only the bucket waits long for it, and reads it much (open)

- **Found by:** `a_tenth_is_cut_off_from_its_peers`, in the simulator, whose requests a model sorted by key. It cuts 40 of 400 nodes off for 12 s, on 21 lanes.
- **How it shows:** The bucket gets 7,300 reads a second, against 214. Sales that stay on those nodes wait up to 12 s. In a cut of 45 s, 5 of 13,601 failed. No answer was wrong.
- **The reads** are nine tenths polls of mailboxes: each such node has one for each lane, and both ends poll it. They level off at 15,000 a second, and end within 2 s of the cut.
  Letters that were found are alone 2,000 a second, so no pace of polls can meet the limit of five times the usual.
- **The wait** grows with the crowd. A node races for each entry of the inbox in turn, and an edge pauses for about a second after each loss. So the last of 40 edges is served after 37-41 s, and they make 780 puts.
- **Tests:** `a_crowd_of_edges_is_soon_served_through_the_bucket` and `a_tenth_is_cut_off_from_its_peers` are expected to fail.

| attempt | gain | why it was not kept |
|---|---|---|
| After a pause, find the inbox's end by a binary search | The last of 40 was served after 8-9 s, with 260 puts. No sale failed in the long cut. 5,000 seeds passed. | 388 edges then crowd a dead sequencer's inbox, where a hub must ring before it takes the lane. `a_crowd_that_reaches_no_watcher_hears_of_the_successor_from_another_lane` ran out of its 30 s. The longest sale on a healthy node rose on three seeds of three, to 2.3 s at most. |
| The same, but only while the manifest shows that the sequencer reads its inbox | 7.6 s, and that test passed. | Where the lost hubs still reached the bucket, the others linked after 24.6 s in place of 7.3, on one seed. |
| The first, and all of a node's mailboxes share 40 polls a second | 5,500 reads a second in place of 9,300. | A sale on a healthy node took 4.3 s. |
| A quarter of the pings through mailboxes, and polls that slow down eight times as fast | 5,212 reads a second in place of 7,969, against the usual 261. No sale failed in either. | It is still 20 times the usual. A dead link goes unnoticed for three times as long, and the longest sale on a healthy node took 2.4 s in place of 1.7. |

The edges' slow steps are what lets hubs ring first. A cure needs an inbox of their own for edges, or entries that need no race, which changes the format.

**Skipping the taken entries then kept hubs out.** 388 edges raced at the inbox's end, and a hub judged a silent sequencer only once it had won an entry. One lane was still free after 30 s, in `a_crowd_that_reaches_no_watcher_hears_of_the_successor_from_another_lane`.
A live sequencer notes the crowd's rings in its manifest, so a hub that finds the inbox crowded now looks for that beside its own ring. We first used a timer for it: 1 s added a dial to every slow ring, and 8 s came too late.
