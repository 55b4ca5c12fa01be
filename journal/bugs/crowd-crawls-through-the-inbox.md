# A crowd of edges crawled through the inbox

An edge that lost a race for an entry of the inbox paused for about a second, and then tried the very next entry, which had long been taken. So the 40th was served after 40 s.
After each pause it now finds the first free entry, by doubling and halving. The last is served after 8.7 s in `a_crowd_of_edges_is_soon_served_through_the_bucket`, which was expected to fail.
Shorter pauses were not tried, as they would bring back [the storm of puts](../congestion.md). The mailboxes' polls cost as many reads as before.
