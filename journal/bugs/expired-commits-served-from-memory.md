# Nodes served expired commits from memory

- **Found by:** the model that wrote the manual on erasing, which told the operator to restart a node.
- **How it showed:** A node that followed a volume gave out its erased commits for as long as its window had them.
- **Cause:** Only the window's size made it forget.
- **Fix:** A lane tells its nodes of each pass. They then read the shard's ledger, and cut their windows. They do the same after a new link, as they may have missed one.
- **Test:** `erasing_takes_one_volumes_past_from_the_bucket_and_from_memory_and_nothing_else`.
- **Cost:** One question, and perhaps one read, for each node and pass. It takes about a second, and a node that is cut off learns only when it is back.
