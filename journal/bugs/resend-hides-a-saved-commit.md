# A refused resend was taken for a verdict on the first sending

**Found by.** An independent test of the clients, and one of SQL, by a model.

**How it showed.** A commit was saved and its answer lost. The resend got `too_large` from a smaller node, or `invalid`
after a pause, and the caller was told that nothing was saved. On small nodes, a commit of very many small writes always
failed.

**Cause.** `Unsaved::into_error` let those two errors speak for earlier sendings. The client counted 16 bytes for a
write, far less than a node does, and so did not stream.

**Fix.** In doubt, only a conflict is a verdict. A write counts as what it takes in a node's memory.

**Test.** The unit tests in `crates/client/src/settle.rs`.

**Cost.** Commits of over about 400,000 small writes are streamed; not measured. A resend whose id names another commit
ends as unknown.
