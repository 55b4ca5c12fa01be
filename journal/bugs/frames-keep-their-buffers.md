# Sessions in frames kept their largest answer's buffer

- **Found by:** the `heap` tests, when a model added loads of SQL, rows, frames and TLS. The other three stayed within their budgets.
- **How it showed:** 400 sessions each read 256 KiB. The heap grew by 53 MiB, of which 28 counted.
- **Cause:** Only unsent bytes count. The emptied buffer stayed until a heartbeat found it idle, and one answer may have 2 MiB.
- **Fix:** A buffer of over 32 KiB is dropped once it has been sent, unless more is ready. The same load takes 6 MiB.
- **Test:** `sessions_in_frames_that_have_read_much`.
- **Cost:** A session that sends more than that in each round grows its buffer each time.
