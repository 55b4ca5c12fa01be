# Answers from a larger home passed a node's memory

- **Found by:** an independent test of a node's limits, by a model.
- **How it showed:** A node of 1 GiB passed reads of 24 MB on to a home of 32 GiB, faster than their link carried the answers. It took 2,195 MiB.
- **Cause:** It read all answers side by side, and counted each only once it was whole.
- **Fix:** A large answer takes its share of a room before it is read, and waits unread until there is one. It is not refused, as it may be that of a commit. The room is half the budget for transfers. The node then took about 500 MiB.
- **Test:** `a_large_answer_is_read_only_once_there_is_room_and_a_small_one_at_once`.
- **Cost:** Large answers wait for each other, so a slow home delays those of others.
