# A large grant silenced a link

- **Found by:** an independent test of the core, by a model.
- **How it showed:** With 80 MiB of commits queued on a volume, a node that asked for a turn heard nothing on that link for 4 s.
- **Cause:** A grant may hold 96 MiB, and a frame held 64. A failed send also left the link open.
- **Fix:** A frame holds 128 MiB, and a link whose send fails ends.
- **Test:** `a_grant_with_all_that_may_be_queued_arrives` and `a_link_that_cannot_send_ends`.
- **Cost:** A peer can make a node buffer a frame of twice the size.
