# A hot shop stayed on two starved nodes, and went to and fro between them

- **Found by:** [the chain in SQL on 400 nodes](../fleet-of-0.5.md#the-release), run by a model.
- **How it showed:** Some hot shops fell 10 s behind, 172 sales failed, and 50 shops changed homes 582 times in five minutes.
- **Causes:** Only the standby could become the home. It did so when it was 4 points less late, and two busy machines differ by that much by chance.
  The simulator showed a third: the standby of a small shop never counted as warm, so that home never gave way at all.
- **Fix:** A home gives way only if it is twice as late and 4 points more, or 14 points later. If the standby too is that much later than a guest, the guest takes its place, fetches the pages, and then becomes the home.
  That happens at most once in five minutes, as a shop that makes any node late would otherwise tour them all.
- **Tests:** `crates/sim/tests/load/homes.rs`. Its hosts withhold a seventh of the time.

| four seeds | before | after |
|---|---|---|
| Changes of home in five minutes, among four starved nodes | 2; 5; 9; 6 | 1; 0; 0; 1 |
| Until a third node is the home, if the first two are starved | not in 180 s, on the one seed that was run | 29 to 39 s |

- **A flaw in the first version:** Every standby's figure faded slowly, so with the wider margin a home stayed beside one that had long had time. A unit test showed it. Now only the figure of a node that has given way fades.
- **Not shown:** The simulator runs no SQL, so what this gains in sales on 400 nodes is not measured. A shop whose tills all use starved nodes stays slow.
- **Cost:** A home that is late for 20% of the time stays beside a standby at 9%. During a rolling upgrade, a sequencer of 0.5 may make a new standby the home before it is warm.
