# A lone node that started skimmed each quiet lane twice

- **Found by:** one simulator seed in 5,000, in which a cluster's only node restarted with 24 lanes.
- **How it showed:** it served nothing for 8.3 s, so reads ran out of time with no fault left. No answer was wrong.
- **Cause:** each takeover made about 250 reads, of which 99% found nothing: a skim and a walk for the audit, and then a second skim to find the log's end. They share one node's connections.
- **Fix:** no second skim if the audit's found no commit. Should the lane have become busy since, the fences lose and the walk goes on, as it always could.
- **Left:** a quiet lane still costs about 150 reads, so a node that takes 64 lanes alone needs seconds. The audit's listing could tell where each log ends.
