# No backup, recovery or sink's file got through a slow link

- **Found by:** independent tests of backups and of clients, by models, in 0.5.
- **How it showed:** Over 100 Mbit/s, a backup of 576 MiB had no generation after 150 s and 1.8 GiB of traffic, and a recovery fared likewise. A Parquet sink never stored 4 MB over 5 Mbit/s.
- **Cause:** A request had to move 1 MB/s and end in 60 s, whatever its progress. The copier sent 384 MiB at once, and each late request got copies that shared the link.
- **Fix:** The S3 client notes every 64 KiB that a body moves, and a call's repeats and its end count from its furthest progress. Puts of the log are left as they were. Up to 4 MiB of a put wait unseen in buffers, so commands allow for those at 1 Mbit/s, until a put has shown a higher speed. The copier starts with 32 MiB, and widens or narrows that by how long copies take.
- **Options:** Counting any movement would let a put that always fails at its end go on for ever. A start with 8 MiB let one part that hung keep all others waiting.
- **Test:** `crates/bucket/tests/slow_links.rs`, `any_link_is_kept_full_and_each_copy_ends_within_seconds`.
- **Cost:** The copier needs four round trips to reach full speed. If a command's first large put hangs, it is repeated after up to 34 s, or 74 s for one too large for an early copy. A node's uploads now leave through the client for paced puts.
