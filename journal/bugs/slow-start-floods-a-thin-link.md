# A slow start flooded a thin link, and the lane never settled

- **Found by:** `peak::links_that_cannot_carry_the_trade_are_reported`, when messages gained their lengths and the simulator's draws shifted. A build without that change failed on 4 of seeds 0 to 59, and one with it on 7.
- **How it showed:** On hubs of 0.1 MB/s, a subscriber had not caught up 120 s after the last sale. The lane changed hands seven times. No answer was wrong.
- **Cause:** A trace of one successor's frames showed 3.7 MB of backlogs in 38 s, all that its link could carry. Many frames held about 64 KiB, which takes that link 0.7 s, but a packet held the next back for a tick at most. And the slow start gained speed in every tick with no queue, though links that are silent show none. Nodes gave their links up, and asked for the same backlogs on new ones.
- **Fix:** In a slow start, a large packet holds the next back for its time at that rate, up to 1 s, or until as much has been delivered. So a fast link waits no longer than for its receipt. The rate grows only in a tick without such a hold, in which links delivered half of it.

| tried, on `steady --scale 0.01 --hub-mb-s 0.1 --warmup 1 --seconds 2` | seeds that fail |
|---|---|
| Nothing | 6 of 40 |
| A tick counts only if anything was delivered | 3 of 40 |
| A packet always holds the next for its whole time | 1 of 40 |
| Growth only with half the rate delivered | 3 of 80 |
| The hold alone | 3 of 80 |
| That growth, and a hold that no receipt ends and nothing bounds | 0 of 80, but a grant of megabytes would stall a healthy lane |
| That growth, and the hold (chosen) | 0 of 80 |

On seeds 80 to 199, which played no part in the choice, 9 failed before and none after.

- **Cost:** After repeated takeovers, a lane whose nodes send few receipts gains speed more slowly, for the five seconds of its slow start. That is not measured, and all figures here are the simulator's.
- **Since:** Backlogs [spend their link's credit](../link-credit.md#pacing), and the slow start is gone.
