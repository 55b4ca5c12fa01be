# A node could panic as it stopped

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** After SIGTERM under load, a thread that runs SQL panicked inside Tokio, twice. Nothing was lost.
- **Cause:** The node shut its runtime down just before its process ended. A thread that still waited for pages then polled a timer of that runtime.
- **Fix:** The runtime is not shut down, and ends with the process.
- **Test:** None. The window lies between the end of `main` and that of the process, and a test cannot hold it open.
