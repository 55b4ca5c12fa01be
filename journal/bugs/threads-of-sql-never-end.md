# The threads of a burst of SQL never ended

- **Found by:** a reading of the code, by a model, [after a stall](threads-after-a-stall.md).
- **How it showed:** A node kept every thread that long SQL had once needed, with about 2 MiB each.
- **Cause:** Tokio's pool keeps all of its threads or none, and with none it panics at the system's limit on threads. So it was told to keep all.
- **Fix:** SQL has a small pool of its own, in `sql/src/runner/pool.rs`. All threads but one end after 10 idle seconds. The one that worked last gets the next work, so a trickle keeps few.
- **Test:** `the_threads_of_a_burst_end_and_one_stays` in `sql`.
- **Cost:** The next burst starts its threads again. Running threads [take only spare memory](lanes-pass-the-memory.md).
