# A bulk delete was repeated whole for one failed key

- **Found by:** a model, with a mock of S3 that gives one key in fifty `SlowDown` inside a 200.
- **How it showed:** In 70 s a node sent 69,035 keys for 3,651 objects. 2,767 still waited, and nothing counted as throttled. S3 counts each key as a write, so this takes from the rate that commits need.
- **Cause:** The fix for [a panic](bulk-delete-reply-aborts-node.md) turned a reply with any error into a failure of the whole request. A batch of 1,000 then nearly never succeeds.
- **Fix:** The failure carries the keys that are left, and only those are sent again or wait for a later try. The same run sends 3,962 keys for 3,868 objects, and none waits.
  "Left" means not confirmed as deleted, and not named in an error, because a reply may be cut short or name keys that were never sent.
- **Throttling:** A key's `SlowDown` is counted, and the delete backs off. It does not draw on the budget for repeats, which late puts need. Nor does it excuse a sequencer whose puts hang,
  which would keep its lane for 5 s in place of 1 s. Both were decided by reading, and not measured.
- **Tests:** `crates/bucket/tests/deletes.rs`. Without the fix they send 3,000 keys for 1,040, and leave 1,000 waiting for 20.
- **Cost:** A copy of the batch's keys for each request. The reply's first error stands for all of them.
