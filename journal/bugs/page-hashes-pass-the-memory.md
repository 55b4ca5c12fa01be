# One cached page of a large shop took 4 MiB

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** A node of 1 GiB read the last page of each of 500 volumes of 2 GiB, and reached 1,138 to 1,971 MiB.
- **Cause:** The hashes of the pages on disk were one array, up to the highest page. It counted in the cache, but nothing refused it, and eviction did not free it.
- **Fix:** They are kept in groups of 64 pages, and only the groups that are used. Scattered pages still take 536 bytes each. So once hashes have three quarters of the memory for pages, the disk counts as full. The same load peaks at 87 MiB. The index on disk keeps its format.
- **Test:** `the_last_page_of_a_large_volume_takes_little_memory_on_disk_also_after_a_restart` in `engine`.
- **Cost:** A look-up in a small tree for each page that a commit changes in a volume on disk.
